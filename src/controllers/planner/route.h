#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "model/frames.h"
#include "model/spec.h"
#include "planner/topology.h"

namespace hollowmere::planner {

// The proof leaves a little room for rounding, and a table's tail may equal the limit.
inline double allowed_risk(const Spec& spec) { return spec.max_miss * (1 + 1e-9); }

// A frame's wait can take the whole deadline. The proof then fails whatever is planned.
inline Micros planned_deadline_us(const Spec& spec) { return std::max<Micros>(time_allowed_us(spec), 1); }

// A deadline is planned as the end of its slot, and the rest of that slot as a delay before the sink.
inline Slots deadline_slots(const Plant& plant, const Spec& spec) {
  return ceil_div(planned_deadline_us(spec), plant.timing().slot_us);
}
inline Micros odd_us(const Plant& plant, const Spec& spec) {
  return deadline_slots(plant, spec) * plant.timing().slot_us - planned_deadline_us(spec);
}

// A graph's branch has its chain's id, and then further lines.
inline ChainKey chain_of(const Spec& spec) {
  return chain_key(std::string_view(spec.id).substr(0, spec.id.find('\n')));
}

// A job's seat in a batch.
struct Seating {
  std::uint8_t seats = 0;             // as in Hop
  std::optional<std::int32_t> start;  // in the period, if the batch is there already
};

// One hop of a route, before it has slots.
struct Leg {
  ResourceIndex resource = 0;
  std::int32_t capacity = 0;
  std::int64_t work = 0;  // bytes on the wire, or a job's slots
  Slots service = 0;      // the least time for that work
  float cost = 0;         // of one chance
  float most = 1;         // how many times the work there may be room for

  bool crowded = false;  // a ladder has already failed to fit here
  Seating seating;
  bool is_paced = false;  // a link of a segment: it holds no slots, and takes `service` whenever its message is ready

  [[nodiscard]] bool is_link() const { return is_link_resource(resource); }
  // A link on which a frame needs no slot to itself.
  [[nodiscard]] bool shares_slots() const { return is_link() && (is_paced || capacity >= kFullFrame); }
};

using Route = std::vector<Leg>;

}  // namespace hollowmere::planner
