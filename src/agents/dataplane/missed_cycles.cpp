// Lists the cycles that the sinks have counted as missed. It reads the logs from which they count, so the list agrees
// with the counts, and a cycle that is on time needs no further record.

#include <algorithm>
#include <utility>

#include "dataplane/sinks.h"

namespace hollowmere::dataplane {

using protocol::Fate;
using protocol::MissedCycles;

std::int64_t CycleLog::first_of_runs() const {
  std::int64_t first = base_;
  for (const Run& run : runs_) first -= run.periods;
  return first;
}

void CycleLog::set_aside_misses(std::size_t runs) {
  std::int64_t first = first_of_runs();
  for (const Run& run : std::span(runs_).first(runs)) {
    if (run.fate != Fate::on_time) old_misses_.push_back({run.fate, first, run.periods});
    first += run.periods;
  }
}

std::vector<CycleLog::Missed> CycleLog::misses(Micros now, Micros known_us) const {
  if (closed_by(now) < joining_until_ && !ended()) return {};
  std::vector<Missed> all = old_misses_;
  std::int64_t next = first_of_runs();
  const auto add = [&](Fate fate, std::int64_t periods) {
    const std::int64_t first = std::exchange(next, next + periods);
    if (fate == Fate::on_time || periods <= 0) return;
    const bool goes_on = !all.empty() && all.back().fate == fate && all.back().first + all.back().periods == first;
    (goes_on ? all.back() : all.emplace_back(Missed{fate, first, 0})).periods += periods;
  };
  for (const Run& run : runs_) add(run.fate, run.periods);
  const std::int64_t counted = std::min(end_, closed_by(now));
  while (next < std::min(counted, base_ + std::ssize(recent_))) add(recent_[next - base_], 1);
  add(Fate::lost, (ended() ? counted : std::min(counted, ended_by(std::min(known_us, now)))) - next);
  return all;
}

void Sinks::list(const Account& account, const CycleLog& log, std::span<const CycleLog::Missed> runs,
                 absl::FunctionRef<void(const MissedCycles&)> take) {
  const Duty& duty = log.duty();
  for (const auto& [fate, first, periods] : runs) {
    take({account.chain, duty.sink, duty.index.value_or(0), duty.period_us, duty.rate,
          Cycles(duty).after(duty.from_us, first), periods, fate});
  }
}

void Sinks::remember(const Account& account, const CycleLog& log, std::span<const CycleLog::Missed> runs) {
  list(account, log, runs, [this](const MissedCycles& missed) {
    if (past_misses_.size() == protocol::kRememberedMisses) past_misses_.pop_front();
    past_misses_.push_back(missed);
  });
}

std::vector<MissedCycles> Sinks::misses(ChainKey chain, Micros now, Micros known_us) const {
  std::vector<MissedCycles> all;
  const auto take = [&](const MissedCycles& missed) {
    if (missed.chain == chain) all.push_back(missed);
  };
  std::ranges::for_each(past_misses_, take);
  for (const auto& [key, account] : accounts_) {
    if (account.chain != chain) continue;
    for (const CycleLog& log : account.logs)
      list(account, log, log.misses(now, std::min(known_us, account.until_us)), take);
  }
  std::ranges::sort(all, {}, [](const MissedCycles& one) { return std::pair(one.first_release_us, one.sink_index); });
  if (all.size() > protocol::kRememberedMisses) all.erase(all.begin(), all.end() - protocol::kRememberedMisses);
  return all;
}

}  // namespace hollowmere::dataplane
