#pragma once

#include <absl/container/node_hash_map.h>
#include <tuple>
#include <vector>

#include "frames/message.h"
#include "wire/network.h"
#include "wire/pacer.h"

namespace hollowmere::carrier {

// A chain, a sender, a message and a hop's `pacer`. Segments that agree in these share one pacer, whichever grants they
// belong to, since the ledger has booked them only once (model/queues.h).
using PacerKey = std::tuple<ChainKey, NodeIndex, hollowmere::Message, std::uint16_t>;
// One that no grant has booked, for the same messages as ordinary traffic.
inline PacerKey spare_beside(PacerKey key) {
  std::get<0>(key) = ~std::get<0>(key);
  return key;
}

// The pacers of one sender. Times are the host's.
class Pacers {
 public:
  struct Shared {
    Pacer pacer;
    Micros unfinished_us = -kNever;  // the release of the message that it is in the middle of
    bool is_unsettled = false;       // its last parcel may still be waiting in the host
  };

  explicit Pacers(Network& network) : network_(network) {}

  // Valid until the next sweep.
  Shared& of(const PacerKey& key) { return pacers_[key]; }

  // The network has been given a parcel of that pacer.
  void charge(Shared& shared, const SegmentPace& pace, std::int64_t wire_bytes, Micros now);
  // Has the network send what it holds, and tells the pacers when that was. Call it before any other work.
  void flush();
  // Call it now and then, to let go of those that have long been at rest.
  void sweep(Micros now);

 private:
  struct Charge {
    Shared* shared = nullptr;
    SegmentPace pace;
    std::int64_t wire_bytes = 0;
  };

  Network& network_;
  std::vector<Charge> unsettled_;
  std::int64_t unsettled_bytes_ = 0;
  absl::node_hash_map<PacerKey, Shared> pacers_;
  Micros swept_ = -kNever;
};

}  // namespace hollowmere::carrier
