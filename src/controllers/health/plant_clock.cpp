#include "health/plant_clock.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "model/timers.h"
#include "simulator/physics.h"

namespace hollowmere::health {
namespace {

// So many clocks outvote any one of them.
constexpr std::size_t kQuorum = 3;
// Two readings of one clock differ by no more, unless one has been held up.
constexpr Duration kAgreement = std::chrono::milliseconds(20);
// Each voter gets time for a second reading.
constexpr Duration kToImprove = timers::kHeartbeatEvery * 3 / 2;
// While agents stand in line, the next gets in within this time, even if its first try was lost.
constexpr Duration kToNextVoter = timers::kLease + timers::kOverdueAfter;
// An agent gives up a dead connection, and dials again.
constexpr Duration kToCall = timers::kConnectionTimeout + 2 * timers::kRedialAfter;
// A leader has several heartbeats from each agent by then.
constexpr Duration kToSettle = 4 * timers::kDirectEvery;

}  // namespace

std::optional<PlantTime> Reckoning::time_past(PlantTime reached) const {
  if (time < reached) return std::nullopt;
  const auto first = std::ranges::lower_bound(earlier, reached);
  return first != earlier.end() ? *first : time;
}

std::optional<PlantTime> PlantClock::read(HostTime now) const {
  return offset_us_ ? std::optional(plant_time(micros(now) + *offset_us_)) : std::nullopt;
}

protocol::Clock PlantClock::answer(std::optional<Micros> asked_us, HostTime now) const {
  return {asked_us, micros(read(now).value_or(PlantTime())),
          std::max<Micros>(0, most_offset_us_ - offset_us_.value_or(0)), era_};
}

std::optional<PlantTime> PlantClock::reached(HostTime now) const {
  if (!is_sure()) return saved_;
  return read(doubt_ ? now - doubt_->skipped : now);
}

void PlantClock::note_reached(PlantTime saved) { saved_ = std::max(saved_.value_or(saved), saved); }

void PlantClock::raise(Micros offset_us) { offset_us_ = std::max(offset_us_.value_or(offset_us), offset_us); }

void PlantClock::set_slew(Micros slew_us) {
  const Micros gain_us = slew_us - std::exchange(slew_us_, slew_us);
  if (gain_us == 0) return;
  if (offset_us_) *offset_us_ -= gain_us;
  most_offset_us_ -= gain_us;
  for (auto& [boot, vote] : votes_) {
    if (vote.offset_us) *vote.offset_us -= gain_us;
  }
}

bool PlantClock::watch(HostTime now) {
  const Duration gap = now - std::exchange(watched_at_, now).value_or(now);
  // The others' logs may work though they do not answer, and then a leader must go on.
  if (doubt_) doubt_->waited += std::min(gap, kLeastJump);
  if (doubt_ && doubt_->waited >= timers::kOverdueAfter) {
    doubt_.reset();
    return false;
  }
  if (gap <= kLeastJump || !is_sure()) return false;
  const bool begins = !doubt_;
  if (begins) doubt_ = Doubt{now};
  doubt_->skipped += gap;
  return begins;
}

void PlantClock::compare(const protocol::Clock& other, HostTime now) {
  if (!doubt_ || other.echo_local_us < micros(doubt_->since)) return;
  const Micros most_us = protocol::corrected_offset(kNever, other, micros(now));
  if (*offset_us_ > most_us + micros(kAgreement)) {
    const Micros jump_us = std::min(*offset_us_ - most_us, micros(doubt_->skipped));
    *offset_us_ -= jump_us;
    most_offset_us_ = std::min(most_offset_us_, *offset_us_);
  }
  doubt_.reset();
}

void PlantClock::hear(const protocol::Clock& clock, TimeSource source, bool from_leader, HostTime now,
                      std::uint64_t term) {
  // An answer can be wrong by its round trip, so one that was long on its way must not become the cluster's time.
  const Duration round_trip = now - host_time(clock.echo_local_us.value_or(0));
  if (source < source_ || (source > source_ && round_trip >= timers::kOverdueAfter)) return;
  // Another follower only helps out until this clock is as good as its own.
  const bool is_better = source > source_ || round_trip < best_round_trip_ / 2;
  if (!from_leader && (source == TimeSource::log || !is_better)) return;
  best_round_trip_ = source > source_ ? round_trip : std::min(best_round_trip_, round_trip);
  offset_us_ = follower_.follow(offset_us_, clock, micros(now), from_leader && followed_term_ == term);
  followed_term_ = from_leader ? std::optional(term) : std::nullopt;
  const bool is_outdated = source > source_ || most_offset_us_ < *offset_us_;
  most_offset_us_ = protocol::corrected_offset(is_outdated ? kNever : most_offset_us_, clock, micros(now));
  source_ = source;
  era_ = clock.era;
  if (from_leader) settles_at_.reset();
}

void PlantClock::settle(HostTime now) {
  if (most_offset_us_ <= offset_us_.value_or(kNever)) return;
  if (!settles_at_) settles_at_ = now + kToSettle;
  if (const std::vector<Micros> offsets = sorted_offsets(false); offsets.size() >= 2)
    raise(std::min(most_offset_us_, offsets[(offsets.size() - 1) / 2]));
  if (now < *settles_at_ && *offset_us_ < most_offset_us_) return;
  most_offset_us_ = *offset_us_;
  settles_at_.reset();
}

// Two restarts can go on from the same plant time, but hardly at the same reading of the host's clock too.
void PlantClock::begin_era(HostTime now) {
  era_ = simulator::mix(simulator::mix(micros(now)) + offset_us_.value_or(0)) | 1;
}

// 0 unless all who know the time name the same.
std::uint64_t PlantClock::era_of_voters() const {
  std::optional<std::uint64_t> era;
  for (const auto& [boot, vote] : votes_) {
    if (vote.offset_us) era = era.value_or(vote.era) == vote.era ? vote.era : 0;
  }
  return era.value_or(0);
}

void PlantClock::lead(PlantTime logged, HostTime now, const Reckoning& wall) {
  if (is_sure() || logged == PlantTime()) {
    source_ = TimeSource::controller;
    settle(now);
    if (era_ == 0) begin_era(now);
  } else if (source_ == TimeSource::none) {
    // What it decided by the log's time would lie in the past for the agents. But there may be no agent to ask.
    if (!waiting_since_) waiting_since_ = now;
    // Its entries would tell the followers that no time has passed, so their wall clocks come first.
    if (closes_at_ || wall.is_awaited || now - *waiting_since_ < timers::kOverdueAfter) return;
    source_ = TimeSource::log;
  }
  // Plant time never comes back, so a clock that nothing bears out waits until running agents would have called.
  const std::optional<PlantTime> by_wall = wall.time_past(std::max(logged, saved_.value_or(logged)));
  if (source_ == TimeSource::log && by_wall &&
      (!wall.is_alone || (!closes_at_ && now - waiting_since_.value_or(now) >= kToCall)))
    raise(micros(*by_wall) - micros(now));
  raise(micros(logged) - micros(now));
}

void PlantClock::take_vote(std::uint64_t boot, std::optional<PlantTime> vote, HostTime now, std::uint64_t era) {
  if (!takes_votes()) return votes_.clear();
  if (!closes_at_) closes_at_ = now + timers::kLease;
  const auto [entry, is_new] = votes_.try_emplace(boot);
  if (is_new) last_voter_at_ = now;
  if (!vote) return;
  Vote& known = entry->second;
  known.era = era;
  const Micros offset_us = micros(*vote) - micros(now);
  if (!known.offset_us || offset_us > *known.offset_us + micros(kAgreement)) {
    known.taken_at = now;
  } else if (offset_us > *known.offset_us - micros(kAgreement) && now - known.taken_at > 2 * kAgreement &&
             !std::exchange(known.is_confirmed, true)) {
    if (++confirmed_ == kQuorum) closes_at_ = std::min(*closes_at_, now + timers::kHeartbeatEvery / 2);
  }
  known.offset_us = std::max(known.offset_us.value_or(offset_us), offset_us);
}

void PlantClock::take_mark(std::uint64_t boot, PlantTime mark) { marks_[boot] = mark; }

// The latest time that so many agents have reached. One that is running counts with its clock.
PlantTime PlantClock::reached_by_agents(std::size_t needed, HostTime now) const {
  std::vector<PlantTime> times;
  for (const auto& [boot, vote] : votes_) {
    const auto mark = marks_.find(boot);
    if (vote.offset_us) {
      times.push_back(plant_time(micros(now) + *vote.offset_us));
    } else if (mark != marks_.end()) {
      times.push_back(mark->second);
    }
  }
  std::ranges::sort(times, std::greater());
  return times.size() >= needed ? times[needed - 1] : PlantTime();
}

bool PlantClock::has_time_from(std::uint64_t boot) const {
  const auto found = votes_.find(boot);
  return found != votes_.end() && found->second.offset_us;
}

void PlantClock::strike_vote(std::uint64_t boot, HostTime now) {
  const auto struck = votes_.extract(boot);
  // It may have made the quorum that closes the vote early.
  if (struck && struck.mapped().is_confirmed && confirmed_-- == kQuorum) closes_at_ = now + timers::kLease;
}

std::vector<Micros> PlantClock::sorted_offsets(bool only_confirmed) const {
  std::vector<Micros> all;
  for (const auto& [boot, vote] : votes_) {
    if (vote.offset_us && (vote.is_confirmed || !only_confirmed)) all.push_back(*vote.offset_us);
  }
  std::ranges::sort(all);
  return all;
}

void PlantClock::count_votes(std::size_t agents, PlantTime logged, HostTime now, const Reckoning& wall) {
  // A first count that comes after the close may follow a stall too, and the votes would then be a backlog's.
  const HostTime last_count = std::exchange(counted_at_, now).value_or(closes_at_.value_or(now));
  const bool was_stalled = now - last_count >= timers::kOverdueAfter;
  if (is_sure() || !closes_at_) return;
  if (was_stalled && confirmed_ < kQuorum) closes_at_ = now + timers::kLease;
  const auto is_final = [](const auto& each) { return each.second.is_confirmed || !each.second.offset_us; };
  const bool all_have_voted =
      votes_.size() >= agents && now - last_voter_at_ >= kToImprove && std::ranges::all_of(votes_, is_final);
  // One clock alone counts only if the plant has no other agent. Of two, the slower wins.
  const std::size_t needed = std::clamp<std::size_t>(agents, 1, 2);
  // The rest may be in line for their handshakes. Going on without them would set running chains' time back.
  const bool lacks_votes = confirmed_ < needed && !sorted_offsets(false).empty();
  const HostTime line_ends_at =
      std::clamp(last_voter_at_ + kToNextVoter, *closes_at_, *closes_at_ + 2 * timers::kLease);
  if (now < (lacks_votes ? line_ends_at : *closes_at_) && !all_have_voted) return;
  const std::vector<Micros> offsets = sorted_offsets(confirmed_ >= needed);
  // Agents whose time lies before the log's have it from another cluster, which a restore has replaced.
  const bool agents_know =
      offsets.size() >= needed && offsets[(offsets.size() - 1) / 2] > micros(logged - timers::kLease) - micros(now);
  const PlantTime reached = std::max({logged, saved_.value_or(logged), reached_by_agents(needed, now)});
  // With no wall clocks to go by either, an agent that has yet to call may be the only one to know.
  const bool awaits_callers =
      wall.time < reached && votes_.size() < agents && now < *closes_at_ - timers::kLease + kToCall;
  if (!agents_know && (wall.is_awaited || awaits_callers)) return;
  raise(micros(logged) - micros(now));
  if (agents_know) {
    raise(offsets[(offsets.size() - 1) / 2]);
    // Two heartbeats may have waited equally long. But none makes a clock seem ahead, so a time that many have reached
    // holds.
    const std::vector<Micros> all = sorted_offsets(false);
    if (all.size() >= kQuorum) raise(all[all.size() - std::max(kQuorum, all.size() / 4)]);
    most_offset_us_ = *offset_us_ + micros(kAgreement);
  } else if (const std::optional<PlantTime> by_wall = wall.time_past(reached)) {
    raise(micros(*by_wall) - micros(now));
    most_offset_us_ = *offset_us_ + micros(kAgreement);
  } else {
    raise(micros(reached) - micros(now));
    resumed_at_ = now;
  }
  // The leader names a new one.
  era_ = agents_know ? era_of_voters() : 0;
  marks_.clear();
  source_ = TimeSource::agents;
}

}  // namespace hollowmere::health
