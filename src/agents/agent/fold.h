#pragma once

#include <span>

#include "protocol/management.h"

namespace hollowmere::agent {

// Throws DecodeError unless the grant's segments fit its ways, so that it can be folded.
void check_segments(const protocol::Install& install);

// The ledger has a hop for each link of a segment, but no agent acts between its two ends. This makes each segment one
// hop, over the link that stands for its way in this process. `links` has that link for each of `install.ways`.
void fold_segments(protocol::Install& install, std::span<const LinkIndex> links);

}  // namespace hollowmere::agent
