#pragma once

#include <vector>

#include "planner/topology.h"

namespace hollowmere::planner {

// The queues of a plant once it is full. The first chain on a port limits its queue for as long as that chain stays, so
// it has to guess at the others. Here all devices send alike to the nearest edge nodes, and as much as the tightest
// port on their way has rate and memory for. So a trunk with few devices behind it gets a short queue, which keeps
// bursts small for the trunk where many branches meet.
struct QueueForecast {
  // By port, without a frame for each chain. It is zero for all but the trunks on those ways.
  std::vector<float> stay_us;
  // By switch: a port on the way from there needs most of its memory.
  std::vector<bool> is_tight;
};

// It is empty for a plant without segments.
QueueForecast forecast_queues(const Topology& topology);

}  // namespace hollowmere::planner
