#include "model/reserve.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <optional>
#include <utility>

#include "base/check.h"
#include "model/pattern.h"

namespace hollowmere {

std::vector<Draw> draws_of(std::span<const Grant* const> grants, std::int32_t slot_us, Sharing sharing) {
  std::vector<Draw> draws;
  absl::InlinedVector<const Grant*, 8> carrying;
  for (const Grant* grant : grants) {
    if (!grant->is_fallback()) carrying.push_back(grant);
  }
  const std::size_t ordinary = carrying.size();
  for (auto fallback = grants.begin(); fallback != grants.end(); ++fallback) {
    // Mostly all of its parts have the same grants beside it.
    std::optional<decltype(carrying)> beside;
    std::vector<Hop> beyond;
    for (const PartIndex part : (*fallback)->covers) {
      carrying.resize(ordinary);
      std::copy_if(grants.begin(), fallback, std::back_inserter(carrying),
                   [&](const Grant* earlier) { return std::ranges::binary_search(earlier->covers, part); });
      if (beside != carrying) beyond = sharing.budget_beyond(**fallback, beside.emplace(carrying));
      for (const Hop& hop : beyond) {
        if (hop.seats > 0) continue;
        for_each_in_pattern((*fallback)->rate, hop.runs, [&](const Run& run) {
          draws.push_back({hop.resource, part, pattern_slots(**fallback, slot_us), run.first, run.count, run.amount});
        });
      }
    }
  }
  std::ranges::sort(draws);
  return draws;
}

void Reserve::add_up(std::span<const Draw> draws, std::vector<std::int32_t>& sums) const {
  const auto slots = static_cast<std::int32_t>(most_.size());
  sums.assign(slots, 0);
  for (const Draw& draw : draws) {
    for (std::int32_t start = draw.first % draw.period; start < slots; start += draw.period) {
      for (std::int32_t left = draw.count, slot = start; left > 0; --left, slot = slot + 1 == slots ? 0 : slot + 1) {
        // Past any capacity, and safe to add to.
        sums[slot] = static_cast<std::int32_t>(std::min<std::int64_t>(std::int64_t{sums[slot]} + draw.amount, 1 << 30));
      }
    }
  }
}

void Reserve::read_draws(PartIndex part, std::vector<std::int32_t>& drawn) const {
  const auto found = by_part_.find(part);
  add_up(found == by_part_.end() ? std::span<const Draw>() : found->second, drawn);
}

void Reserve::add(std::span<const Draw> draws, std::int32_t slots) {
  const std::size_t known = most_.size();
  most_.resize(slots);
  for (std::size_t slot = known; known > 0 && slot < most_.size(); ++slot) most_[slot] = most_[slot - known];
  std::vector<Draw>& all = by_part_[draws.front().part];
  all.insert(all.end(), draws.begin(), draws.end());
  thread_local std::vector<std::int32_t> drawn;
  add_up(all, drawn);
  for (std::int32_t slot = 0; slot < slots; ++slot) most_[slot] = std::max(most_[slot], drawn[slot]);
  total_ = std::accumulate(most_.begin(), most_.end(), std::int64_t{0});
}

// Only the slots in which this part drew the most can fall, and mostly another part is soon found to draw as much.
void Reserve::remove(std::span<const Draw> draws) {
  const auto entry = by_part_.find(draws.front().part);
  CHECK(entry != by_part_.end());
  thread_local std::vector<std::int32_t> drawn;
  thread_local std::vector<std::int32_t> removed;
  add_up(entry->second, drawn);
  add_up(draws, removed);
  for (const Draw& draw : draws) {
    const auto found = std::ranges::find(entry->second, draw);
    CHECK(found != entry->second.end());
    *found = entry->second.back();
    entry->second.pop_back();
  }
  if (entry->second.empty()) by_part_.erase(entry);

  thread_local std::vector<std::pair<std::size_t, std::int32_t>> falling;  // slots, with what they held
  falling.clear();
  for (std::size_t slot = 0; slot < most_.size(); ++slot) {
    if (removed[slot] > 0 && drawn[slot] == most_[slot]) falling.emplace_back(slot, std::exchange(most_[slot], 0));
  }
  for (auto other = by_part_.begin(); other != by_part_.end() && !falling.empty(); ++other) {
    add_up(other->second, drawn);
    std::erase_if(falling, [&](const auto& was) {
      return (most_[was.first] = std::max(most_[was.first], drawn[was.first])) == was.second;
    });
  }
  total_ = std::accumulate(most_.begin(), most_.end(), std::int64_t{0});
}

}  // namespace hollowmere
