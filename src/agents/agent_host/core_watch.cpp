#include "agent_host/core_watch.h"

#include <sched.h>
#include <unistd.h>

#include <cinttypes>
#include <cstdio>
#include <fstream>
#include <string>
#include <utility>

namespace hollowmere::agent_host {
namespace {

// The kernel tells of idle time in steps of 10 ms.
constexpr Micros kLookEvery = 200 * kMillisecond;
// With less, other work has filled the cores, and shedding would free little of them.
constexpr double kLeastOwnShare = 0.4;
constexpr double kIdleWhenFull = 0.04;
constexpr double kIdleWhenTight = 0.15;
// With so much a program takes three times its declared time, even if the cores are idle between its turns.
constexpr double kOwnWhenFull = 0.72;
constexpr double kOwnWhenTight = 0.66;
// An overloaded carrier still rests for the control side.
constexpr double kFullThread = 0.88;

// Of those cores, since the machine's start.
std::optional<Micros> idle_time(const cpu_set_t& cores) {
  std::ifstream stat("/proc/stat");
  std::optional<Micros> sum_us;
  std::string line;
  std::getline(stat, line);  // all cores together
  while (std::getline(stat, line)) {
    unsigned core = 0;
    std::int64_t idle = 0;
    std::int64_t waiting = 0;
    // NOLINTNEXTLINE(cert-err34-c): the kernel has written them
    if (std::sscanf(line.c_str(), "cpu%u %*u %*u %*u %" SCNd64 " %" SCNd64, &core, &idle, &waiting) != 3) break;
    if (CPU_ISSET(core, &cores)) sum_us = sum_us.value_or(0) + (idle + waiting) * kSecond / sysconf(_SC_CLK_TCK);
  }
  return sum_us;
}

// Both are shares of the agent's cores.
carrier::Crowding crowding_of(double own, double idle) {
  if (own < kLeastOwnShare) return carrier::Crowding::none;
  if (idle < kIdleWhenFull || own > kOwnWhenFull) return carrier::Crowding::full;
  return idle < kIdleWhenTight || own > kOwnWhenTight ? carrier::Crowding::tight : carrier::Crowding::none;
}

}  // namespace

carrier::CoreUse CoreWatch::look(Micros now, pthread_t carrier_thread) {
  cpu_set_t cores;
  if (now < looked_ + kLookEvery || sched_getaffinity(0, sizeof cores, &cores) != 0) return use_;
  const double all_us = static_cast<double>(now - std::exchange(looked_, now)) * CPU_COUNT(&cores);
  const auto share_since = [all_us](Micros& before_us, Micros now_us) {
    return static_cast<double>(now_us - std::exchange(before_us, now_us)) / all_us;
  };
  const double spun = share_since(spun_us_, spinner_.processor_time());
  const double own = share_since(own_us_, processor_time(CLOCK_PROCESS_CPUTIME_ID)) - spun;
  const std::optional<Micros> idle_us = own >= kLeastOwnShare ? idle_time(cores) : std::nullopt;
  use_.crowding = crowding_of(own, idle_us && idle_us_ ? share_since(*idle_us_, *idle_us) + spun : 1);
  idle_us_ = idle_us;
  if (clockid_t clock = 0; pthread_getcpuclockid(carrier_thread, &clock) == 0)
    use_.carrier_has_time = share_since(carrier_us_, processor_time(clock)) * CPU_COUNT(&cores) < kFullThread;
  return use_;
}

}  // namespace hollowmere::agent_host
