#include "converter/frozen/analysis/service.h"

#include <fmt/core.h>
#include <algorithm>

#include "converter/frozen/analysis/proof.h"
#include "converter/frozen/model/protection.h"

namespace frozen::analysis {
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

bool has_own_edge_nodes(const Grant& grant, const Grant& twin) {
  return std::ranges::none_of(grant.hops, [&](const Hop& hop) {
    return !is_link_resource(hop.resource) && std::ranges::count(twin.hops, hop.resource, &Hop::resource) > 0;
  });
}

}  // namespace frozen::analysis
