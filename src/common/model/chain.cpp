#include "model/chain.h"

#include <algorithm>
#include <array>

#include "model/graph.h"

namespace hollowmere {
namespace {

constexpr std::array<std::string_view, 5> kStateNames{"admitted", "running", "displaced", "revoked", "retired"};
constexpr std::array<std::string_view, 6> kChangeStateNames{"preparing", "armed",    "trial",
                                                            "committed", "aborting", "aborted"};

Checks on_kept_grants(const Version& version, Checks Checklist::*entries) {
  Checks all = 0;
  for (const Holding& holding : version.grants) {
    const Holding& best = version.grants.front();
    const bool is_kept = &holding == &best || holding.twin == best.id || best.twin == holding.id;
    if (is_kept && holding.generation == version.generation && holding.phase != Phase::draining)
      all |= holding.checklist.*entries;
  }
  return all;
}

}  // namespace

std::string_view name_of(Purpose purpose) {
  constexpr std::array<std::string_view, 6> kNames{"", "make_room", "rebalance", "merge", "heal", "yield"};
  return kNames.at(static_cast<std::size_t>(purpose));
}

Duty duty_of(const Spec& spec, Revision generation, Micros from_us) {
  Duty duty{generation, spec.sink, spec.period_us, spec.deadline_us, from_us, spec.rate};
  if (!has_graph_form(spec)) return duty;
  const Sinks sinks = sinks_of(spec);
  duty.sinks.assign(sinks.begin(), sinks.end());
  duty.deadline_us = sinks.front().deadline_us;
  return duty;
}

absl::InlinedVector<Duty, 1> duties_of(const Duty& duty) {
  if (duty.sinks.empty()) return {duty};
  absl::InlinedVector<Duty, 1> duties;
  for (const Sink& sink : duty.sinks) {
    const auto index = static_cast<std::uint8_t>(duties.size());
    duties.push_back(
        {duty.generation, sink.node, duty.period_us, sink.deadline_us, duty.from_us, duty.rate, {}, index, duty.hosts});
  }
  return duties;
}

void set_deadlines(Duty& duty, const Spec& spec) {
  const Sinks sinks = sinks_of(spec);
  duty.deadline_us = sinks.front().deadline_us;
  if (!duty.sinks.empty()) duty.sinks.assign(sinks.begin(), sinks.end());
}

std::string_view name_of(State state) { return kStateNames.at(static_cast<std::size_t>(state)); }

std::optional<State> state_named(std::string_view name) {
  const auto* found = std::ranges::find(kStateNames, name);
  if (found == kStateNames.end()) return std::nullopt;
  return static_cast<State>(found - kStateNames.begin());
}

std::string_view name_of(Phase phase) {
  static constexpr std::array<std::string_view, 3> kNames{"installing", "active", "draining"};
  return kNames.at(static_cast<std::size_t>(phase));
}

std::string_view name_of(ChangeState state) { return kChangeStateNames.at(static_cast<std::size_t>(state)); }

absl::InlinedVector<const Version*, 3> Chain::all_versions() const {
  absl::InlinedVector<const Version*, 3> all{&committed()};
  if (!versions) return all;
  for (const auto* candidate : {&(*versions)->immediate, &(*versions)->timed}) {
    if (*candidate && (*candidate)->version) all.push_back(&*(*candidate)->version);
  }
  return all;
}

const Version& Chain::leading() const {
  const Candidate* candidate = immediate();
  return candidate != nullptr && candidate->version && candidate->has_switched ? *candidate->version : committed();
}

ChangeId Chain::change_id() const {
  if (const Candidate* candidate = immediate()) return candidate->change;
  if (!aborting.empty()) return aborting.back();
  return timed ? next().change : 0;
}

std::vector<GrantPtr> grants_of(const Version& version) {
  std::vector<GrantPtr> grants;
  grants.reserve(version.grants.size());
  for (const Holding& holding : version.grants) grants.push_back(holding.grant);
  return grants;
}

Checks untested_of(const Version& version) { return on_kept_grants(version, &Checklist::untested); }

Checks unanswered_of(const Version& version) {
  return untested_of(version) | on_kept_grants(version, &Checklist::excused);
}

std::vector<std::string> untested_names(const Version& version, const Plant& plant) {
  const Checks untested = unanswered_of(version);
  const Checks programs = untested & ~all_checks(Check::arrival);
  std::vector<std::string> names;
  for (const Check check : entries_of(programs != 0 ? programs : untested)) {
    std::string name = name_of(check, *version.spec, plant);
    if (std::ranges::count(names, name) == 0) names.push_back(std::move(name));
  }
  return names;
}

std::vector<NodeIndex> unconfirmed_of(const Chain& chain) {
  std::vector<NodeIndex> nodes = chain.unconfirmed;
  for (const Version* version : chain.all_versions())
    std::ranges::copy(version->awaited_agents, std::back_inserter(nodes));
  std::ranges::sort(nodes);
  nodes.erase(std::ranges::unique(nodes).begin(), nodes.end());
  return nodes;
}

bool is_attached_duty(const Chain& chain) { return chain.leading().spec->attached; }

std::optional<Interlude> interlude_of(const Chain& chain, const Holding& holding) {
  const bool is_aborted =
      holding.is_candidate && holding.phase == Phase::draining && holding.from_us < holding.until_us;
  return chain.interlude && (is_aborted || holding.generation == chain.interlude->generation) ? chain.interlude
                                                                                              : std::nullopt;
}

bool is_ready_to_switch(const Chain& chain) {
  return (!chain.timed || chain.next().is_armed) && chain.unconfirmed.empty() && !chain.hindrance &&
         std::ranges::none_of(chain.grants, [&](const Holding& holding) {
           return chain.is_upcoming(holding) && holding.phase == Phase::installing;
         });
}

}  // namespace hollowmere
