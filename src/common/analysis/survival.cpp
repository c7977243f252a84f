#include "analysis/survival.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <deque>

#include "analysis/proof.h"
#include "model/graph.h"
#include "model/protection.h"
#include "model/state.h"
#include "model/trees.h"
#include "model/zones.h"

namespace hollowmere::analysis {
namespace {

using Nodes = absl::flat_hash_set<NodeIndex>;

bool avoids(const Plant& plant, const Plant::Port& port, PartIndex part) {
  return link_part(port.link) != part && !plant.goes_with(port.to, part);
}

// Only switches forward, and a passive one only along the trees on which a frame can get there.
Nodes reached_from(const Plant& plant, const Nodes& senders, PartIndex without) {
  struct Arrivals {
    TreeSet trees;
    bool is_queued = false;
  };
  absl::flat_hash_map<NodeIndex, Arrivals> at_passive;
  Nodes reached;
  for (std::deque<NodeIndex> queue(senders.begin(), senders.end()); !queue.empty(); queue.pop_front()) {
    const NodeIndex node = queue.front();
    TreeSet here = ~TreeSet();
    if (plant.is_passive(node)) {
      here = at_passive[node].trees;
      at_passive[node].is_queued = false;
    }
    for (const Plant::Port& port : plant.ports(node)) {
      if (plant.is_hosted(port.to)) continue;  // only its host is ever asked for
      const TreeSet trees = plant.is_paced(port.out) ? here & plant.trees().of(port.link) : here;
      if (trees.none() || !avoids(plant, port, without)) continue;
      if (plant.is_passive(port.to)) {
        Arrivals& known = at_passive[port.to];
        if ((trees & ~known.trees).any() && !std::exchange(known.is_queued, true)) queue.push_back(port.to);
        known.trees |= trees;
      } else if (reached.insert(port.to).second && plant.nodes()[port.to].kind == NodeKind::network_switch) {
        queue.push_back(port.to);
      }
    }
  }
  return reached;
}

}  // namespace

bool has_way_around(const Plant& plant, const Spec& spec, PartIndex part, std::span<const Stretch> stretches) {
  if (is_on_a_stretch(plant, stretches, part) || (is_zone_part(part) && holds_an_end(plant, spec, part))) return false;
  for (const NodeIndex end : ends_of(spec)) {
    if (plant.is_hosted(end) && std::ranges::count(stretches, end, &Stretch::device) == 0) return false;
    const auto is_open = [&](const Plant::Port& port) { return avoids(plant, port, part); };
    if (part == node_part(end) || std::ranges::none_of(plant.ports(end), is_open)) return false;
  }
  // Where each message can be made, or be brought to.
  absl::flat_hash_map<Message, Nodes> places;
  const auto spread = [&](Message message, Nodes senders) {
    places[message] = reached_from(plant, senders, part);
    if (!is_from_source(message)) places[message].merge(senders);
  };
  for (const Source& source : senders_of(spec)) {
    const NodeIndex sender = host_of(stretches, source.node, true);
    spread(sent_by(source.node), {sender});
    if (sender != source.node) places[sent_by(source.node)].insert(sender);
  }
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    const Messages inputs = inputs_of(spec, stage);
    Nodes hosts = places[inputs.front()];
    absl::erase_if(hosts, [&](NodeIndex index) {
      return !may_run(plant, spec.stages[stage], index) ||
             !std::ranges::all_of(inputs, [&](Message input) { return places[input].contains(index); });
    });
    spread(made_by(stage), std::move(hosts));
  }
  return std::ranges::all_of(sinks_of(spec), [&](const Sink& sink) {
    return places[sink.from].contains(host_of(stretches, sink.node, false));
  });
}

std::vector<PartIndex> unsurvived_parts(const Plant& plant, const Chain& chain) {
  if (chain.spec->protection == Protection::none) return {};
  std::vector<Grant> present;
  for (const Holding& holding : chain.grants) {
    if (holding.phase != Phase::draining && *holding.spec == *chain.spec)
      present.emplace_back(*holding.grant).unavoidable.clear();
  }
  std::vector<const Grant*> grants;
  grants.reserve(present.size());
  for (const Grant& grant : present) grants.push_back(&grant);
  // While a graph takes an end back, it is judged for the ends that it has so far. While a new spec waits, the
  // status names those that the old one lacks.
  const Candidate* next = chain.immediate();
  const std::vector<NodeIndex>& without = next != nullptr && next->version ? next->version->without : chain.without;
  std::ranges::stable_partition(grants, [&](const Grant* grant) { return grant->without == without; });
  std::vector<PartIndex> parts = exposure_of(plant, *chain.spec, grants).missing;
  std::erase_if(parts, [&](PartIndex part) {
    // While a device gets another stretch, it may still be on the old one.
    const auto has_none = [&](const Grant* grant) {
      return !has_way_around(plant, *chain.spec, part, stretches_of(plant, *grant));
    };
    return !is_named_by(chain.spec->protection, plant, part) ||
           std::ranges::any_of(std::span(grants).first(plant.has_segments() ? grants.size() : 1), has_none);
  });
  return parts;
}

}  // namespace hollowmere::analysis
