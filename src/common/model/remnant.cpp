#include "model/remnant.h"

#include <absl/container/flat_hash_set.h>
#include <ranges>

namespace hollowmere {
namespace {

bool contains(const auto& items, const auto& item) { return std::ranges::find(items, item) != std::ranges::end(items); }

// The messages on which the sinks depend, of those that pass the test.
template <class Test>
Messages upstream_of(const Spec& spec, const Sinks& sinks, Test test) {
  Messages messages;
  const auto add = [&](Message message) {
    if (!contains(messages, message) && test(message)) messages.push_back(message);
  };
  for (const Sink& sink : sinks) add(sink.from);
  for (std::size_t stage = spec.stages.size(); stage-- > 0;) {
    if (contains(messages, made_by(stage))) std::ranges::for_each(inputs_of(spec, stage), add);
  }
  return messages;
}

// `remnant` has its sinks, its messages and the lost nodes.
void list_the_missing(const Spec& spec, Remnant& remnant) {
  for (const Sink& sink : sinks_of(spec)) {
    if (!contains(remnant.sinks, sink)) remnant.without.push_back(sink.node);
  }
  for (const Message wanted : upstream_of(spec, remnant.sinks, [](Message /*any*/) { return true; })) {
    if (is_from_source(wanted) && !remnant.has(wanted)) remnant.without.push_back(source_of(wanted));
  }
  std::ranges::sort(remnant.without);
  remnant.without.erase(std::unique(remnant.without.begin(), remnant.without.end()), remnant.without.end());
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
  std::tie(own.sink, own.deadline_us) = std::pair(sink.node, sink.deadline_us);
  std::tie(own.sink_from, own.sink_deadline_us) = std::pair(Message::none, 0);
  own.other_sources.clear();
  own.other_sinks.clear();
  own.stages.clear();
  for (const std::size_t index : line.stages) {
    Stage& stage = own.stages.emplace_back(spec.stages[index]);
    stage.from.clear();
    stage.min_inputs = 0;
  }
  return line;
}

}  // namespace

Remnant remnant_of(const Spec& spec, std::span<const NodeIndex> lost) {
  Messages made;
  for (const Source& source : sources_of(spec)) {
    if (!contains(lost, source.node)) made.push_back(sent_by(source.node));
  }
  const auto is_made = [&](Message message) { return contains(made, message); };
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    if (std::cmp_greater_equal(std::ranges::count_if(inputs_of(spec, stage), is_made), inputs_needed(spec, stage)))
      made.push_back(made_by(stage));
  }
  Remnant remnant{.without = {lost.begin(), lost.end()}};
  for (const Sink& sink : sinks_of(spec)) {
    if (!contains(lost, sink.node) && is_made(sink.from)) remnant.sinks.push_back(sink);
  }
  remnant.messages = upstream_of(spec, remnant.sinks, is_made);
  list_the_missing(spec, remnant);
  return remnant;
}

Remnant remnant_of(const Plant& plant, const Spec& spec, const Grant& grant,
                   absl::FunctionRef<bool(PartIndex)> is_dead) {
  const Walk hops = walk(spec, grant);
  std::vector<bool> passes(hops.size());
  for (const WalkedHop& hop : hops) {
    const std::size_t inputs = std::ranges::count_if(hop.after(), [&](HopIndex before) { return passes[before]; });
    passes[hop.index] = inputs >= (hop.is_job() ? inputs_needed(spec, hop.stage()) : hop.after().size()) &&
                        !is_dead(part_of(hop.resource)) && !is_dead(node_part(plant.from(hop.resource))) &&
                        !is_dead(node_part(plant.to(hop.resource)));
  }
  Remnant remnant{.without = grant.without};
  std::vector<bool> serves(hops.size());
  for (const Sink& sink : sinks_of(spec)) {
    const std::optional<HopIndex> arrival = arrival_at(plant, hops, sink);
    if (!arrival || !passes[*arrival]) continue;
    remnant.sinks.push_back(sink);
    serves[*arrival] = true;
  }
  for (const WalkedHop& hop : std::views::reverse(hops)) {
    if (!serves[hop.index]) continue;
    if (!remnant.has(hop.message)) remnant.messages.push_back(hop.message);
    for (const HopIndex before : hop.after()) serves[before] = passes[before];
  }
  list_the_missing(spec, remnant);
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
