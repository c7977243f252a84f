#pragma once

// A ledger, turned from each chain's budgets into each port's and node's timetable.

#include <cstdint>
#include <span>
#include <vector>

#include "model/chain.h"

namespace hollowmere::timetable {

// The time in each hyperperiod during which one hop of one grant has a port to itself, or a lane of a node.
struct Window {
  double start_ns = 0;  // within the hyperperiod
  double end_ns = 0;    // may pass its end
  const Holding* holding = nullptr;
  std::uint32_t hop = 0;
  std::int64_t bytes = 0;  // on the wire; 0 on a node
  // Counts a node's batches from 1. Windows with the same number share one lane, for as long as their frames need.
  std::uint32_t batch = 0;
};

struct Timetable {
  ResourceIndex resource = 0;
  std::vector<Window> windows;  // by start
  std::size_t too_full = 0;     // slots and series of slots that have no room to start each frame on a tick
  bool passes_share = false;    // some window is open for more of a slot than the link's reservable share
};

// A slot of a port is shared out in the order of the chains' ids. With `tick_ns`, each
// window is as long as its frames take if each must start on a tick. Throws TooLarge.
std::vector<Timetable> lay_out(const Plant& plant, std::span<const Holding* const> holdings, double tick_ns = 0);

}  // namespace hollowmere::timetable
