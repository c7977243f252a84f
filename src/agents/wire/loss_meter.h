#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

namespace hollowmere::carrier {

// Finds the gaps in the numbers of the parcels that come over one link. A real frame has no time to be sent again, and
// is lost with any one of its packets, so its chain can bear far less loss than keep-alives would show.
class LossMeter {
 public:
  // These two return whether the link loses too much. A gap counts once, however long it is.
  bool arrive(std::uint32_t number) {
    const auto step = static_cast<std::int32_t>(number - latest_.value_or(number - 1));
    const bool was_overtaken = step <= 0 && step > -kMostReordering;
    if (!was_overtaken) latest_ = number;
    debt_ = std::max(0, debt_ - (was_overtaken ? kParcelsForEachGap : 1));
    return step > 1 && lose();
  }
  bool lose() {
    debt_ = std::min(debt_ + kParcelsForEachGap, (kExcessGaps + 1) * kParcelsForEachGap);
    return debt_ > kExcessGaps * kParcelsForEachGap;
  }
  // This host has dropped some itself, so the next gap says nothing about the link.
  void excuse_gap() { latest_.reset(); }

 private:
  // At this rate a path of ten links uses up the 0.1% of its cycles that a chain may miss.
  static constexpr std::int32_t kParcelsForEachGap = 10'000;
  static constexpr std::int32_t kExcessGaps = 3;
  static constexpr std::int32_t kMostReordering = 64;  // a number from further back is a new process's

  std::optional<std::uint32_t> latest_;
  std::int32_t debt_ = 0;
};

}  // namespace hollowmere::carrier
