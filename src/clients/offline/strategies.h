#pragma once

// Other ways to allow for jitter, for comparison with the planner's ladders. They use its routes and its slots.

#include <array>
#include <cstdint>
#include <string_view>

#include "planner/planner.h"

namespace hollowmere::offline {

enum class Strategy : std::uint8_t {
  ladders,         // the planner itself
  proven_guards,   // one chance on each hop, with the least guards that prove the deadline
  widened_slots,   // each hop is held for the whole time in which the message can come
  p99_guards,      // a wait for the p99 after each hop, which proves nothing
  split_deadline,  // nodes by price alone, and an equal share of the time for each message
};
inline constexpr std::array<std::string_view, 5> kStrategyNames{"ladders", "proven-guards", "widened-slots",
                                                                "p99-guards", "split-deadline"};

// Plans against what the planner has booked, and books nothing. Only the planner's own refusals say why.
planner::Plan plan_by(Strategy strategy, planner::Planner& planner, const Spec& spec);

}  // namespace hollowmere::offline
