#include "cli/gap.h"

#include <algorithm>

#include "base/error.h"
#include "format/read.h"

namespace hollowmere::cli {
namespace {

// From the decision until the source has had the answer to its probe, on a quiet cluster.
constexpr Micros kInstall = 10 * kMillisecond;

bool has_loaded(const Chain& chain, const ProgramUse& use) {
  return std::ranges::any_of(chain.grants, [&](const Holding& holding) {
    return std::ranges::any_of(holding.grant->programs, [&](const ProgramUse& old) {
      return old.node == use.node && old.program == use.program;
    });
  });
}

Micros time_on_the_way(const Grant& grant, const Plant& plant) {
  Micros end = 0;
  for (const Hop& hop : grant.hops) end = std::max<Micros>(end, hop.runs.back().first + hop.runs.back().count);
  return end * plant.timing().slot_us - grant.release_us;
}

}  // namespace

// The frames that are on their way are dropped. The nodes then load side by side, and the source waits for its phase.
Micros expected_gap(const boost::json::value& before, const boost::json::value& after, const Plant& plant) try {
  const Chain old = format::read_status(before, plant);
  const Chain next = format::read_status(after, plant);
  const Spec& spec = *next.spec;
  Micros loading = 0;
  for (const Holding& holding : next.grants) {
    for (const ProgramUse& use : holding.grant->programs) {
      for (std::size_t stage = 0; stage < spec.stages.size() && !has_loaded(old, use); ++stage) {
        if (program_key(spec, stage) == use.program) loading = std::max<Micros>(loading, spec.stages[stage].startup_us);
      }
    }
  }
  const Cycles cycles(spec);
  const Micros gap_us = time_on_the_way(*old.grants.at(0).grant, plant) + kInstall + loading + cycles.length_us();
  return cycles.first_release(0, gap_us);
} catch (const InputError&) {
  return 0;  // a status names a part that the plant has got since it was read
}

// The new spec may release at the very instant at which the old one's last cycle ends.
std::int64_t most_late_results(const boost::json::value& before, const boost::json::value& new_spec,
                               const Plant& plant) try {
  const Chain old = format::read_status(before, plant);
  const Spec spec = format::read_spec(new_spec, plant);
  Micros wait_us = 0;
  for (const Sink& was : sinks_of(*old.spec)) {
    for (const Sink& sink : sinks_of(spec)) {
      if (sink.node != was.node || sink.deadline_us >= was.deadline_us) continue;
      for (const Holding& holding : old.grants) {
        if (holding.phase != Phase::active || holding.grant->is_fallback()) continue;
        const Micros takes_us = std::min<Micros>(
            std::max<Micros>(time_on_the_way(*holding.grant, plant), was.deliver_at_us), was.deadline_us);
        wait_us =
            std::max(wait_us, holding.grant->release_us + takes_us - Cycles(*old.spec).length_us() - sink.deadline_us);
      }
    }
  }
  return ceil_div(wait_us, Cycles(spec).length_us());
} catch (const InputError&) {
  return 0;  // likewise
}

}  // namespace hollowmere::cli
