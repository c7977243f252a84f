#pragma once

#include <cstdint>

#include "base/time.h"

namespace hollowmere::controller {

// Whether plans are worth checking against the picture before the log does. A check costs the controller's thread about
// a quarter of what a lost race does.
class RaceGauge {
 public:
  // Checks stay on for a while, since they hide the races that would be lost without them.
  [[nodiscard]] bool wants_checks(Micros now) const { return now < checks_until_; }

  void note_unchecked(bool lost, Micros now) {
    constexpr std::int32_t kLossWeight = 6;
    constexpr std::int32_t kMostScore = 16 * kLossWeight;
    score_ = lost ? score_ + kLossWeight : score_ - (score_ > 0 ? 1 : 0);
    if (score_ < kMostScore) return;
    score_ = 0;
    checks_until_ = now + 500 * kMillisecond;
  }

 private:
  std::int32_t score_ = 0;  // rises while more than one plan in seven loses
  Micros checks_until_ = 0;
};

}  // namespace hollowmere::controller
