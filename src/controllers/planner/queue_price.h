#pragma once

#include <algorithm>

#include "model/passive.h"
#include "model/queues.h"

namespace hollowmere::planner {

// The share that a port takes of its own memory, or that all ports take of their switch's, whichever is more.
inline float memory_used(const Plant& plant, ResourceIndex port, const Queues::Fill& fill) {
  const Node& node = plant.nodes()[plant.from(port)];
  if (!node.passive) return 0;
  return std::max(static_cast<float>(fill.memory_bytes) / static_cast<float>(port_buffer_bytes(node)),
                  static_cast<float>(fill.switch_memory_bytes) / static_cast<float>(node.buffer_bytes));
}

// Of a queue that takes that share of its memory or of its time.
inline float price_of_queue(float used) {
  const float share = std::min(used, 1.0F);
  return share * share * share / (1.05F - share);
}

}  // namespace hollowmere::planner
