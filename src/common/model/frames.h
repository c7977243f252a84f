#pragma once

// A message crosses a link as Ethernet frames: full ones, and a last one with the rest.

#include <algorithm>
#include <cstdint>

#include "model/grant.h"
#include "model/graph.h"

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

// Agents put at most so much around an attached chain's bytes in each frame: IPv6, UDP, a parcel's head and its seal.
inline constexpr std::int64_t kPacketHeaders = 154;

inline std::int64_t with_headers(const Spec& spec, std::int64_t bytes) {
  if (spec.trigger) bytes += kMostManifestBytes;
  return bytes + kPacketHeaders * std::max<std::int64_t>(1, ceil_div(bytes, kFramePayload - kPacketHeaders));
}

// What a new grant for the spec must carry on a link, for a message of so many bytes.
inline std::int64_t wire_bytes(const Spec& spec, std::int64_t bytes) {
  return wire_bytes(spec.books_headers.value ? with_headers(spec, bytes) : bytes);
}

// What the grant carries on a link.
inline std::int64_t wire_bytes(const Spec& spec, Message message, const Grant& grant) {
  const std::int64_t bytes = bytes_of(spec, message);
  return wire_bytes(grant.books_headers || spec.books_headers.value ? with_headers(spec, bytes) : bytes, grant);
}

// The largest piece of a message that must stay whole.
constexpr std::int64_t frame_bytes(const Grant& grant) { return grant.cuts_frames ? 1 : kFullFrame; }

}  // namespace hollowmere
