#pragma once

// The ways across passive switches, as agents are told of them.

#include <span>
#include <vector>

#include "model/grant.h"
#include "protocol/hosts.h"
#include "protocol/way.h"

namespace hollowmere::feed {

// `links` lead from one end of the way to the other, in either direction.
protocol::WayView view_of_way(const Plant& plant, std::vector<ResourceIndex> links);
// One for each of its segments, in their order.
std::vector<protocol::WayView> ways_of(const Plant& plant, const Grant& grant);
// The probes that end at any of the nodes, each once.
std::vector<protocol::WayView> probes_at(const Plant& plant, std::span<const NodeIndex> nodes);
// From the nodes, which ascend, to the other hosts of their devices.
std::vector<protocol::HostRoute> host_routes_at(const Plant& plant, std::span<const NodeIndex> nodes);

}  // namespace hollowmere::feed
