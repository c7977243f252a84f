#include "carrier/proofs.h"

#include <algorithm>
#include <span>

#include "model/remnant.h"
#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

using protocol::Fate;

constexpr Micros kFailAfter = micros(timers::kFailAfter);
constexpr std::int64_t kFewestQuietFrames = 3;

bool is_programs_doing(Fate fate) { return fate >= Fate::absent && fate != Fate::on_time; }

bool comes_without(const Spec& spec, hollowmere::Message message, std::span<const NodeIndex> sources) {
  if (is_from_source(message)) return std::ranges::count(sources, source_of(message)) == 0;
  const std::size_t inputs = std::ranges::count_if(inputs_of(spec, stage_of(message)), [&](hollowmere::Message input) {
    return comes_without(spec, input, sources);
  });
  return inputs >= inputs_needed(spec, stage_of(message));
}

// Whether failing sources can starve that sink and leave another its results.
bool can_starve_alone(const Spec& spec, std::size_t sink) {
  const Sinks sinks = sinks_of(spec);
  const auto starves_alone = [&](std::span<const NodeIndex> failing) {
    const auto is_served = [&](const Sink& one) { return comes_without(spec, one.from, failing); };
    return !is_served(sinks[sink]) && std::ranges::any_of(sinks, is_served);
  };
  return starves_alone(sources_behind(spec, sinks[sink].from)) ||
         std::ranges::any_of(sources_of(spec), [&](const Source& source) {
           return starves_alone({&source.node, 1});
         });
}

// How long a camera's first frames may fail. The news of the frame after that still comes within the trial.
Micros cold_us(const Spec& spec) {
  constexpr Micros kLongest = 250 * kMillisecond;
  return std::min(kLongest, trial_us(spec) - latest_deadline_us(spec) - 2 * Cycles(spec).length_us());
}

// A grant that is without an end lacks inputs by no fault of its spec.
bool replaces_dormant_spec(const Holding& holding, NodeIndex sink) {
  return std::ranges::count(holding.former_ends, sink) > 0 && holding.grant->without.empty();
}

}  // namespace

void Proofs::install(const protocol::Install& install) {
  const Holding& holding = install.holding;
  chains_[holding.id] = holding.grant->chain;
  Held& held = grants_[{holding.grant->chain, holding.id}];
  held.holding = holding;
  held.is_rescue |= install.rescue && holding.tenure == Tenure::own;
  if (!held.ends.empty()) return;
  for (const Sink& sink : sinks_of(*holding.spec))
    held.ends.push_back({sink.node, {holding, held.ends.size(), !install.escapes}});
}

void Proofs::remove(GrantId grant) {
  if (const auto chain = chains_.extract(grant)) grants_.erase({chain.mapped(), grant});
}

bool Proofs::is_flowing(GrantId grant, NodeIndex sink) const {
  const auto chain = chains_.find(grant);
  if (chain == chains_.end()) return true;
  return std::ranges::any_of(grants_.at({chain->second, grant}).ends,
                             [&](const End& end) { return end.node == sink && end.is_flowing; });
}

Proofs::Before Proofs::before(const Held& held, NodeIndex sink) const {
  Before before;
  const Holding& holding = held.holding;
  const ChainKey chain = holding.grant->chain;
  before.has_grant = std::ranges::count(holding.former_ends, sink) > 0;
  for (auto older = grants_.lower_bound({chain, 0}); older->first.second < holding.id; ++older) {
    const Holding& other = older->second.holding;
    const auto end = std::ranges::find(older->second.ends, sink, &End::node);
    if (end == older->second.ends.end()) continue;
    const bool is_replaced = other.id != holding.twin && !other.grant->is_fallback();
    before.has_grant |= is_replaced;
    before.has_same_stages |= is_replaced && (end->is_flowing || other.phase == Phase::active) &&
                              other.generation == holding.generation && end->use.runs_as(held.ends.front().use);
    before.gets_results |= end->last_good_us != -kNever && end->last_failed_us < end->last_good_us + kFailAfter;
    before.quiet_us = std::max(before.quiet_us, end->quiet_us);
    Micros& skip_us = other.grant->is_fallback() ? before.carried_us : before.brought_us;
    skip_us = std::max(skip_us, end->last_skip_us);
    before.last_whole_us = std::max(before.last_whole_us, end->last_whole_us);
    before.last_sound_us = std::max(before.last_sound_us, end->last_sound_us);
    before.last_good_us = std::max(before.last_good_us, end->last_good_us);
    before.last_failed_us = std::max(before.last_failed_us, end->last_failed_us);
  }
  return before;
}

