#pragma once

// Whatever an abort can bring back is checked like what runs. An old spec may lie in a version, in
// Candidate::previous or in OldRoom, so checks go through this one list.

#include <absl/container/inlined_vector.h>
#include <cstdint>

#include "model/chain.h"

namespace hollowmere {

// A spec with the grants and fallbacks that carry it, or that would after an abort. It points into the chain's status.
struct SpecClaim {
  enum Kind : std::uint8_t {
    version,      // one that is in force, or that an open change brings; a displaced one may have no grants
    draining,     // one grant whose last frames are on their way
    before_edit,  // the spec before an open edit. A repair that was made meanwhile need not prove it.
    old_room,     // its grants are not booked
  };

  Kind kind = version;
  SpecPtr spec;
  absl::InlinedVector<const Grant*, 4> grants;  // the best in front
  ChangeId change = 0;                          // of the last two kinds: the change whose abort brings it back
};

absl::InlinedVector<SpecClaim, 2> claims_of(const Chain& chain);

}  // namespace hollowmere
