#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "model/chain.h"
#include "replica/world.h"

namespace hollowmere::simulation {

// The rules of capacity, sharing, memory and the reserve in docs/model.md, written out again so that a mistake in the
// ledger's sums cannot hide.
class Bookings {
 public:
  explicit Bookings(World& world) : world_(world) {}

  // Requires that it fits.
  void book(const Plant& plant, const Chain& chain) { add(plant, chain, 1); }
  void release(const Plant& plant, const Chain& chain) { add(plant, chain, -1); }
  void clear();

 private:
  struct Slot {
    std::int64_t booked = 0;
    std::map<PartIndex, std::int64_t> drawn;  // if that part failed
  };

  void add(const Plant& plant, const Chain& chain, std::int64_t sign);
  void load_programs(const Plant& plant, const Chain& chain, std::int64_t sign);
  void require_room(const Plant& plant, std::size_t slot, Revision revision) const;

  World& world_;
  std::vector<Slot> slots_;                                                           // by resource and slot
  std::map<std::string, std::map<std::string, std::multiset<std::int32_t>>> loaded_;  // by node and program
};

}  // namespace hollowmere::simulation
