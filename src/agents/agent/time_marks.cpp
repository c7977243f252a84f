#include "agent/time_marks.h"

#include <algorithm>

#include "ends/time_reached.h"

namespace hollowmere::agent {
namespace {

using protocol::TimeMark;

bool is_of_era(const TimeMark& mark, const TimeMarks::Time& now) { return mark.era != 0 && mark.era == now.era; }

bool is_waited_for(Micros reached_us, const TimeMarks::Time& now) {
  return now.plant_us < reached_us && reached_us <= now.plant_us + carrier::TimeReached::kLongestWait;
}

}  // namespace

Micros TimeMarks::reached_us(const Time& now) const {
  if (!first_ || first_->cluster != now.cluster) return 0;
  return first_->plant_us + (has_booted_ && !is_of_era(*first_, now) ? TimeMark::kMostBehind : 0);
}

std::optional<TimeMark> TimeMarks::next(const Time& now) {
  // A first one without an era would pass for one of an earlier era.
  if (is_waited_for(reached_us(now), now) || (!last_ && now.era == 0)) return std::nullopt;
  if (last_ && last_->cluster == now.cluster && !is_of_era(*last_, now)) {
    // Time has gone back under this process, or under the one before it.
    if (is_waited_for(last_->plant_us, now)) return std::nullopt;
    earlier_eras_until_us_ = std::max(earlier_eras_until_us_, last_->plant_us + TimeMark::kMostBehind);
  }
  last_ = {now.cluster, now.plant_us, now.era};
  return TimeMark{now.cluster, now.plant_us, is_waited_for(earlier_eras_until_us_, now) ? 0 : now.era};
}

}  // namespace hollowmere::agent
