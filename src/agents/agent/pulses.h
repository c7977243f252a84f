#pragma once

#include <absl/container/inlined_vector.h>
#include <algorithm>
#include <cstdint>

#include "protocol/neighbour.h"

namespace hollowmere::agent {

// The pulses (model/pulses.h) that one end of one link sends and hears. Each says when the next will follow, so the two
// ends need not learn of a grant at the same time. All times are by the local clock.
class Pulses {
 public:
  // A time in which pulses were overdue, one way or the other, and which is over.
  struct Lapse {
    Micros from = 0;
    Micros until = 0;
    bool has_lost = false;  // otherwise they were only late
  };
  using Lapses = absl::InlinedVector<Lapse, 2>;

  // When this end must send the next, or never.
  [[nodiscard]] Micros next_send() const { return next_send_; }
  // Whether it must send one now, if they are to follow each other by `every_us`. Zero asks for none.
  [[nodiscard]] bool must_send(Micros every_us, Micros now) const {
    return now >= next_send_ || pace(every_us, now) != every_us_;
  }
  // They fall on the agent's `next_tick` and whole intervals before it. All that came up to `read_until` has been read.
  protocol::Pulse send(Micros every_us, Micros next_tick, Micros read_until, Micros now);

  // `heard` is when it came, or earlier if it was held up on its way.
  Lapses receive(const protocol::Pulse& pulse, Micros arrived, Micros heard, Micros now);
  // The pulse which said that it was the last may have been lost. A keep-alive with no pulse before it says the same.
  Lapses note_keep_alive(Micros arrived);

  // From when the link counts as silent, unless a pulse comes. Never if none is expected.
  [[nodiscard]] Micros missed_at() const { return std::min(due_, far_missed_); }
  [[nodiscard]] Micros last_arrival() const { return arrived_; }
  // The time between the far end's pulses, or zero if it sends none.
  [[nodiscard]] Micros far_every_us() const { return far_every_us_; }

 private:
  [[nodiscard]] bool is_behind(Micros now) const;
  [[nodiscard]] Micros pace(Micros wanted_us, Micros now) const;

  Micros every_us_ = 0;
  Micros next_send_ = kNever;
  Micros resumed_ = -kNever;  // when this end last sent one so late that the other may have missed it
  std::uint16_t sequence_ = 0;
  std::uint8_t losses_ = 0;

  Micros far_every_us_ = 0;
  Micros arrived_ = -kNever;
  Micros due_ = kNever;
  Micros far_missed_ = kNever;  // since when the other end says that it misses this one's
  std::uint16_t far_sequence_ = 0;
  std::uint8_t far_losses_ = 0;
};

}  // namespace hollowmere::agent
