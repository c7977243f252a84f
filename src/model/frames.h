#pragma once

// A message crosses a link as Ethernet frames: full ones, and a last one with the rest.

#include <algorithm>
#include <cstdint>

#include "model/grant.h"

namespace hollowmere {

inline constexpr std::int64_t kFramePayload = 1'500;
inline constexpr std::int64_t kLeastPayload = 42;   // a shorter one is padded
inline constexpr std::int64_t kFrameOverhead = 42;  // preamble, header, VLAN tag, checksum and gap
inline constexpr std::int64_t kFullFrame = kFramePayload + kFrameOverhead;

// The bytes that a message takes on a link. An empty one is a frame too.
constexpr std::int64_t wire_bytes(std::int64_t payload) {
  const std::int64_t full = std::max<std::int64_t>(payload - 1, 0) / kFramePayload;
  return full * kFullFrame + std::max(payload - full * kFramePayload, kLeastPayload) + kFrameOverhead;
}

// The same under a grant's own rule. One that cuts frames pads only a message that is short as a whole.
constexpr std::int64_t wire_bytes(std::int64_t payload, const Grant& grant) {
  if (!grant.cuts_frames) return wire_bytes(payload);
  return std::max(payload, kLeastPayload) + kFrameOverhead * ceil_div(payload, kFramePayload);
}

// The largest piece of a message that must stay whole.
constexpr std::int64_t frame_bytes(const Grant& grant) { return grant.cuts_frames ? 1 : kFullFrame; }

}  // namespace hollowmere
