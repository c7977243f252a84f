#include "ledger/grants/state_rules.h"

#include <fmt/core.h>
#include <algorithm>

#include "analysis/state_host.h"
#include "base/sorted.h"
#include "ledger/changes/candidate.h"
#include "ledger/grants/orders.h"
#include "ledger/grants/state_naming.h"
#include "ledger/ledger.h"
#include "model/state.h"
#include "model/state_copy.h"
#include "model/state_names.h"
#include "model/walk.h"

namespace hollowmere::ledger {
namespace {

// How much sooner the new spec's first frame needs the state than the old one's last result is sure to have brought it.
Micros overtaking_us(const Version& old, const Sink& old_keeper, const Spec& spec) {
  if (old.grants.empty()) return 0;
  const Grant& grant = *old.grants.front().grant;
  const bool keeps_phase = grant.period_us == spec.period_us && grant.rate == spec.rate;
  const Micros needed_us =
      spec.release_us.value_or(keeps_phase ? grant.release_us : 0) + delay_of(spec, sent_by(old_keeper.node));
  return Micros{grant.release_us} + old_keeper.deadline_us - grant.period_us - needed_us;
}

// The machine of the sink that keeps the stage's real state, if the stage may run there. A spec with a hosted sink is
// read only if it allows no other node then (analysis/state_host.h).
std::optional<NodeIndex> keeper_running(const Plant& plant, const Spec& spec, std::size_t stage) {
  if (!spec.attached || spec.stages[stage].state_bytes == 0) return std::nullopt;
  const NodeIndex sink = keeper_of(spec, stage).node;
  const NodeIndex machine = plant.is_hosted(sink) ? plant.nodes()[sink].hosts.front() : plant.home(sink);
  return analysis::may_run(plant, spec.stages[stage], machine) ? std::optional(machine) : std::nullopt;
}

// The same, unless a copy stands behind the stage.
std::optional<NodeIndex> only_machine_of(const Plant& plant, const Spec& spec, std::size_t stage) {
  const std::optional<NodeIndex> machine = keeper_running(plant, spec, stage);
  return machine && copy_before(spec, keeper_of(spec, stage).node).value_or(stage) == stage ? machine : std::nullopt;
}

std::optional<std::string> harm_of(const Plant& plant, const Version& old, const Spec& spec, std::size_t stage) {
  if (has_unclear_predecessor(*old.spec, spec, stage)) {
    return fmt::format(
        "would begin anew, since its name and its sources do not show which stage with the program {} it continues",
        spec.stages[stage].program);
  }
  const std::optional<std::size_t> before = predecessor_of(*old.spec, spec, stage);
  if (!before) return std::nullopt;
  const Sink keeper = keeper_of(*old.spec, *before);
  if (keeper_of(spec, stage).node != keeper.node)
    return fmt::format("is kept by the agent of {}, so with another sink it would begin anew",
                       plant.nodes()[keeper.node].id);
  if (!is_copy(spec.stages[stage]) && sources_behind(spec, stage) != sources_behind(*old.spec, *before))
    return "tells of what its present sources have seen, so with other sources it would begin anew";
  if (const auto host = only_machine_of(plant, spec, stage); host && !only_machine_of(plant, *old.spec, *before))
    return fmt::format("would have no copy on a second machine any more, and be lost with {}", plant.nodes()[*host].id);
  if (const std::int32_t bytes = old.spec->stages[*before].state_bytes; bytes > spec.stages[stage].state_bytes)
    return fmt::format("may now have {} bytes, and would begin anew if it did not fit the new limit", bytes);
  if (const Micros us = overtaking_us(old, keeper, spec); us > 0) {
    return fmt::format(
        "would be needed up to {} us before the last result of the old spec has brought it, so some frames "
        "would be lost at the switch",
        us);
  }
  return std::nullopt;
}

RefusalPtr refusal_for(Reason reason, std::size_t stage, std::string_view why) {
  return std::make_shared<const Refusal>(Refusal{.reason = reason,
                                                 .message = fmt::format("the state of stages[{}] {}", stage, why),
                                                 .field = fmt::format("stages[{}].state_bytes", stage)});
}

// Whether the first state to reach the sink commits the change, so that no abort can follow one that has grown. A skip
// brings its state too, but tries no stage after it. A result need not try a join's every input or a standby, and a
// sink that gets other bytes than before may yet fail on it.
bool ends_with_first_result(const Spec& old, const Candidate& candidate) {
  const Spec& spec = *candidate.version->spec;
  const auto first_with_state = std::ranges::find_if(spec.stages, &Stage::state_bytes);
  const std::ptrdiff_t last_stages = copy_before(spec, spec.sink) ? 2 : 1;  // a copy is tried by a skip too
  const auto result_bytes = [](const Spec& of) { return program_bytes_of(of, sinks_of(of).front().from); };
  return candidate.is_alone && spec.other_sinks.empty() && spec.stages.end() - first_with_state <= last_stages &&
         !candidate.version->sink_missing && !spec.standby && std::ranges::none_of(spec.stages, &Stage::min_inputs) &&
         result_bytes(old) == result_bytes(spec);
}

// Whether the committed spec may have to go on with a state that a turn on this grant leaves.
bool may_hand_back(const Chain& chain, const Holding& holding) {
  if (!holding.is_candidate || holding.generation == chain.committed().generation) return false;
  const auto is_decided_by_it = [&](const std::optional<Candidate>& one) {
    return one && one->version && one->version->generation == holding.generation &&
           ends_with_first_result(*chain.committed().spec, *one);
  };
  return !chain.versions ||
         !(is_decided_by_it((*chain.versions)->immediate) || is_decided_by_it((*chain.versions)->timed));
}

bool passes_all_keepers(const Holding& holding) {
  const Sources senders = senders_of(*holding.spec);
  return std::ranges::none_of(senders, [&](const Source& one) {
    return is_state_return(*holding.spec, sent_by(one.node)) &&
           std::ranges::count(holding.grant->without, one.node) > 0;
  });
}

// The keeper's own host loses its memory with the keeper's, so it must not count as a witness for longer than it has
// to. That is until the last frame of a spec that gives way to another, once its sources have confirmed that end. An
// abort takes the end away again.
Micros last_due_of(const Tables& tables, const Version& version, const Holding& holding, const StateWitness& witness) {
  const bool gives_way = holding.phase == Phase::draining ? holding.generation != version.generation
                                                          : version.until_us != 0 && holding.stopped_us != 0;
  if (!gives_way || holding.stopped_us == kNever || !keeps_states_of(*tables.plant, witness.sink, witness.node))
    return kNever;
  const Cycles cycles(*holding.spec);
  const Micros end_us = std::max(end_of_term(holding), holding.stopped_us);
  return cycles.after(cycles.first_release(holding.grant->release_us, end_us), -1) + latest_deadline_us(*holding.spec);
}

// A node is listed at most twice: for its last stay, and for all earlier ones together. The stay for a timed spec
// begins at `later_us`, if another witness has its sink's states until then.
void add_witnesses(const Tables& tables, const Version& version, const Holding& holding, Micros later_us,
                   std::vector<StateWitness>& witnesses) {
  const Spec& spec = *holding.spec;
  const Micros now_us = tables.time_us;
  for (const WalkedHop& job : spec.attached ? jobs_of(*holding.grant) : Walk()) {
    if (spec.stages[job.stage()].state_bytes == 0) continue;
    const NodeIndex sink = keeper_of(spec, job.stage()).node;
    // A copy sees all of its sink's states, and the keeper's own machine remembers none after a loss of power.
    if (copy_before(spec, sink).value_or(job.stage()) != job.stage()) continue;
    const bool is_later = later_us > now_us && keeps_since_us(witnesses, sink) <= now_us;
    StateWitness present{sink, index_of_resource(job.resource), is_later ? later_us : now_us};
    present.last_due_us = last_due_of(tables, version, holding, present);
    const auto is_same = [&](const StateWitness& one) { return one.sink == present.sink && one.node == present.node; };
    const auto last = std::find_if(witnesses.rbegin(), witnesses.rend(), is_same);
    if (last != witnesses.rend() && last->until_us >= present.since_us) {
      const bool is_first_of_its_grants = std::exchange(last->until_us, kNever) != kNever;
      last->last_due_us = std::max(present.last_due_us, is_first_of_its_grants ? 0 : last->last_due_us);
      continue;
    }
    if (std::ranges::count_if(witnesses, is_same) > 1) {
      StateWitness& earlier = *std::ranges::find_if(witnesses, is_same);
      std::tie(earlier.until_us, earlier.last_due_us) = std::tie(last->until_us, last->last_due_us);
      witnesses.erase(std::prev(last.base()));
    }
    witnesses.push_back(present);
  }
}

// The stage has no state, and takes the place of one with the same program whose state nothing goes on with.
bool gives_up_a_state(const Spec& old, const Spec& spec, std::size_t stage) {
  const auto count = [&](const Spec& of, bool has_state) {
    return std::ranges::count_if(of.stages, [&](const Stage& one) {
      return one.program == spec.stages[stage].program && (one.state_bytes > 0) == has_state;
    });
  };
  return spec.stages[stage].state_bytes == 0 && count(spec, true) < count(old, true) &&
         count(spec, false) > count(old, false);
}

bool has_place(const Version& version) { return !version.over() && !version.grants.empty(); }

// `when` is added to the reason.
RefusalPtr harm_of_switch(const Tables& tables, const Version& old, const Spec& spec, std::string_view when = "") {
  if (!old.spec->attached || !spec.attached || old.state == State::retired) return nullptr;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    if (gives_up_a_state(*old.spec, spec, stage))
      return refusal_for(
          Reason::needs_interrupt, stage,
          fmt::format("would be given up{}, and no abort could bring it back; allow that with interrupt", when));
    if (spec.stages[stage].state_bytes == 0) continue;
    if (const auto harm = harm_of(*tables.plant, old, spec, stage))
      return refusal_for(Reason::needs_interrupt, stage, fmt::format("{}{}; allow that with interrupt", *harm, when));
  }
  return nullptr;
}

// A put that keeps its chain's grants, or has not been planned yet, is taken to keep their phase.
Version version_after(const Put& put, const Chain& chain) {
  Version version{.spec = put.spec, .grants = chain.grants};
  if (put.keeps.empty() && !put.grants.empty()) version.grants = {{.spec = put.spec, .grant = put.grants.front()}};
  return version;
}

}  // namespace

