#include "agent_host/agent_socket.h"

#include <absl/container/flat_hash_map.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <cstring>

#include "agent_host/flood_guard.h"
#include "base/check.h"
#include "base/log.h"
#include "net/datagram_sender.h"
#include "net/own_address.h"

namespace hollowmere::agent_host {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;

constexpr std::size_t kPacketBytes = 1'500;
constexpr std::size_t kBatch = 32;
constexpr Micros kForgetAfter = 10 * kSecond;  // a neighbour that restarts comes back as another

struct alignas(cmsghdr) Stamp {
  std::array<char, CMSG_SPACE(sizeof(timespec))> bytes;
};

Micros micros_of(const timespec& time) { return time.tv_sec * kSecond + time.tv_nsec / 1'000; }

// The kernel notes arrivals by the wall clock, and this puts them on the monotonic one. An arrival that seems too early
// would make the sender's clock seem ahead, so every doubt is settled for the later time.
class ArrivalClock {
 public:
  // Call it each time that datagrams have been read.
  void read() {
    timespec wall{};
    clock_gettime(CLOCK_REALTIME, &wall);
    now_ = monotonic_now();
    // Either clock may have stepped while they waited.
    last_offset_us_ = micros_of(wall) - now_;
    offset_us_ = std::min(offset_us_, last_offset_us_);
  }
  void note_empty_socket() {
    offset_us_ = last_offset_us_;
    empty_at_ = std::exchange(next_empty_at_, now_);
  }

  [[nodiscard]] Micros arrival_of(const msghdr& message) const {
    const cmsghdr* stamp = CMSG_FIRSTHDR(&message);
    if (stamp == nullptr) return now_;
    timespec wall{};
    std::memcpy(&wall, CMSG_DATA(stamp), sizeof wall);
    const Micros arrived = micros_of(wall) - offset_us_ + kRoundingUs;
    return arrived < empty_at_ ? now_ : std::min(arrived, now_);
  }

 private:
  static constexpr Micros kRoundingUs = 2;

  Micros now_ = 0;
  Micros offset_us_ = kNever;  // the least that the wall clock was ahead since the socket was empty
  Micros last_offset_us_ = 0;
  Micros empty_at_ = 0;  // nothing that is read now came before then
  Micros next_empty_at_ = 0;
};

}  // namespace

class AgentSocket::State : public std::enable_shared_from_this<State> {
 public:
  State(net::Loop& loop, const net::Address& listen, const std::optional<net::Address>& advertise,
        const std::vector<net::Address>& controllers, net::KeyPair& keys, std::uint16_t payload_port)
      : watcher_(loop.context()) {
    net::Address own = advertise.value_or(listen);
    own.host = net::address_to_advertise(own.host, controllers);
    udp::socket socket = bind(loop, listen);
    const udp::endpoint bound = socket.local_endpoint();
    if (own.port == 0) own.port = bound.port();
    address = own.text();
    contact = net::Contact{own, payload_port, keys.public_key()}.text();
    sealer_.emplace(keys, contact, net::Purpose::records);
    descriptor_ = socket.release();  // Asio would wake the loop for every datagram
    out_.emplace(loop, descriptor_, bound.address());
    guard_.emplace(descriptor_);
    const int on = 1;
    CHECK(setsockopt(descriptor_, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) == 0);
    for (std::size_t i = 0; i < kBatch; ++i) {
      in_parts_[i] = {packets_[i].data(), kPacketBytes};
      in_[i].msg_hdr = {
          .msg_iov = &in_parts_[i], .msg_iovlen = 1, .msg_control = &stamps_[i], .msg_controllen = sizeof(Stamp)};
    }
  }

  void close() {
    wake_on_datagram(false);
    ::close(descriptor_);
  }

  void send(std::span<const agent::Datagram> datagrams) {
    const Micros now = monotonic_now();
    if (now >= swept_at_ + kForgetAfter) forget_unused(now);
    for (const agent::Datagram& datagram : datagrams) {
      if (!send(datagram, now)) ++unsent;
    }
  }

  bool drain(Micros until, Take take) {
    const bool is_empty = read(descriptor_, until, take);
    guard_->read_aside([&](int socket) { read(socket, until, take); });
    if (is_empty) arrivals_.note_empty_socket();
    return is_empty;
  }

  void wake_on_datagram(bool wake) {
    if (!wake) {
      if (watcher_.is_open()) watcher_.release();
      return;
    }
    if (!watcher_.is_open()) watcher_.assign(descriptor_);
    if (std::exchange(waiting_, true)) return;
    watcher_.async_wait(asio::posix::stream_descriptor::wait_read,
                        [self = shared_from_this()](const boost::system::error_code&) { self->waiting_ = false; });
  }

  std::string address;
  std::string contact;
  std::uint64_t unopened = 0;
  std::uint64_t unsent = 0;

