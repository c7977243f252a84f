#pragma once

// A ledger's feature version says which commands, stored fields and messages its cluster uses. A release that is taken
// up one process at a time uses its novelties only once the cluster has reached its version
// (controller/feature_gate.h). A change of a rule needs none, since the log holds only effects (ledger/effects.h).

#include <cstdint>

namespace hollowmere {

// The highest that this build supports.
inline constexpr std::uint32_t kSupportedFeatureVersion = 6;
// The lowest at which it decides anything or feeds an agent. A stored ledger that is older is loaded and replayed as it
// is, and the leader's first entry raises it to this.
inline constexpr std::uint32_t kLeastFeatureVersion = 6;

}  // namespace hollowmere
