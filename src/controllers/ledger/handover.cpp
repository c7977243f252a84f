#include "ledger/handover.h"

#include <fmt/core.h>
#include <algorithm>

#include "ledger/ledger.h"
#include "ledger/roster.h"
#include "model/graph.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

// For a commit and the news of it, also in a flood. Sources in different agents then switch at the same instance.
constexpr Micros kTimeToHear = 100 * kMillisecond;

bool is_releasing(const Chain& chain, const Holding& holding) {
  return holding.phase == Phase::active && holding.tenure != Tenure::in_line && !holding.grant->is_fallback() &&
         !chain.is_upcoming(holding);
}

bool has_same_one_source(const Spec& one, const Spec& other) {
  return one.source == other.source && sources_of(one).size() == 1 && sources_of(other).size() == 1;
}

// How long before a release its source has its turn.
Micros lead_of(const Spec& spec) { return spec.attached ? Cycles(spec).length_us() : 0; }

// The first start of a cycle of the old spec at which the new one can take over. No program minds if a simulated source
// hears of it late.
Micros next_instant(const Tables& tables, const Spec& old, const Spec& spec) {
  const Micros to_hear_us = old.attached || spec.attached ? kTimeToHear : 1;
  return Cycles(old).first_release(0, tables.time_us + to_hear_us + std::max(lead_of(old), lead_of(spec)));
}

// A timed change may fall within a frame rate's cycle. If the old spec has had the source's turn, the new one gets
// none.
Micros first_due(const Chain& chain, Micros at_us) {
  const Spec& spec = *chain.spec;
  const Cycles cycles(spec);
  const auto has_had_turn = [&](const Holding& old) {
    return old.generation == chain.duty->generation && old.spec->attached && old.spec->period_us == spec.period_us &&
           old.spec->rate == spec.rate && old.grant->release_us < cycles.phase_of(at_us);
  };
  return spec.attached && std::ranges::any_of(chain.grants, has_had_turn) ? cycles.first_release(0, at_us) : at_us;
}

}  // namespace

bool needs_handover(const Tables& tables, const Chain& before, const Spec& spec) {
  if (!tables.has_rules_of(kRelease030) || tables.programs->assumed) return false;
  return spec.attached || std::ranges::any_of(before.grants, [&](const Holding& old) {
           return is_releasing(before, old) && (old.spec->attached || has_same_one_source(*old.spec, spec));
         });
}

RefusalPtr no_result(std::string_view cause) {
  return make_refusal(Reason::no_result,
                      fmt::format("the new spec gave no good result, so the old one keeps the chain: {}", cause));
}

void begin_trial(const Tables& tables, Chain& chain) {
  const auto old = std::ranges::find_if(chain.grants, [&](const Holding& one) { return is_releasing(chain, one); });
  const Micros at_us = next_instant(tables, old != chain.grants.end() ? *old->spec : *chain.spec, *chain.spec);
  // A timed change that comes first supersedes it.
  if (!chain.timed || at_us < chain.next().at.plant_us) chain.handover_us = at_us;
}

void mark_instants(const Tables& tables, Chain& chain) {
  const Micros timed_us = chain.timed ? chain.next().at.plant_us : 0;
  for (Holding& holding : chain.grants) {
    const bool is_draining = holding.phase == Phase::draining;
    const bool is_new = holding.generation == chain.generation;
    const bool has_stopped =
        is_draining && holding.until_us != 0 && holding.until_us <= holding.stop_us && tables.has_rules_of(kRelease030);
    if (!has_stopped && (!is_draining || chain.timed)) holding.until_us = timed_us;
    holding.tenure = !chain.handover_us || !is_new ? Tenure::own
                     : is_on_trial(chain)          ? Tenure::on_trial
                                                   : Tenure::in_line;
    if (!is_on_trial(chain)) continue;
    if (is_new) {
      holding.from_us = *chain.handover_us;
    } else {
      holding.until_us = std::min(*chain.handover_us, holding.until_us != 0 ? holding.until_us : kNever);
    }
  }
}

// The chain's grant has given a good result, from the instant at which its source says that it switched.
void Ledger::pass_trial(Chain& chain, const Holding& holding, Micros switched_us) const {
  // A source whose clock has jumped ahead must not put the end of the old grants far into the future.
  const Micros named_us = *std::exchange(chain.handover_us, std::nullopt);
  const Micros latest_us = tables_.time_us + 2 * Micros{plant().timing().hyperperiod_us} + kSecond;
  const Micros at_us = std::clamp(switched_us, named_us, std::max(named_us, latest_us));
  // A chain that has not run is due from now, and one that was interrupted since then.
  if (chain.duty) chain.due_us = first_due(chain, at_us);
  take_over(chain, holding, tables_.time_us);
  for (Holding& old : chain.grants) {
    if (old.generation == chain.generation || !is_releasing(chain, old)) continue;
    old.phase = Phase::draining;
    old.stop_us = at_us;
  }
}

// False if there is no old spec that works.
bool Ledger::take_back(const ChainPtr& before, RefusalPtr why) {
  if (!before->handover_us || !before->duty) return false;
  const Roster old(tables_, *before, before->duty->generation);
  if (!old.works()) return false;
  Chain chain = *before;
  chain.spec = old.grants.front().holding->spec;
  chain.generation = before->duty->generation;
  chain.spec_revision = tables_.revision + 1;
  chain.handover_us.reset();
  chain.failed_change = std::make_shared<const FailedChange>(FailedChange{before->spec_revision, std::move(why)});
  if (is_on_trial(*before)) {
    const Micros back_us = std::max(*before->handover_us, next_instant(tables_, *before->spec, *chain.spec));
    for (Holding& holding : chain.grants) {
      if (holding.generation == chain.generation) holding.from_us = back_us;
      if (holding.generation != before->generation || holding.grant->is_fallback()) continue;
      holding.phase = Phase::draining;
      holding.until_us = back_us;
      holding.stop_us = back_us + micros(timers::kMaxLag);
    }
  }
  publish(before, std::move(chain));
  return true;
}

Outcome Ledger::run(const FailTrial& failure) {
  const ChainPtr before = find(failure.id);
  if (!before || !is_on_trial(*before)) return {};
  const auto tried = std::ranges::find(before->grants, failure.grant, &Holding::id);
  if (tried == before->grants.end() || tried->tenure != Tenure::on_trial) return {};
  if (take_back(before, no_result(failure.cause))) return {};
  // With nothing to go back to, it goes on releasing and stays admitted until a result comes, and takes puts again.
  Chain chain = *before;
  Holding started = *tried;
  started.start_us = tried->grant->release_us;
  pass_trial(chain, started, *chain.handover_us);
  if (!before->duty) chain.duty.reset();
  for (Holding& holding : chain.grants) {
    if (holding.tenure == Tenure::on_trial && is_releasing(chain, holding)) holding.phase = Phase::installing;
  }
  publish(before, std::move(chain));
  return {};
}

}  // namespace hollowmere::ledger
