#include "protocol/link_report.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::protocol {

Duration until_next_verdict(const LinkReports& links, PlantTime now) {
  Duration least(kNever);
  const auto consider = [&](Micros since_us, std::initializer_list<Duration> ages) {
    if (!is_instant(since_us)) return;
    const Duration age = now - plant_time(since_us);
    if (const auto* next = std::ranges::upper_bound(ages, age); next != ages.end())
      least = std::min(least, *next - age);
  };
  for (const LinkReport& report : links.reports) {
    // The first is for hosts that may be stalling (health::Evidence::may_be_stall).
    if (report.state == LinkState::silent)
      consider(report.since_us, {timers::kHeartbeatEvery, timers::kDownAfter, timers::kFailAfter});
  }
  for (const AttachedProgram& program : links.programs) {
    if (program.processes == 0) consider(program.since_us, {timers::kDownAfter, timers::kFailAfter});
  }
  return least;
}

}  // namespace hollowmere::protocol