bool has_state_on_one_machine(const Plant& plant, const Spec& spec) {
  return std::ranges::any_of(stages_with_state(spec),
                             [&](std::size_t stage) { return only_machine_of(plant, spec, stage).has_value(); });
}

// Only release 0.5.0 has admitted the first such spec.
std::vector<NodeIndex> sinks_without_copy(const Plant& plant, const Chain& chain) {
  std::vector<NodeIndex> sinks;
  if (chain.stateful_since_us == 0) return sinks;
  for (const Version* version : chain.all_versions()) {
    if (version->state == State::retired) continue;
    const Spec& spec = *version->spec;
    sinks.insert(sinks.end(), chain.sinks_without_copy.begin(), chain.sinks_without_copy.end());
    for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
      if (only_machine_of(plant, spec, stage)) sinks.push_back(keeper_of(spec, stage).node);
    }
  }
  sort_and_drop_repeats(sinks);
  return sinks;
}

void note_sinks_without_copy(const Tables& tables, const Chain* before, Draft& chain) {
  chain.sinks_without_copy.clear();
  if (before == nullptr || before->stateful_since_us != chain.stateful_since_us) return;
  chain.sinks_without_copy = sinks_without_copy(*tables.plant, *before);
}

RefusalPtr lack_of_a_witness(const Tables& tables, const Chain* chain, const Spec& spec) {
  const Plant& plant = *tables.plant;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const std::optional<NodeIndex> host = only_machine_of(plant, spec, stage);
    if (!host) continue;
    const NodeIndex sink = keeper_of(spec, stage).node;
    if (chain != nullptr && std::ranges::count(sinks_without_copy(plant, *chain), sink) > 0) continue;
    const char* advice = plant.is_hosted(sink)
                             ? "let the stage run on another node, or give the sink an agent of its own"
                             : "cable the sink to a switch";
    return refusal_for(Reason::impossible, stage,
                       fmt::format("would be lost with {}, which both runs that stage and hosts its sink {}, and a "
                                   "copy on another machine needs another edge node with a way to that sink, and room "
                                   "for one more stage after the last, which must be the one that feeds that sink; {}",
                                   plant.nodes()[*host].id, plant.nodes()[sink].id, advice));
  }
  return nullptr;
}

