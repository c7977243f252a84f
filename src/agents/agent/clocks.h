#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"
#include "model/timers.h"
#include "protocol/clock.h"

namespace hollowmere::agent {

// Plant time, as the monotonic clock plus an offset that the controllers correct. While none does, it leans towards
// the neighbours' clocks, since crystals drift apart by a millisecond in a minute.
class PlantClock {
 public:
  // A greater correction is a step. A smaller one backwards makes the clock stand still instead.
  static constexpr Micros kStep = 100 * kMillisecond;

  [[nodiscard]] bool known() const { return offset_.has_value(); }

  Micros at(Micros local) {
    if (offset_) latest_ = std::max(latest_, local + *offset_);
    return latest_;
  }

  // Returns whether a clock that was known has stepped.
  bool correct(const protocol::Clock& clock, Micros local, bool is_same_speaker = false) {
    const bool stepped = set(follower_.follow(offset_, clock, local, is_same_speaker), local);
    corrected_local_ = local;
    gap_.reset();
    if (stepped) most_.reset();
    if (clock.echo_local_us) note_not_before(clock, *clock.echo_local_us);
    return stepped;
  }

  // The controller has read its clock no earlier than that. A slow answer does not widen what a quick one has shown.
  void note_not_before(const protocol::Clock& clock, Micros asked_local) {
    most_ = std::min(most_.value_or(kNever), clock.plant_us - asked_local);
  }

  // A slow answer leaves this clock behind by as long as it took. A neighbour's stamp that arrives before its own time
  // shows that. It is believed only as far as the controllers' answers allow, so no wrong clock spreads.
  void note_stamp(Micros sent_us, Micros arrived_local) {
    if (gap_ && arrived_local >= gap_->until_local + kToHearFreshStamps / 2)
      gap_->shown = std::max(gap_->shown, sent_us - arrived_local);
    if (most_ && sent_us - arrived_local <= *most_) shown_ = std::max(shown_, sent_us - arrived_local);
  }
  [[nodiscard]] bool is_behind_neighbours() const { return offset_ && shown_ > *offset_ + kUsualError; }
  // Returns whether it has stepped.
  bool catch_up(Micros local) { return set(shown_, local); }

  // The host's clock has skipped so much time, in a long stall or by a jump. If no controller answers, the neighbours
  // tell which: after a jump all of their clocks are behind by just that gap.
  void note_gap(Micros gap_us, Micros local) { gap_ = {gap_us, local}; }
  // Returns whether it has stepped.
  bool take_back_jump(Micros local) {
    if (!gap_ || local < gap_->until_local + kToHearFreshStamps) return false;
    const Gap gap = *std::exchange(gap_, std::nullopt);
    const bool was_jump = offset_ && gap.shown != -kNever && std::abs(*offset_ - gap.shown - gap.us) <= kLongestSleep;
    if (!was_jump) return false;
    most_.reset();
    return set(gap.shown, local);
  }

  // No controller has corrected it of late.
  [[nodiscard]] bool is_adrift(Micros local) const { return offset_ && local - corrected_local_ > kAdriftAfter; }
  // Moves by that much, but no faster than is needed to undo a drift, so that a wrong clock cannot drag it along.
  // Both ends of a link do so, and meet halfway. An agent that has a controller stays, and so the others come to it.
  void lean(Micros lead_us, Micros elapsed_us) {
    const Micros by_us = std::clamp(lead_us, -elapsed_us / kLeanOneIn, elapsed_us / kLeanOneIn);
    if (by_us == 0) return;
    offset_ = offset_.value_or(0) + by_us;
    if (most_) *most_ += by_us;
    shown_ = -kNever;
  }

 private:
  struct Gap {
    Micros us = 0;
    Micros until_local = 0;
    Micros shown = -kNever;  // the greatest offset of a neighbour's stamp since then
  };

  // Those of its first half may have waited in the socket. The agent serves nothing for longer than this anyway.
  static constexpr Micros kToHearFreshStamps = micros(timers::kTableWait) / 2;
  // What a gap holds besides a jump.
  static constexpr Micros kLongestSleep = micros(timers::kLeastPatience);
  static constexpr Micros kAdriftAfter = kSecond;
  // Twice the fastest drift that a link allows (agent/clock_offset.cpp).
  static constexpr Micros kLeanOneIn = 1'000;
  // What quick answers leave between two agents' clocks.
  static constexpr Micros kUsualError = kMillisecond;

  bool set(Micros offset, Micros local) {
    const bool stepped = offset_ && std::abs(offset - *offset_) > kStep;
    if (stepped || !offset_) latest_ = local + offset;
    offset_ = offset;
    shown_ = -kNever;
    return stepped;
  }

  protocol::ClockFollower follower_;
  std::optional<Micros> offset_;
  std::optional<Micros> most_;  // that the offset can be, by all answers since the last step
  Micros shown_ = -kNever;      // the least that it can be, by the neighbours' stamps since the last correction
  std::optional<Gap> gap_;
  Micros latest_ = 0;
  Micros corrected_local_ = 0;
};

}  // namespace hollowmere::agent
