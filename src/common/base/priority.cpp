#include "base/priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <tuple>

namespace hollowmere {

void set_thread_priority(Priority priority) {
  if (priority == Priority::normal) return;
  std::ignore = nice(static_cast<int>(priority));
  ask_for_short_slices(priority == Priority::lower ? 300 : 3 * kMillisecond);
}

void ask_for_short_slices(Micros slice_us) {
  struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::int64_t runtime_ns, deadline_ns, period_ns;
  } attributes{.size = sizeof attributes, .nice = getpriority(PRIO_PROCESS, 0), .runtime_ns = 1'000 * slice_us};
  if (sched_getscheduler(0) == SCHED_OTHER) syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace hollowmere
