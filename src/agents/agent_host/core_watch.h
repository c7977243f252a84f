#pragma once

#include <optional>

#include "agent_host/keep_awake.h"
#include "base/time.h"
#include "frames/orders.h"

namespace hollowmere::agent_host {

// Finds out whether the agent leaves the programs too little processor time. Its threads go before theirs, so it is
// then on time itself, and only the programs overrun (journal/small-frames.md).
class CoreWatch {
 public:
  explicit CoreWatch(const KeepAwake& spinner) : spinner_(spinner) {}

  // Of the last fifth of a second. It may read a file, so it is not for the carrier's thread.
  carrier::Crowding look(Micros now);

 private:
  const KeepAwake& spinner_;
  Micros looked_ = -kNever;
  Micros own_us_ = 0;
  Micros spun_us_ = 0;
  std::optional<Micros> idle_us_;  // only while the agent is busy
  carrier::Crowding crowding_ = carrier::Crowding::none;
};

}  // namespace hollowmere::agent_host
