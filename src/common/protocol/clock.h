#pragma once

// How an agent, or a follower, keeps its plant time in step with a controller's.

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/tags.h"
#include "base/time.h"

namespace hollowmere::protocol {

struct Clock {
  std::optional<Micros> echo_local_us;  // the asker's monotonic clock when it asked
  Micros plant_us = 0;
  Micros behind_us = 0;  // the most by which the speaker's own clock may be behind
  // Names a stretch in which plant time has not gone back. It gets a new name whenever no running clock has carried it
  // through a restart of the controllers. 0 if the speaker does not say.
  std::uint64_t era = 0;
  TAGS(echo_local_us = 1, plant_us = 2, behind_us = 3, era = 40);

  [[nodiscard]] bool is_valid() const {
    return is_instant(plant_us) && is_instant(echo_local_us.value_or(0)) && is_instant(behind_us);
  }
};

// A plant time that a machine has reached, as it has saved it on its disk. Nothing else outlasts a loss of power that
// the wall clocks do not keep time through.
struct TimeMark {
  // How often it is saved, and how far its machine can have got beyond it, with a slow disk.
  static constexpr Micros kEvery = 5 * kSecond;
  static constexpr Micros kMostBehind = 2 * kEvery;

  std::uint64_t cluster = 0;  // whose time it is
  Micros plant_us = 0;
  std::uint64_t era = 0;  // as in Clock; 0 while that machine may have got further in an earlier one
  TAGS(cluster = 1, plant_us = 2, era = 3);
};

// Plant time less the monotonic clock, after an answer that came at `local_us`.
//
// The controller read its clock after the question left and before now, which bounds the offset from both sides.
// Moving only as far as the bounds demand means that a slow answer, with its wide bounds, changes nothing.
inline Micros corrected_offset(std::optional<Micros> offset, const Clock& clock, Micros local_us) {
  const Micros least = clock.plant_us - local_us;
  const Micros most =
      clock.echo_local_us ? std::max(least, clock.plant_us + clock.behind_us - *clock.echo_local_us) : kNever;
  return std::clamp(offset.value_or(least), least, most);
}

// The same for a series of answers. A speaker's doubt excuses only the lead that this clock had when it began to
// listen, so one that jumps ahead comes back, however small the jump.
class ClockFollower {
 public:
  Micros follow(std::optional<Micros> offset, Clock clock, Micros local_us, bool is_same_speaker) {
    constexpr Micros kMostDrift = kMillisecond;  // between two answers
    if (!is_same_speaker) *this = {};
    // An answer that was overtaken may be from before the speaker's own correction.
    if (clock.echo_local_us > last_echo_us_) {
      last_echo_us_ = *clock.echo_local_us;
      if (lead_us_ == kNever && offset > corrected_offset(offset, clock, local_us) + kMostDrift) lead_us_ = 0;
      clock.behind_us = std::min(clock.behind_us, lead_us_);
    }
    const Micros corrected = corrected_offset(offset, clock, local_us);
    // Without an echo, a jump does not show.
    if (clock.echo_local_us) lead_us_ = std::min(lead_us_, corrected - (clock.plant_us - local_us));
    return corrected;
  }

 private:
  Micros lead_us_ = kNever;  // over the speaker, at most
  Micros last_echo_us_ = -kNever;
};

}  // namespace hollowmere::protocol
