#include "turns/conduct.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

// One overrun may be the host's pause. A second makes a suspect, unless so many calls between have kept their time.
constexpr std::int32_t kCallsToForgive = 8;
constexpr std::int32_t kMostStrikes = 4 * kCallsToForgive;
constexpr std::int32_t kSteadyAfter = 3;
// Each try may cost the other chains a frame, so the tries become rarer.
constexpr Micros kFirstHold = 100 * kMillisecond;
constexpr Micros kLongestHold = kSecond;

}  // namespace

void Conduct::note(const Job& job, Micros over_us, bool was_alone, Micros now) {
  if (over_us > micros(timers::kTickSlack)) {
    Record& record = records_[job];
    record.strikes = std::min(record.strikes + kCallsToForgive, kMostStrikes);
    if (was_alone) record.excess_us = std::max(record.excess_us, over_us);
    record.overran_us = now;
    ++record.row.count;
    record.row.least_us = std::min(record.row.least_us, over_us);
    record.row.was_alone |= was_alone;
    return;
  }
  const auto found = records_.find(job);
  if (found == records_.end()) return;
  found->second.row = {};
  if (--found->second.strikes == 0 || (was_alone && found->second.excess_us == 0)) records_.erase(found);
}

std::optional<Micros> Conduct::excess_of(const Job& job) const {
  const auto found = records_.find(job);
  if (found == records_.end() || found->second.strikes <= kCallsToForgive) return std::nullopt;
  return found->second.excess_us;
}

bool Conduct::has_just_overrun(const Job& job) const {
  const auto found = records_.find(job);
  return found != records_.end() && found->second.row.count > 0;
}

Micros Conduct::steady_excess_of(const Job& job) const {
  const auto found = records_.find(job);
  if (found == records_.end()) return 0;
  const Row& row = found->second.row;
  return row.count >= kSteadyAfter && row.was_alone ? row.least_us : 0;
}

bool Conduct::withholds(const Job& job, Micros now) {
  Row& row = records_.at(job).row;
  if (now < row.next_try_us) return true;
  const bool is_a_try = row.hold_us > 0;
  row.hold_us = std::clamp(2 * row.hold_us, kFirstHold, kLongestHold);
  row.next_try_us = now + row.hold_us;
  return !is_a_try;
}

void Conduct::sweep(Micros now) {
  absl::erase_if(records_,
                 [&](const auto& one) { return one.second.overran_us < now - micros(timers::kFailuresCountFor); });
}

}  // namespace hollowmere::carrier
