#include "admission/weight.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/core.h>
#include <algorithm>
#include <numeric>

#include "model/pattern.h"

namespace hollowmere::admission {
namespace {

// The slots that booking or releasing the grants writes. A fallback draws on the reserve once for each part that it
// covers.
std::int64_t slots_of(const ledger::Ledger& ledger, const std::vector<const Grant*>& grants) {
  const std::int32_t slot_us = ledger.plant().timing().slot_us;
  const auto period_of = [&](const Grant& grant) { return std::max(1, pattern_slots(grant, slot_us)); };
  absl::flat_hash_map<ResourceIndex, std::int64_t> row_lengths;
  for (const Grant* grant : grants) {
    for (const Hop& hop : grant->hops) {
      const std::int64_t booked = std::max<std::int64_t>(std::ssize(ledger.occupancy().row(hop.resource)), 1);
      std::int64_t& length = row_lengths.try_emplace(hop.resource, booked).first->second;
      length = std::lcm(length, std::int64_t{period_of(*grant)});
    }
  }
  std::int64_t slots = 0;
  for (const Grant* grant : grants) {
    const std::int32_t period = period_of(*grant);
    const std::int64_t times = std::max<std::int64_t>(std::ssize(grant->covers), 1);
    for (const Hop& hop : grant->hops) {
      if (hop.is_paced()) continue;
      for_each_draw(*grant, slot_us, hop.resource, hop.runs, [&](const Draw& draw, std::int32_t /*instance*/) {
        slots += times * std::min(draw.count, period) * (row_lengths.at(hop.resource) / period);
      });
    }
  }
  return slots;
}

}  // namespace

RefusalPtr excess_weight_of(const ledger::Ledger& ledger, const ledger::Decide& decide) {
  // One chain cannot be sent in parts. A plan for an older plant is made again anyway.
  if (!decide.changeover || decide.steps.size() <= 2) return nullptr;
  const auto is_put = [](const ledger::Step& step) { return std::holds_alternative<ledger::Put>(step); };
  if (decide.plant_version != ledger.tables().plant_version && std::ranges::any_of(decide.steps, is_put))
    return nullptr;
  if (ledger::first_refused(decide) != nullptr) return nullptr;  // it books nothing
  std::vector<const Grant*> booked;
  std::vector<const Grant*> freed;
  for (const ledger::Step& step : decide.steps) {
    const auto* put = std::get_if<ledger::Put>(&step);
    if (put != nullptr) {
      for (const GrantPtr& grant : put->grants) booked.push_back(grant.get());
    }
    const bool keeps_its_grants = put != nullptr && (put->grants.empty() || !put->keeps.empty());
    const ChainPtr chain = keeps_its_grants ? nullptr : ledger.find_live(id_of(step));
    for (const Holding& holding : chain ? chain->grants : std::span<const Holding>())
      freed.push_back(holding.grant.get());
  }
  const std::int64_t slots = std::max(slots_of(ledger, booked), slots_of(ledger, freed));
  if (slots <= kMostSlotsAtOnce) return nullptr;
  return make_refusal(
      Reason::too_large,
      fmt::format("this changeover would book or free {} million slots at once, which would hold up "
                  "repairs; the limit is {} million. Send it in {} parts, or not as an atomic one",
                  ceil_div(slots, 1'000'000), kMostSlotsAtOnce / 1'000'000, ceil_div(slots, kMostSlotsAtOnce)));
}

}  // namespace hollowmere::admission
