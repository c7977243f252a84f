#include "health/last_heard.h"

#include "model/probes.h"

namespace hollowmere::health {

PlantTime last_heard_by_neighbours(const Plant& plant, const Evidence& evidence, NodeIndex node) {
  Micros last_us = -kNever;
  const auto ask = [&](NodeIndex neighbour, const auto& link_or_way) {
    const Testimony& witness = evidence.of(neighbour);
    const protocol::LinkReport* report = witness.report_on(link_or_way);
    if (report != nullptr && report->state == protocol::LinkState::starting) return;
    const bool misses_it = report != nullptr && report->state == protocol::LinkState::silent;
    last_us = std::max(last_us, misses_it ? std::min(report->since_us, witness.sent_us) : witness.sent_us);
  };
  for (const Plant::Port& port : plant.ports(node)) {
    if (!plant.is_paced(port.out)) ask(port.to, port.link);
  }
  for (const Way& probe : probes_of(plant).at(node)) {
    const Way from_neighbour = plant.from(probe.first) == node ? reversed(probe) : probe;
    ask(plant.from(from_neighbour.first), from_neighbour);
  }
  return plant_time(last_us);
}

}  // namespace hollowmere::health
