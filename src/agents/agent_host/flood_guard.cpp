#include "agent_host/flood_guard.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "carrier/segments.h"

namespace hollowmere::agent_host {
namespace {

// In a second.
constexpr int kMostUnmarked = 4 * carrier::kMostSegments;

}  // namespace

FloodGuard::Mark FloodGuard::mark_of(const net::PublicKey& receiver) {
  Mark mark = 0;
  std::memcpy(&mark, receiver.data(), sizeof mark);
  return mark;
}

bool FloodGuard::is_marked(std::span<const char> datagram) const {
  return datagram.size() >= sizeof own_ && std::memcmp(datagram.data(), &own_, sizeof own_) == 0;
}

void FloodGuard::note_unmarked(Micros now) {
  if (now >= counted_until_) {
    counted_until_ = now + kSecond;
    unmarked_ = 0;
  }
  if (++unmarked_ < kMostUnmarked || filtered_until_ != kNever) return;
  std::array<sock_filter, 4> steps{{BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof(udphdr)),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ntohl(own_), 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, UINT32_MAX), BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog filter{steps.size(), steps.data()};
  setsockopt(socket_, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
  filtered_until_ = now + kSecond;
}

void FloodGuard::poll(Micros now) {
  if (now < filtered_until_) return;
  const int unused = 0;
  setsockopt(socket_, SOL_SOCKET, SO_DETACH_FILTER, &unused, sizeof unused);
  filtered_until_ = kNever;
}

}  // namespace hollowmere::agent_host
