// How full and how healthy each zone is.

#include <algorithm>
#include <cmath>
#include <map>

#include "api/attention.h"
#include "api/parts.h"
#include "api/routes.h"
#include "api/survey.h"

namespace hollowmere::api {
namespace {

struct Zone {
  std::vector<PartIndex> edges;
  std::size_t nodes = 0;
  std::size_t links = 0;
  std::size_t chains = 0;
  std::size_t unhealthy = 0;
  std::size_t at_fault = 0;
  std::map<Condition, std::size_t> conditions;  // of those
  std::size_t cordoned = 0;
  double lanes = 0;
  double booked_lanes = 0;
  double reserve_lanes = 0;
  float fullest_link = 0;

  void count(const ledger::Tables& tables, const Survey& survey, PartIndex part) {
    unhealthy += tables.health[part].condition != Condition::healthy ? 1 : 0;
    if (is_at_fault(tables, part)) {
      ++at_fault;
      ++conditions[tables.health[part].condition];
    }
    cordoned += tables.health[part].mode != Mode::open ? 1 : 0;
    if (is_link_part(part)) {
      ++links;
      fullest_link = std::max(fullest_link, survey.loads[part].mean);
      return;
    }
    const Node& node = tables.plant->nodes()[index_of_part(part)];
    ++nodes;
    chains += survey.sources[index_of_part(part)];
    lanes += node.lanes;
    booked_lanes += static_cast<double>(survey.loads[part].mean) * node.lanes;
    reserve_lanes += static_cast<double>(survey.loads[part].reserve) * node.lanes;
    if (node.kind == NodeKind::edge) edges.push_back(part);
  }
};

void add_zone(Object& out, const Zone& zone, const ledger::Tables& tables, const Survey& survey) {
  out.add("nodes", zone.nodes)
      .add("links", zone.links)
      .add("chains", zone.chains)
      .add("unhealthy", zone.unhealthy)
      .add("at_fault", zone.at_fault)
      .add("cordoned", zone.cordoned)
      .add("lanes", rounded(zone.lanes > 0 ? zone.booked_lanes / zone.lanes : 0))
      .add("reserve", rounded(zone.lanes > 0 ? zone.reserve_lanes / zone.lanes : 0))
      .add("fullest_link", rounded(zone.fullest_link))
      .list("edge_percent", zone.edges, [&](PartIndex part) { return std::lround(100 * survey.loads[part].mean); });
  out.key("conditions") += json([&](Object& counts) {
    for (const auto& [condition, count] : zone.conditions) counts.add(name_of(condition), count);
  });
  Object troubled(out.key("edge_trouble"));
  for (std::size_t index = 0; index < zone.edges.size(); ++index) {
    const Health& health = tables.health[zone.edges[index]];
    if (health.takes_grants()) continue;
    troubled.add(std::to_string(index),
                 health.condition != Condition::healthy ? name_of(health.condition) : name_of(health.mode));
  }
}

}  // namespace

void get_zones(Call& call) {
  call.with_ledger([](Call& call, const ledger::View& view) {
    const auto survey = call.context.surveys.recent(*view);
    absl::flat_hash_map<std::string_view, Zone> zones;
    std::vector<std::string_view> names;
    for (PartIndex part = 0; part < view->plant->part_bound(); ++part) {
      if (!view->plant->has_part(part)) continue;
      for_each_zone_of(*view->plant, part, [&](const std::string& name) {
        Zone& zone = zones[name];
        zone.count(*view, *survey, part);
        if (!is_link_part(part) && zone.nodes == 1) names.emplace_back(name);
      });
    }
    call.answer(json([&](Object& out) {
      out.add("revision", view->revision).add("load_revision", survey->revision);
      out.objects("zones", names, [&](Object& entry, std::string_view name) {
        add_zone(entry.add("name", name), zones[name], *view, *survey);
      });
    }));
  });
}

}  // namespace hollowmere::api
