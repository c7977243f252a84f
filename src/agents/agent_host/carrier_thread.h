#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "agent_host/payload_socket.h"
#include "carrier/carrier.h"

namespace hollowmere::agent_host {

// Runs an agent's carrier on a thread of its own, with the programs' socket and the payload socket. The thread starts
// when a program first connects, or an attached chain first comes. It never waits for the loop's thread.
class CarrierThread {
 public:
  struct Report : carrier::Report {
    std::uint64_t parcels_unopened = 0;
    std::uint64_t parcels_unsent = 0;
    std::uint32_t packets_overflowed = 0;
  };

  // All calls are for the loop's thread. Throws if programs cannot be listened for. `data_dir` is for StateFiles.
  CarrierThread(net::Loop& loop, PayloadSocket& socket, net::KeyPair& keys, std::string contact,
                const carrier::Settings& settings, const attachment::Settings& programs,
                const std::filesystem::path& data_dir);
  ~CarrierThread();

  void give(std::vector<carrier::Order> orders);
  // Call it in each round of the loop. What has happened since the last call, if anything has. Throws whatever has
  // ended the thread.
  std::optional<Report> take_report();
  // As LoopGuard's call.
  void expect_round(Micros due);

 private:
  class State;
  std::shared_ptr<State> state_;
};

}  // namespace hollowmere::agent_host
