#pragma once

// Host names. A look-up can take ten seconds or more when a name server is silent, so each host has its own, in the
// background, and its last good answer serves meanwhile.

#include <boost/asio/ip/address.hpp>
#include <string>
#include <vector>

namespace hollowmere::net {

struct Lookup {
  std::vector<boost::asio::ip::address> addresses;  // the last good answer
  std::string failure;                              // why the latest look-up gave none
  bool pending = false;                             // a newer answer is on its way
};

// Never waits, and is safe from any thread. It starts a new look-up unless one is pending or has only just ended.
// An IP address stands for itself, and "localhost" for the loopback addresses.
Lookup known_addresses(const std::string& host);

}  // namespace hollowmere::net
