#pragma once

#include <cstdint>
#include <vector>

namespace hollowmere::cluster {

// For a UDP socket, with an IPv4 address in host order.
bool is_free_for_datagrams(std::uint32_t address, int port);

// Picks free loopback ports that no outgoing connection can take. Until it is destroyed, no other PortClaim on the
// machine picks the same ones.
class PortClaim {
 public:
  PortClaim() = default;
  ~PortClaim();
  PortClaim(const PortClaim&) = delete;
  PortClaim& operator=(const PortClaim&) = delete;

  int pick();

 private:
  std::vector<int> sockets_;
};

}  // namespace hollowmere::cluster
