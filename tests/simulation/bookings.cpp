#include "simulation/bookings.h"

#include <absl/container/btree_map.h>

#include "model/pattern.h"

namespace hollowmere::simulation {
namespace {

// Grants of a chain that agree on all of this carry the message there once.
struct Use {
  ResourceIndex resource = 0;
  std::int32_t period = 0;  // in slots
  std::int32_t release_us = 0;
  std::int32_t slot = 0;
  std::int64_t message = 0;  // a stage's number, or the complement of a source's node
  auto operator<=>(const Use&) const = default;
};

using Amounts = absl::btree_map<Use, std::int64_t>;

void include(Amounts& most, const Holding& holding, const Timing& timing) {
  Amounts own;
  for (const Grant& grant : instances_of(*holding.grant)) {
    std::int64_t stages = 0;
    for (const Hop& hop : grant.hops) {
      if (!is_link_resource(hop.resource)) ++stages;
      const std::int64_t message = stages == 0 ? ~std::int64_t{holding.spec->source} : stages - 1;
      for (const Run& run : hop.runs) {
        for (std::int32_t slot = run.first; slot < run.first + run.count; ++slot)
          own[{hop.resource, grant.period_us / timing.slot_us, grant.release_us, slot, message}] += run.amount;
      }
    }
  }
  for (const auto& [use, amount] : own) most[use] = std::max(most[use], amount);
}

}  // namespace

void Bookings::clear() {
  slots_.clear();
  loaded_.clear();
}

void Bookings::add(const Plant& plant, const Chain& chain, std::int64_t sign) {
  const Timing& timing = plant.timing();
  slots_.resize(plant.resource_bound() * timing.slots());
  Amounts granted;
  std::map<PartIndex, Amounts> wanted;
  for (const Holding& holding : chain.grants) {
    if (holding.grant->covers.empty()) include(granted, holding, timing);
    for (const PartIndex part : holding.grant->covers) include(wanted[part], holding, timing);
  }
  load_programs(plant, chain, sign);
  const auto add_up = [&](const Use& use, std::int64_t amount, std::optional<PartIndex> failed) {
    for (std::int32_t shift = 0; shift < timing.slots(); shift += use.period) {
      const std::size_t slot = use.resource * timing.slots() + (use.slot + shift) % timing.slots();
      (failed ? slots_[slot].drawn[*failed] : slots_[slot].booked) += sign * amount;
      if (sign > 0) require_room(plant, slot, chain.revision);
    }
  };
  for (const auto& [use, amount] : granted) add_up(use, amount, std::nullopt);
  for (const auto& [part, amounts] : wanted) {
    for (const auto& [use, amount] : amounts) {
      if (amount > granted[use]) add_up(use, amount - granted[use], part);
    }
  }
}

// By the programs' names, and not by the keys that the grants carry.
void Bookings::load_programs(const Plant& plant, const Chain& chain, std::int64_t sign) {
  for (const Holding& holding : chain.grants) {
    std::size_t index = 0;
    for (const Hop& hop : holding.grant->hops) {
      if (is_link_resource(hop.resource)) continue;
      const Stage& stage = holding.spec->stages[index++];
      const Node& node = plant.nodes()[index_of_resource(hop.resource)];
      auto& programs = loaded_[node.id];
      auto& sizes = programs[stage.program.empty() ? fmt::format("{} {}", chain.id(), index) : stage.program];
      sign > 0 ? sizes.insert(stage.memory_mb) : sizes.erase(sizes.find(stage.memory_mb));
      if (sign < 0 || !node.memory_mb) continue;
      std::int64_t used_mb = 0;
      for (const auto& [name, stated] : programs) used_mb += stated.empty() ? 0 : *stated.rbegin();
      world_.require(used_mb <= *node.memory_mb, "revision {} overbooks the memory of {}", chain.revision, node.id);
    }
  }
}

void Bookings::require_room(const Plant& plant, std::size_t slot, Revision revision) const {
  const auto resource = static_cast<ResourceIndex>(slot / plant.timing().slots());
  const std::int64_t free = plant.capacity(resource) - slots_[slot].booked;
  if (free < 0) world_.require(false, "revision {} overbooks {}", revision, plant.part_id(part_of(resource)));
  for (const auto& [part, amount] : slots_[slot].drawn) {
    if (amount <= free) continue;
    world_.require(false, "revision {} overbooks the reserve of {} for a failure of {}", revision,
                   plant.part_id(part_of(resource)), plant.part_id(part));
  }
}

}  // namespace hollowmere::simulation
