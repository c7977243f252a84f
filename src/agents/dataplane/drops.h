#pragma once

// Describes and remembers the frames that are dropped here, simulated and real ones alike. None of this runs for a
// frame that is on time.

#include <cstdint>
#include <deque>
#include <optional>
#include <vector>

#include "dataplane/flows.h"
#include "protocol/misses.h"

namespace hollowmere::dataplane {

// Blames the hop that ends at that place, or the source if it is one. The witness is the node of the place.
protocol::Drop drop_at(const Flow& flow, std::size_t place, const protocol::Frame& frame, protocol::Mishap mishap);
// Blames the hop that the frame names. The witness is the node that serves it.
protocol::Drop drop_on(const Flow& flow, const protocol::Frame& frame, protocol::Mishap mishap);
// The frame reached that place at `at_us`, after the last chance of the hop that it names.
protocol::Drop late_drop(const Flow& flow, std::size_t place, const protocol::Frame& frame, Micros at_us,
                         Micros slot_us);

// The latest drops. One record stands for a series that differ only in their cycles, so that a camera which is switched
// off does not push out all others.
class DropLog {
 public:
  void add(protocol::Drop drop, Micros cycle_us);
  // The program of that stage, or the source if there is none, has at last answered a turn that it had overrun.
  void add_answer(ChainKey chain, Micros release_us, NodeIndex node, std::optional<std::uint8_t> stage, Micros came_us);
  [[nodiscard]] std::vector<protocol::Drop> of(ChainKey chain) const;

 private:
  std::deque<protocol::Drop> drops_;  // oldest first
};

}  // namespace hollowmere::dataplane
