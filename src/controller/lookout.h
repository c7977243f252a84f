#pragma once

#include <vector>

#include "controller/health_judge.h"
#include "controller/pace.h"
#include "controller/proposer.h"

namespace hollowmere::controller {

// Watches the cluster: shares agents' reports and the clock with the other controllers, and as the leader puts
// verdicts on the plant's health into the log.
class Lookout {
 public:
  Lookout(Core& core, Proposer& proposer) : core_(core), proposer_(proposer), peers_(core.settings.members) {}

  void on_pulse(const Report& report);
  void on_census(replica::Member from, Census census);
  void on_unheard(const Unheard& unheard) { told_unheard_ |= unheard.term == core_.role.term; }
  // Before the ledger applies it.
  void on_verdicts(const ledger::SetHealth& set);
  void forget_evidence() { evidence_ = {}; }

  // One round, of which there are ten a second.
  void send_census(std::vector<Report> reports, std::size_t agents);
  void work(bool short_of_room);

  [[nodiscard]] const Evidence& evidence() const { return evidence_; }
  [[nodiscard]] const Doubts& doubts() const { return judge_.doubts(); }
  // The most agents that this controller should serve: none as the leader, unless it is alone.
  [[nodiscard]] std::size_t fair_share() const;
  // Whether no election will put it in touch with a leader. Its agents must then go, since their evidence and their
  // reports of starts would end here.
  [[nodiscard]] bool is_cut_off() const;
  [[nodiscard]] Cluster describe() const;

 private:
  struct Peer {
    Cluster::Member member;
    bool serving = false;
    Micros heard = -kNever;
    std::uint64_t missed_rounds = 0;
  };

  [[nodiscard]] Cluster::Member own_state() const;
  [[nodiscard]] bool is_heard(const Peer& peer) const;
  // Says whether it is news that should not wait for the next round.
  bool take(Report report, replica::Member from);
  void tell_all(std::vector<Report> reports);
  // Some controller serves now, and the cluster has for so long.
  void note_service(Micros lasted);
  void keep_time();
  void rule(ledger::SetHealth verdicts);

  Core& core_;
  Proposer& proposer_;
  Evidence evidence_;
  HealthJudge judge_;
  std::vector<Peer> peers_;
  std::vector<Pace> paces_{peers_.size()};
  std::size_t agents_ = 0;
  std::vector<Report> news_;
  bool told_unheard_ = false;  // in this round
  std::uint64_t unheard_rounds_ = 0;
  bool evidence_changed_ = false;
  bool ruling_ = false;  // verdicts are on their way into the log
  Micros next_hearing_ = 0;
  Micros last_work_ = 0;
  Micros attentive_since_ = 0;
  Micros last_informed_ = 0;  // when this controller itself last served
  Micros informed_since_ = 0;
  Micros last_served_ = -kNever;
  Micros serving_since_ = 0;
  replica::Term announced_term_ = 0;
};

}  // namespace hollowmere::controller
