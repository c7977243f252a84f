#pragma once

// A put, an atomic changeover and a timed changeover are each one change. All of it is kept, or none.
//
//   preparing ──ready──► armed ──its instant──► trial ──proven, or an operator says so──► committed
//       └──────────────────┴──────────────────────┴──► aborting ──every source has confirmed──► aborted
//
// The old versions keep their room until the commit. So an abort books nothing, and cannot be refused.

#include <absl/functional/function_ref.h>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/tags.h"
#include "model/chain.h"

namespace hollowmere::ledger {

// The time that agents are given to hear of a timed change. One that is not armed by then is aborted.
inline constexpr Micros kLeastNotice = kSecond;
// So long after its first good result, a failure no longer aborts a change. Otherwise a camera that was off could take
// a working line back hours later.
inline constexpr Micros kAbortWithin = 60 * kSecond;

struct Change {
  ChangeId id = 0;
  ChangeState state = ChangeState::preparing;
  std::vector<std::string> chains;        // all that it has changed, also those that have left it since
  std::optional<Instant> at;              // if it is timed
  Micros instant_us = 0;                  // once it is armed: when its first chain switches
  bool interrupts = false;                // it has taken its chains' old room, so there is no way back
  bool has_programs = false;              // it changes an attached chain
  Micros first_result_us = 0;             // when the first good result of a new version reached a sink
  std::optional<RefusalPtr> reason;       // why it is aborted; in a trial, a failure that could not abort it
  Stamp made;                             // by whom, and when
  Micros changed_wall_us = 0;             // when it came into this state
  bool knows_who_left = false;            // otherwise it is older than the next two fields
  std::vector<std::string> done_at_once;  // those of its chains that got what it asks when it was made
  std::vector<std::string> left;          // once it is decided: those that had left it, of which its state says nothing
  // Until a timed one's instant: the chains for which it asks the spec that they had when it was set. Ascending. One of
  // these joins `chains` only if a put is about to give it another spec.
  std::vector<std::string> as_they_are;
  std::vector<std::uint64_t> kept_specs;  // for each of those: a digest of that spec (ledger/changes/kept_chains.h)
  std::optional<Stamp> decided;           // if an operator has committed or cancelled it: who, and when

  [[nodiscard]] bool is_open() const { return state != ChangeState::committed && state != ChangeState::aborted; }
  // Whether a failure at that time aborts it.
  [[nodiscard]] bool aborts_on_failure(Micros now_us) const {
    return !interrupts && (first_result_us == 0 || now_us < first_result_us + kAbortWithin);
  }
  // When Event::time next changes it, or kNever.
  [[nodiscard]] Micros due_us() const;

  TAGS(id = 1, state = 2, chains = 3, at = 4, instant_us = 5, interrupts = 6, first_result_us = 7, reason = 8, made = 9,
       changed_wall_us = 10, has_programs = 11, knows_who_left = 12, done_at_once = 13, left = 14, as_they_are = 15,
       kept_specs = 16, decided = 17);
};

using ChangePtr = std::shared_ptr<const Change>;

// The chains that have left the change before it was decided. `is_member` says whether one is in it now.
std::vector<std::string> chains_that_left(const Change& change, absl::FunctionRef<bool(const std::string&)> is_member);

struct Event {
  enum Kind : std::uint8_t {
    ready,      // every new version is installed and loaded, and could begin at `instant_us`
    time,       // plant time has moved on
    result,     // a good result of a new version has reached a sink
    proven,     // every source has confirmed its order, and every checklist is met
    commit,     // an operator says so
    failure,    // an entry of a checklist has failed, or a new version has lost its place for good
    cancel,     // by an operator, by a newer change, or since its last chain was retired
    confirmed,  // every source has confirmed the abort, or has failed
  };

  Kind kind = time;
  Micros now_us = 0;
  Micros instant_us = 0;
  RefusalPtr why;  // of the three that can abort it
};

// The only function that changes a change's state. It never plans. Gives nothing if the event changes nothing.
[[nodiscard]] std::optional<Change> step(const Change& change, const Event& event);

}  // namespace hollowmere::ledger
