#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "agent/clock_offset.h"
#include "agent/lasting_delay.h"
#include "agent/pulses.h"
#include "base/clocks.h"
#include "dataplane/dataplane.h"
#include "protocol/link_report.h"

namespace hollowmere::agent {

// One instant, as the link monitor tells the time.
struct MonitorTime {
  Micros local = 0;
  Micros awake = 0;          // counts only the ticks that the process has run, so that its own stalls blame nobody
  Micros correction_us = 0;  // plant time less the local clock
};

// What all sessions of one process share.
struct MonitorSettings {
  Micros tick_us = 0;
  std::int32_t detect_multiplier = 0;  // so many keep-alives may be missed
  std::uint16_t discriminator = 0;
  Micros clock_error_us = 0;
  Micros stalls_us = 0;                                   // how late this host has made the process of late
  Micros resumed_local = -kNever;                         // when it last was late enough for a neighbour to miss it
  std::uint8_t distance = protocol::kNoWayToControllers;  // as in protocol::KeepAlive
  Micros unread_us = 0;  // keep-alives of so long a time may have come that it has yet to read
};

// A real frame that has come with more jitter than its link's profile allows.
struct LateFrame {
  Micros jitter_us = 0;
  Micros allowed_us = 0;
  bool is_missed = false;  // it is too late for the rest of its way
};

// Lets errors through at a steady rate, and overflows when they come faster for long enough.
class LeakyBucket {
 public:
  void leak(double amount) { level_ = std::max(0.0, level_ - amount); }
  // Adds one error, and returns whether that was too many.
  bool overflows(double capacity) {
    level_ = std::min(level_ + 1, capacity);
    return level_ == capacity;
  }

 private:
  double level_ = 0;
};

// One end of one link: a BFD session that also measures loss, delay and clock offset.
class LinkSession {
 public:
  // `inner` says that both ends are in this process, and so stall together. Any other far end has `grace` to be
  // heard for the first time: it may still be starting, or waiting to be told this agent's address.
  LinkSession(LinkIndex link, NodeIndex node, bool inner, Micros link_delay_us, Duration grace, const MonitorTime& now);

  // The neighbour has restarted. That does not end the time for which the link has brought nothing.
  void succeed(const LinkSession& old);

  // All but what the dataplane adds.
  [[nodiscard]] protocol::KeepAlive keep_alive(const MonitorSettings& settings, const MonitorTime& now) const;
  // `now.awake` is the time of arrival. This and `judge` return whether the state has changed.
  bool receive(const protocol::KeepAlive& keep_alive, const dataplane::Arrival& arrival,
               const MonitorSettings& settings, const MonitorTime& now);
  bool judge(const MonitorSettings& settings, const MonitorTime& now);
  // Pulses only bring a defect forward. They change no state.
  void receive(const protocol::Pulse& pulse, const dataplane::Arrival& arrival, Micros now_local);
  [[nodiscard]] Pulses& pulses() { return pulses_; }
  // From the next keep-alive on, and for a while.
  void degrade(Micros now_local);
  void note_late_frame(const LateFrame& frame, const MonitorSettings& settings, const MonitorTime& now);
  // On the awake clock: when the detection time runs out, unless a host is unsteady.
  [[nodiscard]] Micros due(const MonitorSettings& settings) const;
  // The same by the local clock, at the earliest. The awake clock catches up after a late tick, and so can run fast.
  [[nodiscard]] Micros due_local(const MonitorSettings& settings) const;

  // Since the last call: when a keep-alive was overdue by even a little. That is too early to tell a controller, but
  // not to use a fallback. Call it at each tick.
  std::optional<protocol::Defect> take_defect(const MonitorSettings& settings, const MonitorTime& now);
  // It goes on, but is not much longer than the recent stalls of the two hosts, or of the network between them.
  [[nodiscard]] bool may_be_stall(const protocol::Defect& defect, const MonitorSettings& settings) const;
  // When the link last worked, in plant time.
  [[nodiscard]] Micros heard_before(const protocol::Defect& defect, const MonitorSettings& settings) const;

  // When anything last came from the other end, by the local clock.
  [[nodiscard]] Micros last_arrival() const { return std::max(arrived_local_, pulses_.last_arrival()); }
  // When the link last worked both ways, by the local clock. Long ago while it does not.
  [[nodiscard]] Micros last_worked() const {
    return state_ == protocol::LinkState::starting || state_ == protocol::LinkState::silent ? -kNever : worked_local_;
  }
  // A gap allows real frames two pulses' time, since a far end may have to tell of a silence. This end's own witness
  // needs only one. Never if it hears no pulses.
  [[nodiscard]] Micros must_tell_by(const MonitorSettings& settings) const {
    return pulses_.far_every_us() > 0 ? overdue_at(settings) + pulses_.far_every_us() : kNever;
  }

  // From when it would give one, by the local clock.
  [[nodiscard]] Micros overdue_at(const MonitorSettings& settings) const;

  // As if keep-alives had passed both ways, in no time, at each tick up to this one.
  void skip_to(const MonitorSettings& settings, const MonitorTime& tick);

