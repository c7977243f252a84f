#pragma once

#include <absl/container/flat_hash_map.h>
#include <span>
#include <vector>

#include "dataplane/dataplane.h"
#include "frames/orders.h"

namespace hollowmere::agent {

// What the pings say of the way from this host to one real device (agent/device_watch.h).
struct Reach {
  Micros answered_local = -kNever;  // when the last ping left that it has answered
  bool is_silent = true;
};
using Reaches = absl::flat_hash_map<NodeIndex, Reach>;

// A hosted sink's program takes a result at the host, and the result has yet to cross the device's stretch. So it
// counts only when a later ping has been answered. If the stretch falls silent instead, it is lost.
class LastStretch {
 public:
  // Both return the outcomes that can be counted now.
  [[nodiscard]] std::vector<carrier::Outcome> add(std::span<const carrier::Outcome> outcomes,
                                                  const dataplane::Moment& now);
  // Call it at each tick, and before the counts are read.
  [[nodiscard]] std::vector<carrier::Outcome> settle(Reaches reaches, const dataplane::Moment& now);

 private:
  struct Waiting {
    carrier::Outcome outcome;
    Micros taken_local = 0;  // at the latest
    Micros due_local = 0;    // its deadline
  };

  Reaches reaches_;
  std::vector<Waiting> waiting_;
};

}  // namespace hollowmere::agent
