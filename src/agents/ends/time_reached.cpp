#include "ends/time_reached.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

// When this host's own clock has jumped ahead and is set right, its chains wait only if that takes no longer. After
// a longer jump the carrier has served nothing until the clock was checked.
constexpr Micros kLongestWaitAfterAJump = micros(timers::kLongStall + timers::kMaxLag);
// A gap that no controller has taken back was a stall, and is forgotten in so many times its length.
constexpr Micros kToForgetAGap = 16;

}  // namespace

void TimeReached::open(const std::string& node, const dataplane::Moment& now) {
  if (std::exchange(is_open_, true)) return;
  shelf_ = host_.shelf_for({attachment::Role::source, node});
  mark_ = read_from<Mark>(shelf_.get()).value_or(Mark{cluster_, on_disk_us_, on_disk_us_});
  wait_for_mark(now.plant);
}

void TimeReached::set_clock(const SetClock& clock, const dataplane::Moment& now) {
  on_disk_us_ = clock.reached_us;
  if (std::exchange(cluster_, clock.cluster) == clock.cluster && !clock.stepped) return;
  jumped_us_ = 0;
  const Mark before = mark_;
  wait_for_mark(now.plant);
  // A step that only takes a jump back ends just after the last turn, whose cycle has yet to begin.
  const bool is_taken_back =
      clock.stepped && before.cluster == cluster_ && before.served_us <= now.plant && before.served_us != 0;
  sources_resume_us_ = is_taken_back ? before.served_us + micros(timers::kTickSlack) : -kNever;
}

void TimeReached::wait_for_mark(Micros now_us) {
  const Micros reached_us = mark_.served_us <= now_us + kLongestWaitAfterAJump ? mark_.served_us : mark_.steady_us;
  const bool waits = mark_.cluster == cluster_ && now_us < reached_us && reached_us <= now_us + kLongestWait;
  resume_us_ = waits ? reached_us + micros(timers::kTickSlack) : -kNever;
  mark_ = waits ? Mark{cluster_, reached_us, reached_us} : Mark{cluster_};
}

// A carrier that serves a chain wakes in each of its cycles.
void TimeReached::note_time(const dataplane::Moment& now) {
  const Micros gap_us = now.local - std::min(now.local, std::exchange(read_local_, now.local));
  const bool may_be_a_jump = gap_us > longest_cycle_us_ + micros(timers::kMaxLag);
  jumped_us_ = std::max<Micros>(0, jumped_us_ + (may_be_a_jump ? gap_us : -gap_us / kToForgetAGap));
}

// A source has its turn a cycle ahead.
bool TimeReached::serve(const Instance& instance, bool is_source, const dataplane::Moment& now) {
  const Micros cycle_us = instance.end_us - instance.start_us;
  if (is_source ? instance.start_us - cycle_us <= std::max(resume_us_, sources_resume_us_)
                : instance.start_us <= resume_us_)
    return false;
  if (is_checked_) jumped_us_ = 0;
  longest_cycle_us_ = std::max(longest_cycle_us_, cycle_us);
  if (now.plant < mark_.served_us + micros(timers::kTickSlack)) return true;
  mark_ = {cluster_, now.plant, std::max(mark_.steady_us, now.plant - jumped_us_)};
  if (shelf_) shelf_->write(encode(mark_));
  return true;
}

}  // namespace hollowmere::carrier
