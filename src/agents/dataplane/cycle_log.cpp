#include "dataplane/cycle_log.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

#include "model/timers.h"

namespace hollowmere::dataplane {
namespace {

using protocol::Fate;

constexpr Micros kMaxLag = micros(timers::kMaxLag);
// How long after it has been counted a miss can still learn its cause.
constexpr Micros kMemory = kSecond;
constexpr std::int64_t kFoldAtOnce = 64;
// Counts can be taken back only from runs that are still kept. Beyond the first number, each is kept for a minute.
constexpr std::size_t kUsualRuns = 64;
constexpr std::size_t kMostRuns = 4'096;
constexpr Micros kKeepRuns = 60 * kSecond;
// A frame from further in the future comes from an agent whose clock has stepped before this one's.
constexpr Micros kMaxEarly = kSecond;

constexpr std::size_t index_of(Fate fate) { return static_cast<std::size_t>(fate); }

}  // namespace

std::uint64_t CycleLog::Sum::gap_cycles() const { return std::accumulate(gap.begin(), gap.end(), std::uint64_t{0}); }

void CycleLog::Sum::close_gap() {
  before_gap.add({.jitter = gap[index_of(Fate::jitter)],
                  .no_grant = gap[index_of(Fate::no_grant)],
                  .host_lag = gap[index_of(Fate::host_lag)],
                  .lost = gap[index_of(Fate::lost)],
                  .longest_gap_cycles = gap_cycles(),
                  .absent = gap[index_of(Fate::absent)],
                  .overran = gap[index_of(Fate::overran)],
                  .failed = gap[index_of(Fate::failed)],
                  .too_large = gap[index_of(Fate::too_large)]});
  gap = {};
}

void CycleLog::Sum::add(Fate fate, std::uint64_t count) {
  if (fate == Fate::on_time) {
    close_gap();
    before_gap.on_time += count;
  } else {
    gap[index_of(fate)] += count;
  }
}

// Periods that were not due had no frame, so they are among the lost, which come first.
void CycleLog::Sum::retract(std::uint64_t count) {
  for (std::uint64_t& missed : gap) {
    const std::uint64_t taken = std::min(missed, count);
    missed -= taken;
    count -= taken;
  }
}

CycleLog::CycleLog(const Duty& duty, Micros watched_from_us)
    : duty_(duty), base_(watched_from_us <= duty.from_us ? 0 : cycles_ended_by(duty, watched_from_us - 1) + 1) {}

void CycleLog::join(Micros at_us) {
  if (base_ > 0) joining_until_ = ended_by(at_us + micros(timers::kNewcomerGrace));
}

std::int64_t CycleLog::ended_by(Micros time) const { return cycles_ended_by(duty_, time); }

std::int64_t CycleLog::closed_by(Micros now) const { return ended_by(now - duty_.deadline_us - kMaxLag); }

Micros CycleLog::from_us() const { return Cycles(duty_).start_of(Cycles(duty_).containing(duty_.from_us)); }

Micros CycleLog::until_us() const { return ended() ? Cycles(duty_).after(from_us(), end_) : kNever; }

Fate CycleLog::fate_of(std::int64_t period) const {
  return period - base_ < std::ssize(recent_) ? recent_[period - base_] : Fate::lost;
}

CycleLog::Sum CycleLog::sum_before(std::int64_t period) const {
  Sum sum = sum_;
  for (const Run& run : runs_) sum.add(run.fate, run.periods);
  const std::int64_t count = std::max<std::int64_t>(0, period - base_);
  const std::int64_t recorded = std::min(count, std::ssize(recent_));
  for (std::int64_t i = 0; i < recorded; ++i) sum.add(recent_[i], 1);
  sum.add(Fate::lost, count - recorded);
  return sum;
}

void CycleLog::fold_before(std::int64_t period) {
  const auto append = [this](Fate fate, std::int64_t periods) {
    if (!runs_.empty() && runs_.back().fate == fate) return void(runs_.back().periods += periods);
    runs_.push_back({fate, periods});
  };
  const std::int64_t recorded = std::min(period - base_, std::ssize(recent_));
  for (std::int64_t i = 0; i < recorded; ++i) append(recent_[i], 1);
  if (base_ + recorded < period) append(Fate::lost, period - base_ - recorded);
  recent_.erase(recent_.begin(), recent_.begin() + recorded);
  base_ = period;
  if (runs_.size() <= kUsualRuns) return;
  std::size_t kept = 0;
  for (std::int64_t periods = 0; kept < std::min(runs_.size(), kMostRuns); ++kept) {
    if (kept >= kUsualRuns && periods > kKeepRuns / duty_.period_us) break;
    periods += runs_[runs_.size() - 1 - kept].periods;
  }
  set_aside_misses(runs_.size() - kept);
  for (const Run& run : std::span(runs_).first(runs_.size() - kept)) sum_.add(run.fate, run.periods);
  runs_.erase(runs_.begin(), runs_.end() - static_cast<std::ptrdiff_t>(kept));
}

void CycleLog::record(Micros release_us, Fate fate, Micros now) {
  const std::int64_t forgotten = std::min(end_, closed_by(now - kMemory));
  if (forgotten - base_ >= kFoldAtOnce) fold_before(forgotten);
  const std::int64_t period = ended_by(release_us);
  if (release_us < duty_.from_us || release_us > now + kMaxEarly || period < base_ || period >= end_) return;
  if (period < std::exchange(joining_until_, 0)) base_ = period;
  if (period - base_ >= std::ssize(recent_)) recent_.resize(period - base_ + 1, Fate::lost);
  // A cause that has been reported stands, since reports are merged by the greater count of each cause.
  Fate& known = recent_[period - base_];
  if (known == Fate::lost || period >= told_before_) known = std::max(known, fate);
}

void CycleLog::note_stall(Micros from_us, Micros now) {
  if (joining_until_ != 0) return;
  const Cycles cycles(duty_);
  const Micros first_us = std::max(duty_.from_us, from_us - duty_.deadline_us);
  for (Micros release_us = cycles.first_release(cycles.phase_of(duty_.from_us), first_us);
       release_us + duty_.deadline_us < now; release_us = cycles.after(release_us, 1))
    record(release_us, Fate::host_lag, std::max(from_us, release_us));
}

void CycleLog::end_before(std::int64_t period) {
  end_ = std::min(end_, period);
  if (end_ >= base_) return;
  recent_.clear();
  while (base_ > end_ && !runs_.empty()) {
    const std::int64_t taken = std::min(runs_.back().periods, base_ - end_);
    base_ -= taken;
    runs_.back().periods -= taken;
    if (runs_.back().periods == 0) runs_.pop_back();
  }
  sum_.retract(std::exchange(base_, end_) - end_);
}

void CycleLog::end(Micros until_us) { end_before(ended_by(until_us)); }

void CycleLog::end_unknown(Micros at_us, bool is_restored) {
  const std::int64_t kept = is_restored ? told_before_ : 0;
  end_before(std::max(kept, ended_by(at_us)));
  end_before(std::max(kept, end_ - static_cast<std::int64_t>(sum_before(end_).gap_cycles())));
}

void CycleLog::end_unless_served(Micros until_us, Micros at_us) {
  end(std::max(until_us, at_us));
  end_before(std::max(ended_by(until_us), end_ - static_cast<std::int64_t>(sum_before(end_).gap_cycles())));
}

void CycleLog::prolong(Micros until_us) {
  if (ended()) end_ = std::max(end_, ended_by(until_us));
}

void CycleLog::leave_out_before(Micros from_us) {
  if (from_us > duty_.from_us && !ended() && recent_.empty() && runs_.empty() && told_before_ <= base_)
    base_ = std::max(base_, ended_by(from_us - 1) + 1);
}

void CycleLog::rewind(Micros to_us) {
  told_before_ = std::min(told_before_, ended_by(to_us));
  if (ended_by(to_us) >= base_) return;
  const std::int64_t end = end_;
  end_before(ended_by(to_us));
  end_ = end;
}

Delivery CycleLog::tally(Micros now, Micros known_us) const {
  if (closed_by(now) < joining_until_ && !ended()) return {.sink = duty_.sink};
  // A good period need not wait for the lag that a miss is allowed.
  const std::int64_t due = std::min(end_, ended_by(now - duty_.deadline_us));
  std::int64_t counted = std::max(base_, std::min(end_, closed_by(now)));
  while (counted < due && fate_of(counted) == Fate::on_time) ++counted;
  told_before_ = std::max(told_before_, counted);
  Sum sum = sum_before(counted);
  if (known_us < now && !ended()) sum.retract(std::max<std::int64_t>(0, counted - ended_by(known_us)));
  sum.close_gap();
  sum.before_gap.sink = duty_.sink;
  return sum.before_gap;
}

}  // namespace hollowmere::dataplane
