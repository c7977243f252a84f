#include "model/zones.h"

#include <iterator>

#include "base/sorted.h"
#include "model/graph.h"

namespace hollowmere {

std::string_view kind_of_part(PartIndex part) {
  if (is_zone_part(part)) return "zone";
  return is_link_part(part) ? "link" : "node";
}

std::vector<PartIndex> zones_on(const Plant& plant, const Grant& grant) {
  std::vector<PartIndex> zones;
  any_part(plant, grant, [&](PartIndex part) {
    const PartIndex zone = is_link_part(part) ? kNoZone : plant.zone_part_of(index_of_part(part));
    if (zone != kNoZone && std::ranges::count(zones, zone) == 0) zones.push_back(zone);
    return false;
  });
  std::ranges::sort(zones);
  return zones;
}

std::vector<PartIndex> with_zones_as_nodes(const Plant& plant, std::span<const PartIndex> parts) {
  std::vector<PartIndex> all;
  for (const PartIndex part : parts) {
    if (is_zone_part(part)) {
      std::ranges::transform(plant.nodes_in(part), std::back_inserter(all), node_part);
    } else {
      all.push_back(part);
    }
  }
  sort_and_drop_repeats(all);
  return all;
}

bool is_lost_with(const Plant& plant, ResourceIndex resource, PartIndex lost) {
  return part_of(resource) == lost || plant.goes_with(plant.from(resource), lost) ||
         plant.goes_with(plant.to(resource), lost);
}

std::vector<PartIndex> covered_now(const Plant& plant, const Grant& fallback) {
  std::vector<PartIndex> parts = fallback.covers;
  std::erase_if(parts, [&](PartIndex part) {
    return is_zone_part(part) && (!plant.has_part(part) || uses(plant, fallback, part));
  });
  return parts;
}

bool holds_an_end(const Plant& plant, const Spec& spec, PartIndex zone) {
  return std::ranges::any_of(ends_of(spec), [&](NodeIndex end) {
    return plant.zone_part_of(end) == zone || plant.zone_part_of(plant.home(end)) == zone;
  });
}

}  // namespace hollowmere
