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

// A busy device may drop pings and nothing else. So after a lost one it is also asked for a TCP connection to its echo
// port, which is called a knock. Its refusal shows as well as its consent that the stretch carries packets.
struct Ping {
  std::uint32_t own_ip = 0;  // it picks the tree
  std::uint32_t device_ip = 0;
  std::uint8_t dscp = 0;
  Echo echo;
  bool has_knock = false;
};

}  // namespace hollowmere::agent
