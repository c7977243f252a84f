#pragma once

// Controllers of two releases must reach the same state from the same log. So a release that adds a command, a field
// that matters or a rule takes the next feature version, and uses the novelty only once Tables::feature_version has
// reached it.

#include <cstdint>

#include "model/refusal.h"

namespace hollowmere::ledger {

struct Decide;
struct Tables;

// Each feature version is named for the release that brought it.
inline constexpr std::uint32_t kRelease020 = 1;
inline constexpr std::uint32_t kRelease030 = 2;

// The highest that this build supports.
[[nodiscard]] std::uint32_t supported_feature_version();
// Throws DecodeError if this build is too old for a cluster at that version.
void require_support(std::uint32_t feature_version);
// The refusal of a request for something that an older controller or agent would get wrong, while there may be one.
[[nodiscard]] RefusalPtr premature(const Tables& tables, const Decide& decide);

}  // namespace hollowmere::ledger
