#include "repair/escape_budget.h"

#include <algorithm>

namespace hollowmere::repair {
namespace {

constexpr Duration kForEachEscape = std::chrono::milliseconds(20);
// Until a lossy trunk has been named, a chain may try several ways over it.
constexpr int kFreeMoves = 6;
// After those it waits 1, 4, 16, 64 and then 256 s.
constexpr int kMostSteps = 4;
constexpr Duration kForgottenAfter = std::chrono::minutes(10);

}  // namespace

HostTime EscapeBudget::allowed_at(const std::string& chain) const {
  const HostTime shared = paid_at_ - kForEachEscape * static_cast<std::int64_t>(at_once_);
  const auto found = habits_.find(chain);
  if (found == habits_.end() || found->second.moves < kFreeMoves) return shared;
  const auto& [moves, last] = found->second;
  return std::max<HostTime>(shared, last + std::chrono::seconds(1 << 2 * std::min(moves - kFreeMoves, kMostSteps)));
}

void EscapeBudget::spend(const std::string& chain, HostTime now) {
  paid_at_ = std::max(paid_at_, now) + kForEachEscape;
  const auto is_forgotten = [&](const Habit& habit) { return habit.last + kForgottenAfter <= now; };
  if (swept_at_ + kForgottenAfter <= now) {
    absl::erase_if(habits_, [&](const auto& entry) { return is_forgotten(entry.second); });
    swept_at_ = now;
  }
  Habit& habit = habits_[chain];
  habit = {is_forgotten(habit) ? 1 : habit.moves + 1, now};
}

}  // namespace hollowmere::repair
