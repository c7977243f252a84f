#include "planner/precheck.h"

#include <algorithm>

#include "model/state_copy.h"
#include "planner/lane_count.h"

namespace hollowmere::planner {
namespace {

// A region around the sink with more nodes than this is left to the search.
constexpr std::size_t kLargestIsland = 512;

}  // namespace

Precheck::Precheck(const Topology& topology, CostModel& costs, Effort& effort)
    : topology_(topology), costs_(costs), effort_(effort), seen_(topology.plant().nodes().size()) {}

bool Precheck::rules_out(const Spec& spec, bool has_hosts) {
  for (std::size_t layer = 0; layer < spec.stages.size(); ++layer) {
    if (!has_nodes(spec, layer)) return true;
  }
  if (has_hosts) return false;  // the walk back from the sink does not know that a host forwards
  costs_.open_layer(spec.stages.size());
  return is_cut_off(spec, Way::last_message) || (costs_.any_closed() && is_cut_off(spec, Way::any_open_part));
}

// Counts places for the stage's job, until there is one for each stage that needs such a place.
bool Precheck::has_nodes(const Spec& spec, std::size_t layer) {
  const Stage& stage = spec.stages[layer];
  std::int64_t wanted = std::ranges::count_if(spec.stages, [&](const Stage& one) { return competes_with(stage, one); });
  costs_.open_layer(layer);
  if (costs_.may_join_a_batch()) return true;
  // In a batch, several of its stages can share a place.
  if (costs_.takes_seat()) wanted = 1;
  const auto count_places = [&](NodeIndex node, const Job& job) {
    effort_.spend(10);
    if (!costs_.barred(node_part(node))) wanted -= costs_.places_on(node, job);
  };
  if (!stage.on.empty()) {
    for (const NodeIndex node : nodes_named_by(topology_.plant(), stage)) {
      if (topology_.plant().capacity(node_resource(node)) == 0) continue;
      if (const Job job = costs_.job_in(topology_.district_of(node)); job.slots > 0) count_places(node, job);
    }
    return wanted <= 0;
  }
  for (std::uint32_t district = 0; district < topology_.district_count() && wanted > 0; ++district) {
    const Job job = costs_.job_in(district);
    effort_.spend(5);
    if (costs_.least_node_cost(district, job) == kUnusable) continue;
    for (const NodeIndex node : topology_.members_of(district)) count_places(node, job);
  }
  return wanted <= 0;
}

// Goes back from the sink until it meets a node from which the message can come.
bool Precheck::is_cut_off(const Spec& spec, Way way) {
  const Plant& plant = topology_.plant();
  const bool from_edge = way == Way::last_message && !spec.stages.empty();
  // A branch of a graph may end on the node of its last job.
  if (!spec.stages.empty() && plant.capacity(node_resource(spec.sink)) > 0) return false;
  bool may_arrive = false;
  reached_.assign(1, spec.sink);
  for (std::size_t next = 0; next < reached_.size() && !may_arrive; ++next) {
    const NodeIndex node = reached_[next];
    for (const Plant::Port& port : plant.ports(node)) {
      effort_.spend(8);
      if (seen_[port.to] || costs_.barred(link_part(port.link)) || costs_.barred(node_part(port.to))) continue;
      const bool forwards = topology_.is_switch(port.to);
      const bool computes = plant.capacity(node_resource(port.to)) > 0;
      if (!forwards && !computes && port.to != spec.source) continue;
      if (way == Way::last_message && costs_.link_cost(topology_.arc(node, port.in)) == kUnusable) continue;
      may_arrive = (from_edge ? computes : port.to == spec.source) || reached_.size() == kLargestIsland;
      if (may_arrive) break;
      if (!forwards && !(computes && way == Way::any_open_part)) continue;
      seen_[port.to] = true;
      reached_.push_back(port.to);
    }
  }
  for (const NodeIndex node : reached_) seen_[node] = false;
  return !may_arrive;
}

}  // namespace hollowmere::planner
