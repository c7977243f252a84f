#pragma once

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/prefetch.h"
#include "base/tags.h"
#include "model/plant.h"
#include "model/spec.h"

namespace hollowmere {

// `amount` bytes or lanes in each of `count` slots. Slots count from the start of the period in which the instance is
// released, so they are at least release_us / slot_us and may pass the end of the period.
struct Run {
  std::int32_t first = 0;
  std::int32_t count = 0;
  std::int32_t amount = 0;
  bool operator==(const Run&) const = default;

  PACKED_FIELDS;
};

// A hop's place in a segment (model/segment.h), which has one hop for each of its links.
enum class Pacing : std::uint8_t {
  none,    // the hop holds slots
  first,   // it leaves the sender
  onward,  // it leaves a passive switch, and has the same run as the hop before it
};

struct Hop {
  ResourceIndex resource = 0;
  absl::InlinedVector<Run, 2> runs;  // ascending, without overlap
  // Zero, or 2 and more: then the job is a seat in a batch of up to so many frames, and has one run of that length.
  std::uint8_t seats = 0;
  Pacing pacing = Pacing::none;
  std::uint16_t frame_bytes = 0;  // in a segment: the message's largest frame, on the wire
  // In a segment, these add up to its allowance: the longest stay in all its queues that the proof allows for. The
  // first hop has all of that, unless the segment lists a time for each queue (Segment::lists_its_queues).
  std::uint16_t queue_us = 0;
  std::uint16_t pacer = 0;                     // in a segment: which of its pacers for this message the sender uses
  QueueClass queue_class = QueueClass::large;  // in a segment: the same for all its hops
  bool operator==(const Hop&) const = default;

  [[nodiscard]] bool is_paced() const { return pacing != Pacing::none; }

  TAGS(resource = 1, runs = 2, seats = 3, pacing = 4, frame_bytes = 5, queue_us = 6, pacer = 7, queue_class = 8);
};

using HopIndex = std::uint32_t;

// A hop's place in a graph.
struct Wire {
  Message message = Message::none;  // that a link carries, or that a job makes
  std::vector<HopIndex> after;      // the earlier hops whose messages it takes; none at a source
  bool operator==(const Wire&) const = default;

  TAGS(message = 1, after = 2);
};

// A stage's program on the node that runs it.
struct ProgramUse {
  NodeIndex node = 0;
  ProgramKey program = 0;
  std::int32_t memory_mb = 0;
  bool operator==(const ProgramUse&) const = default;

  TAGS(node = 1, program = 2, memory_mb = 3);
};

// With whom a hop that has seats shares its batch: with hops of the same node, first slot, program and lengths.
struct Seat {
  std::uint32_t hop = 0;  // its index in the grant
  ProgramKey program = 0;
  std::vector<std::int32_t> lengths;  // the slots that 1, 2, ... frames take, up to the hop's seats
  bool operator==(const Seat&) const = default;

  TAGS(hop = 1, program = 2, lengths = 3);
};

// The bytes of one of an attached chain's messages.
struct Payload {
  Message message = Message::none;
  std::int32_t bytes = 0;
  bool operator==(const Payload&) const = default;

  TAGS(message = 1, bytes = 2);
};

// The ways from a chain's sources to its sinks, with a budget on each hop for each instance.
struct Grant {
  std::int32_t release_us = 0;
  std::int32_t period_us = 0;  // the spec's, repeated so that a grant can be booked by itself
  std::vector<Hop> hops;
  // Proven only if a frame may be cut at any byte. Stored data can have such grants; the planner gives none.
  bool cuts_frames = false;
  // These follow from the spec too (bind_to_chain).
  ChainKey chain = kNoChain;
  std::vector<ProgramUse> programs;  // of the stages that must be loaded
  std::vector<Seat> seats;           // one for each hop that has seats (bind_seats)
  bool attached = false;             // then every stage has one, and runs only where that is ready
  // Of a protected chain: the parts and zones of the path that the topology has no way around. Ascending.
  std::vector<PartIndex> unavoidable;
  // A fallback carries nothing until one of the parts that it covers fails, and is booked in the reserve. Its first
  // hops are those of a grant of its chain. The node after those keeps each frame, and the rest may start late.
  // One that covers a zone also lists its twin's nodes in that zone, so agents can start it without knowing of zones.
  std::vector<PartIndex> covers;  // ascending
  std::uint32_t kept_at = 0;      // the first hop of its own
  Rate rate;                      // the spec's. Runs leave out its leap slots (model/pattern.h).
  // One for each hop. A line needs none: each hop follows the one before. Read it through model/walk.h.
  std::vector<Wire> wiring;
  std::vector<NodeIndex> without;  // the sources and sinks of the spec that it leaves out
  bool books_headers = false;      // its links have room for what agents put around real bytes (model/frames.h)
  bool is_too_close = false;       // a standby that shares a part with its twin, which a plan of both would avoid
  // What the agents of an attached chain carry (model/carry.h). A grant that release 0.4.0 stored has none.
  std::vector<Payload> payloads;
  // Of a protected chain whose gap needs it: the agents on its path send keep-alives, and its simulated frames, at
  // least so often. Zero if their usual tick will do.
  std::int32_t tick_us = 0;
  bool operator==(const Grant&) const = default;

  [[nodiscard]] bool is_fallback() const { return !covers.empty(); }

  TAGS(release_us = 1, period_us = 2, hops = 3, cuts_frames = 4, chain = 5, programs = 6, unavoidable = 7, covers = 8,
       kept_at = 9, rate = 10, attached = 11, seats = 12, books_headers = 15, wiring = 20, without = 21,
       is_too_close = 22, payloads = 30, tick_us = 40);
};

using GrantPtr = std::shared_ptr<const Grant>;

inline GrantPtr marked_too_close(Grant standby) {
  standby.is_too_close = true;
  return std::make_shared<const Grant>(std::move(standby));
}

// Fills in whose grant it is and which programs it loads, once its hops are known.
void bind_to_chain(Grant& grant, const Spec& spec);

inline void prefetch_hops(std::span<const Grant* const> grants) {
  for (const Grant* grant : grants) prefetch_shared(grant);
  for (const Grant* grant : grants) prefetch(grant->hops.data(), grant->hops.size());
}

// Whether `test` holds for any link or node of the path, the sources and the sinks included.
template <class Test>
bool any_part(const Plant& plant, const Grant& grant, Test test) {
  if (!grant.hops.empty() && test(node_part(plant.from(grant.hops.front().resource)))) return true;
  for (std::size_t index = 1; index < grant.wiring.size(); ++index) {
    if (grant.wiring[index].after.empty() && test(node_part(source_of(grant.wiring[index].message)))) return true;
  }
  for (const Hop& hop : grant.hops) {
    if (!is_link_resource(hop.resource)) continue;
    if (test(part_of(hop.resource)) || test(node_part(plant.to(hop.resource)))) return true;
  }
  return false;
}

// The part may be a zone.
inline bool uses(const Plant& plant, const Grant& grant, PartIndex part) {
  if (!is_zone_part(part)) return any_part(plant, grant, [&](PartIndex used) { return used == part; });
  return any_part(plant, grant,
                  [&](PartIndex used) { return !is_link_part(used) && plant.goes_with(index_of_part(used), part); });
}

}  // namespace hollowmere
