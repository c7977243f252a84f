#pragma once

// The keep-alives of ways, and all else that agents tell each other along one, travel in a class of their own: below
// reserved frames, and above ordinary traffic. So no flood holds them up, and they cost a reserved frame no more than
// any foreign frame of lower priority does. What is booked for them is a rate that reserved frames must leave free.

#include <cstdint>

#include "model/plant.h"

namespace hollowmere {

// The next lower class selector and priority.
inline std::int32_t keep_alive_dscp(const PacketFormat& packets) { return (packets.dscp / 8 - 1) * 8; }
inline std::int32_t keep_alive_pcp(const PacketFormat& packets) { return packets.pcp - 1; }

// A protected chain's gap allows for so long in the queues of a way, for a keep-alive or for the notice of a failure.
inline constexpr Micros kKeepAliveQueueing = 4 * kMillisecond;

// The bytes on the wire that are booked in each tick for each segment between two agents, in both directions.
inline constexpr std::int64_t kKeepAliveBytesInATick = 400;
// Reserved frames and those keep-alives together may take so much of a link's speed. The rest is for the probes of
// idle ways, and ends a spell of reserved frames soon even in a port that is fully booked.
inline constexpr std::int64_t kMostBookedPercent = 95;

}  // namespace hollowmere
