#pragma once

// Controllers of two releases must reach the same state from the same log. So a release that adds a command, a field
// that matters or a rule takes the next feature version, and uses the novelty only once the cluster has reached it.

#include <cstdint>

namespace frozen {

inline constexpr std::uint32_t kRelease030 = 2;
inline constexpr std::uint32_t kRelease040 = 3;

// The highest that this build supports.
inline constexpr std::uint32_t kSupportedFeatureVersion = kRelease040;

}  // namespace frozen
