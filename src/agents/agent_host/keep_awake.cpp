#include "agent_host/keep_awake.h"

#include <pthread.h>
#include <sched.h>
#include <sys/eventfd.h>

#include "base/check.h"

namespace hollowmere::agent_host {
namespace {

void move_to_core(int core) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace

Micros processor_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec / 1'000;
}

KeepAwake::~KeepAwake() {
  if (!spinner_.joinable()) return;
  is_stopping_ = true;
  eventfd_write(bell_.get(), 1);
  spinner_.join();
}

void KeepAwake::until(Micros time) {
  if (!may_spin_) return;
  core_ = sched_getcpu();
  if (time > until_) until_ = time;
  if (!spinner_.joinable()) {
    bell_ = Descriptor(eventfd(0, EFD_CLOEXEC));
    CHECK(bell_);
    spinner_ = std::thread([this] { spin(); });
    if (clockid_t clock = 0; pthread_getcpuclockid(spinner_.native_handle(), &clock) == 0) clock_ = clock;
  }
  if (is_resting_.exchange(false)) eventfd_write(bell_.get(), 1);
}

// It takes no lock and allocates nothing, since other work can keep it from running for a long time.
void KeepAwake::spin() {
  pthread_setname_np(pthread_self(), "keep-awake");
  const sched_param none{};
  if (pthread_setschedparam(pthread_self(), SCHED_IDLE, &none) != 0) return;
  for (int own_core = -1; !is_stopping_;) {
    if (const int core = core_; core != own_core) move_to_core(own_core = core);
    // The idle priority counts only within this process's scheduling group, such as its session or its service.
    sched_yield();
    if (monotonic_now() < until_) continue;
    is_resting_ = true;
    eventfd_t rings = 0;
    if (monotonic_now() >= until_) eventfd_read(bell_.get(), &rings);
  }
}

}  // namespace hollowmere::agent_host
