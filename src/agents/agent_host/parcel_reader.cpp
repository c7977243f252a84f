#include "agent_host/parcel_reader.h"

#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace hollowmere::agent_host {
namespace {

// Either is about 0.1 ms of work, after which a timer or another socket gets its turn.
constexpr std::size_t kMostBatches = 12;
constexpr std::size_t kEnoughBytes = 100'000;

struct alignas(cmsghdr) Control {
  std::array<char, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> bytes;
};

// What the kernel says of one read.
struct Remarks {
  std::size_t datagram_bytes = 0;  // of the datagrams that it has joined
  Micros waited_us = 0;
  std::uint32_t overflows = 0;  // of its socket, until it came
};

Remarks remarks_on(mmsghdr& message) {
  Remarks remarks{message.msg_len};
  for (cmsghdr* one = CMSG_FIRSTHDR(&message.msg_hdr); one != nullptr; one = CMSG_NXTHDR(&message.msg_hdr, one)) {
    if (one->cmsg_level == SOL_UDP) {
      int bytes = 0;
      std::memcpy(&bytes, CMSG_DATA(one), sizeof bytes);
      remarks.datagram_bytes = bytes;
    } else if (one->cmsg_type == SO_RXQ_OVFL) {
      std::memcpy(&remarks.overflows, CMSG_DATA(one), sizeof remarks.overflows);
    } else {
      timespec came{};
      timespec now{};
      std::memcpy(&came, CMSG_DATA(one), sizeof came);
      clock_gettime(CLOCK_REALTIME, &now);
      // The stamp is by the wall clock, which may have stepped. That can only excuse a host's lateness, or fail to.
      const Micros waited_us = (now.tv_sec - came.tv_sec) * kSecond + (now.tv_nsec - came.tv_nsec) / 1'000;
      remarks.waited_us = std::clamp<Micros>(waited_us, 0, kSecond);
    }
  }
  return remarks;
}

}  // namespace

void ParcelReader::set_up(int socket) {
  const int on = 1;
  CHECK(setsockopt(socket, SOL_SOCKET, SO_TIMESTAMPNS, &on, sizeof on) == 0);
  CHECK(setsockopt(socket, SOL_SOCKET, SO_RXQ_OVFL, &on, sizeof on) == 0);
  // Without it, each packet comes by itself.
  setsockopt(socket, SOL_UDP, UDP_GRO, &on, sizeof on);
}

bool ParcelReader::read(Socket& socket, FloodGuard::Tally& tally, Take take) {
  std::size_t bytes = 0;
  for (std::size_t batch = 0; batch < kMostBatches && bytes < kEnoughBytes; ++batch) {
    if (!read_batch(socket, tally, take, bytes)) return false;
  }
  return true;
}

bool ParcelReader::read_batch(Socket& socket, FloodGuard::Tally& tally, Take take, std::size_t& bytes) {
  std::array<iovec, kBatch> parts{};
  std::array<Control, kBatch> controls{};
  std::array<mmsghdr, kBatch> messages{};
  for (std::size_t i = 0; i < kBatch; ++i) {
    parts[i] = {packets_[i].data(), kMostRead};
    messages[i].msg_hdr = {
        .msg_iov = &parts[i], .msg_iovlen = 1, .msg_control = &controls[i], .msg_controllen = sizeof(Control)};
  }
  const int count = recvmmsg(socket.descriptor, messages.data(), kBatch, MSG_DONTWAIT, nullptr);
  for (int i = 0; i < count; ++i) {
    bytes += messages[i].msg_len;
    const auto [step, waited_us, overflows] = remarks_on(messages[i]);
    socket.overflows = overflows;
    std::span rest = std::span(packets_[i]).first(messages[i].msg_len);
    do {
      const std::span datagram = rest.first(std::min(rest.size(), step));
      rest = rest.subspan(datagram.size());
      const auto [parcel, continues_a_parcel] = socket.reassembly.add(datagram);
      if (!continues_a_parcel) ++tally.of(FloodGuard::label_of(datagram)).begun;
      if (parcel.empty()) continue;
      if (const auto opened = sealer_.open(parcel)) {
        tally.of(FloodGuard::label_of(parcel)).vouched += opened->newly_sent;
        take(*opened, waited_us);
      } else {
        ++tally.unopened;
      }
    } while (!rest.empty());
  }
  return count == static_cast<int>(kBatch);
}

}  // namespace hollowmere::agent_host