RefusalPtr lack_of_a_witness(const Ledger& ledger, const Step& step) {
  const Put* put = std::get_if<Put>(&step);
  if (put == nullptr || !put->spec->attached) return nullptr;
  return lack_of_a_witness(ledger.tables(), ledger.find(put->spec->id).get(), *put->spec);
}

// Each switch that the put makes possible is checked: to its spec, and from there to the chain's timed one.
RefusalPtr harm_to_state(const Ledger& ledger, const Step& step, bool is_timed) {
  const Put* put = std::get_if<Put>(&step);
  if (put == nullptr || !put->spec->attached) return nullptr;
  const ChainPtr chain = ledger.find(put->spec->id);
  if (!chain || (chain->stateful_since_us == 0 && !has_state(*put->spec))) return nullptr;
  if (chain->versions) {
    const std::optional<Candidate>& other = is_timed ? (*chain->versions)->immediate : (*chain->versions)->timed;
    const auto stage =
        other && other->version ? stage_crossed_with(*chain, *other->version->spec, *put->spec) : std::nullopt;
    if (stage) {
      return refusal_for(
          Reason::change_open, *stage,
          fmt::format("would be shared with another stage of the spec of change {}; end that change first",
                      other->change));
    }
  }
  if (put->interrupt) return nullptr;
  if (const auto stage = chain->timed && !is_timed ? stage_diverted_from_its_state(*chain, *put->spec) : std::nullopt) {
    return refusal_for(Reason::change_open, *stage,
                       fmt::format("would begin anew, since it is more like another stage of the spec of change {}; "
                                   "end that change first, or allow that with interrupt",
                                   chain->next().change));
  }
  const Tables& tables = ledger.tables();
  const Version& old = chain->committed();
  // One that is revoked, or has yet to run, may have states by that time.
  const bool has_states = is_timed || (is_worth_keeping(old) && has_place(old));
  if (RefusalPtr harm = has_states ? harm_of_switch(tables, old, *put->spec) : nullptr) return harm;
  if (is_timed) {
    const Candidate* open = chain->immediate();
    return open != nullptr && open->version && has_place(*open->version)
               ? harm_of_switch(tables, *open->version, *put->spec)
               : nullptr;
  }
  const bool is_new = *put->spec != *old.spec && *put->spec != *chain->spec;
  if (const ChangePtr timed = is_new && !old.over() ? ledger.change_that_keeps(*chain) : nullptr) {
    return harm_of_switch(tables, version_after(*put, *chain), *old.spec,
                          fmt::format(", at the time of change {}", timed->id));
  }
  if (!is_new || !chain->timed || !chain->next().spec) return nullptr;
  return harm_of_switch(tables, version_after(*put, *chain), **chain->next().spec,
                        fmt::format(", at the time of change {}", chain->next().change));
}

