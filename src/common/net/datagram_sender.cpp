#include "net/datagram_sender.h"

#include <fmt/format.h>
#include <netinet/udp.h>
#include <sys/socket.h>
#include <algorithm>
#include <array>
#include <boost/asio/io_context.hpp>
#include <cstring>

#include "base/log.h"
#include "net/own_address.h"

namespace hollowmere::net {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;
using boost::system::error_code;

constexpr Micros kForgetAfter = 10 * kSecond;  // a neighbour that restarts may come back on another port
constexpr Micros kComplainEvery = 60 * kSecond;
constexpr Micros kPlainFor = 600 * kSecond;  // as long as Linux remembers a path's MTU

bool is_full(error_code error) { return error == asio::error::would_block || error == asio::error::no_buffer_space; }

// Linux cuts no datagrams that it would have to fragment, and none under IPsec or, before 6.11, without checksum
// offload.
bool refuses_to_cut(error_code error) {
  return error == asio::error::invalid_argument || error == asio::error::message_size || error.value() == EIO;
}

std::optional<udp::endpoint> endpoint_of(const std::string& text, const DatagramRoute& route) try {
  const Address address = parse_address(text, 0);
  const asio::ip::address host = asio::ip::make_address(address.host);
  return udp::endpoint(route.far_ip == 0 || host.is_loopback() ? host : asio::ip::address_v4(route.far_ip),
                       address.port);
} catch (const std::runtime_error&) {
  return std::nullopt;
}

// The message's control buffer must have room.
template <class Value>
void add_option(msghdr& message, int level, int type, Value value) {
  auto* option = reinterpret_cast<cmsghdr*>(static_cast<char*>(message.msg_control) + message.msg_controllen);
  option->cmsg_len = CMSG_LEN(sizeof value);
  option->cmsg_level = level;
  option->cmsg_type = type;
  std::memcpy(CMSG_DATA(option), &value, sizeof value);
  message.msg_controllen += CMSG_SPACE(sizeof value);
}

// Reserved datagrams go first in the host's own card. They are never fragmented, which would take more than is booked.
// Their size is the plant's, so a smaller MTU that the kernel remembers from a port that has been mended must not stop
// them.
void set_up_for_reserved(int socket, bool is_v4) {
  constexpr int kPriority = 6;  // the highest that needs no privilege
  constexpr int kNoFragments = IP_PMTUDISC_PROBE;
  static_assert(kNoFragments == IPV6_PMTUDISC_PROBE);
  setsockopt(socket, SOL_SOCKET, SO_PRIORITY, &kPriority, sizeof kPriority);
  setsockopt(socket, is_v4 ? SOL_IP : SOL_IPV6, is_v4 ? IP_MTU_DISCOVER : IPV6_MTU_DISCOVER, &kNoFragments,
             sizeof kNoFragments);
}

}  // namespace

udp::socket bind_datagrams(Loop& loop, const Address& listen) try {
  udp::socket socket(loop.context(), {asio::ip::make_address(address_to_bind(listen.host)), listen.port});
  socket.set_option(udp::socket::send_buffer_size(kDatagramBufferBytes));
  socket.set_option(udp::socket::receive_buffer_size(kDatagramBufferBytes));
  return socket;
} catch (const boost::system::system_error& error) {
  throw std::runtime_error(fmt::format("cannot listen on {}: {}", listen.text(), error.code().message()));
}

DatagramSender::DatagramSender(Loop& loop, int shared, asio::ip::address source)
    : loop_(loop), shared_(shared), source_(std::move(source)) {}

bool DatagramSender::send(const std::string& to, const DatagramRoute& route, std::span<const iovec> parts, Micros now) {
  Destination& destination = destination_of(to, route, now);
  const error_code error = transmit(destination, parts);
  if (error) complain(to, destination, error, now);
  return !error;
}

std::optional<std::size_t> DatagramSender::send_cut(const std::string& to, const DatagramRoute& route,
                                                    std::string_view bytes, std::uint16_t datagram_bytes, Micros now) {
  Destination& destination = destination_of(to, route, now);
  while (!bytes.empty()) {
    const bool kernel_cuts = now >= destination.plain_until && bytes.size() > datagram_bytes;
    const iovec part{const_cast<char*>(bytes.data()),
                     kernel_cuts ? bytes.size() : std::min<std::size_t>(bytes.size(), datagram_bytes)};
    const error_code error = transmit(destination, {&part, 1}, kernel_cuts ? datagram_bytes : 0);
    if (is_full(error)) break;
    if (!error) {
      bytes.remove_prefix(part.iov_len);
    } else if (kernel_cuts && refuses_to_cut(error)) {
      destination.plain_until = now + kPlainFor;
      log(Level::info, "datagrams_sent_singly", {{"to", to}, {"cause", error.message()}});
    } else {
      complain(to, destination, error, now);
      return std::nullopt;
    }
  }
  return bytes.size();
}

