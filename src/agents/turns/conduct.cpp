#include "turns/conduct.h"

#include <algorithm>
#include <utility>

#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

// One overrun may be the host's pause, and so may those that lie further apart than so many calls.
constexpr std::int32_t kCallsToForgive = 8;
constexpr std::int32_t kOverrunsToSuspect = 2;
constexpr std::int32_t kOverrunsToForfeit = 3;
// Each try may cost the other chains frames, so the tries become rarer, until they take a hundredth of the lane's time.
constexpr Micros kFirstHold = 100 * kMillisecond;
constexpr Micros kHoldForEachMicrosecond = 100;
// A camera may skip many periods between two pictures. After so long its line is taken to stand still.
constexpr Micros kStandstill = 10 * kSecond;

}  // namespace

void Conduct::note(const Job& job, Micros over_us, bool was_alone, Micros now) {
  if (over_us > micros(timers::kTickSlack)) {
    if (records_.empty()) watched_since_us_ = now;
    Record& record = records_[job];
    record.overruns = std::min(record.overruns + 1, kOverrunsToForfeit);
    record.calls_in_time = 0;
    record.over_us = over_us;
    if (was_alone) record.excess_us = std::max(record.excess_us, over_us);
    record.lone_overruns = std::min(record.lone_overruns + (was_alone ? 1 : 0), kOverrunsToSuspect);
    // A sound job that is charged for one pause of its host would find no room to clear itself, and its tries would
    // always be in the batch of the slow one.
    if (!was_alone && record.lone_overruns < kOverrunsToSuspect) record.excess_us = 0;
    record.active_us = now;
    record.may_try = false;
    return;
  }
  const auto found = records_.find(job);
  if (found == records_.end()) return;
  Record& record = found->second;
  // The fault may have been the node's or the program's.
  if (++record.calls_in_time == 1 && record.excess_us > 0) end_holds_on(std::get<NodeIndex>(job));
  if (record.calls_in_time == kCallsToForgive || (was_alone && record.excess_us == 0)) records_.erase(found);
}

void Conduct::note_frame(const Job& job, Micros now) {
  if (!records_.empty()) last_frames_us_[job] = now;
}

void Conduct::note_harm(NodeIndex node) {
  for (auto& [job, record] : records_)
    record.has_harmed |= std::get<NodeIndex>(job) == node && record.overruns == kOverrunsToForfeit;
}

void Conduct::end_holds_on(NodeIndex node) {
  for (auto& [job, record] : records_) record.may_try |= std::get<NodeIndex>(job) == node;
}

std::optional<Micros> Conduct::excess_of(const Job& job) const {
  const auto found = records_.find(job);
  if (found == records_.end() || found->second.overruns < kOverrunsToSuspect) return std::nullopt;
  return found->second.excess_us;
}

bool Conduct::needs_shelter(const Job& job, Micros period_us, Micros now) const {
  if (const auto own = records_.find(job); own != records_.end())
    return own->second.calls_in_time > 0 || own->second.excess_us == 0;
  const auto last = last_frames_us_.find(job);
  return now < std::max(watched_since_us_, last != last_frames_us_.end() ? last->second : 0) + period_us + kStandstill;
}

bool Conduct::keeps_overrunning(const Job& job, Micros spare_us) const {
  const auto found = records_.find(job);
  return found != records_.end() && found->second.overruns == kOverrunsToForfeit && found->second.calls_in_time == 0 &&
         (found->second.over_us > spare_us || found->second.has_harmed);
}

bool Conduct::gets_a_try(const Job& job, Micros period_us, Micros now) {
  Record& record = records_.at(job);
  const Micros hold_us = std::max({record.hold_us, kFirstHold, 3 * period_us, record.over_us});
  if (!std::exchange(record.may_try, false) && now < record.active_us + hold_us) return false;
  record.hold_us = std::min({2 * hold_us, kHoldForEachMicrosecond * record.over_us, micros(timers::kFailuresCountFor)});
  record.active_us = now;
  return true;
}

void Conduct::sweep(Micros now) {
  const Micros stale_us = now - 2 * micros(timers::kFailuresCountFor);
  absl::erase_if(records_, [&](const auto& one) { return one.second.active_us < stale_us; });
  absl::erase_if(last_frames_us_, [&](const auto& one) { return records_.empty() || one.second < stale_us; });
}

}  // namespace hollowmere::carrier
