#include "repair/connectivity.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>

#include "analysis/proof.h"
#include "model/state_copy.h"

namespace hollowmere::repair {

Connectivity::Connectivity(ledger::View view, std::span<const PartIndex> opened)
    : view_(std::move(view)), opened_(opened.begin(), opened.end()) {}

// Walks the source's island outwards, until it has met the sink and a node for each stage. All such walks together
// stop at a part of what the survey costs.
bool Connectivity::has_way_nearby(const Spec& spec) const {
  const Plant& plant = *view_->plant;
  const std::size_t allowance = plant.nodes().size() / 8;
  const auto leads_on = [&](const Plant::Port& port) {
    return plant.nodes()[port.to].kind != NodeKind::device && is_open(port);
  };
  const auto first = std::ranges::find_if(plant.ports(spec.source), leads_on);
  if (looked_at_ >= allowance || first == plant.ports(spec.source).end() || !is_open(node_part(spec.source)))
    return false;
  std::vector<const Stage*> homeless;
  homeless.reserve(spec.stages.size());
  for (const Stage& stage : spec.stages) homeless.push_back(&stage);
  bool has_sink = false;
  std::vector<NodeIndex> reached{first->to};
  absl::flat_hash_set<NodeIndex> seen{first->to};
  for (std::size_t next = 0; next < reached.size() && looked_at_++ < allowance; ++next) {
    const NodeIndex node = reached[next];
    std::erase_if(homeless, [&](const Stage* stage) { return analysis::may_run(plant, *stage, node); });
    for (const Plant::Port& port : plant.ports(node)) {
      has_sink |= port.to == spec.sink && is_open(port);
      if (leads_on(port) && seen.insert(port.to).second) reached.push_back(port.to);
    }
    if (has_sink && homeless.empty()) return true;
  }
  return false;
}

// An edge node joins the islands on its links too, since a stage may receive on one link and send on another.
void Connectivity::survey() const {
  const Plant& plant = *view_->plant;
  island_of_.assign(plant.nodes().size(), kNone);
  const auto is_new = [&](NodeIndex node) {
    return island_of_[node] == kNone && plant.nodes()[node].kind != NodeKind::device;
  };
  std::vector<NodeIndex> reached;
  for (NodeIndex start = 0; start < plant.nodes().size(); ++start) {
    if (!is_new(start) || !is_open(node_part(start))) continue;
    island_of_[start] = edges_.size();
    std::vector<NodeIndex>& edges = edges_.emplace_back();
    for (reached = {start}; !reached.empty();) {
      const NodeIndex node = reached.back();
      reached.pop_back();
      if (plant.nodes()[node].kind == NodeKind::edge) edges.push_back(node);
      for (const Plant::Port& port : plant.ports(node)) {
        if (!is_new(port.to) || !is_open(port)) continue;
        island_of_[port.to] = island_of_[start];
        reached.push_back(port.to);
      }
    }
  }
}

bool Connectivity::is_open(PartIndex part) const {
  return view_->health[part].takes_grants() || opened_.contains(part);
}

bool Connectivity::is_open(const Plant::Port& port) const {
  return is_open(link_part(port.link)) && is_open(node_part(port.to));
}

bool Connectivity::can_run_in(std::uint32_t island, const Stage& stage) const {
  const auto may_run = [&](NodeIndex node) {
    return island_of_[node] == island && analysis::has_labels(view_->plant->nodes()[node], stage);
  };
  if (!sink_avoided_by(*view_->plant, stage))
    return std::ranges::any_of(stage.on.empty() ? edges_[island] : stage.on, may_run);
  return std::ranges::any_of(edges_[island],
                             [&](NodeIndex node) { return analysis::may_run(*view_->plant, stage, node); });
}

bool Connectivity::reaches(std::uint32_t island, NodeIndex device) const {
  const auto leads_there = [&](const Plant::Port& port) { return is_open(port) && island_of_[port.to] == island; };
  return is_open(node_part(device)) && std::ranges::any_of(view_->plant->ports(device), leads_there);
}

// Devices do not forward, so all that leads to one result lies on one island.
std::vector<Remnant> Connectivity::remnants_of(const Spec& spec, std::span<const NodeIndex> without) const {
  std::call_once(surveyed_, [this] { survey(); });
  std::vector<Remnant> remnants;
  for (std::uint32_t island = 0; island < edges_.size(); ++island) {
    std::vector<NodeIndex> lost;
    std::ranges::copy_if(ends_of(spec), std::back_inserter(lost),
                         [&](NodeIndex end) { return !reaches(island, end) || std::ranges::count(without, end) > 0; });
    std::vector<StageInput> cut;
    for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
      if (can_run_in(island, spec.stages[stage])) continue;
      for (const Message input : inputs_of(spec, stage)) cut.push_back({stage, input});
    }
    if (Remnant remnant = remnant_of(spec, lost, cut); !remnant.sinks.empty()) remnants.push_back(std::move(remnant));
  }
  return remnants;
}

