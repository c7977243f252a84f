#pragma once

#include "model/passive.h"

namespace hollowmere {

// As in model/segment.h, for an agent, which has the format of packets but no plant.
std::int64_t paced_bytes(const PacketFormat& packets, std::int64_t payload, bool has_headers);

}  // namespace hollowmere
