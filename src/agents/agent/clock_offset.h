#pragma once

#include <optional>

#include "base/time.h"

namespace hollowmere::agent {

// What the timestamps on one link prove of the two clocks.
//
// A transit time is the link's delay less the far clock's lead, and the one that comes back is the delay plus that
// lead. No delay is negative, so the two bound the lead from both sides, and nothing within those bounds can be told.
//
// Agents get their time from a controller over the network, so their clocks differ by far more than a plant's
// clock_error_us to begin with. What counts as a fault is a lead that has *grown*, by more than drift and the
// controllers' corrections explain. Each end watches for the other being ahead.
class ClockOffset {
 public:
  struct Sample {
    Micros elapsed_us = 0;                  // since the last
    Micros transit_us = 0;                  // in plant time
    std::optional<Micros> transit_back_us;  // likewise
    Micros corrections_us = 0;              // how far they have put the far clock ahead of this one
  };

  void add(const Sample& sample, Micros clock_error_us);

  [[nodiscard]] bool is_off() const { return is_off_; }
  [[nodiscard]] Micros delay_us() const { return delay_us_; }
  [[nodiscard]] Micros lead_us() const { return lead_us_; }
  // The least lead, either way, that no delay can explain. Zero while the far clock is at fault.
  [[nodiscard]] Micros certain_lead_us() const { return certain_lead_us_; }

 private:
  double allowed_us_ = static_cast<double>(kNever);  // the clocks were no further apart than this
  Micros corrections_us_ = 0;                        // at that time
  Micros proven_us_ = -kNever;                       // the far clock is at least so far ahead, without the corrections
  Micros delay_us_ = 0;
  Micros lead_us_ = 0;
  Micros certain_lead_us_ = 0;
  bool is_off_ = false;
};

}  // namespace hollowmere::agent