 private:
  struct Neighbour {
    net::Sealer::Peer* peer = nullptr;  // null if its contact is malformed
    std::string address;
    Micros used_at = 0;
  };

  static udp::socket bind(net::Loop& loop, const net::Address& listen) {
    udp::socket socket = net::bind_datagrams(loop, listen);
    udp::socket::receive_buffer_size buffer;
    socket.get_option(buffer);
    if (buffer.value() < net::kDatagramBufferBytes) {
      log(Level::warning, "small_receive_buffer", {{"bytes", buffer.value()}, {"raise", "net.core.rmem_max"}});
    }
    return socket;
  }

  // Returns whether it has read all.
  bool read(int socket, Micros until, Take take) {
    while (true) {
      const int count = recvmmsg(socket, in_.data(), kBatch, MSG_DONTWAIT, nullptr);
      arrivals_.read();
      FloodGuard::Tally tally;
      for (int i = 0; i < count; ++i) {
        open({packets_[i].data(), in_[i].msg_len}, arrivals_.arrival_of(in_[i].msg_hdr), tally, take);
        in_[i].msg_hdr.msg_controllen = sizeof(Stamp);
      }
      const Micros now = monotonic_now();
      guard_->count(tally);
      guard_->poll(now);
      if (count < static_cast<int>(kBatch)) return true;
      if (now >= until) return false;
    }
  }

  bool send(const agent::Datagram& datagram, Micros now) {
    const auto [known, added] = neighbours_.try_emplace(datagram.to);
    Neighbour& to = known->second;
    if (added) to = {sealer_->meet(datagram.to), std::string(net::address_in(datagram.to))};
    to.used_at = now;
    if (to.peer == nullptr) return false;
    if (added) guard_->add_neighbour(net::Sealer::label_of(*to.peer));
    const iovec packet{sealed_.data(), sealer_->seal(*to.peer, std::array{std::string_view(datagram.bytes)}, sealed_)};
    const net::DatagramRoute route{.own_ip = datagram.route.own_ip,
                                   .far_ip = datagram.route.far_ip,
                                   .dscp = datagram.is_reserved ? datagram.route.keep_alive_dscp : std::uint8_t{0}};
    return out_->send(to.address, route, {&packet, 1}, now);
  }

  void forget_unused(Micros now) {
    absl::erase_if(neighbours_, [this](const auto& entry) {
      const bool is_unused = entry.second.used_at < swept_at_;
      if (is_unused && entry.second.peer != nullptr)
        guard_->remove_neighbour(net::Sealer::label_of(*entry.second.peer));
      if (is_unused) sealer_->forget(entry.first);
      return is_unused;
    });
    swept_at_ = now;
  }

  void open(std::span<char> packet, Micros arrived, FloodGuard::Tally& tally, Take take) {
    FloodGuard::Tally::Count& count = tally.of(FloodGuard::label_of(packet));
    ++count.begun;
    if (const auto opened = sealer_->open(packet)) {
      count.vouched += opened->newly_sent;
      take(*opened->from, {opened->bytes.data(), opened->bytes.size()}, arrived);
    } else {
      ++unopened;
    }
  }

  std::optional<net::Sealer> sealer_;
  absl::flat_hash_map<std::string, Neighbour> neighbours_;  // by contact
  Micros swept_at_ = 0;
  ArrivalClock arrivals_;
  int descriptor_ = -1;
  asio::posix::stream_descriptor watcher_;
  bool waiting_ = false;
  std::optional<net::DatagramSender> out_;
  std::optional<FloodGuard> guard_;

  std::array<char, kPacketBytes> sealed_{};
  std::array<std::array<char, kPacketBytes>, kBatch> packets_{};
  std::array<iovec, kBatch> in_parts_{};
  std::array<Stamp, kBatch> stamps_{};
  std::array<mmsghdr, kBatch> in_{};
};

AgentSocket::AgentSocket(net::Loop& loop, const net::Address& listen, const std::optional<net::Address>& advertise,
                         const std::vector<net::Address>& controllers, net::KeyPair& keys, std::uint16_t payload_port)
    : state_(std::make_shared<State>(loop, listen, advertise, controllers, keys, payload_port)) {}
AgentSocket::~AgentSocket() { state_->close(); }

const std::string& AgentSocket::address() const { return state_->address; }
const std::string& AgentSocket::contact() const { return state_->contact; }
std::uint64_t AgentSocket::unopened() const { return state_->unopened; }
std::uint64_t AgentSocket::unsent() const { return state_->unsent; }
void AgentSocket::send(std::span<const agent::Datagram> datagrams) { state_->send(datagrams); }
bool AgentSocket::drain(Micros until, Take take) { return state_->drain(until, take); }
void AgentSocket::wake_on_datagram(bool wake) { state_->wake_on_datagram(wake); }

}  // namespace hollowmere::agent_host
