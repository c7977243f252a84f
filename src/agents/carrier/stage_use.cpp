#include "carrier/stage_use.h"

#include <algorithm>

#include "model/remnant.h"
#include "model/timers.h"
#include "model/walk.h"

namespace hollowmere::carrier {
namespace {

bool has(StageSet stages, std::size_t stage) { return (stages >> stage & 1) != 0; }

// A camera counts by its node and a stage by nothing, since its number may differ between two specs.
auto work_of(const Spec& spec, std::size_t index) {
  std::vector<std::pair<std::optional<NodeIndex>, std::int64_t>> inputs;
  for (const hollowmere::Message input : inputs_of(spec, index))
    inputs.emplace_back(is_from_source(input) ? std::optional(source_of(input)) : std::nullopt, bytes_of(spec, input));
  const Stage& stage = spec.stages[index];
  return std::tuple(stage.program, stage.wcet_us, stage.wcet_us_on, stage.out_bytes, inputs);
}

}  // namespace

StageUse::StageUse(const Holding& holding, std::size_t sink, bool can_wait)
    : generation_(holding.generation),
      can_wait_(can_wait),
      spec_(holding.spec),
      behind_(stages_behind(*spec_, sinks_of(*spec_)[sink].from)),
      stages_(spec_->stages.size()) {
  for (const WalkedHop& job : jobs_of(*holding.grant)) stages_[job.stage()].node = job.resource;
  for (std::size_t stage = 0; stage < stages_.size(); ++stage) {
    for (const hollowmere::Message input : inputs_of(*spec_, stage))
      stages_[stage].skips |= is_from_source(input) ? skip_of(*spec_, input) : stages_[stage_of(input)].skips;
  }
}

bool StageUse::runs_as(const StageUse& other) const {
  return std::ranges::equal(stages_, other.stages_, {}, &Use::node, &Use::node);
}

// Only if it was called, and not if a camera or a stage before it had nothing for it.
bool StageUse::may_have_skipped(std::size_t stage, const Outcome& outcome) const {
  const std::size_t inputs = std::ranges::count_if(inputs_of(*spec_, stage), [&](hollowmere::Message input) {
    if (!is_from_source(input)) return has(outcome.passed, stage_of(input));
    return (outcome.marks & (skip_of(*spec_, input) | failure_of(*spec_, source_of(input)) | kSourceFailed)) == 0;
  });
  return (outcome.marks & kStageSkipped) != 0 && inputs >= inputs_needed(*spec_, stage);
}

// By cameras that are known to have failed, whatever else has happened to the frame.
bool StageUse::is_starved(std::size_t stage, const Outcome& outcome) const {
  const std::size_t inputs = std::ranges::count_if(inputs_of(*spec_, stage), [&](hollowmere::Message input) {
    if (!is_from_source(input)) return !is_starved(stage_of(input), outcome);
    return (outcome.marks & failure_of(*spec_, source_of(input)) & ~kSourceFailed) == 0;
  });
  return inputs < inputs_needed(*spec_, stage);
}

bool StageUse::may_have_failed(std::size_t stage, const Outcome& outcome) const {
  return (outcome.marks & (stages_[stage].skips | kIsMaimed)) == kIsMaimed && !is_starved(stage, outcome);
}

bool StageUse::is_excused(std::size_t stage, const Outcome& outcome) const {
  const Use& use = stages_[stage];
  return use.used_us != -kNever || use.unfed_since_us <= outcome.release_us - trial_us(*spec_);
}

void StageUse::note(const Outcome& outcome) {
  seen_us_ = std::max(seen_us_, outcome.release_us);
  for (std::size_t stage = 0; stage < stages_.size(); ++stage) {
    Use& use = stages_[stage];
    const bool is_used = has(outcome.passed, stage);
    const bool is_unfed =
        !is_used && ((outcome.marks & (use.skips | kStageSkipped | kIsMaimed)) == 0 || is_starved(stage, outcome));
    use.unfed_since_us = is_unfed ? std::min(use.unfed_since_us, outcome.release_us) : kNever;
    if (is_used && has_loan(outcome)) continue;
    if (is_used) {
      use.used_us = std::max(use.used_us, outcome.release_us);
      use.missed_since_us = kNever;
      continue;
    }
    const bool has_skipped = may_have_skipped(stage, outcome);
    use.was_missed |= has_skipped;
    if (has_skipped || may_have_failed(stage, outcome))
      use.missed_since_us = std::min(use.missed_since_us, outcome.release_us);
  }
}

// The stage with its name, or else those with its program, or else the new ones behind the same cameras, or any new
// ones.
std::vector<std::size_t> StageUse::heirs_of(const StageUse& old, std::size_t stage) const {
  const auto is_named = [](const Stage& one, const Stage& other) {
    return !one.name.empty() && one.name == other.name;
  };
  const auto cameras = [](const Spec& spec, std::size_t index) {
    Ends nodes = sources_behind(spec, made_by(index));
    std::ranges::sort(nodes);
    return nodes;
  };
  const Stage& former = old.spec_->stages[stage];
  const auto distance = [&](std::size_t index) -> std::optional<int> {
    const Stage& own = spec_->stages[index];
    const auto is_its_own = [&](const Stage& other) { return is_named(own, other); };
    if (is_named(own, former)) return 0;
    if (std::ranges::any_of(old.spec_->stages, is_its_own)) return std::nullopt;
    const bool has_cameras = cameras(*spec_, index) == cameras(*old.spec_, stage);
    return (has_cameras ? 1 : 3) + (own.program == former.program ? 0 : 1);
  };
  std::vector<std::size_t> heirs;
  int least = INT_MAX;
  for (std::size_t index = 0; index < stages_.size(); ++index) {
    const std::optional<int> own = has(behind_, index) ? distance(index) : std::nullopt;
    if (!own || *own > least) continue;
    if (std::exchange(least, *own) > *own) heirs.clear();
    heirs.push_back(index);
  }
  return heirs;
}

StageUse::Verdict StageUse::of_heirs(const StageUse& old, std::size_t stage, const Outcome& outcome) const {
  const Use& former = old.stages_[stage];
  const Micros lately_us = trial_us(*spec_);
  const bool was_in_use = former.used_us != -kNever && former.used_us > old.seen_us_ - lately_us;
  const bool was_quiet = former.missed_since_us != kNever &&
                         (former.used_us == -kNever || former.missed_since_us <= old.seen_us_ - lately_us);
  // A move can wait for a camera that has long been quiet, since the old grant goes on meanwhile.
  const bool has_worked = can_wait_ && generation_ == old.generation_ ? former.used_us != -kNever : was_in_use;
  std::optional<Verdict> best;
  for (const std::size_t heir : heirs_of(old, stage)) {
    const Use& use = stages_[heir];
    const bool is_new = work_of(*spec_, heir) != work_of(*old.spec_, stage) || (has_worked && use.node != former.node);
    if (!is_new || is_excused(heir, outcome)) return Verdict::sound;
    Verdict verdict = Verdict::open;
    if (may_have_failed(heir, outcome) && was_in_use) {
      verdict = Verdict::worse;
    } else if (may_have_skipped(heir, outcome)) {
      const bool is_mute = was_in_use && !former.was_missed && use.missed_since_us <= outcome.release_us - lately_us;
      verdict = was_quiet ? Verdict::sound : is_mute ? Verdict::worse : Verdict::open;
    }
    best = std::min(best.value_or(verdict), verdict);
  }
  return best.value_or(Verdict::sound);
}

StageUse::Verdict StageUse::against(const StageUse& old, const Outcome& outcome) const {
  Verdict worst = Verdict::sound;
  if ((behind_ & ~outcome.passed) == 0 && !has_loan(outcome)) return worst;
  for (std::size_t stage = 0; stage < old.stages_.size(); ++stage) {
    if (has(old.behind_, stage)) worst = std::max(worst, of_heirs(old, stage, outcome));
  }
  return worst;
}

StageUse::Verdict StageUse::against_unknown(const Outcome& outcome) const {
  Verdict worst = Verdict::sound;
  for (std::size_t stage = 0; stage < stages_.size(); ++stage) {
    if (!has(behind_, stage) || is_excused(stage, outcome)) continue;
    if (may_have_failed(stage, outcome)) return Verdict::worse;
    if (!may_have_skipped(stage, outcome)) worst = Verdict::open;
  }
  return worst;
}

}  // namespace hollowmere::carrier
