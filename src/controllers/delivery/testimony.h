#pragma once

#include <absl/container/btree_map.h>
#include <string>

#include "protocol/misses.h"

namespace hollowmere::delivery {

// What the agents have answered when asked about one chain's misses.
struct Testimony {
  absl::btree_map<std::string, protocol::Misses> answers;  // by the agent's address
};

}  // namespace hollowmere::delivery
