#include "admission/capacity.h"

#include <fmt/format.h>
#include <algorithm>
#include <vector>

#include "admission/standing_period.h"
#include "admission/together.h"
#include "base/error.h"
#include "base/sorted.h"
#include "format/limits.h"
#include "job_pool/mirror.h"
#include "ledger/failures/drained_hosts.h"
#include "model/graph.h"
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

// Wherever the spec names the source, as a sink too.
void replace_source(Spec& spec, NodeIndex old, NodeIndex fresh) {
  const auto replace = [&](NodeIndex& node) { node = node == old ? fresh : node; };
  const auto replace_message = [&](Message& message) { message = message == sent_by(old) ? sent_by(fresh) : message; };
  replace(spec.source);
  replace(spec.sink);
  replace_message(spec.sink_from);
  for (Source& source : spec.other_sources) replace(source.node);
  for (Stage& stage : spec.stages) std::ranges::for_each(stage.from, replace_message);
  for (Sink& sink : spec.other_sinks) {
    replace(sink.node);
    replace_message(sink.from);
  }
}

}  // namespace

Capacity capacity_for(const ledger::Tables& tables, std::span<const SpecPtr> set, CapacityOptions options,
                      job_pool::Progress& progress) {
  for (const SpecPtr& spec : set) {
    if (RefusalPtr why = ledger::drained_host_of(tables, *spec))
      return {.refused = spec, .why = std::move(why), .plant = tables.plant};
  }
  std::vector<NodeIndex> devices;
  ledger::Tables grown = repair::scratch_copy(tables, true);
  if (options.new_sources) {
    for (const SpecPtr& spec : set)
      std::ranges::transform(sources_of(*spec), std::back_inserter(devices), &Source::node);
    sort_and_drop_repeats(devices);
    grown.plant = with_more_devices(*tables.plant, devices, options.limit);
  }
  planner::Planner planner = job_pool::planner_for(grown);
  Capacity capacity{.plant = grown.plant};
  const auto next_copy_of = [&](Spec spec) {
    spec.id = name_of_copy(spec.id, capacity.copies);
    for (const Source& source : options.new_sources ? sources_of(spec) : Sources()) {
      replace_source(spec, source.node,
                     tables.plant->nodes().size() + capacity.copies * devices.size() +
                         (std::ranges::lower_bound(devices, source.node) - devices.begin()));
    }
    return Applicant{with_standing_period(planner, grown.plant, std::make_shared<const Spec>(std::move(spec)))};
  };

  progress.total = options.limit;
  for (; capacity.copies < options.limit && !progress.abandoned; progress.done = ++capacity.copies) {
    std::vector<Applicant> applicants;
    for (const SpecPtr& spec : set) applicants.push_back(next_copy_of(*spec));
    job_pool::Progress of_one_copy;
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
