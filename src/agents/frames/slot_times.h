#pragma once

// The plant times at which a real message's slots call for something to be done.

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <cstddef>

#include "frames/message.h"

namespace hollowmere::carrier {

struct Piece {
  Micros at_us = 0;
  std::size_t end = 0;  // in the payload
};
using Pieces = absl::InlinedVector<Piece, 2>;

// Each series of frames leaves at the start of its slot, and a long one in parts. A stage is one piece, and so is a
// segment. Never empty.
Pieces pieces_of(const Flow& flow, const Flow::Held& held, std::size_t payload_bytes, Micros slot_us);
// The same in any runs of the link on that hop. `start_of` gives the plant time of one of their slots.
Pieces pieces_in(const Flow& flow, std::size_t hop, std::span<const Run> runs, std::int64_t ready,
                 std::size_t payload_bytes, absl::FunctionRef<Micros(std::int64_t)> start_of);

// How long before the end of its first booked chance a frame has left the link by which it came to its place.
// Negative by as much as that was after the end of its last.
Micros sent_early_by(const Flow& flow, const protocol::Frame& frame, Micros slot_us);

// Where the program of a source has its frame: at the source's own place, or at the end of its stretch.
std::size_t place_of_program(const Flow& flow, std::size_t source);
// As attachment::Turn::pace_kbps, for the source at that place.
std::uint32_t pace_kbps_of(const Flow& flow, std::size_t source, Micros slot_us);

// The latest time at which the frame can reach that place of the path and still be served.
Micros last_chance(const Flow& flow, const protocol::Frame& frame, std::size_t place, Micros slot_us);
// The same for a stage's result, but served on every branch that leaves there.
Micros last_chance_for_all(const Flow& flow, const protocol::Frame& frame, std::size_t place, Micros slot_us);

// How far the flow's frames may fall behind their booking, if their deadline allows.
Micros most_late_us(const Flow& flow);

}  // namespace hollowmere::carrier
