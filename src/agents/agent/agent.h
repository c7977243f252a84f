#pragma once

// One agent's logic, without I/O. Feed it whatever has happened, then poll it. `now` is the host's monotonic clock.
// The same inputs always give the same outputs.

#include <absl/functional/function_ref.h>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "agent/ping.h"
#include "agent/settings.h"
#include "dataplane/dataplane.h"
#include "dataplane/fault.h"
#include "frames/orders.h"
#include "model/attached.h"

namespace hollowmere::agent {

using dataplane::Datagram;
using dataplane::Fault;

struct Output {
  // These three in order. There is at most one connection to each controller.
  std::vector<std::uint32_t> hang_up;  // and report nothing more from those connections
  std::vector<std::uint32_t> connect;
  std::vector<std::pair<std::uint32_t, std::string>> to_controllers;  // a frame waits until its connection is open
  std::vector<Datagram> datagrams;
  std::vector<Ping> pings;
  std::vector<carrier::Order> for_carrier;
  std::optional<protocol::TimeMark> time_mark;                // to be saved for the next process's Settings
  std::optional<std::vector<WatchedDevice>> watched_devices;  // likewise
  std::vector<std::string> remarks;                           // rare events, as sentences for the operator's log
  std::optional<std::string> rejected;  // a controller says that the settings are wrong: stop the process
  bool starts_afresh = false;           // and then begin again with nothing but the settings
};

// Since the process started.
struct Counters : dataplane::Counters {
  std::uint64_t silences = 0;
  std::uint64_t stalls = 0;
  std::uint64_t tables = 0;
  std::uint64_t grants_kept = 0;  // that a table did not have to bring again
  Micros usual_stall_us = 0;      // of late
};

// A link's id, and what one of its ends measures.
using LinkMeasurement = std::pair<std::string, protocol::LinkReport>;

class Agent {
 public:
  Agent(Settings settings, Micros now);
  ~Agent();
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;

  // One frame. One that makes no sense ends the connection. It may hold thousands of grants, so `meanwhile` is called
  // before each, and may call `on_datagram` and `poll_frames`.
  void on_controller(
      std::uint32_t controller, std::string_view bytes, Micros now, absl::FunctionRef<void()> meanwhile = [] {});
  // The keep-alives and frames that are due, for a process that is too busy for a whole poll.
  [[nodiscard]] std::vector<Datagram> poll_frames(Micros now);
  // Its place in this agent's own order. Controllers that have restarted let agents in one by one, and any one of them
  // is enough to go on. So each takes those first who rank it first, and all are heard once each has taken its share.
  [[nodiscard]] std::uint8_t rank_of(std::uint32_t controller) const;
  // The connection has closed, or could not be opened.
  void on_controller_closed(std::uint32_t controller, Micros now);
  // The controller's host has acknowledged all that was sent to it. Without this, a silent connection is soon given up.
  void on_controller_confirmed(std::uint32_t controller);
  // More has come of bytes that are not whole yet.
  void on_controller_progress(std::uint32_t controller);
  // `from` is the sender's Settings::address. Hand over those that are waiting before each poll.
  // `waited_us` is how long before `now` it came. That may be too little, or negative, but never too much.
  void on_datagram(std::string_view from, std::string_view bytes, Micros now, Micros waited_us = 0);
  // A hosted device has answered a ping. Hand over those that are waiting before each poll.
  void on_echo(const Echo& echo, Micros now);
  void on_knock_answered(const Echo& echo);
  void on_carrier(const carrier::Report& report, Micros now);
  // What the host's SlewMeter reads (base/slew.h). Give it before the other calls of each round.
  void set_slew(Micros slew_us);
  // Throws InputError, and changes nothing, if it names a node or a link that is not here.
  void on_fault(const Fault& fault, Micros now);
  // A user's program now has so many processes that are ready.
  void on_program(ProgramRole role, const std::string& node, const std::string& name, std::int32_t processes,
                  Micros now);

  // `has_backlog` says that datagrams are still waiting. It then sends its keep-alives, and misses nobody's.
  [[nodiscard]] Output poll(Micros now, bool has_backlog = false);
  // When to poll again if nothing happens.
  [[nodiscard]] Micros next_poll() const;
  // Whether a datagram is worth a poll of its own. Otherwise datagrams may wait in the socket until the next poll.
  [[nodiscard]] bool listens() const;

  // For tests and reports.
  [[nodiscard]] bool serving() const;
  [[nodiscard]] std::vector<GrantId> grants() const;  // ascending, without those that were removed
  [[nodiscard]] const protocol::HoldingView* holding(GrantId grant) const;  // null if it was removed or withdrawn
  [[nodiscard]] std::optional<Revision> revision() const;                   // that it could resume from
  [[nodiscard]] std::vector<Delivery> tallies(Micros now);
  [[nodiscard]] std::vector<LinkMeasurement> links(Micros now);
  [[nodiscard]] Counters counters() const;

 private:
  class Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace hollowmere::agent
