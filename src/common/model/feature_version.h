#pragma once

// Processes of two releases must understand each other during an upgrade. So a release that adds a command, a stored
// field or a message takes the next feature version, and uses the novelty only once the cluster has reached it. A
// change of a rule needs none, since the log holds only effects (ledger/effects.h).

#include <cstdint>

namespace hollowmere {

// The highest that this build supports.
inline constexpr std::uint32_t kSupportedFeatureVersion = 5;

}  // namespace hollowmere
