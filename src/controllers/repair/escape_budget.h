#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstddef>
#include <string>

#include "base/clocks.h"

namespace hollowmere::repair {

// How often chains may leave degraded links. On a noisy network each new path is soon degraded too, and chains would
// keep moving as fast as the log goes. So all of them share one budget, and a chain that keeps moving waits longer each
// time, which leaves that budget to those that a move can help.
class EscapeBudget {
 public:
  explicit EscapeBudget(std::size_t at_once) : at_once_(at_once) {}

  [[nodiscard]] HostTime allowed_at(const std::string& chain) const;
  void spend(const std::string& chain, HostTime now);

 private:
  struct Habit {
    int moves = 0;
    HostTime last;
  };

  std::size_t at_once_;
  HostTime paid_at_ = kLongAgo;  // when the shared budget is whole again
  HostTime swept_at_ = kLongAgo;
  absl::flat_hash_map<std::string, Habit> habits_;
};

}  // namespace hollowmere::repair
