#pragma once

#include <absl/container/btree_map.h>
#include <cstdint>
#include <vector>

#include "frames/orders.h"
#include "model/attached.h"

namespace hollowmere::agent {

// The chains for which one program on one node has made or got no result of frame after frame. Streaks weighs who is to
// blame for that. This only tells the fact, so neither a restart nor a pause of the camera ends it. `now` is the
// agent's own clock.
class Droughts {
 public:
  void add(const carrier::TurnEnd& turn, Micros now);
  [[nodiscard]] std::vector<ChainStage> report(Micros now);

 private:
  struct Drought {
    Micros from_us = 0;  // the releases of its first frame and its last
    Micros until_us = 0;
    std::uint64_t frames = 0;
    Micros forget_at = 0;  // unless the chain brings another frame or skips one
  };

  absl::btree_map<ChainStage, Drought> droughts_;
};

}  // namespace hollowmere::agent
