#pragma once

#include <absl/container/node_hash_map.h>
#include <sys/uio.h>
#include <boost/asio/ip/udp.hpp>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "net/address.h"
#include "net/datagram_route.h"
#include "net/loop.h"

namespace hollowmere::net {

// Holds a quarter of a second of a large switch's traffic. The kernel takes only what is in use, and may allow less.
inline constexpr int kDatagramBufferBytes = 4 << 20;

// With buffers of that size, as far as the kernel allows. Throws std::runtime_error if the address cannot be had.
boost::asio::ip::udp::socket bind_datagrams(Loop& loop, const Address& listen);

// Sends UDP datagrams, through a socket of its own for each destination and route.
//
// Linux holds datagrams for a host that does not answer ARP, and charges them to the socket that sent them. Two dead
// hosts fill a socket's usual buffer, and it then sends nothing to anyone. Separate sockets also let an IPv4 process
// reach an IPv6 one, and keep ordinary datagrams that wait behind a flood from taking the buffer of reserved ones.
class DatagramSender {
 public:
  // `shared` is the caller's bound socket, and must outlive this. Datagrams leave from its IP address where they can.
  DatagramSender(Loop& loop, int shared, boost::asio::ip::address source);

  // `to` is an IP address and a port; a name is never looked up. False if the datagram was dropped: it never waits.
  // The reason is logged, at most once in a while for each destination.
  bool send(const std::string& to, const DatagramRoute& route, std::span<const iovec> parts, Micros now);

  // Sends the bytes as datagrams of that length and a last one with the rest. The kernel cuts them where it can.
  // Returns how many bytes at their end found the socket's buffer full, or nothing if they were dropped.
  std::optional<std::size_t> send_cut(const std::string& to, const DatagramRoute& route, std::string_view bytes,
                                      std::uint16_t datagram_bytes, Micros now);

 private:
  struct Destination {
    DatagramRoute route;
    std::optional<boost::asio::ip::udp::endpoint> endpoint;
    std::optional<boost::asio::ip::udp::socket> socket;
    Micros used_at = 0;
    Micros quiet_until = 0;
    Micros plain_until = 0;  // the kernel would not cut datagrams for it
  };

  Destination& destination_of(const std::string& to, const DatagramRoute& route, Micros now);
  // With `datagram_bytes`, the kernel cuts the parts.
  boost::system::error_code transmit(Destination& destination, std::span<const iovec> parts,
                                     std::uint16_t datagram_bytes = 0);
  static void complain(const std::string& to, Destination& destination, boost::system::error_code error, Micros now);
  boost::system::error_code open(Destination& destination);
  void forget_unused(Micros now);

  Loop& loop_;
  int shared_;
  boost::asio::ip::address source_;
  absl::node_hash_map<std::string, std::vector<Destination>> destinations_;
  Micros swept_at_ = 0;
};

}  // namespace hollowmere::net