DatagramSender::Destination& DatagramSender::destination_of(const std::string& to, const DatagramRoute& route,
                                                            Micros now) {
  if (now >= swept_at_ + kForgetAfter) forget_unused(now);
  std::vector<Destination>& routes = destinations_[to];
  auto known = std::ranges::find(routes, route, &Destination::route);
  if (known == routes.end()) known = routes.insert(known, Destination{route, endpoint_of(to, route)});
  known->used_at = now;
  return *known;
}

void DatagramSender::complain(const std::string& to, Destination& destination, error_code error, Micros now) {
  if (now < destination.quiet_until) return;
  destination.quiet_until = now + kComplainEvery;
  std::string name = to;
  if (const DatagramRoute& route = destination.route; route.far_ip != 0) {
    name += fmt::format(", from {} to {}", asio::ip::address_v4(route.own_ip).to_string(),
                        asio::ip::address_v4(route.far_ip).to_string());
  }
  log(Level::warning, "datagrams_unsent",
      {{"to", name},
       {"cause", is_full(error) ? "that host does not answer, or the network is full" : error.message()}});
}

error_code DatagramSender::transmit(Destination& destination, std::span<const iovec> parts,
                                    std::uint16_t datagram_bytes) {
  if (!destination.endpoint) return asio::error::invalid_argument;
  udp::endpoint& to = *destination.endpoint;
  // Nothing ever waits on loopback, and a thousand agents on one machine would run out of ports.
  const bool shares = to.address().is_loopback() && to.address().is_v4() == source_.is_v4();
  if (!shares && !destination.socket) {
    if (const error_code error = open(destination)) return error;
  }
  msghdr message{.msg_name = to.data(),
                 .msg_namelen = static_cast<socklen_t>(to.size()),
                 .msg_iov = const_cast<iovec*>(parts.data()),
                 .msg_iovlen = parts.size()};
  alignas(cmsghdr) std::array<char, 2 * CMSG_SPACE(sizeof(int))> control{};
  message.msg_control = control.data();
  if (datagram_bytes > 0) add_option(message, SOL_UDP, UDP_SEGMENT, datagram_bytes);
  if (const int traffic_class = destination.route.dscp << 2; traffic_class != 0) {
    const bool is_v4 = to.address().is_v4();
    add_option(message, is_v4 ? SOL_IP : SOL_IPV6, is_v4 ? IP_TOS : IPV6_TCLASS, traffic_class);
  }
  if (sendmsg(shares ? shared_ : destination.socket->native_handle(), &message, MSG_DONTWAIT) >= 0) return {};
  return {errno, boost::system::system_category()};
}

error_code DatagramSender::open(Destination& destination) {
  const udp::endpoint& to = *destination.endpoint;
  udp::socket socket(loop_.context());
  error_code error;
  socket.open(to.protocol(), error);
  if (!error) socket.set_option(udp::socket::send_buffer_size(kDatagramBufferBytes), error);
  if (!error) socket.set_option(udp::socket::receive_buffer_size(0), error);  // nobody reads it
  const DatagramRoute& route = destination.route;
  const asio::ip::address source =
      route.own_ip == 0 || to.address().is_loopback() ? source_ : asio::ip::address_v4(route.own_ip);
  if (!error && to.address().is_v4() == source.is_v4()) socket.bind({source, 0}, error);
  if (!error && route.is_reserved) set_up_for_reserved(socket.native_handle(), to.address().is_v4());
  if (!error) destination.socket = std::move(socket);
  return error;
}

void DatagramSender::forget_unused(Micros now) {
  for (auto& [to, routes] : destinations_)
    std::erase_if(routes, [this](const Destination& one) { return one.used_at < swept_at_; });
  absl::erase_if(destinations_, [](const auto& entry) { return entry.second.empty(); });
  swept_at_ = now;
}

}  // namespace hollowmere::net
