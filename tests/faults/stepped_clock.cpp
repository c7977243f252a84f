// Preloaded into a process, this steps its clocks. The file named by $CLOCK_STEP_FILE holds the nanoseconds to add to
// the monotonic clock and then those for the wall clock, as native 64-bit numbers. A test steps a clock by writing to
// that file. Absolute timeouts are shifted back, since the kernel's clocks stay.
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

struct Steps {
  std::atomic<std::int64_t> monotonic_ns, wall_ns;
};

std::int64_t step_ns(clockid_t clock) {
  static const auto* const steps = static_cast<const Steps*>(
      mmap(nullptr, sizeof(Steps), PROT_READ, MAP_SHARED, open(std::getenv("CLOCK_STEP_FILE"), O_RDONLY), 0));
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) return steps->wall_ns;
  const bool monotonic = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME;
  return monotonic ? steps->monotonic_ns.load() : 0;
}

timespec shifted(timespec time, std::int64_t by_ns) {
  constexpr std::int64_t kSecondNs = 1'000'000'000;
  constexpr std::int64_t kNeverS = 4'000'000'000;
  if (by_ns == 0 || time.tv_sec > kNeverS) return time;
  const std::int64_t ns = std::max<std::int64_t>(time.tv_sec * kSecondNs + time.tv_nsec + by_ns, 1);
  return {ns / kSecondNs, ns % kSecondNs};
}

}  // namespace

extern "C" {

int clock_gettime(clockid_t clock, timespec* reading) noexcept {
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock, reading));
  *reading = shifted(*reading, step_ns(clock));
  return result;
}

time_t time(time_t* reading) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  if (reading != nullptr) *reading = now.tv_sec;
  return now.tv_sec;
}

// Every timer is taken to be on the monotonic clock.
int timerfd_settime(int file, int flags, const itimerspec* when, itimerspec* old) noexcept {
  itimerspec kernels = *when;
  if ((flags & TFD_TIMER_ABSTIME) != 0 && (when->it_value.tv_sec != 0 || when->it_value.tv_nsec != 0)) {
    kernels.it_value = shifted(when->it_value, -step_ns(CLOCK_MONOTONIC));
  }
  return static_cast<int>(syscall(SYS_timerfd_settime, file, flags, &kernels, old));
}

int pthread_cond_clockwait(pthread_cond_t* condition, pthread_mutex_t* mutex, clockid_t clock, const timespec* until) {
  using Wait = int (*)(pthread_cond_t*, pthread_mutex_t*, clockid_t, const timespec*);
  static const auto real = reinterpret_cast<Wait>(dlsym(RTLD_NEXT, "pthread_cond_clockwait"));
  const timespec kernels = shifted(*until, -step_ns(clock));
  return real(condition, mutex, clock, &kernels);
}
}
