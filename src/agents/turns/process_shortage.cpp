#include "turns/process_shortage.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/sorted.h"
#include "model/timers.h"
#include "turns/quarantine.h"

namespace hollowmere::carrier {
namespace {

// A chain that has another place runs there by then. One that has none is served again within the two seconds.
constexpr Micros kTimeToMove = micros(timers::kDoubtAfter + timers::kFailAfter);
// A camera may skip some periods between two pictures. After so long its line is taken to stand still.
constexpr Micros kStandstill = 2 * kSecond;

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
  claim.frame_us = now;
  claim.starved_since_us = std::min(claim.starved_since_us, now);
  if (now - claim.starved_since_us < kTimeToMove) return;
  claim.yielding.insert(claim.yielding.end(), lower.begin(), lower.end());
  sort_and_drop_repeats(claim.yielding);
}

void ProcessShortage::note_served(const attachment::Program& program, GrantId grant, Micros now) {
  if (Claim* claim = find(program, grant)) std::tie(claim->starved_since_us, claim->frame_us) = std::pair(kNever, now);
}

void ProcessShortage::note_use(const attachment::Program& program, GrantId grant, const TurnSlots& slots, Micros now) {
  if (Claim* claim = find(program, grant))
    std::tie(claim->until_us, claim->slots) = std::pair(latest_next_frame_us(now, slots.between_frames_us), slots);
}

bool ProcessShortage::withholds(const attachment::Program& program, GrantId grant, const TurnSlots& slots,
                                Micros now) const {
  const auto claims = claims_.find(program);
  return claims != claims_.end() && std::ranges::any_of(claims->second, [&](const auto& one) {
           const Claim& claim = one.second;
           const Micros period_us = claim.slots.period_us;
           const Micros between_us = claim.slots.between_frames_us;
           if (period_us == 0 || now > claim.until_us || now > claim.frame_us + std::max(kStandstill, 3 * between_us) ||
               !std::ranges::binary_search(claim.yielding, grant))
             return false;
           const Micros periods = std::max<Micros>(0, slots.start_us - claim.slots.due_us + period_us) / period_us;
           // Each frame takes the next turn, so one that lies less than a period from its time may have it.
           const Micros since_a_frame_us = periods * period_us % between_us;
           return claim.slots.start_us + periods * period_us < slots.due_us &&
                  std::min(since_a_frame_us, between_us - since_a_frame_us) < period_us;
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
