#include "agent_host/echo_socket.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <sys/socket.h>

#include <array>
#include <bit>
#include <cerrno>
#include <cstring>
#include <numeric>
#include <utility>

#include "base/log.h"
#include "net/credentials.h"

namespace hollowmere::agent_host {
namespace {

constexpr int kMostInOneRead = 1'024;  // so that a flood of ICMP does not hold up the keep-alives

struct Packet {
  icmphdr head{};
  std::uint64_t token = 0;
  agent::Echo echo;
};

std::uint16_t checksum_of(const Packet& packet) {
  const auto words = std::bit_cast<std::array<std::uint16_t, sizeof packet / 2>>(packet);
  std::uint32_t sum = std::accumulate(words.begin(), words.end(), 0U);
  while (sum > UINT16_MAX) sum = (sum >> 16) + (sum & UINT16_MAX);
  return static_cast<std::uint16_t>(~sum);
}

template <class Value>
void set_ip_option(cmsghdr* option, int type, const Value& value) {
  option->cmsg_len = CMSG_LEN(sizeof value);
  option->cmsg_level = IPPROTO_IP;
  option->cmsg_type = type;
  std::memcpy(CMSG_DATA(option), &value, sizeof value);
}

}  // namespace

// The first kind needs a group in net.ipv4.ping_group_range, and the second CAP_NET_RAW.
bool EchoSocket::open() {
  if (token_ == 0) token_ = net::random_number();
  for (const int kind : {SOCK_DGRAM, SOCK_RAW}) {
    Descriptor opened(socket(AF_INET, kind | SOCK_CLOEXEC | SOCK_NONBLOCK, IPPROTO_ICMP));
    if (!opened) continue;
    former_ = std::exchange(socket_, {std::move(opened), kind == SOCK_RAW});
    return true;
  }
  if (!std::exchange(has_warned_, true)) {
    log(Level::warning, "devices_unwatched",
        {{"cause", "this process may not send pings"}, {"raise", "net.ipv4.ping_group_range"}});
  }
  return false;
}

void EchoSocket::send(std::span<const agent::Ping> pings, Micros now_local) {
  if (!socket_.descriptor) {
    if (pings.empty() || now_local < next_try_local_) return;
    next_try_local_ = now_local + kSecond;
    if (!open()) return;
  }
  // Pings for dead devices wait in the kernel for ARP, or for a dead card, and count against their socket meanwhile.
  // A fresh socket leaves them behind, so that they keep no other device's pings in.
  bool is_fresh = false;
  for (const agent::Ping& ping : pings) {
    if (!send(ping) && !std::exchange(is_fresh, true) && open()) send(ping);
  }
}

bool EchoSocket::send(const agent::Ping& ping) {
  Packet packet{
      {.type = ICMP_ECHO,
       .un = {.echo = {static_cast<std::uint16_t>(token_), htons(static_cast<std::uint16_t>(ping.echo.number))}}},
      token_,
      ping.echo};
  packet.head.checksum = checksum_of(packet);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in_pktinfo)) + CMSG_SPACE(sizeof(int))> options{};
  sockaddr_in to{.sin_family = AF_INET, .sin_addr = {htonl(ping.device_ip)}};
  iovec bytes{&packet, sizeof packet};
  msghdr message{&to, sizeof to, &bytes, 1, options.data(), options.size()};
  cmsghdr* source = CMSG_FIRSTHDR(&message);
  set_ip_option(source, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = {htonl(ping.own_ip)}});
  set_ip_option(CMSG_NXTHDR(&message, source), IP_TOS, ping.dscp << 2);
  // One that cannot leave for another reason is as good as lost.
  return sendmsg(socket_.descriptor.get(), &message, 0) >= 0 || (errno != EAGAIN && errno != ENOBUFS);
}

void EchoSocket::drain(absl::FunctionRef<void(const agent::Echo&)> take) {
  std::array<char, sizeof(iphdr) + MAX_IPOPTLEN + sizeof(Packet)> bytes{};
  for (const Socket* one : {&former_, &socket_}) {
    for (int read = 0; one->descriptor && read < kMostInOneRead; ++read) {
      const ssize_t size = recv(one->descriptor.get(), bytes.data(), bytes.size(), 0);
      if (size < 0) break;
      const std::size_t start = one->is_raw ? (bytes[0] & 0xfU) * 4U : 0;
      if (std::cmp_less(size, start + sizeof(Packet))) continue;
      Packet packet;
      std::memcpy(&packet, bytes.data() + start, sizeof packet);
      if (packet.head.type == ICMP_ECHOREPLY && packet.token == token_) take(packet.echo);
    }
  }
}

}  // namespace hollowmere::agent_host
