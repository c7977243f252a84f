#pragma once

// The pacer of docs/switches.md. It keeps a time `next`, and lets a packet go no earlier than a send window before
// that. A short packet counts as a full one. So in any time t at most one packet leaves, and as many more whole ones as
// rate * (t + window) bytes make, however the sender is scheduled.
// Times are the host's monotonic clock, so no correction of plant time can cause a burst.

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace hollowmere::carrier {

// How one segment may be sent. Segments that share a pacer each bring their own.
struct SegmentPace {
  std::int64_t rate = 0;  // bytes on the wire in a slot
  Micros slot_us = 0;
  Micros window_us = 0;
  std::int64_t full_packet = 0;  // the bytes on the wire of the segment's largest

  // For packets that are all full but the last.
  [[nodiscard]] std::int64_t nanos_for(std::int64_t bytes) const {
    return ceil_div(ceil_div(bytes, full_packet) * full_packet * slot_us * 1'000, rate);
  }
  [[nodiscard]] Micros micros_for(std::int64_t bytes) const { return ceil_div(bytes * slot_us, rate); }
};

class Pacer {
 public:
  // How many packets may leave together now.
  [[nodiscard]] std::int64_t packets_allowed(const SegmentPace& pace, Micros now) const {
    const std::int64_t spare_ns = (now + pace.window_us) * 1'000 - std::max(next_ns_, now * 1'000);
    return spare_ns < 0 ? 0 : 1 + spare_ns / pace.nanos_for(pace.full_packet);
  }
  void charge(const SegmentPace& pace, std::int64_t wire_bytes, Micros now) {
    next_ns_ = std::max(next_ns_, now * 1'000) + pace.nanos_for(wire_bytes);
  }
  // Call it again for those bytes, with the clock read after they have left, and before any more are allowed. So a
  // stall between the check and the sending holds up the next packets too.
  void settle(const SegmentPace& pace, std::int64_t wire_bytes, Micros now) {
    next_ns_ = std::max(next_ns_, now * 1'000 + pace.nanos_for(wire_bytes));
  }

  // The earliest time at which a packet may leave, after so many more bytes have.
  [[nodiscard]] Micros earliest(const SegmentPace& pace, Micros now, std::int64_t bytes_before = 0) const {
    return std::max(now, std::max(rested_at(), now) + pace.micros_for(bytes_before) - pace.window_us);
  }
  // When to wake for the next packet: at a multiple of half the window. So all of a sender's streams share their
  // wake-ups, each sends what has fallen due as one parcel, and the other half is left for waking late.
  [[nodiscard]] Micros wake_at(const SegmentPace& pace, Micros now) const {
    const Micros step_us = std::max<Micros>(pace.window_us / 2, 1);
    if (rested_at() < now + step_us) return earliest(pace, now);
    return ceil_div(earliest(pace, now), step_us) * step_us;
  }
  [[nodiscard]] Micros rested_at() const { return ceil_div(next_ns_, std::int64_t{1'000}); }

 private:
  std::int64_t next_ns_ = 0;
};

}  // namespace hollowmere::carrier
