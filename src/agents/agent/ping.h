#pragma once

#include <cstdint>

#include "dataplane/dataplane.h"

namespace hollowmere::agent {

// What a ping carries to a hosted device, and what its answer brings back.
struct Echo {
  protocol::LinkName stretch = 0;
  std::int64_t number = 0;  // of those on that stretch, from 1
  Micros sent_local = 0;
};

struct Ping {
  std::uint32_t own_ip = 0;  // it picks the tree
  std::uint32_t device_ip = 0;
  std::uint8_t dscp = 0;
  Echo echo;
};

}  // namespace hollowmere::agent
