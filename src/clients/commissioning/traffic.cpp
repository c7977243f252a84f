#include "commissioning/traffic.h"

#include <absl/functional/function_ref.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/ip_icmp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstring>
#include <future>
#include <map>
#include <mutex>
#include <queue>
#include <random>
#include <system_error>
#include <thread>
#include <tuple>

#include "base/descriptor.h"

namespace hollowmere::commissioning {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;
using std::chrono::steady_clock;

constexpr int kIpAndUdpBytes = 28;
constexpr int kSocketBufferBytes = 64 << 20;

// The start of each packet.
struct Head {
  std::uint64_t token;
  std::uint32_t flow;
  std::uint32_t number;
  std::int64_t sent_ns;  // on the sender's wall clock
  std::int32_t dscp;
  std::int32_t unused = 0;
};

Descriptor udp_socket() {
  Descriptor made(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!made) throw std::system_error(errno, std::generic_category(), "cannot make a socket");
  return made;
}

bool set_option(const Descriptor& socket, int level, int name, int value) {
  return setsockopt(socket.get(), level, name, &value, sizeof value) == 0;
}

sockaddr_in endpoint(std::uint32_t address, std::uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(address)}};
}

bool bind_to(const Descriptor& socket, const sockaddr_in& address) {
  return bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

// The kernel refuses a source address that is not the host's, so a host that has not been set up sends nothing.
// Whatever it refuses counts as lost.
void send_packet(const Descriptor& socket, const Flow& flow, std::uint16_t port, iovec bytes) {
  sockaddr_in to = endpoint(flow.to, port);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in_pktinfo))> control{};
  const msghdr message{&to, sizeof to, &bytes, 1, control.data(), control.size()};
  cmsghdr* option = CMSG_FIRSTHDR(&message);
  option->cmsg_len = CMSG_LEN(sizeof(in_pktinfo));
  option->cmsg_level = IPPROTO_IP;
  option->cmsg_type = IP_PKTINFO;
  const in_pktinfo source{.ipi_spec_dst = {htonl(flow.from)}};
  std::memcpy(CMSG_DATA(option), &source, sizeof source);
  sendmsg(socket.get(), &message, 0);
}

