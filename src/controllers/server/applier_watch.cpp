#include "server/applier_watch.h"

#include <pthread.h>

#include <utility>

namespace hollowmere::server {
namespace {

constexpr Micros kLookEvery = 100 * kMillisecond;
// With less, it is starved, and the others will be done long before it.
constexpr Micros kLeastUsed = kLookEvery / 4;

}  // namespace

void ApplierWatch::set_applying(bool is_applying) {
  clockid_t clock = kNoClock;
  if (is_applying) pthread_getcpuclockid(pthread_self(), &clock);
  applying_.store(clock, std::memory_order_relaxed);
}

bool ApplierWatch::has_run(Micros now) {
  if (has_ended_round_.exchange(false, std::memory_order_relaxed)) {
    next_look_ = now + kLookEvery;
    used_us_ = kNever;
    return true;
  }
  const clockid_t clock = applying_.load(std::memory_order_relaxed);
  timespec used{};
  if (now < next_look_ || clock == kNoClock || clock_gettime(clock, &used) != 0) return false;
  next_look_ = now + kLookEvery;
  const Micros used_us = used.tv_sec * kSecond + used.tv_nsec / 1'000;
  return used_us - std::exchange(used_us_, used_us) >= kLeastUsed;
}

}  // namespace hollowmere::server
