#pragma once

// This machine's own addresses. The first two calls wait for names to be looked up, so they are for the start of a
// process. They throw std::runtime_error if the network or a name is not there: that may be mended by the next start.

#include <string>
#include <vector>

#include "net/address.h"

namespace hollowmere::net {

// The IP address to listen on, to be reached as `host`. Where a hosts file maps the machine's own name to loopback,
// as Debian's does, that is every IPv4 address.
std::string address_to_bind(const std::string& host);

// The IP address to tell others, to be reached as `host`. If that stands for every address, it is the one from which
// this machine reaches `peers`. Throws InputError if all of those are on loopback, and so give no hint.
std::string address_to_advertise(const std::string& host, const std::vector<Address>& peers);

// Whether this machine has that IP address now.
bool is_own_address(const std::string& address);

// Whether address_to_advertise() would give an address that this machine has now. It goes by the names' last answers,
// and so never waits.
bool has_address_to_advertise(const std::string& host, const std::vector<Address>& peers);

}  // namespace hollowmere::net
