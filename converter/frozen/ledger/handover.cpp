#include "converter/frozen/ledger/handover.h"

#include <fmt/core.h>
#include <algorithm>

#include "converter/frozen/analysis/proof.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/lifecycle.h"
#include "converter/frozen/ledger/roster.h"
#include "converter/frozen/ledger/timed.h"
#include "converter/frozen/model/graph.h"
#include "converter/frozen/model/timers.h"

namespace frozen::ledger {
namespace {

// For a commit and the news of it, also in a flood. Sources in different agents then switch at the same instance.
constexpr Micros kTimeToHear = 100 * kMillisecond;

bool is_releasing(const Chain& chain, const Holding& holding) {
  return holding.phase == Phase::active && holding.tenure != Tenure::in_line && !holding.grant->is_fallback() &&
         !chain.is_upcoming(holding);
}

// It drains, and has been told its last instant.
bool has_stopped(const Tables& tables, const Holding& holding) {
  return holding.phase == Phase::draining && holding.until_us != 0 && holding.until_us <= holding.stop_us &&
         tables.has_rules_of(kRelease030);
}

// Simulated frames of another source simply overlap, so the new source may hear of the change as late as it likes.
bool hands_over(const Spec& old, const Spec& spec) {
  return old.attached || spec.attached ||
         (old.source == spec.source && sources_of(old).size() == 1 && sources_of(spec).size() == 1);
}

// How long before a release its source has its turn.
Micros lead_of(const Spec& spec) { return spec.attached ? Cycles(spec).length_us() : 0; }

bool has_other_source(const Spec& old, const Spec& spec) {
  return sources_of(spec).size() == 1 && std::ranges::count(sources_of(old), spec.source, &Source::node) == 0;
}

// It cannot be told to stop, and would go on sending frames of its spec that no sink hears of.
bool has_deaf_source(const Tables& tables, const Chain& chain) {
  return tables.has_rules_of(kRelease040) && std::ranges::any_of(chain.grants, [&](const Holding& old) {
           const auto is_deaf = [&](const Source& source) {
             return is_out_of_touch(tables.health[node_part(source.node)].condition) &&
                    std::ranges::count(old.grant->without, source.node) == 0;
           };
           return old.spec->attached && old.generation != chain.generation && is_releasing(chain, old) &&
                  std::ranges::any_of(sources_of(*old.spec), is_deaf) && rank(tables, chain, old).works();
         });
}

// The first start of a cycle of the old spec at which the new one can take over. No program minds if a simulated source
// hears of it late.
Micros next_instant(const Tables& tables, const Spec& old, const Spec& spec, Micros more_us = 0) {
  const Micros to_hear_us = old.attached || spec.attached ? kTimeToHear : 1;
  return Cycles(old).first_release(0, tables.time_us + more_us + to_hear_us + std::max(lead_of(old), lead_of(spec)));
}

// A source whose clock has jumped ahead must not put the end of the old grants far into the future.
Micros believed(const Tables& tables, Micros named_us, Micros switched_us) {
  const Micros latest_us = tables.time_us + 2 * Micros{tables.plant->timing().hyperperiod_us} + kSecond;
  return std::clamp(switched_us, named_us, std::max(named_us, latest_us));
}

// Whether the plant still has what the dormant spec needs, room apart. Otherwise the chain is better off with the new
// one, which may yet recover. A program that both specs lack may be the new one's victim.
bool can_wake(const Tables& tables, const Chain& chain) {
  const Plant& plant = *tables.plant;
  const Spec& spec = **chain.dormant;
  const auto is_open = [&](NodeIndex node) {
    return plant.has_part(node_part(node)) && tables.health[node_part(node)].takes_grants();
  };
  const Ends present = ends_of(*chain.spec);
  const auto is_common = [&](NodeIndex end) { return std::ranges::count(present, end) > 0; };
  const auto has_a_node = [&](const Stage& stage) {
    for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
      if (!is_open(node) || !analysis::may_run(plant, stage, node)) continue;
      const AttachedProgram* program = tables.programs->find(node, ProgramRole::stage, key_of_name(stage.program));
      if (program != nullptr && program->processes > 0) return true;
    }
    return false;
  };
  return std::ranges::all_of(ends_of(spec), is_open) && std::ranges::all_of(spec.stages, has_a_node) &&
         std::ranges::all_of(tables.programs->ends_without(spec, ProgramRole::source), is_common) &&
         std::ranges::all_of(tables.programs->ends_without(spec, ProgramRole::sink), is_common);
}

}  // namespace

