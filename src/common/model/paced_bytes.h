#pragma once

#include "model/passive.h"
#include "model/spec.h"

namespace hollowmere {

// As in model/segment.h, for an agent, which has the format of packets but no plant.
std::int64_t paced_bytes(const PacketFormat& packets, std::int64_t payload, bool has_headers);

// What a segment is booked for, if one of the spec's messages has that payload.
inline std::int64_t with_manifest(const Spec& spec, std::int64_t payload) {
  return payload + (spec.attached && spec.trigger ? std::int64_t{kMostManifestBytes} : 0);
}

}  // namespace hollowmere
