#include "dispatch/pacer_claims.h"

#include <algorithm>

namespace hollowmere::carrier {

PacerKey pacer_of(const Flow& flow, std::uint32_t hop) {
  const NodeIndex sender = flow.legs[hop].port->way.value().other_end(flow.path[hop + 1]);
  return {flow.grant().chain, sender, flow.places[hop + 1].message, flow.grant().hops[hop].pacer};
}

void PacerClaims::claim(const Flow& flow, const protocol::Frame& frame, const Moment& now) {
  const Flow::Leg& leg = flow.legs[frame.hop];
  if (flow.is_fallback && !leg.is_link) {
    // Its twin's job may end sooner, and would keep the pacer busy.
    protocol::Frame onward = frame;
    for (const std::uint32_t next : flow.places[frame.hop + 1].next) {
      onward.hop = next;
      claim(flow, onward, now);
    }
  }
  if (!leg.is_paced || leg.port == nullptr || leg.port->twin != nullptr || flow.siblings->flows.size() == 1) return;
  auto& claims = claims_[pacer_of(flow, frame.hop)];
  const auto is_over = [&](const Claim& one) { return one.until_us < now.plant; };
  claims.erase(std::remove_if(claims.begin(), claims.end(), is_over), claims.end());
  claims.push_back({frame.release_us, frame.grant, leg.port->out, frame.release_us + flow.deadline_us});
}

bool PacerClaims::is_taken_from(const Flow& flow, const protocol::Frame& frame) const {
  const auto found = claims_.find(pacer_of(flow, frame.hop));
  if (found == claims_.end()) return false;
  const Claim* newest = nullptr;
  for (const Claim& one : found->second) {
    if (one.release_us == frame.release_us && one.grant > (newest != nullptr ? newest->grant : frame.grant))
      newest = &one;
  }
  return newest != nullptr && newest->way != flow.legs[frame.hop].port->out;
}

void PacerClaims::sweep(const Moment& now) {
  // A faulty host's clock has stepped back, and the same instances may come again.
  if (now.local < swept_local_) claims_.clear();
  if (now.local >= swept_local_ && now.local < swept_local_ + kSecond) return;
  swept_local_ = now.local;
  absl::erase_if(claims_, [&](const auto& entry) { return entry.second.back().until_us < now.plant; });
}

}  // namespace hollowmere::carrier
