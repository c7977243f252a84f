#include "model/hosts.h"

#include <algorithm>
#include <iterator>

#include "base/sorted.h"
#include "model/graph.h"

namespace hollowmere {

std::vector<NodeIndex> devices_off_their_hosts(const Plant& plant, const Chain& chain) {
  std::vector<NodeIndex> devices;
  for (const Holding& holding : chain.grants) {
    if (holding.phase == Phase::draining || holding.grant->is_fallback()) continue;
    for (const NodeIndex end : ends_of(*holding.spec)) {
      const auto passes_host = [&](const Holding& one) { return uses(plant, *one.grant, node_part(plant.home(end))); };
      if (plant.ports(end).size() > 1 && uses(plant, *holding.grant, node_part(end)) &&
          std::ranges::none_of(chain.grants, passes_host))
        devices.push_back(end);
    }
  }
  sort_and_drop_repeats(devices);
  return devices;
}

void expose_hosts(const Plant& plant, Version& chain) {
  std::vector<PartIndex> hosts;
  for (const PartIndex part : chain.exposed) {
    if (is_link_part(part) || is_zone_part(part)) continue;
    const NodeIndex host = plant.home(index_of_part(part));
    hosts.push_back(node_part(host));
    if (plant.zone_part_of(host) != kNoZone) hosts.push_back(plant.zone_part_of(host));
  }
  std::ranges::copy(hosts, std::back_inserter(chain.exposed));
  sort_and_drop_repeats(chain.exposed);
}

}  // namespace hollowmere
