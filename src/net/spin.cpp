#include "net/spin.h"

#include <sched.h>
#include <atomic>
#include <boost/asio/io_context.hpp>
#include <fstream>

namespace hollowmere::net {
namespace {

constexpr std::size_t kFewestCores = 8;
constexpr double kBusyShare = 0.7;
constexpr Micros kReviewEvery = 25 * kMillisecond;
// Spinning threads count as running, so on a busy machine it would otherwise turn on and off all the time.
constexpr Micros kBarFor = kSecond;

std::atomic<bool> allowed = false;

}  // namespace

bool may_spin() { return allowed.load(std::memory_order_relaxed); }

bool spin(boost::asio::io_context& context, Micros until) {
  while (may_spin() && monotonic_now() < until && !context.stopped()) {
    if (context.poll_one() > 0) return true;
    sched_yield();  // whatever wakes on this core, such as the kernel's end of a write, would wait for milliseconds
  }
  return false;
}

Micros SpinGovernor::review(Micros now) {
  if (cores_ < kFewestCores) return kNever;
  if (now < next_review_) return next_review_;
  double average = 0;
  int running = 0;
  const bool known = !!(std::ifstream("/proc/loadavg") >> average >> average >> average >> running);
  running_ += (running - running_) / 4;
  if (!known || running_ > kBusyShare * static_cast<double>(cores_)) barred_until_ = now + kBarFor;
  allowed = now >= barred_until_;
  return next_review_ = now + kReviewEvery;
}

}  // namespace hollowmere::net
