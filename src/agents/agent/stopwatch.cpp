#include "agent/stopwatch.h"

#include <algorithm>
#include <utility>

namespace hollowmere::agent {
namespace {

constexpr Micros kReportEvery = 2 * kSecond;
constexpr Micros kHalfWindow = 300 * kSecond;
// Longer than the pauses in which an overloaded agent tries its shed chains again, and sheds nothing.
constexpr Micros kOverloadMemory = 10 * kSecond;

}  // namespace

void Stopwatch::start_reporting(Micros now) {
  if (next_report_ == kNever) next_report_ = newer_since_ = now;
}

void Stopwatch::add(const protocol::Timed& subject, Micros us, Micros now) {
  start_reporting(now);
  Record& record = records_[subject];
  const Micros block = now / analysis::Histogram::kBlockUs;
  record.in_block = std::exchange(record.block, block) == block ? record.in_block + 1 : 1;
  record.newer.add(us, record.in_block);
  if (subject.chain.empty()) record.total.add(us, record.in_block);
}

void Stopwatch::add_age(const carrier::ResultAge& result, Micros now) {
  start_reporting(now);
  AgeRecord& record = ages_[{result.chain, result.sink, result.deadline_us}];
  if (result.age_us) record.newer.add(std::max<Micros>(0, *result.age_us));
  record.newer_beyond_rate += result.is_beyond_rate ? 1 : 0;
  record.newer_too_old += result.age_us > result.deadline_us ? 1 : 0;
}

void Stopwatch::add_saved(const carrier::SavedResult& result, Micros now) {
  start_reporting(now);
  SavedRecord& record = saved_[{result.chain, result.sink, result.hop.from, result.hop.to}];
  record = {record.results + 1, now};
}

void Stopwatch::note_shed(std::uint64_t messages, Micros now) {
  if (messages <= std::exchange(messages_shed_, messages)) return;
  start_reporting(now);
  overloaded_until_ = now + kOverloadMemory;
}

void Stopwatch::forget_old(Micros now) {
  if (now - newer_since_ < kHalfWindow) return;
  newer_since_ = now;
  for (auto& [subject, record] : records_) record.older = std::exchange(record.newer, {});
  absl::erase_if(records_,
                 [](const auto& entry) { return entry.second.older.bins.empty() && entry.second.total.bins.empty(); });
  for (auto& [key, record] : ages_) {
    record.older = std::exchange(record.newer, {});
    record.older_too_old = std::exchange(record.newer_too_old, 0);
    record.older_beyond_rate = std::exchange(record.newer_beyond_rate, 0);
  }
  absl::erase_if(
      ages_, [](const auto& entry) { return entry.second.older.bins.empty() && entry.second.older_beyond_rate == 0; });
  absl::erase_if(saved_, [now](const auto& entry) { return entry.second.last < now - kHalfWindow; });
}

std::optional<protocol::Timings> Stopwatch::take_report(Micros now) {
  if (now < next_report_) return std::nullopt;
  next_report_ = now + kReportEvery;
  forget_old(now);
  protocol::Timings report{.is_overloaded = now < overloaded_until_};
  for (const auto& [subject, record] : records_)
    report.all.emplace_back(protocol::Measurement{subject, record.older, record.total}).recent.add(record.newer);
  for (const auto& [key, record] : ages_) {
    const auto& [chain, sink, deadline_us] = key;
    report.ages.push_back({chain, sink, deadline_us, record.older, record.older_too_old + record.newer_too_old,
                           record.older_beyond_rate + record.newer_beyond_rate});
    report.ages.back().recent.add(record.newer);
  }
  for (const auto& [key, record] : saved_) {
    const auto& [chain, sink, from, to] = key;
    report.saved_late.push_back({chain, sink, from, to, record.results});
  }
  return report;
}

}  // namespace hollowmere::agent
