#pragma once

#include <atomic>
#include <ctime>

#include "base/time.h"

namespace hollowmere::server {

// Tells the replica's thread whether the one that applies the log is getting on.
//
// One verdict can change tens of thousands of chains. Every controller must apply it, so another leader would be no
// quicker. So a thread that computes within an entry counts as running, and one that waits there does not.
class ApplierWatch {
 public:
  // These two are for the thread that applies the log.
  void end_round() { has_ended_round_.store(true, std::memory_order_relaxed); }
  void set_applying(bool is_applying);

  // For the replica's thread: whether it has since the last call.
  bool has_run(Micros now);

 private:
  static constexpr clockid_t kNoClock = CLOCK_REALTIME;

  std::atomic<bool> has_ended_round_ = false;
  std::atomic<clockid_t> applying_ = kNoClock;  // that thread's processor time
  Micros next_look_ = 0;
  Micros used_us_ = kNever;  // at the last look in this round
};

}  // namespace hollowmere::server
