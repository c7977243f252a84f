#pragma once

// The refusal of a request at which a controller's own check has failed (base/containment.h). It goes through the log,
// and release 0.5.0 knows no Reason for it. So it is a `timed_out` with a mark, which that release answers with 503
// too.

#include "model/refusal.h"

namespace hollowmere::ledger {

inline constexpr const char* kInternalError = "internal_error";

inline RefusalPtr internal_error() {
  return std::make_shared<const Refusal>(
      Refusal{.reason = Reason::timed_out,
              .message = "a fault in a controller, which its log names, ended this call",
              .field = kInternalError});
}

inline bool is_internal_error(const Refusal& refusal) {
  return refusal.reason == Reason::timed_out && refusal.field == kInternalError;
}

}  // namespace hollowmere::ledger
