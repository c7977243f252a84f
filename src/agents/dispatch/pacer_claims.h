#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "frames/message.h"
#include "wire/pacers.h"

namespace hollowmere::carrier {

// Of a paced hop that leaves here.
PacerKey pacer_of(const Flow& flow, std::uint32_t hop);

// Grants may have the same instance for one pacer, but for different ways. The newest of them is the others' fallback
// or successor, so its way has the pacer. All grants on that way send, since one may only name another's frame.
// Each frame names its hop.
class PacerClaims {
 public:
  // A fallback's job claims the pacers that follow it.
  void claim(const Flow& flow, const protocol::Frame& frame, const Moment& now);
  [[nodiscard]] bool is_taken_from(const Flow& flow, const protocol::Frame& frame) const;
  // Call it now and then, to let go of those that are over.
  void sweep(const Moment& now);

 private:
  struct Claim {
    Micros release_us = 0;
    GrantId grant = 0;
    ResourceIndex way = 0;
    Micros until_us = 0;
  };

  absl::flat_hash_map<PacerKey, absl::InlinedVector<Claim, 2>> claims_;
  Micros swept_local_ = -kNever;
};

}  // namespace hollowmere::carrier
