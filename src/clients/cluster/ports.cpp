#include "cluster/ports.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>
#include <fstream>
#include <random>

namespace hollowmere::cluster {
namespace {

// A socket that is bound to the address, or -1.
template <class Address>
int bound_socket(int family, int type, const Address& address) {
  const int descriptor = socket(family, type | SOCK_CLOEXEC, 0);
  if (bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return descriptor;
  close(descriptor);
  return -1;
}

bool is_free(int type, std::uint32_t address, int port) {
  const int descriptor =
      bound_socket(AF_INET, type, sockaddr_in{AF_INET, htons(static_cast<std::uint16_t>(port)), {htonl(address)}});
  return descriptor >= 0 && close(descriptor) == 0;
}

// An abstract socket's name is held by one process at a time, and goes with it.
int claim(int port) {
  sockaddr_un name{AF_UNIX};
  fmt::format_to(name.sun_path + 1, "hollowmere-port-{}", port);
  return bound_socket(AF_UNIX, SOCK_STREAM, name);
}

}  // namespace

bool is_free_for_datagrams(std::uint32_t address, int port) { return is_free(SOCK_DGRAM, address, port); }

PortClaim::~PortClaim() {
  for (const int descriptor : sockets_) close(descriptor);
}

int PortClaim::pick() {
  constexpr int kTries = 2000;
  int first_ephemeral = 32768;
  int last_ephemeral = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  std::random_device random;
  // Browsers refuse some ports up to 10080, and the live page must open.
  std::uniform_int_distribution<int> any_port(10'100, 65'535);
  for (int tries = 0; tries < kTries; ++tries) {
    const int port = any_port(random);
    // Some machines are tuned to leave nothing outside that range.
    if (port >= first_ephemeral && port <= last_ephemeral && tries < kTries / 2) continue;
    const int descriptor = claim(port);
    if (descriptor < 0) continue;
    sockets_.push_back(descriptor);
    if (is_free(SOCK_STREAM, INADDR_LOOPBACK, port)) return port;
  }
  throw std::runtime_error("no free port on 127.0.0.1");
}

}  // namespace hollowmere::cluster
