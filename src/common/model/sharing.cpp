#include "model/sharing.h"

#include <algorithm>

namespace hollowmere {
namespace {

using Runs = absl::InlinedVector<Run, 8>;

bool is_like(const WalkedHop& one, const WalkedHop& other) {
  return one.resource == other.resource && one.message == other.message && one.hop->seats == 0 && other.hop->seats == 0;
}

// A path can use a resource more than once, so these may overlap.
Runs runs_like(const Walk& hops, const WalkedHop& like) {
  Runs runs;
  for (const WalkedHop& hop : hops) {
    if (is_like(hop, like)) runs.insert(runs.end(), hop.runs().begin(), hop.runs().end());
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

Walk Sharing::hops_of(const Grant& grant) const {
  Walk hops = plant_ != nullptr ? walk(*plant_, grant) : walk(0, grant);
  for (WalkedHop& hop : hops) {
    if (is_blind_) hop.message = Message::none;
  }
  return hops;
}

std::vector<Hop> Sharing::budget_beyond(const Grant& grant, std::span<const Grant* const> others) const {
  absl::InlinedVector<Walk, 2> sharers;
  for (const Grant* other : others) {
    if (can_share(grant, *other)) sharers.push_back(hops_of(*other));
  }
  const Walk hops = hops_of(grant);
  std::vector<Hop> beyond;
  std::vector<Runs> held;
  for (const WalkedHop& hop : hops) {
    held.clear();
    for (const Walk& other : sharers) {
      if (Runs runs = runs_like(other, hop); !runs.empty()) held.push_back(std::move(runs));
    }
    if (held.empty()) {
      beyond.push_back(*hop.hop);
    } else if (std::none_of(hops.begin(), &hop, [&](const WalkedHop& earlier) { return is_like(earlier, hop); })) {
      beyond.push_back(beyond_on(hop.resource, runs_like(hops, hop), held));
    }
  }
  return beyond;
}

}  // namespace hollowmere
