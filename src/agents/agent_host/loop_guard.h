#pragma once

#include <sys/types.h>

#include <atomic>
#include <ctime>

#include "base/time.h"

namespace hollowmere::agent_host {

// Keeps the agent's loop from starving, which sends the keep-alives and heartbeats. It has an ordinary priority, so
// that a large table holds up no frame. But where frames and programs of real-time priority fill all cores, it would
// stand still, and an overload would look like the node's death. So once it is overdue for lack of processor time,
// it has a real-time priority too, for up to a fifth of a core, and the carrier's thread makes way for it.
// Times are the monotonic clock.
class LoopGuard {
 public:
  // These two are for the loop's thread.
  LoopGuard();
  void note_round(Micros now) { last_round_ = now; }

  // The rest is for the carrier's thread, which must look before each wait. Returns whether to make way.
  bool look(Micros now);
  // By then it must look again.
  [[nodiscard]] Micros next_look() const { return is_raised_ ? looked_ + kLookEvery : kNever; }
  // Call it when it will look no more.
  void stand_down() { set_raised(false); }

 private:
  static constexpr Micros kLookEvery = kMillisecond;

  [[nodiscard]] Micros processor_time() const;
  void set_raised(bool is_raised);

  pid_t thread_;
  clockid_t clock_{};
  bool is_ordinary_;  // otherwise its priority is the operator's choice
  std::atomic<Micros> last_round_ = kNever;
  Micros helped_until_ = -kNever;
  Micros looked_ = kNever;  // while it is overdue or being helped
  Micros used_ = 0;         // its processor time at that look
  Micros owed_ = 0;         // of its fifth
  bool is_raised_ = false;
};

}  // namespace hollowmere::agent_host
