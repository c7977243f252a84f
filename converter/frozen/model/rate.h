#pragma once

// Sources whose frames come at a rate, such as 30 a second, that is no whole number of slots.
//
// Such a chain books a pattern of evenly spread instances: 3 in 800 slots. Each instance starts at a slot, so they are
// 266 or 267 slots apart. The chain is planned and proven as if its period were 266 slots. Where a period is longer,
// its last slot is followed by a leap slot, which whoever holds that last slot holds too. So a message never has less
// room or time than was planned, and is only a little later. Each frame takes the next instance.

#include <compare>
#include <cstdint>
#include <utility>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/base/time.h"

namespace frozen {

// All zero for a chain with a plain period.
struct Rate {
  static constexpr std::int32_t kMostInstances = 32;

  std::int32_t millihertz = 0;  // of the frames
  std::int32_t instances = 0;   // in the pattern; it has no common factor with `slots`
  std::int32_t slots = 0;       // of the pattern, which divides the hyperperiod
  std::int32_t slot_us = 0;
  auto operator<=>(const Rate&) const = default;

  explicit operator bool() const { return millihertz != 0; }
  [[nodiscard]] bool has_leap_slots() const { return instances > 1; }
  // Whether it is safe to calculate with, and belongs to that period.
  [[nodiscard]] bool is_valid_for(std::int32_t period_us) const;

  [[nodiscard]] std::int32_t period() const { return slots / instances; }  // in slots, without a leap slot
  [[nodiscard]] std::int32_t pattern_us() const { return slots * slot_us; }

  // From a slot's number without the leap slots to its number in plant time, and back. A leap slot gives the next.
  [[nodiscard]] std::int64_t with_leaps(std::int64_t slot) const;
  // The most that a frame loses, on its way to such a deadline, by waiting for its instance and at leap slots.
  [[nodiscard]] Micros wait_us(Micros deadline_us) const;

  template <class Hash>
  friend Hash AbslHashValue(Hash hash, const Rate& rate) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), rate.millihertz, rate.slots);
  }

  FROZEN_TAGS(millihertz = 1, instances = 2, slots = 3, slot_us = 4);
};

// When a source has its frames: one in each cycle, at a fixed phase. Cycle 0 starts with plant time.
class Cycles {
 public:
  // Of a spec, a grant or a duty.
  template <class Timed>
  explicit Cycles(const Timed& timed) : period_us_(timed.period_us), millihertz_(timed.rate.millihertz) {}
  Cycles() = default;

  [[nodiscard]] Micros start_of(std::int64_t cycle) const {
    return millihertz_ == 0 ? cycle * period_us_ : start_at_rate(cycle);
  }
  [[nodiscard]] std::int64_t containing(Micros time) const {
    return millihertz_ == 0 ? -ceil_div(-time, period_us_) : containing_at_rate(time);
  }
  [[nodiscard]] Micros phase_of(Micros time) const { return time - start_of(containing(time)); }
  // The longest that one lasts.
  [[nodiscard]] Micros length_us() const { return start_of(1); }

  // The first release with that phase which is not before `time`.
  [[nodiscard]] Micros first_release(Micros phase_us, Micros time) const {
    return start_of(containing(time - phase_us - 1) + 1) + phase_us;
  }
  // How many releases follow the one at `release_us`, up to and including `time`. Negative if that is earlier.
  [[nodiscard]] std::int64_t between(Micros release_us, Micros time) const {
    if (millihertz_ == 0) return containing(time - release_us);
    return containing(time - phase_of(release_us)) - containing(release_us);
  }
  // The release so many cycles after this one.
  [[nodiscard]] Micros after(Micros release_us, std::int64_t cycles) const {
    if (millihertz_ == 0) return release_us + cycles * period_us_;
    return start_of(containing(release_us) + cycles) + phase_of(release_us);
  }

 private:
  [[nodiscard]] Micros start_at_rate(std::int64_t cycle) const;
  [[nodiscard]] std::int64_t containing_at_rate(Micros time) const;

  std::int32_t period_us_ = 1;
  std::int32_t millihertz_ = 0;
};

}  // namespace frozen
