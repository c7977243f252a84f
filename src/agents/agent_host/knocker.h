#pragma once

#include <absl/functional/function_ref.h>
#include <span>
#include <vector>

#include "agent/ping.h"
#include "base/descriptor.h"

namespace hollowmere::agent_host {

// Sends the knocks that go with an agent's pings (agent/ping.h), and reads their answers. It sends no data, and ends
// at once any connection that a device accepts.
class Knocker {
 public:
  void send(std::span<const agent::Ping> pings, Micros now_local);
  // Hands over the answers that have come, and gives up the knocks that are old.
  void drain(Micros now_local, absl::FunctionRef<void(const agent::Echo&)> take);

 private:
  struct Knock {
    Descriptor socket;
    agent::Echo echo;
    Micros give_up_local = 0;
  };

  std::vector<Knock> open_;
};

}  // namespace hollowmere::agent_host
