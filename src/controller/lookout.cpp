#include "controller/lookout.h"

namespace hollowmere::controller {
namespace {

constexpr Micros kHearingEvery = 50 * kMillisecond;
constexpr Micros kPeerSilentAfter = 300 * kMillisecond;
// Counted in each side's own rounds, so that a stall of either does not send a crowd of agents away.
constexpr std::uint64_t kMissedRounds = 3;
constexpr std::uint64_t kUnheardRounds = 2;
// All followers give up a dead leader within this time of each other.
constexpr Micros kElectionSpread = 150 * kMillisecond;
constexpr Micros kLongestElection = 400 * kMillisecond;
// After all controllers restart, agents that kept running have this long to tell the leader what time it is.
constexpr Micros kWaitForTime = 400 * kMillisecond;
constexpr std::size_t kAgentsWorthSharing = 32;
constexpr Micros kKeepReportsFor = 60 * kSecond;

}  // namespace

bool Lookout::take(Report report, replica::Member from) {
  const bool accuses = !report.pulse.silences.empty();
  const bool awaits_verdict = std::ranges::any_of(report.pulse.silences, [&](const protocol::Silence& silence) {
    return report.pulse.plant_us - silence.since_us < 2 * protocol::kFailAfter ||
           core_.tables().health[link_part(silence.link)].condition != Condition::failed;
  });
  const bool changed = evidence_.take(std::move(report), from);
  evidence_changed_ |= changed;
  core_.out.hurry |= changed && awaits_verdict && !core_.leading();
  return changed || accuses;
}

void Lookout::on_pulse(const Report& report) {
  if (take(report, core_.settings.self)) news_.push_back(report);
}

void Lookout::on_census(replica::Member from, Census census) {
  peers_[from] = {census.sender, census.serving, core_.now};
  paces_[from].hear(core_.tables().revision, census.sender.revision, census.serving && census.sender.agents > 0,
                    core_.now);
  core_.admit_from = std::ranges::max(paces_, {}, &Pace::wait_until).wait_until();
  if (census.serving && is_instant(census.served_for_us)) note_service(census.served_for_us);
  if (census.plant_us && is_instant(*census.plant_us)) {
    if (census.serving && core_.role.leader == from) {
      core_.clock.follow(*census.plant_us, core_.now);
    } else {
      core_.clock.hear(*census.plant_us, core_.now);
    }
  }
  for (Report& report : census.reports) {
    if (is_instant(report.heard_us) && is_own_word(core_.plant(), report)) take(std::move(report), from);
  }
}

void Lookout::on_verdicts(const ledger::SetHealth& set) {
  for (const auto& [part, condition, since_us] : set.verdicts) {
    if (!is_link_part(part)) continue;
    const Condition was = core_.tables().health[part].condition;
    if (was < Condition::suspect && condition >= Condition::suspect) {
      ++core_.counters.suspicions;
      judge_.on_suspicion(index_of_part(part), core_.tables().time_us);
    }
    if (was == Condition::suspect && condition < Condition::suspect) ++core_.counters.false_alarms;
  }
}

void Lookout::send_census(std::vector<Report> reports, std::size_t agents) {
  agents_ = agents;
  tell_all(std::move(reports));
  evidence_.forget_before(core_.plant_now() - kKeepReportsFor);
  unheard_rounds_ = std::exchange(told_unheard_, false) ? unheard_rounds_ + 1 : 0;
  for (replica::Member member = 0; member < peers_.size(); ++member) {
    if (member != core_.settings.self && ++peers_[member].missed_rounds >= kMissedRounds && core_.leading())
      core_.send(member, Unheard{core_.role.term});
  }
}

void Lookout::tell_all(std::vector<Report> reports) {
  if (core_.serving()) note_service(0);
  core_.send_to_all(Census{own_state(), core_.serving(), core_.clock.read(core_.now), std::move(reports),
                           core_.now - serving_since_});
}

void Lookout::note_service(Micros lasted) {
  if (core_.now - std::exchange(last_served_, core_.now) > kLongestElection) serving_since_ = core_.now;
  serving_since_ = std::min(serving_since_, core_.now - lasted);
}

void Lookout::keep_time() {
  if (core_.role.leader != core_.settings.self || core_.applied_term != core_.role.term) return;
  const bool known = core_.clock.read(core_.now) || core_.tables().time_us == 0;
  if (known || core_.now - core_.role_since >= kWaitForTime) core_.clock.lead(core_.tables().time_us, core_.now);
}

void Lookout::work(bool short_of_room) {
  keep_time();
  // Followers can serve only once they have the leader's time.
  const bool new_term = core_.leading() && std::exchange(announced_term_, core_.role.term) != core_.role.term;
  if (!news_.empty() || new_term) tell_all(std::exchange(news_, {}));

  // A controller that was stalled has missed reports, and must not blame the agents.
  const bool stalled = core_.now - std::exchange(last_work_, core_.now) > kPeerSilentAfter;
  if (stalled || !core_.leading()) attentive_since_ = core_.now;
  if (stalled || core_.now - last_informed_ > kLongestElection) informed_since_ = core_.now;
  if (core_.serving()) {
    last_informed_ = core_.now;
    note_service(0);
  }
  if (!core_.leading() || ruling_ || (!evidence_changed_ && !new_term && core_.now < next_hearing_)) return;
  evidence_changed_ = false;
  next_hearing_ = core_.now + kHearingEvery;
  const Micros now = core_.plant_now();
  const Micros offset = now - core_.now;
  const HealthJudge::Tenure tenure{attentive_since_ + offset, serving_since_ + offset, informed_since_ + offset};
  ledger::SetHealth verdicts = judge_.judge(core_.tables(), evidence_, now, tenure, short_of_room);
  if (!verdicts.verdicts.empty()) rule(std::move(verdicts));
}

void Lookout::rule(ledger::SetHealth verdicts) {
  ruling_ = true;
  auto done = [this, all = judge_.take_grounds(), heard = core_.now](const CommitResult& fate) mutable {
    ruling_ = false;
    if (fate.kind != CommitResult::applied) return;
    for (Grounds& grounds : all) core_.out.verdicts.emplace_back(std::move(grounds)).commit_us = core_.now - heard;
  };
  proposer_.propose({std::move(verdicts)}, {.done = std::move(done)});
}

bool Lookout::is_heard(const Peer& peer) const { return core_.now - peer.heard < kPeerSilentAfter; }

bool Lookout::is_cut_off() const {
  if (core_.role.leader) return unheard_rounds_ >= kUnheardRounds;
  const auto heard = std::ranges::count_if(peers_, [&](const Peer& peer) { return is_heard(peer); });
  const auto has_a_leader = [&](const Peer& peer) {
    return peer.serving && peer.heard - core_.role_since > kElectionSpread;
  };
  return heard < std::ssize(peers_) / 2 || std::ranges::any_of(peers_, has_a_leader);
}

std::size_t Lookout::fair_share() const {
  std::size_t others = 0;
  for (replica::Member member = 0; member < peers_.size(); ++member) {
    others += is_heard(peers_[member]) && peers_[member].serving && core_.role.leader != member ? 1 : 0;
  }
  if (others == 0) return SIZE_MAX;
  // The margin keeps agents from being passed around for the sake of a few.
  return core_.leading() ? 0 : kAgentsWorthSharing + evidence_.witnesses().size() * 5 / 4 / (others + 1);
}

Cluster::Member Lookout::own_state() const {
  return {true, core_.role.quarantined, core_.applied, core_.ledger ? core_.tables().revision : 0, agents_};
}

Cluster Lookout::describe() const {
  Cluster cluster{core_.settings.self, core_.role, core_.clock.read(core_.now)};
  if (!core_.serving()) cluster.role.leader.reset();
  for (const Peer& peer : peers_) cluster.members.emplace_back(peer.member).heard = is_heard(peer);
  cluster.members[cluster.self] = own_state();
  for (const auto& [first, witness] : evidence_.witnesses()) {
    if (witness.is_fresh(core_.plant_now()))
      cluster.agents.push_back({first, witness.report.nodes.size(), witness.controller});
  }
  cluster.counters = core_.counters;
  return cluster;
}

}  // namespace hollowmere::controller
