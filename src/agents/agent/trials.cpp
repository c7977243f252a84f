#include "agent/trials.h"

#include <fmt/core.h>
#include <algorithm>

#include "model/remnant.h"
#include "model/timers.h"

namespace hollowmere::agent {
namespace {

using protocol::Fate;

constexpr std::int64_t kFewestFailures = 3;

bool is_on_trial(const GrantTable::Entry* entry) {
  return entry != nullptr && entry->holding.tenure == Tenure::on_trial;
}

bool is_starting(const GrantTable::Entry* entry) {
  return is_on_trial(entry) || (entry != nullptr && entry->holding.phase == Phase::installing);
}

// The old spec would do no better, so the frame says nothing against the new one.
bool lacks_a_common_end(const carrier::Outcome& outcome, const Holding& tried, const GrantTable& grants) {
  if (outcome.fate != Fate::absent || outcome.culprit > 0) return false;
  const NodeIndex sink = sinks_of(*tried.spec)[outcome.sink].node;
  const auto was_end = [&](NodeIndex end) { return std::ranges::count(tried.former_ends, end) > 0; };
  if (outcome.culprit ? std::ranges::all_of(sources_of(*tried.spec), was_end, &Source::node) : was_end(sink))
    return true;
  return std::ranges::any_of(grants.of_chain(tried.grant->chain), [&](const auto& entry) {
    const Holding& old = entry.second->holding;
    const auto was_source = [&](const Source& source) {
      return std::ranges::count(sources_of(*old.spec), source.node, &Source::node) > 0;
    };
    return old.generation != tried.generation && old.phase == Phase::active &&
           (outcome.culprit ? std::ranges::all_of(sources_of(*tried.spec), was_source)
                            : std::ranges::count(sinks_of(*old.spec), sink, &Sink::node) > 0);
  });
}

std::string describe(const Spec& spec, Fate fate, std::optional<std::uint8_t> culprit) {
  if (fate == Fate::on_time) return "a stage had to do without one of its inputs";
  if (fate < Fate::absent) return fate == Fate::lost ? "its frames were lost on the way" : "its frames came too late";
  const std::string who = !culprit || *culprit > spec.stages.size() ? "its sink"
                          : *culprit == 0
                              ? "its source"
                              : fmt::format("{}, of stages[{}],", spec.stages[*culprit - 1].program, *culprit - 1);
  const char* what = fate == Fate::absent    ? "was not there for its turns"
                     : fate == Fate::overran ? "overran its time"
                     : fate == Fate::failed  ? "failed on its frames"
                                             : "sent more bytes than the spec allows";
  return fmt::format("{} {}", who, what);
}

}  // namespace

void Trials::note(std::span<const carrier::Outcome> outcomes, const GrantTable& grants) {
  for (const carrier::Outcome& outcome : outcomes) {
    const GrantTable::Entry* entry = grants.find(outcome.grant);
    if (!is_on_trial(entry) || !entry->holding.spec->attached) continue;
    const Sinks sinks = sinks_of(*entry->holding.spec);
    if (outcome.sink >= sinks.size()) continue;
    Trial& trial = trials_[{outcome.grant, sinks[outcome.sink].node}];
    const bool is_skipped = (outcome.is_nothing && outcome.lack != carrier::Lack::failed) ||
                            (outcome.fate == Fate::on_time && outcome.lack == carrier::Lack::skipped);
    trial.has_skipped |= is_skipped;
    const bool is_idle = is_skipped || (!outcome.has_died && (trial.failures == 0 || trial.has_skipped) &&
                                        lacks_a_common_end(outcome, entry->holding, grants));
    if (is_idle) trial.skipped_us = std::max(trial.skipped_us, outcome.release_us);
    if (is_idle || (outcome.fate == Fate::on_time && outcome.lack == carrier::Lack::none)) continue;
    ++trial.failures;
    trial.in_vain += outcome.is_in_vain ? 1 : 0;
    trial.fate = outcome.fate;
    trial.culprit = outcome.culprit;
  }
}

void Trials::note(const carrier::TurnEnd& turn, const GrantTable& grants) {
  if (turn.stage != 0 || turn.kind != carrier::TurnEnd::good) return;
  for (const auto& [id, entry] : grants.of_chain(turn.chain)) {
    if (is_starting(entry)) with_frames_.insert(id);
  }
}

void Trials::note(const carrier::Queued& queued, const GrantTable& grants, Micros now) {
  if (is_on_trial(grants.find(queued.grant))) trials_[{queued.grant, queued.sink}].began_us = now;
}

std::optional<protocol::NoResult> Trials::ask(const GrantTable::Entry& entry, NodeIndex sink, Micros now) {
  if (!is_on_trial(&entry)) return std::nullopt;
  const Holding& holding = entry.holding;
  const Spec& spec = *holding.spec;
  Trial& trial = trials_[{holding.id, sink}];
  if (now - std::exchange(trial.asked_us, now) > micros(timers::kOverdueAfter)) trial.began_us = now;
  const Micros lasted_us = now - std::max(trial.began_us, holding.from_us);
  if (lasted_us < trial_us(spec) && trial.in_vain < kFewestFailures) return std::nullopt;
  if (trial.failures < kFewestFailures && now < trial.skipped_us + trial_us(spec)) return std::nullopt;
  return protocol::NoResult{spec.id, holding.id, describe(spec, trial.fate, trial.culprit)};
}

void Trials::sweep(const GrantTable& grants) {
  absl::erase_if(with_frames_, [&](GrantId grant) { return !is_starting(grants.find(grant)); });
  absl::erase_if(trials_, [&](const auto& trial) { return !is_on_trial(grants.find(trial.first.first)); });
}

}  // namespace hollowmere::agent
