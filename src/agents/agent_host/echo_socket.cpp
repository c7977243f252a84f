#include "agent_host/echo_socket.h"

#include <netinet/in.h>
#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <sys/socket.h>

#include <array>
#include <bit>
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
void EchoSocket::open() {
  token_ = net::random_number();
  socket_ = Descriptor(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, IPPROTO_ICMP));
  is_raw_ = !socket_;
  if (is_raw_) socket_ = Descriptor(socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, IPPROTO_ICMP));
  if (socket_) return;
  log(Level::warning, "devices_unwatched",
      {{"cause", "this process may not send pings"}, {"raise", "net.ipv4.ping_group_range"}});
}

void EchoSocket::send(std::span<const agent::Ping> pings) {
  if (!pings.empty() && !std::exchange(has_tried_, true)) open();
  if (!socket_) return;
  for (const agent::Ping& ping : pings) {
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
    sendmsg(socket_.get(), &message, 0);  // one that cannot leave is as good as lost
  }
}

void EchoSocket::drain(absl::FunctionRef<void(const agent::Echo&)> take) {
  std::array<char, sizeof(iphdr) + MAX_IPOPTLEN + sizeof(Packet)> bytes{};
  for (int read = 0; socket_ && read < kMostInOneRead; ++read) {
    const ssize_t size = recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0) return;
    const std::size_t start = is_raw_ ? (bytes[0] & 0xfU) * 4U : 0;
    if (std::cmp_less(size, start + sizeof(Packet))) continue;
    Packet packet;
    std::memcpy(&packet, bytes.data() + start, sizeof packet);
    if (packet.head.type == ICMP_ECHOREPLY && packet.token == token_) take(packet.echo);
  }
}

}  // namespace hollowmere::agent_host
