#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace hollowmere::net {

inline constexpr std::uint16_t kApiPort = 7401;      // clients
inline constexpr std::uint16_t kClusterPort = 7402;  // other controllers, and agents

struct Address {
  std::string host;  // a name, or an IP address without brackets
  std::uint16_t port = 0;

  [[nodiscard]] std::string text() const;
  // True for "localhost" and for loopback IP addresses. No other name is trusted to stay on this machine.
  [[nodiscard]] bool loopback() const;
  bool operator==(const Address&) const = default;
};

// "host", "host:port", "[::1]" or "[::1]:port". Throws InputError.
Address parse_address(std::string_view text, std::uint16_t default_port);
// A list with commas between, and no address twice.
std::vector<Address> parse_addresses(std::string_view text, std::uint16_t default_port);

// The zone of an IPv6 address, as in fe80::1%eth0, means something on one machine only. Certificates hold none.
std::string without_zone(const std::string& host);

}  // namespace hollowmere::net
