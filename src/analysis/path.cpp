#include <fmt/format.h>
#include <algorithm>

#include "analysis/proof.h"

namespace hollowmere::analysis {
namespace {

using Fault = std::optional<std::string>;

Fault timing_fault(const Plant& plant, const Spec& spec, const Grant& grant) {
  const Timing& timing = plant.timing();
  if (!spec.rate.is_valid_for(spec.period_us) || spec.period_us % timing.slot_us != 0 ||
      timing.hyperperiod_us % (spec.rate ? spec.rate.pattern_us() : spec.period_us) != 0) {
    return fmt::format("the period of {} us does not fit the plant's slots", spec.period_us);
  }
  if (grant.period_us != spec.period_us || grant.rate != spec.rate) return "the grant's period is not the spec's";
  if (grant.release_us % timing.slot_us != 0 || grant.release_us < 0 || grant.release_us >= spec.period_us ||
      spec.release_us.value_or(grant.release_us) != grant.release_us) {
    return fmt::format("a release at {} us is not allowed", grant.release_us);
  }
  return std::nullopt;
}

Fault runs_fault(const Plant& plant, const Hop& hop, std::int64_t release) {
  const auto on_part = [&](std::string_view what) {
    return fmt::format("on {}, {}", plant.part_id(part_of(hop.resource)), what);
  };
  std::int64_t free_from = release;
  std::int64_t slots = 0;
  for (const Run& run : hop.runs) {
    if (run.count < 1 || run.amount < 1) return on_part("a run is empty");
    if (run.first < free_from) return on_part("runs overlap, are out of order or start before the release");
    if (!is_link_resource(hop.resource) && run.amount != 1) return on_part("a run does not hold exactly one lane");
    free_from = std::int64_t{run.first} + run.count;
    slots += run.count;
  }
  if (slots > kMaxHopSlots) return on_part(fmt::format("the runs have more than {} slots", kMaxHopSlots));
  return std::nullopt;
}

// Follows a message from the source.
class Walk {
 public:
  Walk(const Plant& plant, const Spec& spec) : plant_(plant), spec_(spec), at_(spec.source) {}

  Fault send(ResourceIndex resource) {
    if (plant_.from(resource) != at_) {
      return fmt::format("link {} does not continue from {}", plant_.part_id(part_of(resource)), here().id);
    }
    if (!may_send_) return fmt::format("{} forwards but is no switch", here().id);
    at_ = plant_.to(resource);
    if (here().removed) return fmt::format("{} has been removed", here().id);
    may_send_ = here().kind == NodeKind::network_switch;
    return std::nullopt;
  }

  Fault compute(NodeIndex node) {
    if (node != at_ || here().kind != NodeKind::edge || stage_ == spec_.stages.size()) {
      return fmt::format("no stage can run on {} at this point of the path", plant_.nodes()[node].id);
    }
    const Stage& stage = spec_.stages[stage_++];
    if (!has_labels(here(), stage) || !allows(stage, node)) {
      return fmt::format("{} does not meet the needs of stage {}", here().id, stage_ - 1);
    }
    may_send_ = true;
    return std::nullopt;
  }

  [[nodiscard]] bool arrived() const { return at_ == spec_.sink && stage_ == spec_.stages.size(); }

 private:
  [[nodiscard]] const Node& here() const { return plant_.nodes()[at_]; }

  const Plant& plant_;
  const Spec& spec_;
  NodeIndex at_;
  std::size_t stage_ = 0;
  bool may_send_ = true;
};

bool is_device(const Plant& plant, NodeIndex node) {
  return plant.has_part(node_part(node)) && plant.nodes()[node].kind == NodeKind::device;
}

}  // namespace

bool has_labels(const Node& node, const Stage& stage) {
  return std::ranges::all_of(stage.needs, [&](const std::string& label) {
    return std::ranges::find(node.labels, label) != node.labels.end();
  });
}

bool allows(const Stage& stage, NodeIndex node) {
  return stage.on.empty() || std::ranges::find(stage.on, node) != stage.on.end();
}

std::optional<std::string> path_fault(const Plant& plant, const Spec& spec, const Grant& grant) {
  if (Fault fault = timing_fault(plant, spec, grant)) return fault;
  if (!is_device(plant, spec.source) || !is_device(plant, spec.sink) || grant.hops.empty()) {
    return "a path leads from a device to a device, over at least one hop";
  }
  const std::int64_t release = grant.release_us / plant.timing().slot_us;
  Walk walk(plant, spec);
  for (const Hop& hop : grant.hops) {
    if (!plant.has_part(part_of(hop.resource))) return "the path uses a link or a node that the plant does not have";
    if (Fault fault = runs_fault(plant, hop, release)) return fault;
    Fault fault =
        is_link_resource(hop.resource) ? walk.send(hop.resource) : walk.compute(index_of_resource(hop.resource));
    if (fault) return fault;
  }
  if (!walk.arrived()) return "the path does not run every stage and end at the sink";
  return std::nullopt;
}

}  // namespace hollowmere::analysis
