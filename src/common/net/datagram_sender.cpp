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

std::optional<udp::endpoint> endpoint_of(const std::string& text) try {
  const Address address = parse_address(text, 0);
  return udp::endpoint(asio::ip::make_address(address.host), address.port);
} catch (const std::runtime_error&) {
  return std::nullopt;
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

bool DatagramSender::send(const std::string& to, std::span<const iovec> parts, Micros now) {
  Destination& destination = destination_of(to, now);
  const error_code error = transmit(destination, parts);
  if (error) complain(to, destination, error, now);
  return !error;
}

std::optional<std::size_t> DatagramSender::send_segments(const std::string& to, std::string_view bytes,
                                                         std::uint16_t segment_bytes, Micros now) {
  Destination& destination = destination_of(to, now);
  while (!bytes.empty()) {
    const bool kernel_cuts = now >= destination.plain_until && bytes.size() > segment_bytes;
    const iovec part{const_cast<char*>(bytes.data()),
                     kernel_cuts ? bytes.size() : std::min<std::size_t>(bytes.size(), segment_bytes)};
    const error_code error = transmit(destination, {&part, 1}, kernel_cuts ? segment_bytes : 0);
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

DatagramSender::Destination& DatagramSender::destination_of(const std::string& to, Micros now) {
  if (now >= swept_at_ + kForgetAfter) forget_unused(now);
  const auto [known, added] = destinations_.try_emplace(to);
  if (added) known->second.endpoint = endpoint_of(to);
  known->second.used_at = now;
  return known->second;
}

void DatagramSender::complain(const std::string& to, Destination& destination, error_code error, Micros now) {
  if (now < destination.quiet_until) return;
  destination.quiet_until = now + kComplainEvery;
  log(Level::warning, "datagrams_unsent",
      {{"to", to}, {"cause", is_full(error) ? "that host does not answer, or the network is full" : error.message()}});
}

error_code DatagramSender::transmit(Destination& destination, std::span<const iovec> parts,
                                    std::uint16_t segment_bytes) {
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
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof segment_bytes)> control{};
  if (segment_bytes > 0) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* option = CMSG_FIRSTHDR(&message);
    option->cmsg_len = CMSG_LEN(sizeof segment_bytes);
    option->cmsg_level = SOL_UDP;
    option->cmsg_type = UDP_SEGMENT;
    std::memcpy(CMSG_DATA(option), &segment_bytes, sizeof segment_bytes);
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
  if (!error && to.address().is_v4() == source_.is_v4()) socket.bind({source_, 0}, error);
  if (!error) destination.socket = std::move(socket);
  return error;
}

void DatagramSender::forget_unused(Micros now) {
  absl::erase_if(destinations_, [this](const auto& entry) { return entry.second.used_at < swept_at_; });
  swept_at_ = now;
}

}  // namespace hollowmere::net
