#pragma once

#include <atomic>
#include <ctime>
#include <thread>

#include "base/descriptor.h"
#include "base/machine.h"
#include "base/time.h"

namespace hollowmere::agent_host {

// What that clock of a thread or a process shows.
Micros processor_time(clockid_t clock);

// Keeps one thread's core from going to sleep, so that the thread's timers fire on time.
//
// A core with nothing to run enters a sleep state, and a virtual one is given back to the hypervisor. Either can take
// milliseconds to come back, whatever the priority of the thread that is due. So a second thread spins on that core, at
// the idle priority, which yields to all other work. journal/paced-wake-ups.md has the figures and the other options.
class KeepAwake {
 public:
  // Spinning counts against a container's quota of processor time, and Linux stops the whole container when that is
  // used up. So it does nothing unless the quota leaves a core for all else.
  explicit KeepAwake(double quota = core_quota()) : may_spin_(quota >= 2) {}
  ~KeepAwake();
  KeepAwake(const KeepAwake&) = delete;
  KeepAwake& operator=(const KeepAwake&) = delete;

  // The caller's present core stays awake at least until that time of the monotonic clock. It never waits.
  void until(Micros time);
  // That it has spun for. Any thread may ask.
  [[nodiscard]] Micros processor_time() const { return clock_ != 0 ? agent_host::processor_time(clock_) : 0; }

 private:
  void spin();

  bool may_spin_;
  std::atomic<Micros> until_ = -kNever;
  std::atomic<int> core_ = -1;
  std::atomic<bool> is_resting_ = false;  // the spinner waits for the bell
  std::atomic<bool> is_stopping_ = false;
  std::atomic<clockid_t> clock_ = 0;  // the spinner's
  Descriptor bell_;
  std::thread spinner_;  // started at the first call
};

}  // namespace hollowmere::agent_host
