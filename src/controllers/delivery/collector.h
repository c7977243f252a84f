#pragma once

#include <absl/container/flat_hash_set.h>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "delivery/store.h"
#include "protocol/management.h"

namespace hollowmere::delivery {

// A controller's share of the delivery counts, which decide nothing and so stay out of the log.
//
// It works in rounds, each of which pulls what a majority of the controllers knows and asks agents for their tallies.
// Before a client sees the result, a majority has it too, so that no later round can find less.
// A round starts when a client asks, and now and then unasked, so that little is lost with an agent that dies.
// `now` is the host's clock, and `plant_us` the same instant in plant time.
class Collector {
 public:
  struct Links {
    std::function<void(std::uint32_t member, Message)> send;
    std::function<void(Message)> send_to_all;
    // This controller's agents. For query 0, those with devices are enough.
    std::function<void(const protocol::AskTallies&, const Awaited&)> ask_agents;
    Store::AbsentAt absent_at;
    // Agents may be waiting to be heard by this controller.
    std::function<bool()> awaits_agents;
  };
  using Done = std::function<void(const Counts&)>;

  Collector(std::uint32_t self, std::uint32_t members, Links links, Checkpoint saved);

  // Call it once the ledger is known to be current. With `to_disk`, that majority has saved the result first.
  void read(bool to_disk, Done done) {
    next_readers_.push_back(std::move(done));
    next_to_disk_ |= to_disk;
  }
  [[nodiscard]] std::size_t readers() const { return readers_.size() + next_readers_.size(); }

  void on_tallies(std::uint64_t boot, std::vector<NodeIndex> nodes, protocol::Tallies tallies, Micros plant_us);
  void on_message(std::uint32_t from, const Message& message, const ledger::Tables& tables);
  // The counts so far were another cluster's.
  void forget() {
    saved_ = {};
    store_ = {};
  }
  // The ledger has been loaded, or has new verdicts on these parts.
  void on_snapshot(const ledger::Tables& tables);
  void on_verdicts(const ledger::Tables& tables, std::span<const PartIndex> parts);

  // Gives a checkpoint when it is time to save one, and otherwise null.
  std::shared_ptr<Checkpoint> poll(const ledger::Tables& tables, bool serving, Micros now, Micros plant_us);
  // At the next poll.
  void save_soon() { next_checkpoint_ = -kNever; }
  // The one from the poll at that time is on the disk.
  void on_saved(Micros polled);
  [[nodiscard]] std::shared_ptr<Checkpoint> checkpoint() const;
  [[nodiscard]] const Store& store() const { return store_; }

 private:
  struct Round {
    std::uint64_t query = 0;
    Micros started = 0;
    Micros asked = 0;
    bool to_disk = false;
    std::map<std::uint32_t, std::vector<Digest>> pulled;  // by the controllers that have answered
    absl::flat_hash_set<std::uint64_t> agents;            // that have answered
    std::set<NodeIndex> awaited;                          // whose agents have yet to
    std::optional<Counts> result;
    absl::flat_hash_set<std::uint32_t> pushed;  // the controllers that have it
  };
  // A controller waits until this one has saved the result of its round.
  struct Unsaved {
    std::uint32_t member = 0;
    std::uint64_t query = 0;
    Micros polled = kNever;  // when a checkpoint with it was given
  };

  void take(const Tally& tally);
  void end_round(const ledger::Tables& tables, Micros now);
  void start_round(const ledger::Tables& tables, Micros now);
  void ask(const ledger::Tables& tables, Micros now, const Awaited& awaited);
  void push(std::uint32_t to);
  void keep_for(std::uint32_t member, std::uint64_t query, bool to_disk);
  void confirm(std::uint32_t member, std::uint64_t query);
  void note_pushed(std::uint32_t member, std::uint64_t query);
  [[nodiscard]] bool is_majority(std::size_t others) const { return 2 * (others + 1) > members_; }
  [[nodiscard]] bool is_complete(const ledger::Tables& tables) const;
  // Returns whether the round is over.
  bool advance_round(const ledger::Tables& tables, Micros now);
  [[nodiscard]] Counts result(const ledger::Tables& tables) const;

  std::uint32_t self_;
  std::uint32_t members_;
  Links links_;
  Checkpoint saved_;  // its records only until the first snapshot
  Store store_;
  std::optional<Round> round_;
  std::vector<Done> readers_;  // of this round
  std::vector<Done> next_readers_;
  bool next_to_disk_ = false;
  std::uint64_t queries_ = 0;
  Micros plant_us_ = 0;  // at the last poll
  Micros next_round_ = 0;
  Micros next_checkpoint_ = 0;
  std::vector<Unsaved> unsaved_;  // the latest of each controller
};

}  // namespace hollowmere::delivery
