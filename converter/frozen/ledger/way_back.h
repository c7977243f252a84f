#pragma once

// All or none includes the trials. A changeover whose new specs are on trial leaves a record of what it has replaced.
//
//   open ──its last trial ends otherwise──► forgotten
//     └──a trial fails──► due ──the leader's undo is given up──► forgotten
//                          └──it is admitted──► made ──each sequel is admitted, or given up──► forgotten
//
// The undo is planned like any changeover (admission/undoer.h). A chain that somebody has changed since stays as it is.
// One request gives a chain one spec, so the undo brings back that which had the frames. The chain's timed change, and
// a put that was waiting, are its sequels.

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/ledger/command.h"

namespace frozen::ledger {

class Ledger;
struct Change;

struct WayBack {
  struct Placed {
    SpecPtr spec;
    std::vector<GrantPtr> grants;
    FROZEN_TAGS(spec = 1, grants = 2);
  };
  struct Member {
    std::string id;
    std::optional<SpecPtr> spec;   // that it had; nothing if the changeover added it
    std::vector<GrantPtr> grants;  // of that spec
    Revision spec_revision = 0;    // that the changeover left it with
    bool was_retired = false;
    Revision tried = 0;             // the generation that is on trial, if any
    std::optional<Placed> earlier;  // that had the frames, while `spec` was waiting
    std::optional<std::shared_ptr<const Timed>> timed;
    std::vector<GrantPtr> upcoming;  // of that
    FROZEN_TAGS(id = 1, spec = 2, grants = 3, spec_revision = 4, was_retired = 5, tried = 6, earlier = 7, timed = 8,
                upcoming = 9);
  };

  Revision revision = 0;            // the changeover's first, which names it
  std::uint64_t plant_version = 0;  // of the grants
  std::vector<Member> members;      // by id
  std::string culprit;              // whose trial has failed; empty while it is open
  std::optional<RefusalPtr> why;    // it failed
  bool is_made = false;             // the members hold only their sequels now
  Micros held_until_us = 0;         // no other request gets the members' old room before then
  FROZEN_TAGS(revision = 1, plant_version = 2, members = 3, culprit = 4, why = 5, is_made = 6, held_until_us = 7);

  [[nodiscard]] bool is_due() const { return why.has_value(); }
  // Null if the changeover left that chain alone.
  [[nodiscard]] const Member* find(std::string_view id) const;
};

using WayBackPtr = std::shared_ptr<const WayBack>;
using WaysBack = std::vector<WayBackPtr>;  // oldest first

// Whether its changeover is taken back if its present spec fails.
bool is_tried_for_others(const WaysBack& ways, const Chain& chain);
// Null if there is no such record, or it is still open.
WayBackPtr due_way_back(const WaysBack& ways, Revision revision);
// The members that are as the changeover left them. Once the undo is made, those whose sequels can go together now.
std::vector<const WayBack::Member*> left_to_undo(const Ledger& ledger, const WayBack& way);
// Null unless the member's next sequel is its timed change.
const Timed* timed_sequel(const Ledger& ledger, const WayBack& way, const WayBack::Member& member);
// Whether it is an undo, or gives one up, and the record has ended or has other chains left by now.
bool is_outdated_undo(const Ledger& ledger, const Command& command);

// Keep the records in step with the revisions that a command, or the passing of time, has made.
void note_command(WaysBack& ways, const Ledger& ledger, const Command& command, const Outcome& outcome,
                  std::span<const Change> changes);
void note_switches(WaysBack& ways, const Ledger& ledger, std::span<const Change> changes);

// The old room is nominated, like that which is being made for a request. Its grants are not plans.
inline bool is_of_a_way_back(const Nomination& nomination) { return nomination.moved.empty(); }
// Renews those nominations after the records, or the number of nominations, have changed. False if they are the same.
bool hold_old_room(std::vector<NominationPtr>& nominations, const Ledger& ledger);

}  // namespace frozen::ledger
