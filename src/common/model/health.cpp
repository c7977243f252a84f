#include "model/health.h"

#include <array>

namespace hollowmere {

std::string_view name_of(Condition condition) {
  static constexpr std::array<std::string_view, 10> kNames{"healthy",  "unwatched", "held",    "unreachable", "unheard",
                                                           "degraded", "doubted",   "suspect", "down",        "failed"};
  return kNames.at(static_cast<std::size_t>(condition));
}

std::string_view name_of(Mode mode) {
  static constexpr std::array<std::string_view, 4> kNames{"open", "cordoned", "draining", "draining"};
  return kNames.at(static_cast<std::size_t>(mode));
}

}  // namespace hollowmere
