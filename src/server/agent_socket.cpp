#include "server/agent_socket.h"

#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>
#include <openssl/sha.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <cstring>

#include "base/check.h"
#include "base/log.h"
#include "net/datagram_sender.h"
#include "net/own_address.h"

namespace hollowmere::server {
namespace {

namespace asio = boost::asio;
using asio::ip::udp;

constexpr std::size_t kTagBytes = 16;
constexpr std::size_t kPacketBytes = 1'500;
constexpr std::size_t kBatch = 32;
constexpr std::size_t kMaxBatchesInDrain = 512;

using Tag = std::array<unsigned char, kTagBytes>;

const unsigned char* bytes_of(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

// SipHash, since its cost is a small part of a datagram's.
class Authenticator {
 public:
  explicit Authenticator(std::string_view secret) {
    const std::unique_ptr<EVP_MAC, decltype(&EVP_MAC_free)> kind(EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_SIPHASH, nullptr),
                                                                 EVP_MAC_free);
    context_.reset(EVP_MAC_CTX_new(kind.get()));
    const std::string material = fmt::format("datagrams {}", secret);
    std::array<unsigned char, SHA256_DIGEST_LENGTH> key{};
    SHA256(bytes_of(material), material.size(), key.data());
    CHECK(context_ && EVP_MAC_init(context_.get(), key.data(), kTagBytes, nullptr) == 1);
  }

  Tag tag(std::string_view sender, std::string_view payload) {
    Tag tag{};
    std::size_t size = 0;
    CHECK(EVP_MAC_init(context_.get(), nullptr, 0, nullptr) == 1 &&
          EVP_MAC_update(context_.get(), bytes_of(sender), sender.size()) == 1 &&
          EVP_MAC_update(context_.get(), bytes_of(payload), payload.size()) == 1 &&
          EVP_MAC_final(context_.get(), tag.data(), &size, tag.size()) == 1);
    return tag;
  }

 private:
  std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)> context_{nullptr, EVP_MAC_CTX_free};
};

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

// On the wire: the tag, the sender's address and a line end, and the payload.
class AgentSocket::State : public std::enable_shared_from_this<State> {
 public:
  State(net::Loop& loop, const net::Address& listen, const std::optional<net::Address>& advertise,
        const std::vector<net::Address>& controllers, std::string_view secret)
      : authenticator_(secret), watcher_(loop.context()) {
    net::Address own = advertise.value_or(listen);
    own.host = net::address_to_advertise(own.host, controllers);
    udp::socket socket = bind(loop, listen);
    const udp::endpoint bound = socket.local_endpoint();
    if (own.port == 0) own.port = bound.port();
    address = own.text();
    sender_ = address + '\n';
    descriptor_ = socket.release();  // Asio would wake the loop for every datagram
    out_.emplace(loop, descriptor_, bound.address());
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
    for (const agent::Datagram& datagram : datagrams) {
      Tag tag = authenticator_.tag(sender_, datagram.bytes);
      const std::array<iovec, 3> parts{{{tag.data(), tag.size()},
                                        {sender_.data(), sender_.size()},
                                        {const_cast<char*>(datagram.bytes.data()), datagram.bytes.size()}}};
      if (!out_->send(datagram.to, parts, now)) ++unsent;
    }
  }

  void drain(Take take) {
    for (std::size_t batch = 0; batch < kMaxBatchesInDrain; ++batch) {
      const int count = recvmmsg(descriptor_, in_.data(), kBatch, MSG_DONTWAIT, nullptr);
      arrivals_.read();
      for (int i = 0; i < count; ++i) {
        open({packets_[i].data(), in_[i].msg_len}, arrivals_.arrival_of(in_[i].msg_hdr), take);
        in_[i].msg_hdr.msg_controllen = sizeof(Stamp);
      }
      if (count < static_cast<int>(kBatch)) return arrivals_.note_empty_socket();
    }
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
  std::uint64_t forged = 0;
  std::uint64_t unsent = 0;

 private:
  static udp::socket bind(net::Loop& loop, const net::Address& listen) try {
    udp::socket socket(loop.context(), {asio::ip::make_address(net::address_to_bind(listen.host)), listen.port});
    socket.set_option(udp::socket::send_buffer_size(net::kDatagramBufferBytes));
    udp::socket::receive_buffer_size buffer(net::kDatagramBufferBytes);
    socket.set_option(buffer);
    socket.get_option(buffer);
    if (buffer.value() < net::kDatagramBufferBytes) {
      log(Level::warning, "small_receive_buffer", {{"bytes", buffer.value()}, {"raise", "net.core.rmem_max"}});
    }
    return socket;
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen on {}: {}", listen.text(), error.code().message()));
  }

  void open(std::string_view packet, Micros arrived, Take take) {
    const std::size_t line_end = packet.find('\n', kTagBytes);
    if (line_end == std::string_view::npos ||
        CRYPTO_memcmp(authenticator_.tag(packet.substr(kTagBytes), {}).data(), packet.data(), kTagBytes) != 0) {
      ++forged;
      return;
    }
    take(packet.substr(kTagBytes, line_end - kTagBytes), packet.substr(line_end + 1), arrived);
  }

  Authenticator authenticator_;
  ArrivalClock arrivals_;
  int descriptor_ = -1;
  asio::posix::stream_descriptor watcher_;
  bool waiting_ = false;
  std::string sender_;
  std::optional<net::DatagramSender> out_;

  std::array<std::array<char, kPacketBytes>, kBatch> packets_{};
  std::array<iovec, kBatch> in_parts_{};
  std::array<Stamp, kBatch> stamps_{};
  std::array<mmsghdr, kBatch> in_{};
};

AgentSocket::AgentSocket(net::Loop& loop, const net::Address& listen, const std::optional<net::Address>& advertise,
                         const std::vector<net::Address>& controllers, std::string_view secret)
    : state_(std::make_shared<State>(loop, listen, advertise, controllers, secret)) {}
AgentSocket::~AgentSocket() { state_->close(); }

const std::string& AgentSocket::address() const { return state_->address; }
std::uint64_t AgentSocket::forged() const { return state_->forged; }
std::uint64_t AgentSocket::unsent() const { return state_->unsent; }
void AgentSocket::send(std::span<const agent::Datagram> datagrams) { state_->send(datagrams); }
void AgentSocket::drain(Take take) { state_->drain(take); }
void AgentSocket::wake_on_datagram(bool wake) { state_->wake_on_datagram(wake); }

}  // namespace hollowmere::server
