#pragma once

#include <absl/container/flat_hash_map.h>
#include <optional>
#include <string>

#include "protocol/management.h"

namespace hollowmere::agent {

// Takes the addresses of neighbours whose certificate is revoked out of the slice, so that their links carry nothing
// and fall silent. One that has a renewed certificate at hand first gets the time to show it to a controller.
class ShutOut {
 public:
  // Returns the slice to send and receive by, which lasts as long as the given one. `now` is the agent's own clock.
  const protocol::Slice& take(const protocol::Slice& slice, Micros now);
  // The same, if a neighbour's time has run out since. Otherwise null.
  const protocol::Slice* poll(Micros now);

 private:
  void close_due_ports(Micros now);

  absl::flat_hash_map<std::string, Micros> due_;  // by link
  Micros next_due_ = kNever;
  std::optional<protocol::Slice> slice_;  // while any is revoked
};

}  // namespace hollowmere::agent
