#pragma once

#include <cstdint>

namespace hollowmere::net {

// How a datagram travels to a neighbour. By default it is ordinary traffic to the address of the neighbour's contact.
struct DatagramRoute {
  // The IPv4 addresses of the two ends of a way across passive switches, or 0 if the plant gives none. The first picks
  // the sender's network card, and the second the path. A neighbour on loopback is reached there all the same.
  std::uint32_t own_ip = 0;
  std::uint32_t far_ip = 0;
  std::uint16_t mtu = 1'500;
  std::uint8_t dscp = 0;
  bool is_reserved = false;  // it is booked, and goes before all else in the host's own card too
  bool operator==(const DatagramRoute&) const = default;
};

}  // namespace hollowmere::net
