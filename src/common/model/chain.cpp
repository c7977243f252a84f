#include "model/chain.h"

#include <algorithm>
#include <array>

#include "model/graph.h"

namespace hollowmere {
namespace {

constexpr std::array<std::string_view, 5> kStateNames{"admitted", "running", "displaced", "revoked", "retired"};

}  // namespace

std::string_view name_of(Purpose purpose) {
  constexpr std::array<std::string_view, 6> kNames{"", "make_room", "rebalance", "merge", "heal", "yield"};
  return kNames.at(static_cast<std::size_t>(purpose));
}

absl::InlinedVector<Duty, 1> duties_of(const Duty& duty) {
  if (duty.sinks.empty()) return {duty};
  absl::InlinedVector<Duty, 1> duties;
  for (const Sink& sink : duty.sinks) {
    const auto index = static_cast<std::uint8_t>(duties.size());
    duties.push_back(
        {duty.generation, sink.node, duty.period_us, sink.deadline_us, duty.from_us, duty.rate, {}, index});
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

std::vector<GrantPtr> grants_of(const Chain& chain) {
  std::vector<GrantPtr> grants;
  grants.reserve(chain.grants.size());
  for (const Holding& holding : chain.grants) grants.push_back(holding.grant);
  return grants;
}

bool is_attached_duty(const Chain& chain) {
  const auto holding = std::ranges::find(chain.grants, chain.duty->generation, &Holding::generation);
  return holding != chain.grants.end() ? holding->spec->attached : chain.spec->attached;
}

bool is_ready_to_switch(const Chain& chain) {
  return !chain.hindrance && std::ranges::none_of(chain.grants, [&](const Holding& holding) {
    return chain.is_upcoming(holding) && holding.phase == Phase::installing;
  });
}

}  // namespace hollowmere
