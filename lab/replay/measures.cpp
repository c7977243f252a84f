#include "replay/measures.h"

#include <algorithm>

#include "base/percentile.h"

namespace hollowmere::lab {

double milliseconds(Micros duration) { return static_cast<double>(duration) / kMillisecond; }

boost::json::object summarize(std::vector<Micros> durations) {
  if (durations.empty()) return {{"count", 0}, {"p50", nullptr}, {"p99", nullptr}, {"max", nullptr}};
  std::ranges::sort(durations);
  const auto at = [&](std::int64_t percent) { return milliseconds(percentile(durations, percent)); };
  return {{"count", durations.size()}, {"p50", at(50)}, {"p99", at(99)}, {"max", at(100)}};
}

// Counts start again from zero if an agent and all controllers restart.
Delivery counted_between(const Recording::DeliverySample& before, const Delivery& after) {
  const auto earlier = before.chains.find(after.id);
  if (earlier == before.chains.end() || earlier->second.cycles() > after.cycles()) return after;
  Delivery added = after;
  const auto subtract = [&](const auto count) { added.*count -= std::min(added.*count, earlier->second.*count); };
  subtract(&Delivery::on_time);
  for (const MissCause& cause : kMissCauses) subtract(cause.count);
  added.longest_gap_cycles = std::min(added.longest_gap_cycles, added.cycles() - added.on_time);
  return added;
}

}  // namespace hollowmere::lab