Descriptor sending_socket(int dscp) {
  Descriptor made = udp_socket();
  set_option(made, IPPROTO_IP, IP_TOS, dscp << 2);
  set_option(made, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (!set_option(made, SOL_SOCKET, SO_SNDBUFFORCE, kSocketBufferBytes))
    set_option(made, SOL_SOCKET, SO_SNDBUF, kSocketBufferBytes);
  return made;
}

std::vector<Count> pace(const TrafficSettings& settings, const std::vector<Flow>& flows, steady_clock::time_point end) {
  constexpr auto kCatchUp = 500us;  // a sender that wakes later than this sends less, and not a burst
  constexpr int kCalmPackets = 3;
  constexpr std::int64_t kLeastSpreadNs = 5'000'000;
  prctl(PR_SET_TIMERSLACK, 1);
  std::map<std::int32_t, Descriptor> sockets;  // one for each DSCP, so that a flood fills only its own buffer
  std::mt19937_64 random(settings.token + flows.front().id);
  const auto up_to = [&](std::int64_t most_ns) {
    return nanoseconds(std::uniform_int_distribution<std::int64_t>(0, std::max<std::int64_t>(most_ns, 0))(random));
  };

  using Due = std::pair<steady_clock::time_point, std::size_t>;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due;
  std::vector<Count> counts;
  for (const Flow& flow : flows) {
    if (!sockets.contains(flow.dscp)) sockets.emplace(flow.dscp, sending_socket(flow.dscp));
    due.emplace(steady_clock::now() + up_to(std::max(flow.gap_ns, kLeastSpreadNs)), counts.size());
    counts.push_back({.flow = flow.id});
  }
  std::vector<char> packet(UINT16_MAX);
  while (!due.empty() && std::max(due.top().first, steady_clock::now()) < end) {
    const auto [at, index] = due.top();
    due.pop();
    std::this_thread::sleep_until(at);
    const Flow& flow = flows[index];
    const Head head{settings.token, flow.id, static_cast<std::uint32_t>(counts[index].sent++),
                    nanoseconds(std::chrono::system_clock::now().time_since_epoch()).count(), flow.dscp};
    std::memcpy(packet.data(), &head, sizeof head);
    const auto bytes = std::clamp<std::size_t>(flow.ip_bytes - kIpAndUdpBytes, sizeof head, packet.size());
    send_packet(sockets.at(flow.dscp), flow, settings.port, {packet.data(), bytes});
    nanoseconds gap = flow.kind == Flow::Kind::even ? nanoseconds(flow.gap_ns) : up_to(2 * flow.gap_ns);
    if (counts[index].sent <= kCalmPackets) gap = std::chrono::microseconds(kCalmStart / kCalmPackets);
    if (counts[index].sent < flow.packets) due.emplace(std::max(at, steady_clock::now() - kCatchUp) + gap, index);
  }
  return counts;
}

bool is_readable(const Descriptor& socket, std::chrono::milliseconds patience) {
  pollfd watched{socket.get(), POLLIN, 0};
  return poll(&watched, 1, static_cast<int>(patience.count())) > 0;
}

// Asks each flow's device once, and reads the answers of that protocol with their marks. `Header` follows the IP
// header.
template <class Header>
std::vector<Count> ask_devices(int protocol, const std::vector<Flow>& flows, steady_clock::time_point end,
                               absl::FunctionRef<void(const Descriptor& raw, const Flow&)> ask,
                               absl::FunctionRef<bool(const Header&)> is_answer) {
  const Descriptor raw(socket(AF_INET, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, protocol));
  if (!raw) return {};
  std::vector<Count> counts;
  const auto take_replies = [&] {
    struct {
      iphdr ip;
      Header header;
    } reply{};
    while (steady_clock::now() < end && is_readable(raw, 1ms) && recv(raw.get(), &reply, sizeof reply, 0) > 0) {
      if (!is_answer(reply.header)) continue;
      for (std::size_t i = 0; i < counts.size(); ++i) {
        if (flows[i].to != ntohl(reply.ip.saddr) || flows[i].from != ntohl(reply.ip.daddr)) continue;
        counts[i].heard = 1;
        counts[i].heard_with_mark = reply.ip.tos >> 2 == flows[i].dscp ? 1 : 0;
      }
    }
  };
  for (const Flow& flow : flows) {
    if (steady_clock::now() >= end) break;
    ask(raw, flow);
    counts.push_back({.flow = flow.id, .sent = 1});
    take_replies();
  }
  end = std::min(end, steady_clock::now() + 300ms);
  while (steady_clock::now() < end && !std::ranges::all_of(counts, &Count::heard)) take_replies();
  return counts;
}

std::vector<Count> ping(const TrafficSettings& settings, const std::vector<Flow>& flows, steady_clock::time_point end) {
  // An id of 15 bits keeps the checksum's sum from carrying.
  const auto id = static_cast<std::uint16_t>(settings.token & 0x7fff);
  icmphdr request{.type = ICMP_ECHO, .checksum = htons(~((ICMP_ECHO << 8) + id)), .un = {.echo = {htons(id), 0}}};
  return ask_devices<icmphdr>(
      IPPROTO_ICMP, flows, end,
      [&](const Descriptor& raw, const Flow& flow) {
        send_packet(raw, flow, 0, {&request, sizeof request});
      },
      [&](const icmphdr& reply) { return reply.type == ICMP_ECHOREPLY && reply.un.echo.id == htons(id); });
}

std::vector<Count> knock(const std::vector<Flow>& flows, steady_clock::time_point end) {
  std::vector<Descriptor> callers;
  const auto ask = [&](const Descriptor& /*raw*/, const Flow& flow) {
    const Descriptor& caller = callers.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    const sockaddr_in to = endpoint(flow.to, kKnockPort);
    // A call that fails gets no answer, which is all that the count says.
    if (bind_to(caller, endpoint(flow.from, 0)))
      std::ignore = connect(caller.get(), reinterpret_cast<const sockaddr*>(&to), sizeof to);
  };
  // A TCP header begins with the sender's port.
  return ask_devices<std::uint16_t>(IPPROTO_TCP, flows, end, ask,
                                    [](std::uint16_t port) { return port == htons(kKnockPort); });
}

}  // namespace

