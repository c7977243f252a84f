#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/clocks.h"
#include "model/timers.h"

namespace hollowmere::agent {

// How a controller's answers have come lately. A queue on the way makes them late, and so does a loss.
class Promptness {
 public:
  void note_question(HostTime now) { asked_at_ = asked_at_.value_or(now); }
  void note_answer(HostTime now) {
    if (!asked_at_) return;
    const Duration took = now - *std::exchange(asked_at_, std::nullopt);
    quickest_ = std::min(quickest_, took);
    late_ = late_ << 1 | (took - quickest_ > 2 * timers::kTick ? 1 : 0);
  }

  [[nodiscard]] bool owes_answer() const { return asked_at_.has_value(); }
  // It, or the way to it, has more than it can take. One stall makes only one answer late.
  [[nodiscard]] bool is_crowded() const { return std::popcount(late_) > 1; }

 private:
  std::optional<HostTime> asked_at_;  // the first question since the last answer
  Duration quickest_ = Duration::max();
  std::uint8_t late_ = 0;  // a bit for each of the last answers
};

}  // namespace hollowmere::agent
