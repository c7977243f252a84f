#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "model/grant.h"
#include "planner/ladder.h"
#include "planner/route.h"

namespace hollowmere::planner {

// What is free on one resource in each slot of a period. It takes budgets out of that, so that a grant which meets
// itself, a period later or on a second visit, is counted in full. Times are not below zero.
class Timetable {
 public:
  using Runs = decltype(Hop::runs);

  Timetable(std::span<std::int32_t> free, Effort& effort) : free_(free), effort_(effort) {}

  void give_back(Runs& runs);
  // Frees the runs' amounts, or takes them with a sign of -1. False if that leaves a slot below zero.
  bool add(const Runs& runs, std::int32_t sign);

 protected:
  [[nodiscard]] std::size_t index(Slots slot) const {
    return static_cast<std::uint32_t>(slot) % static_cast<std::uint32_t>(free_.size());
  }
  [[nodiscard]] std::size_t next(std::size_t at) const { return at + 1 == free_.size() ? 0 : at + 1; }
  [[nodiscard]] Slots period() const { return static_cast<Slots>(free_.size()); }

  std::span<std::int32_t> free_;
  Effort& effort_;
};

// The free lanes of an edge node.
class LaneTable : public Timetable {
 public:
  using Timetable::Timetable;

  // Takes a rung's chances, the first from `ready` on, and appends them to empty `runs`. Returns when the first is
  // done; or kForever, with nothing taken.
  Slots compute(const Leg& leg, const Ladder::Rung& rung, Slots ready, Runs& runs);
  // The slots in a row that the worst of a rung's chances finds if it may not wait.
  [[nodiscard]] std::int64_t available(const Leg& leg, const Ladder::Rung& rung, Slots ready) const;

 private:
  [[nodiscard]] Slots blocked_for(const Runs& runs) const;
};

}  // namespace hollowmere::planner
