#pragma once

// The two ends of `check-network`. The machine that leads has a controller's certificate and listens. Each host has its
// agent's and joins, so nobody else can make it send anything.

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "commissioning/check.h"
#include "net/credentials.h"

namespace hollowmere::commissioning {

inline constexpr std::uint16_t kCheckPort = 7405;

struct Meeting {
  net::Address address;  // of the machine that leads
  net::Credentials credentials;
  Micros patience = 0;  // for the other side to turn up
};

// Returns once all these nodes have joined, and listen on `udp_port`. The plant must outlive the result. This and the
// result throw std::runtime_error if a host stays away or leaves.
std::unique_ptr<Hosts> gather_hosts(const Meeting& meeting, const Plant& plant, std::span<const NodeIndex> nodes,
                                    std::uint16_t udp_port);

// Sends and counts as it is told, until the check is over. Throws std::runtime_error if it breaks off.
void serve_as_host(const Meeting& meeting, const std::vector<std::string>& nodes);

}  // namespace hollowmere::commissioning
