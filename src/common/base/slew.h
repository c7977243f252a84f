#pragma once

#include <optional>

#include "base/time.h"

namespace hollowmere {

// A time service corrects the wall clock by letting it run fast or slow, by up to a tenth, and Linux does the same to
// the monotonic clock. Plant time must not follow that, or machines would disagree by milliseconds between two
// heartbeats. But it should follow the slight corrections that keep a crystal true over days.
//
// So this measures by how much the monotonic clock is ahead of one that follows it gently. Usually that is zero.
class SlewMeter {
 public:
  // For shells only.
  Micros read();
  // The same, from readings of CLOCK_MONOTONIC and of CLOCK_MONOTONIC_RAW, which nothing slews.
  Micros note(Micros monotonic_us, Micros raw_us);
  // How long a recent span of the monotonic clock has really been.
  [[nodiscard]] Micros unslewed(Micros span_us) const;

 private:
  [[nodiscard]] Micros excess_us() const;

  std::optional<Micros> raw_us_;  // these two at the last reading
  Micros lead_us_ = 0;            // of the monotonic clock over the raw one
  double unfollowed_us_ = 0;
  double rate_ = 0;  // at which the excess has last grown
};

}  // namespace hollowmere
