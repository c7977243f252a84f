#include "converter/frozen/model/chain.h"

#include <algorithm>
#include <array>

#include "converter/frozen/model/graph.h"

namespace frozen {
namespace {

constexpr std::array<std::string_view, 5> kStateNames{"admitted", "running", "displaced", "revoked", "retired"};

}  // namespace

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

std::vector<GrantPtr> grants_of(const Chain& chain) {
  std::vector<GrantPtr> grants;
  grants.reserve(chain.grants.size());
  for (const Holding& holding : chain.grants) grants.push_back(holding.grant);
  return grants;
}

}  // namespace frozen
