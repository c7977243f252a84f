#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <tuple>

#include "carrier/message.h"
#include "carrier/pacer.h"

namespace hollowmere::carrier {

// The pacers of this process. Segments of one chain with the same sender, message and `pacer` share one, whichever
// grants they belong to, since the ledger has booked them only once (model/queues.h).
class Pacers {
 public:
  struct Shared {
    // A grant has a message for the pacer.
    struct Claim {
      Micros release_us = 0;
      GrantId grant = 0;
      ResourceIndex way = 0;
      Micros until_us = 0;
    };

    Pacer pacer;
    Micros unfinished_us = -kNever;  // the release of the message that it is in the middle of
    absl::InlinedVector<Claim, 2> claims;
  };

  // Of a paced hop that leaves here. Valid until the next call.
  Shared& of(const Flow& flow, std::uint32_t hop);

  // Two grants may have the same instance for one pacer, but for different ways. Then the newer grant has the pacer:
  // it is the other's fallback or its successor. Each frame names its hop.
  void claim(const Flow& flow, const protocol::Frame& frame, const Moment& now);
  bool is_taken_from(const Flow& flow, const protocol::Frame& frame);

  // Call it now and then, to let go of those that have long been at rest.
  void sweep(const Moment& now);

 private:
  absl::flat_hash_map<std::tuple<ChainKey, NodeIndex, hollowmere::Message, std::uint16_t>, Shared> pacers_;
  Micros swept_local_ = -kNever;
};

}  // namespace hollowmere::carrier
