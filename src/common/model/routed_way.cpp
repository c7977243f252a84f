#include "model/routed_way.h"

#include <algorithm>
#include <string_view>

namespace hollowmere {

std::vector<Way> bookable_ways(const Plant& plant, NodeIndex device, NodeIndex host, bool is_attached) {
  std::vector<Way> ways = ways_between(plant, device, host);
  if (ways.size() < 2) return ways;
  std::ranges::stable_sort(ways, {}, [&](const Way& way) {
    const Link& cable = plant.links()[index_of_resource(way.first)];
    const Link& card = plant.links()[index_of_resource(way.last)];
    return std::tuple(links_of(plant, way).size(), -std::min(cable.mbps, card.mbps), -card.mbps,
                      std::string_view(card.id), std::string_view(cable.id));
  });
  if (is_attached) ways.resize(1);
  return ways;
}

bool is_bookable(const Plant& plant, const Spec& spec, const Stretch& stretch) {
  return !spec.attached ||
         std::ranges::any_of(bookable_ways(plant, stretch.device, stretch.host, true), [&](const Way& way) {
           return links_of(plant, stretch.from_device ? way : reversed(way)) == stretch.links;
         });
}

std::optional<Stretch> unrouted_stretch(const Plant& plant, const Spec& spec, const Grant& grant) {
  if (!spec.attached || !plant.has_segments()) return std::nullopt;
  for (Stretch& stretch : stretches_of(plant, grant)) {
    if (!is_bookable(plant, spec, stretch)) return std::move(stretch);
  }
  return std::nullopt;
}

}  // namespace hollowmere
