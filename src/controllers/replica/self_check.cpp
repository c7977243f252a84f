#include "replica/self_check.h"

#include <algorithm>

namespace hollowmere::replica {
namespace {

// One long pause is over when it is noticed. Only stalls that keep coming are an ailment.
constexpr Micros kLongestStall = 100 * kMillisecond;
constexpr double kStallsFade = kSecond;
constexpr Micros kLongestStallFades = 3 * kSecond;  // to about a third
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
  longest_stall_ -= longest_stall_ * std::min(elapsed, kLongestStallFades) / kLongestStallFades;
  longest_stall_ = std::max(longest_stall_, std::min(late, kSecond));
  is_starved_ = stalled_share_ > (is_starved_ ? kWellBelow : kStarvedAbove);
  awake_for_ = stall < kLongestStall ? awake_for_ + elapsed : 0;
  const Micros write_took = std::min(writing_for, awake_for_);
  since_slow_write_ = write_took >= kSlowWrite ? 0 : since_slow_write_ + elapsed;
  since_tardy_write_ = write_took >= kSlowWrite / 2 ? 0 : since_tardy_write_ + elapsed;
}

Ailment SelfCheck::ailment() const {
  if (is_starved_) return Ailment::starved;
  return since_slow_write_ < kDiskRecovers ? Ailment::slow_disk : Ailment::none;
}

bool SelfCheck::is_well() const { return stalled_share_ <= kWellBelow && since_tardy_write_ >= kDiskRecovers; }

}  // namespace hollowmere::replica
