#include "agent/report_relay.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "model/timers.h"
#include "protocol/relay_proof.h"

namespace hollowmere::agent {
namespace {

// While all controllers are down, a report spreads over the whole plant. These bound what that costs each agent.
constexpr std::size_t kMostRelayedInATick = 4;
constexpr std::size_t kMostRelayedSubjects = 256;

bool is_within(Duration time, Micros instant, Micros now) { return std::abs(now - instant) < micros(time); }

}  // namespace

std::vector<protocol::RelayedReport> ReportRelay::on_heartbeat(const protocol::LinkReports& own, Micros now) {
  std::erase_if(newest_, [&](const auto& entry) {
    return !entry.second.is_queued && !is_within(timers::kLease, entry.second.report.at_us, now);
  });
  const auto keep_own = [&](protocol::RelayedReport report) {
    if (own.relay_key) report.proof = proof_of(report, *own.relay_key);
    keep(report, true, now);
  };
  for (const protocol::LinkReport& report : own.reports) {
    const Subject subject(report.witness, report.link, report.way);
    // The controllers have had its last word on an older silence.
    if (report.state == protocol::LinkState::silent && report.since_us > answered_us_ - micros(timers::kPromise)) {
      silences_[subject] = now;
      keep_own({report.witness, report.link, report.way, now, std::max<Micros>(1, now - report.since_us)});
    } else if (report.state == protocol::LinkState::silent || report.state == protocol::LinkState::starting) {
      silences_.erase(subject);
    }
  }
  std::erase_if(silences_, [&](const auto& entry) {
    return !is_within(timers::kPromise, entry.second, now) ||
           !std::ranges::binary_search(own.nodes, NodeIndex(std::get<0>(entry.first)));
  });
  for (const auto& [subject, seen_us] : silences_) {
    const auto& [witness, link, way] = subject;
    if (seen_us != now) keep_own({witness, link, way, now});
  }

  std::vector<protocol::RelayedReport> others;
  for (const auto& [subject, entry] : newest_) {
    if (!entry.is_own) others.push_back(entry.report);
  }
  return others;
}

std::vector<protocol::RelayedReport> ReportRelay::tick(bool has_answer, Micros now) {
  std::vector<protocol::RelayedReport> due;
  if (has_answer) answered_us_ = now;
  // An answer that is only on its way is no reason to trouble the neighbours.
  const bool is_answered = is_within(timers::kTick * 3 / 2, answered_us_, now);
  // Its last answer may be from before it was cut off, so the queue is kept until the next heartbeat has shown that.
  while (!queue_.empty() && due.size() < kMostRelayedInATick) {
    Entry& entry = newest_.at(queue_.front());
    if (is_answered && is_within(2 * timers::kHeartbeatEvery, entry.report.at_us, now)) break;
    if (!is_answered) due.push_back(entry.report);
    entry.is_queued = false;
    queue_.pop_front();
  }
  return due;
}

void ReportRelay::keep(const protocol::RelayedReport& report, bool is_own, Micros now) {
  if (!is_instant(report.at_us) || !is_within(timers::kLease, report.at_us, now)) return;
  const Subject subject(report.witness, report.link, report.way);
  const auto known = newest_.find(subject);
  if (known == newest_.end() ? newest_.size() >= kMostRelayedSubjects : report.at_us <= known->second.report.at_us)
    return;
  Entry& entry = newest_[subject];
  entry.report = report;
  entry.is_own = is_own;
  if (!std::exchange(entry.is_queued, true)) queue_.push_back(subject);
}

}  // namespace hollowmere::agent
