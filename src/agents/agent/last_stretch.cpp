#include "agent/last_stretch.h"

#include <algorithm>
#include <utility>

#include "model/timers.h"

namespace hollowmere::agent {

std::vector<carrier::Outcome> LastStretch::add(std::span<const carrier::Outcome> outcomes,
                                               const dataplane::Moment& now) {
  std::vector<carrier::Outcome> settled;
  for (const carrier::Outcome& outcome : outcomes) {
    if (outcome.fate != protocol::Fate::on_time || !reaches_.contains(outcome.node)) {
      settled.push_back(outcome);
      continue;
    }
    const Micros due_local = outcome.release_us + outcome.deadline_us - now.plant + now.local;
    waiting_.push_back({outcome, std::min(now.local, due_local), due_local});
  }
  return settled;
}

std::vector<carrier::Outcome> LastStretch::settle(Reaches reaches, const dataplane::Moment& now) {
  reaches_ = std::move(reaches);
  std::vector<carrier::Outcome> settled;
  std::erase_if(waiting_, [&](const Waiting& one) {
    const auto reach = reaches_.find(one.outcome.node);
    const bool is_watched = reach != reaches_.end();
    const bool is_vouched_for = is_watched && reach->second.answered_local >= one.taken_local;
    const bool is_lost = is_watched && !is_vouched_for && reach->second.is_silent;
    // Its cycle is about to be counted, and a few lost pings are no evidence against it.
    const bool must_count = now.local >= one.due_local + micros(timers::kMaxLag);
    if (is_watched && !is_vouched_for && !is_lost && !must_count) return false;
    settled.emplace_back(one.outcome).fate = is_lost ? protocol::Fate::lost : protocol::Fate::on_time;
    return true;
  });
  return settled;
}

}  // namespace hollowmere::agent
