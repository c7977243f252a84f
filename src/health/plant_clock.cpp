#include "health/plant_clock.h"

#include <algorithm>
#include <vector>

#include "model/timers.h"

namespace hollowmere::health {
namespace {

// So many clocks outvote any one of them.
constexpr std::size_t kQuorum = 3;
// A heartbeat is late by its journey, so the latest of an agent's readings is its best. Each gets time for another.
constexpr Duration kToImprove = timers::kHeartbeatEvery * 3 / 2;

}  // namespace

std::optional<PlantTime> PlantClock::read(HostTime now) const {
  return offset_us_ ? std::optional(plant_time(micros(now) + *offset_us_)) : std::nullopt;
}

void PlantClock::raise(Micros offset_us) { offset_us_ = std::max(offset_us_.value_or(offset_us), offset_us); }

void PlantClock::hear(const protocol::Clock& clock, TimeSource source, bool from_leader, HostTime now) {
  // An answer can be wrong by its round trip, so one that was long on its way must not become the cluster's time.
  const Duration round_trip = now - host_time(clock.echo_local_us.value_or(0));
  if (source < source_ || (source > source_ && round_trip >= timers::kOverdueAfter)) return;
  // Another follower only helps out until this clock is as good as its own.
  const bool is_better = source > source_ || round_trip < best_round_trip_ / 2;
  if (!from_leader && (source == TimeSource::log || !is_better)) return;
  best_round_trip_ = source > source_ ? round_trip : std::min(best_round_trip_, round_trip);
  offset_us_ = protocol::corrected_offset(offset_us_, clock, micros(now));
  source_ = source;
}

void PlantClock::lead(PlantTime logged, HostTime now) {
  if (is_sure() || logged == PlantTime()) {
    source_ = TimeSource::controller;
  } else if (source_ == TimeSource::none) {
    // What it decided by the log's time would lie in the past for the agents. But there may be no agent to ask.
    if (!waiting_since_) waiting_since_ = now;
    if (closes_at_ || now - *waiting_since_ < timers::kOverdueAfter) return;
    source_ = TimeSource::log;
  }
  raise(micros(logged) - micros(now));
}

void PlantClock::take_vote(std::uint64_t boot, std::optional<PlantTime> vote, HostTime now) {
  if (is_sure()) return votes_.clear();
  if (!closes_at_) closes_at_ = now + timers::kLease;
  const auto [entry, is_new] = votes_.try_emplace(boot);
  if (is_new) last_voter_at_ = now;
  if (!vote) return;
  std::optional<Micros>& best = entry->second;
  if (!best && ++clocks_ == kQuorum) closes_at_ = std::min(*closes_at_, now + kToImprove);
  best = std::max(best.value_or(-kNever), micros(*vote) - micros(now));
}

void PlantClock::count_votes(std::size_t agents, PlantTime logged, HostTime now) {
  if (is_sure() || !closes_at_) return;
  const bool all_have_voted = votes_.size() >= agents && now - last_voter_at_ >= kToImprove;
  if (now < *closes_at_ && !all_have_voted) return;
  raise(micros(logged) - micros(now));
  std::vector<Micros> offsets;
  for (const auto& [boot, offset_us] : votes_) {
    if (offset_us) offsets.push_back(*offset_us);
  }
  std::ranges::sort(offsets);
  // One clock alone counts only if the plant has no other agent. Of two, the slower wins.
  if (offsets.size() >= std::clamp<std::size_t>(agents, 1, 2)) {
    raise(offsets[(offsets.size() - 1) / 2]);
  } else {
    resumed_at_ = now;
  }
  source_ = TimeSource::agents;
}

}  // namespace hollowmere::health
