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

  // Each of these takes a rung's chances, the first from `ready` on, and appends them to empty `runs`. It returns when
  // the first is done, taking all to be as slow as the slowest; or kForever, with nothing taken. A pace spreads a
  // message evenly over at least so many slots.
  Slots send(const Leg& leg, const Ladder::Rung& rung, Slots ready, Slots pace, std::vector<std::int32_t>& scratch,
             Runs& runs);
  Slots compute(const Leg& leg, const Ladder::Rung& rung, Slots ready, Runs& runs);
  void give_back(Runs& runs);

  // The bytes, or the slots in a row, that the worst of a rung's chances finds if it may not wait.
  [[nodiscard]] std::int64_t available(const Leg& leg, const Ladder::Rung& rung, Slots ready) const;

 private:
  [[nodiscard]] std::size_t index(Slots slot) const {
    return static_cast<std::uint32_t>(slot) % static_cast<std::uint32_t>(free_.size());
  }
  [[nodiscard]] std::size_t next(std::size_t at) const { return at + 1 == free_.size() ? 0 : at + 1; }
  [[nodiscard]] Slots period() const { return static_cast<Slots>(free_.size()); }
  [[nodiscard]] Slots time_to_send(std::int64_t bytes, Slots ready) const;
  bool take_bytes(std::int64_t bytes, const Ladder::Rung& rung, Slots ready, Slots window, bool evenly,
                  std::vector<std::int32_t>& own);
  [[nodiscard]] Slots blocked_for(const Runs& runs) const;
  bool add(const Runs& runs, std::int32_t sign);

  std::span<std::int32_t> free_;
  Effort& effort_;
};

}  // namespace hollowmere::planner
