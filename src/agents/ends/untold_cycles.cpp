#include "ends/untold_cycles.h"

#include <algorithm>
#include <utility>

namespace hollowmere::carrier {

// The two may be of specs with different periods.
bool UntoldCycles::ends_before(const protocol::CyclesTold& told, const Instance& cycle) {
  return told.until_us <= cycle.name_us && told.until_us > cycle.name_us - (cycle.end_us - cycle.start_us);
}

void UntoldCycles::resume_at(const Instance& cycle, const std::optional<protocol::CyclesTold>& handed_on,
                             Micros now_local) {
  is_in_doubt_ = !handed_on || !ends_before(*handed_on, cycle);
  told_.untold = is_in_doubt_ ? 0 : handed_on->untold;
  place_ = {std::max(now_local, place_.run + 1), is_in_doubt_ ? 1U : 0U};
}

void UntoldCycles::leave_out(const Instance& cycle) { told_ = {cycle.end_us, told_.untold + 1}; }

void UntoldCycles::tell(const Instance& cycle, attachment::Result& word) {
  word.skipped = std::exchange(told_, {cycle.end_us}).untold;
  place_.parts += word.skipped + 1;
  word.place = place_;
  is_in_doubt_ = false;
}

std::optional<protocol::CyclesTold> UntoldCycles::settled() const {
  return is_in_doubt_ ? std::nullopt : std::optional(told_);
}

}  // namespace hollowmere::carrier
