#include "ledger/grants/host_handover.h"

#include <algorithm>

#include "ledger/changes/candidate.h"
#include "ledger/grants/roster.h"
#include "model/segment.h"

namespace hollowmere::ledger {

bool changes_a_host(const Plant& plant, const Holding& one, const Holding& other) {
  if (!plant.has_segments() || !one.spec->attached || one.generation != other.generation || one.id == other.id)
    return false;
  const std::vector<Stretch> others = stretches_of(plant, *other.grant);
  return std::ranges::any_of(stretches_of(plant, *one.grant), [&](const Stretch& own) {
    const Stretch* same_end = find_stretch(others, own.device, own.from_device);
    return same_end != nullptr && same_end->host != own.host;
  });
}

bool awaits_its_hosts(const Tables& tables, const Version& version, const Holding& holding) {
  // One that has begun as a repair goes on, also if the old grant turns out to work.
  if (!tables.plant->has_segments() || (holding.phase == Phase::active && !holding.is_held)) return false;
  return std::ranges::any_of(version.grants, [&](const Holding& old) {
    return (old.id < holding.id || holding.phase == Phase::installing) && old.phase == Phase::active && !old.is_held &&
           !old.grant->is_fallback() && changes_a_host(*tables.plant, old, holding) &&
           rank(tables, version, old).delivers();
  });
}

Holding handed_over(const Tables& tables, Holding old, const Holding& next) {
  old.phase = Phase::draining;
  old.stop_us = tables.time_us;
  if (!next.is_held || old.is_held) return old;
  // The old host may take a whole burst before it hears of this, and needs an instance for each of those frames.
  const Spec& spec = *old.spec;
  const Micros backlog_us = spec.trigger ? Micros{spec.trigger.burst - 1} * spec.period_us : 0;
  old.stop_us = std::min(next_instant(tables, spec, *next.spec, backlog_us), old.until_us != 0 ? old.until_us : kNever);
  old.until_us = old.stop_us;
  return old;
}

const Holding* predecessor_of(const Plant& plant, const Version& version, const Holding& holding) {
  const Holding* last = nullptr;
  for (const Holding& old : version.grants) {
    if (old.phase == Phase::draining && old.until_us == old.stop_us &&
        (last == nullptr || old.stop_us > last->stop_us) && changes_a_host(plant, old, holding))
      last = &old;
  }
  return last;
}

Micros handover_to(const Tables& tables, const Version& version, const Holding& holding) {
  if (!tables.plant->has_segments() || !holding.spec->attached) return 0;
  if (const Holding* old = predecessor_of(*tables.plant, version, holding)) return old->stop_us;
  // The instant stands when the old grant has gone, or the new host would take the earlier cycles for missed.
  return holding.from_us <= tables.time_us ? holding.from_us : 0;
}

Micros handover_from(const Plant& plant, const Version& version, const Holding& draining) {
  for (const Holding& next : version.grants) {
    if (next.phase != Phase::active || next.is_held || !changes_a_host(plant, draining, next)) continue;
    if (const Holding* last = predecessor_of(plant, version, next)) return last->stop_us;
  }
  return kNever;
}

}  // namespace hollowmere::ledger
