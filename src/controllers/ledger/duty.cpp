#include "ledger/duty.h"

#include <algorithm>

#include "model/graph.h"

namespace hollowmere::ledger {

void begin_duty(ChainRecord& chain, const Version& version, Micros at_us) {
  const Spec& spec = *version.spec;
  const auto best = std::ranges::find(version.grants, version.generation, &Holding::generation);
  const Cycles cycles(spec);
  Micros from_us = at_us;
  if (best != version.grants.end())
    from_us =
        cycles.first_release(best->is_reported ? cycles.phase_of(best->start_us) : best->grant->release_us, at_us);
  chain.duty = {version.generation, spec.sink, spec.period_us, spec.deadline_us, from_us, spec.rate};
  if (!has_graph_form(spec)) return;
  const Sinks sinks = sinks_of(spec);
  chain.duty->sinks.assign(sinks.begin(), sinks.end());
  chain.duty->deadline_us = sinks.front().deadline_us;
}

void end_duty(ChainRecord& chain, Micros until_us) {
  if (!chain.duty) return;
  chain.duty_ended_us = until_us;
  chain.duty.reset();
}

// During a migration its grants may have several phases.
Micros first_withheld(const Version& version, Micros at_us) {
  Micros first_us = kNever;
  for (const Holding& holding : version.grants) {
    if (holding.generation != version.generation) continue;
    const Micros release_us = Cycles(*version.spec).first_release(holding.grant->release_us, at_us);
    if (holding.phase == Phase::active || release_us < holding.stop_us) first_us = std::min(first_us, release_us);
  }
  return first_us != kNever ? first_us : at_us;
}

Micros end_of_overlap(const Version& version, Micros at_us) {
  const Cycles cycles(*version.spec);
  for (const Holding& old : version.grants) {
    if (old.generation != version.generation || old.phase != Phase::active || old.start_us >= at_us) continue;
    // A move to an earlier phase cuts the last period short, though its frame has left and no new one stands for it.
    const Micros last_us = cycles.after(old.start_us, cycles.between(old.start_us, at_us - 1));
    if (cycles.containing(last_us) < cycles.containing(at_us)) return cycles.after(last_us, 1);
  }
  return at_us;
}

}  // namespace hollowmere::ledger
