#include "model/segment.h"

#include <algorithm>
#include <ranges>

#include "model/frames.h"
#include "model/paced_bytes.h"
#include "model/passive.h"
#include "model/walk.h"
#include "model/zones.h"

namespace hollowmere {

Micros Segment::allowance_us() const {
  Micros us = 0;
  for (const Hop& hop : hops) us += hop.queue_us;
  return us;
}

absl::InlinedVector<Segment, 4> segments_of(std::span<const Hop> hops) {
  absl::InlinedVector<Segment, 4> segments;
  for (HopIndex hop = 0; hop < hops.size(); ++hop) {
    if (hops[hop].pacing == Pacing::first) segments.push_back(segment_at(hops, hop));
  }
  return segments;
}

Segment segment_at(std::span<const Hop> hops, HopIndex hop) {
  HopIndex first = hop;
  HopIndex end = hop + 1;
  while (first > 0 && hops[first].pacing == Pacing::onward) --first;
  while (end < hops.size() && hops[end].pacing == Pacing::onward) ++end;
  return {first, hops.subspan(first, end - first)};
}

HopIndex listed_index(std::span<const Hop> hops, HopIndex hop) {
  const std::span<const Hop> so_far = hops.first(std::min<std::size_t>(hop + 1, hops.size()));
  return hop - static_cast<HopIndex>(std::ranges::count(so_far, Pacing::onward, &Hop::pacing));
}

Micros travel_us(const Plant& plant, const Hop& hop) { return hop.queue_us + longest_crossing_us(plant, hop.resource); }

Micros travel_us(const Plant& plant, const Segment& segment) {
  Micros us = 0;
  for (const Hop& hop : segment.hops) us += travel_us(plant, hop);
  return us;
}

std::int64_t arrival_slot(const Plant& plant, const Segment& segment) {
  return std::int64_t{segment.run().first} + segment.run().count +
         ceil_div(travel_us(plant, segment) + plant.timing().clock_error_us, plant.timing().slot_us);
}

PacedMessage::PacedMessage(std::int64_t wire_bytes, std::int64_t full_frame)
    : largest_frame_(std::min(wire_bytes, full_frame)), before_last_((wire_bytes - 1) / full_frame * full_frame) {}

std::int64_t PacedMessage::least_rate(std::int64_t to_send, std::int64_t in_all) const {
  const auto is_too_slow = [&](std::int64_t rate) {
    return slots_to_send(rate) > to_send || slots_to_send(rate) + slots_to_rest(rate) > in_all;
  };
  std::int64_t enough = before_last_ + largest_frame_;
  if (is_too_slow(enough)) return INT32_MAX;
  for (std::int64_t too_slow = 0; enough - too_slow > 1;) {
    const std::int64_t rate = (too_slow + enough) / 2;
    (is_too_slow(rate) ? too_slow : enough) = rate;
  }
  return enough;
}

std::int64_t paced_bytes(const PacketFormat& packets, std::int64_t payload, bool has_headers) {
  const std::int64_t headers = has_headers ? kPacketHeaders : 0;
  const std::int64_t in_a_frame = packets.mtu - headers;
  const std::int64_t full = std::max<std::int64_t>(payload - 1, 0) / in_a_frame;
  return full * full_frame(packets) + std::max(payload - full * in_a_frame + headers, kLeastPayload) + kFrameOverhead;
}

std::int64_t paced_bytes(const Plant& plant, std::int64_t payload, bool has_headers) {
  return paced_bytes(plant.layout().packets, payload, has_headers);
}

std::int64_t paced_bytes(const Plant& plant, NodeIndex sender, NodeIndex receiver, std::int64_t payload,
                         bool books_headers) {
  const bool is_stretch = plant.is_hosted(sender) || plant.is_hosted(receiver);
  return paced_bytes(plant, payload, books_headers && !is_stretch);
}

PacedMessage message_in(const Plant& plant, const Spec& spec, const Segment& segment, Message message) {
  return PacedMessage(paced_bytes(plant, segment.sender(plant), segment.receiver(plant),
                                  with_manifest(spec, bytes_of(spec, message)), spec.attached),
                      full_frame(plant));
}

void bind_segments(Grant& grant, const Spec& spec, const Plant& plant) {
  if (!plant.has_segments()) return;
  const Walk hops = walk(spec, grant);
  for (const Segment& segment : segments_of(grant.hops)) {
    const Message message = hops[segment.first].message;
    if (!has_message(spec, message)) continue;
    const auto bytes = static_cast<std::uint16_t>(message_in(plant, spec, segment, message).largest_frame());
    for (HopIndex hop = segment.first; hop < segment.end(); ++hop) grant.hops[hop].frame_bytes = bytes;
  }
}

std::vector<Stretch> stretches_of(const Plant& plant, const Grant& grant) {
  std::vector<Stretch> stretches;
  for (const Segment& segment : segments_of(grant.hops)) {
    const NodeIndex sender = segment.sender(plant);
    const NodeIndex receiver = segment.receiver(plant);
    if (!plant.is_hosted(sender) && !plant.is_hosted(receiver)) continue;
    stretches.push_back(plant.is_hosted(sender) ? Stretch{sender, receiver, true} : Stretch{receiver, sender, false});
    for (const Hop& hop : segment.hops) stretches.back().links.push_back(hop.resource);
  }
  return stretches;
}

const Stretch* find_stretch(std::span<const Stretch> stretches, NodeIndex device, bool from_device) {
  const auto found = std::ranges::find_if(
      stretches, [&](const Stretch& one) { return one.device == device && one.from_device == from_device; });
  return found == stretches.end() ? nullptr : &*found;
}

NodeIndex host_of(std::span<const Stretch> stretches, NodeIndex device, bool from_device) {
  const Stretch* stretch = find_stretch(stretches, device, from_device);
  return stretch == nullptr ? device : stretch->host;
}

bool is_on_a_stretch(const Plant& plant, std::span<const Stretch> stretches, PartIndex part) {
  const auto touches = [&](ResourceIndex link) { return is_lost_with(plant, link, part); };
  return std::ranges::any_of(stretches, [&](const Stretch& one) { return std::ranges::any_of(one.links, touches); });
}

}  // namespace hollowmere
