#pragma once

#include <array>
#include <cstdint>
#include <utility>
#include <vector>

#include "model/chain.h"
#include "model/delivery.h"
#include "protocol/neighbour.h"

namespace hollowmere::dataplane {

// What became of each period of one duty. Period k lasts from its k-th release until the next.
// Nothing here needs a timer: a period of which nothing is recorded is lost, however long the process slept.
class CycleLog {
 public:
  // Periods that begin before `watched_from_us` are left out: this sink could not have seen their frames.
  CycleLog(const Duty& duty, Micros watched_from_us);
  // This process has just started. If the duty is older, the other agents on its path may be starting too, so counting
  // begins with the first frame, unless that is long in coming.
  void join(Micros at_us);
  void end_joining() { joining_until_ = 0; }

  [[nodiscard]] const Duty& duty() const { return duty_; }

  // An edit that keeps the grants may change the deadline.
  void follow(const Duty& duty) { duty_.deadline_us = duty.deadline_us; }

  // Whether that release lies in one of its periods.
  [[nodiscard]] bool covers(Micros release_us) const {
    return release_us >= duty_.from_us && (!ended() || ended_by(release_us) < end_);
  }
  void record(Micros release_us, protocol::Fate fate, Micros now);
  // This process has stood still until now, so it is to blame for what was due meanwhile and never comes.
  void note_stall(Micros from_us, Micros now);
  // Periods that do not end by then were not due, even if they have been counted.
  void end(Micros until_us);
  // The duty ended at some unknown time before `at_us`, so the misses after its last good period may not have been due.
  // If a restore has ended it, those that have been told were due, and they stay.
  void end_unknown(Micros at_us, bool is_restored);
  // It ends at `until_us`, unless good periods show that it went on. Then it ends with the last of those before
  // `at_us`.
  void end_unless_served(Micros until_us, Micros at_us);
  // If it has ended sooner, the periods that end by then were due after all.
  void prolong(Micros until_us);
  // Another host counts the periods that begin before then, unless this log has had news of any, or has told of one.
  void leave_out_before(Micros from_us);
  // The periods that do not end by then will come again, so they are open to news once more.
  void rewind(Micros to_us);
  [[nodiscard]] bool ended() const { return end_ != kNever; }
  // The start of the cycle that has its first release, and the end of the one that has its last, or kNever.
  [[nodiscard]] Micros from_us() const;
  [[nodiscard]] Micros until_us() const;
  // It has ended, and no frame that counts can still arrive.
  [[nodiscard]] bool settled(Micros now) const { return closed_by(now) >= end_; }

  // The id is left empty. The duty may have ended at any time after `known_us`, so a gap stops there.
  [[nodiscard]] Delivery tally(Micros now, Micros known_us = kNever) const;

  // Periods in a row that were missed in the same way. dataplane/missed_cycles.cpp has these calls.
  struct Missed {
    protocol::Fate fate;
    std::int64_t first;
    std::int64_t periods;
  };
  // Those that `tally` counts, oldest first, but for the ones that have been taken.
  [[nodiscard]] std::vector<Missed> misses(Micros now, Micros known_us = kNever) const;
  // The log keeps the places of only so many. Whoever wants to remember older ones must take them now and then.
  [[nodiscard]] bool has_old_misses() const { return !old_misses_.empty(); }
  [[nodiscard]] std::vector<Missed> take_old_misses() { return std::exchange(old_misses_, {}); }

 private:
  // Counts in order. The misses since the last good period are kept apart, so that they can be taken back.
  struct Sum {
    void add(protocol::Fate fate, std::uint64_t count);
    void retract(std::uint64_t count);
    void close_gap();
    [[nodiscard]] std::uint64_t gap_cycles() const;

    Delivery before_gap;
    std::array<std::uint64_t, static_cast<std::size_t>(protocol::Fate::on_time)> gap{};
  };

  struct Run {
    protocol::Fate fate;
    std::int64_t periods;
  };

  [[nodiscard]] std::int64_t ended_by(Micros time) const;
  [[nodiscard]] std::int64_t closed_by(Micros now) const;
  [[nodiscard]] protocol::Fate fate_of(std::int64_t period) const;
  [[nodiscard]] Sum sum_before(std::int64_t period) const;
  [[nodiscard]] std::int64_t first_of_runs() const;
  void set_aside_misses(std::size_t runs);
  void fold_before(std::int64_t period);
  void end_before(std::int64_t period);

  Duty duty_;
  Sum sum_;                             // of the periods before `runs_`
  std::vector<Run> runs_;               // up to `base_`, and kept apart since news of the duty's end may come late
  std::int64_t base_;                   // the period of `recent_[0]`
  std::vector<protocol::Fate> recent_;  // still open to news of a cause
  std::int64_t end_ = kNever;
  mutable std::int64_t told_before_ = 0;  // a tally has counted the periods before this one
  std::int64_t joining_until_ = 0;        // counting begins with the first frame, if that is of an earlier period
  std::vector<Missed> old_misses_;        // of the runs that have gone into `sum_`
};

}  // namespace hollowmere::dataplane
