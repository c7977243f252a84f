#include "agent/streaks.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::agent {
namespace {

constexpr Micros kFailingAfter = micros(timers::kFailingAfter);

}  // namespace

bool Streaks::Record::is_long_failure() const {
  return streak.is_deadly ||
         (!streak.is_good && frames >= kFewestFailuresInARow && streak.length_us() >= kFailingAfter);
}

// A frame or two may be lost on the way here.
bool Streaks::Record::goes_on(Micros now) const { return now - last_local_us <= 3 * period_us + kFailingAfter / 2; }

void Streaks::add(const carrier::TurnEnd& turn, Micros now) {
  if (turn.kind == carrier::TurnEnd::absent) return;
  Record& record = latest_[{turn.chain, turn.stage}];
  const bool goes_on = record.frames > 0 && record.goes_on(now);
  if (turn.kind == carrier::TurnEnd::spared) {
    // An event camera's frames follow each other, however long it has nothing in between.
    if (goes_on && !record.streak.is_good) record.last_local_us = now;
    return;
  }
  const bool is_good = turn.kind == carrier::TurnEnd::good;
  // A failure on trial turns its chain to a fallback, but is put down to the new spec, so such failures begin no
  // streak.
  const bool is_excused = turn.is_on_trial && !is_good && record.frames < kFewestFailuresInARow;
  if (!goes_on || record.streak.is_good != is_good || is_excused) {
    keep_if_long(record);
    const Streak last = record.streak;
    const bool begins_anew = !goes_on || record.is_long_failure() || record.is_excused;
    const Micros new_from_us = begins_anew ? turn.release_us : record.new_from_us;
    record = {{turn.chain, turn.release_us, turn.release_us, is_good, false, turn.stage,
               last.is_good ? last.from_us : last.good_from_us, last.is_good ? last.until_us : last.good_until_us}};
    record.new_from_us = new_from_us;
  }
  record.streak.until_us = std::max(record.streak.until_us, turn.release_us);
  ++record.frames;
  record.is_excused = is_excused;
  record.period_us = turn.period_us;
  record.last_local_us = now;
  if (is_good) {
    forgiven_.erase({turn.chain, turn.stage});
    return failing_since_.reset();
  }
  const auto does_well = [&](const auto& other) { return other.second.streak.is_good && other.second.goes_on(now); };
  if (!failing_since_ && record.is_long_failure() && record.streak.length_us() >= micros(timers::kDoubtAfter) &&
      std::ranges::none_of(latest_, does_well))
    failing_since_ = record.streak.from_us;
}

void Streaks::keep_if_long(const Record& record) {
  if (record.is_long_failure()) ended_.push_back(record);
  if (ended_.size() > kMostStreaks / 2) ended_.pop_front();
}

void Streaks::mark_deadly(ChainKey chain, std::uint8_t stage) {
  const auto found = latest_.find({chain, stage});
  if (found == latest_.end()) return;
  Record& record = found->second;
  record.streak.is_deadly |= record.frames > 0 && !record.streak.is_good && !record.is_excused;
}

void Streaks::restart(Micros now, Micros away_us) {
  const bool is_crash_loop = std::ranges::any_of(latest_, [&](const auto& one) {
    return forgiven_.contains(one.first) && one.second.frames > 0 && one.second.goes_on(now - away_us);
  });
  if (is_crash_loop) {
    // No frame could be tried while the program was away, so that time breaks no streak.
    for (auto& [key, record] : latest_) record.last_local_us = std::min(now, record.last_local_us + away_us);
    return;
  }
  forgiven_.clear();
  for (const auto& [key, record] : std::exchange(latest_, {})) {
    keep_if_long(record);
    if (record.frames > 0 && !record.streak.is_good && !record.is_excused) forgiven_.insert(key);
  }
  failing_since_.reset();
}

bool Streaks::has_done_well(ChainKey chain, std::uint8_t stage) const {
  const auto found = latest_.find({chain, stage});
  return found != latest_.end() && (found->second.streak.is_good || found->second.streak.good_until_us != 0);
}

bool Streaks::has_just_failed(ChainKey chain) const {
  return std::any_of(latest_.lower_bound({chain, 0}), latest_.upper_bound({chain, UINT8_MAX}),
                     [](const auto& one) { return one.second.frames > 0 && !one.second.streak.is_good; });
}

std::vector<Streak> Streaks::reports(Micros now) {
  const auto is_old = [&](const Record& record) {
    return now - record.last_local_us > micros(timers::kFailuresCountFor) && !record.goes_on(now);
  };
  absl::erase_if(latest_, [&](const auto& entry) { return is_old(entry.second); });
  std::erase_if(ended_, is_old);
  std::vector<Streak> reports;
  reports.reserve(ended_.size());
  for (const Record& record : ended_) reports.push_back(record.streak);
  for (const auto& [chain, record] : latest_) {
    const bool is_new = record.streak.until_us - record.new_from_us <= micros(timers::kPromise) + 2 * record.period_us;
    const bool matters = record.streak.is_good ? is_new && record.goes_on(now) : record.is_long_failure();
    if (matters && reports.size() < kMostStreaks) reports.emplace_back(record.streak).goes_on = record.goes_on(now);
  }
  return reports;
}

}  // namespace hollowmere::agent
