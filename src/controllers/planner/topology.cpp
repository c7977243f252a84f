#include "planner/topology.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <map>
#include <optional>
#include <queue>
#include <tuple>
#include <utility>

#include "model/spec.h"

namespace hollowmere::planner {
namespace {

constexpr std::size_t kSmallestDistrict = 24;
constexpr std::size_t kLargestDistrict = 64;
constexpr std::uint32_t kFarthest = Topology::kNoWay - 1;

// The nodes in an order that keeps neighbours together: depth first over the switches, each followed by its edge nodes.
template <class Visit>
void visit_neighbourhoods(const Plant& plant, Visit visit) {
  std::vector<bool> seen(plant.nodes().size());
  std::vector<NodeIndex> edges;
  for (const NodeKind kind : {NodeKind::network_switch, NodeKind::edge}) {
    for (NodeIndex root = 0; root < plant.nodes().size(); ++root) {
      if (plant.nodes()[root].kind != kind) continue;
      for (std::vector<NodeIndex> stack{root}; !stack.empty();) {
        const NodeIndex node = stack.back();
        stack.pop_back();
        if (seen[node]) continue;
        seen[node] = true;
        edges.assign(kind == NodeKind::edge ? 1 : 0, node);
        for (const Plant::Port& port : plant.ports(node)) {
          if (seen[port.to]) continue;
          if (plant.nodes()[port.to].kind == NodeKind::network_switch) stack.push_back(port.to);
          if (plant.nodes()[port.to].kind != NodeKind::edge) continue;
          seen[port.to] = true;
          edges.push_back(port.to);
        }
        visit(edges);
      }
    }
  }
}

// A profile that no link's is milder than. Different tables are not compared.
JitterIndex mildest_jitter(const Plant& plant) {
  std::optional<JitterIndex> mildest;
  for (const Link& link : plant.links()) {
    if (link.removed) continue;
    if (!mildest) mildest = link.jitter;
    if (mildest == link.jitter) continue;
    const double p99_us = plant.jitter(link.jitter).exponential_p99_us;
    const double least_us = plant.jitter(*mildest).exponential_p99_us;
    if (p99_us == 0 || least_us == 0) return kNoJitter;
    if (p99_us < least_us) mildest = link.jitter;
  }
  return mildest.value_or(kNoJitter);
}

}  // namespace

Topology::Topology(PlantPtr plant)
    : plant_(std::move(plant)),
      resource_numbers_(plant_->resource_bound()),
      numbers_(plant_->nodes().size(), kNoSwitch) {
  std::uint32_t switches = 0;
  for (NodeIndex node = 0; node < numbers_.size(); ++node) {
    if (plant_->nodes()[node].kind == NodeKind::network_switch) numbers_[node] = switches++;
    if (plant_->nodes()[node].kind == NodeKind::edge) resource_numbers_[node_resource(node)] = edge_count_++;
  }
  neighbours_.resize(switches);
  find_transits();
  find_kinds();
  find_districts();
  find_exits();
  sort_exits();
  number_resources();
  find_approaches();
}

Topology::Arc Topology::arc(NodeIndex to, ResourceIndex resource) const {
  return {to,
          is_switch(to) ? numbers_[to] : resource_numbers_[node_resource(to)],
          resource,
          resource_numbers_[resource],
          plant_->capacity(resource),
          transit_after_[resource]};
}

void Topology::find_transits() {
  const Timing& timing = plant_->timing();
  absl::flat_hash_map<std::pair<JitterIndex, Micros>, TransitId> known;
  const auto intern = [&](JitterIndex jitter, Micros delay_us) {
    const auto [entry, fresh] = known.try_emplace({jitter, delay_us}, transits_.size());
    if (fresh) {
      const Transit& transit = transits_.emplace_back(plant_->jitter(jitter), delay_us, timing.slot_us);
      transit_distances_.push_back(std::min<Slots>(1 + transit.least() + transit.spread(kMaxMiss), 20'000));
    }
    return entry->second;
  };
  transit_after_.resize(plant_->resource_bound());
  for (NodeIndex node = 0; node < plant_->nodes().size(); ++node) {
    transit_after_[node_resource(node)] = intern(plant_->nodes()[node].jitter, 0);
  }
  double distance = 0;
  double fixed = 0;
  double from_edges = 0;
  std::size_t edge_links = 0;
  for (LinkIndex index = 0; index < plant_->links().size(); ++index) {
    const Link& link = plant_->links()[index];
    const TransitId id = intern(link.jitter, Micros{link.delay_us} + timing.clock_error_us);
    transit_after_[link_resource(index, false)] = transit_after_[link_resource(index, true)] = id;
    // The time of a segment is its first leg's. All that varies after that is the sender's stall.
    for (const ResourceIndex way : {link_resource(index, false), link_resource(index, true)}) {
      const Node& sender = plant_->nodes()[plant_->from(way)];
      if (plant_->is_paced(way)) transit_after_[way] = intern(sender.stall.value_or(sender.jitter), 0);
    }
    distance += transit_distances_[id];
    if (plant_->nodes()[link.a].kind == NodeKind::edge || plant_->nodes()[link.b].kind == NodeKind::edge) {
      from_edges += transit_distances_[id];
      ++edge_links;
    }
    const auto unavoidable = static_cast<float>(1 + transits_[id].least() + transits_[id].usual_loss());
    unavoidable_share_ = std::min(unavoidable_share_, unavoidable / static_cast<float>(transit_distances_[id]));
    fixed += static_cast<double>(std::min<Slots>(1 + transits_[id].least(), transit_distances_[id]));
  }
  if (plant_->links().empty()) return;
  const std::int32_t least_delay_us = std::ranges::min_element(plant_->links(), {}, &Link::delay_us)->delay_us;
  mildest_link_ = intern(mildest_jitter(*plant_), Micros{least_delay_us} + timing.clock_error_us);
  // A link of a segment need not take a whole slot.
  if (plant_->has_segments()) std::tie(mildest_link_, unavoidable_share_) = std::pair(intern(kNoJitter, 0), 0.0F);
  link_distance_ = static_cast<float>(distance / static_cast<double>(plant_->links().size()));
  if (edge_links > 0) edge_link_distance_ = static_cast<float>(from_edges / static_cast<double>(edge_links));
  guard_share_ = static_cast<float>(1 - fixed / distance);
}

void Topology::find_kinds() {
  absl::flat_hash_map<std::pair<const Jitter*, Slots>, std::uint32_t> known;
  for (TransitId id = 0; id < transits_.size(); ++id) {
    const Transit& transit = transits_[id];
    const auto [entry, fresh] = known.try_emplace({&transit.jitter(), transit.least()}, kinds_.size());
    if (fresh) kinds_.push_back({id, id});
    Kind& kind = kinds_[kind_of_.emplace_back(entry->second)];
    if (transit.delay_us() < transits_[kind.mildest].delay_us()) kind.mildest = id;
    if (transit.delay_us() > transits_[kind.harshest].delay_us()) kind.harshest = id;
  }
  for (TransitId id = 0; id < transits_.size(); ++id) transit_distances_[id] = transit_distances_[harshest_like(id)];
}

void Topology::find_districts() {
  struct Growing {
    std::uint32_t district = 0;
    std::size_t size = kLargestDistrict;
    std::size_t last_visit = 0;
    NodeIndex sample = 0;
  };
  std::map<std::vector<std::string>, Growing> by_labels;
  std::size_t visit = 0;
  districts_.resize(plant_->nodes().size());
  visit_neighbourhoods(*plant_, [&](const std::vector<NodeIndex>& edges) {
    ++visit;
    for (const NodeIndex edge : edges) {
      std::vector<std::string> labels = plant_->nodes()[edge].labels;
      std::ranges::sort(labels);
      Growing& growing = by_labels.try_emplace(std::move(labels), Growing{.sample = edge}).first->second;
      if (growing.size >= (growing.last_visit == visit ? kLargestDistrict : kSmallestDistrict)) {
        growing = {static_cast<std::uint32_t>(samples_.size()), 0, visit, growing.sample};
        samples_.push_back(growing.sample);
        members_.emplace_back();
      }
      districts_[edge] = growing.district;
      members_[growing.district].push_back(edge);
      ++growing.size;
      growing.last_visit = visit;
    }
  });
}

// A spur is a switch that shortens no way between others and leads to no edge node, such as a cell's.
bool Topology::is_spur(NodeIndex node) const {
  constexpr std::size_t kMostUplinks = 4;
  const std::vector<Reach>& uplinks = neighbours_[numbers_[node]];
  if (!exits_[node].bays.empty() || uplinks.size() > kMostUplinks) return false;
  return std::ranges::all_of(uplinks, [&](Reach one) {
    const std::vector<Reach>& beyond = neighbours_[one.first];
    return std::ranges::all_of(uplinks, [&](Reach other) {
      return one.first >= other.first || std::ranges::find(beyond, other.first, &Reach::first) != beyond.end();
    });
  });
}

void Topology::find_exits() {
  exits_.resize(plant_->nodes().size());
  absl::flat_hash_map<std::tuple<std::uint32_t, std::int32_t, TransitId, TransitId>, std::size_t> bay_of_kind;
  for (NodeIndex node = 0; node < exits_.size(); ++node) {
    Exits& exits = exits_[node];
    bay_of_kind.clear();
    for (const Plant::Port& port : plant_->ports(node)) {
      const Arc out = arc(port.to, port.out);
      if (is_switch(port.to)) {
        exits.switches.push_back(out);
        if (is_switch(node))
          neighbours_[numbers_[node]].emplace_back(numbers_[port.to], transit_distances_[out.transit]);
      } else if (plant_->nodes()[port.to].kind == NodeKind::edge) {
        const std::tuple kind(districts_[port.to], out.capacity, kind_of_[out.transit],
                              transit_after_[node_resource(port.to)]);
        const auto [entry, fresh] = bay_of_kind.try_emplace(kind, exits.bays.size());
        if (fresh) exits.bays.push_back({districts_[port.to], transit_after_[node_resource(port.to)], {}});
        exits.bays[entry->second].arcs.push_back(out);
      }
    }
  }
}

// Gives the entrances. This is Tarjan's search for articulation points.
std::vector<NodeIndex> Topology::find_pockets() const {
  struct Open {
    NodeIndex node;
    std::size_t rank;    // in the order of the search
    std::size_t lowest;  // the least rank to which it or a switch below it is linked
    bool has_edges;      // it or a switch below it
    std::size_t next_arc = 0;
  };
  constexpr std::size_t kUnseen = SIZE_MAX;
  std::vector<NodeIndex> entrances(exits_.size(), kNoSwitch);
  std::vector<std::size_t> ranks(exits_.size(), kUnseen);
  std::vector<NodeIndex> order;
  std::vector<Open> stack;
  const auto enter = [&](NodeIndex node) {
    stack.push_back({node, order.size(), order.size(), !exits_[node].bays.empty()});
    ranks[node] = order.size();
    order.push_back(node);
  };
  for (NodeIndex root = 0; root < exits_.size(); ++root) {
    if (is_switch(root) && ranks[root] == kUnseen && !exits_[root].bays.empty()) enter(root);
    while (!stack.empty()) {
      if (Open& top = stack.back(); top.next_arc < exits_[top.node].switches.size()) {
        const NodeIndex to = exits_[top.node].switches[top.next_arc++].to;
        top.lowest = std::min(top.lowest, ranks[to]);
        if (ranks[to] == kUnseen) enter(to);
        continue;
      }
      const Open done = stack.back();
      stack.pop_back();
      if (stack.empty()) break;
      Open& parent = stack.back();
      parent.lowest = std::min(parent.lowest, done.lowest);
      parent.has_edges |= done.has_edges;
      if (done.has_edges || done.lowest < parent.rank) continue;
      // What is in a pocket needs its rank no longer, so each switch is taken off once.
      for (; order.size() > done.rank; order.pop_back()) entrances[order.back()] = parent.node;
    }
  }
  return entrances;
}

void Topology::sort_exits() {
  entrances_ = find_pockets();
  std::vector<bool> spurs(exits_.size());
  for (NodeIndex node = 0; node < exits_.size(); ++node) spurs[node] = is_switch(node) && is_spur(node);
  for (NodeIndex node = 0; node < exits_.size(); ++node) {
    Exits& exits = exits_[node];
    const auto first = exits.switches.begin();
    const auto trunks_end =
        std::stable_partition(first, exits.switches.end(), [&](const Arc& out) { return !spurs[out.to]; });
    exits.trunks = static_cast<std::uint32_t>(trunks_end - first);
    exits.towards_edges = static_cast<std::uint32_t>(
        std::stable_partition(first, trunks_end, [&](const Arc& out) { return entrances_[out.to] != node; }) - first);
  }
}

absl::InlinedVector<PartIndex, 8> Topology::gates_of(NodeIndex node) const {
  const std::span<const Plant::Port> ports = plant_->ports(node);
  if (ports.size() != 1 || !is_switch(ports.front().to)) return {};
  NodeIndex gate = ports.front().to;
  absl::InlinedVector<PartIndex, 8> gates{link_part(ports.front().link), node_part(gate)};
  for (; entrances_[gate] != kNoSwitch; gate = entrances_[gate]) {
    const std::vector<Arc>& arcs = exits_[gate].switches;
    const auto leads_out = [&](const Arc& out) { return entrances_[out.to] != gate; };
    if (std::ranges::count_if(arcs, leads_out) == 1)
      gates.push_back(part_of(std::ranges::find_if(arcs, leads_out)->resource));
    gates.push_back(node_part(entrances_[gate]));
  }
  return gates;
}

void Topology::number_resources() {
  std::uint32_t count = 0;
  const auto number = [&](std::vector<Arc>& arcs) {
    for (Arc& out : arcs) out.number = resource_numbers_[out.resource] = count++;
  };
  for (NodeIndex node = 0; node < exits_.size(); ++node) {
    number(exits_[node].switches);
    for (Bay& bay : exits_[node].bays) number(bay.arcs);
    for (const Plant::Port& port : plant_->ports(node)) {
      if (plant_->nodes()[port.to].kind == NodeKind::device) resource_numbers_[port.out] = count++;
    }
  }
}

std::vector<Topology::Reach> Topology::approach_to(NodeIndex node) const {
  if (is_switch(node)) return {{numbers_[node], 0}};
  std::vector<Reach> approach;
  for (const Arc& out : exits_[node].switches)
    approach.emplace_back(numbers_[out.to], plant_->is_passive(out.to) ? 1 : transit_distances_[out.transit]);
  return approach;
}

void Topology::find_approaches() {
  absl::flat_hash_map<std::vector<Reach>, std::uint32_t> known;
  std::vector<Reach> beside_edges;
  approach_of_.resize(exits_.size());
  for (NodeIndex node = 0; node < exits_.size(); ++node) {
    // A way ends at a switch only if that is a device's host.
    if (is_switch(node) && (!plant_->has_segments() || plant_->is_passive(node))) continue;
    std::vector<Reach> approach = approach_to(node);
    if (plant_->nodes()[node].kind == NodeKind::edge)
      beside_edges.insert(beside_edges.end(), approach.begin(), approach.end());
    approach_of_[node] = known.try_emplace(std::move(approach), known.size()).first->second;
  }
  to_edges_ = spread(beside_edges);
}

std::vector<std::uint16_t> Topology::spread(const std::vector<Reach>& starts) const {
  std::vector<std::uint16_t> table(neighbours_.size(), kNoWay);
  std::priority_queue<std::uint64_t, std::vector<std::uint64_t>, std::greater<>> queue;
  // Where links are alike, offers come in order and need no heap.
  std::vector<std::uint64_t> in_order;
  in_order.reserve(table.size());
  const auto offer = [&](std::uint32_t number, std::uint32_t distance) {
    distance = std::min(distance, kFarthest);
    if (distance >= table[number]) return;
    table[number] = static_cast<std::uint16_t>(distance);
    const std::uint64_t entry = std::uint64_t{distance} << 32 | number;
    if (in_order.empty() || distance >= in_order.back() >> 32) {
      in_order.push_back(entry);
    } else {
      queue.push(entry);
    }
  };
  for (const auto& [number, distance] : starts) offer(number, distance);
  for (std::size_t head = 0; head < in_order.size() || !queue.empty();) {
    const bool from_heap = !queue.empty() && (head == in_order.size() || queue.top() < in_order[head]);
    const std::uint64_t entry = from_heap ? queue.top() : in_order[head++];
    if (from_heap) queue.pop();
    const auto distance = static_cast<std::uint32_t>(entry >> 32);
    const auto number = static_cast<std::uint32_t>(entry);
    if (distance > table[number]) continue;
    for (const auto& [next, length] : neighbours_[number]) offer(next, distance + length);
  }
  return table;
}

Topology::Distances Topology::distances_to(NodeIndex device) {
  if (std::exchange(last_approach_, approach_of_[device]) != approach_of_[device] || !last_table_)
    last_table_ = to_approach_->find(last_approach_, [&] { return spread(approach_to(device)); });
  return *last_table_;
}

}  // namespace hollowmere::planner
