#include "agent/pulses.h"

#include <utility>

#include "model/timers.h"

namespace hollowmere::agent {
namespace {

constexpr Micros kMargin = micros(timers::kSwitchMargin);

}  // namespace

bool Pulses::is_behind(Micros now) const { return now - kMargin > next_send_; }

// An end that is not heard has been told so by then. If it is only behind, each further pulse would keep it behind.
Micros Pulses::pace(Micros wanted_us, Micros now) const {
  return wanted_us != 0 && now - kMargin >= due_ ? micros(timers::kTick) : wanted_us;
}

protocol::Pulse Pulses::send(Micros every_us, Micros next_tick, Micros read_until, Micros now) {
  if (is_behind(now)) resumed_ = now;
  every_us_ = every_us = pace(every_us, now);
  next_send_ = every_us == 0 ? kNever : now + 1 + ((next_tick - now - 1) % every_us + every_us) % every_us;
  const Micros overdue_us = read_until > due_ ? std::min<Micros>(now - due_, UINT16_MAX) : 0;
  return {.sequence = ++sequence_,
          .next_us = static_cast<std::uint16_t>(every_us),
          .overdue_us = static_cast<std::uint16_t>(overdue_us),
          .losses = losses_};
}

Pulses::Lapses Pulses::receive(const protocol::Pulse& pulse, Micros arrived, Micros heard, Micros now) {
  const auto step = static_cast<std::int16_t>(pulse.sequence - far_sequence_);
  if (step <= 0 && arrived <= due_ && due_ != kNever) return {};  // it was overtaken
  Lapses lapses;
  if (arrived > due_) lapses.push_back({due_, arrived, step != 1});
  if (step != 1) ++losses_;
  far_sequence_ = pulse.sequence;
  far_every_us_ = pulse.next_us;
  arrived_ = arrived;
  due_ = pulse.next_us == 0 ? kNever : heard + pulse.next_us + kMargin;

  // What this end did not send in time says nothing of the link.
  const Micros far_missed = std::max(heard - pulse.overdue_us, resumed_ + every_us_ + kMargin);
  const bool has_lost = std::exchange(far_losses_, pulse.losses) != pulse.losses;
  if (pulse.overdue_us > 0 && far_missed < arrived && !is_behind(now)) {
    far_missed_ = std::min(far_missed_, far_missed);
  } else if (far_missed_ != kNever) {
    lapses.push_back({std::exchange(far_missed_, kNever), arrived, has_lost});
  }
  return lapses;
}

Pulses::Lapses Pulses::note_keep_alive(Micros arrived) {
  if (arrived <= arrived_ + far_every_us_ + kMargin) return {};
  const Micros from = missed_at();
  due_ = far_missed_ = kNever;
  far_every_us_ = 0;
  return from == kNever ? Lapses() : Lapses{{from, arrived, true}};
}

}  // namespace hollowmere::agent
