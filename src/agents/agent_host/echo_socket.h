#pragma once

#include <absl/functional/function_ref.h>
#include <cstdint>
#include <span>

#include "agent/ping.h"
#include "base/descriptor.h"

namespace hollowmere::agent_host {

// Sends an agent's pings to its hosted devices, as ICMP echo requests, and reads their answers. It opens its socket at
// the first ping. While the process may not, no device is heard: it logs one warning, and tries again each second.
class EchoSocket {
 public:
  // Whether this process may send pings. It opens the socket to find that out.
  bool may_send() { return socket_.descriptor || open(); }
  void send(std::span<const agent::Ping> pings, Micros now_local);
  // Hands over the answers that are waiting. It never wakes the loop, since they can wait for the next tick.
  void drain(absl::FunctionRef<void(const agent::Echo&)> take);

 private:
  struct Socket {
    Descriptor descriptor;
    bool is_raw = false;
  };

  bool open();
  // False if the socket is full.
  bool send(const agent::Ping& ping);

  Socket socket_;
  Socket former_;  // was full, and may still get answers
  Micros next_try_local_ = -kNever;
  bool has_warned_ = false;
  std::uint64_t token_ = 0;  // tells the answers to this process's pings from others
};

}  // namespace hollowmere::agent_host
