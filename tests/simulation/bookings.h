#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "model/chain.h"
#include "model/walk.h"
#include "replica/world.h"

namespace hollowmere::simulation {

// The rules of capacity, sharing, seats, memory and the reserve in docs/model.md, written out again so that a mistake
// in the ledger's sums cannot hide.
class Bookings {
 public:
  explicit Bookings(World& world) : world_(world) {}

  // Requires that it fits.
  void book(const Plant& plant, const Chain& chain) { add(plant, chain, 1); }
  void release(const Plant& plant, const Chain& chain) { add(plant, chain, -1); }
  void clear();

 private:
  struct Use;
  class Amounts;
  // A program, and the slots that a batch of 1, 2, ... frames takes.
  using Batching = std::pair<std::string, std::vector<std::int32_t>>;
  struct Sum {
    std::int64_t booked = 0;
    std::map<PartIndex, std::int64_t> drawn;  // if that part failed
  };

  const Batching* batching_of(const Plant& plant, const Spec& spec, const WalkedHop& job);
  void include(Amounts& most, const Plant& plant, const Holding& holding);
  void add(const Plant& plant, const Chain& chain, std::int64_t sign);
  [[nodiscard]] std::vector<Sum> with_batches(ResourceIndex node) const;
  void load_programs(const Plant& plant, const Chain& chain, std::int64_t sign);
  void require_room(const Plant& plant, ResourceIndex resource, const std::vector<Sum>& sums, Revision revision) const;

  World& world_;
  std::set<Batching> batchings_;
  std::vector<std::vector<Sum>> slots_;  // by resource and slot, without the batches
  std::map<ResourceIndex, std::map<std::pair<const Batching*, std::int32_t>, Sum>> seats_;  // frames, by first slot
  std::map<std::string, std::map<std::string, std::multiset<std::int32_t>>> loaded_;        // by node and program
};

}  // namespace hollowmere::simulation
