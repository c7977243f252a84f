#pragma once

// What the checks share that send along many paths and then name a link.

#include "commissioning/check.h"

namespace hollowmere::commissioning {

std::vector<Path> a_few_for_each_port(std::span<const Path> paths);
// A ping has to come back too.
std::vector<ResourceIndex> links_needed(const Plant& plant, const Path& path);
// At that share of the slowest link of these paths.
Micros time_for_a_packet(const Plant& plant, std::span<const Path> paths, std::int32_t ip_bytes, double share);

// Such as "where link r1 enters sw-2".
Finding entrance_of(const Plant& plant, ResourceIndex link, const char* kind);
// Several findings of which any one may be the true one.
Finding any_of(std::span<const Finding> findings);

}  // namespace hollowmere::commissioning
