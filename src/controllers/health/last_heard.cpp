#include "health/last_heard.h"

#include "model/probes.h"

namespace hollowmere::health {
namespace {

// Agents that are running call a controller that has come back within this time. A new one that waits so long still
// answers the roll call.
constexpr Duration kToHearNeighbours = 5 * timers::kHeartbeatEvery;

}  // namespace

PlantTime last_heard_by_neighbours(const Plant& plant, const Evidence& evidence, NodeIndex node) {
  // This controller has been away, and the neighbours' word may be yet to come. So the agent does not count as silent
  // for timers::kFailAfter until they have had their time.
  const PlantTime in_doubt_from = evidence.roll_called() + kToHearNeighbours - timers::kFailAfter;
  Micros last_us = evidence.has_heard_since_own_absence(node) ? -kNever : micros(in_doubt_from);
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