void forget_states(Draft& chain) {
  chain.stateful_since_us = 0;
  chain.served_grant = 0;
  chain.state_witnesses.clear();
  chain.state_claims.clear();
}

void note_statefulness(const Tables& tables, Draft& chain) {
  for (const Version* version : chain.all_versions()) {
    if (version->state == State::retired) continue;
    if (chain.stateful_since_us == 0 && has_state(*version->spec)) chain.stateful_since_us = tables.time_us;
    if (chain.stateful_since_us == 0) continue;
    for (const Holding& holding : version->grants) {
      if (holding.checklist.has_result && passes_all_keepers(holding))
        chain.served_grant = std::max(chain.served_grant, holding.id);
    }
  }
}

void note_witnesses(const Tables& tables, Draft& chain) {
  if (chain.stateful_since_us == 0) return;
  std::vector<StateWitness>& witnesses = chain.state_witnesses;
  std::erase_if(witnesses, [&](const StateWitness& witness) {
    return witness.since_us > tables.time_us && witness.until_us == kNever;
  });
  for (StateWitness& witness : witnesses) witness.until_us = std::min(witness.until_us, tables.time_us);
  for (const Version* version : chain.all_versions()) {
    if (version->state == State::retired) continue;
    const bool is_timed = chain.timed && chain.timed->version && version == &*chain.timed->version;
    const Micros later_us = is_timed ? chain.timed->at->plant_us - notice_for(*version->spec) : 0;
    for (const Holding& holding : version->grants) add_witnesses(tables, *version, holding, later_us, witnesses);
  }
  // A spec that needs its chain's own room retires the old one first, and the states outlast that.
  if (chain.committed.state == State::retired && !chain.immediate && !chain.timed) return;
  std::erase_if(witnesses, [&](const StateWitness& witness) {
    return witness.until_us != kNever && std::ranges::none_of(chain.all_versions(), [&](const Version* version) {
             return version->state != State::retired && version->spec->attached &&
                    is_state_return(*version->spec, sent_by(witness.sink));
           });
  });
}

