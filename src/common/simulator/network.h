#pragma once

// Plays segments packet by packet: through each sender's pacer, and through ports with finite memory. A port has a
// first-in, first-out queue for each class, and serves the small one first. This knows nothing of how ports are booked,
// so it can show that rule wrong.

#include <absl/container/node_hash_map.h>
#include <cstdint>
#include <deque>
#include <functional>
#include <queue>
#include <vector>

#include "model/segment.h"
#include "simulator/simulate.h"

namespace hollowmere::simulator {

class Network {
 public:
  using RouteId = std::uint32_t;
  enum class Outcome : std::uint8_t { arrived, run_ended, dropped };
  // One message. Times are true times.
  struct Sending {
    RouteId route = 0;
    std::int64_t wire_bytes = 0;
    Micros start_us = 0;
    Micros run_ends_us = 0;
    Micros stall_us = 0;
    std::uint64_t seed = 0;
    std::function<void(Outcome, Micros at_us)> on_end;
    std::int64_t frame_bytes = 0;  // zero for full frames
    bool is_steady = false;        // it stays a whole window ahead to its end
  };

  // Both must outlive this.
  Network(const Plant& plant, const Settings& settings) : plant_(plant), settings_(settings) {}

  // Equal segments of one chain and message get the same route.
  RouteId add_route(ChainKey chain, Message message, const Segment& segment);
  void send(Sending sending);
  // Plays all that happens before that time.
  void run_until(Micros us);
  [[nodiscard]] const PacketCounts& counts() const { return counts_; }

 private:
  using Picos = std::int64_t;  // a frame can take as little as a few nanoseconds
  struct Held {
    Picos until;
    std::int64_t bytes;
  };
  // A packet comes to a port, or that port gets free. A packet comes to the first one when its pacer lets it go.
  struct Event {
    Picos at;
    std::uint64_t order;
    Picos stayed;  // in the queues before
    std::uint32_t transfer;
    std::uint16_t hop : 15;
    bool frees_port : 1;
    std::uint16_t bytes : 15;
    bool is_last : 1;
    bool operator<(const Event& other) const { return at != other.at ? at > other.at : order > other.order; }
  };
  struct Port {
    ResourceIndex link = 0;
    double picos_a_byte = 0;
    Picos busy_until = INT64_MIN;
    Picos last_arrival = INT64_MIN;  // at the other end
    std::deque<Event> small;         // these two have the packets that have not begun to leave
    std::deque<Event> large;
    std::deque<Held> held;        // those that have
    std::int64_t held_bytes = 0;  // of all three
  };
  struct Switch {
    std::vector<Port*> ports;
    std::int64_t held_bytes = 0;  // with the frames that have left ports which have not been looked at since
  };
  struct Pacer {
    Picos next = INT64_MIN / 2;
    std::uint32_t message = 0;  // the last to begin, which ends any other
    std::vector<RouteId> routes;
  };
  struct Route {
    std::vector<Hop> hops;
    std::vector<std::pair<Port*, Switch*>> ports;  // the sender's card has no switch
    Pacer* pacer;
    double picos_a_byte;
    Picos window;
    Picos allowance;
    bool lists_its_queues;
  };
  struct Transfer {
    Sending sending;
    std::int64_t sent_bytes = 0;
    std::int64_t stalls_at_bytes = 0;
    bool is_torn = false;
  };

  void schedule(Event event);
  void pace(std::uint32_t transfer);
  void emit(Event event);
  void forward(Event event);
  void serve(Port& port);
  void wake_when_free(const Port& port);
  void transmit(Event packet);
  void let_go(Port& port, Switch& owner) const;
  bool has_memory(Port& port, Switch& owner, std::int64_t bytes);
  void finish(std::uint32_t transfer, Outcome outcome, Picos at);

  const Plant& plant_;
  const Settings& settings_;
  absl::node_hash_map<ResourceIndex, Port> ports_;
  absl::node_hash_map<NodeIndex, Switch> switches_;
  absl::node_hash_map<std::tuple<ChainKey, NodeIndex, Message, std::uint16_t>, Pacer> pacers_;
  std::vector<Route> routes_;
  std::vector<Transfer> transfers_;
  std::vector<std::uint32_t> free_transfers_;
  std::priority_queue<Event> events_;
  std::uint64_t scheduled_ = 0;
  Picos now_ = INT64_MIN / 2;
  PacketCounts counts_;
};

}  // namespace hollowmere::simulator
