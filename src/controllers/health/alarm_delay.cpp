#include "health/alarm_delay.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::health {

Duration AlarmDelay::since_raised(PlantTime now) const { return std::chrono::abs(now - plant_time(memory_.raised_us)); }

Duration AlarmDelay::extra_at(PlantTime now) const {
  const Duration faded = since_raised(now) / (timers::kAlarmStepFades / timers::kAlarmStep);
  return std::max(Duration(memory_.extra_us) - faded, Duration::zero());
}

bool AlarmDelay::is_unsettled(PlantTime now) const {
  return std::chrono::abs(now - unsettled_at_) < timers::kUnsettledFor;
}

Duration AlarmDelay::at(PlantTime now) const {
  return is_unsettled(now) ? timers::kDownAfter : timers::kLeastPatience + extra_at(now);
}

void AlarmDelay::learn(Duration silence, PlantTime now) {
  // The news of its end takes a while too, so a near miss counts.
  const bool was_alarm = silence + timers::kAlarmStep / 2 >= timers::kLeastPatience + extra_at(now);
  const bool avoidable = silence < timers::kLeastPatience + timers::kMostAlarmDelay;
  // Links that come back together had one cause.
  if (!was_alarm || !avoidable || since_raised(now) < timers::kDownAfter) return;
  memory_ = {micros(std::min(extra_at(now) + timers::kAlarmStep, timers::kMostAlarmDelay)), micros(now)};
}

// A failure's reports gather meanwhile, and all pass with the first. So its repair starts little later than it would.
std::optional<PlantTime> AlarmDelay::hold_back(ledger::SetHealth& set, const SharedVector<Health>& present,
                                               PlantTime now, PlantTime& passed_at) const {
  const auto is_new_suspicion = [&](const auto& verdict) {
    return verdict.condition == Condition::suspect && !is_silent(present[verdict.part].condition);
  };
  // A witness that still misses its link soon says that it is down, and that passes.
  const Duration extra = is_unsettled(now) ? timers::kFailAfter - timers::kLeastPatience : extra_at(now);
  std::optional<PlantTime> due;
  for (const auto& verdict : set.verdicts) {
    if (!is_link_part(verdict.part) || !is_new_suspicion(verdict)) continue;
    const PlantTime own = plant_time(verdict.since_us) + timers::kLeastPatience + extra;
    due = std::min(own, due.value_or(own));
  }
  if (!due || extra == Duration::zero()) return std::nullopt;
  if (*due <= now) passed_at = now;
  if (std::chrono::abs(now - passed_at) < timers::kMostAlarmDelay) return std::nullopt;
  std::erase_if(set.verdicts, is_new_suspicion);
  return due;
}

}  // namespace hollowmere::health
