#include "planner/timetable.h"

#include <algorithm>

namespace hollowmere::planner {

// How far the runs must move to get past a slot without a lane for them. Zero if there is none.
Slots LaneTable::blocked_for(const Runs& runs) const {
  for (const Run& run : runs) {
    // Whole turns of the period take a lane wherever they start.
    const Slots turns = (run.count - 1) / period();
    const Slots rest = run.count - turns * period();
    Slots blocked = 0;
    std::size_t at = index(run.first);
    for (Slots slot = 1; slot <= rest; ++slot, at = next(at)) blocked = free_[at] <= turns ? slot : blocked;
    effort_.spend(4 + rest);
    if (blocked > 0) return blocked;
  }
  return 0;
}

Slots LaneTable::compute(const Leg& leg, const Ladder::Rung& rung, Slots ready, Runs& runs) {
  const auto length = static_cast<std::int32_t>(leg.work);
  if (leg.seating.start) ready += (*leg.seating.start + period() - ready % period()) % period();
  for (const std::int32_t offset : rung.offsets) {
    const auto first = static_cast<std::int32_t>(ready + offset);
    if (!runs.empty() && first <= runs.back().first + runs.back().count) {
      runs.back().count = first + length - runs.back().first;
    } else {
      runs.push_back({first, length, 1});
    }
  }
  for (Slots wait = 0; wait < period() && !effort_.spent();) {
    Slots shift = blocked_for(runs);
    if (shift == 0) {
      if (add(runs, -1)) return ready + wait + length;
      add(runs, 1);
      shift = 1 + period() / 128;
    }
    wait += shift;
    for (Run& run : runs) run.first += static_cast<std::int32_t>(shift);
  }
  runs.resize(0);
  return kForever;
}

void Timetable::give_back(Runs& runs) {
  add(runs, 1);
  runs.resize(0);
}

bool Timetable::add(const Runs& runs, std::int32_t sign) {
  bool within = true;
  for (const Run& run : runs) {
    std::size_t at = index(run.first);
    for (std::int32_t left = run.count; left > 0; --left, at = next(at))
      within &= (free_[at] += sign * run.amount) >= 0;
    effort_.spend(4 + run.count);
  }
  return within;
}

std::int64_t LaneTable::available(const Leg& leg, const Ladder::Rung& rung, Slots ready) const {
  std::int64_t least = leg.work;
  for (const std::int32_t offset : rung.offsets) {
    std::int64_t found = 0;
    for (std::size_t at = index(ready + offset); found < leg.service && free_[at] > found / period(); at = next(at))
      ++found;
    effort_.spend(leg.service);
    least = std::min(least, found);
    if (effort_.spent()) break;
  }
  return least;
}

}  // namespace hollowmere::planner
