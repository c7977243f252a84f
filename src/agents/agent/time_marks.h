#pragma once

#include <optional>

#include "agent/settings.h"
#include "protocol/clock.h"

namespace hollowmere::agent {

// What this agent's disk says of the plant time that its machine has reached (protocol::TimeMark).
class TimeMarks {
 public:
  // The plant time in force, as the controllers name it.
  struct Time {
    std::uint64_t cluster = 0;
    std::uint64_t era = 0;
    Micros plant_us = 0;
  };

  explicit TimeMarks(const Settings& settings)
      : first_(settings.time_mark), has_booted_(settings.has_booted), last_(first_) {}

  // How far an earlier process may have got. After a boot only the disk tells, and that is some seconds behind. But in
  // the mark's own era, plant time has passed all that by itself.
  [[nodiscard]] Micros reached_us(const Time& now) const;
  // The mark to save now. While the carrier waits for plant time to pass the one on the disk, there is none.
  std::optional<protocol::TimeMark> next(const Time& now);

 private:
  std::optional<protocol::TimeMark> first_;  // that an earlier process has left
  bool has_booted_;
  std::optional<protocol::TimeMark> last_;  // its era is the one in which it was made, also if it has not named that
  Micros earlier_eras_until_us_ = 0;        // this machine has got no further in those
};

}  // namespace hollowmere::agent
