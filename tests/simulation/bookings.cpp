#include "simulation/bookings.h"

#include <absl/container/btree_map.h>

#include "model/pattern.h"
#include "model/walk.h"

namespace hollowmere::simulation {

// Grants of a chain that agree on all of this carry the message there once.
struct Bookings::Use {
  ResourceIndex resource = 0;
  std::int32_t period = 0;  // in slots
  std::int32_t release_us = 0;
  std::int32_t slot = 0;
  Message message = Message::none;
  const Batching* batching = nullptr;  // of a seat, whose batch starts in that slot
  auto operator<=>(const Use&) const = default;
};

class Bookings::Amounts : public absl::btree_map<Use, std::int64_t> {};

void Bookings::clear() {
  slots_.clear();
  seats_.clear();
  loaded_.clear();
}

const Bookings::Batching* Bookings::batching_of(const Plant& plant, const Spec& spec, const WalkedHop& job) {
  const Stage& stage = spec.stages[job.stage()];
  std::vector<std::int32_t> lengths = batch_times_on(stage, plant.nodes()[index_of_resource(job.resource)]);
  world_.require(job.hop->seats <= lengths.size(), "{} has more seats than its stage states", spec.id);
  lengths.resize(job.hop->seats);
  for (std::int32_t& length : lengths) length = static_cast<std::int32_t>(ceil_div(length, plant.timing().slot_us));
  return &*batchings_.emplace(stage.program, std::move(lengths)).first;
}

void Bookings::include(Amounts& most, const Plant& plant, const Holding& holding) {
  Amounts own;
  for (const Grant& grant : instances_of(*holding.grant)) {
    for (const WalkedHop& hop : walk(*holding.spec, grant)) {
      if (hop.hop->is_paced()) continue;  // PortRules has those
      Use use{hop.resource, grant.period_us / plant.timing().slot_us, grant.release_us, 0, hop.message};
      if (hop.hop->seats > 1) use.batching = batching_of(plant, *holding.spec, hop);
      for (const Run& run : hop.runs()) {
        const std::int32_t end = run.first + (use.batching != nullptr ? 1 : run.count);
        for (use.slot = run.first; use.slot < end; ++use.slot) own[use] += run.amount;
      }
    }
  }
  for (const auto& [use, amount] : own) most[use] = std::max(most[use], amount);
}

void Bookings::add(const Plant& plant, const Chain& chain, std::int64_t sign) {
  const std::int32_t slots = plant.timing().slots();
  slots_.resize(plant.resource_bound(), std::vector<Sum>(slots));
  Amounts granted;
  std::map<PartIndex, Amounts> wanted;
  for (const Holding& holding : chain.grants) {
    if (holding.grant->covers.empty()) include(granted, plant, holding);
    for (const PartIndex part : holding.grant->covers) include(wanted[part], plant, holding);
  }
  load_programs(plant, chain, sign);
  std::set<ResourceIndex> changed;
  const auto add_up = [&](const Use& use, std::int64_t amount, std::optional<PartIndex> failed) {
    changed.insert(use.resource);
    for (std::int32_t shift = 0; shift < slots; shift += use.period) {
      const std::int32_t slot = (use.slot + shift) % slots;
      Sum& sum = use.batching != nullptr ? seats_[use.resource][{use.batching, slot}] : slots_[use.resource][slot];
      (failed ? sum.drawn[*failed] : sum.booked) += sign * amount;
      if (failed && sum.drawn[*failed] == 0) sum.drawn.erase(*failed);
      if (use.batching != nullptr && sign > 0 && sum.booked > 1) world_.count("seats beside another frame");
    }
  };
  for (const auto& [use, amount] : granted) add_up(use, amount, std::nullopt);
  for (const auto& [part, amounts] : wanted) {
    for (const auto& [use, amount] : amounts) {
      if (amount > granted[use]) add_up(use, amount - granted[use], part);
    }
  }
  if (sign < 0) return;
  for (const ResourceIndex resource : changed)
    require_room(plant, resource, seats_.contains(resource) ? with_batches(resource) : slots_[resource],
                 chain.revision);
}

// Frames fill one batch after another, and each batch takes a lane for as long as its own frames need.
std::vector<Bookings::Sum> Bookings::with_batches(ResourceIndex node) const {
  std::vector<Sum> sums = slots_[node];
  for (const auto& [batch, frames] : seats_.at(node)) {
    const std::vector<std::int32_t>& lengths = batch.first->second;
    const auto lanes = [&](std::int64_t seated, std::int32_t offset) {
      const std::int64_t rest = seated % std::ssize(lengths);
      return seated / std::ssize(lengths) + (rest > 0 && offset < lengths[rest - 1] ? 1 : 0);
    };
    for (std::int32_t offset = 0; offset < lengths.back(); ++offset) {
      Sum& sum = sums[(batch.second + offset) % sums.size()];
      sum.booked += lanes(frames.booked, offset);
      for (const auto& [part, more] : frames.drawn)
        sum.drawn[part] += lanes(frames.booked + more, offset) - lanes(frames.booked, offset);
    }
  }
  return sums;
}

// By the programs' names, and not by the keys that the grants carry.
void Bookings::load_programs(const Plant& plant, const Chain& chain, std::int64_t sign) {
  for (const Holding& holding : chain.grants) {
    for (const WalkedHop& job : jobs_of(*holding.grant)) {
      const Stage& stage = holding.spec->stages[job.stage()];
      const Node& node = plant.nodes()[index_of_resource(job.resource)];
      auto& programs = loaded_[node.id];
      auto& sizes = programs[stage.program.empty() ? fmt::format("{} {}", chain.id(), job.stage()) : stage.program];
      sign > 0 ? sizes.insert(stage.memory_mb) : sizes.erase(sizes.find(stage.memory_mb));
      if (sign < 0 || !node.memory_mb) continue;
      std::int64_t used_mb = 0;
      for (const auto& [name, stated] : programs) used_mb += stated.empty() ? 0 : *stated.rbegin();
      world_.require(used_mb <= *node.memory_mb, "revision {} overbooks the memory of {}", chain.revision, node.id);
    }
  }
}

void Bookings::require_room(const Plant& plant, ResourceIndex resource, const std::vector<Sum>& sums,
                            Revision revision) const {
  const std::string& id = plant.part_id(part_of(resource));
  for (const Sum& sum : sums) {
    const std::int64_t free = plant.capacity(resource) - sum.booked;
    world_.require(free >= 0, "revision {} overbooks {}", revision, id);
    for (const auto& [part, amount] : sum.drawn) {
      world_.require(amount <= free, "revision {} overbooks the reserve of {} for a failure of {}", revision, id,
                     plant.part_id(part));
    }
  }
}

}  // namespace hollowmere::simulation
