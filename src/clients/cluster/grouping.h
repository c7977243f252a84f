#pragma once

#include <string>
#include <vector>

#include "model/plant.h"

namespace hollowmere::cluster {

// The nodes that an agent is told to host; other devices follow them. Neighbours are near each other in the list.
std::vector<std::string> hosts_of(const Plant& plant);

// Cuts the list into at most `count` runs of nearly equal length, so that most frames stay within a process. What a
// switch carries goes with its links, so one that has more than a run's share of those stands alone, if `plant` is
// given.
std::vector<std::vector<std::string>> share_out(const Plant* plant, const std::vector<std::string>& hosts,
                                                std::size_t count);

// How many agent processes a plant with this many such nodes gets: one for each, if they can all keep
// their 10 ms beat here beside the controllers.
std::size_t agents_for(std::size_t hosts);

}  // namespace hollowmere::cluster