// It has no result left if the ends that are cut off from all others are too many.
std::optional<std::string> Connectivity::why_graph_is_cut_off(const Spec& spec) const {
  Ends lost = ends_of(spec);
  Spec path{.stages = spec.stages.empty() ? std::vector<Stage>() : std::vector<Stage>(1)};
  const bool has_direct_sink = std::ranges::any_of(sinks_of(spec), is_from_source, &Sink::from);
  if (has_direct_sink) path.stages.clear();
  for (const Source& source : sources_of(spec)) {
    for (const Sink& sink : sinks_of(spec)) {
      const auto is_either = [&](NodeIndex end) { return end == source.node || end == sink.node; };
      std::tie(path.source, path.sink) = std::pair(source.node, sink.node);
      if (std::ranges::any_of(lost, is_either) && !why_cut_off(path))
        lost.erase(std::remove_if(lost.begin(), lost.end(), is_either), lost.end());
    }
  }
  if (!remnant_of(spec, lost).sinks.empty()) return std::nullopt;
  // An end is also lost if all those that it could be joined to are. So one that is itself cut off is named.
  const auto is_cut_off = [&](NodeIndex end) {
    return !is_open(node_part(end)) ||
           std::ranges::none_of(view_->plant->ports(end), [&](const Plant::Port& port) { return is_open(port); });
  };
  const auto id_of = [&](NodeIndex end) -> const std::string& { return view_->plant->nodes()[end].id; };
  const auto culprit = std::ranges::find_if(lost, is_cut_off);
  const bool is_one_end = culprit != lost.end() || lost.size() == 1;
  return fmt::format("only parts that are failed, doubted or cordoned lead {}, so no sink can get a result",
                     is_one_end ? "to " + id_of(culprit != lost.end() ? *culprit : lost.front())
                                : fmt::format("from {} to {}", id_of(lost.front()), id_of(lost.back())));
}

std::optional<std::string> Connectivity::why_cut_off(const Spec& spec) const {
  if (!is_line(spec)) return why_graph_is_cut_off(spec);
  if (has_way_nearby(spec)) return std::nullopt;
  std::call_once(surveyed_, [this] { survey(); });
  const Plant& plant = *view_->plant;
  std::optional<std::size_t> homeless;  // stage
  if (is_open(node_part(spec.source)) && is_open(node_part(spec.sink))) {
    for (const Plant::Port& port : plant.ports(spec.source)) {
      if (!is_open(port)) continue;
      if (port.to == spec.sink && spec.stages.empty()) return std::nullopt;
      const std::uint32_t island = island_of_[port.to];
      if (island == kNone || !reaches(island, spec.sink)) continue;
      const auto stage =
          std::ranges::find_if_not(spec.stages, [&](const Stage& each) { return can_run_in(island, each); });
      if (stage == spec.stages.end()) return std::nullopt;
      homeless = stage - spec.stages.begin();
    }
  }
  const std::string& source = plant.nodes()[spec.source].id;
  if (homeless)
    return fmt::format("only nodes that are failed, doubted, cordoned or cut off from {} could run stage {}", source,
                       *homeless);
  return fmt::format("only parts that are failed, doubted or cordoned lead from {} to {}", source,
                     plant.nodes()[spec.sink].id);
}

}  // namespace hollowmere::repair
