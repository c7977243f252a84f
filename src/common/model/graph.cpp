#include "model/graph.h"

#include <algorithm>

#include "model/state.h"

namespace hollowmere {

Sources sources_of(const Spec& spec) {
  Sources sources{{spec.source, spec.bytes}};
  sources.insert(sources.end(), spec.other_sources.begin(), spec.other_sources.end());
  return sources;
}

Sinks sinks_of(const Spec& spec) {
  Sinks sinks{{spec.sink, spec.sink_from, spec.sink_deadline_us, spec.sink_deliver_at_us}};
  sinks.insert(sinks.end(), spec.other_sinks.begin(), spec.other_sinks.end());
  for (Sink& sink : sinks) {
    if (sink.from == Message::none)
      sink.from = spec.stages.empty() ? sent_by(spec.source) : made_by(spec.stages.size() - 1);
    if (sink.deadline_us == 0) sink.deadline_us = spec.deadline_us;
    if (sink.deliver_at_us == 0) sink.deliver_at_us = spec.deliver_at_us;
  }
  return sinks;
}

Ends ends_of(const Spec& spec) {
  Ends ends;
  const auto add = [&](NodeIndex node) {
    if (std::ranges::find(ends, node) == ends.end()) ends.push_back(node);
  };
  add(spec.source);
  for (const Source& source : spec.other_sources) add(source.node);
  add(spec.sink);
  for (const Sink& sink : spec.other_sinks) add(sink.node);
  return ends;
}

Messages frame_inputs_of(const Spec& spec, std::size_t stage) {
  const std::vector<Message>& stated = spec.stages[stage].from;
  if (!stated.empty()) return {stated.begin(), stated.end()};
  if (stage > 0) return {made_by(stage - 1)};
  Messages inputs;
  for (const Source& source : sources_of(spec)) inputs.push_back(sent_by(source.node));
  return inputs;
}

Messages inputs_of(const Spec& spec, std::size_t stage) {
  Messages inputs = frame_inputs_of(spec, stage);
  if (spec.stages[stage].state_bytes > 0) inputs.push_back(sent_by(keeper_of(spec, stage).node));
  return inputs;
}

// The limit on a graph's paths bounds the work.
bool leads_to(const Spec& spec, Message from, Message to) {
  const auto is_on_the_way = [&](Message input) { return leads_to(spec, from, input); };
  return from == to || (!is_from_source(to) && std::ranges::any_of(frame_inputs_of(spec, stage_of(to)), is_on_the_way));
}

std::size_t inputs_needed(const Spec& spec, std::size_t stage) {
  const std::size_t stated = spec.stages[stage].min_inputs;
  return stated > 0 ? stated : inputs_of(spec, stage).size();
}

bool has_message(const Spec& spec, Message message) {
  if (!is_from_source(message)) return message != Message::none && stage_of(message) < spec.stages.size();
  return source_of(message) == spec.source ||
         std::ranges::count(spec.other_sources, source_of(message), &Source::node) > 0 ||
         is_state_return(spec, message);
}

std::int32_t program_bytes_of(const Spec& spec, Message message) {
  if (!is_from_source(message)) return spec.stages[stage_of(message)].out_bytes;
  const auto other = std::ranges::find(spec.other_sources, source_of(message), &Source::node);
  if (other != spec.other_sources.end()) return other->bytes;
  return source_of(message) != spec.source && is_state_return(spec, message) ? 0 : spec.bytes;
}

std::int32_t bytes_of(const Spec& spec, Message message) {
  return program_bytes_of(spec, message) + (has_state(spec) ? state_bytes_in(spec, message) : 0);
}

bool has_graph_form(const Spec& spec) {
  return !is_line(spec) || spec.sink_from != Message::none || spec.sink_deadline_us != 0 ||
         std::ranges::any_of(spec.stages,
                             [](const Stage& stage) { return !stage.name.empty() || !stage.from.empty(); });
}

bool is_line(const Spec& spec) {
  if (!spec.other_sources.empty() || !spec.other_sinks.empty() || spec.stages.size() > kMaxStages) return false;
  Message last = sent_by(spec.source);
  for (std::size_t index = 0; index < spec.stages.size(); last = made_by(index++)) {
    const Stage& stage = spec.stages[index];
    if (stage.min_inputs > 0 || stage.state_bytes > 0 || std::ranges::count(stage.from, last) < std::ssize(stage.from))
      return false;
  }
  return (spec.sink_from == Message::none || spec.sink_from == last) &&
         (spec.sink_deadline_us == 0 || spec.sink_deadline_us == spec.deadline_us);
}

}  // namespace hollowmere
