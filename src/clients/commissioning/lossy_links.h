#pragma once

#include "commissioning/check.h"

namespace hollowmere::commissioning {

// Sends many packets of that size along each path, which together take that share of the slowest link. Names the links
// that lose one in a hundred or more. A path on which nothing arrives is left out.
std::vector<Finding> find_lossy_links(const Plant& plant, std::span<const Path> paths, std::int32_t ip_bytes,
                                      double share, Hosts& hosts);

}  // namespace hollowmere::commissioning
