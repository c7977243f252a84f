#include "analysis/rate_advice.h"

#include <fmt/format.h>

namespace hollowmere::analysis {
namespace {

bool wastes_little(const Rate& rate) { return rate.booked_hertz() <= 1.05 * rate.hertz(); }

}  // namespace

std::string waste_of_rate(const Timing& timing, const Spec& spec) {
  const Rate& rate = spec.rate;
  if (!rate || wastes_little(rate)) return {};
  std::string waste = fmt::format("{:g} frames a second are booked as {:.4g}", rate.hertz(), rate.booked_hertz());
  // A multiple of the hyperperiod keeps every other chain's period valid.
  for (std::int32_t slots = timing.slots(); slots <= kMaxSlots; slots += timing.slots()) {
    if (!wastes_little(Rate::in_pattern(rate.millihertz, slots, timing.slot_us))) continue;
    const Rate better = Rate::best(rate.millihertz, slots, timing.slot_us);
    if (!wastes_little(better)) continue;
    if (slots == timing.slots())
      return fmt::format("{}; without period_us they would be {:.4g}", waste, better.booked_hertz());
    return fmt::format("{}; in a plant with a hyperperiod_us of {} they would be {:.4g}", waste,
                       Micros{slots} * timing.slot_us, better.booked_hertz());
  }
  return waste;
}

std::string wait_of_rate(const Timing& timing, const Spec& spec) {
  if (spec.trigger) {
    return fmt::format("a frame waits up to {} us for its turn, which is `burst` times the standing period_us of {}",
                       instance_wait_us(spec, spec.deadline_us), spec.period_us);
  }
  if (!spec.rate || spec.rate.wait_us(0) <= 2 * Micros{timing.slot_us}) return {};
  const Micros wait_us = spec.rate.wait_us(spec.deadline_us);
  Rate quicker = Rate::in_pattern(spec.rate.millihertz, 1, timing.slot_us);
  for (std::int32_t slots = 2; slots <= timing.slots(); ++slots) {
    if (timing.slots() % slots != 0) continue;
    const Rate rate = Rate::in_pattern(spec.rate.millihertz, slots, timing.slot_us);
    if (rate.instances <= Rate::kMostInstances && rate.wait_us(spec.deadline_us) <= ceil_div(wait_us, 2) &&
        rate.booked_hertz() < quicker.booked_hertz())
      quicker = rate;
  }
  return fmt::format(
      "a frame waits up to {} us for its turn, or {} us with a period_us of {}, which books {:.4g} a second", wait_us,
      quicker.wait_us(spec.deadline_us), quicker.pattern_us(), quicker.booked_hertz());
}

}  // namespace hollowmere::analysis
