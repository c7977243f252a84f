#pragma once

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "agent/link_session.h"
#include "agent/lost_time.h"
#include "agent/pulse_needs.h"
#include "agent/report_relay.h"
#include "agent/settings.h"
#include "agent/ways.h"
#include "model/timers.h"

namespace hollowmere::agent {

// Runs a session on each link of this process's nodes, and reports those that are not up. A way that nothing uses
// any more still gets its keep-alives, but is not judged. A stretch has no session, and DeviceWatch pings it.
//
// A host that is short of processor time makes its agents late, and a false alarm there only adds to its load. So each
// agent tells its neighbours how late it has been, and a link is given more time while either end is unsteady.
class LinkMonitor {
 public:
  LinkMonitor(const Settings& settings, dataplane::Dataplane& dataplane, const Ways& ways);

  void configure(const protocol::Slice& slice, const dataplane::Moment& now);
  // As Dataplane's calls of the same names. The far ends have `grace` to be heard for the first time.
  void open_ports(std::span<const protocol::Slice::Port> ports, Duration grace, const dataplane::Moment& now);
  void close_ports(std::span<const LinkIndex> links, const dataplane::Moment& now);
  // A link within the process cannot fail by itself, so its sessions rest once they are up. Call this before the
  // first simulated fault, and they never rest again.
  void watch_inner_links(const dataplane::Moment& now);
  // While datagrams wait to be read, it misses nobody. That lasts no longer than its greatest patience.
  void set_backlog(bool has_backlog, Micros now_local);
  // Call it at each tick, with how late that is.
  void tick(Micros late_us, const dataplane::Moment& now);
  // As if the host had just stalled it more than once.
  void expect_stalls(Micros stall_us) { shared_.stalls_us = std::max(shared_.stalls_us, stall_us); }
  // The neighbour that is nearest to a controller. Among equals it keeps the present one.
  [[nodiscard]] Uplink nearest_uplink(const Uplink& present, const dataplane::Moment& now) const;
  // For the keep-alives to tell.
  void set_distance(std::uint8_t distance) { shared_.distance = distance; }
  // Loading a table stalls an agent, so the other ends are warned of one.
  void send_keep_alives(const dataplane::Moment& now, bool expects_table);
  void receive(dataplane::PortIndex port, const protocol::KeepAlive& keep_alive, const dataplane::Arrival& arrival,
               const dataplane::Moment& now);
  // Sends the pulses that are due, and starts or ends those of links whose needs have changed. Call it at
  // `next_pulse`, when the needs have changed, and at each tick before the keep-alives.
  void send_pulses(const PulseNeeds& needs, Micros next_tick_local, const dataplane::Moment& now);
  [[nodiscard]] Micros next_pulse() const { return next_pulse_; }
  void receive(dataplane::PortIndex port, const protocol::Pulse& pulse, const dataplane::Arrival& arrival,
               const dataplane::Moment& now);
  // The link that leaves here in this direction loses too many real frames, or has brought one later than its profile
  // allows.
  void degrade(ResourceIndex link, const dataplane::Moment& now);
  void note_late_frame(ResourceIndex link, const LateFrame& frame, const dataplane::Moment& now);
  // Looks for silences. Call it after each tick, and at `next_look`.
  void judge(const dataplane::Moment& now);
  // When a link becomes overdue before the next tick, by the local clock.
  [[nodiscard]] Micros next_look() const { return next_look_; }

  // A silence has just been reported. If it ends now, the controllers should know before they act on it.
  [[nodiscard]] bool awaits_keep_alive(Micros now_local) const { return now_local < awaited_until_; }

  // Call it at each tick, once there is no backlog. Each notice names the direction that leaves this end.
  // Simulated frames can be switched after the event. So with `may_wait`, a silence is told only once it is too long
  // for a stall of either host: a false switch would add to the load that makes them late.
  [[nodiscard]] std::vector<protocol::LinkNotice> take_defects(const dataplane::Moment& now, bool may_wait);
  [[nodiscard]] bool has_backlog() const { return shared_.unread_us > 0; }

