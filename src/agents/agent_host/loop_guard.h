#pragma once

#include <sys/types.h>

#include <atomic>
#include <ctime>

#include "base/time.h"

namespace hollowmere::agent_host {

// Keeps frames from holding up the agent's loop, which sends the keep-alives and heartbeats. It has an ordinary
// priority, so that a large table holds up no frame. But frames and programs of real-time priority may fill all cores.
//
// - A round that is 2 ms late goes before all of them, so the keep-alives leave in time.
// - A controller's messages can take far longer. Once the loop is overdue for lack of processor time, it gets up to a
//   fifth of a core for those, behind the frames, and the carrier's thread makes way for it.
//
// Times are the monotonic clock.
class LoopGuard {
 public:
  // These are for the loop's thread.
  LoopGuard();
  void note_round(Micros now) { last_round_ = now; }
  // It has finished a round, and the next is due at that time. Give kNever before work that may be long.
  void expect_round(Micros due);

  // The rest is for the carrier's thread, which must look before each wait. Returns whether to make way.
  bool look(Micros now);
  // By then it must look again.
  [[nodiscard]] Micros next_look() const { return is_raised_ ? looked_ + kLookEvery : kNever; }
  // Call it when it will look no more.
  void stand_down() { set_raised(false); }

 private:
  static constexpr Micros kLookEvery = kMillisecond;

  void hurry_if_late(Micros now);
  void set_raised(bool is_raised);
  void set_priority(int priority) const;

  pid_t thread_;
  clockid_t clock_{};
  bool is_ordinary_;  // otherwise its priority is the operator's choice
  std::atomic<Micros> last_round_ = kNever;
  Micros helped_until_ = -kNever;
  Micros looked_ = kNever;  // while it is overdue or being helped
  Micros used_ = 0;         // its processor time at that look
  Micros owed_ = 0;         // of its fifth
  std::atomic<bool> is_raised_ = false;
  std::atomic<Micros> due_ = kNever;
  std::atomic<bool> is_hurried_ = false;
  Micros hurried_ = -kNever;
};

}  // namespace hollowmere::agent_host