  // As ClockOffset's, or zero unless the last keep-alive is fresh and both ends find the link in order.
  [[nodiscard]] Micros certain_lead_us(const MonitorSettings& settings, Micros now_local) const {
    const bool is_fresh = confirmed_local_ == received_local_ && now_local - received_local_ < 2 * settings.tick_us;
    return is_fresh && !inner_ ? clock_.certain_lead_us() : 0;
  }

  // From this end to a controller, by way of the other.
  [[nodiscard]] std::uint8_t distance(const MonitorSettings& settings, Micros now_local) const;

  // By how much the last keep-alive took longer than the link should.
  [[nodiscard]] Micros excess_transit_us() const { return transit_us_ - link_delay_us_; }

  [[nodiscard]] bool is_inner() const { return inner_; }
  [[nodiscard]] protocol::LinkState state() const { return state_; }
  [[nodiscard]] protocol::LinkReport report(const MonitorTime& now) const;
  void set_link_delay(Micros delay_us) { link_delay_us_ = delay_us; }

 private:
  [[nodiscard]] Micros stalls_us(const MonitorSettings& settings) const;
  // Returns whether it is newer than all before it.
  bool count_losses(std::uint16_t sequence, const MonitorSettings& settings, const MonitorTime& now);
  void count_dropouts(std::int32_t lost, const MonitorSettings& settings, const MonitorTime& now);
  // Whether the latest keep-alive has shown more delay than the link's chains can bear.
  bool is_too_slow(bool frames_lag, const MonitorSettings& settings);
  void note_lateness(Micros late_us);
  void note_lapses(const Pulses::Lapses& lapses);
  // By how much something that took so long has overstayed in the queues of a way. Zero on a link.
  [[nodiscard]] Micros held_up_us(Micros transit_us) const;
  // When the next keep-alive is overdue, by the local clock.
  [[nodiscard]] Micros keep_alive_missed_at(const MonitorSettings& settings) const;
  void note_far_deafness(Micros deaf_us, Micros arrived_local, const MonitorSettings& settings);
  void count_error(const MonitorSettings& settings, const MonitorTime& now);
  void come_up(bool has_restarted, const MonitorSettings& settings, const MonitorTime& now);
  bool enter(protocol::LinkState state, Micros since_local);
  [[nodiscard]] protocol::LinkState working_state(const MonitorTime& now) const;

  LinkIndex link_;
  NodeIndex node_;
  protocol::LinkState state_ = protocol::LinkState::starting;
  bool inner_;
  bool refusing_ = false;  // the last keep-alive was too late, or its clock was off
  std::uint8_t far_stalls_ms_ = 0;
  std::uint8_t far_distance_ = protocol::kNoWayToControllers;
  std::uint16_t sequence_ = 0;            // the latest
  std::uint16_t confirmed_sequence_ = 0;  // of the last keep-alive which showed that the link works both ways
  Micros confirmed_awake_;                // when that came
  Micros confirmed_local_;                // when it was read
  Micros heard_local_;                    // when it came, by the local clock
  Micros worked_local_;                   // the same, or earlier if the other end says so
  Micros arrived_local_;                  // of the last one, whatever it said
  Micros far_missed_local_ = kNever;      // since when the other end says that it misses this one
  Micros defect_from_ = kNever;           // these two by the local clock, for one that has ended
  Micros defect_until_ = 0;
  bool defect_goes_on_ = false;  // the last one that was taken had not ended
  Micros lateness_us_ = 0;       // the most by which keep-alives were late of late, either way, with none lost
  Micros late_local_ = -kNever;  // when the last one came that was overdue,
  Micros lost_local_ = -kNever;  // and the last that followed a loss
  Micros held_up_us_ = 0;        // of the keep-alive that came at `heard_local_`
  Pulses pulses_;
  Micros received_awake_;
  Micros received_local_;
  std::optional<protocol::KeepAlive::Echo> echo_;
  std::optional<std::uint16_t> confirmed_process_;  // the other end's discriminator, when the link last worked
  Micros link_delay_us_;
  Micros transit_us_ = 0;        // of the last keep-alive
  ClockOffset clock_;            // of the two hosts
  Micros card_lead_us_ = 0;      // of the far node's simulated clock
  double loss_ = 0;              // a moving average
  LastingDelay lasting_excess_;  // beyond `link_delay_us_`, on the way here
  LeakyBucket errors_;
  LeakyBucket outages_;
  LeakyBucket dropouts_;
  LeakyBucket slow_misses_;         // frames that `lasting_excess_` alone has made miss
  Micros dropout_local_ = -kNever;  // the last
  Micros slow_for_us_ = 0;          // every keep-alive has been slow for so long
  bool slows_chains_ = false;       // and meanwhile frames have come too late for the rest of their way
  Micros error_awake_ = -kNever;
  Micros degraded_until_ = -kNever;  // these two by the local clock
  Micros held_until_ = -kNever;
  Micros late_since_local_ = kNever;  // all keep-alives have taken longer than chains can bear since then
  Micros since_local_;                // of the state
};

}  // namespace hollowmere::agent
