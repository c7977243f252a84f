#include "net/letterbox.h"

#include <linux/filter.h>
#include <sys/socket.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cstring>
#include <vector>

#include "base/descriptor.h"

namespace hollowmere::net {
namespace {

using boost::asio::ip::udp;

constexpr int kBatch = 64;
constexpr int kMostBatchesInARow = 8;
// A wake-up costs more than a postcard. But a wait makes the askers' clocks less sure, so only a crowd has to gather.
constexpr Micros kBusyGap = 100;
constexpr Micros kCountFor = 10 * kMillisecond;
constexpr std::chrono::microseconds kGatherFor(500);
constexpr int kBufferBytes = 4 << 20;  // as far as the host allows; an overflow only sends agents to their streams

template <class Value>
bool set(udp::socket& socket, int option, const Value& value) {
  return setsockopt(socket.native_handle(), SOL_SOCKET, option, &value, sizeof value) == 0;
}

// The first byte of a packet picks the socket, by the order in which they were bound.
void steer_by_number(udp::socket& any) {
  std::array<sock_filter, 3> steps{
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0), BPF_STMT(BPF_ALU | BPF_SUB | BPF_K, 1), BPF_STMT(BPF_RET | BPF_A, 0)}};
  if (!set(any, SO_ATTACH_REUSEPORT_CBPF, sock_fprog{steps.size(), steps.data()}))
    throw std::runtime_error(std::strerror(errno));
}

}  // namespace

struct Letterbox::Port {
  explicit Port(Loop& loop) : watch(loop.context()), timer(loop.context()) {}
  ~Port() { stop_watching(); }
  void stop_watching() {
    if (watch.is_open()) watch.release();
  }

  Descriptor socket;
  boost::asio::posix::stream_descriptor watch;  // while it has the socket, each packet wakes the loop
  boost::asio::steady_timer timer;
  std::array<Postcard::Packet, kBatch> packets{};
  std::array<sockaddr_in6, kBatch> senders{};
  std::array<iovec, kBatch> parts{};
  std::array<mmsghdr, kBatch> messages{};
};

Letterbox::Letterbox(Loop& loop) : port_(std::make_unique<Port>(loop)) {}
Letterbox::~Letterbox() = default;

void Letterbox::open_all(std::span<Letterbox* const> boxes, const Address& address) {
  const udp::endpoint endpoint(boost::asio::ip::make_address(address.host), address.port);
  std::vector<udp::socket> sockets;
  for (Letterbox* box : boxes) {
    udp::socket& socket = sockets.emplace_back(box->port_->timer.get_executor(), endpoint.protocol());
    set(socket, SO_REUSEPORT, 1);
    set(socket, SO_RCVBUF, kBufferBytes);
    set(socket, SO_SNDBUF, kBufferBytes);
    socket.bind(endpoint);
  }
  if (!sockets.empty()) steer_by_number(sockets.front());
  for (std::size_t index = 0; index < boxes.size(); ++index) {
    boxes[index]->port_->socket = Descriptor(sockets[index].release());
    boxes[index]->number_ = index + 1;
    boxes[index]->wait();
  }
}

void Letterbox::wait() {
  const auto then = [this](const boost::system::error_code& error) {
    if (error) return;
    look();
    wait();
  };
  if (is_busy_) {
    port_->stop_watching();
    port_->timer.expires_after(kGatherFor);
    return port_->timer.async_wait(then);
  }
  if (!port_->watch.is_open()) port_->watch.assign(port_->socket.get());
  port_->watch.async_wait(boost::asio::posix::stream_descriptor::wait_read, then);
}

void Letterbox::look_if_overdue() {
  if (number_ != 0 && monotonic_now() - looked_at_ >= kMillisecond) look();
}

void Letterbox::look() {
  for (int batch = 0, count = kBatch; batch < kMostBatchesInARow && count == kBatch; ++batch) {
    count = answer_batch();
    counted_ += count;
  }
  const Micros now = looked_at_ = monotonic_now();
  if (now - counting_since_ < kCountFor) return;
  is_busy_ = std::exchange(counted_, 0) * kBusyGap >= now - std::exchange(counting_since_, now);
}

int Letterbox::answer_batch() {
  auto& [socket, watch, timer, packets, senders, parts, messages] = *port_;
  for (int index = 0; index < kBatch; ++index) {
    parts[index] = {packets[index].data(), packets[index].size()};
    messages[index].msg_hdr = {
        .msg_name = &senders[index], .msg_namelen = sizeof senders[index], .msg_iov = &parts[index], .msg_iovlen = 1};
  }
  const int count = recvmmsg(socket.get(), messages.data(), kBatch, MSG_DONTWAIT, nullptr);
  int replies = 0;
  for (int index = 0; index < count; ++index) {
    parts[index].iov_len = answer(packets[index], messages[index].msg_len);
    if (parts[index].iov_len > 0) messages[replies++] = messages[index];
  }
  // One that cannot be sent is as good as lost.
  for (int sent = 0; sent < replies;)
    sent += std::max(1, sendmmsg(socket.get(), &messages[sent], replies - sent, MSG_DONTWAIT));
  return std::max(count, 0);
}

std::size_t Letterbox::answer(Postcard::Packet& packet, std::size_t length) {
  const auto found = holders_.find(PostcardSeal::label_in(packet));
  if (found == holders_.end()) return 0;
  const std::optional<Postcard> question = found->second.seal.open(packet, length);
  if (!question || question->number <= found->second.last_number) return 0;
  found->second.last_number = question->number;
  const Holder holder = found->second;  // its connection may close meanwhile
  return holder.seal.seal(holder.addressee->reply_to(*question, room_), packet);
}

}  // namespace hollowmere::net
