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
    if (!is_like(hop, like)) continue;
    for (const Run& run : hop.runs()) runs.push_back(run);
  }
  return runs;
}

// Whether the other hop's runs reach into the time from this one's first slot to its last.
bool meets(const WalkedHop& hop, const WalkedHop& other) {
  const auto ends_before = [](std::span<const Run> one, std::span<const Run> next) {
    return one.empty() || next.empty() || std::int64_t{one.back().first} + one.back().count <= next.front().first;
  };
  return !ends_before(hop.runs(), other.runs()) && !ends_before(other.runs(), hop.runs());
}

std::int64_t amount_at(const Runs& runs, std::int32_t slot) {
  std::int64_t amount = 0;
  for (const Run& run : runs) amount += slot >= run.first && slot - run.first < run.count ? run.amount : 0;
  return amount;
}

Runs beyond(const Runs& own, std::span<const Runs> others) {
  absl::InlinedVector<std::int32_t, 32> edges;  // between two of these no amount changes
  const auto add_edges = [&](const Runs& runs) {
    for (const Run& run : runs) edges.insert(edges.end(), {run.first, run.first + run.count});
  };
  add_edges(own);
  std::ranges::for_each(others, add_edges);
  std::ranges::sort(edges);
  Runs runs;
  for (std::size_t index = 0; index + 1 < edges.size(); ++index) {
    const std::int32_t first = edges[index];
    if (first == edges[index + 1]) continue;
    std::int64_t held = 0;
    for (const Runs& other : others) held = std::max(held, amount_at(other, first));
    const auto amount = static_cast<std::int32_t>(std::clamp<std::int64_t>(amount_at(own, first) - held, 0, INT32_MAX));
    if (amount > 0) runs.push_back({first, edges[index + 1] - first, amount});
  }
  return runs;
}

}  // namespace

Walk Sharing::hops_of(const Grant& grant) const {
  return plant_ != nullptr ? walk(*plant_, grant) : walk(source_of_ ? (*source_of_)(grant) : NodeIndex(0), grant);
}

void Sharing::for_each_beyond(const Grant& grant, std::span<const Grant* const> others, Visit visit) const {
  absl::InlinedVector<Walk, 3> sharers;
  for (const Grant* other : others) {
    if (can_share(grant, *other)) sharers.push_back(hops_of(*other));
  }
  const Walk hops = hops_of(grant);
  for (const WalkedHop& hop : hops) {
    if (hop.hop->is_paced()) continue;
    const auto is_alike = [&](const WalkedHop& other) { return is_like(other, hop); };
    bool is_shared = false;
    bool is_met = false;
    bool is_held = false;
    for (const Walk& sharer : sharers) {
      for (const WalkedHop& other : sharer) {
        if (!is_alike(other)) continue;
        is_shared = true;
        is_met |= meets(hop, other);
        is_held |= *other.hop == *hop.hop;
      }
    }
    // Nearly always the others have just the same slots, or none of them.
    if (!is_shared || ((is_held || !is_met) && std::ranges::count_if(hops, is_alike) == 1)) {
      visit(*hop.hop, is_held ? std::span<const Run>() : hop.runs());
    } else if (std::none_of(hops.begin(), &hop, is_alike)) {
      absl::InlinedVector<Runs, 3> held;
      for (const Walk& sharer : sharers) held.push_back(runs_like(sharer, hop));
      visit(*hop.hop, beyond(runs_like(hops, hop), held));
    }
  }
}

std::vector<Hop> Sharing::budget_beyond(const Grant& grant, std::span<const Grant* const> others) const {
  std::vector<Hop> hops;
  hops.reserve(grant.hops.size());
  for_each_beyond(grant, others, [&](const Hop& hop, std::span<const Run> runs) {
    hops.push_back({hop.resource, {runs.begin(), runs.end()}, hop.seats});
  });
  return hops;
}

}  // namespace hollowmere
