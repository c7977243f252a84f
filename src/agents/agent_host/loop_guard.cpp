#include "agent_host/loop_guard.h"

#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "agent_host/keep_awake.h"
#include "base/check.h"
#include "model/timers.h"

namespace hollowmere::agent_host {
namespace {

// The longest tick that an agent can be given, which is half of a neighbour's patience.
constexpr Micros kOverdueAfter = micros(2 * timers::kTick + timers::kTickSlack);
// One round is not enough, since a heartbeat waits behind the messages that have come meanwhile.
constexpr Micros kHelpFor = kSecond;
// Behind the threads that carry frames, and ahead of the programs.
constexpr int kRealTimePriority = 18;
// Its timers may be a millisecond late, and a neighbour starts its fallbacks after timers::kSwitchMargin.
constexpr Micros kLateAfter = 2 * kMillisecond;
// A round takes about a millisecond at most, so the frames keep most of their time.
constexpr Micros kBetweenHurries = 4 * kMillisecond;
constexpr int kAheadOfFrames = 21;

}  // namespace

LoopGuard::LoopGuard()
    : thread_(gettid()), is_ordinary_((sched_getscheduler(0) & ~SCHED_RESET_ON_FORK) == SCHED_OTHER) {
  CHECK(pthread_getcpuclockid(pthread_self(), &clock_) == 0);
}

void LoopGuard::expect_round(Micros due) {
  due_ = due;
  if (is_hurried_.exchange(false)) set_priority(is_raised_ ? kRealTimePriority : 0);
}

// The flag is set first, since on one core the loop runs as soon as it has the priority.
void LoopGuard::hurry_if_late(Micros now) {
  if (now - kLateAfter < due_ || now < hurried_ + kBetweenHurries || is_hurried_.exchange(true)) return;
  hurried_ = now;
  set_priority(kAheadOfFrames);
  if (!is_hurried_) set_priority(is_raised_ ? kRealTimePriority : 0);
}

bool LoopGuard::look(Micros now) {
  hurry_if_late(now);
  const bool is_overdue = now - last_round_ >= kOverdueAfter;
  if (!is_overdue && now >= helped_until_) {
    looked_ = kNever;
    owed_ = 0;
  } else if (looked_ == kNever) {
    looked_ = now;
    used_ = processor_time(clock_);
  } else if (now >= looked_ + kLookEvery) {
    const Micros before = std::exchange(used_, processor_time(clock_));
    owed_ = std::clamp(owed_ + (now - std::exchange(looked_, now)) / 5 - (used_ - before), -kLookEvery, kLookEvery);
    if (is_overdue && owed_ > 0) helped_until_ = now + kHelpFor;
  }
  set_raised(owed_ > 0 && now < helped_until_);
  return is_raised_;
}

void LoopGuard::set_raised(bool is_raised) {
  if (is_raised_.exchange(is_raised) != is_raised && !is_hurried_) set_priority(is_raised ? kRealTimePriority : 0);
}

// Without the right to real-time priorities this fails, and is not needed. A thread that the loop starts meanwhile must
// not inherit the priority.
void LoopGuard::set_priority(int priority) const {
  const sched_param parameters{.sched_priority = priority};
  if (is_ordinary_)
    sched_setscheduler(thread_, (priority > 0 ? SCHED_FIFO : SCHED_OTHER) | SCHED_RESET_ON_FORK, &parameters);
}

}  // namespace hollowmere::agent_host
