#include "model/refusal.h"

#include <array>

namespace hollowmere {

std::string_view name_of(Reason reason) {
  static constexpr std::array<std::string_view, 28> kNames{
      "impossible",    "no_room",      "path_unhealthy", "search_gave_up", "key_reused",   "breaks_grants",
      "bad_input",     "unauthorized", "forbidden",      "not_found",      "history_gone", "stale_revision",
      "too_large",     "busy",         "no_quorum",      "timed_out",      "path_suspect", "path_failed",
      "already_timed", "too_late",     "no_result",      "not_upgraded",   "undone",       "change_open",
      "cancelled",     "superseded",   "out_of_step",    "needs_interrupt"};
  return kNames.at(static_cast<std::size_t>(reason));
}

}  // namespace hollowmere
