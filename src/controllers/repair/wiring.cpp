#include "repair/wiring.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>

#include "analysis/proof.h"
#include "base/sorted.h"
#include "model/state.h"

namespace hollowmere::repair {
namespace {

// Of binding one chain's stages, in pairs of a stage and a node that are looked at.
constexpr std::size_t kMostEffort = 200'000;

}  // namespace

// Of one message.
struct Wiring::Spread {
  absl::flat_hash_set<NodeIndex> makers;
  absl::flat_hash_set<NodeIndex> fabrics;
};

Wiring::Wiring(const Plant& plant, std::span<const PartIndex> silent)
    : plant_(plant), silent_(silent), fabric_of_(plant.nodes().size(), kNone) {
  const auto is_new_switch = [&](NodeIndex node) {
    return plant.nodes()[node].kind == NodeKind::network_switch && fabric_of_[node] == kNone;
  };
  for (NodeIndex start = 0; start < plant.nodes().size(); ++start) {
    if (!is_open(node_part(start))) continue;
    const auto has_cable = [&](const Plant::Port& port) { return is_open(port); };
    if (plant.nodes()[start].kind == NodeKind::edge && std::ranges::any_of(plant.ports(start), has_cable))
      edges_.push_back(start);
    if (!is_new_switch(start)) continue;
    fabric_of_[start] = start;
    for (std::vector<NodeIndex> reached{start}; !reached.empty();) {
      const NodeIndex node = reached.back();
      reached.pop_back();
      for (const Plant::Port& port : plant.ports(node)) {
        if (!is_new_switch(port.to) || !is_open(port)) continue;
        fabric_of_[port.to] = start;
        reached.push_back(port.to);
      }
    }
  }
  const auto differ = [&](NodeIndex one, NodeIndex other) { return wiring_of(one) != wiring_of(other); };
  has_choices_ = std::ranges::adjacent_find(edges_, differ) != edges_.end();
}

// The fabrics that it is joined to. A node with a cable to anything but a switch is like no other.
std::vector<NodeIndex> Wiring::wiring_of(NodeIndex edge) const {
  std::vector<NodeIndex> joined;
  for (const Plant::Port& port : plant_.ports(edge)) {
    if (is_open(port)) joined.push_back(fabric_of_[port.to] != kNone ? fabric_of_[port.to] : edge);
  }
  sort_and_drop_repeats(joined);
  return joined;
}

std::vector<std::vector<NodeIndex>> Wiring::choices_for(const Stage& stage) const {
  absl::btree_map<std::vector<NodeIndex>, std::vector<NodeIndex>> alike;
  for (const NodeIndex node : edges_) {
    if (analysis::may_run(plant_, stage, node)) alike[wiring_of(node)].push_back(node);
  }
  std::vector<std::vector<NodeIndex>> choices;
  for (auto& [wiring, nodes] : alike) choices.push_back(std::move(nodes));
  return choices;
}

Wiring::Found Wiring::bind_stages(const Spec& spec, std::span<const NodeIndex> without,
                                  absl::FunctionRef<bool(const Remnant&)> is_enough,
                                  absl::FunctionRef<bool(const Spec&, const Remnant&)> take) const {
  Spec bound = spec;
  std::size_t effort = 0;
  const auto bind_from = [&](const auto& self, std::size_t stage) -> Found {
    effort += (spec.stages.size() + 1) * edges_.size();
    const Remnant most = most_of(bound, without);
    if (!is_enough(most)) return Found::none;
    while (stage < spec.stages.size() && (!has_choices_ || !most.has(made_by(stage)))) ++stage;
    if (stage == spec.stages.size()) return take(bound, most) ? Found::one : Found::none;
    for (std::vector<NodeIndex>& nodes : choices_for(spec.stages[stage])) {
      if (effort > kMostEffort) return Found::gave_up;
      bound.stages[stage].on = std::move(nodes);
      if (const Found found = self(self, stage + 1); found != Found::none) return found;
    }
    bound.stages[stage].on = spec.stages[stage].on;
    return Found::none;
  };
  return bind_from(bind_from, 0);
}

bool Wiring::is_open(PartIndex part) const { return !std::ranges::binary_search(silent_, part); }

bool Wiring::is_open(const Plant::Port& port) const {
  return is_open(link_part(port.link)) && is_open(node_part(port.to));
}

void Wiring::send_from(NodeIndex node, Spread& spread) const {
  spread.makers.insert(node);
  for (const Plant::Port& port : plant_.ports(node)) {
    if (fabric_of_[port.to] != kNone && is_open(port)) spread.fabrics.insert(fabric_of_[port.to]);
  }
}

bool Wiring::arrives(const Spread& spread, NodeIndex node) const {
  // A device gets even its own message only from a switch.
  if (plant_.nodes()[node].kind == NodeKind::edge && spread.makers.contains(node)) return true;
  return std::ranges::any_of(plant_.ports(node), [&](const Plant::Port& port) {
    return (spread.fabrics.contains(fabric_of_[port.to]) || spread.makers.contains(port.to)) && is_open(port);
  });
}

// Where a device's programs can run: on itself, or on those of its hosts that it still reaches.
std::vector<NodeIndex> Wiring::agents_of(NodeIndex device) const {
  if (!is_open(node_part(device))) return {};
  if (!plant_.is_hosted(device)) return {device};
  Spread spread;
  send_from(device, spread);
  std::vector<NodeIndex> hosts = plant_.nodes()[device].hosts;
  std::erase_if(hosts, [&](NodeIndex host) { return !is_open(node_part(host)) || !arrives(spread, host); });
  return hosts;
}

Remnant Wiring::most_of(const Spec& spec, std::span<const NodeIndex> without) const {
  std::vector<NodeIndex> lost;
  std::ranges::copy_if(ends_of(spec), std::back_inserter(lost),
                       [&](NodeIndex end) { return agents_of(end).empty() || std::ranges::count(without, end) > 0; });
  absl::flat_hash_map<Message, Spread> spreads;
  for (const Source& source : senders_of(spec)) {
    if (std::ranges::count(lost, source.node) > 0) continue;
    for (const NodeIndex sender : agents_of(source.node)) send_from(sender, spreads[sent_by(source.node)]);
  }
  std::vector<StageInput> cut;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const Messages inputs = inputs_of(spec, stage);
    Messages missing = inputs;
    for (const NodeIndex node : edges_) {
      if (!analysis::may_run(plant_, spec.stages[stage], node)) continue;
      const auto comes = [&](Message input) { return arrives(spreads[input], node); };
      if (std::cmp_less(std::ranges::count_if(inputs, comes), inputs_needed(spec, stage))) continue;
      missing.erase(std::remove_if(missing.begin(), missing.end(), comes), missing.end());
      send_from(node, spreads[made_by(stage)]);
    }
    for (const Message input : missing) cut.push_back({stage, input});
  }
  for (const Sink& sink : sinks_of(spec)) {
    const auto gets_it = [&](NodeIndex node) { return arrives(spreads[sink.from], node); };
    if (std::ranges::none_of(agents_of(sink.node), gets_it)) cut.push_back(input_of(spec, sink));
  }
  return remnant_of(spec, lost, cut);
}

}  // namespace hollowmere::repair
