#include "ledger/failures/vicinity.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <algorithm>
#include <numeric>

#include "analysis/proof.h"
#include "base/sorted.h"
#include "model/graph.h"

namespace hollowmere::ledger {
namespace {

// As in scarcity.cpp, only twice what is needed and a few lanes more are plenty.
constexpr std::int64_t kSlack = 2;
constexpr std::int64_t kSpareLanes = 4;

// The stages that need the same labels.
struct Demand {
  const Stage* stage = nullptr;                      // any one of them
  std::int64_t slots = 0;                            // of one lane, in a hyperperiod
  absl::btree_set<std::vector<PartIndex>> searched;  // for each source, the zones of its hosts
};

std::int64_t idle_lanes(const Tables& tables, const Occupancy& occupancy, const Stage& stage,
                        std::span<const PartIndex> zones) {
  const Plant& plant = *tables.plant;
  std::int64_t lanes = 0;
  for (const PartIndex zone : zones) {
    for (const NodeIndex node : plant.nodes_in(zone)) {
      const std::int64_t own = plant.capacity(node_resource(node));
      if (own == 0 || !tables.health[node_part(node)].takes_grants() || !analysis::may_run(plant, stage, node))
        continue;
      const auto row = occupancy.row(node_resource(node));
      lanes +=
          own - (row.empty() ? 0 : ceil_div(std::reduce(row.begin(), row.end(), std::int64_t{0}), std::ssize(row)));
    }
  }
  return lanes;
}

// A zone without edge nodes is taken for a core, which lies between any two others.
bool is_core(const Plant& plant, PartIndex zone) {
  return std::ranges::none_of(plant.nodes_in(zone),
                              [&](NodeIndex node) { return plant.capacity(node_resource(node)) > 0; });
}

// Whether sound cables join these zones with no other between them but cores.
bool are_joined(const Tables& tables, std::span<const PartIndex> zones) {
  const Plant& plant = *tables.plant;
  std::vector<PartIndex> reached{zones.front()};
  std::size_t missing = zones.size() - 1;
  for (std::size_t next = 0; next < reached.size(); ++next) {
    for (const NodeIndex node : plant.nodes_in(reached[next])) {
      for (const Plant::Port& port : plant.ports(node)) {
        if (missing == 0) return true;
        const PartIndex zone = plant.zone_part_of(port.to);
        if (std::ranges::count(reached, zone) > 0 || !tables.health[link_part(port.link)].takes_grants()) continue;
        const bool is_sought = std::ranges::count(zones, zone) > 0;
        if (is_sought || is_core(plant, zone)) reached.push_back(zone);
        missing -= is_sought ? 1 : 0;
      }
    }
  }
  return missing == 0;
}

}  // namespace

Vicinity::Vicinity(const Tables& tables, const Occupancy& occupancy,
                   const absl::flat_hash_map<std::string, SpecPtr>& specs)
    : plant_(*tables.plant) {
  // Idle lanes say nothing of memory, nor of the nodes that a stage names.
  const auto is_choosy = [](const Stage& stage) { return stage.memory_mb > 0 || !stage.on.empty(); };
  absl::btree_map<std::vector<std::string>, Demand> demands;
  absl::btree_set<std::vector<PartIndex>> spans;  // for each chain, the zones of its ends and their hosts
  for (const auto& [id, spec] : specs) {
    is_whole_plant_ = !plant_.is_hosted(spec->source) || std::ranges::any_of(spec->stages, is_choosy);
    if (is_whole_plant_) return;
    std::vector<PartIndex> span;
    for (const NodeIndex end : ends_of(*spec)) {
      span.push_back(plant_.zone_part_of(end));
      for (const NodeIndex host : plant_.nodes()[end].hosts) span.push_back(plant_.zone_part_of(host));
    }
    sort_and_drop_repeats(span);
    zones_.insert(span.begin(), span.end());
    is_whole_plant_ = spans.insert(span).second && !are_joined(tables, span);
    if (is_whole_plant_) return;
    std::vector<PartIndex> around_hosts;
    for (const NodeIndex host : plant_.nodes()[spec->source].hosts) around_hosts.push_back(plant_.zone_part_of(host));
    sort_and_drop_repeats(around_hosts);
    for (const Stage& stage : spec->stages) {
      Demand& demand = demands[stage.needs];
      demand.stage = &stage;
      demand.slots +=
          plant_.timing().hyperperiod_us / spec->period_us * ceil_div(stage.wcet_us, plant_.timing().slot_us);
      demand.searched.insert(around_hosts);
    }
  }
  for (const auto& [needs, demand] : demands) {
    const std::int64_t plenty = kSpareLanes + ceil_div(kSlack * demand.slots, plant_.timing().slots());
    for (const std::vector<PartIndex>& zones : demand.searched)
      is_whole_plant_ = is_whole_plant_ || idle_lanes(tables, occupancy, *demand.stage, zones) < plenty;
  }
}

bool Vicinity::contains(ResourceIndex resource) const {
  const auto is_near = [&](NodeIndex node) {
    const PartIndex zone = plant_.zone_part_of(node);
    return zones_.contains(zone) || is_core(plant_, zone);
  };
  return is_whole_plant_ || is_near(plant_.from(resource)) || is_near(plant_.to(resource));
}

}  // namespace hollowmere::ledger
