#pragma once

// The rule for a link in docs/model.md, followed one frame at a time, and budgets to try it on.

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "model/grant.h"
#include "planner/workshop.h"

namespace hollowmere::workshop {

inline std::optional<std::int64_t> sent_frame_by_frame(std::span<const Run> runs, std::int64_t ready,
                                                       std::int32_t payload, std::int32_t capacity) {
  const auto next_frame = [&] { return std::clamp(payload, 42, 1'500) + 42; };
  std::int64_t room = 0;
  std::int64_t series_ends = -1;
  for (const Run& run : runs) {
    for (std::int64_t slot = std::max<std::int64_t>(ready, run.first); slot < run.first + run.count; ++slot) {
      room = run.amount + (run.amount == capacity && slot == series_ends ? room : 0);
      series_ends = run.amount == capacity ? slot + 1 : -1;
      while (next_frame() <= room) {
        room -= next_frame();
        payload -= 1'500;
        if (payload <= 0) return slot + 1;
      }
    }
  }
  return std::nullopt;
}

struct Budget {
  decltype(Hop::runs) runs;
  std::int32_t payload;
  std::int32_t capacity;
};

inline Budget random_budget(Dice& dice) {
  Budget budget{{},
                dice.pick<std::int32_t>({0, 100, 1'500, 1'501, 3'000, 4'700, 9'000}),
                dice.pick<std::int32_t>({400, 1'541, 1'542, 2'500, 5'000})};
  for (std::int32_t slot = 0, left = dice.between(1, 8); left > 0; --left) {
    const std::int32_t amount = dice.pick<std::int32_t>({83, 84, 242, 1'541, 1'542, 1'626, 3'084, 5'000, 5'000});
    budget.runs.push_back({slot, dice.between(1, 4), std::min(amount, budget.capacity)});
    slot += budget.runs.back().count + dice.between(0, 1);
  }
  return budget;
}

}  // namespace hollowmere::workshop
