#pragma once

#include <absl/functional/function_ref.h>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "agent/agent.h"
#include "net/address.h"
#include "net/loop.h"
#include "net/sealer.h"

namespace hollowmere::agent_host {

// An agent's UDP socket. Its neighbours are those that it sends to, by their contacts, and each datagram is sealed.
// It wakes the loop only when asked to: a busy switch would otherwise wake for each of thousands of datagrams a second.
class AgentSocket {
 public:
  // Throws InputError if the address is of no use to a neighbour, and std::runtime_error if it cannot be had just now.
  AgentSocket(net::Loop& loop, const net::Address& listen, const std::optional<net::Address>& advertise,
              const std::vector<net::Address>& controllers, net::KeyPair& keys, std::uint16_t payload_port = 0);
  ~AgentSocket();

  // The advertised one, with an IP address for its host.
  [[nodiscard]] const std::string& address() const;
  [[nodiscard]] const std::string& contact() const;
  // Datagrams that were damaged, repeated or from no known neighbour, and those that the host would not send.
  [[nodiscard]] std::uint64_t unopened() const;
  [[nodiscard]] std::uint64_t unsent() const;

  void send(std::span<const agent::Datagram> datagrams);
  // Hands over what is waiting, with the time at which it came by the monotonic clock, or a later one.
  // Returns false if it had to leave some, since the time had reached `until`.
  using Take = absl::FunctionRef<void(std::string_view from, std::string_view bytes, Micros arrived)>;
  bool drain(Micros until, Take take);
  // Whether the next datagram ends the loop's turn. Call it before each turn.
  void wake_on_datagram(bool wake);

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace hollowmere::agent_host