// Of the grant that has served the sink last: one of a spec that has had to stop for this one, or one that this is to
// move away from while it still works.
const StageUse* Proofs::replaced_use(const Holding& holding, NodeIndex sink, Micros release_us) const {
  const StageUse* last = nullptr;
  const ChainKey chain = holding.grant->chain;
  for (auto one = grants_.lower_bound({chain, 0}); one != grants_.end() && one->first.first == chain; ++one) {
    const Holding& other = one->second.holding;
    const auto end = std::ranges::find(one->second.ends, sink, &End::node);
    if (end == one->second.ends.end() || other.from_us > release_us) continue;
    // An agent with no source does not learn here that a move's grant has started.
    const bool has_moved_in =
        other.phase == Phase::installing && end->is_flowing && other.generation == holding.generation;
    if (other.phase != Phase::active && !has_moved_in) continue;
    const bool has_stopped =
        holding.tenure == Tenure::on_trial || (other.until_us != 0 && other.until_us <= release_us);
    const bool is_left = holding.tenure == Tenure::own && !holding.repairs && other.id < holding.id &&
                         other.id != holding.twin && !other.grant->is_fallback() &&
                         end->last_sound_us > release_us - trial_us(*holding.spec) / 2;
    if (!(other.generation == holding.generation ? is_left : has_stopped)) continue;
    if (last == nullptr || end->use.seen_us() > last->seen_us()) last = &end->use;
  }
  return last;
}

// Only while the older grants still answer, or have stopped for this one's trial.
bool Proofs::has_lacked_less(const Before& old, const Holding& holding, const Outcome& outcome) {
  const Micros lately_us = trial_us(*holding.spec);
  const bool answers = std::max(old.last_good_us, old.brought_us) > outcome.release_us - lately_us && !holding.repairs;
  if (old.last_good_us == -kNever || (!answers && holding.tenure != Tenure::on_trial)) return false;
  // One failed frame on the old node must not end a drain.
  const Micros slack_us = holding.tenure == Tenure::on_trial ? 0 : lately_us / 2;
  return old.last_sound_us >= old.last_good_us - slack_us &&
         (outcome.lack == Lack::failed || old.last_whole_us > old.last_good_us - lately_us);
}

// Every result of a grant that does without one of the sink's cameras lacks an input, so time cannot help.
bool Proofs::is_in_vain(const Held& held, const End& end, const Outcome& outcome, bool is_worse) const {
  const Holding& holding = held.holding;
  if (holding.tenure != Tenure::on_trial || holding.grant->without.empty() || end.is_flowing ||
      outcome.fate != Fate::on_time || outcome.lack != Lack::failed)
    return false;
  const Ends cameras = sources_behind(*holding.spec, sinks_of(*holding.spec)[outcome.sink].from);
  const Before old = before(held, end.node);
  return std::ranges::find_first_of(cameras, holding.grant->without) != cameras.end() && old.last_whole_us != -kNever &&
         old.last_whole_us > old.last_good_us - trial_us(*holding.spec) &&
         (is_worse || has_lacked_less(old, holding, outcome));
}

// `end` is without the outcome.
bool Proofs::is_enough(const Held& held, const End& end, const Outcome& outcome, bool is_due) const {
  const Spec& spec = *held.holding.spec;
  const bool has_come = outcome.fate == Fate::on_time || outcome.is_borrowed;
  const Before old = before(held, end.node);
  const bool is_worse = outcome.lack != Lack::none && !held.is_rescue && has_lacked_less(old, held.holding, outcome);
  // A new spec may add a branch that is quiet, which the old one says nothing about.
  const bool has_waited = held.holding.tenure == Tenure::on_trial && outcome.lack == Lack::skipped &&
                          end.lacking_since_us <= outcome.release_us - trial_us(spec);
  if (is_worse && !has_waited) return false;
  if (has_come && !outcome.is_nothing) return true;
  if (has_come) {
    const bool is_idle = end.skipping_since_us <= outcome.release_us - trial_us(spec) && end.failed_stages == 0;
    const Micros lately_us = outcome.release_us - trial_us(spec) / 2;
    const bool has_old_failed = held.holding.tenure == Tenure::own &&
                                (old.carried_us > lately_us || std::max(old.brought_us, old.last_good_us) < lately_us);
    const bool was_quiet = old.quiet_us != -kNever && old.last_good_us < old.quiet_us + trial_us(spec);
    const bool is_known = (old.has_same_stages && end.failed_stages == 0) || (outcome.is_quiet && was_quiet);
    return held.is_rescue || is_known || (is_idle && (!old.has_grant || has_old_failed));
  }
  if (!is_programs_doing(outcome.fate)) return false;
  // One camera's or display's program must not keep the other sinks from a grant that works.
  if (outcome.fate == Fate::absent || held.is_rescue || !old.gets_results) {
    // A trial's old spec has stopped, so it goes by how that ended.
    const bool was_served = held.holding.tenure == Tenure::on_trial && old.has_grant && !held.is_rescue &&
                            old.last_failed_us <= std::max(old.last_good_us, old.brought_us);
    // A camera that is only cold says nothing for the stages behind it.
    const bool is_lasting = held.holding.tenure != Tenure::on_trial || held.is_rescue ||
                            (end.failed_stages == 0 && end.starved_since_us <= outcome.release_us - cold_us(spec));
    if (outcome.culprit == 0 && !was_served && is_lasting && can_starve_alone(spec, outcome.sink)) return true;
    const bool is_moot = outcome.is_nothing ? (old.gets_results && !held.is_rescue) || (was_served && !outcome.is_quiet)
                                            : was_served && (end.has_died || outcome.has_died);
    if (!outcome.culprit && held.ends.size() > 1 && !is_moot) return true;
  }
  // A chain whose frames fail on every node must still be able to leave one. By this time the controllers have taken
  // the new grant away, if they only wanted to know whether the frames succeed there. The older grants may have yet to
  // answer for this frame, so it goes by the one before.
  return outcome.fate != Fate::absent && is_due && end.failing_since_us != kNever &&
         end.last_failed_us - std::max(end.failing_since_us, old.last_good_us) > kFailAfter;
}

