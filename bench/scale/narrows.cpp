// A network that is slow for each packet, for agents.py. What is routed to the tun device comes back from it unchanged,
// after it has stood in line for its controller's port. A line serves both directions, and drops what does not fit.
//
//   narrows DEVICE FIRST_PORT PORTS PACKETS_A_SECOND LINE_MS LOSS_PERCENT
//
// Each second it prints, for each port: the packets offered and dropped, their bytes, and the longest wait in ms.

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <deque>
#include <random>
#include <string>
#include <utility>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

struct Line {
  struct Counts {
    long offered = 0;
    long dropped = 0;
    long bytes = 0;
    Clock::duration longest{};
  };

  std::deque<std::pair<Clock::time_point, std::string>> packets;  // each with the time at which it leaves
  Counts counts;
};

int open_device(const char* name) {
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  std::strncpy(request.ifr_name, name, IFNAMSIZ - 1);
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  return device >= 0 && ioctl(device, TUNSETIFF, &request) == 0 ? device : -1;
}

}  // namespace

int main(int argc, char** argv) {
  const int device = argc == 7 ? open_device(argv[1]) : -1;
  if (device < 0) {
    std::fputs("usage, as root: narrows DEVICE FIRST_PORT PORTS PACKETS_A_SECOND LINE_MS LOSS_PERCENT\n", stderr);
    return 2;
  }
  const std::size_t first_port = std::stoul(argv[2]);
  std::vector<Line> lines(std::stoul(argv[3]));
  const Clock::duration for_each = Clock::duration(1s) / std::stol(argv[4]);
  const std::chrono::milliseconds longest(std::stol(argv[5]));
  std::bernoulli_distribution is_lost(std::stod(argv[6]) / 100);
  std::minstd_rand dice(std::random_device{}());
  std::array<unsigned char, 2048> packet{};
  const auto line_at = [&](std::size_t offset) { return (packet[offset] << 8U | packet[offset + 1]) - first_port; };
  for (Clock::time_point next_report = Clock::now();; usleep(200)) {
    const Clock::time_point now = Clock::now();
    for (int turn = 0; turn < 500; ++turn) {
      const ssize_t length = read(device, packet.data(), packet.size());
      if (length <= 0) break;
      constexpr std::size_t kPortsAt = 20;  // behind the header of IPv4
      const std::size_t index = std::min(line_at(kPortsAt), line_at(kPortsAt + 2));
      if (index >= lines.size()) continue;
      auto& [packets, counts] = lines[index];
      const Clock::time_point leaves = (packets.empty() ? now : packets.back().first) + for_each;
      ++counts.offered;
      counts.bytes += length;
      if (leaves - now > longest || is_lost(dice)) {
        ++counts.dropped;
      } else {
        counts.longest = std::max(counts.longest, leaves - now);
        packets.emplace_back(leaves, std::string(packet.begin(), packet.begin() + length));
      }
    }
    for (auto& [packets, counts] : lines) {
      for (; !packets.empty() && packets.front().first <= now; packets.pop_front())
        counts.dropped += write(device, packets.front().second.data(), packets.front().second.size()) < 0 ? 1 : 0;
    }
    if (now < next_report) continue;
    next_report += 1s;
    for (Line& line : lines) {
      const Line::Counts counts = std::exchange(line.counts, {});
      std::printf("%ld %ld %ld %ld ", counts.offered, counts.dropped, counts.bytes, counts.longest / 1ms);
    }
    std::puts("");
    std::fflush(stdout);
  }
}
