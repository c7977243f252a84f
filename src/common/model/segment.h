#pragma once

// A segment leads from one agent to the next, or between a device and its host, across passive switches. Its sender
// paces the message at so many bytes a slot, and nothing is held on the way. A grant has one hop for each link of a
// segment, all with the same single run, so code that only asks where a grant goes need not know about segments.

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <span>
#include <vector>

#include "model/grant.h"

namespace hollowmere {

inline constexpr Micros kMaxQueueUs = UINT16_MAX;

// The hops must outlive it.
struct Segment {
  HopIndex first = 0;
  std::span<const Hop> hops;

  [[nodiscard]] HopIndex end() const { return first + static_cast<HopIndex>(hops.size()); }
  [[nodiscard]] const Run& run() const { return hops.front().runs.front(); }
  [[nodiscard]] NodeIndex sender(const Plant& plant) const { return plant.from(hops.front().resource); }
  [[nodiscard]] NodeIndex receiver(const Plant& plant) const { return plant.to(hops.back().resource); }
  [[nodiscard]] QueueClass queue_class() const { return hops.front().queue_class; }
  // The longest time that a frame stays in all its queues together.
  [[nodiscard]] Micros allowance_us() const;
  // Whether it states a time for each queue, which that queue must keep by itself. Release 0.6.0 planned only such.
  [[nodiscard]] bool lists_its_queues() const { return hops.back().queue_us != 0; }
};

absl::InlinedVector<Segment, 4> segments_of(std::span<const Hop> hops);
// The segment to which a paced hop belongs.
Segment segment_at(std::span<const Hop> hops, HopIndex hop);
// A hop's index in the list that users see, in which a segment is one hop.
HopIndex listed_index(std::span<const Hop> hops, HopIndex hop);

// The longest time from a frame's entering the hop's queue to its arrival at the other end of the link.
Micros travel_us(const Plant& plant, const Hop& hop);
// The same for the whole way from the sender to the receiver.
Micros travel_us(const Plant& plant, const Segment& segment);
// The slot in which the message is ready at the receiver, at the latest.
std::int64_t arrival_slot(const Plant& plant, const Segment& segment);

// The time that a pacer takes over one message. It sends the first frame at once, and after each frame it waits for as
// long as the largest frame takes at its rate. Rates are in bytes a slot.
class PacedMessage {
 public:
  explicit PacedMessage(std::int64_t wire_bytes, std::int64_t full_frame = 1'542);

  [[nodiscard]] std::int64_t largest_frame() const { return largest_frame_; }
  // From the first frame to the last.
  [[nodiscard]] std::int64_t slots_to_send(std::int64_t rate) const { return ceil_div(before_last_, rate); }
  // From the last frame until the pacer can start afresh.
  [[nodiscard]] std::int64_t slots_to_rest(std::int64_t rate) const { return ceil_div(largest_frame_, rate); }
  // The least rate that takes at most `to_send` slots to send, and `in_all` with the rest. INT32_MAX if there is none.
  [[nodiscard]] std::int64_t least_rate(std::int64_t to_send, std::int64_t in_all) const;

 private:
  std::int64_t largest_frame_;
  std::int64_t before_last_;
};

// The bytes on the wire of a payload in a segment, with or without what agents put around real bytes.
std::int64_t paced_bytes(const Plant& plant, std::int64_t payload, bool has_headers);
// The same between these two nodes. A hosted device knows nothing of our agents' headers.
std::int64_t paced_bytes(const Plant& plant, NodeIndex sender, NodeIndex receiver, std::int64_t payload,
                         bool books_headers);
PacedMessage message_in(const Plant& plant, const Spec& spec, const Segment& segment, Message message);

// Fills in the largest frame of each segment, once the grant's hops are known.
void bind_segments(Grant& grant, const Spec& spec, const Plant& plant);

// A stretch is the segment between a hosted device and its host.
struct Stretch {
  NodeIndex device = 0;
  NodeIndex host = 0;
  bool from_device = false;
  std::vector<ResourceIndex> links;  // in the order in which a frame passes them
  bool operator==(const Stretch&) const = default;
};

std::vector<Stretch> stretches_of(const Plant& plant, const Grant& grant);
// Null if there is none.
const Stretch* find_stretch(std::span<const Stretch> stretches, NodeIndex device, bool from_device);
// The node on which the programs of a source or a sink run: its host, or else the device itself.
NodeIndex host_of(std::span<const Stretch> stretches, NodeIndex device, bool from_device);
// Whether the part lies on any of them. Their devices and hosts count.
bool is_on_a_stretch(const Plant& plant, std::span<const Stretch> stretches, PartIndex part);

}  // namespace hollowmere
