#include "planner/impossibility.h"

#include <algorithm>
#include <array>
#include <deque>

#include "analysis/proof.h"
#include "analysis/survival.h"
#include "model/protection.h"
#include "model/pulses.h"
#include "model/remnant.h"
#include "model/seats.h"
#include "model/timers.h"
#include "model/zones.h"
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

// For each edge node, the fewest times that a frame passes from one agent to another between it and any of the devices.
template <class Ends>
std::vector<std::int32_t> agent_hops_from(const Plant& plant, const Ends& ends) {
  std::vector<std::int32_t> hops(plant.nodes().size(), INT32_MAX);
  std::deque<NodeIndex> queue;
  for (const auto& end : ends) hops[queue.emplace_back(end.node)] = 0;
  for (; !queue.empty(); queue.pop_front()) {
    const NodeIndex node = queue.front();
    for (const Plant::Port& port : plant.ports(node)) {
      if (plant.nodes()[port.to].kind == NodeKind::device) continue;
      const std::int32_t count =
          hops[node] + (plant.is_passive(port.to) || plant.home(node) == plant.home(port.to) ? 0 : 1);
      if (count >= hops[port.to]) continue;
      hops[port.to] = count;
      queue.push_back(port.to);
    }
  }
  return hops;
}

// A lower bound on the time that frames are lost for when the node fails. As in switch_over, that is the frames which
// it is working on, and those that follow until the loss is noticed.
Micros least_loss_us(const Stage& stage, const Node& node) {
  return wcet_on(stage, node) + kGrantTicks.front() + micros(timers::kSwitchMargin);
}

// A fallback wins some of that time back by starting late. But its job on the node, and the way from there to the sink,
// must still fit in the deadline.
Micros latest_start_us(const Topology& topology, const Spec& spec, const Stage& stage, NodeIndex node,
                       std::int64_t agent_hops) {
  const Plant& plant = topology.plant();
  const Slots each_hop = 1 + (plant.has_segments() ? 0 : topology.transits()[topology.mildest_link()].least());
  return latest_deadline_us(spec) - wcet_on(stage, plant.nodes()[node]) -
         agent_hops * each_hop * plant.timing().slot_us;
}

Spec without_protection(Spec spec) {
  spec.standby = false;
  spec.protection = Protection::none;
  return spec;
}

}  // namespace

bool is_survival_out_of_reach(GrantSearch& search, const Spec& spec) {
  if (!spec.survival_us || spec.standby || spec.protection == Protection::none) return false;
  const Plant& plant = search.plant();
  Spec plain = without_protection(spec);
  search.allow_effort(plain);
  const GrantPtr grant = find_beside_own(search, plain, {}).grant;
  if (!grant) return false;
  // The chain need not survive a node that it cannot do without. Every grant uses such a node.
  const auto is_unavoidable = [&](NodeIndex node) {
    return uses(plant, *grant, node_part(node)) &&
           !analysis::has_way_around(plant, spec, node_part(node), search.stretches());
  };
  const std::vector<std::int32_t> back = agent_hops_from(plant, sinks_of(spec));
  const Cycles cycles(spec);
  const Micros allowed_us = cycles.start_of(cycles.containing(*spec.survival_us));  // a gap is of whole cycles
  return std::ranges::any_of(spec.stages, [&](const Stage& stage) {
    Micros loss_us = kNever;
    Micros start_us = 0;
    for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
      if (plant.capacity(node_resource(node)) == 0 || !analysis::may_run(plant, stage, node)) continue;
      if (is_unavoidable(node)) return false;
      loss_us = std::min(loss_us, least_loss_us(stage, plant.nodes()[node]));
      start_us = std::max(start_us, latest_start_us(search.topology(), spec, stage, node, back[node]));
    }
    return loss_us - start_us > allowed_us;
  });
}

bool is_impossible(GrantSearch& search, const Spec& spec, std::optional<PartIndex> unsurvived) {
  const Plant& plant = search.plant();
  const Spec plain = without_protection(spec);
  if (has_no_grant(search, plain) || (spec.standby && lacks_lanes(search, plain, 2))) return true;
  // Whether its first grant uses such a part or not, the chain needs a grant or a fallback that does not.
  const auto cannot_spare = [&](PartIndex part) {
    // All of a chain's grants pass its devices' hosts, which proves nothing against their stages.
    if (std::ranges::any_of(search.stretches(), [&](const Stretch& one) { return node_part(one.host) == part; }))
      return false;
    const bool is_own = spec.standby && is_named_by(Protection::edge, plant, part);
    // A standby without stages can keep off all that has a way around. With stages, it may have to share some of that.
    const bool is_named = is_named_by(spec.protection, plant, part) || (spec.standby && spec.stages.empty());
    if (!is_own && !(is_named && analysis::has_way_around(plant, spec, part, search.stretches()))) return false;
    const Marking banned(search.marks(), with_zones_as_nodes(plant, std::array{part}), kBanned);
    return has_no_grant(search, plain);
  };
  if (unsurvived && cannot_spare(*unsurvived)) return true;
  if (!spec.standby) return false;
  search.allow_effort(plain);
  const GrantPtr grant = find_beside_own(search, plain, {}).grant;
  return grant && std::ranges::any_of(parts_on(plant, *grant), cannot_spare);
}

}  // namespace hollowmere::planner
