#include "planner/remedy.h"

#include <fmt/core.h>
#include <algorithm>

#include "model/graph.h"
#include "model/passive.h"
#include "model/tree_choice.h"
#include "model/trees.h"

namespace hollowmere::planner {
namespace {

// Whether other trees would take other ways at the switch that has this port.
bool has_other_ways(const Plant& plant, ResourceIndex port) {
  return std::ranges::any_of(plant.ports(plant.from(port)), [&](const Plant::Port& one) {
    return is_trunk(plant.layout(), plant.links()[one.link]) &&
           plant.trees().of(one.link).count() < plant.trees().count();
  });
}

std::string remedy_by_trees(const Plant& plant, const Spec& spec, ResourceIndex port) {
  if (!is_link_resource(port) || !plant.is_passive(plant.from(port)) || !has_other_ways(plant, port)) return {};
  const auto states_trees = [&](const Plant::Port& cable) { return plant.links()[cable.link].trees.has_value(); };
  for (const NodeIndex end : ends_of(spec)) {
    if (!plant.is_hosted(end) || std::ranges::any_of(plant.ports(end), states_trees)) continue;
    return fmt::format("; {} states no tree, so it is in the first of {}, and `assign` spreads such devices",
                       plant.nodes()[end].id, plant.trees().count());
  }
  return {};
}

// For a port that has the rate, but not the memory or the time.
std::string remedy_by_window(const Plant& plant, const Spec& spec, const Shortage& shortage) {
  const Node& source = plant.nodes()[spec.source];
  if (!plant.is_paced(shortage.resource) || shortage.available > 0 || !plant.is_hosted(spec.source) ||
      source.send_window_us || spec.bytes < full_frame(plant))
    return {};
  return fmt::format(
      "; {} states no send_window_us, so it may be {} us ahead of its pace, and cameras that keep to theirs queue far "
      "less",
      source.id, send_window_us(source));
}

std::string remedy_by_class(const Plant& plant, const Spec& spec) {
  if (!is_line(spec) || spec.bytes >= full_frame(plant)) return {};
  if (!plant.layout().packets.has_small_class())
    return "; small messages need far less in a class of their own (small_dscp)";
  for (const NodeIndex end : ends_of(spec)) {
    if (!plant.is_hosted(end) || plant.nodes()[end].queue_class) continue;
    return fmt::format("; {} states no class, so it waits behind pictures, and `assign` gives it one",
                       plant.nodes()[end].id);
  }
  return {};
}

std::string remedy_by_hosts(const Plant& plant, const Spec& spec, NodeIndex overloaded) {
  for (const NodeIndex end : ends_of(spec)) {
    if (std::ranges::count(plant.nodes()[end].hosts, overloaded) > 0)
      return fmt::format("; it is a host of {}, which could be given a further one", plant.nodes()[end].id);
  }
  return {};
}

}  // namespace

std::string remedy_in_plant(const Plant& plant, const Spec& spec, const Refusal& refusal) {
  if (refusal.shortage) {
    const std::string trees = remedy_by_trees(plant, spec, refusal.shortage->resource);
    return trees.empty() ? remedy_by_window(plant, spec, *refusal.shortage) : trees;
  }
  if (refusal.field == "machine" && refusal.part && refusal.reason == Reason::no_room)
    return remedy_by_hosts(plant, spec, index_of_part(*refusal.part));
  return refusal.field == "deadline_us" && refusal.reason != Reason::impossible ? remedy_by_class(plant, spec) : "";
}

}  // namespace hollowmere::planner