  // The last call has held a notice back until its node hears another neighbour.
  [[nodiscard]] bool is_in_doubt() const { return doubt_until_ != kNever; }
  // When the next defect begins unless a keep-alive comes, by the local clock.
  [[nodiscard]] Micros next_defect(const dataplane::Moment& now) const;
  // Whether a link's state has changed since the last call.
  bool take_news() { return std::exchange(has_news_, false); }
  [[nodiscard]] protocol::LinkReports reports(const dataplane::Moment& now) const;
  // Each by the direction that leaves here, with the local time at which it fell silent.
  [[nodiscard]] std::vector<std::pair<ResourceIndex, Micros>> silent_ways(const dataplane::Moment& now) const;
  // Of every link that is watched, up or not.
  [[nodiscard]] std::vector<std::pair<std::string, protocol::LinkReport>> measurements(
      const dataplane::Moment& now) const;

  // When a link to another agent last worked both ways, by the local clock. Nothing if there is no such link.
  [[nodiscard]] std::optional<Micros> last_heard_local() const;

  // The sum of what each neighbour's clock is certain to be ahead by.
  [[nodiscard]] Micros neighbours_lead_us(const dataplane::Moment& now) const;

  // The second longest of the recent stalls: a single one says little of the host.
  [[nodiscard]] Micros usual_stall_us() const { return shared_.stalls_us; }
  [[nodiscard]] std::uint64_t silences() const { return silences_; }

 private:
  // What the judged ports of one node have heard.
  struct Hearing {
    std::ptrdiff_t ports = 0;
    std::ptrdiff_t awaited = 0;     // those that are not overdue
    Micros last_arrival = -kNever;  // a port within the process always hears
    bool is_host = false;           // of a device
  };

  [[nodiscard]] MonitorTime time_at(const dataplane::Moment& now, Micros local) const;
  [[nodiscard]] std::optional<LinkSession> new_session(const protocol::Slice::Port& port, const MonitorTime& now,
                                                       Duration grace = timers::kNewcomerGrace) const;
  [[nodiscard]] bool is_judged(dataplane::PortIndex port) const;
  [[nodiscard]] protocol::LinkReport report_on(dataplane::PortIndex port, const dataplane::Moment& now) const;
  [[nodiscard]] absl::flat_hash_map<NodeIndex, Hearing> hearing_by_node(const dataplane::Moment& now) const;
  // Whether the node's other neighbours are not overdue yet, but none has been heard since this one was due.
  [[nodiscard]] bool may_be_deaf(const LinkSession& session, const Hearing& node, const dataplane::Moment& now) const;
  void start_rounds();
  void end_rest(const dataplane::Moment& now);
  // Null if there is none.
  LinkSession* session_on(ResourceIndex link);
  void note_lateness(const dataplane::Moment& now);
  void note_stall(Micros late_us);
  void note_arrival(const LinkSession& session, Micros arrived_local);

  dataplane::Dataplane& dataplane_;
  const Ways& ways_;
  MonitorSettings shared_;
  std::vector<NodeIndex> nodes_;  // ascending, without hosted devices
  std::vector<protocol::Slice::Port> ports_;
  // By port. There is none while the node has stopped, or its neighbour has never had an agent.
  std::vector<std::optional<LinkSession>> sessions_;
  std::vector<dataplane::PortIndex> active_;  // those that do not rest
  std::int64_t rounds_ = 0;                   // of keep-alives, since the last slice
  bool may_rest_ = true;
  Micros longest_stall_us_ = 0;  // fading
  Micros awake_ = 0;             // these two at the last tick
  Micros tick_local_ = 0;
  LostTime lost_time_;
  Micros last_arrival_local_ = -kNever;  // of a keep-alive from any other process
  Micros held_up_us_ = 0;                // all of them, since the last tick
  Micros backlog_since_ = kNever;
  Micros all_read_local_ = -kNever;
  Micros next_look_ = kNever;
  Micros next_pulse_ = kNever;
  Micros doubt_until_ = kNever;
  std::map<NodeIndex, Micros> deaf_local_;  // when each node last missed all of its neighbours
  Micros awaited_until_ = -kNever;
  bool has_news_ = false;
  std::uint64_t silences_ = 0;
};

}  // namespace hollowmere::agent
