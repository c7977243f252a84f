#pragma once

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <memory>
#include <vector>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/model/plant.h"
#include "converter/frozen/model/spec.h"

namespace frozen {

// `amount` bytes or lanes in each of `count` slots. Slots count from the start of the period in which the instance is
// released, so they are at least release_us / slot_us and may pass the end of the period.
struct Run {
  std::int32_t first = 0;
  std::int32_t count = 0;
  std::int32_t amount = 0;
  bool operator==(const Run&) const = default;

  FROZEN_PACKED_FIELDS;
};

struct Hop {
  ResourceIndex resource = 0;
  absl::InlinedVector<Run, 2> runs;  // ascending, without overlap
  // Zero, or 2 and more: then the job is a seat in a batch of up to so many frames, and has one run of that length.
  std::uint8_t seats = 0;
  bool operator==(const Hop&) const = default;

  FROZEN_TAGS(resource = 1, runs = 2, seats = 3);
};

using HopIndex = std::uint32_t;

// A hop's place in a graph.
struct Wire {
  Message message = Message::none;  // that a link carries, or that a job makes
  std::vector<HopIndex> after;      // the earlier hops whose messages it takes; none at a source
  bool operator==(const Wire&) const = default;

  FROZEN_TAGS(message = 1, after = 2);
};

// A stage's program on the node that runs it.
struct ProgramUse {
  NodeIndex node = 0;
  ProgramKey program = 0;
  std::int32_t memory_mb = 0;
  bool operator==(const ProgramUse&) const = default;

  FROZEN_TAGS(node = 1, program = 2, memory_mb = 3);
};

// With whom a hop that has seats shares its batch: with hops of the same node, first slot, program and lengths.
struct Seat {
  std::uint32_t hop = 0;  // its index in the grant
  ProgramKey program = 0;
  std::vector<std::int32_t> lengths;  // the slots that 1, 2, ... frames take, up to the hop's seats
  bool operator==(const Seat&) const = default;

  FROZEN_TAGS(hop = 1, program = 2, lengths = 3);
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
  // Of a protected chain: the parts of the path that the topology has no way around. Ascending.
  std::vector<PartIndex> unavoidable;
  // A fallback carries nothing until one of the parts that it covers fails, and is booked in the reserve. Its first
  // hops are those of a grant of its chain. The node after those keeps each frame, and the rest may start late.
  std::vector<PartIndex> covers;  // ascending
  std::uint32_t kept_at = 0;      // the first hop of its own
  Rate rate;                      // the spec's. Runs leave out its leap slots (model/pattern.h).
  // One for each hop. A line needs none: each hop follows the one before. Read it through model/walk.h.
  std::vector<Wire> wiring;
  std::vector<NodeIndex> without;  // the sources and sinks of the spec that it leaves out
  bool books_headers = false;      // its links have room for what agents put around real bytes (model/frames.h)
  bool is_too_close = false;       // a standby that shares a part with its twin, which a plan of both would avoid
  bool operator==(const Grant&) const = default;

  [[nodiscard]] bool is_fallback() const { return !covers.empty(); }

  FROZEN_TAGS(release_us = 1, period_us = 2, hops = 3, cuts_frames = 4, chain = 5, programs = 6, unavoidable = 7,
              covers = 8, kept_at = 9, rate = 10, attached = 11, seats = 12, books_headers = 15, wiring = 20,
              without = 21, is_too_close = 22);
};

using GrantPtr = std::shared_ptr<const Grant>;

// Fills in whose grant it is and which programs it loads, once its hops are known.
void bind_to_chain(Grant& grant, const Spec& spec);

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

inline bool uses(const Plant& plant, const Grant& grant, PartIndex part) {
  return any_part(plant, grant, [&](PartIndex used) { return used == part; });
}

}  // namespace frozen
