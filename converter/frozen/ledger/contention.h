#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "converter/frozen/ledger/scarcity.h"

namespace frozen::ledger {

// Specs that wait for a place or a verdict. Room that is scarce for them is contested, and only a repair may take it.
class Contenders {
 public:
  enum class Stake : std::uint8_t { none, starting, suspected, placeless };

  // True if it has stopped waiting.
  bool update(const Plant& plant, const SpecPtr& spec, Stake stake);
  void on_new_plant(const Plant& plant);

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] bool has_priority_above(int priority) const {
    return priorities_.upper_bound(priority) != priorities_.end();
  }
  [[nodiscard]] bool is_contested(const Tables& tables, const Occupancy& occupancy, const Grant& grant) const {
    return scarcity_.is_scarce(tables, occupancy, grant);
  }
  // Whether it has a job on a node that a chain with no place may run on. Idle lanes say nothing of memory. Nor do
  // they help a chain that has found no place by the time that its path is down: it lacks a cable, a process or one
  // long gap.
  [[nodiscard]] bool is_claimed(const Tables& tables, const Grant& grant) const;
  [[nodiscard]] bool want(const Tables& tables, const Occupancy& occupancy, const Grant& grant) const {
    return is_contested(tables, occupancy, grant) || is_claimed(tables, grant);
  }

 private:
  void count(const Plant& plant, const Spec& spec, std::int64_t sign);

  absl::flat_hash_map<std::string, SpecPtr> waiting_;
  absl::flat_hash_map<std::string, SpecPtr> placeless_;  // those of them that claim every node
  absl::btree_map<int, std::int64_t> priorities_;        // how many have each
  Scarcity scarcity_;
};

// This is an index over the tables, so every replica gives the same answers.
struct Contention {
  Contenders displaced;
  Contenders timed;  // changes whose reserved path is silent, until the verdict is final

  // After any change of the chain, or of the health of its path. True if it has stopped waiting.
  bool update(const Tables& tables, const Chain& chain);
  void on_new_plant(const Plant& plant);

  // A stake also depends on parts that are on no path of its chain: the one that displaced it, and the neighbours of
  // its silent nodes. These are the chains to update when those parts have changed. `any` is for the neighbours.
  [[nodiscard]] std::vector<std::string> that_depend_on(std::span<const PartIndex> parts, bool any) const;

 private:
  absl::flat_hash_map<std::string, std::optional<PartIndex>> causes_;  // of all that have lost a path
};

}  // namespace frozen::ledger
