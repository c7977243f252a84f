#pragma once

// Controllers of two releases must reach the same state from the same log. So a release that adds a command, a field
// that matters or a rule takes the next feature version, and uses the novelty only once the cluster has reached it.

#include <cstdint>

namespace hollowmere {

// The highest that this build supports.
inline constexpr std::uint32_t kSupportedFeatureVersion = 4;

}  // namespace hollowmere
