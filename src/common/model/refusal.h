#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "model/plant.h"

namespace hollowmere {

// The enumerators' names are the stable codes that clients see. Their order is stored, so add only at the end.
enum class Reason : std::uint8_t {
  impossible,       // 409: even on an empty plant
  no_room,          // 409
  path_unhealthy,   // 409: only failed, doubted or cordoned parts could carry it
  search_gave_up,   // 409
  key_reused,       // 409: the key was first used for another request
  breaks_grants,    // 409: a change of the plant would break the chains named
  bad_input,        // 400
  unauthorized,     // 401
  forbidden,        // 403: the token only reads
  not_found,        // 404
  history_gone,     // 410
  stale_revision,   // 412
  too_large,        // 413
  busy,             // 429
  no_quorum,        // 503: the outcome is unknown
  timed_out,        // 503: the outcome is unknown
  path_suspect,     // why a chain is displaced
  path_failed,      // why a chain is displaced or revoked
  already_timed,    // 409: the chain has a change that is set for another time
  too_late,         // 409: a timed change cannot be prepared, or cancelled, in the time that is left
  no_result,        // 409: the new spec gave no good result, so the chain has gone back to the old one
  not_upgraded,     // 409: only in answers that an earlier release has stored
  undone,           // 409: it was made, and taken back since another chain of its changeover failed its trial
  change_open,      // 409: the chain is in an open change, which the request does not replace as a whole
  cancelled,        // 409: why a change was aborted
  superseded,       // 409: likewise, by a newer change or by a retire
  out_of_step,      // 409: the change is in no state to be committed, or to be cancelled
  needs_interrupt,  // 409: a state would begin anew, or frames be lost for it
};

std::string_view name_of(Reason reason);

// The resource that was short: bytes on a link, or slots in a row of one lane on an edge node.
struct Shortage {
  ResourceIndex resource = 0;
  std::int64_t needed = 0;
  std::int64_t available = 0;
  TAGS(resource = 1, needed = 2, available = 3);
};

// Why a request was turned down or a chain lost its place, with what an operator needs in order to act.
struct Refusal {
  Reason reason = Reason::no_room;
  std::string message;
  std::optional<Shortage> shortage;
  std::optional<std::int32_t> best_deadline_us;  // the least deadline that could be proven now
  std::optional<PartIndex> part;                 // the unhealthy part at fault
  std::string field;                             // the field at fault
  std::vector<std::string> chains;               // the chains at fault
  std::optional<std::int32_t> best_survival_us;  // the least that could be promised now
  bool make_room_helps = false;                  // the request has been planned with that option, and fitted
  bool interrupt_helps = false;                  // likewise
  bool is_unexplained = false;                   // a revocation for which no search has yet named what is short
  TAGS(reason = 1, message = 2, shortage = 3, best_deadline_us = 4, part = 5, field = 6, chains = 7,
       best_survival_us = 8, make_room_helps = 9, interrupt_helps = 10, is_unexplained = 11);
};

using RefusalPtr = std::shared_ptr<const Refusal>;

inline RefusalPtr make_refusal(Reason reason, std::string message) {
  return std::make_shared<const Refusal>(Refusal{reason, std::move(message)});
}

}  // namespace hollowmere
