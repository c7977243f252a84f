#include "frames/slot_times.h"

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "dataplane/budget.h"

namespace hollowmere::carrier {

Pieces pieces_of(const Flow& flow, const Flow::Held& held, std::size_t payload_bytes, Micros slot_us) {
  const Flow::Leg& leg = flow.legs[held.frame.hop];
  const dataplane::FrameSlots slots(flow, held.frame, slot_us);
  const auto start_of = [&](std::int64_t slot) { return slots.in_plant_time(slot) * slot_us - leg.node->skew_us; };
  if (!leg.is_link) return {{start_of(held.done - leg.work)}};
  if (leg.is_paced) return {{start_of(leg.runs.front().first), payload_bytes}};
  return pieces_in(flow, held.frame.hop, leg.runs, held.ready, payload_bytes, start_of);
}

Pieces pieces_in(const Flow& flow, std::size_t hop, std::span<const Run> runs, std::int64_t ready,
                 std::size_t payload_bytes, absl::FunctionRef<Micros(std::int64_t)> start_of) {
  const Flow::Leg& leg = flow.legs[hop];
  constexpr std::int64_t kMostOnWire = wire_bytes(kMostParcelPayload);
  const std::int64_t in_a_frame = kFramePayload - (flow.grant().books_headers ? kPacketHeaders : 0);
  Pieces pieces;
  std::int64_t on_wire = 0;
  const auto add = [&](std::int64_t slot, std::int64_t bytes) {
    on_wire += bytes;
    const std::size_t in_whole_frames = on_wire / kFullFrame * in_a_frame;
    const std::size_t end = on_wire >= leg.work ? payload_bytes : std::min(payload_bytes, in_whole_frames);
    if (pieces.empty() || end > pieces.back().end) pieces.push_back({start_of(slot), end});
  };
  simulator::send(runs, ready, leg.work, framing_of(flow, leg),
                  [&](std::int64_t slot, std::int64_t bytes, std::int64_t amount) {
                    for (std::int64_t first = 0; first < bytes; first += kMostOnWire)
                      add(slot + first / amount, std::min(bytes - first, kMostOnWire));
                  });
  CHECK(!pieces.empty());
  // Within the process nothing is copied, so only the last one matters.
  if (leg.port->twin != nullptr) return {pieces.back()};
  return pieces;
}

Micros sent_early_by(const Flow& flow, const protocol::Frame& frame, Micros slot_us) {
  const Flow::Leg& leg = flow.legs[frame.hop - 1];
  const std::span<const Run> runs = flow.grant().hops[frame.hop - 1].runs;
  if (runs.empty()) return 0;
  const simulator::Framing framing{flow.places[frame.hop].entry->link.slot_bytes, flow.frame_bytes};
  const std::optional<std::int64_t> done = leg.is_paced ? std::int64_t{runs.front().first} + runs.front().count
                                                        : simulator::send(runs, 0, leg.work, framing);
  if (!done) return 0;
  const dataplane::FrameSlots slots(flow, frame, slot_us);
  const Micros sent_us = frame.release_us + frame.age_us;
  const Micros first_us = slots.in_plant_time(*done) * slot_us;
  const Micros last_us = slots.in_plant_time(std::int64_t{runs.back().first} + runs.back().count) * slot_us;
  return std::clamp(sent_us, first_us, std::max(first_us, last_us)) - sent_us;
}

std::size_t place_of_program(const Flow& flow, std::size_t source) {
  const auto& next = flow.places[source].next;
  return !next.empty() && is_stretch(flow.legs[next.front()]) ? next.front() + 1 : source;
}

std::uint32_t pace_kbps_of(const Flow& flow, std::size_t source, Micros slot_us) {
  const std::size_t place = place_of_program(flow, source);
  if (place == source) return 0;
  return static_cast<std::uint32_t>(std::int64_t{flow.grant().hops[place - 1].runs.front().amount} * 8'000 / slot_us);
}

Micros last_chance(const Flow& flow, const protocol::Frame& frame, std::size_t place, Micros slot_us) {
  Micros latest_us = flow.places[place].is_sink() ? frame.release_us + flow.places[place].deadline_us : -kNever;
  for (const std::size_t hop : flow.places[place].next)
    latest_us = std::max(latest_us, dataplane::last_chance_on(flow, frame, hop, slot_us));
  return std::min(latest_us, frame.release_us + flow.deadline_us);
}

Micros last_chance_for_all(const Flow& flow, const protocol::Frame& frame, std::size_t place, Micros slot_us) {
  Micros earliest_us = kNever;
  for (const std::size_t hop : flow.places[place].next)
    earliest_us = std::min(earliest_us, dataplane::last_chance_on(flow, frame, hop, slot_us));
  return earliest_us;
}

// A sink is told in order, so a frame that is more than a period behind would hold up the next one's result. A fallback
// or a standby takes over when a frame misses its booked time, and a join that can do without an input starts then.
Micros most_late_us(const Flow& flow) { return std::min<Micros>(flow.period_us, micros(timers::kTimeToHear)); }

}  // namespace hollowmere::carrier
