#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "ledger/failures/reach.h"
#include "ledger/failures/scarcity.h"

namespace hollowmere::ledger {

// Specs that wait for a place or a verdict. Room that is scarce for them is contested, and only a repair may take it.
class Contenders {
 public:
  enum class Stake : std::uint8_t {
    none,
    cut_off,    // it has lost its ends, so no room is kept for it
    starting,   // it has a place, which may yet turn out to have failed too
    suspected,  // it has none, and its alarm may be false
    placeless,  // it has none, and its path is down
  };

  // True if it has stopped waiting. The stake lapses at the plant time `until_us`.
  bool update(const Tables& tables, const SpecPtr& spec, Stake stake, Micros until_us);
  // Ends the stakes whose time is over. True if there was one.
  bool lapse(const Tables& tables);
  [[nodiscard]] Micros next_lapse() const { return lapses_.empty() ? kNever : lapses_.begin()->first; }
  void on_new_plant(const Plant& plant);

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] bool has_priority_above(int priority) const {
    return priorities_.upper_bound(priority) != priorities_.end();
  }
  [[nodiscard]] bool is_contested(const Tables& tables, const Occupancy& occupancy, const Grant& grant) const;
  // Whether the grant takes room that one of them could use, and has no plenty of.
  [[nodiscard]] bool want(const Tables& tables, const Occupancy& occupancy, const Grant& grant) const;

 private:
  using Specs = absl::flat_hash_map<std::string, SpecPtr>;

  void count(const Plant& plant, const Spec& spec, std::int64_t sign);
  void set_lapse(const std::string& id, Micros until_us);

  Specs waiting_;
  Specs connected_;  // those of them that are not cut off
  // Those that may want a node though there are plenty of idle lanes around it. That says nothing of memory. Nor does
  // it help a chain that has found no place by the time that its path is down, which may lack a process or one long
  // gap.
  Specs placeless_;
  absl::btree_map<int, std::int64_t> priorities_;           // how many have each
  absl::btree_set<std::pair<Micros, std::string>> lapses_;  // of the stakes that have a time limit
  absl::flat_hash_map<std::string, Micros> lapse_of_;       // the same by chain
  Scarcity scarcity_;
  mutable Reach reach_;
};

// This is an index over the tables, so every replica gives the same answers.
struct Contention {
  Contenders displaced;

  // After any change of the chain, or of the health of its path. True if it has stopped waiting.
  bool update(const Tables& tables, const Chain& chain);
  // After the ledger's time has moved on. True if a displaced chain has stopped waiting.
  bool lapse(const Tables& tables);
  // Whether the grant takes room that a displaced chain needs, or one whose repair such a chain may yet take.
  [[nodiscard]] bool want(const Tables& tables, const Occupancy& occupancy, const Grant& grant) const;
  void on_new_plant(const Plant& plant);

  // A stake also depends on parts that are on no path of its chain: the one that displaced it, and the neighbours of
  // its silent nodes. These are the chains to update when those parts have changed. `any` is for the neighbours.
  [[nodiscard]] std::vector<std::string> that_depend_on(std::span<const PartIndex> parts, bool any) const;

 private:
  absl::flat_hash_map<std::string, std::optional<PartIndex>> causes_;  // of all that have lost a path
  Contenders repaired_;                        // those whose repairs are flagged (ledger/failures/hit.h)
  absl::flat_hash_set<std::string> unplaced_;  // the displaced chains that may take such a repair in the final solve
};

}  // namespace hollowmere::ledger
