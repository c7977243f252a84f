#include "model/sharing.h"

#include <algorithm>

namespace hollowmere {
namespace {

using Runs = absl::InlinedVector<Run, 8>;

// A path can use a resource more than once, so these may overlap.
Runs runs_on(const Grant& grant, ResourceIndex resource) {
  Runs runs;
  for (const Hop& hop : grant.hops) {
    if (hop.resource == resource) runs.insert(runs.end(), hop.runs.begin(), hop.runs.end());
  }
  return runs;
}

std::int64_t amount_at(const Runs& runs, std::int32_t slot) {
  std::int64_t amount = 0;
  for (const Run& run : runs) amount += slot >= run.first && slot - run.first < run.count ? run.amount : 0;
  return amount;
}

Hop beyond_on(ResourceIndex resource, const Runs& own, std::span<const Runs> others) {
  std::vector<std::int32_t> edges;  // between two of these no amount changes
  const auto add_edges = [&](const Runs& runs) {
    for (const Run& run : runs) edges.insert(edges.end(), {run.first, run.first + run.count});
  };
  add_edges(own);
  std::ranges::for_each(others, add_edges);
  std::ranges::sort(edges);
  Hop beyond{.resource = resource};
  for (std::size_t index = 0; index + 1 < edges.size(); ++index) {
    const std::int32_t first = edges[index];
    if (first == edges[index + 1]) continue;
    std::int64_t held = 0;
    for (const Runs& other : others) held = std::max(held, amount_at(other, first));
    const auto amount = static_cast<std::int32_t>(std::clamp<std::int64_t>(amount_at(own, first) - held, 0, INT32_MAX));
    if (amount > 0) beyond.runs.push_back({first, edges[index + 1] - first, amount});
  }
  return beyond;
}

}  // namespace

std::vector<Hop> budget_beyond(const Grant& grant, std::span<const Grant* const> others) {
  std::vector<Hop> beyond;
  std::vector<Runs> held;
  for (auto hop = grant.hops.begin(); hop != grant.hops.end(); ++hop) {
    held.clear();
    for (const Grant* other : others) {
      if (!can_share(grant, *other)) continue;
      if (Runs runs = runs_on(*other, hop->resource); !runs.empty()) held.push_back(std::move(runs));
    }
    if (held.empty()) {
      beyond.push_back(*hop);
    } else if (std::ranges::find(grant.hops.begin(), hop, hop->resource, &Hop::resource) == hop) {
      beyond.push_back(beyond_on(hop->resource, runs_on(grant, hop->resource), held));
    }
  }
  return beyond;
}

}  // namespace hollowmere
