#include "agent/stopwatch.h"

#include <utility>

namespace hollowmere::agent {
namespace {

constexpr Micros kReportEvery = 2 * kSecond;
constexpr Micros kHalfWindow = 300 * kSecond;
// Longer than the pauses in which an overloaded agent tries its shed chains again, and sheds nothing.
constexpr Micros kOverloadMemory = 10 * kSecond;

}  // namespace

void Stopwatch::add(const protocol::Timed& subject, Micros us, Micros now) {
  if (next_report_ == kNever) next_report_ = newer_since_ = now;
  Record& record = records_[subject];
  const Micros block = now / analysis::Histogram::kBlockUs;
  record.in_block = std::exchange(record.block, block) == block ? record.in_block + 1 : 1;
  record.newer.add(us, record.in_block);
  if (subject.chain.empty()) record.total.add(us, record.in_block);
}

void Stopwatch::note_shed(std::uint64_t messages, Micros now) {
  if (messages <= std::exchange(messages_shed_, messages)) return;
  if (next_report_ == kNever) next_report_ = newer_since_ = now;
  overloaded_until_ = now + kOverloadMemory;
}

void Stopwatch::forget_old(Micros now) {
  if (now - newer_since_ < kHalfWindow) return;
  newer_since_ = now;
  for (auto& [subject, record] : records_) record.older = std::exchange(record.newer, {});
  absl::erase_if(records_,
                 [](const auto& entry) { return entry.second.older.bins.empty() && entry.second.total.bins.empty(); });
}

std::optional<protocol::Timings> Stopwatch::take_report(Micros now) {
  if (now < next_report_) return std::nullopt;
  next_report_ = now + kReportEvery;
  forget_old(now);
  protocol::Timings report{.is_overloaded = now < overloaded_until_};
  for (const auto& [subject, record] : records_)
    report.all.emplace_back(protocol::Measurement{subject, record.older, record.total}).recent.add(record.newer);
  return report;
}

}  // namespace hollowmere::agent
