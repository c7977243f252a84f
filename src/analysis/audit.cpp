#include "analysis/audit.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "analysis/proof.h"
#include "model/load.h"
#include "model/programs.h"

namespace hollowmere::analysis {
namespace {

bool holds(const Chain& chain) { return chain.state == State::admitted || chain.state == State::running; }

const char* status_fault(const Chain& chain) {
  const auto is_present = [&](const Holding& holding) { return *holding.spec == *chain.spec; };
  if (holds(chain) && std::ranges::none_of(chain.grants, is_present)) return "has no grant for its spec";
  if (chain.state != State::revoked) return nullptr;
  if (!chain.grants.empty()) return "still has a grant";
  return chain.trouble ? nullptr : "gives no reason";
}

// Says whether the path is legal, and so whether the grant can be booked.
bool check_grant(const Plant& plant, const Holding& holding, Audit& audit) {
  const Spec& spec = *holding.spec;
  const bool legal = !path_fault(plant, spec, *holding.grant);
  if (legal) audit.worst_miss_bound = std::max(audit.worst_miss_bound, miss_bound(plant, spec, *holding.grant));
  if (const auto fault = proof_fault(plant, spec, *holding.grant)) {
    audit.faults.push_back(fmt::format("{}: {}", spec.id, *fault));
  }
  return legal;
}

std::string overbooking(const Plant& plant, ResourceIndex resource, std::size_t slot, std::int64_t amount) {
  const std::string& id = plant.part_id(part_of(resource));
  const bool link = is_link_resource(resource);
  return fmt::format("{}: slot {} is overbooked with {} of {} {}",
                     link ? fmt::format("link {} from {}", id, plant.nodes()[plant.from(resource)].id) : "node " + id,
                     slot, amount, plant.capacity(resource), link ? "bytes" : "lanes");
}

void check_capacity(const Plant& plant, std::span<const Grant* const> grants, Audit& audit) {
  double booked = 0;
  for_each_load(plant, grants, [&](ResourceIndex resource, std::span<const std::int64_t> slots) {
    const auto fullest = std::ranges::max_element(slots);
    if (*fullest > plant.capacity(resource)) {
      audit.faults.push_back(overbooking(plant, resource, fullest - slots.begin(), *fullest));
    }
    if (!is_link_resource(resource)) booked = std::accumulate(slots.begin(), slots.end(), booked);
  });
  double lanes = 0;
  for (const Node& node : plant.nodes()) lanes += node.removed ? 0 : node.lanes;
  audit.compute_booked = booked / std::max(lanes * plant.timing().slots(), 1.0);
}

void check_memory(const Plant& plant, std::span<const Grant* const> grants, Audit& audit) {
  LoadedPrograms programs;
  for (const Grant* grant : grants) {
    for (const ProgramUse& use : grant->programs) programs.add(use);
  }
  for (NodeIndex index = 0; index < plant.nodes().size(); ++index) {
    const Node& node = plant.nodes()[index];
    if (!node.memory_mb || programs.used_mb(index) <= *node.memory_mb) continue;
    audit.faults.push_back(
        fmt::format("node {}: its programs take {} of {} MB", node.id, programs.used_mb(index), *node.memory_mb));
  }
}

}  // namespace

Audit audit(const Plant& plant, std::span<const ChainPtr> chains) {
  Audit audit;
  absl::flat_hash_set<std::string_view> ids;
  std::vector<const Grant*> legal;
  for (const ChainPtr& chain : chains) {
    if (!ids.insert(chain->id()).second) audit.faults.push_back(chain->id() + ": is listed more than once");
    if (const char* fault = status_fault(*chain)) {
      audit.faults.push_back(fmt::format("{}: is {}, but {}", chain->id(), name_of(chain->state), fault));
    }
    audit.chains += holds(*chain) ? 1 : 0;
    audit.grants += chain->grants.size();
    for (const Holding& holding : chain->grants) {
      audit.cutting_frames += holding.grant->cuts_frames ? 1 : 0;
      if (check_grant(plant, holding, audit)) legal.push_back(holding.grant.get());
    }
  }
  check_capacity(plant, legal, audit);
  check_memory(plant, legal, audit);
  return audit;
}

}  // namespace hollowmere::analysis
