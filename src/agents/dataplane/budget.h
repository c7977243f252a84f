#pragma once

// How one frame uses its grant's budget on one hop. Simulated and real frames follow the same rules.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <ranges>
#include <span>

#include "dataplane/frame_slots.h"
#include "model/segment.h"
#include "simulator/physics.h"

namespace hollowmere::dataplane {

// Of one grant, in any one list.
inline constexpr std::size_t kMaxHeld = 100'000;

inline protocol::Frame& frame_in(protocol::Frame& frame) { return frame; }

inline protocol::Frame on_hop(protocol::Frame frame, std::uint32_t hop) {
  frame.hop = hop;
  return frame;
}

inline bool is_stopped(const SimulatedNode* node) { return node == nullptr || node->silent; }

inline simulator::Framing framing_of(const Flow& flow, const Flow::Leg& link) {
  return {link.port->link.slot_bytes, flow.frame_bytes};
}

inline std::int64_t end_of_run(const Flow::Leg& segment) {
  return std::int64_t{segment.runs.front().first} + segment.runs.front().count;
}

// The slot boundary at which the last packet leaves, unless the sender stalls. Nothing if the run is over by then.
inline std::optional<std::int64_t> paced_from(const Flow::Leg& segment, std::int64_t ready) {
  const Run& run = segment.runs.front();
  const std::int64_t done = std::max<std::int64_t>(ready, run.first) +
                            PacedMessage(segment.work, segment.full_frame).slots_to_send(run.amount);
  return done <= end_of_run(segment) ? std::optional(done) : std::nullopt;
}

// The slot boundary at which a frame that is ready in that slot has passed the hop, if it still has a chance.
inline std::optional<std::int64_t> done_from(const Flow& flow, const Flow::Leg& leg, std::int64_t ready) {
  if (leg.is_paced) return paced_from(leg, ready);
  return leg.is_link ? simulator::send(leg.runs, ready, leg.work, framing_of(flow, leg))
                     : simulator::compute(leg.runs, ready, leg.work);
}

// The first chance of a frame that reaches its hop at that plant time. A node keeps its slots by its own clock.
inline std::optional<Flow::Held> place_in_budget(const Flow& flow, const protocol::Frame& frame, Micros arrival_us,
                                                 Micros slot_us) {
  const Flow::Leg& leg = flow.legs[frame.hop];
  if (leg.node == nullptr) return std::nullopt;
  const Micros skew_us = leg.node->skew_us;
  const FrameSlots slots(flow, frame, slot_us);
  const std::int64_t ready = std::max<std::int64_t>(0, slots.first_from(ceil_div(arrival_us + skew_us, slot_us)));
  const std::optional<std::int64_t> done = done_from(flow, leg, ready);
  if (!done) return std::nullopt;
  return Flow::Held{slots.in_plant_time(*done) * slot_us - skew_us, frame, static_cast<std::int32_t>(ready),
                    static_cast<std::int32_t>(*done), leg.work};
}

// Takes the frame's slots from what the resource can physically carry. Returns how much that was beyond what other
// copies of the instance have taken, or nothing if a slot was full.
inline std::optional<std::int64_t> spend(const Flow& flow, const Flow::Held& held, const FrameSlots& slots,
                                         Micros slot_us) {
  const Flow::Leg& leg = flow.legs[held.frame.hop];
  std::int64_t total = 0;
  const auto added = [&](std::int64_t slot, std::int64_t amount) {
    if (leg.shared != nullptr) {
      amount = leg.shared->beyond_other_copies(held.frame.release_us / flow.period_us, static_cast<std::int32_t>(slot),
                                               static_cast<std::int32_t>(amount));
    }
    total += amount;
    return amount;
  };
  // A segment's rate is its own at all times, and copies that share its pacer are sent once.
  if (leg.is_paced) return added(0, held.work);
  bool had_room = true;
  if (leg.is_link) {
    const auto on_burst = [&](std::int64_t first, std::int64_t bytes, std::int64_t amount) {
      for (std::int64_t slot = first; had_room && bytes > 0; ++slot, bytes -= amount) {
        had_room = leg.port->bytes.spend(slots.in_plant_time(slot), added(slot, std::min(bytes, amount)),
                                         leg.port->capacity_at(slots.in_plant_time(slot) * slot_us));
      }
    };
    simulator::send(leg.runs, held.ready, held.work, framing_of(flow, leg), on_burst);
  } else if (leg.seat != nullptr) {
    if (added(held.done - held.work, 1) == 0) return 0;
    had_room = leg.node->batches.seat(*leg.seat, slots.in_plant_time(held.done - held.work), slot_us, leg.node->lanes,
                                      leg.node->spec.lanes);
  } else {
    for (std::int64_t slot = held.done - held.work; had_room && slot < held.done; ++slot)
      had_room = leg.node->lanes.spend(slots.in_plant_time(slot), added(slot, 1), leg.node->spec.lanes);
  }
  return had_room ? std::optional(total) : std::nullopt;
}

// In plant time, from the start of a frame's first chance on its hop until the end of its last.
struct Turn {
  Micros from_us = -kNever;
  Micros until_us = -kNever;
};

inline Turn turn_of(const Flow& flow, const protocol::Frame& frame, Micros slot_us) {
  const std::span<const Run> runs = flow.legs[frame.hop].runs;
  if (runs.empty()) return {};
  const FrameSlots slots(flow, frame, slot_us);
  return {slots.in_plant_time(runs.front().first) * slot_us,
          slots.in_plant_time(std::int64_t{runs.back().first} + runs.back().count) * slot_us};
}

// The latest plant time at which the frame can come to that hop, and still have a chance on it.
inline Micros last_chance_on(const Flow& flow, const protocol::Frame& frame, std::size_t hop, Micros slot_us) {
  if (flow.grant().hops[hop].runs.empty()) return kNever;
  const Flow::Leg& leg = flow.legs[hop];
  const Run& last = flow.grant().hops[hop].runs.back();
  const auto end =
      static_cast<std::int32_t>(std::clamp<std::int64_t>(std::int64_t{last.first} + last.count, 0, INT32_MAX));
  // What another agent's hop needs is not known here, so all of its slots count.
  const auto has_chance = [&](std::int64_t ready) { return leg.node == nullptr || done_from(flow, leg, ready); };
  // It mostly lies a slot or two before the end, so the search widens from there.
  std::int64_t width = 1;
  while (width < end && !has_chance(end - width)) width *= 2;
  const auto slots = std::views::iota(width < end ? end - width + 1 : 0, end - width / 2);
  const std::int64_t ready = *slots.begin() + (std::ranges::partition_point(slots, has_chance) - slots.begin()) - 1;
  return FrameSlots(flow, frame, slot_us).in_plant_time(ready) * slot_us;
}

// Notices of one failure may come from several links.
inline void learn_of(Flow& fallback, const protocol::Defect& defect) {
  protocol::Defect& known = fallback.defect;
  if (defect.from_us > known.until_us) known = defect;
  known.from_us = std::min(known.from_us, defect.from_us);
  known.until_us = std::max(known.until_us, defect.until_us);
  known.confirmed |= defect.confirmed;
  known.is_doubted &= defect.is_doubted;
  known.ended = defect.ended;
  known.was_only_late = false;
}

}  // namespace hollowmere::dataplane
