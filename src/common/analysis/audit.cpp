#include "analysis/audit.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "analysis/proof.h"
#include "analysis/service.h"
#include "analysis/survival.h"
#include "base/sorted.h"
#include "model/carry.h"
#include "model/claims.h"
#include "model/levels.h"
#include "model/load.h"
#include "model/programs.h"
#include "model/protection.h"
#include "model/zones.h"

namespace hollowmere::analysis {
namespace {

bool holds(const Chain& chain) { return chain.state == State::admitted || chain.state == State::running; }

const char* status_fault(const Chain& chain) {
  const auto is_present = [&](const Holding& holding) {
    return !holding.grant->is_fallback() && *holding.spec == *chain.spec;
  };
  if (holds(chain) && std::ranges::none_of(chain.grants, is_present)) return "has no grant for its spec";
  if (chain.state != State::revoked) return nullptr;
  // It may hold the room of its open changes, and room on which a source may still send.
  const auto is_in_use = [&](const Holding& holding) {
    return holding.generation == chain.leading().generation && holding.phase != Phase::draining;
  };
  if (std::ranges::any_of(chain.grants, is_in_use)) return "still has a grant";
  return chain.trouble ? nullptr : "gives no reason";
}

// Says whether the path is legal, and so whether the grant can be booked.
bool check_grant(const Plant& plant, const Holding& holding, Audit& audit) {
  const Spec& spec = *holding.spec;
  const bool legal = !path_fault(plant, spec, *holding.grant);
  if (legal) audit.worst_miss_bound = std::max(audit.worst_miss_bound, miss_bound(plant, spec, *holding.grant));
  if (const auto fault = grant_fault(plant, spec, *holding.grant)) {
    audit.faults.push_back(fmt::format("{}: {}", spec.id, *fault));
  }
  return legal;
}

// These grants are not booked, but an abort brings them back as they are.
void check_old_room(const Plant& plant, const Chain& chain, Audit& audit) {
  for (const SpecClaim& claim : claims_of(chain)) {
    if (claim.kind != SpecClaim::old_room) continue;
    for (const Grant* grant : claim.grants) {
      if (const auto fault = grant_fault(plant, *claim.spec, *grant))
        audit.faults.push_back(fmt::format("{}: if change {} is aborted, {}", chain.id(), claim.change, *fault));
    }
  }
}

const char* fallback_fault(const Plant& plant, const Chain& chain, const Grant& fallback) {
  if (std::ranges::any_of(covered_now(plant, fallback), [&](PartIndex part) { return uses(plant, fallback, part); }))
    return "a fallback uses a part that it is to cover";
  const auto has_its_phase = [&](const Holding& holding) {
    return !holding.grant->is_fallback() && holding.grant->release_us == fallback.release_us;
  };
  return std::ranges::any_of(chain.grants, has_its_phase) ? nullptr : "a fallback has the phase of no grant";
}

// A chain may lack its protection for a while, but then its status must say so.
void check_protection(const Plant& plant, const Chain& chain, Audit& audit) {
  if (!holds(chain) || chain.spec->protection == Protection::none) return;
  const std::vector<PartIndex> parts = unsurvived_parts(plant, chain);
  ++(parts.empty() ? audit.protected_chains : audit.lacking_protection);
  if (parts.empty() || chain.protection_missing) return;
  audit.faults.push_back(fmt::format("{}: would not survive the loss of {} {}, and its status does not say so",
                                     chain.id(), kind_of_part(parts.front()), plant.part_id(parts.front())));
}

void check_standby(const Chain& chain, Audit& audit) {
  if (!holds(chain) || !chain.spec->standby || chain.standby_missing) return;
  std::vector<const Grant*> grants;
  for (const Holding& holding : chain.grants) {
    if (holding.phase == Phase::draining || holding.grant->is_fallback() || *holding.spec != *chain.spec) continue;
    if (std::ranges::any_of(grants, [&](const Grant* twin) { return has_own_edge_nodes(*holding.grant, *twin); }))
      return;
    grants.push_back(holding.grant.get());
  }
  audit.faults.push_back(chain.id() + ": has no standby with edge nodes of its own, and its status does not say so");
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

// What segments and real frames take at all times.
class SteadyLoads {
 public:
  explicit SteadyLoads(const Plant& plant) : plant_(plant), levels_(plant) {}

  void add_chain(std::string_view id, std::span<const Grant* const> grants) {
    carried_.add(plant_, grants, 1);
    if (!plant_.has_segments()) return;
    ids_.push_back(id);
    levels_.set(ids_.size(), flows_of(plant_, grants));
  }

  void check(const Machines& machines, Audit& audit) {
    absl::flat_hash_set<NodeIndex> processes;
    for (const NodeIndex node : carried_.nodes()) {
      std::optional<AgentOverload> overload = passes_carry_mbps(plant_, node, carried_.bits_at(node));
      if (!overload && processes.insert(machines.agent_of(node)).second) {
        if (const AgentUse use = carried_.use_at(node, machines); !use.fits()) overload = {.node = node, .use = use};
      }
      if (overload)
        audit.faults.push_back(
            fmt::format("node {}: {}", plant_.nodes()[node].id, overload->describe(plant_, machines)));
    }
    levels_.settle();
    const Queues& queues = levels_.queues();
    for (NodeIndex index = 0; index < plant_.nodes().size(); ++index) {
      const Node& node = plant_.nodes()[index];
      for (const Plant::Port& port : plant_.ports(index)) {
        const Queues::Fill fill = queues.fill(port.out);
        if (const auto limit = queues.limit_passed(port.out, fill)) {
          audit.faults.push_back(fmt::format("link {} from {} is overbooked: {}", plant_.links()[port.link].id, node.id,
                                             queues.describe(port.out, fill, *limit)));
        }
      }
    }
    std::vector<std::string> late;
    for (const Obstacle& one : levels_.overdrawn())
      late.push_back(fmt::format("{}: {}", ids_[one.chain - 1], levels_.describe(one)));
    sort_and_drop_repeats(late);
    audit.faults.insert(audit.faults.end(), late.begin(), late.end());
  }

 private:
  const Plant& plant_;
  Levels levels_;
  std::vector<std::string_view> ids_;  // of the chains in the levels, whose keys count from 1
  AgentLoads carried_;
};

// Whether the second of these grants flows beside the first for good, and is not about to replace it or be replaced.
// The cluster says which are. Grants without ids were written by hand, and are twins if the chain lacks nothing.
bool are_twins(const Chain& chain, std::span<const Holding* const> flowing) {
  if (!has_twin(*chain.spec) || flowing.size() != 2) return false;
  if (flowing[0]->id != 0) return flowing[0]->twin == flowing[1]->id || flowing[1]->twin == flowing[0]->id;
  return !(chain.spec->standby ? chain.standby_missing : chain.protection_missing);
}

void check_pacers(const Plant& plant, const Chain& chain, Audit& audit) {
  const auto check = [&](const Holding& one, const Holding& twin) {
    if (const auto fault = pacer_fault(plant, *one.grant, *twin.grant))
      audit.faults.push_back(fmt::format("{}: {}", chain.id(), *fault));
  };
  std::vector<const Holding*> flowing;
  std::vector<const Holding*> fallbacks;
  for (const Holding& holding : chain.grants) {
    if (holding.phase == Phase::active && *holding.spec == *chain.spec)
      (holding.grant->is_fallback() ? fallbacks : flowing).push_back(&holding);
  }
  for (const Holding* holding : flowing) {
    check(*holding, *holding);
    for (const Holding* fallback : fallbacks) {
      if (fallback->twin == holding->id || (fallback->twin == 0 && holding == flowing.front()))
        check(*fallback, *holding);
    }
  }
  if (are_twins(chain, flowing)) check(*flowing[1], *flowing[0]);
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

Audit audit(const Plant& plant, std::span<const ChainPtr> chains, const Machines& machines) {
  Audit audit;
  absl::flat_hash_set<std::string_view> ids;
  std::vector<const Grant*> legal;
  SteadyLoads steady(plant);
  for (const ChainPtr& chain : chains) {
    if (!ids.insert(chain->id()).second) audit.faults.push_back(chain->id() + ": is listed more than once");
    if (const char* fault = status_fault(*chain)) {
      audit.faults.push_back(fmt::format("{}: is {}, but {}", chain->id(), name_of(chain->state), fault));
    }
    audit.chains += holds(*chain) ? 1 : 0;
    const std::size_t known = legal.size();
    for (const Holding& holding : chain->grants) {
      audit.cutting_frames += holding.grant->cuts_frames ? 1 : 0;
      ++(holding.grant->is_fallback() ? audit.fallbacks : audit.grants);
      if (!check_grant(plant, holding, audit)) continue;
      legal.push_back(holding.grant.get());
      if (const char* fault = holding.grant->is_fallback() ? fallback_fault(plant, *chain, *holding.grant) : nullptr)
        audit.faults.push_back(fmt::format("{}: {}", chain->id(), fault));
    }
    if (legal.size() - known == chain->grants.size()) {
      check_protection(plant, *chain, audit);
      check_pacers(plant, *chain, audit);
    }
    steady.add_chain(chain->id(), std::span(legal).subspan(known));
    check_standby(*chain, audit);
    check_old_room(plant, *chain, audit);
  }
  check_capacity(plant, legal, audit);
  check_memory(plant, legal, audit);
  steady.check(machines, audit);
  return audit;
}

}  // namespace hollowmere::analysis
