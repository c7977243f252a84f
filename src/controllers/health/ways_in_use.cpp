#include "health/ways_in_use.h"

#include <utility>

#include "model/probes.h"

namespace hollowmere::health {

WaysInUse::WaysInUse(PlantPtr plant) : plant_(std::move(plant)), by_part_(plant_->part_bound()) {
  for (const Way& probe : probes_of(*plant_).all()) count(probe, 1, true);
  for (const Way& stretch : probes_of(*plant_).stretches()) count(stretch, 1, true);
}

void WaysInUse::follow(const PlantChange& change) {
  plant_ = change.next;
  by_part_.resize(plant_->part_bound());
  for (const Way& way : change.new_ways) count(way, 1, true);
  for (const Way& way : change.lost_ways) count(way, -1, true);
}

void WaysInUse::follow(const Chain* before, const Chain* after) {
  for (const auto& [chain, uses] : {std::pair(after, 1), std::pair(before, -1)}) {
    if (chain == nullptr) continue;
    for (const Holding& holding : chain->grants) {
      for (const Segment& segment : segments_of(holding.grant->hops)) {
        if (const std::optional<Way> way = way_of(*plant_, segment))
          count(undirected(*way), uses, holding.phase != Phase::installing || holding.is_reported);
      }
    }
  }
}

const KnownWay* WaysInUse::find(const Way& way) const {
  const auto found = ways_.find(undirected(way));
  return found == ways_.end() ? nullptr : &found->second;
}

void WaysInUse::count(const Way& name, int uses, bool is_settled) {
  const auto [entry, is_new] = ways_.try_emplace(name);
  KnownWay& way = entry->second;
  const auto for_each_set = [&](const auto& visit) {
    for (const PartIndex part : way.parts) visit(by_part_[part]);
    for (const NodeIndex end : way.ends) visit(by_part_[node_part(end)]);
  };
  if (is_new) {
    way = {
        name, {plant_->from(name.first), plant_->to(name.last)}, parts_between_ends(*plant_, links_of(*plant_, name))};
    way.is_stretch = plant_->is_hosted(way.ends[0]) || plant_->is_hosted(way.ends[1]);
    for_each_set([&](Set& set) { set.insert(&way); });
  }
  way.uses += uses;
  if (is_settled) way.settled_uses += uses;
  if (way.uses > 0) return;
  for_each_set([&](Set& set) { set.erase(&way); });
  ways_.erase(entry);
}

}  // namespace hollowmere::health
