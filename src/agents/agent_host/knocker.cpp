#include "agent_host/knocker.h"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <utility>

namespace hollowmere::agent_host {
namespace {

constexpr std::uint16_t kEchoPort = 7;
// A dead switch silences many devices at once, and their knocks must not use up the process's descriptors.
constexpr std::size_t kMostOpen = 64;
constexpr Micros kPatience = 100 * kMillisecond;

bool begin(int socket, const agent::Ping& ping) {
  const int type_of_service = ping.dscp << 2;
  const linger not_at_all{.l_onoff = 1, .l_linger = 0};
  const sockaddr_in from{.sin_family = AF_INET, .sin_addr = {htonl(ping.own_ip)}};
  const sockaddr_in to{.sin_family = AF_INET, .sin_port = htons(kEchoPort), .sin_addr = {htonl(ping.device_ip)}};
  return setsockopt(socket, IPPROTO_IP, IP_TOS, &type_of_service, sizeof type_of_service) == 0 &&
         setsockopt(socket, SOL_SOCKET, SO_LINGER, &not_at_all, sizeof not_at_all) == 0 &&
         bind(socket, reinterpret_cast<const sockaddr*>(&from), sizeof from) == 0 &&
         (connect(socket, reinterpret_cast<const sockaddr*>(&to), sizeof to) == 0 || errno == EINPROGRESS);
}

bool has_ended(int socket) {
  pollfd watched{socket, POLLOUT, 0};
  return poll(&watched, 1, 0) > 0;
}

// Any other error comes from this machine or from a router.
bool is_answered(int socket) {
  int error = 0;
  socklen_t size = sizeof error;
  return getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size) == 0 && (error == 0 || error == ECONNREFUSED);
}

}  // namespace

void Knocker::send(std::span<const agent::Ping> pings, Micros now_local) {
  for (const agent::Ping& ping : pings) {
    if (!ping.has_knock || open_.size() >= kMostOpen) continue;
    Descriptor opened(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
    if (opened && begin(opened.get(), ping)) open_.push_back({std::move(opened), ping.echo, now_local + kPatience});
  }
}

void Knocker::drain(Micros now_local, absl::FunctionRef<void(const agent::Echo&)> take) {
  std::erase_if(open_, [&](const Knock& knock) {
    if (!has_ended(knock.socket.get())) return now_local >= knock.give_up_local;
    if (is_answered(knock.socket.get())) take(knock.echo);
    return true;
  });
}

}  // namespace hollowmere::agent_host
