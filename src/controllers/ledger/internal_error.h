#pragma once

// The refusal of a request at which a controller's own check has failed (base/containment.h). It is a `timed_out`
// with a mark, so a client gets a 503.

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
