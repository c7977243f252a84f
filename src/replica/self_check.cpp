#include "replica/self_check.h"

#include <algorithm>

namespace hollowmere::replica {
namespace {

// One long pause is over when it is noticed. Only stalls that keep coming are an ailment.
constexpr Micros kLongestStall = 100 * kMillisecond;
constexpr double kStallsFade = kSecond;
constexpr double kStarvedAbove = 0.4;
constexpr double kWellBelow = 0.1;
constexpr Micros kSlowWrite = kSecond;
constexpr Micros kDiskRecovers = 10 * kSecond;

}  // namespace

std::string_view name_of(Ailment ailment) {
  return ailment == Ailment::none ? "none" : ailment == Ailment::starved ? "starved" : "slow_disk";
}

void SelfCheck::pass(Micros elapsed, Micros late, Micros writing_for) {
  const Micros stall = std::min(late, kLongestStall);
  const auto counted = static_cast<double>(elapsed - late + stall);
  stalled_share_ += (static_cast<double>(stall) - stalled_share_ * counted) / kStallsFade;
  is_starved_ = stalled_share_ > (is_starved_ ? kWellBelow : kStarvedAbove);
  awake_for_ = stall < kLongestStall ? awake_for_ + elapsed : 0;
  disk_well_for_ = std::min(writing_for, awake_for_) >= kSlowWrite ? 0 : disk_well_for_ + elapsed;
}

Ailment SelfCheck::ailment() const {
  if (is_starved_) return Ailment::starved;
  return disk_well_for_ < kDiskRecovers ? Ailment::slow_disk : Ailment::none;
}

}  // namespace hollowmere::replica
