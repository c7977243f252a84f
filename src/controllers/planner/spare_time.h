#pragma once

// No real machine hands a frame on in no time. So where a plant declares no jitter, an attached chain waits all the
// same, as far as its deadline allows. Longer waits keep every proof, and none is refused for lack of them.

#include <absl/container/inlined_vector.h>
#include <optional>
#include <span>
#include <vector>

#include "model/occupancy.h"
#include "planner/ladder.h"
#include "planner/marks.h"
#include "planner/route.h"

namespace hollowmere::planner {

using Ladders = absl::InlinedVector<Ladder, 2>;

// They follow from the spec alone, so that a chain's branches, twins and fallbacks wait alike and can share slots.
class DefaultWaits {
 public:
  DefaultWaits() = default;
  DefaultWaits(const Plant& plant, const Spec& spec);

  // The ladder with those waits, the most generous first, for a line of that chain. Empty if the route needs none, or
  // has no slack for them.
  [[nodiscard]] Ladders ladders_for(const Topology& topology, const Spec& spec, const Route& route, SearchFilter filter,
                                    const Ladder& ladder, Slots slack) const;

  bool keeps_pace = false;  // the search is at a hosted camera's present pace
  bool were_taken = false;  // by some line of the plan

 private:
  [[nodiscard]] std::vector<Slots> wanted_on(const Topology& topology, NodeIndex source, const Route& route) const;
  [[nodiscard]] std::optional<std::size_t> rung_for_lead(const Route& route, std::span<const Slots> waits) const;

  Slots wait_ = 0;   // after a hop
  Slots stall_ = 0;  // in a segment's run
  Slots lead_ = 0;   // before the first job
};

// Frames that are released together wait for each other, also beside an idle lane. So the seats of a batch get phases
// that spread over its length. This moves the release of a proven line later, by part of the time that its frame has to
// spare on its first hop. No slot moves.
void stagger(const Plant& plant, const Occupancy& booked, const Spec& spec, Grant& grant);

}  // namespace hollowmere::planner
