#include "converter/frozen/model/rate.h"

#include <algorithm>
#include <numeric>

namespace frozen {
namespace {

// So many microseconds hold as many frames as the rate has millihertz.
constexpr std::int64_t kKilosecond = 1'000 * kSecond;

// a * b / c, rounded up. Plant time times a rate does not fit in 64 bits.
std::int64_t scaled_up(std::int64_t a, std::int64_t b, std::int64_t c) {
  __extension__ using Wide = __int128;
  const Wide product = Wide{a} * b;
  return static_cast<std::int64_t>(product / c + (product % c > 0 ? 1 : 0));
}

}  // namespace

bool Rate::is_valid_for(std::int32_t period_us) const {
  if (*this == Rate{}) return period_us > 0;
  return millihertz > 0 && slot_us > 0 && instances > 0 && instances <= std::min(slots, kMostInstances) &&
         Micros{slots} * slot_us <= INT32_MAX && period() * slot_us == period_us &&
         Micros{millihertz} * pattern_us() <= instances * kKilosecond;
}

std::int64_t Rate::with_leaps(std::int64_t slot) const {
  if (!has_leap_slots()) return slot;
  const std::int64_t periods = -ceil_div(-slot, period());
  return slot + ceil_div(periods * (slots % instances), instances);
}

Micros Rate::wait_us(Micros deadline_us) const {
  if (!*this) return 0;
  // Frames fall at so many evenly spaced points between two instances, and one of the points is an instance.
  const std::int64_t frames = Micros{millihertz} * pattern_us();
  const std::int64_t points = frames / std::gcd(frames, instances * kKilosecond);
  const Micros for_instance = scaled_up(pattern_us(), points - 1, points * instances);
  // An instance starts at a slot, and the message may come to the end of its period at once.
  const std::int64_t leaps = slots % instances;
  const Micros for_slots = ceil_div((instances - 1 + leaps) * slot_us, instances);
  return for_instance + for_slots + ceil_div(deadline_us * leaps, slots);
}

Micros Cycles::start_at_rate(std::int64_t cycle) const { return scaled_up(cycle, kKilosecond, millihertz_); }

std::int64_t Cycles::containing_at_rate(Micros time) const { return -scaled_up(-time, millihertz_, kKilosecond); }

}  // namespace frozen
