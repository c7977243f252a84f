#include "net/datagram_sender.h"

#include <sys/socket.h>
#include <boost/asio/io_context.hpp>

#include "base/log.h"
#include "net/address.h"

namespace hollowmere::net {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;
using boost::system::error_code;

constexpr Micros kForgetAfter = 10 * kSecond;  // a neighbour that restarts may come back on another port
constexpr Micros kComplainEvery = 60 * kSecond;

std::optional<udp::endpoint> endpoint_of(const std::string& text) try {
  const Address address = parse_address(text, 0);
  return udp::endpoint(asio::ip::make_address(address.host), address.port);
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

DatagramSender::DatagramSender(Loop& loop, int shared, asio::ip::address source)
    : loop_(loop), shared_(shared), source_(std::move(source)) {}

bool DatagramSender::send(const std::string& to, std::span<const iovec> parts, Micros now) {
  if (now >= swept_at_ + kForgetAfter) forget_unused(now);
  const auto [known, added] = destinations_.try_emplace(to);
  Destination& destination = known->second;
  if (added) destination.endpoint = endpoint_of(to);
  destination.used_at = now;
  const error_code error = transmit(destination, parts);
  if (error && now >= destination.quiet_until) {
    destination.quiet_until = now + kComplainEvery;
    const bool full = error == asio::error::would_block;
    log(Level::warning, "datagrams_unsent",
        {{"to", to}, {"cause", full ? "that host does not answer, or the network is full" : error.message()}});
  }
  return !error;
}

error_code DatagramSender::transmit(Destination& destination, std::span<const iovec> parts) {
  if (!destination.endpoint) return asio::error::invalid_argument;
  udp::endpoint& to = *destination.endpoint;
  // Nothing ever waits on loopback, and a thousand agents on one machine would run out of ports.
  const bool shares = to.address().is_loopback() && to.address().is_v4() == source_.is_v4();
  if (!shares && !destination.socket) {
    if (const error_code error = open(destination)) return error;
  }
  const msghdr message{.msg_name = to.data(),
                       .msg_namelen = static_cast<socklen_t>(to.size()),
                       .msg_iov = const_cast<iovec*>(parts.data()),
                       .msg_iovlen = parts.size()};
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
