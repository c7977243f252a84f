#include "model/state.h"

#include <algorithm>

#include "base/check.h"

namespace hollowmere {

bool has_state(const Spec& spec) { return std::ranges::any_of(spec.stages, &Stage::state_bytes); }

std::uint64_t identity_by_position(const Spec& spec, std::size_t stage) {
  const std::string& program = spec.stages[stage].program;
  const auto is_alike = [&](const Stage& one) { return one.state_bytes > 0 && one.program == program; };
  return key_of_name(program) + std::ranges::count_if(std::span(spec.stages).first(stage), is_alike);
}

std::int64_t claim_of(std::span<const StateClaim> claims, NodeIndex sink) {
  const auto found = std::ranges::find(claims, sink, &StateClaim::sink);
  return found == claims.end() ? 0 : found->number;
}

Micros keeps_since_us(std::span<const StateWitness> witnesses, NodeIndex sink) {
  Micros since_us = kNever;
  for (const StateWitness& witness : witnesses) {
    if (witness.sink == sink) since_us = std::min(since_us, witness.since_us);
  }
  return since_us;
}

Sink keeper_of(const Spec& spec, std::size_t stage) {
  const Sinks sinks = sinks_of(spec);
  const auto* keeper =
      std::ranges::find_if(sinks, [&](const Sink& sink) { return leads_to(spec, made_by(stage), sink.from); });
  CHECK(keeper != sinks.end());
  return *keeper;
}

Sources senders_of(const Spec& spec) {
  Sources senders = sources_of(spec);
  for (const Sink& sink : has_state(spec) ? sinks_of(spec) : Sinks()) {
    if (const std::int32_t bytes = state_bytes_in(spec, sent_by(sink.node))) senders.push_back({sink.node, bytes});
  }
  return senders;
}

bool is_state_return(const Spec& spec, Message message) {
  return is_from_source(message) && !states_in(spec, message).empty();
}

absl::InlinedVector<std::size_t, 2> states_in(const Spec& spec, Message message) {
  absl::InlinedVector<std::size_t, 2> stages;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    if (spec.stages[stage].state_bytes == 0) continue;
    if (is_from_source(message) ? keeper_of(spec, stage).node == source_of(message)
                                : leads_to(spec, made_by(stage), message))
      stages.push_back(stage);
  }
  return stages;
}

std::int32_t state_bytes_in(const Spec& spec, Message message) {
  std::int32_t bytes = 0;
  for (const std::size_t stage : states_in(spec, message)) bytes += spec.stages[stage].state_bytes + kStateHeadBytes;
  return bytes;
}

std::int32_t delay_of(const Spec& spec, Message message) {
  if (!is_state_return(spec, message)) return 0;
  return std::max(0, keeper_of(spec, states_in(spec, message).front()).deadline_us - spec.period_us);
}

}  // namespace hollowmere
