#include "ledger/failures/hit.h"

#include <fmt/core.h>
#include <algorithm>

#include "ledger/failures/need.h"
#include "ledger/grants/lifecycle.h"
#include "ledger/grants/roster.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

// Of the repairs that have been flagged, those that are too old for a final solve from now on, and pass the test.
std::vector<FlagRenewal> lapsing_flags(const Tables& tables, auto test) {
  std::vector<FlagRenewal> all;
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    std::vector<GrantId> repairs;
    for (const Holding& holding : chain->grants) {
      if (holding.is_flagged && holding.repairs && holding.phase != Phase::draining &&
          tables.time_us > holding.repairs->began_us() + micros(timers::kLastRepair) && test(*holding.repairs))
        repairs.push_back(holding.id);
    }
    if (!repairs.empty()) all.push_back({chain, std::move(repairs)});
  });
  // The order of the table differs between controllers, and that of the revisions must not.
  std::ranges::sort(all, {}, [](const FlagRenewal& one) { return one.chain->revision; });
  return all;
}

}  // namespace

bool is_flagged(const Tables& tables, const Holding& holding) {
  return holding.is_flagged && holding.repairs && holding.phase != Phase::draining &&
         tables.time_us < holding.repairs->began_us() + micros(timers::kPromise);
}

void excuse_absence(const Tables& tables, Displacement& failure) {
  failure.delay_us = tables.time_us - micros(timers::kFailAfter) - failure.since_us;
}

std::vector<FlagRenewal> flags_without_a_verdict(const Tables& tables) {
  return lapsing_flags(tables, [&](const Displacement& failure) {
    const Health cause = tables.health_of(failure);
    // The part may have come back long ago, and have fallen silent anew.
    return is_silent(cause.condition) && cause.condition != Condition::failed &&
           cause.since_us < failure.since_us + micros(timers::kLease);
  });
}

std::vector<FlagRenewal> flags_at_a_standstill(const Tables& tables, Micros before_us) {
  bool is_one_out = false;
  tables.chains.for_each([&](const ChainPtr& chain) {
    const auto need = !is_one_out && chain && chain->leading().displacement ? need_of(tables, *chain) : std::nullopt;
    is_one_out |= need && need->is_waiting() && need->is_outage();
  });
  return lapsing_flags(tables, [&](const Displacement& failure) {
    return is_one_out && before_us < failure.began_us() + micros(timers::kPromise);
  });
}

Draft with_renewed_flags(const Tables& tables, const FlagRenewal& renewal) {
  Draft draft(*renewal.chain);
  for (const GrantId repair : renewal.repairs) excuse_absence(tables, *draft.find_grant(repair).holding->repairs);
  return draft;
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
