#include "carrier/process_shortage.h"

#include <algorithm>

#include "base/sorted.h"
#include "carrier/quarantine.h"
#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

// A chain that has another place runs there by then. One that has none is served again within the two seconds.
constexpr Micros kTimeToMove = micros(timers::kDoubtAfter + timers::kFailAfter);

}  // namespace

ProcessShortage::Claim* ProcessShortage::find(const attachment::Program& program, GrantId grant) {
  const auto claims = claims_.find(program);
  if (claims == claims_.end()) return nullptr;
  const auto claim = claims->second.find(grant);
  return claim == claims->second.end() ? nullptr : &claim->second;
}

void ProcessShortage::note_starved(const attachment::Program& program, GrantId grant, std::span<const GrantId> lower,
                                   Micros now) {
  Claim& claim = claims_[program].try_emplace(grant, Claim{.until_us = now}).first->second;
  claim.starved_since_us = std::min(claim.starved_since_us, now);
  if (now - claim.starved_since_us < kTimeToMove) return;
  claim.yielding.insert(claim.yielding.end(), lower.begin(), lower.end());
  sort_and_drop_repeats(claim.yielding);
}

void ProcessShortage::note_served(const attachment::Program& program, GrantId grant) {
  if (Claim* claim = find(program, grant)) claim->starved_since_us = kNever;
}

void ProcessShortage::note_use(const attachment::Program& program, GrantId grant, Micros period_us, Micros now) {
  if (Claim* claim = find(program, grant)) claim->until_us = latest_next_frame_us(now, period_us);
}

bool ProcessShortage::withholds(const attachment::Program& program, GrantId grant, Micros now) const {
  const auto claims = claims_.find(program);
  return claims != claims_.end() && std::ranges::any_of(claims->second, [&](const auto& one) {
           return now <= one.second.until_us && std::ranges::binary_search(one.second.yielding, grant);
         });
}

void ProcessShortage::sweep(Micros now) {
  for (auto& [program, claims] : claims_) {
    absl::erase_if(claims,
                   [&](const auto& one) { return now - one.second.until_us > micros(timers::kFailuresCountFor); });
  }
  absl::erase_if(claims_, [](const auto& one) { return one.second.empty(); });
}

}  // namespace hollowmere::carrier
