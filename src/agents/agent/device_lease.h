#pragma once

// An agent serves its cameras and PLCs only while it is sure that nobody has taken its place: neither a spare agent for
// its nodes, nor another host of a device. The controllers allow either only when nobody has heard this agent for
// timers::kFailAfter. So it holds a lease, which runs out a little sooner than that.
//
// A controller's answer renews the lease. So that chains go on without controllers, an agent also extends it by itself
// while it runs. A host of devices must hear a neighbour for that, if it has any: it can reach its devices when it is
// cut off from all other agents, and so can its successor. A lease that has run out, as in a stall, is not extended.

#include <algorithm>
#include <optional>

#include "model/timers.h"

namespace hollowmere::agent {

// All times are by the agent's own clock.
class DeviceLease {
 public:
  static constexpr Micros kLasts = micros(timers::kLongStall);

  // The controller that feeds this agent has answered a question of that time.
  void renew(Micros asked_local) { until_local_ = std::max(until_local_, asked_local + kLasts); }

  // Call it at each tick, with the last time at which a link to another agent worked both ways, if it has such links.
  void extend(Micros now_local, std::optional<Micros> heard_local, bool hosts_devices) {
    const bool holds = now_local < until_local_;
    if (holds && !(hosts_devices && heard_local)) return renew(now_local);
    // A neighbour takes only the keep-alives of a node's present agent, but knows nothing of a device's hosts.
    if (heard_local && (holds || !hosts_devices)) renew(*heard_local);
  }

  // The host's clock has skipped so much time. If that turns out to have been a jump, the lease has lost none of it.
  void note_gap(Micros gap_us) { after_jump_local_ = until_local_ + gap_us; }
  void take_back_jump() { until_local_ = std::max(until_local_, after_jump_local_); }

  // In steps, since each new value wakes the carrier.
  [[nodiscard]] Micros until_local() const { return until_local_ - until_local_ % kStep; }

 private:
  static constexpr Micros kStep = 50 * kMillisecond;

  Micros until_local_ = -kNever;
  Micros after_jump_local_ = -kNever;
};

}  // namespace hollowmere::agent
