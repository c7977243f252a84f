// The least processor time that agents can use: processes that do nothing but wake every 10 ms, read their socket and
// send 200 bytes to each neighbour, in the steelworks' shape. Compare with agent_cpu.py.

#include <arpa/inet.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdlib>
#include <thread>
#include <vector>

#include "base/check.h"
#include "model/timers.h"

namespace hollowmere {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kCores = 4;
constexpr std::size_t kAreas = 10;
constexpr std::size_t kInAnArea = 50;  // edge nodes and cell switches, each on both of the area's switches
constexpr std::size_t kProcesses = kCores + kAreas * (2 + kInAnArea);
constexpr std::chrono::seconds kLength(10);

struct Process {
  int socket = ::socket(AF_INET, SOCK_DGRAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  std::vector<const Process*> neighbours;
};

std::vector<Process> steelworks() {
  std::vector<Process> all(kProcesses);
  const auto link = [&](std::size_t a, std::size_t b) {
    all[a].neighbours.push_back(&all[b]);
    all[b].neighbours.push_back(&all[a]);
  };
  for (Process& process : all) {
    auto* address = reinterpret_cast<sockaddr*>(&process.address);
    socklen_t size = sizeof process.address;
    CHECK(bind(process.socket, address, size) == 0 && getsockname(process.socket, address, &size) == 0);
  }
  for (std::size_t first = kCores; first < kProcesses; first += 2 + kInAnArea) {
    for (std::size_t side = 0; side < 2; ++side) {
      for (std::size_t core = 0; core < 2; ++core) link(first + side, 2 * side + core);
      for (std::size_t leaf = 0; leaf < kInAnArea; ++leaf) link(first + side, first + 2 + leaf);
    }
  }
  return all;
}

void tick_until(const Process& process, bool sends, Clock::time_point next, Clock::time_point end) {
  std::array<char, 200> bytes{};
  iovec part{bytes.data(), bytes.size()};
  std::array<mmsghdr, 64> inbox{};
  inbox.fill({.msg_hdr = {.msg_iov = &part, .msg_iovlen = 1}});
  for (; next < end; next += timers::kTick) {
    std::this_thread::sleep_until(next);
    if (!sends) continue;
    recvmmsg(process.socket, inbox.data(), inbox.size(), MSG_DONTWAIT, nullptr);
    for (const Process* to : process.neighbours) {
      sendto(process.socket, bytes.data(), bytes.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&to->address),
             sizeof to->address);
    }
  }
}

double cores_used(const std::vector<Process>& all, bool sends) {
  const Clock::time_point start = Clock::now() + std::chrono::seconds(1);
  for (std::size_t index = 0; index < all.size(); ++index) {
    if (fork() != 0) continue;
    tick_until(all[index], sends, start + timers::kTick * (index * 37 % 100) / 100, start + kLength);
    std::_Exit(0);
  }
  double seconds = 0;
  for (rusage usage{}; wait3(nullptr, 0, &usage) > 0;) {
    for (const timeval& time : {usage.ru_utime, usage.ru_stime})
      seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
  }
  return seconds / static_cast<double>(kLength.count());
}

}  // namespace
}  // namespace hollowmere

int main() {
  const auto all = hollowmere::steelworks();
  const double waking = hollowmere::cores_used(all, false);
  fmt::print("{} processes: {:.2f} cores to wake, {:.2f} with the datagrams\n", all.size(), waking,
             hollowmere::cores_used(all, true));
}
