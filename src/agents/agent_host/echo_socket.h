#pragma once

#include <absl/functional/function_ref.h>
#include <cstdint>
#include <span>

#include "agent/ping.h"
#include "base/descriptor.h"

namespace hollowmere::agent_host {

// Sends an agent's pings to its hosted devices, as ICMP echo requests, and reads their answers. It opens its socket at
// the first ping. If the process may not, it logs a warning, and no device is ever heard.
class EchoSocket {
 public:
  void send(std::span<const agent::Ping> pings);
  // Hands over the answers that are waiting. It never wakes the loop, since they can wait for the next tick.
  void drain(absl::FunctionRef<void(const agent::Echo&)> take);

 private:
  void open();

  Descriptor socket_;
  bool has_tried_ = false;
  bool is_raw_ = false;
  std::uint64_t token_ = 0;  // tells the answers to this process's pings from others
};

}  // namespace hollowmere::agent_host
