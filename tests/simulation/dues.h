#pragma once

#include <absl/functional/function_ref.h>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "ledger/ledger.h"
#include "model/delivery.h"
#include "replica/world.h"

namespace hollowmere::simulation {

// How many cycles each chain was due by the ledger's history, to hold against what its sinks have counted.
class Dues {
 public:
  // A time in which a node's agent could forget the frames that it had no duty for yet, by the world's clock.
  struct Lapse {
    NodeIndex node = 0;
    Micros from = 0;
    Micros until = 0;
  };

  explicit Dues(PlantPtr plant) : plant_(std::move(plant)) {}

  void note(const World& world, const ledger::StatusChange& change);
  // A process that is killed takes its counts with it.
  void keep_counts(const std::vector<Delivery>& deliveries);
  // For chains that were over by the time that `until` gives for each of their sinks. `unwatched` says for how long
  // each node had no agent that could count.
  void require_counted(World& world, const std::vector<Delivery>& deliveries,
                       const std::map<NodeIndex, Micros>& unwatched, const std::vector<Lapse>& lapses,
                       absl::FunctionRef<Micros(NodeIndex)> until) const;

 private:
  struct Due {
    std::int64_t least = 0;
    std::int64_t most = 0;
    std::set<NodeIndex> sinks;  // or their hosts
    Micros shortest_period_us = kNever;
  };
  // Cycles that were due before the sinks were told of their duty.
  struct Backdated {
    Micros from = 0;
    Micros until = 0;
    std::int64_t cycles = 0;
  };
  struct Account {
    std::map<std::string, Due> rows;                    // a graph has one for each sink
    std::map<std::string, std::int64_t> in_interludes;  // by row: the most cycles that those can have had
    std::vector<Backdated> backdated;
    Micros over_at = kNever;
  };

  [[nodiscard]] std::string row_of(const Chain& chain, std::optional<std::uint8_t> index, NodeIndex sink) const {
    return merged(row_id(chain.id(), index, sink, sink_key_of(plant_->nodes()[sink])));
  }
  void note_interlude(Account& account, const Chain& chain) const;
  [[nodiscard]] std::string merged(const std::string& row) const;

  PlantPtr plant_;
  std::map<std::string, Account> accounts_;
  std::map<std::string, std::int64_t> kept_;  // by row
};

}  // namespace hollowmere::simulation
