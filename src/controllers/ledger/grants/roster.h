#pragma once

// Which of a chain's grants are the best, by the health of their paths.

#include <absl/container/inlined_vector.h>
#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "ledger/tables.h"
#include "model/protection.h"
#include "model/remnant.h"

namespace hollowmere::ledger {

// A path is as bad as its worst part, or its worst program if its chain is attached.
enum class Grade : std::uint8_t {
  good,
  outdated,  // it cuts frames, or shares a slot between two messages
  held,
  evacuated,
  degraded,
  carried,  // it is silent, and a fallback has taken over, or will once it is ready
  torn,     // it is a graph with silent parts, and some sink still gets its result
  suspect,
  stranded,  // it has yet to start, and no controller can reach an agent on it
  down,
  failed,
};

struct Ranked {
  const Holding* holding = nullptr;
  Grade grade = Grade::good;
  Grade own_grade = Grade::good;  // without its fallback
  PartIndex worst_part = 0;
  std::optional<ProgramKey> worst_program;  // if it is only that program on the node
  const Holding* fallback = nullptr;        // that carries it
  std::size_t lacks = 0;                    // sources and sinks of a graph that works

  [[nodiscard]] bool works() const { return grade < Grade::suspect; }
  [[nodiscard]] bool active() const { return holding->phase == Phase::active; }
  [[nodiscard]] bool delivers() const {
    return works() && active() && (fallback == nullptr || fallback->phase != Phase::installing);
  }
  // If the alarm is false, it is quicker than any new grant: it runs already, or its stages have been starting up.
  [[nodiscard]] bool awaits_verdict() const {
    return (own_grade == Grade::suspect || own_grade == Grade::down) && (active() || startup_of(*holding->spec) > 0);
  }
  // It works, and there is no reason to leave it.
  [[nodiscard]] bool is_sound() const { return grade == Grade::good || grade == Grade::held; }
  [[nodiscard]] bool should_move() const { return works() && !is_sound(); }
};

// What a working fallback covers of its grant's first silent link, from the least sure cause to the surest. A dead
// node's links are reported one by one, so either end may be the cause.
enum class Trigger : std::uint8_t { none, near_end, far_end, link, silent_end };
Trigger trigger_of(const Tables& tables, const Version& version, const Holding& grant, const Holding& fallback,
                   bool may_be_stranded = false);

// What a graph's grant delivers while the silent parts carry nothing.
Remnant remnant_of(const Tables& tables, const Holding& holding);

// The verdicts on one failure come a moment apart, so a silent part may only hang on a switch that has died.
PartIndex cause_of_silence(const Tables& tables, PartIndex part);

// The node's agent has not been heard since a restore, so it may have dropped a grant after the backup was made. It may
// as well be running it, so a chain leaves as in a drain.
bool may_have_dropped_grants(const Tables& tables, PartIndex part);

// Whether the part is a node that no controller can give the grant, though the controllers are not the island. Beside
// an `unreachable` node, that is an `unheard` one which the grant joins to an agent that is heard.
bool is_out_of_reach(const Tables& tables, const Grant& grant, PartIndex part);

Ranked rank(const Tables& tables, const Version& version, const Holding& holding);
// Whether it is the standby or the second copy of that grant, and waits for an agent that is out of touch.
bool is_stranded_twin(const Tables& tables, const Holding& holding, const Holding& of);
// The sources and sinks that a grant which works does without.
std::vector<NodeIndex> ends_lacking(const Tables& tables, const Ranked& ranked);

// The grants of a version that are neither draining nor fallbacks. The first `kept` are the ones that the chain
// should end up with: the best, and its best standby or second copy. A graph that lacks fewer ends is better. Among
// equals the older wins, so a chain goes back to its own grant after a false alarm.
struct Roster {
  absl::InlinedVector<Ranked, 4> grants;
  std::size_t kept = 0;
  bool fallbacks_ready = true;  // of the kept grants, as far as they work; and no twin is awaited

  Roster(const Tables& tables, const Version& version);

  [[nodiscard]] std::span<const Ranked> kept_grants() const { return std::span(grants).first(kept); }
  [[nodiscard]] bool works() const { return kept > 0 && grants[0].works(); }
  [[nodiscard]] bool delivers() const { return std::ranges::any_of(grants, &Ranked::delivers); }
  // All that the chain is to keep is running.
  [[nodiscard]] bool complete() const {
    return kept > 0 && grants[0].delivers() && grants[kept - 1].delivers() && fallbacks_ready;
  }
};

inline bool is_protected(const Version& version) { return version.spec->protection != Protection::none; }

inline bool lasts(const Tables& tables, const Displacement& failure) {
  return is_silent(tables.health_of(failure).condition);
}

// The first of the grants, and those of the others and of their fallbacks that pass the test.
template <class Test>
std::vector<const Holding*> family_of(const Tables& tables, const Version& version, std::span<const Ranked> grants,
                                      Test test) {
  std::vector<const Holding*> family;
  for (const Ranked& ranked : grants) {
    if (family.empty() || test(ranked)) family.push_back(ranked.holding);
  }
  for (const Holding& holding : version.grants) {
    if (holding.grant->is_fallback() && std::ranges::count(family, holding.twin, &Holding::id) > 0 &&
        test(rank(tables, version, holding))) {
      family.push_back(&holding);
    }
  }
  return family;
}

Exposure exposure_of(const Tables& tables, const Version& version, const std::vector<const Holding*>& family);

}  // namespace hollowmere::ledger
