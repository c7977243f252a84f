#include "planner/impossibility.h"

#include <algorithm>

#include "analysis/proof.h"
#include "analysis/survival.h"
#include "model/protection.h"
#include "model/remnant.h"
#include "model/seats.h"
#include "planner/diagnosis.h"
#include "planner/own_slots.h"

namespace hollowmere::planner {
namespace {

// The least that a frame takes of a lane, in a batch or by itself.
double least_slots(const Plant& plant, const Stage& stage, NodeIndex node) {
  const std::vector<std::int32_t> lengths = batch_slots_on(stage, plant.nodes()[node], plant.timing().slot_us);
  double least = lengths.front();
  for (std::size_t seats = 2; seats <= lengths.size(); ++seats)
    least = std::min(least, lengths[seats - 1] / static_cast<double>(seats));
  return least;
}

// Whether the stages that can run only on one stage's nodes need more than all the lanes there.
bool lacks_lanes(GrantSearch& search, const Spec& spec, int copies) {
  const Plant& plant = search.plant();
  std::vector<std::vector<NodeIndex>> hosts(spec.stages.size());
  std::vector<double> needs(spec.stages.size(), INT32_MAX);
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (plant.capacity(node_resource(node)) == 0 || (search.marks()[node_part(node)] & kBanned) != 0) continue;
    for (std::size_t stage = 0; stage < hosts.size(); ++stage) {
      if (!analysis::may_run(plant, spec.stages[stage], node)) continue;
      hosts[stage].push_back(node);
      needs[stage] = std::min(needs[stage], least_slots(plant, spec.stages[stage], node));
    }
  }
  const std::int64_t period = longest_period_us(spec) / plant.timing().slot_us;
  return std::ranges::any_of(hosts, [&](const std::vector<NodeIndex>& nodes) {
    double left = 0;
    for (const NodeIndex node : nodes) left += static_cast<double>(period * plant.capacity(node_resource(node)));
    for (std::size_t stage = 0; stage < hosts.size(); ++stage)
      left -= std::ranges::includes(nodes, hosts[stage]) ? copies * needs[stage] : 0;
    return left < -0.5;
  });
}

// Without the parts that are banned.
bool has_no_grant(GrantSearch& search, const Spec& plain) {
  return lacks_lanes(search, plain, 1) || std::ranges::any_of(lines_of(plain), [&](const Line& line) {
           search.allow_effort(line.spec);
           const SearchResult result = search.find(line.spec, {});
           return !result.grant && diagnose(search, line.spec, result, Detail::full).reason == Reason::impossible;
         });
}

}  // namespace

bool is_impossible(GrantSearch& search, const Spec& spec, std::optional<PartIndex> unsurvived) {
  const Plant& plant = search.plant();
  Spec plain = spec;
  plain.standby = false;
  plain.protection = Protection::none;
  if (has_no_grant(search, plain) || (spec.standby && lacks_lanes(search, plain, 2))) return true;
  // Whether its first grant uses such a part or not, the chain needs a grant or a fallback that does not.
  const auto cannot_spare = [&](PartIndex part) {
    const bool is_own = spec.standby && is_named_by(Protection::edge, plant, part);
    // A standby without stages can keep off all that has a way around. With stages, it may have to share some of that.
    const bool is_named = is_named_by(spec.protection, plant, part) || (spec.standby && spec.stages.empty());
    if (!is_own && !(is_named && analysis::has_way_around(plant, spec, part))) return false;
    const Marking banned(search.marks(), {part}, kBanned);
    return has_no_grant(search, plain);
  };
  if (unsurvived && cannot_spare(*unsurvived)) return true;
  if (!spec.standby) return false;
  search.allow_effort(plain);
  const GrantPtr grant = find_beside_own(search, plain, {}).grant;
  return grant && std::ranges::any_of(parts_on(plant, *grant), cannot_spare);
}

}  // namespace hollowmere::planner