void Proofs::note(Outcome& outcome, bool is_due) {
  const auto chain = chains_.find(outcome.grant);
  if (chain == chains_.end()) return;
  Held& held = grants_.at({chain->second, outcome.grant});
  if (outcome.sink >= held.ends.size()) return;
  End& end = held.ends[outcome.sink];
  StageUse::Verdict verdict = StageUse::Verdict::sound;
  if (outcome.passed != 0 && (!outcome.is_nothing || outcome.is_quiet)) {
    end.use.note(outcome);
    const bool is_asked = !end.is_flowing && !held.is_rescue;
    if (const StageUse* old = is_asked ? replaced_use(held.holding, end.node, outcome.release_us) : nullptr) {
      verdict = end.use.against(*old, outcome);
    } else if (is_asked && replaces_dormant_spec(held.holding, end.node)) {
      verdict = end.use.against_unknown(outcome);
    }
  }
  if (verdict == StageUse::Verdict::worse && held.holding.tenure == Tenure::on_trial) outcome.lack = Lack::failed;
  end.is_flowing = end.is_flowing || (verdict == StageUse::Verdict::sound && is_enough(held, end, outcome, is_due));
  outcome.is_in_vain = is_in_vain(held, end, outcome, verdict == StageUse::Verdict::worse);
  if (outcome.is_nothing) {
    end.skipping_since_us = std::min(end.skipping_since_us, outcome.release_us);
    end.last_skip_us = std::max(end.last_skip_us, outcome.release_us);
    end.failed_stages &= ~outcome.passed;
    if (!outcome.is_quiet) return;
    // A stage that skips now and then would soon give a result, so one that only skips is not like it.
    const bool is_long = ++end.quiet_frames >= kFewestQuietFrames &&
                         end.last_good_us <= outcome.release_us - trial_us(*held.holding.spec);
    if (is_long || end.last_good_us == -kNever) end.quiet_us = std::max(end.quiet_us, outcome.release_us);
  } else if (outcome.fate == Fate::on_time) {
    end.last_good_us = std::max(end.last_good_us, outcome.release_us);
    end.failing_since_us = kNever;
    end.quiet_frames = 0;
    end.lacking_since_us = outcome.lack == Lack::skipped ? std::min(end.lacking_since_us, outcome.release_us) : kNever;
    if (outcome.lack == Lack::none) end.last_whole_us = std::max(end.last_whole_us, outcome.release_us);
    if (outcome.lack != Lack::failed) end.last_sound_us = std::max(end.last_sound_us, outcome.release_us);
  } else if (is_programs_doing(outcome.fate)) {
    end.last_failed_us = std::max(end.last_failed_us, outcome.release_us);
    if (outcome.fate != Fate::absent) end.failing_since_us = std::min(end.failing_since_us, outcome.release_us);
    if (outcome.fate != Fate::absent && outcome.culprit > 0 && *outcome.culprit <= kMaxGraphStages)
      end.failed_stages |= 1U << (*outcome.culprit - 1);
    if (outcome.culprit == 0) end.starved_since_us = std::min(end.starved_since_us, outcome.release_us);
    end.skipping_since_us = kNever;
    end.has_died |= outcome.has_died && !outcome.culprit;
  }
}

}  // namespace hollowmere::carrier
