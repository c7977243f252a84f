#include "ledger/hit.h"

#include <fmt/core.h>
#include <algorithm>

#include "ledger/lifecycle.h"
#include "ledger/roster.h"
#include "model/timers.h"

namespace hollowmere::ledger {

bool is_flagged(const Tables& tables, const Holding& holding) {
  return holding.is_flagged && holding.repairs && holding.phase != Phase::draining &&
         tables.time_us < holding.repairs->began_us() + micros(timers::kPromise);
}

std::optional<Displacement> hit_by(const Tables& tables, const Holding& holding) {
  if (!is_flagged(tables, holding)) return std::nullopt;
  const Displacement& alarm = *holding.repairs;
  if (lasts(tables, alarm)) return alarm;
  for (const PartIndex part : alarm.path) {
    if (!is_silent(tables.health[part].condition)) continue;
    Displacement failure{.cause = part, .since_us = tables.health[part].since_us, .path = alarm.path};
    failure.delay_us = std::max<Micros>(0, alarm.began_us() - failure.since_us);
    const bool had_left =
        holding.phase == Phase::active && holding.start_us + micros(timers::kMostPatience) < onset_of(tables, failure);
    if (!had_left) return failure;
  }
  return std::nullopt;
}

Micros onset_of(const Tables& tables, const Displacement& failure) {
  Micros onset_us = failure.since_us;
  const auto look_at = [&](NodeIndex node) {
    if (!is_silent(tables.health[node_part(node)].condition)) return;
    for (const Plant::Port& port : tables.plant->ports(node)) {
      const Health& link = tables.health[link_part(port.link)];
      if (is_silent(link.condition) && link.since_us + micros(timers::kPromise) > failure.since_us)
        onset_us = std::min(onset_us, link.since_us);
    }
  };
  if (is_link_part(failure.cause)) {
    const Link& link = tables.plant->links()[index_of_part(failure.cause)];
    for (const NodeIndex end : {link.a, link.b}) look_at(end);
  } else {
    look_at(index_of_part(failure.cause));
  }
  return onset_us;
}

void give_way(const Tables& tables, Draft& chain, std::span<const GrantId> repairs, const Spec& winner) {
  for (const GrantId grant : repairs) {
    const auto [version, holding] = chain.find_grant(grant);
    const Displacement failure = hit_by(tables, *holding).value_or(*holding->repairs);
    std::erase_if(version->grants, [&](const Holding& one) { return one.id == grant; });
    // Its two seconds run from the first of its failures.
    if (!version->trouble || !version->displacement || failure.since_us <= version->displacement->since_us ||
        !lasts(tables, *version->displacement))
      version->displacement = failure;
    Refusal trouble{.reason = Reason::path_failed, .part = version->displacement->cause};
    trouble.message =
        fmt::format("{} on its path has failed, and {}, {}, needed its new place",
                    describe(*tables.plant, *version->spec, *version->displacement), winner.id,
                    winner.priority > version->spec->priority ? "of a higher priority" : "with a tighter deadline");
    version->trouble = std::make_shared<const Refusal>(std::move(trouble));
  }
}

}  // namespace hollowmere::ledger
