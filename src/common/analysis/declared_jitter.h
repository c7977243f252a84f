#pragma once

#include <algorithm>

#include "analysis/hop_timing.h"
#include "model/walk.h"

namespace hollowmere::analysis {

// A profile that allows no delay is declared too.
inline bool is_declared(const Jitter& profile) { return profile.exponential_p99_us > 0 || !profile.table.empty(); }

// Whether any source or hop of the grant has a profile. Otherwise its proof takes it that no host ever pauses.
inline bool has_declared_jitter(const Plant& plant, const Spec& spec, const Grant& grant) {
  return std::ranges::any_of(walk(spec, grant), [&](const WalkedHop& hop) {
    const Jitter* own = timing_of(plant, spec, grant, hop).jitter;
    return (own != nullptr && is_declared(*own)) ||
           (is_from_source(hop.message) && is_declared(plant.jitter(plant.nodes()[source_of(hop.message)].jitter)));
  });
}

}  // namespace hollowmere::analysis
