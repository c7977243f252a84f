#pragma once

// What has yet to be tried on a grant of an attached chain. The agents report facts about each entry, and
// ledger/changes/checks.h alone draws conclusions from them.

#include <cstdint>
#include <string>
#include <vector>

#include "base/tags.h"
#include "model/graph.h"

namespace hollowmere {

// So many bad answers before the first good one fail an entry.
inline constexpr int kBadAnswersToFail = 3;

// One entry of a checklist.
struct Check {
  enum Kind : std::uint8_t {
    source,   // its program sends a real frame
    stage,    // its program answers a real frame in time, with a result or by skipping
    sink,     // its program takes a real result in time
    arrival,  // a real frame's result, or a stage's skip of it, reaches that sink's agent in time
  };

  Kind kind = stage;
  std::uint8_t index = 0;  // in the spec's sources, stages or sinks
  bool operator==(const Check&) const = default;

  TAGS(kind = 1, index = 2);
};

// A set of entries, with one bit for each.
using Checks = std::uint64_t;

// Empty for an entry that no spec can have.
Checks bit_of(Check check);
Checks all_checks(Check::Kind kind);
std::vector<Check> entries_of(Checks checks);

// What an agent has found out about an entry.
enum class Finding : std::uint8_t {
  passed,
  failed,
  idle,  // for a trial's length it has had no real frame to work on
};

struct Checklist {
  Checks untested = 0;      // these have had no good answer
  Checks idle = 0;          // of those, the ones for which no frame is coming
  Checks failed = 0;        // and the ones that have had only bad answers
  bool has_result = false;  // an arrival has passed
  // These have had no good answer either, but are not in `untested`. They are unchanged on a line that gives results,
  // and may hardly ever get a frame, so nothing waits for them and their failures do not count.
  Checks excused = 0;
  bool operator==(const Checklist&) const = default;

  // False if that is nothing new. A pass is final, and a failure stands until one.
  bool note(Check check, Finding finding);
  // Waiting would tell nothing more.
  [[nodiscard]] bool is_settled() const { return untested == (idle | failed); }
  [[nodiscard]] Checks unanswered() const { return untested | excused; }

  TAGS(untested = 1, idle = 2, failed = 3, has_result = 4, excused = 5);
};

// A stage's `program`, and otherwise the id of the device.
std::string name_of(Check check, const Spec& spec, const Plant& plant);

}  // namespace hollowmere
