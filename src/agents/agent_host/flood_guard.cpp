#include "agent_host/flood_guard.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <boost/endian/conversion.hpp>
#include <utility>
#include <vector>

#include "base/log.h"
#include "net/datagram_sender.h"

namespace hollowmere::agent_host {
namespace {

constexpr Micros kReviewEvery = kSecond;
constexpr std::uint64_t kMostForgeries = 200;  // between two reviews
// What fits a stock kernel's memory for one socket's filter. Any further neighbours share the side socket.
constexpr std::size_t kMostSteps = 2'000;

void copy_option(int from, int to, int level, int name) {
  int value = 0;
  socklen_t size = sizeof value;
  if (getsockopt(from, level, name, &value, &size) == 0) setsockopt(to, level, name, &value, size);
}

}  // namespace

FloodGuard::Label FloodGuard::label_of(std::span<const char> datagram) {
  return datagram.size() < sizeof(Label)
             ? 0
             : boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(datagram.data()));
}

void FloodGuard::add_neighbour(Label label) { has_changed_ |= neighbours_.try_emplace(label).second; }

void FloodGuard::remove_neighbour(Label label) { has_changed_ |= neighbours_.erase(label) > 0; }

void FloodGuard::Tally::add(const Tally& other) {
  for (const auto& [label, begun, vouched] : other.counts) {
    Count& own = of(label);
    own.begun += begun;
    own.vouched += vouched;
  }
  unopened += other.unopened;
}

void FloodGuard::count(const Tally& tally) {
  for (const auto& [label, begun, vouched] : tally.counts) {
    const auto known = neighbours_.find(label);
    Sender& sender = known == neighbours_.end() ? strangers_ : known->second;
    sender.forgeries += begun;
    sender.forgeries -= std::min(vouched, sender.forgeries);
    if (sender.forgeries < kMostForgeries || std::exchange(sender.is_suspect, true)) continue;
    has_changed_ = true;
    if (side_.socket) continue;
    side_ = open_twin();
    log(Level::info, "stray_datagrams", {{"set_aside", static_cast<bool>(side_.socket)}});
  }
}

void FloodGuard::steer(Label label, std::uint32_t index) {
  neighbours_[label].socket = index;
  tell_kernel();
}

void FloodGuard::read_aside(absl::FunctionRef<void(int)> read) {
  if (!side_.socket) return;
  const Micros began = monotonic_now();
  if (began < rests_until_) return;
  read(side_.socket.get());
  rests_until_ = 2 * monotonic_now() - began;
}

void FloodGuard::poll(Micros now) {
  if (now >= review_at_) {
    review_at_ = now + kReviewEvery;
    strangers_ = {};
    for (auto& [label, sender] : neighbours_) {
      if (std::exchange(sender.forgeries, 0) < kMostForgeries) has_changed_ |= std::exchange(sender.is_suspect, false);
    }
  }
  if (std::exchange(has_changed_, false) && sockets_ > 1) tell_kernel();
}

// The port is shared only now that it is bound, so another agent that asks for it is still refused.
FloodGuard::Twin FloodGuard::open_twin() {
  sockaddr_storage storage{};
  auto* address = reinterpret_cast<sockaddr*>(&storage);
  socklen_t size = sizeof storage;
  getsockname(socket_, address, &size);
  Descriptor twin(socket(storage.ss_family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const int on = 1;
  for (const int one : {socket_, twin.get()}) setsockopt(one, SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
  setsockopt(twin.get(), SOL_SOCKET, SO_RCVBUF, &net::kDatagramBufferBytes, sizeof net::kDatagramBufferBytes);
  copy_option(socket_, twin.get(), SOL_SOCKET, SO_TIMESTAMPNS);
  copy_option(socket_, twin.get(), SOL_UDP, UDP_GRO);
  if (!twin || bind(twin.get(), address, size) != 0) return {};
  // Until it has a program, the kernel spreads the datagrams over all sockets.
  tell_kernel();
  return {std::move(twin), sockets_++};
}

// The program returns the index of a socket, in the order in which they were bound. Until there has been a flood,
// nothing is set aside. The neighbours that have a twin come first, since they send the most.
void FloodGuard::tell_kernel() const {
  const sock_filter others = BPF_STMT(BPF_RET | BPF_K, side_.index);
  std::vector<sock_filter> steps{BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                                 BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, sizeof(Label), 1, 0), others,
                                 BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0)};
  for (const bool has_twin : {true, false}) {
    for (const auto& [label, sender] : neighbours_) {
      if ((sender.socket != 0) != has_twin || sender.socket == side_.index || sender.is_suspect ||
          steps.size() >= kMostSteps)
        continue;
      steps.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, boost::endian::endian_reverse(label), 0, 1));
      steps.push_back(BPF_STMT(BPF_RET | BPF_K, sender.socket));
    }
  }
  steps.push_back(others);
  const sock_fprog program{static_cast<std::uint16_t>(steps.size()), steps.data()};
  setsockopt(socket_, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program);
}

}  // namespace hollowmere::agent_host
