#pragma once

// A relayed report passes through other agents, so it carries a proof of who made it. Its witness tells its key only to
// the controllers, in its own heartbeats.

#include <cstdint>

#include "protocol/link_report.h"

namespace hollowmere::protocol {

// As controllers keep it, and tell it to each other.
struct NodesRelayKey {
  NodeIndex node = 0;
  RelayKey key;
  Micros heard_us = 0;  // when its agent last gave it
  TAGS(node = 1, key = 2, heard_us = 3);
};

// The first 64 bits of an HMAC-SHA256 of all the report's other fields.
std::uint64_t proof_of(RelayedReport report, const RelayKey& key);

}  // namespace hollowmere::protocol
