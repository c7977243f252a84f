#include "health/wall_clocks.h"

#include <algorithm>

#include "model/timers.h"

namespace hollowmere::health {
namespace {

// Clocks that differ by more do not bear each other out.
constexpr Micros kMostDisagreement = 60 * kSecond;
// A majority is up, but a follower reads its clock only once it has loaded the ledger.
constexpr Duration kToLoad = std::chrono::seconds(10);

// A ledger that was converted from a release before 0.4.0 has no wall time. A timed change has both times, and by those
// it is not made early. Failing that, the newest status has both too.
std::optional<Micros> lead_in(const ledger::Tables& tables) {
  if (tables.wall_us != 0) return tables.wall_us - tables.time_us;
  ChainPtr newest;
  for (const ChainPtr& chain : tables.sorted_chains()) {
    if (chain->timed) return chain->next().at.wall_us - chain->next().at.plant_us;
    if (chain->changed.wall_us != 0 && (!newest || chain->changed_us > newest->changed_us)) newest = chain;
  }
  return newest ? std::optional(newest->changed.wall_us - newest->changed_us) : std::nullopt;
}

}  // namespace

void WallClocks::read(const ledger::Tables& tables, Micros wall_us, HostTime now) {
  if (read_at_) return;
  read_at_ = now;
  tables.chains.for_each([this](const ChainPtr& chain) { has_timed_change_ |= chain && chain->timed; });
  // A memory by which it is earlier than the log is of another cluster, which a restore has replaced.
  const bool remembers = lead_us_ && wall_us - *lead_us_ > tables.time_us - micros(timers::kLease);
  if (const auto lead_us = remembers ? lead_us_ : lead_in(tables)) hear(self_, plant_time(wall_us - *lead_us), now);
}

std::optional<PlantTime> WallClocks::own(HostTime now) const {
  const std::optional<Micros>& offset_us = offsets_[self_];
  return offset_us ? std::optional(plant_time(micros(now) + *offset_us)) : std::nullopt;
}

// A reading is behind by its journey, so the latest is the best.
void WallClocks::hear(std::uint32_t member, PlantTime reading, HostTime now) {
  if (!is_instant(micros(reading))) return;
  offsets_[member] = std::max(offsets_[member].value_or(-kNever), micros(reading) - micros(now));
}

Reckoning WallClocks::reckon(HostTime now) const {
  std::vector<Micros> known;
  for (const std::optional<Micros>& offset_us : offsets_) {
    if (offset_us) known.push_back(*offset_us);
  }
  std::ranges::sort(known, std::greater());
  const auto pair = std::ranges::adjacent_find(known, [](Micros a, Micros b) { return a - b <= kMostDisagreement; });
  const bool needs_all = !known.empty() && (pair == known.end() || has_timed_change_);
  const Duration patience = needs_all ? kToLoad : timers::kOverdueAfter;
  Reckoning reckoning{.is_awaited = read_at_ && known.size() < offsets_.size() && now - *read_at_ < patience};
  if (pair != known.end()) reckoning.time = plant_time(micros(now) + pair[1]);
  for (auto one = known.rbegin(); has_timed_change_ && pair != known.end() && *one < pair[1] - kMostDisagreement; ++one)
    reckoning.earlier.push_back(plant_time(micros(now) + *one));
  reckoning.is_alone = offsets_.size() == 1;
  if (reckoning.is_alone) reckoning.time = own(now);
  return reckoning;
}

Micros median_wall_us(const ledger::Tables& tables, std::span<const MemberStatus> members) {
  std::vector<Micros> leads;
  for (const MemberStatus& member : members) {
    if (member.wall_lead_us) leads.push_back(*member.wall_lead_us);
  }
  std::ranges::sort(leads);
  // Of two, the one by which no timed change is made early.
  return leads.size() >= 2 ? tables.time_us + leads[leads.size() / 2] : tables.wall_us;
}

}  // namespace hollowmere::health
