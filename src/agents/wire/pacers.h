#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <tuple>
#include <vector>

#include "frames/host.h"
#include "frames/message.h"
#include "wire/pacer.h"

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
    bool is_unsettled = false;  // its last parcel may still be waiting in the host
  };

  explicit Pacers(Host& host) : host_(host) {}

  // Of a paced hop that leaves here. Valid until the next sweep.
  Shared& of(const Flow& flow, std::uint32_t hop);

  // The host has been given a parcel of that pacer.
  void charge(Shared& shared, const SegmentPace& pace, std::int64_t wire_bytes, Micros now_local);
  // Has the host send what it holds, and tells the pacers when that was. Call it before any other work.
  void flush();

  // Grants may have the same instance for one pacer, but for different ways. The newest of them is the others' fallback
  // or successor, so its way has the pacer. All grants on that way send, since one may only name another's frame.
  // Each frame names its hop.
  // A fallback's job claims the pacers that follow it.
  void claim(const Flow& flow, const protocol::Frame& frame, const Moment& now);
  bool is_taken_from(const Flow& flow, const protocol::Frame& frame);

  // Call it now and then, to let go of those that have long been at rest.
  void sweep(const Moment& now);

 private:
  struct Charge {
    Shared* shared = nullptr;
    SegmentPace pace;
    std::int64_t wire_bytes = 0;
  };

  Host& host_;
  std::vector<Charge> unsettled_;
  std::int64_t unsettled_bytes_ = 0;
  absl::node_hash_map<std::tuple<ChainKey, NodeIndex, hollowmere::Message, std::uint16_t>, Shared> pacers_;
  Micros swept_local_ = -kNever;
};

}  // namespace hollowmere::carrier
