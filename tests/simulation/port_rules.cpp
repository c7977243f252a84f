#include "simulation/port_rules.h"

#include <map>
#include <tuple>

#include "model/queues.h"
#include "model/walk.h"

namespace hollowmere::simulation {

void require_ports_hold(const World& world, const ledger::Tables& tables) {
  const Plant& plant = *tables.plant;
  if (!plant.has_segments()) return;
  std::map<ResourceIndex, std::int64_t> rates;
  Queues queues(plant);
  for (const ChainPtr& chain : tables.sorted_chains()) {
    std::map<std::tuple<ResourceIndex, NodeIndex, Message, std::uint16_t>, std::int64_t> by_pacer;
    std::vector<const Grant*> grants;
    for (const Holding& holding : chain->grants) {
      grants.push_back(holding.grant.get());
      NodeIndex sender = 0;
      for (const WalkedHop& hop : walk(*holding.spec, *holding.grant)) {
        if (!hop.hop->is_paced()) continue;
        if (!plant.is_passive(plant.from(hop.resource))) sender = plant.from(hop.resource);
        std::int64_t& rate = by_pacer[{hop.resource, sender, hop.message, hop.hop->pacer}];
        rate = std::max<std::int64_t>(rate, hop.runs().front().amount);
      }
    }
    for (const auto& [pacer, rate] : by_pacer) rates[std::get<0>(pacer)] += rate;
    for (const PortDraw& draw : port_draws_of(plant, grants)) queues.add(draw, 1);
  }
  for (const auto& [port, rate] : rates) {
    world.require(rate <= plant.capacity(port) && !queues.is_overbooked(port), "revision {} overbooks the port of {}",
                  tables.revision, plant.part_id(part_of(port)));
  }
}

}  // namespace hollowmere::simulation
