#include "admission/capacity.h"

#include <fmt/format.h>
#include <algorithm>
#include <vector>

#include "admission/together.h"
#include "base/error.h"
#include "format/limits.h"
#include "planning/mirror.h"
#include "repair/rehearsal.h"

namespace hollowmere::admission {
namespace {

std::string name_of_copy(std::string_view id, std::size_t copy) { return fmt::format("{} (copy {})", id, copy + 1); }

// The new devices follow the plant's own nodes: all of the first copy, then all of the second, and so on.
PlantPtr with_more_devices(const Plant& plant, const std::vector<NodeIndex>& devices, std::size_t copies) {
  std::size_t links = 0;
  for (const NodeIndex device : devices) links += plant.ports(device).size();
  if (links * copies > format::kMaxLinks) {
    throw InputError(fmt::format("limit: each copy's new sources need {} links, so it may be at most {}", links,
                                 format::kMaxLinks / links),
                     "limit");
  }
  Layout layout = plant.layout();
  for (std::size_t copy = 0; copy < copies; ++copy) {
    for (const NodeIndex device : devices) {
      for (const Plant::Port& port : plant.ports(device)) {
        Link& link = layout.links.emplace_back(plant.links()[port.link]);
        link.id = name_of_copy(link.id, copy);
        (link.a == device ? link.a : link.b) = layout.nodes.size();
      }
      layout.nodes.emplace_back(plant.nodes()[device]).id = name_of_copy(plant.nodes()[device].id, copy);
    }
  }
  return std::make_shared<const Plant>(std::move(layout));
}

}  // namespace

Capacity capacity_for(const ledger::Tables& tables, std::span<const SpecPtr> set, CapacityOptions options,
                      planning::Progress& progress) {
  std::vector<NodeIndex> devices;
  ledger::Tables grown = repair::scratch_copy(tables, true);
  if (options.new_sources) {
    for (const SpecPtr& spec : set) devices.push_back(spec->source);
    std::ranges::sort(devices);
    devices.erase(std::unique(devices.begin(), devices.end()), devices.end());
    grown.plant = with_more_devices(*tables.plant, devices, options.limit);
  }
  planner::Planner planner = planning::planner_for(grown);
  Capacity capacity{.plant = grown.plant};
  const auto next_copy_of = [&](Spec spec) {
    spec.id = name_of_copy(spec.id, capacity.copies);
    if (options.new_sources) {
      const NodeIndex device = tables.plant->nodes().size() + capacity.copies * devices.size() +
                               (std::ranges::lower_bound(devices, spec.source) - devices.begin());
      if (spec.sink == spec.source) spec.sink = device;
      spec.source = device;
    }
    return Applicant{std::make_shared<const Spec>(std::move(spec))};
  };

  progress.total = options.limit;
  for (; capacity.copies < options.limit && !progress.abandoned; progress.done = ++capacity.copies) {
    std::vector<Applicant> applicants;
    for (const SpecPtr& spec : set) applicants.push_back(next_copy_of(*spec));
    planning::Progress of_one_copy;
    plan_together(planner, applicants, {.all_or_none = true}, of_one_copy);
    for (std::size_t index = 0; index < set.size(); ++index) {
      capacity.why = place_or_explain(planner, applicants[index]);
      if (!capacity.why) continue;
      capacity.refused = set[index];
      return capacity;
    }
  }
  return capacity;
}

}  // namespace hollowmere::admission
