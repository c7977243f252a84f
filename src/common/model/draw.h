#pragma once

// The capacity rule: which slots a grant takes, and how they add up. The planner, the ledger and the agents all book
// through this. Seats in batches become draws in model/seats.h. Segments take no slots (model/queues.h).

#include <algorithm>
#include <compare>
#include <cstdint>
#include <span>

#include "model/pattern.h"
#include "model/sharing.h"

namespace hollowmere {

// Stands for the part of a frame that needs no failure.
inline constexpr PartIndex kGranted = ~PartIndex{0};

// What one run takes of one resource, once in every `period` slots.
struct Draw {
  ResourceIndex resource = 0;
  PartIndex part = kGranted;  // whose failure brings it, for a fallback
  std::int32_t period = 0;
  std::int32_t first = 0;
  std::int32_t count = 0;
  std::int32_t amount = 0;
  auto operator<=>(const Draw&) const = default;
};

// Calls `visit` with a draw for each of the runs and each instance of the grant's pattern, and that instance's number.
template <class Visit>
void for_each_draw(const Grant& grant, std::int32_t slot_us, ResourceIndex resource, std::span<const Run> runs,
                   Visit visit) {
  const std::int32_t period = std::max(1, pattern_slots(grant, slot_us));
  for (const Run& run : runs) {
    std::int32_t instance = 0;
    for_each_in_pattern(grant.rate, {&run, 1}, [&](const Run& own) {
      visit(Draw{resource, kGranted, period, own.first, own.count, own.amount}, instance++);
    });
  }
}

// The same for all that the grant takes beyond those `others` of its chain, apart from seats. `visit` gets the hop too.
template <class Visit>
void for_each_draw_beyond(const Grant& grant, std::int32_t slot_us, const Sharing& sharing,
                          std::span<const Grant* const> others, Visit visit) {
  const auto take = [&](const Hop& hop, std::span<const Run> runs) {
    if (hop.seats > 0 || hop.is_paced()) return;
    for_each_draw(grant, slot_us, hop.resource, runs,
                  [&](const Draw& draw, std::int32_t instance) { visit(hop, draw, instance); });
  };
  if (!others.empty()) return sharing.for_each_beyond(grant, others, take);
  for (const Hop& hop : grant.hops) take(hop, hop.runs);
}

// Calls `visit` once with each slot that the draw takes in a row, whose length its period divides.
template <class Visit>
void for_each_slot(const Draw& draw, std::size_t row_slots, Visit visit) {
  const auto slots = static_cast<std::uint32_t>(row_slots);
  const auto period = static_cast<std::uint32_t>(draw.period);
  const auto first = static_cast<std::uint32_t>(draw.first);
  const std::int32_t count = std::min(draw.count, draw.period);
  for (std::uint32_t start = first < period ? first : first % period; start < slots; start += period) {
    std::uint32_t slot = start;
    for (std::int32_t left = count; left > 0; --left, slot = slot + 1 == slots ? 0 : slot + 1) visit(slot);
  }
}

// The same with what it takes there, in one or two parts. Each whole period of a run's length covers every slot once,
// so the work does not grow with that length.
template <class Visit>
void for_each_amount(Draw draw, std::size_t row_slots, Visit visit) {
  if (draw.count > draw.period) {
    const std::int64_t amount = std::int64_t{draw.count / draw.period} * draw.amount;
    for_each_slot(draw, row_slots, [&](std::uint32_t slot) { visit(slot, amount); });
    draw.count %= draw.period;
  }
  for_each_slot(draw, row_slots, [&, amount = std::int64_t{draw.amount}](std::uint32_t slot) { visit(slot, amount); });
}

// Gives the most that one of its slots then holds. That is summed in 64 bits, so an overflow shows as overbooking.
// What is stored wraps, and the opposite sign undoes it.
template <class Amount>
std::int64_t add_draw(const Draw& draw, std::int32_t sign, std::span<Amount> row) {
  std::int64_t most = 0;
  for_each_amount(draw, row.size(), [&most, row, sign](std::uint32_t slot, std::int64_t amount) {
    const std::int64_t sum = row[slot] + sign * amount;
    most = std::max(most, sum);
    row[slot] = static_cast<Amount>(sum);
  });
  return most;
}

}  // namespace hollowmere
