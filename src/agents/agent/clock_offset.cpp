#include "agent/clock_offset.h"

#include <algorithm>
#include <cstdlib>

namespace hollowmere::agent {
namespace {

// As fast as NTP may slew a clock.
constexpr double kFastestDrift = 500e-6;
// What two good oscillators drift by. In time it excuses a step that was too small for a controller to correct.
constexpr double kUsualDrift = 10e-6;

}  // namespace

void ClockOffset::add(const Sample& sample, Micros clock_error_us) {
  const auto [elapsed_us, transit_us, back_us, corrections_us] = sample;
  allowed_us_ += static_cast<double>(elapsed_us) * (is_off_ ? kUsualDrift : kFastestDrift);
  const double bound_us = allowed_us_ + static_cast<double>(std::abs(corrections_us - corrections_us_));

  // A slow keep-alive proves nothing, so a lead stands until a transit back disproves it.
  const Micros at_least_us = std::max(-transit_us, std::min(proven_us_ + corrections_us, back_us.value_or(-kNever)));
  proven_us_ = at_least_us - corrections_us;
  is_off_ = static_cast<double>(at_least_us - clock_error_us) > bound_us;

  certain_lead_us_ = 0;
  if (back_us && !is_off_)
    certain_lead_us_ = std::clamp<Micros>(0, std::min(-transit_us, *back_us), std::max(-transit_us, *back_us));

  // A negative round trip has a step between its two halves.
  if (!back_us || transit_us + *back_us < 0) return;
  delay_us_ = (*back_us + transit_us) / 2;
  lead_us_ = (*back_us - transit_us) / 2;
  if (is_off_) return;
  allowed_us_ = std::min(bound_us, static_cast<double>(std::max(transit_us, *back_us)));
  corrections_us_ = corrections_us;
}

}  // namespace hollowmere::agent