bool is_news(const Tables& /*tables*/, const Chain& chain, const ClaimStates& claim) {
  const NodeIndex sink = claim.claim.sink;
  const std::int64_t number = claim.claim.number;
  return (chain.state != State::retired || chain.versions) &&
         std::ranges::count(chain.state_witnesses, sink, &StateWitness::sink) > 0 &&
         claim_of(chain.state_claims, sink) == claim.replaced && number > claim.replaced && is_instant(number);
}

Outcome Ledger::run(const ClaimStates& claim) {
  const ChainPtr before = find(claim.id);
  if (!before || !is_news(tables_, *before, claim)) return {};
  Draft chain(*before);
  const auto last = std::ranges::find(chain.state_claims, claim.claim.sink, &StateClaim::sink);
  StateClaim& own = last != chain.state_claims.end() ? *last : chain.state_claims.emplace_back(claim.claim);
  own.number = claim.claim.number;
  for (StateEnding ending : claim.claim.endings) {
    if (const auto known = std::ranges::find(own.endings, ending.key, &StateEnding::key); known != own.endings.end()) {
      ending.instance_us = std::max(ending.instance_us, known->instance_us);
      own.endings.erase(known);
    }
    own.endings.push_back(ending);
  }
  if (own.endings.size() > kMostKeptStates) own.endings.erase(own.endings.begin(), own.endings.end() - kMostKeptStates);
  publish(before, std::move(chain));
  return {};
}

// A spec that fails may do so because its states need more room, and the trial of its cure must be able to pass.
void note_state_limits(Draft& chain) {
  const Version& old = chain.committed;
  if (chain.stateful_since_us == 0 || !old.has_frames) return;
  chain.spares_old_states = !old.is_failing && (old.state == State::running || old.state == State::admitted);
}

std::vector<std::int32_t> state_limits_of(const Chain& chain, const Holding& holding) {
  std::vector<std::int32_t> limits;
  if (!chain.spares_old_states || chain.committed().over() || !may_hand_back(chain, holding)) return limits;
  const Spec& old = *chain.committed().spec;
  const Spec& spec = *holding.spec;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const std::int32_t own = spec.stages[stage].state_bytes;
    const std::optional<std::size_t> before = own > 0 ? predecessor_of(old, spec, stage) : std::nullopt;
    const bool goes_on = before && keeper_of(old, *before).node == keeper_of(spec, stage).node &&
                         sources_behind(old, *before) == sources_behind(spec, stage);
    limits.push_back(goes_on ? std::min(own, old.stages[*before].state_bytes) : own);
  }
  if (std::ranges::equal(limits, spec.stages, {}, {}, &Stage::state_bytes)) limits.clear();
  return limits;
}

std::optional<std::string> harm_to_state(const Plant& plant, const Plant& next, const Chain& chain) {
  for (const Version* version : chain.all_versions()) {
    const Spec& spec = *version->spec;
    for (std::size_t stage = 0; version->state != State::retired && stage < spec.stages.size(); ++stage) {
      if (spec.stages[stage].state_bytes == 0) continue;
      const Node& sink = next.nodes()[keeper_of(spec, stage).node];
      if (sink.hosts.size() > 1)
        return fmt::format("{} keeps the state of stages[{}], so it may have only one host", sink.id, stage);
      std::optional<NodeIndex> host = analysis::host_shared_with_keeper(next, spec, stage);
      if (!host && !only_machine_of(plant, spec, stage)) host = only_machine_of(next, spec, stage);
      if (host) {
        return fmt::format("{} keeps the state of stages[{}], so its host may not be {}, where that stage can run",
                           sink.id, stage, next.nodes()[*host].id);
      }
    }
  }
  return std::nullopt;
}

}  // namespace hollowmere::ledger
