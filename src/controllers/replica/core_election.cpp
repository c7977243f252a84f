#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "replica/core.h"

namespace hollowmere::replica {
namespace {

// Even if the others ail too. A leader can commit on its followers' disks alone, but meanwhile its own entries pile up
// in memory.
constexpr Micros kStuckDisk = 5 * kSecond;
// Its rounds take milliseconds. After this long, and an election, a repair can still be made within its two seconds.
constexpr Micros kStuckApplier = 500 * kMillisecond;
// Of a member that stands aside, and has been elected for want of another.
constexpr Micros kLeastTerm = 10 * kSecond;
constexpr Micros kHurryFor = kSecond;
constexpr Micros kSilencesFade = 5 * kSecond;  // to about a third
// After this long, and an election, a repair can still be made within its two seconds.
constexpr Micros kMostAllowance = 600 * kMillisecond;
constexpr unsigned kMaxDoublings = 4;

}  // namespace

// Forgets all that belonged to the last term.
void Core::enter_term() {
  leader_.reset();
  tally_.reset();
  deferred_.clear();
  reassembly_ = {};
  barrier_ = 0;
  confirmed_ = leader_stored_ = 0;
  for (Peer& peer : peers_) peer.progress.reset();
  ++leaderless_terms_;
  wait_for_election();
}

void Core::follow(Member leader) {
  const Micros silence = clock_ - std::exchange(leader_heard_at_, clock_);
  leader_silence_ -= leader_silence_ * std::min(silence, kSilencesFade) / kSilencesFade;
  if (leader_ == leader) leader_silence_ = std::max(leader_silence_, silence);
  leader_ = leader;
  leaderless_terms_ = 0;
  tally_.reset();
  wait_for_leader();
}

// Followers give up on a leader one after another, in the order of their numbers, so that votes rarely split.
void Core::wait_for_leader() {
  const Micros rank = (options_.self + options_.members - *leader_ - 1) % options_.members;
  election_at_ = leader_heard_at_ + patience() + rank * options_.heartbeat + deference();
}

// Where the hosts keep stalling all members alike, the next leader would be no better. So one that is stalled itself
// expects as much of a peer that ails too.
Micros Core::allowance_for(const Peer& peer) const {
  return peer.ails ? std::min(2 * self_check_.longest_stall(), kMostAllowance) : 0;
}

Micros Core::patience() const {
  if (clock_ >= hurried_until_) return options_.election_timeout + allowance_for(peers_[*leader_]);
  return std::min(3 * std::max(leader_silence_, options_.heartbeat), options_.election_timeout);
}

void Core::hurry(Micros now) {
  advance(now);
  hurried_until_ = clock_ + kHurryFor;
  if (leader_ && !leads()) wait_for_leader();
}

void Core::applier_ran(Micros now) {
  advance(now);
  applier_stuck_at_ = clock_ + kStuckApplier;
}

void Core::lose_leader() {
  leader_.reset();
  wait_for_election();
}

// A pre-vote binds nobody and can be repeated soon. A real election waits for disks, and each that fails gets longer.
void Core::wait_for_election() {
  Micros wait = options_.election_timeout / 8 + random_below(options_.election_timeout / 4);
  if (leaderless_terms_ > 0 && !(tally_ && tally_->request().pre_vote)) {
    wait = (3 * wait << std::min(leaderless_terms_ - 1, kMaxDoublings)) + std::min(writes_.last_took(), kSecond);
  }
  election_at_ = clock_ + wait + deference();
}

void Core::step_down(std::string_view why) {
  output_.remarks.push_back(fmt::format("giving up the lead of term {}: {}", consensus_->term(), why));
  consensus_->step_down();
  for (Peer& peer : peers_) peer.progress.reset();
  lose_leader();
}

void Core::run_timers() {
  if (leads()) {
    if (const auto why = unfit_to_lead()) step_down(*why);
  } else if (clock_ >= election_at_) {
    leader_.reset();
    const auto request = fit_to_campaign() ? consensus_->campaign() : std::nullopt;
    if (request) request_votes(*request);
    wait_for_election();
  }
}

// It still stands if the others fail to elect one of their own, which they may for not hearing each other.
bool Core::stands_aside() const {
  if (self_check_.ailment() == Ailment::none) return false;
  const auto is_well = [&](const Peer& peer) { return alive(peer) && !peer.ails && !peer.recovery.quarantined; };
  return std::ranges::count_if(peers_, is_well) > options_.members / 2;
}

bool Core::disk_is_stuck() const { return writes_.busy_for(now_) >= kStuckDisk; }

// A member that has just started has yet to load its ledger and hear any agent, so it leads only if it must.
bool Core::fit_to_campaign() const {
  const auto settled =
      std::ranges::count_if(peers_, [&](const Peer& peer) { return alive(peer) && !peer.recovery.quarantined; });
  return snapshot_index_ > 0 && clock_ < applier_stuck_at_ && vote_is_durable() &&
         !(quarantined_ && settled > options_.members / 2);
}

std::optional<std::string_view> Core::unfit_to_lead() const {
  if (options_.members == 1) return std::nullopt;
  if (disk_is_stuck()) return "the disk is stuck";
  if (clock_ >= applier_stuck_at_) return "the thread that applies the log is stuck";
  if (stands_aside() && clock_ >= leads_until_)
    return self_check_.ailment() == Ailment::starved ? "its host gives it too little processor time"
                                                     : "its disk is slow";
  const auto followers = std::ranges::count_if(peers_, [&](const Peer& peer) {
    return peer.progress && clock_ - peer.followed_at < 2 * options_.election_timeout + allowance_for(peer);
  });
  if (followers < options_.members / 2) return "no majority follows";
  return std::nullopt;
}

// Each request goes out once, to the boots known now. So all who vote in a cold start were up at this one moment, and
// none of them can have promised, and forgotten, something that a vote of another does not reflect.
void Core::request_votes(const VoteRequest& request) {
  tally_.emplace(request, options_.members, founder_);
  tally_->add({options_.self, boot_, recovery()});
  for (Member member = 0; member < options_.members; ++member) {
    if (member != options_.self) deferred_.push_back({member, peers_[member].boot, request});
  }
}

void Core::on(const Header& header, const VoteRequest& request) {
  if (request.term != consensus_->term() + (request.pre_vote ? 1 : 0)) return;
  // Somewhat less than the timeout, since the candidate may have heard the leader's last words earlier.
  if (leads() || (leader_ && clock_ - leader_heard_at_ < patience() * 2 / 3)) return;
  // Not even for the same candidate: it may have led this term in an earlier boot, and forgotten.
  if (!request.pre_vote && consensus_->vote()) return;
  if (!consensus_->grants(header.from, request)) return;
  if (!request.pre_vote) tally_.reset();
  deferred_.push_back({header.from, header.from_boot, Vote{request.pre_vote, request.term, recovery()}});
}

void Core::on(const Header& header, const Vote& vote) {
  if (!tally_ || vote.pre_vote != tally_->request().pre_vote || vote.term != tally_->request().term) return;
  tally_->add({header.from, header.from_boot, vote.recovery});
  if (!tally_->won_by_majority() && !tally_->won_cold_start()) return;

  std::optional<VoteRequest> real;
  for (const VoteTally::Voter& voter : tally_->voters()) {
    if (voter.member == options_.self || real || consensus_->leads()) continue;
    real = consensus_->count(voter.member, tally_->request());
  }
  if (real) {
    enter_term();
    request_votes(*real);
  } else if (consensus_->leads()) {
    take_office();
  }
}

void Core::take_office() {
  leader_ = options_.self;
  leaderless_terms_ = 0;
  founder_ = false;
  leads_until_ = stands_aside() ? clock_ + kLeastTerm : 0;
  put_own(std::make_shared<const std::string>());
  term_start_ = barrier_ = log_.last();
  for (Member member = 0; member < options_.members; ++member) {
    if (member == options_.self) continue;
    Peer& peer = peers_[member];
    peer.progress.emplace(options_, term_start_);
    peer.cold_started = 0;
    peer.followed_at = peer.heartbeat_at = clock_;
  }
  const bool cold_start = tally_ && tally_->won_cold_start();
  if (cold_start) {
    for (const VoteTally::Voter& voter : tally_->voters()) peers_[voter.member].cold_started = voter.boot;
  }
  tally_.reset();
  output_.remarks.push_back(
      fmt::format("leading term {}{}", consensus_->term(), quarantined_ ? " after a cold start" : ""));
}

}  // namespace hollowmere::replica
