#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "protocol/link_report.h"

namespace hollowmere::agent {

// An agent that has lost the controllers cannot tell them how the silence of one of its links ends, or that it has
// outlived it. So it tells its neighbours. Those that have lost the controllers too pass that on, and any other puts it
// into its heartbeats. All times are plant time.
class ReportRelay {
 public:
  // Call it for each heartbeat, whether or not that can be sent. Returns the others' reports that belong in it.
  std::vector<protocol::RelayedReport> on_heartbeat(const protocol::LinkReports& own, Micros now);
  void receive(const protocol::RelayedReport& report, Micros now) { keep(report, false, now); }
  // Call it at each tick, with whether a controller has answered its last heartbeat. Returns what to send to all
  // neighbours.
  std::vector<protocol::RelayedReport> tick(bool has_answer, Micros now);

 private:
  using Subject = std::tuple<std::uint32_t, std::uint32_t, std::optional<Way>>;  // a witness, and its link or way
  struct Entry {
    protocol::RelayedReport report;
    bool is_own = false;
    bool is_queued = false;
  };

  void keep(const protocol::RelayedReport& report, bool is_own, Micros now);

  Micros answered_us_ = 0;              // when a controller had last answered all its heartbeats
  std::map<Subject, Micros> silences_;  // of its own links, with when each was last seen to go on
  std::map<Subject, Entry> newest_;
  std::deque<Subject> queue_;  // to be sent
};

}  // namespace hollowmere::agent
