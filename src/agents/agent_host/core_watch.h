#pragma once

#include <pthread.h>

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

  // It may read a file, so it is not for the carrier's thread.
  carrier::CoreUse look(Micros now, pthread_t carrier_thread);

 private:
  const KeepAwake& spinner_;
  Micros looked_ = -kNever;
  Micros own_us_ = 0;
  Micros spun_us_ = 0;
  Micros carrier_us_ = 0;
  std::optional<Micros> idle_us_;  // only while the agent is busy
  carrier::CoreUse use_;
};

}  // namespace hollowmere::agent_host
