#include "controller/respite.h"

#include <algorithm>

#include "ledger/lifecycle.h"

namespace hollowmere::controller {
namespace {

// Long enough for a verdict, and for what it frees to drain.
constexpr Micros kWaitForRoom = 1'200 * kMillisecond;
// A refusal takes a long search, so it is not repeated often.
constexpr Micros kRetryNearAlarm = 250 * kMillisecond;

bool is_in_doubt(const Health& health) {
  return health.condition == Condition::suspect || health.condition == Condition::unreachable;
}

bool is_near_alarm(const Core& core, const Spec& spec) {
  return std::ranges::any_of(std::array{spec.source, spec.sink}, [&](NodeIndex end) {
    const auto alarm = core.alarmed_at.find(core.plant().zone_of(end));
    return alarm != core.alarmed_at.end() && core.now - alarm->second < kWaitForRoom;
  });
}

}  // namespace

bool Respite::is_over(const Core& core) const {
  const bool known = doubted && *doubted < core.tables().health.size();
  return core.now >= until || (known && !is_in_doubt(core.tables().health[*doubted]));
}

void note_alarms(Core& core, const ledger::SetHealth& set) {
  const Plant& plant = core.plant();
  for (const auto& [part, condition, since_us] : set.verdicts) {
    if (condition != Condition::suspect || !is_link_part(part) || !plant.has_part(part)) continue;
    const Link& link = plant.links()[index_of_part(part)];
    for (const NodeIndex end : {link.a, link.b}) core.alarmed_at[plant.zone_of(end)] = core.now;
  }
}

std::optional<Respite> respite_for(const Core& core, const ledger::Decide& decide, Micros arrived) {
  const Micros until = arrived + kWaitForRoom;
  const ledger::Put* put = ledger::first_refused(decide);
  if (put == nullptr || core.now >= until) return std::nullopt;
  const Refusal& refusal = **put->refusal;
  if (refusal.reason == Reason::impossible) return std::nullopt;
  if (refusal.reason == Reason::path_unhealthy && refusal.part) {
    const Health& health = core.tables().health[*refusal.part];
    if (!is_in_doubt(health) || core.plant_now() - health.since_us >= 2 * kWaitForRoom) return std::nullopt;
    return Respite{until, refusal.part};
  }
  if (const ChainPtr chain = core.ledger->find(put->spec->id)) {
    for (const Holding& holding : chain->grants) {
      const Micros drained = ledger::drained_at(holding) - core.plant_now() + core.now;
      if (holding.phase == Phase::draining && drained < until) return Respite{drained};
    }
  }
  if (!is_near_alarm(core, *put->spec)) return std::nullopt;
  return Respite{std::min(until, core.now + kRetryNearAlarm)};
}

}  // namespace hollowmere::controller
