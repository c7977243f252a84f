#include "wire/pacers.h"

#include <algorithm>

namespace hollowmere::carrier {

Pacers::Shared& Pacers::of(const Flow& flow, std::uint32_t hop) {
  const NodeIndex sender = flow.legs[hop].port->way.value().other_end(flow.path[hop + 1]);
  return pacers_[{flow.grant().chain, sender, flow.places[hop + 1].message, flow.grant().hops[hop].pacer}];
}

void Pacers::charge(Shared& shared, const SegmentPace& pace, std::int64_t wire_bytes, Micros now_local) {
  constexpr std::int64_t kEnoughForAWrite = 32'000;  // sealing more would hold up the first for too much of its window
  shared.pacer.charge(pace, wire_bytes, now_local);
  shared.is_unsettled = true;
  unsettled_.push_back({&shared, pace, wire_bytes});
  unsettled_bytes_ += wire_bytes;
  if (unsettled_bytes_ >= kEnoughForAWrite) flush();
}

void Pacers::flush() {
  if (unsettled_.empty()) return;
  const Micros sent_local = host_.flush();
  for (const auto& [shared, pace, wire_bytes] : unsettled_) {
    shared->pacer.settle(pace, wire_bytes, sent_local);
    shared->is_unsettled = false;
  }
  unsettled_.clear();
  unsettled_bytes_ = 0;
}

void Pacers::claim(const Flow& flow, const protocol::Frame& frame, const Moment& now) {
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
  auto& claims = of(flow, frame.hop).claims;
  const auto is_over = [&](const Shared::Claim& one) { return one.until_us < now.plant; };
  claims.erase(std::remove_if(claims.begin(), claims.end(), is_over), claims.end());
  claims.push_back(
      {frame.release_us, frame.grant, flow.legs[frame.hop].port->out, frame.release_us + flow.deadline_us});
}

bool Pacers::is_taken_from(const Flow& flow, const protocol::Frame& frame) {
  const Shared::Claim* newest = nullptr;
  for (const Shared::Claim& one : of(flow, frame.hop).claims) {
    if (one.release_us == frame.release_us && one.grant > (newest != nullptr ? newest->grant : frame.grant))
      newest = &one;
  }
  return newest != nullptr && newest->way != flow.legs[frame.hop].port->out;
}

void Pacers::sweep(const Moment& now) {
  flush();
  // After a faulty host's clock has stepped back, they would wait until it had caught up.
  if (now.local < swept_local_) pacers_.clear();
  if (now.local >= swept_local_ && now.local < swept_local_ + kSecond) return;
  swept_local_ = now.local;
  absl::erase_if(pacers_, [&](const auto& entry) {
    const Shared& one = entry.second;
    return one.pacer.rested_at() < now.local - kSecond &&
           (one.claims.empty() || one.claims.back().until_us < now.plant);
  });
}

}  // namespace hollowmere::carrier
