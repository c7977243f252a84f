#include "health/alarms.h"

#include <algorithm>

#include "base/sorted.h"
#include "model/probes.h"
#include "model/timers.h"

namespace hollowmere::health {
namespace {

using protocol::LinkReport;

// A lost room raises thousands of alarms. They are checked so much less often for each, which keeps that work small.
constexpr Duration kPauseForEachWay = std::chrono::microseconds(5);

// The worst that the ledger has on the way itself, its parts and its ends. Nothing if the plant has no such way.
std::optional<Health> health_of_way(const ledger::Tables& tables, const Way& way) {
  const Plant& plant = *tables.plant;
  std::vector<PartIndex> parts = parts_between_ends(plant, links_of(plant, way));
  if (parts.empty()) return std::nullopt;
  parts.insert(parts.end(), {node_part(plant.from(way.first)), node_part(plant.to(way.last))});
  const Health worst =
      tables.health[std::ranges::max(parts, {}, [&](PartIndex part) { return tables.health[part].condition; })];
  const ledger::BadWay* bad = ledger::find_bad_way(tables.bad_ways, undirected(way));
  return bad != nullptr && bad->condition > worst.condition ? Health{bad->condition, Mode::open, bad->since_us} : worst;
}

std::optional<Health> health_of_cable(const ledger::Tables& tables, LinkIndex link) {
  return tables.plant->has_part(link_part(link)) ? std::optional(tables.health[link_part(link)]) : std::nullopt;
}

bool is_unknown(const std::optional<Health>& health) { return health && health->condition < Condition::doubted; }

}  // namespace

bool Alarms::note(const ledger::Tables& tables, std::span<const LinkReport> reports, PlantTime now) {
  bool has_chains_out = false;
  for (const LinkReport& report : reports) {
    if (report.state != protocol::LinkState::silent) continue;
    const auto health = report.way ? health_of_way(tables, *report.way) : health_of_cable(tables, report.link);
    has_chains_out |=
        health && (health->condition != Condition::failed || now - plant_time(health->since_us) < timers::kPromise);
    if (is_unknown(health) && report.way) ways_.try_emplace(undirected(*report.way), now);
    if (is_unknown(health) && !report.way) cables_.try_emplace(report.link, now);
  }
  return has_chains_out;
}

void Alarms::drop_settled(const ledger::Tables& tables, const Evidence& evidence, PlantTime now) {
  const Plant& plant = *tables.plant;
  const auto is_old = [&](PlantTime raised) { return std::chrono::abs(now - raised) >= timers::kPromise; };
  const auto reports = [&](NodeIndex witness, const auto& subject) {
    const LinkReport* report = evidence.of(witness).report_on(subject);
    return report != nullptr && report->state == protocol::LinkState::silent && evidence.of(witness).has_lease(now);
  };
  absl::erase_if(cables_, [&](const auto& alarm) {
    const LinkIndex link = alarm.first;
    return is_old(alarm.second) || !is_unknown(health_of_cable(tables, link)) ||
           !(reports(plant.links()[link].a, link) || reports(plant.links()[link].b, link));
  });
  if (std::chrono::abs(now - ways_checked_at_) < std::ssize(ways_) * kPauseForEachWay) return;
  ways_checked_at_ = now;
  absl::erase_if(ways_, [&](const auto& alarm) {
    const Way& way = alarm.first;
    return is_old(alarm.second) || !is_unknown(health_of_way(tables, way)) ||
           !(reports(plant.from(way.first), way) || reports(plant.to(way.last), reversed(way)));
  });
}

std::vector<NodeIndex> Alarms::nodes(const Plant& plant) const {
  std::vector<NodeIndex> nodes;
  const auto add = [&](ResourceIndex first, ResourceIndex last) {
    if (plant.has_part(part_of(first)) && plant.has_part(part_of(last)))
      nodes.insert(nodes.end(), {plant.from(first), plant.to(last)});
  };
  for (const auto& [link, raised] : cables_) add(link_resource(link, false), link_resource(link, false));
  for (const auto& [way, raised] : ways_) add(way.first, way.last);
  sort_and_drop_repeats(nodes);
  return nodes;
}

bool Alarms::concern(const Plant& plant, const Grant& grant) const {
  const auto has_cable = [&](const Hop& hop) {
    return is_link_resource(hop.resource) && cables_.contains(index_of_resource(hop.resource));
  };
  const auto has_way = [&](const Segment& segment) {
    const std::optional<Way> way = way_of(plant, segment);
    return way && ways_.contains(undirected(*way));
  };
  return (!cables_.empty() && std::ranges::any_of(grant.hops, has_cable)) ||
         (!ways_.empty() && std::ranges::any_of(segments_of(grant.hops), has_way));
}

}  // namespace hollowmere::health
