#include "model/load.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <vector>

#include "model/sharing.h"

namespace hollowmere {
namespace {

// `steps` holds by how much each slot's sum exceeds that of the slot before it.
void add_run(std::vector<std::int64_t>& steps, const Run& run, std::size_t period) {
  // Far past any capacity, and low enough that millions of absurd runs cannot overflow a sum.
  constexpr std::int64_t kCeiling = std::int64_t{1} << 36;
  // Each whole period of a run's length covers every slot once.
  steps[0] += std::min(static_cast<std::int64_t>(run.count / period) * run.amount, kCeiling);
  for (std::size_t first = run.first % period; first < steps.size(); first += period) {
    const std::size_t end = first + run.count % period;
    steps[first] += run.amount;
    if (end >= steps.size()) steps[0] += run.amount;
    steps[end % steps.size()] -= run.amount;
  }
}

}  // namespace

void for_each_load(const Plant& plant, std::span<const Grant* const> grants, const LoadVisitor& visit) {
  std::map<ResourceIndex, std::vector<std::pair<const Hop*, std::size_t>>> users;
  absl::flat_hash_map<ChainKey, std::vector<const Grant*>> by_chain;
  std::deque<std::vector<Hop>> unshared;
  for (const Grant* grant : grants) {
    std::vector<const Grant*>& siblings = by_chain[grant->chain];
    for (const Hop& hop : siblings.empty() ? grant->hops : unshared.emplace_back(budget_beyond(*grant, siblings)))
      users[hop.resource].emplace_back(&hop, grant->period_us / plant.timing().slot_us);
    if (grant->chain != kNoChain) siblings.push_back(grant);
  }
  std::vector<std::int64_t> slots;
  for (const auto& [resource, hops] : users) {
    slots.assign(plant.timing().slots(), 0);
    for (const auto& [hop, period] : hops) {
      for (const Run& run : hop->runs) add_run(slots, run, period);
    }
    std::partial_sum(slots.begin(), slots.end(), slots.begin());
    visit(resource, slots);
  }
}

}  // namespace hollowmere
