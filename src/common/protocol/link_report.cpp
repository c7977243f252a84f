#include "protocol/link_report.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::protocol {

Duration until_next_verdict(const LinkReports& links, PlantTime now) {
  Duration least(kNever);
  const auto consider = [&](Micros since_us) {
    if (!is_instant(since_us)) return;
    const Duration age = now - plant_time(since_us);
    if (age < timers::kFailAfter)
      least = std::min(least, (age < timers::kDownAfter ? timers::kDownAfter : timers::kFailAfter) - age);
  };
  for (const LinkReport& report : links.reports) {
    if (report.state == LinkState::silent) consider(report.since_us);
  }
  for (const AttachedProgram& program : links.programs) {
    if (program.processes == 0) consider(program.since_us);
  }
  return least;
}

}  // namespace hollowmere::protocol
