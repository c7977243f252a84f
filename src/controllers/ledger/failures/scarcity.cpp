#include "ledger/failures/scarcity.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <array>
#include <numeric>

#include "analysis/proof.h"
#include "base/check.h"
#include "model/frames.h"
#include "model/graph.h"
#include "model/levels.h"

namespace hollowmere::ledger {
namespace {

// Free room is counted as a fluid, though it lies in gaps. So only twice what is needed is plenty.
constexpr std::int64_t kSlack = 2;
// Whole lanes that must be free around a node, beyond the needs of the chains there, for those that come from farther
// away.
constexpr std::int64_t kFewestSpareLanes = 4;
constexpr std::int64_t kMostSpareLanes = 32;
constexpr std::int64_t kMostSpareCables = 4;  // likewise, of edge nodes
constexpr std::size_t kNeighbourhood = 128;   // switches

template <class Map>
void add_to(Map& map, const typename Map::key_type& key, std::int64_t amount) {
  const auto entry = map.try_emplace(key).first;
  entry->second += amount;
  CHECK(entry->second >= 0);
  if (entry->second == 0) map.erase(entry);
}

std::int64_t amount_at(const absl::flat_hash_map<NodeIndex, std::int64_t>& amounts, NodeIndex node) {
  const auto found = amounts.find(node);
  return found != amounts.end() ? found->second : 0;
}

std::int64_t free_on(const Plant& plant, const Occupancy& occupancy, ResourceIndex resource) {
  const auto row = occupancy.row(resource);
  const std::int64_t slots = plant.timing().slots();
  // Segments book a rate, and no slots.
  if (is_link_resource(resource) && plant.is_paced(resource))
    return (highest_rate(plant, resource) - occupancy.levels().queues().fill(resource).rate) * slots;
  const std::int64_t repeats = row.empty() ? 0 : slots / std::ssize(row);
  return plant.capacity(resource) * slots - repeats * std::accumulate(row.begin(), row.end(), std::int64_t{0});
}

// Whether a port's queue could not grow much within its memory and the allowances of its segments.
bool is_queue_short(const Levels& levels, ResourceIndex port) {
  Queues::Fill fill = levels.within_allowances(port, levels.queues().fill(port));
  for (const QueueClass queue : kQueueClasses) fill.stay_us[queue] = kSlack * levels.level(port, queue);
  fill.memory_bytes *= kSlack;
  fill.switch_memory_bytes *= kSlack;
  return levels.queues().limit_passed(port, fill).has_value();
}

// The least that such a message books on a link, over the hyperperiod. A segment books its rate all the time, so a
// message that is due before its period ends needs more than its mean rate.
std::int64_t size_of(const Plant& plant, const Spec& spec, std::int32_t bytes) {
  const Micros within_us = plant.has_segments() ? std::min(spec.period_us, spec.deadline_us) : spec.period_us;
  return std::int64_t{wire_bytes(bytes)} * plant.timing().hyperperiod_us /
         std::max<Micros>(within_us, plant.timing().slot_us);
}

// Visits `start` and then the switches around it, nearest first, until `visit` returns true. Says whether it did.
template <class Visit>
bool walk_outward(const Plant& plant, NodeIndex start, Visit visit) {
  std::vector<NodeIndex> order{start};
  absl::flat_hash_set<NodeIndex> seen{start};
  for (std::size_t next = 0; next < order.size(); ++next) {
    if (visit(order[next])) return true;
    for (const Plant::Port& port : plant.ports(order[next])) {
      if (order.size() < kNeighbourhood && plant.nodes()[port.to].kind == NodeKind::network_switch &&
          seen.insert(port.to).second) {
        order.push_back(port.to);
      }
    }
  }
  return false;
}

}  // namespace

void Scarcity::count(const Plant& plant, const Spec& spec, std::int64_t sign) {
  const std::int64_t instances = plant.timing().hyperperiod_us / spec.period_us;
  const NodeIndex home = plant.home(spec.source);
  std::int32_t bytes = std::ranges::max(sources_of(spec), {}, &Source::bytes).bytes;
  for (const Stage& stage : spec.stages) {
    bytes = std::max(bytes, stage.out_bytes);
    const std::int64_t slots = instances * std::max<Micros>(ceil_div(stage.wcet_us, plant.timing().slot_us), 1);
    const auto pool = pools_.try_emplace({stage.needs, stage.on}, Pool{stage}).first;
    add_to(pool->second.by_home, home, sign * slots);
    pool->second.total += sign * slots;
    if (pool->second.total == 0) pools_.erase(pool);
  }
  const std::int64_t size = size_of(plant, spec, bytes);
  add_to(sizes_, size, sign);
  total_size_ += sign * size;
  const auto count_end = [&](NodeIndex end) {
    for (const NodeIndex node : {end, plant.home(end)}) add_to(bytes_at_, node, sign * size);
    for (const NodeIndex host : plant.nodes()[end].hosts) add_to(bytes_at_, host, sign * size);
  };
  for (const Source& source : sources_of(spec)) count_end(source.node);
  for (const Sink& sink : sinks_of(spec)) count_end(sink.node);
}

bool Scarcity::is_scarce(const Tables& tables, const Occupancy& occupancy, ResourceIndex resource) const {
  if (sizes_.empty()) return false;
  const Plant& plant = *tables.plant;
  if (is_link_resource(resource)) return is_link_scarce(tables, occupancy, resource);
  const NodeIndex edge = index_of_resource(resource);
  return std::ranges::any_of(pools_, [&](const auto& keyed) {
    return analysis::may_run(plant, keyed.second.stage, edge) && is_short(tables, occupancy, keyed.second, edge);
  });
}

// Whether the nodes around this one lack plenty of room for the pool's stages.
bool Scarcity::is_short(const Tables& tables, const Occupancy& occupancy, const Pool& pool, NodeIndex edge) {
  const Plant& plant = *tables.plant;
  const std::int64_t lane = plant.timing().slots();
  const std::int64_t for_others = std::min(kFewestSpareLanes * lane + kSlack * pool.total, kMostSpareLanes * lane);
  std::int64_t spare = -for_others;
  absl::flat_hash_set<NodeIndex> counted;
  return !walk_outward(plant, edge, [&](NodeIndex at) {
    for (const Plant::Port& port : plant.ports(at)) {
      // Cameras hang on switches of their own, beside the one that has the nodes.
      if (!counted.insert(port.to).second) continue;
      spare -= kSlack * amount_at(pool.by_home, port.to);
      if (analysis::may_run(plant, pool.stage, port.to) && tables.health[node_part(port.to)].takes_grants())
        spare += free_on(plant, occupancy, node_resource(port.to)) / lane * lane;
    }
    return spare >= 0;
  });
}

bool Scarcity::may_use(const Plant& plant, NodeIndex edge) const {
  return plant.nodes()[edge].kind == NodeKind::edge &&
         (bytes_at_.contains(edge) || std::ranges::any_of(pools_, [&](const auto& keyed) {
            return analysis::may_run(plant, keyed.second.stage, edge);
          }));
}

// Whether the edge nodes around this one lack plenty of room on their cables, in the direction of this one's.
bool Scarcity::are_cables_short(const Tables& tables, const Occupancy& occupancy, NodeIndex edge,
                                ResourceIndex cable) const {
  const Plant& plant = *tables.plant;
  const std::int64_t whole = std::int64_t{plant.capacity(cable)} * plant.timing().slots();
  std::int64_t spare = -std::min(kSlack * total_size_, kMostSpareCables * whole);
  return !walk_outward(plant, edge, [&](NodeIndex at) {
    for (const Plant::Port& port : plant.ports(at)) {
      if (may_use(plant, port.to) && tables.health[node_part(port.to)].takes_grants() &&
          tables.health[link_part(port.link)].takes_grants())
        spare += free_on(plant, occupancy, plant.to(cable) == edge ? port.out : port.in);
    }
    return spare >= 0;
  });
}

bool Scarcity::is_link_scarce(const Tables& tables, const Occupancy& occupancy, ResourceIndex link) const {
  const Plant& plant = *tables.plant;
  const std::array ends{plant.from(link), plant.to(link)};
  for (const NodeIndex end : ends) {
    // Only switches forward. So a device's link serves that device alone, and an edge node's those who may use it.
    if (plant.nodes()[end].kind == NodeKind::device) return bytes_at_.contains(end);
  }
  if (plant.is_paced(link) && is_queue_short(occupancy.levels(), link)) return true;
  const auto is_edge = [&](NodeIndex end) { return plant.nodes()[end].kind == NodeKind::edge; };
  if (const auto* const edge = std::ranges::find_if(ends, is_edge); edge != ends.end()) {
    if (!may_use(plant, *edge)) return false;
    if (are_cables_short(tables, occupancy, *edge, link)) return true;
  } else if (bytes_at_.contains(ends[0]) || bytes_at_.contains(ends[1])) {
    return true;  // close to its ends a chain has little choice of slots
  }
  const std::int64_t free = free_on(plant, occupancy, link);
  // On a link that is more than half full, no slot need be free in all periods of even the smallest chain.
  return free < kSlack * sizes_.rbegin()->first ||
         kSlack * free < std::int64_t{plant.capacity(link)} * plant.timing().slots();
}

}  // namespace hollowmere::ledger
