#include "format/read_period.h"

#include <fmt/format.h>
#include <algorithm>
#include <cmath>

#include "format/mistakes.h"

namespace hollowmere::format {
namespace {

std::string whole_slots(const Timing& timing) {
  return fmt::format("a multiple of the plant's slot_us ({})", timing.slot_us);
}

// Such as "the nearest valid periods are 25000 and 50000".
std::string nearest_periods(const Timing& timing, std::int32_t us) {
  std::int32_t below = std::min(us / timing.slot_us, timing.slots());
  std::int32_t above = below + 1;
  while (below > 0 && timing.slots() % below != 0) --below;
  while (above <= timing.slots() && timing.slots() % above != 0) ++above;
  const std::int64_t slot_us = timing.slot_us;
  return nearest_valid("period", below * slot_us, above > timing.slots() ? 0 : above * slot_us);
}

std::int32_t read_valid_period(const Field& field, const Timing& timing, bool has_rate) {
  const auto us = field.integer<std::int32_t>(1, kMaxTimeUs);
  if (us % timing.slot_us == 0 && timing.hyperperiod_us % us == 0) return us;
  const std::string rule = us % timing.slot_us != 0
                               ? whole_slots(timing)
                               : fmt::format("a divisor of the plant's hyperperiod_us ({})", timing.hyperperiod_us);
  const bool can_be_rate = !has_rate && us > timing.slot_us && us <= kSecond;
  field.fail(
      fmt::format("must be {}, not {}; {}{}", rule, us, nearest_periods(timing, us),
                  can_be_rate ? fmt::format(", or give a rate_hz of {:g} instead", std::round(1e8 / us) / 100) : ""));
}

Rate read_rate(const Field& field, const Fields& fields, const Timing& timing) {
  const double exact = 1e3 * field.number(1, 1e6 / timing.slot_us);
  const auto millihertz = static_cast<std::int32_t>(std::lround(exact));
  if (std::abs(exact - millihertz) > 1e-5) field.must_be("a number with at most three decimals, such as 29.97");
  const auto period = fields.find("period_us");
  if (!period) return Rate::best(millihertz, timing.slots(), timing.slot_us);
  const Rate rate =
      Rate::in_pattern(millihertz, read_valid_period(*period, timing, true) / timing.slot_us, timing.slot_us);
  if (rate.instances > Rate::kMostInstances) {
    period->fail(fmt::format("would hold {} frames, and the limit is {}; leave it out to have the best one chosen",
                             rate.instances, Rate::kMostInstances));
  }
  return rate;
}

}  // namespace

std::int32_t period_up_to(const Timing& timing, Micros us) {
  auto slots = static_cast<std::int32_t>(std::clamp<Micros>(us / timing.slot_us, 1, timing.slots()));
  while (timing.slots() % slots != 0) --slots;
  return slots * timing.slot_us;
}

void read_period(const Fields& fields, const Timing& timing, Spec& spec) {
  spec.period_us = timing.cycle_us;
  if (const auto rate = fields.find("rate_hz")) {
    spec.rate = read_rate(*rate, fields, timing);
    spec.period_us = spec.rate.period() * timing.slot_us;
  } else if (const auto period = fields.find("period_us")) {
    spec.period_us = read_valid_period(*period, timing, false);
    spec.written.fields |= Written::period;
  }
  // Each instance is listed with a release_us of its own, so none of them is the spec's.
  if (const auto other = fields.find(spec.rate ? "release_us" : "trigger_us"))
    other->fail(spec.rate ? "cannot go with rate_hz; give trigger_us instead"
                          : "needs rate_hz; give release_us instead");
  if (const auto phase = fields.find(spec.rate ? "trigger_us" : "release_us")) {
    spec.release_us = phase->integer<std::int32_t>(0, spec.period_us - 1);
    if (const std::int32_t us = *spec.release_us; us % timing.slot_us != 0) {
      const std::int32_t slot =
          std::min((us + timing.slot_us / 2) / timing.slot_us, spec.period_us / timing.slot_us - 1);
      phase->fail(fmt::format("must be {}, not {}; the nearest is {}", whole_slots(timing), us, slot * timing.slot_us));
    }
  }
}

}  // namespace hollowmere::format
