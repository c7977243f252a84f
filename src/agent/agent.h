#pragma once

// One agent's logic, without I/O. Feed it whatever has happened, then poll it. `now` is the host's monotonic clock.
// The same inputs always give the same outputs.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "agent/settings.h"
#include "protocol/management.h"

namespace hollowmere::agent {

// A simulated fault in this process. No controller is told.
struct Fault {
  enum class Kind : std::uint8_t {
    silence,  // the nodes and links stop, and lose the frames that they hold
    skew,     // the nodes' clocks run `offset_us` ahead of plant time
    cut,      // the process loses the management network, and no socket closes
    restore,  // undoes silence and skew for what it names, and a cut if it names a node or nothing
  };

  Kind kind = Kind::silence;
  std::vector<std::string> nodes;
  std::vector<std::string> links;
  Micros offset_us = 0;
};

// May be lost, repeated or reordered.
struct Datagram {
  std::string to;  // a neighbour's Settings::address
  std::string bytes;
};

struct Output {
  // These three in order. There is at most one connection to each controller.
  std::vector<std::uint32_t> hang_up;  // and report nothing more from those connections
  std::vector<std::uint32_t> connect;
  std::vector<std::pair<std::uint32_t, std::string>> to_controllers;  // a frame waits until its connection is open
  std::vector<Datagram> datagrams;
  std::vector<std::string> remarks;     // rare events, as sentences for the operator's log
  std::optional<std::string> rejected;  // a controller says that the settings are wrong: stop the process
};

// Since the process started.
struct Counters {
  std::uint64_t released = 0;
  std::uint64_t hops_served = 0;
  std::uint64_t datagrams_refused = 0;  // malformed, or not from a neighbour
  std::uint64_t datagrams_missed = 0;   // gaps in a neighbour's numbering
  std::uint64_t accusations = 0;
  std::uint64_t stalls = 0;
  std::uint64_t tables = 0;
  Micros usual_stall_us = 0;  // of late
  Micros worst_lag_us = 0;    // of a frame behind its virtual time
};

class Agent {
 public:
  Agent(Settings settings, Micros now);
  ~Agent();
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;

  // One frame. One that makes no sense ends the connection.
  void on_controller(std::uint32_t controller, std::string_view bytes, Micros now);
  // The connection has closed, or could not be opened.
  void on_controller_closed(std::uint32_t controller, Micros now);
  // `from` is the sender's Settings::address. Hand over all that are waiting before each poll.
  // `waited_us` is how long it has been there, if that is known.
  void on_datagram(std::string_view from, std::string_view bytes, Micros now, Micros waited_us = 0);
  // Throws InputError, and changes nothing, if it names a node or a link that is not here.
  void on_fault(const Fault& fault, Micros now);

  [[nodiscard]] Output poll(Micros now);
  // When to poll again if nothing happens.
  [[nodiscard]] Micros next_poll() const;
  // Whether a datagram is worth a poll of its own. Otherwise datagrams may wait in the socket until the next poll.
  [[nodiscard]] bool expects_probe() const;

  // For tests and reports.
  [[nodiscard]] bool serving() const;
  [[nodiscard]] std::vector<GrantId> grants() const;  // ascending, without those that were removed
  [[nodiscard]] std::vector<Delivery> tallies(Micros now);
  [[nodiscard]] const Counters& counters() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace hollowmere::agent
