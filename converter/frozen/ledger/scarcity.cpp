#include "converter/frozen/ledger/scarcity.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <array>
#include <numeric>

#include "converter/frozen/analysis/proof.h"
#include "converter/frozen/base/check.h"
#include "converter/frozen/model/frames.h"
#include "converter/frozen/model/graph.h"

namespace frozen::ledger {
namespace {

// Free room is counted as a fluid, though it lies in gaps. So only twice what is needed is plenty.
constexpr std::int64_t kSlack = 2;
// Whole lanes that must be free around a node, beyond the needs of the chains there, for those that come from farther
// away.
constexpr std::int64_t kFewestSpareLanes = 4;
constexpr std::int64_t kMostSpareLanes = 32;
constexpr std::size_t kNeighbourhood = 128;  // switches

template <class Map>
void add_to(Map& map, const typename Map::key_type& key, std::int64_t amount) {
  const auto entry = map.try_emplace(key).first;
  entry->second += amount;
  FROZEN_CHECK(entry->second >= 0);
  if (entry->second == 0) map.erase(entry);
}

std::int64_t amount_at(const absl::flat_hash_map<NodeIndex, std::int64_t>& amounts, NodeIndex node) {
  const auto found = amounts.find(node);
  return found != amounts.end() ? found->second : 0;
}

std::int64_t free_on(const Plant& plant, const Occupancy& occupancy, ResourceIndex resource) {
  const auto row = occupancy.row(resource);
  const std::int64_t slots = plant.timing().slots();
  const std::int64_t repeats = row.empty() ? 0 : slots / std::ssize(row);
  return plant.capacity(resource) * slots - repeats * std::accumulate(row.begin(), row.end(), std::int64_t{0});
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
  const std::int64_t size = instances * wire_bytes(bytes);
  add_to(sizes_, size, sign);
  const auto count_end = [&](NodeIndex end) {
    for (const NodeIndex node : {end, plant.home(end)}) add_to(bytes_at_, node, sign * size);
  };
  for (const Source& source : sources_of(spec)) count_end(source.node);
  for (const Sink& sink : sinks_of(spec)) count_end(sink.node);
}

bool Scarcity::is_scarce(const Tables& tables, const Occupancy& occupancy, const Grant& grant) const {
  if (sizes_.empty()) return false;
  const Plant& plant = *tables.plant;
  return std::ranges::any_of(grant.hops, [&](const Hop& hop) {
    if (is_link_resource(hop.resource)) return is_link_scarce(plant, occupancy, hop.resource);
    const NodeIndex edge = index_of_resource(hop.resource);
    return std::ranges::any_of(pools_, [&](const auto& keyed) {
      return analysis::may_run(plant, keyed.second.stage, edge) && is_short(tables, occupancy, keyed.second, edge);
    });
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

bool Scarcity::is_link_scarce(const Plant& plant, const Occupancy& occupancy, ResourceIndex link) const {
  const std::array ends{plant.from(link), plant.to(link)};
  for (const NodeIndex end : ends) {
    // Only switches forward. So a device's link serves that device alone, and an edge node's goes with its lanes.
    if (plant.nodes()[end].kind == NodeKind::device) return bytes_at_.contains(end);
  }
  const auto is_edge = [&](NodeIndex end) { return plant.nodes()[end].kind == NodeKind::edge; };
  if (std::ranges::any_of(ends, is_edge)) return false;
  // Close to its ends a chain has little choice of slots.
  if (bytes_at_.contains(ends[0]) || bytes_at_.contains(ends[1])) return true;
  const std::int64_t free = free_on(plant, occupancy, link);
  if (free < kSlack * sizes_.rbegin()->first) return true;
  if (kSlack * free >= std::int64_t{plant.capacity(link)} * plant.timing().slots()) return false;
  std::int64_t nearby = 0;  // each chain counts at both its ends, which is the slack
  return walk_outward(plant, ends[0], [&](NodeIndex at) { return (nearby += amount_at(bytes_at_, at)) > free; });
}

}  // namespace frozen::ledger
