#include "agent/report_relay.h"

#include <algorithm>
#include <cstdlib>

#include "model/timers.h"
#include "protocol/relay_proof.h"

namespace hollowmere::agent {
namespace {

// This bounds what an agent holds, and what it sends in a tick.
constexpr std::size_t kMostRelayedSubjects = 256;

bool is_within(Duration time, Micros instant, Micros now) { return std::abs(now - instant) < micros(time); }

}  // namespace

void ReportRelay::on_heartbeat(const protocol::LinkReports& own, Micros now) {
  std::erase_if(newest_, [&](const auto& entry) { return !is_within(timers::kLease, entry.second.report.at_us, now); });
  key_ = own.relay_key.value_or(key_);
  for (const protocol::LinkReport& report : own.reports) {
    const Subject subject(report.witness, report.link, report.way);
    // The controllers have had its last word on an older silence.
    if (report.state == protocol::LinkState::silent && report.since_us > answered_us_ - micros(timers::kPromise)) {
      silences_[subject] = now;
      keep({report.witness, report.link, report.way, now, std::max<Micros>(1, now - report.since_us)}, true, now);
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
    if (seen_us != now) keep({witness, link, way, now}, true, now);
  }
}

bool ReportRelay::is_in_touch(bool has_answer, Micros now) {
  if (has_answer) answered_us_ = now;
  return is_within(timers::kTick * 3 / 2, answered_us_, now);
}

std::vector<protocol::RelayedReport> ReportRelay::take_due(const Uplink& uplink, Micros now) {
  uplink_ = uplink;
  std::vector<protocol::RelayedReport> due;
  if (!uplink.exists()) return due;
  // Agents that are cut off together notice it one by one, so a report may have been sent into a dead end.
  const auto has_gone_astray = [&](const Entry& entry) {
    return entry.sent_by->distance <= uplink.distance && entry.sent_by->link != uplink.link &&
           is_within(2 * timers::kHeartbeatEvery, entry.report.at_us, now);
  };
  for (auto& [subject, entry] : newest_) {
    // A controller has an agent's own word from its heartbeats.
    if ((entry.is_own && !uplink.link) || (entry.sent_by && !has_gone_astray(entry))) continue;
    entry.sent_by = uplink;
    if (entry.is_own) entry.report.proof = proof_of(entry.report, key_);
    due.push_back(entry.report);
  }
  return due;
}

void ReportRelay::keep(const protocol::RelayedReport& report, bool is_own, Micros now) {
  if (!is_instant(report.at_us) || !is_within(timers::kLease, report.at_us, now)) return;
  const Subject subject(report.witness, report.link, report.way);
  const auto known = newest_.find(subject);
  if (known == newest_.end() ? newest_.size() >= kMostRelayedSubjects : report.at_us <= known->second.report.at_us)
    return;
  newest_[subject] = {report, is_own};
}

}  // namespace hollowmere::agent
