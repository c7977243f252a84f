#include "base/slew.h"

#include <algorithm>
#include <cmath>
#include <ctime>
#include <utility>

namespace hollowmere {
namespace {

// More than a crystal is usually off by, and less than two neighbours' clocks may drift (agent/clock_offset.cpp).
constexpr double kGentleRate = 300e-6;
// Linux allows a tenth. Whatever is faster is a jump, which agents and controllers notice by themselves.
constexpr double kFastestRate = 0.125;
// The two clocks are not read at the same instant.
constexpr Micros kMostReadingError = 5;

Micros raw_now() {
  timespec time{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &time);
  return time.tv_sec * kSecond + time.tv_nsec / 1'000;
}

}  // namespace

Micros SlewMeter::read() {
  const Micros raw_us = raw_now();
  const Micros monotonic_us = monotonic_now();
  const Micros took_us = raw_now() - raw_us;
  return took_us > 2 * kMostReadingError ? excess_us() : note(monotonic_us, raw_us + took_us / 2);
}

Micros SlewMeter::note(Micros monotonic_us, Micros raw_us) {
  const Micros lead_us = monotonic_us - raw_us;
  const auto gain_us = static_cast<double>(lead_us - std::exchange(lead_us_, lead_us));
  const std::optional<Micros> before_us = std::exchange(raw_us_, raw_us);
  if (!before_us) return 0;
  const auto elapsed_us = static_cast<double>(std::max<Micros>(0, raw_us - *before_us));
  const Micros excess_before_us = excess_us();
  if (std::abs(gain_us) <= elapsed_us * kFastestRate + 2 * kMostReadingError) unfollowed_us_ += gain_us;
  unfollowed_us_ -= std::clamp(unfollowed_us_, -elapsed_us * kGentleRate, elapsed_us * kGentleRate);
  if (elapsed_us >= kMillisecond) rate_ = static_cast<double>(excess_us() - excess_before_us) / elapsed_us;
  return excess_us();
}

Micros SlewMeter::unslewed(Micros span_us) const { return std::llround(static_cast<double>(span_us) / (1 + rate_)); }

Micros SlewMeter::excess_us() const {
  const Micros all_us = std::llround(unfollowed_us_);
  return all_us - std::clamp(all_us, -2 * kMostReadingError, 2 * kMostReadingError);
}

}  // namespace hollowmere
