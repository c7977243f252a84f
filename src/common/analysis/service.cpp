#include "analysis/service.h"

#include <fmt/core.h>
#include <algorithm>

#include "analysis/proof.h"
#include "model/pacers.h"
#include "model/protection.h"
#include "model/segment.h"
#include "model/walk.h"

namespace hollowmere::analysis {
namespace {

using Fault = std::optional<std::string>;

// A program counts once on a node, at the most that any of the stages states.
std::int64_t memory_on(NodeIndex node, std::span<const ProgramUse> uses) {
  std::int64_t total = 0;
  for (const ProgramUse& use : uses) {
    const auto outweighs = [&](const ProgramUse& other) {
      return other.node == node && other.program == use.program &&
             std::pair(other.memory_mb, &other) > std::pair(use.memory_mb, &use);
    };
    if (use.node == node && std::ranges::none_of(uses, outweighs)) total += use.memory_mb;
  }
  return total;
}

Fault memory_fault(const Plant& plant, const Grant& grant) {
  for (const ProgramUse& use : grant.programs) {
    const Node& node = plant.nodes()[use.node];
    if (const std::int64_t used = memory_on(use.node, grant.programs); node.memory_mb && used > *node.memory_mb)
      return fmt::format("{} would hold programs of {} MB in {} MB", node.id, used, *node.memory_mb);
  }
  return std::nullopt;
}

Fault standby_fault(std::span<const GrantPtr> grants) {
  const auto is_standby = [&](const GrantPtr& grant) {
    return !grant->is_fallback() && has_own_edge_nodes(*grant, *grants.front());
  };
  if (std::ranges::any_of(grants.subspan(1), is_standby)) return std::nullopt;
  return "it has no standby with edge nodes of its own";
}

Fault protection_fault(const Plant& plant, const Spec& spec, std::span<const GrantPtr> grants) {
  absl::InlinedVector<const Grant*, 8> kept;
  for (const GrantPtr& grant : grants) {
    // The ledger keeps a second grant only where the spec asks for one.
    if (kept.empty() || grant->is_fallback() || has_twin(spec)) kept.push_back(grant.get());
  }
  const Exposure exposure = exposure_of(plant, spec, kept);
  if (exposure.missing.empty()) return std::nullopt;
  const PartIndex part = exposure.missing.front();
  return fmt::format("it would not survive the loss of {}{}{}", is_zone_part(part) ? "zone " : "", plant.part_id(part),
                     std::ranges::binary_search(exposure.exposed, part) ? "" : " within its survival_us");
}

}  // namespace

Fault grant_fault(const Plant& plant, const Spec& spec, const Grant& grant) {
  if (Fault fault = proof_fault(plant, spec, grant)) return fault;
  if (spec.attached && !grant.books_headers && !spec.books_headers.value) {
    Spec with_headers = spec;
    with_headers.books_headers.value = true;
    if (proof_fault(plant, with_headers, grant)) return "its links have no room for the headers of its packets";
  }
  return memory_fault(plant, grant);
}

Fault pacer_fault(const Plant& plant, const Grant& grant, const Grant& twin) {
  if (!plant.has_segments()) return std::nullopt;
  const std::vector<Stretch> stretches = stretches_of(plant, twin);
  for (const Stretch& own : stretches_of(plant, grant)) {
    const Stretch* other = find_stretch(stretches, own.device, own.from_device);
    if (other != nullptr && other->host != own.host)
      return fmt::format("its grants give {} two hosts", plant.nodes()[own.device].id);
  }
  const Walk hops = walk(plant, grant);
  const Walk twins = walk(plant, twin);
  for (const Segment& own : segments_of(grant.hops)) {
    const NodeIndex sender = own.sender(plant);
    for (const Segment& other : segments_of(twin.hops)) {
      if (!plant.is_hosted(sender) && yields_its_pacer(plant, other, grant.covers)) continue;
      if (other.sender(plant) == sender && twins[other.first].message == hops[own.first].message &&
          other.hops.front().pacer == own.hops.front().pacer && !std::ranges::equal(own.hops, other.hops))
        return fmt::format("{} would send two segments through one pacer at once", plant.nodes()[sender].id);
    }
  }
  return std::nullopt;
}

bool has_own_edge_nodes(const Grant& grant, const Grant& twin) {
  return std::ranges::none_of(grant.hops, [&](const Hop& hop) {
    return !is_link_resource(hop.resource) && std::ranges::count(twin.hops, hop.resource, &Hop::resource) > 0;
  });
}

Fault service_fault(const Plant& plant, const Spec& spec, std::span<const GrantPtr> grants,
                    std::span<const NodeIndex> may_lack) {
  if (grants.empty() || grants.front()->is_fallback()) return "it has no grant";
  for (const GrantPtr& grant : grants) {
    if (Fault fault = grant_fault(plant, spec, *grant)) return fault;
    if (Fault fault = pacer_fault(plant, *grant, *grants.front())) return fault;
    for (const NodeIndex end : grant->without) {
      if (std::ranges::count(may_lack, end) == 0) return fmt::format("it leaves out {}", plant.nodes()[end].id);
    }
  }
  if (Fault fault = spec.standby ? standby_fault(grants) : std::nullopt) return fault;
  return spec.protection == Protection::none ? std::nullopt : protection_fault(plant, spec, grants);
}

}  // namespace hollowmere::analysis