bool needs_handover(const Tables& tables, const Chain& before, const Spec& spec) {
  if (!tables.has_rules_of(kRelease030) || tables.programs->assumed) return false;
  // The earlier spec may be out now, and have a repair that runs by then.
  if (before.earlier && hands_over(**before.earlier, spec)) return true;
  return spec.attached || std::ranges::any_of(before.grants, [&](const Holding& old) {
           return is_releasing(before, old) && hands_over(*old.spec, spec);
         });
}

Micros notice_of_phase(const Tables& tables, const Holding& old, const Holding& next) {
  const bool shifts = old.spec->attached && old.grant->release_us != next.grant->release_us;
  return shifts && tables.has_rules_of(kRelease040) ? kLeastNotice / 2 : 0;
}

Micros timed_instant(const Chain& chain) {
  const Micros at_us = chain.next().at.plant_us;
  const Spec* spec = chain.spec.get();
  // A spec that is in line may never have the source, and may come too late for the sources to follow another instant.
  if (chain.handover_us == 0) {
    const auto old = std::ranges::find_if(chain.grants, [&](const Holding& one) {
      return one.generation != chain.generation && is_releasing(chain, one);
    });
    spec = old != chain.grants.end() ? old->spec.get() : nullptr;
  }
  const bool has_turns =
      spec != nullptr && spec->attached && spec->rate && !chain.is_waiting() && chain.next().is_aligned;
  return has_turns ? Cycles(*spec).first_release(0, at_us) : at_us;
}

bool is_news(const Chain& chain, const Holding& holding, const Started& started) {
  const bool is_of_trial = started.switched_us && holding.tenure == Tenure::on_trial;
  return started.has_only_heard ? is_of_trial && chain.awaits_source
                                : is_of_trial || holding.phase == Phase::installing;
}

std::optional<Duty> awaited_duty(const Chain& chain) {
  if (chain.duty || chain.due_us == 0 || chain.over() || chain.is_waiting()) return std::nullopt;
  Chain started = chain;
  take_over(started, {}, chain.due_us);
  started.duty->from_us = chain.due_us;
  return started.duty;
}

RefusalPtr no_result(std::string_view cause) {
  return make_refusal(Reason::no_result,
                      fmt::format("the new spec gave no good result, so the old one keeps the chain: {}", cause));
}

bool awaits_ends_beside_old_spec(const Tables& tables, const Chain& chain) {
  if (!(chain.source_missing || chain.sink_missing) || !chain.duty || chain.duty->generation == chain.generation ||
      !tables.has_rules_of(kRelease040))
    return false;
  const Roster old(tables, chain, chain.duty->generation);
  if (old.kept == 0) return false;
  const Ranked& best = old.grants.front();
  if (best.should_move() && best.own_grade != Grade::suspect) return false;
  return is_on_trial(chain) ? best.grade != Grade::failed : old.delivers() && old.works();
}

std::optional<NodeIndex> end_lost_by(const Tables& tables, const Chain& chain, const Holding& tried) {
  if (!chain.spec->attached || !chain.duty || chain.duty->generation == chain.generation ||
      !tables.has_rules_of(kRelease040))
    return std::nullopt;
  const Roster old(tables, chain, chain.duty->generation);
  if (!old.works()) return std::nullopt;
  const Ranked& best = old.grants.front();
  const Ends ends = ends_of(*best.holding->spec);
  const std::vector<NodeIndex> lacks =
      best.grade == Grade::torn ? remnant_of(tables, *best.holding).without : best.holding->grant->without;
  for (const NodeIndex end : tried.grant->without) {
    if (std::ranges::count(ends, end) > 0 && std::ranges::count(lacks, end) == 0) return end;
  }
  return std::nullopt;
}

SpecPtr spec_to_go_back_to(const Tables& tables, const Chain& chain) {
  if (chain.earlier || chain.dormant) return chain.earlier ? *chain.earlier : *chain.dormant;
  const Roster old(tables, chain, chain.duty->generation);
  return old.works() ? old.grants.front().holding->spec : nullptr;
}

bool has_stalled_trial(const Tables& tables, const Chain& chain) {
  if (!is_on_trial(chain) || !chain.duty || !chain.spec->attached || !tables.has_rules_of(kRelease040) ||
      tables.time_us <= *chain.handover_us + trial_us(*chain.spec) + kSecond)
    return false;
  const auto is_under_way = [&](const Holding& holding) {
    if (holding.tenure != Tenure::on_trial || holding.grant->is_fallback()) return true;
    return holding.phase != Phase::installing && std::ranges::all_of(ends_of(*chain.spec), [&](NodeIndex end) {
             return tables.health[node_part(end)].condition == Condition::healthy ||
                    std::ranges::count(holding.grant->without, end) > 0;
           });
  };
  return chain.duty->generation != chain.generation && std::ranges::all_of(chain.grants, is_under_way) &&
         (chain.dormant || Roster(tables, chain, chain.duty->generation).works());
}

