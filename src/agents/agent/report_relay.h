#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/link_report.h"
#include "protocol/neighbour.h"

namespace hollowmere::agent {

// The first step from an agent towards the controllers.
struct Uplink {
  std::optional<ResourceIndex> link;                      // to a neighbour; nothing if a controller answers, or no way
  std::uint8_t distance = protocol::kNoWayToControllers;  // as in protocol::KeepAlive

  [[nodiscard]] bool exists() const { return distance < protocol::kNoWayToControllers; }
};

// An agent that has lost the controllers cannot tell them how the silence of one of its links ends, or that it has
// outlived it. So its reports go from neighbour to neighbour, until one has a controller.
//
// Each keep-alive says how far its sender is from a controller that answers, and a report goes only to the nearest
// neighbour. So it arrives once, however many agents there are. Controllers that are late are nobody's way out, and get
// nothing. All times are plant time.
class ReportRelay {
 public:
  // Call it for each heartbeat, whether or not that can be sent.
  void on_heartbeat(const protocol::LinkReports& own, Micros now);
  void receive(const protocol::RelayedReport& report, Micros now) { keep(report, false, now); }

  // Call it at each tick, with whether a controller has answered its last heartbeat. Returns whether it has a
  // controller, or may still expect that answer.
  bool is_in_touch(bool has_answer, Micros now);
  // Returns what to send there.
  std::vector<protocol::RelayedReport> take_due(const Uplink& uplink, Micros now);
  // Of the last call.
  [[nodiscard]] const Uplink& uplink() const { return uplink_; }

 private:
  using Subject =
      std::tuple<std::uint32_t, std::uint32_t, std::optional<hollowmere::Way>>;  // a witness, and its link or way
  struct Entry {
    protocol::RelayedReport report;
    bool is_own = false;            // it gets its proof when it is sent, which is seldom
    std::optional<Uplink> sent_by;  // the last
  };

  void keep(const protocol::RelayedReport& report, bool is_own, Micros now);

  Micros answered_us_ = 0;  // when a controller had last answered all its heartbeats
  protocol::RelayKey key_;
  Uplink uplink_;
  std::map<Subject, Micros> silences_;  // of its own links, with when each was last seen to go on
  std::map<Subject, Entry> newest_;
};

}  // namespace hollowmere::agent
