#include "model/remnant.h"

#include <absl/container/flat_hash_set.h>
#include <ranges>

#include "base/sorted.h"
#include "model/state.h"

namespace hollowmere {
namespace {

bool contains(const auto& items, const auto& item) { return std::ranges::find(items, item) != std::ranges::end(items); }

// `remnant` has its sinks and the lost nodes. Adds what leads to those sinks, and what is missing.
void complete(const Spec& spec, Remnant& remnant, absl::FunctionRef<bool(const StageInput&)> comes) {
  const auto add = [](Messages& messages, Message message) {
    if (!contains(messages, message)) messages.push_back(message);
  };
  for (const Sink& sink : sinks_of(spec))
    contains(remnant.sinks, sink) ? add(remnant.messages, sink.from) : remnant.without.push_back(sink.node);
  Messages missed;
  for (std::size_t stage = spec.stages.size(); stage-- > 0;) {
    for (const Message input : inputs_of(spec, stage)) {
      if (contains(missed, made_by(stage))) add(missed, input);
      if (!remnant.has(made_by(stage))) continue;
      const bool is_spared = !comes({stage, input});
      add(is_spared ? missed : remnant.messages, input);
      if (is_spared) remnant.spared.push_back({stage, input});
    }
  }
  for (const Message message : missed) {
    if (is_from_source(message)) remnant.without.push_back(source_of(message));
  }
  sort_and_drop_repeats(remnant.without);
}

// A message and whoever takes it: a stage, or a sink whose number follows those of the stages.
using Edge = std::pair<Message, std::size_t>;

// Extends an edge to a path from a source to a sink, over edges that no path has passed yet where it can.
Line line_through(const Spec& spec, std::span<const Edge> edges, Edge first, absl::flat_hash_set<Edge>& passed) {
  const auto next = [&](auto test) {
    const auto rank = [&](const Edge& edge) { return std::pair(!test(edge), passed.contains(edge)); };
    return *passed.insert(std::ranges::min(edges, {}, rank)).first;
  };
  passed.insert(first);
  Line line{spec};
  Edge last = first;
  for (; last.second < spec.stages.size();
       last = next([&](const Edge& edge) { return edge.first == made_by(last.second); }))
    line.stages.push_back(last.second);
  for (; !is_from_source(first.first);
       first = next([&](const Edge& edge) { return edge.second == stage_of(first.first); }))
    line.stages.insert(line.stages.begin(), stage_of(first.first));

  const Sink sink = sinks_of(spec)[last.second - spec.stages.size()];
  Spec& own = line.spec;
  std::tie(own.source, own.bytes) = std::pair(source_of(first.first), bytes_of(spec, first.first));
  std::tie(own.sink, own.deadline_us) = std::pair(sink.node, sink.deadline_us - delay_of(spec, first.first));
  std::tie(own.sink_from, own.sink_deadline_us) = std::pair(Message::none, 0);
  if (delay_of(spec, first.first) > 0) own.release_us.reset();
  own.other_sources.clear();
  own.other_sinks.clear();
  own.stages.clear();
  for (const std::size_t index : line.stages) {
    Stage& stage = own.stages.emplace_back(spec.stages[index]);
    stage.from.clear();
    stage.min_inputs = 0;
    std::tie(stage.out_bytes, stage.state_bytes) = std::pair(bytes_of(spec, made_by(index)), 0);
  }
  return line;
}

}  // namespace

StageInput input_of(const Spec& spec, const Sink& sink) { return {spec.stages.size() + sink.node, sink.from}; }

Remnant remnant_of(const Spec& spec, std::span<const NodeIndex> lost, std::span<const StageInput> cut) {
  Messages made;
  for (const Source& source : senders_of(spec)) {
    if (!contains(lost, source.node)) made.push_back(sent_by(source.node));
  }
  const auto comes = [&](const StageInput& input) { return contains(made, input.message) && !contains(cut, input); };
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const auto inputs = std::ranges::count_if(inputs_of(spec, stage), [&](Message one) { return comes({stage, one}); });
    if (std::cmp_greater_equal(inputs, inputs_needed(spec, stage))) made.push_back(made_by(stage));
  }
  Remnant remnant{.without = {lost.begin(), lost.end()}};
  for (const Sink& sink : sinks_of(spec)) {
    if (!contains(lost, sink.node) && comes(input_of(spec, sink))) remnant.sinks.push_back(sink);
  }
  complete(spec, remnant, comes);
  return remnant;
}

Remnant remnant_of(const Plant& plant, const Spec& spec, const Grant& grant,
                   absl::FunctionRef<bool(const WalkedHop&)> is_dead) {
  const Walk hops = walk(spec, grant);
  std::vector<bool> passes(hops.size());
  absl::InlinedVector<StageInput, 16> come;
  for (const WalkedHop& hop : hops) {
    const std::size_t inputs = std::ranges::count_if(hop.after(), [&](HopIndex before) { return passes[before]; });
    passes[hop.index] =
        inputs >= (hop.is_job() ? inputs_needed(spec, hop.stage()) : hop.after().size()) && !is_dead(hop);
    for (const HopIndex before : hop.after()) {
      if (hop.is_job() && passes[before]) come.push_back({hop.stage(), hops[before].message});
    }
  }
  Remnant remnant{.without = grant.without};
  for (const Sink& sink : sinks_of(spec)) {
    if (const std::optional<HopIndex> arrival = arrival_at(plant, hops, sink); arrival && passes[*arrival])
      remnant.sinks.push_back(sink);
  }
  complete(spec, remnant, [&](const StageInput& input) { return contains(come, input); });
  return remnant;
}

std::vector<Line> lines_of(const Spec& spec) {
  std::vector<Edge> edges;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    for (const Message input : inputs_of(spec, stage)) edges.emplace_back(input, stage);
  }
  std::size_t taker = spec.stages.size();
  for (const Sink& sink : sinks_of(spec)) edges.emplace_back(sink.from, taker++);
  std::vector<Line> lines;
  absl::flat_hash_set<Edge> passed;
  for (const Edge& edge : edges) {
    if (!passed.contains(edge)) lines.push_back(line_through(spec, edges, edge, passed));
  }
  return lines;
}

std::int32_t latest_deadline_us(const Spec& spec) {
  return std::ranges::max(sinks_of(spec), {}, &Sink::deadline_us).deadline_us;
}

// A model's first calls are often slow, and one bad frame is no verdict.
Micros trial_us(const Spec& spec) {
  constexpr Micros kLeastTrial = 500 * kMillisecond;
  constexpr std::int64_t kLeastFrames = 3;
  return std::max(kLeastTrial, kLeastFrames * Cycles(spec).length_us()) + latest_deadline_us(spec);
}

Spec sooner_by(Spec spec, Micros us) {
  const auto advance = [&](std::int32_t& deadline_us) {
    if (deadline_us > 0) deadline_us = static_cast<std::int32_t>(std::max<Micros>(deadline_us - us, 1));
  };
  advance(spec.deadline_us);
  advance(spec.sink_deadline_us);
  for (Sink& sink : spec.other_sinks) advance(sink.deadline_us);
  return spec;
}

}  // namespace hollowmere