void begin_trial(const Tables& tables, Chain& chain) {
  if (has_deaf_source(tables, chain)) return;
  const auto old = std::ranges::find_if(chain.grants, [&](const Holding& one) { return is_releasing(chain, one); });
  const Spec& old_spec = old != chain.grants.end() ? *old->spec : *chain.spec;
  const bool hear_in_turn = has_other_source(old_spec, *chain.spec);
  // A join lacks the frames of a camera that hears late, so each gets the time to leave a controller that lags.
  const bool hear_together =
      old != chain.grants.end() && (!chain.spec->other_sources.empty() || !old_spec.other_sources.empty());
  const Micros more_us = hear_together ? kLeastNotice - kTimeToHear : hear_in_turn ? kTimeToHear : 0;
  const Micros at_us = next_instant(tables, old_spec, *chain.spec, more_us);
  // A timed change that comes first supersedes it. One that has a trial itself needs a proven spec to go back to.
  const bool must_end = chain.timed && chain.next().spec && (*chain.next().spec)->attached && chain.duty &&
                        old != chain.grants.end() && rank(tables, chain, *old).grade < Grade::carried;
  const Micros until_us = at_us + (must_end ? trial_us(*chain.spec) + 2 * kTimeToHear : 0);
  if (chain.timed && until_us >= chain.next().at.plant_us) return;
  chain.handover_us = at_us;
  chain.awaits_source = hear_in_turn;
}

void release_old_sources(const Tables& tables, Chain& chain, Micros switched_us) {
  chain.handover_us = believed(tables, *chain.handover_us, switched_us);
  chain.awaits_source = false;
}

void mark_instants(const Tables& tables, Chain& chain) {
  const Micros timed_us = chain.timed ? timed_instant(chain) : 0;
  chain.awaits_source &= is_on_trial(chain);
  Micros back_us = 0;  // when a spec that has been taken back stops
  for (const Holding& holding : chain.grants) {
    if (chain.failed_change && holding.generation != chain.generation && has_stopped(tables, holding))
      back_us = std::max(back_us, holding.until_us);
  }
  for (Holding& holding : chain.grants) {
    const bool is_draining = holding.phase == Phase::draining;
    const bool is_new = holding.generation == chain.generation;
    if (!has_stopped(tables, holding) && (!is_draining || chain.timed)) holding.until_us = timed_us;
    holding.tenure = !chain.handover_us || !is_new ? Tenure::own
                     : is_on_trial(chain)          ? Tenure::on_trial
                                                   : Tenure::in_line;
    if (is_new && back_us > tables.time_us && holding.from_us == 0) holding.from_us = back_us;
    holding.former_ends.clear();
    if (!is_on_trial(chain)) continue;
    if (is_new) {
      if (chain.dormant) std::ranges::copy(ends_of(**chain.dormant), std::back_inserter(holding.former_ends));
      holding.from_us = *chain.handover_us;
    } else if (!chain.awaits_source && hands_over(*holding.spec, *chain.spec)) {
      holding.until_us = std::min(*chain.handover_us, holding.until_us != 0 ? holding.until_us : kNever);
    }
  }
}

// The chain's grant has given a good result, from the instant at which its source says that it switched.
void Ledger::pass_trial(Chain& chain, const Holding& holding, Micros switched_us) const {
  const Micros at_us = believed(tables_, *std::exchange(chain.handover_us, std::nullopt), switched_us);
  // A chain that has not run is due from now, and one that was interrupted since then.
  if (chain.duty) chain.due_us = at_us;
  take_over(chain, holding, tables_.time_us);
  for (Holding& old : chain.grants) {
    if (old.generation == chain.generation || !is_releasing(chain, old)) continue;
    old.phase = Phase::draining;
    old.stop_us = at_us;
  }
}

// False if there is no old spec to go back to. One that has lost its path is then repaired.
bool Ledger::take_back(const ChainPtr& before, RefusalPtr why) {
  if (!before->duty || before->duty->generation == before->generation || !tables_.has_rules_of(kRelease030))
    return false;
  SpecPtr spec = spec_to_go_back_to(tables_, *before);
  if (!spec) return false;
  Chain chain = *before;
  chain.spec = std::move(spec);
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
  if ((!before->dormant || can_wake(tables_, *before)) && take_back(before, no_result(failure.cause))) return {};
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

}  // namespace frozen::ledger
