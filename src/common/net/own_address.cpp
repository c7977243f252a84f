#include "net/own_address.h"

#include <fmt/format.h>
#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/ip/udp.hpp>
#include <optional>
#include <thread>

#include "base/error.h"
#include "net/names.h"

namespace hollowmere::net {
namespace {

namespace ip = boost::asio::ip;
using boost::system::error_code;

void pause_for_lookups() { std::this_thread::sleep_for(std::chrono::milliseconds(2)); }

bool is_local(const ip::address& address) {
  boost::asio::io_context context;
  ip::udp::socket socket(context);
  const ip::udp::endpoint endpoint(address, 0);
  error_code error;
  socket.open(endpoint.protocol(), error);
  if (!error) socket.bind(endpoint, error);
  return !error;
}

// Connecting a UDP socket sends nothing: it only asks the routing table.
std::optional<ip::address> source_towards(const ip::address& address) {
  boost::asio::io_context context;
  ip::udp::socket socket(context);
  error_code error;
  socket.connect({address, kClusterPort}, error);
  if (error) return std::nullopt;
  return socket.local_endpoint().address();
}

// Debian gives a machine's name the address 127.0.1.1, and others put it beside localhost.
bool is_placeholder(const std::string& host, const ip::address& address) {
  if (!address.is_loopback() || Address{host}.loopback()) return false;
  const auto first_label = [](const std::string& name) { return name.substr(0, name.find('.')); };
  return address == ip::make_address("127.0.1.1") || first_label(host) == first_label(ip::host_name());
}

// A name may have addresses that are stale, or that only this machine can use. The best has neither flaw.
ip::address best_address(const std::string& host) {
  Lookup lookup = known_addresses(host);
  for (; lookup.addresses.empty() && lookup.pending; lookup = known_addresses(host)) pause_for_lookups();
  if (lookup.addresses.empty()) throw std::runtime_error(lookup.failure);
  const ip::address best = std::ranges::min(lookup.addresses, {}, [](const ip::address& address) {
    return std::pair(!is_local(address), address.is_loopback());
  });
  return is_placeholder(host, best) ? ip::address_v4::any() : best;
}

// The address off loopback from which this machine reaches a peer, if a socket on `wildcard` would listen there.
std::optional<ip::address> outer_source(const Lookup& peer, const ip::address& wildcard) {
  for (const ip::address& address : peer.addresses) {
    const bool can_listen = address.is_v4() || wildcard.is_v6();
    auto source = can_listen ? source_towards(address) : std::nullopt;
    if (source && !source->is_loopback()) return source;
  }
  return std::nullopt;
}

}  // namespace

bool is_own_address(const std::string& address) { return is_local(ip::make_address(address)); }

bool has_address_to_advertise(const std::string& host, const std::vector<Address>& peers) {
  if (known_addresses(host).addresses.empty()) return false;
  const ip::address given = best_address(host);
  if (!given.is_unspecified()) return is_local(given);
  return std::ranges::any_of(
      peers, [&](const Address& peer) { return outer_source(known_addresses(peer.host), given).has_value(); });
}

std::string address_to_bind(const std::string& host) { return best_address(host).to_string(); }

std::string address_to_advertise(const std::string& host, const std::vector<Address>& peers) {
  const ip::address given = best_address(host);
  if (!given.is_unspecified()) return given.to_string();
  const std::string problem = fmt::format("{} does not say at which address neighbours reach this machine", host);
  // The first name that is found will do, so a silent one holds up nothing.
  for (std::vector<Address> waiting = peers; !waiting.empty(); pause_for_lookups()) {
    std::vector<Address> pending;
    for (const Address& peer : waiting) {
      const Lookup lookup = known_addresses(peer.host);
      if (lookup.pending) pending.push_back(peer);
      if (const auto source = outer_source(lookup, given)) return source->to_string();
    }
    waiting = std::move(pending);
  }
  const bool all_here = std::ranges::all_of(peers, [](const Address& peer) {
    return std::ranges::any_of(known_addresses(peer.host).addresses, &ip::address::is_loopback);
  });
  if (all_here) throw InputError(problem + ": give --advertise");
  throw std::runtime_error(problem + ", and there is no route to a controller to tell by");
}

}  // namespace hollowmere::net
