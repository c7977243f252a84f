#include "converter/frozen/analysis/survival.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>

#include "converter/frozen/analysis/proof.h"
#include "converter/frozen/model/graph.h"
#include "converter/frozen/model/protection.h"

namespace frozen::analysis {
namespace {

using Nodes = absl::flat_hash_set<NodeIndex>;

bool avoids(const Plant::Port& port, PartIndex part) {
  return link_part(port.link) != part && node_part(port.to) != part;
}

// Only switches forward.
Nodes reached_from(const Plant& plant, const Nodes& senders, PartIndex without) {
  Nodes reached;
  for (std::vector<NodeIndex> queue(senders.begin(), senders.end()); !queue.empty();) {
    const NodeIndex node = queue.back();
    queue.pop_back();
    for (const Plant::Port& port : plant.ports(node)) {
      if (avoids(port, without) && reached.insert(port.to).second &&
          plant.nodes()[port.to].kind == NodeKind::network_switch) {
        queue.push_back(port.to);
      }
    }
  }
  return reached;
}

}  // namespace

bool has_way_around(const Plant& plant, const Spec& spec, PartIndex part) {
  for (const NodeIndex end : ends_of(spec)) {
    const auto is_open = [&](const Plant::Port& port) { return avoids(port, part); };
    if (part == node_part(end) || std::ranges::none_of(plant.ports(end), is_open)) return false;
  }
  // Where each message can be made, or be brought to.
  absl::flat_hash_map<Message, Nodes> places;
  const auto spread = [&](Message message, Nodes senders) {
    places[message] = reached_from(plant, senders, part);
    if (!is_from_source(message)) places[message].merge(senders);
  };
  for (const Source& source : sources_of(spec)) spread(sent_by(source.node), {source.node});
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const Messages inputs = inputs_of(spec, stage);
    Nodes hosts = places[inputs.front()];
    absl::erase_if(hosts, [&](NodeIndex index) {
      return !may_run(plant, spec.stages[stage], index) ||
             !std::ranges::all_of(inputs, [&](Message input) { return places[input].contains(index); });
    });
    spread(made_by(stage), std::move(hosts));
  }
  return std::ranges::all_of(sinks_of(spec), [&](const Sink& sink) { return places[sink.from].contains(sink.node); });
}

}  // namespace frozen::analysis
