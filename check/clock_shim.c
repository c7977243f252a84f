// Steps the clocks of one process. Preload it, and name in CLOCK_STEPS a file of two 64-bit offsets in nanoseconds:
// the wall clock's and the monotonic clock's. Absolute timeouts are shifted back, since the kernel's clocks stay.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <sys/timerfd.h>
#include <time.h>

#define REAL(name)               \
  static __typeof__(name)* real; \
  if (!real) real = dlsym(RTLD_NEXT, #name)

static const volatile int64_t* steps;

__attribute__((constructor)) static void map_steps(void) {
  void* memory = mmap(NULL, 16, PROT_READ, MAP_SHARED, open(getenv("CLOCK_STEPS"), O_RDONLY | O_CLOEXEC), 0);
  if (memory == MAP_FAILED) abort();
  steps = memory;
}

static struct timespec shifted(struct timespec time, clockid_t clock, int sign) {
  int wall = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
  int steady = clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE || clock == CLOCK_BOOTTIME;
  if (!steps || !(wall || steady) || time.tv_sec > 4000000000) return time;
  int64_t ns = time.tv_sec * 1000000000 + time.tv_nsec + sign * steps[steady];
  if (ns < 1) ns = 1;
  return (struct timespec){ns / 1000000000, ns % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec* time) {
  REAL(clock_gettime);
  int result = real(clock, time);
  if (result == 0) *time = shifted(*time, clock, 1);
  return result;
}

int gettimeofday(struct timeval* restrict time, void* restrict zone) {
  (void)zone;
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
  return 0;
}

time_t time(time_t* out) {
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  if (out) *out = now.tv_sec;
  return now.tv_sec;
}

// Every timer is taken to be on the monotonic clock.
int timerfd_settime(int file, int flags, const struct itimerspec* when, struct itimerspec* old) {
  REAL(timerfd_settime);
  struct itimerspec kernel = *when;
  if ((flags & TFD_TIMER_ABSTIME) && (when->it_value.tv_sec || when->it_value.tv_nsec)) {
    kernel.it_value = shifted(when->it_value, CLOCK_MONOTONIC, -1);
  }
  return real(file, flags, &kernel, old);
}

int pthread_cond_clockwait(pthread_cond_t* restrict condition, pthread_mutex_t* restrict mutex, clockid_t clock,
                           const struct timespec* restrict until) {
  REAL(pthread_cond_clockwait);
  struct timespec kernel = shifted(*until, clock, -1);
  return real(condition, mutex, clock, &kernel);
}