class Traffic::Receiver {
 public:
  explicit Receiver(const TrafficSettings& settings) : settings_(settings) {
    set_option(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    set_option(socket_, IPPROTO_IP, IP_RECVTOS, 1);
    if (!set_option(socket_, SOL_SOCKET, SO_RCVBUFFORCE, kSocketBufferBytes))
      set_option(socket_, SOL_SOCKET, SO_RCVBUF, kSocketBufferBytes);
    if (!bind_to(socket_, endpoint(INADDR_ANY, settings.port)))
      throw std::system_error(errno, std::generic_category(), "UDP port " + std::to_string(settings.port));
    thread_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        if (!take_packet()) std::this_thread::sleep_for(200us);
      }
    });
  }

  std::vector<Count> collect() {
    const Micros end = monotonic_now() + kLongestRound;
    do {
      std::this_thread::sleep_for(30ms);
      take_packet();
    } while (has_heard_more_.exchange(false) && monotonic_now() < end);
    std::array<std::uint32_t, SK_MEMINFO_VARS> memory{};
    socklen_t size = sizeof memory;
    getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size);
    const bool overflowed = std::exchange(drops_, memory[SK_MEMINFO_DROPS]) != memory[SK_MEMINFO_DROPS];

    const std::scoped_lock lock(mutex_);
    std::vector<Count> counts;
    for (auto& [flow, seen] : std::exchange(seen_, {})) {
      std::vector<std::int64_t>& delays = seen.delays_after_loss_ns;
      std::ranges::sort(delays);
      counts.push_back(
          {.flow = flow,
           .heard = seen.packets,
           .heard_with_mark = seen.marked,
           .queued_ns = (delays.empty() ? seen.last_delay_ns : delays[delays.size() / 2]) - seen.least_delay_ns,
           .receiver_overflowed = overflowed});
    }
    return counts;
  }

 private:
  struct Seen {
    std::int64_t packets = 0;
    std::int64_t marked = 0;
    std::uint32_t next_number = 0;
    std::int64_t least_delay_ns = INT64_MAX;
    std::int64_t last_delay_ns = 0;
    std::vector<std::int64_t> delays_after_loss_ns;
  };

  // False if none is waiting.
  bool take_packet() {
    Head head{};
    iovec bytes{&head, sizeof head};
    alignas(cmsghdr) std::array<char, 128> control{};
    msghdr message{nullptr, 0, &bytes, 1, control.data(), control.size()};
    const std::scoped_lock lock(mutex_);
    const ssize_t size = recvmsg(socket_.get(), &message, 0);
    if (size != sizeof head || head.token != settings_.token) return size >= 0;

    Seen& seen = seen_[head.flow];
    ++seen.packets;
    has_heard_more_ = true;
    timespec arrival{};  // the kernel's stamp, so it does not matter when this thread gets to the packet
    for (cmsghdr* option = CMSG_FIRSTHDR(&message); option != nullptr; option = CMSG_NXTHDR(&message, option)) {
      if (option->cmsg_level == SOL_SOCKET) std::memcpy(&arrival, CMSG_DATA(option), sizeof arrival);
      if (option->cmsg_level == IPPROTO_IP && *CMSG_DATA(option) >> 2 == head.dscp) ++seen.marked;
    }
    const std::int64_t delay_ns = arrival.tv_sec * 1'000'000'000 + arrival.tv_nsec - head.sent_ns;
    seen.last_delay_ns = delay_ns;
    seen.least_delay_ns = std::min(seen.least_delay_ns, delay_ns);
    if (head.number > std::exchange(seen.next_number, head.number + 1)) seen.delays_after_loss_ns.push_back(delay_ns);
    return true;
  }

  TrafficSettings settings_;
  Descriptor socket_ = udp_socket();
  std::uint32_t drops_ = 0;
  std::atomic<bool> has_heard_more_ = false;
  std::mutex mutex_;
  std::map<std::uint32_t, Seen> seen_;
  std::jthread thread_;
};

bool is_own_address(std::uint32_t address) { return bind_to(udp_socket(), endpoint(address, 0)); }

Traffic::Traffic(const TrafficSettings& settings)
    : settings_(settings), receiver_(std::make_unique<Receiver>(settings)) {}

Traffic::~Traffic() = default;

std::vector<Count> Traffic::send(const std::vector<Flow>& flows, Micros limit) const {
  constexpr std::size_t kThreads = 4;  // one thread cannot fill a fast card
  const auto end = steady_clock::now() + std::chrono::microseconds(std::min(limit, kLongestRound));
  std::vector<Flow> pings;
  std::vector<Flow> knocks;
  std::array<std::vector<Flow>, kThreads> shares;
  for (std::size_t i = 0; i < flows.size(); ++i) {
    const Flow::Kind kind = flows[i].kind;
    (kind == Flow::Kind::ping ? pings : kind == Flow::Kind::knock ? knocks : shares[i % kThreads]).push_back(flows[i]);
  }

  std::vector<std::future<std::vector<Count>>> senders;
  if (!pings.empty()) senders.push_back(std::async(std::launch::async, ping, settings_, pings, end));
  if (!knocks.empty()) senders.push_back(std::async(std::launch::async, knock, knocks, end));
  for (const std::vector<Flow>& share : shares) {
    if (!share.empty()) senders.push_back(std::async(std::launch::async, pace, settings_, share, end));
  }
  std::vector<Count> counts;
  for (auto& sender : senders) std::ranges::copy(sender.get(), std::back_inserter(counts));
  return counts;
}

std::vector<Count> Traffic::collect() { return receiver_->collect(); }

}  // namespace hollowmere::commissioning
