#pragma once

// What a plant declares about its passive switches and about the nodes that send across them, with the defaults.

#include <cstdint>
#include <string_view>

#include "model/frames.h"
#include "model/plant.h"

namespace hollowmere {

// The largest frame of a segment, on the wire.
inline std::int64_t full_frame(const PacketFormat& packets) { return packets.mtu + kFrameOverhead; }
inline std::int64_t full_frame(const Plant& plant) { return full_frame(plant.layout().packets); }
// A port holds a frame that waits, the one that is leaving, and a foreign one.
inline std::int64_t least_buffer_bytes(const PacketFormat& packets) { return 3 * full_frame(packets); }

// The longest delay that the profile allows, or kNever if its tail has no end.
Micros longest_us(const Jitter& profile);
// The longest time from a frame's last bit leaving one end of a paced link until it is queued at the other.
Micros longest_crossing_us(const Plant& plant, ResourceIndex link);
// The part of that which varies. Only it can bring two frames closer together.
Micros longest_jitter_us(const Plant& plant, ResourceIndex link);

// The time that the sender may lose while it paces one message.
const Jitter& stall_of(const Plant& plant, NodeIndex sender);
// How far ahead of its pace a sender may be. It loses no time by waking up less late than this.
Micros send_window_us(const Node& sender);
Micros send_window_us(const Plant& plant, NodeIndex sender);
// The foreign bytes that can get ahead of a reserved frame in the link's queue.
std::int64_t other_bytes(const Plant& plant, ResourceIndex link);
// The class of a hosted device's stretches, in both directions, since its switch's port and its hosts mark by address.
inline QueueClass class_of(const Node& device) { return device.queue_class.value_or(QueueClass::large); }
inline std::string_view name_of(QueueClass queue) { return queue == QueueClass::small ? "small" : "large"; }
// The most memory that one port of a passive switch can use.
std::int64_t port_buffer_bytes(const Node& passive_switch);

}  // namespace hollowmere
