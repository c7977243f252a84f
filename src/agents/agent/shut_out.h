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
  // Returns the slice to send and receive by, which lasts as long as the given one.
  const protocol::Slice& take(const protocol::Slice& slice);
  // The same, if a neighbour's time has run out since. Otherwise null. Call it at each tick, by the agent's own clock.
  // The time runs only while a controller serves this agent, and so could tell it of the neighbour's new key.
  const protocol::Slice* poll(Micros now, bool is_served);

 private:
  void close_due_ports();

  Micros polled_at_ = 0;
  Micros served_us_ = 0;
  absl::flat_hash_map<std::string, Micros> due_;  // by link, in `served_us_`
  Micros next_due_ = kNever;
  std::optional<protocol::Slice> slice_;  // while any is revoked
};

}  // namespace hollowmere::agent
