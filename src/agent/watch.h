#pragma once

#include <absl/container/flat_hash_set.h>
#include <array>
#include <map>

#include "agent/site.h"

namespace hollowmere::agent {

// Sends keep-alives on every link, and gathers the evidence of those that do not come.
//
// A host that is short of processor time makes its agents late, and a false alarm there only adds to its load. So each
// agent tells its neighbours how late it has been, and a link is given more time while either end is unsteady.
class Watch {
 public:
  Watch(const Settings& settings, Site& site, Counters& counters)
      : settings_(settings), site_(site), counters_(counters) {}

  // Call it at each tick.
  void note_lateness(Micros late_us, const Moment& now);
  // Plant time has stepped by so much.
  void step(Micros by_us);
  // The second longest of the recent stalls: a single one says little of the host.
  [[nodiscard]] Micros stalls_us() const { return stalls_us_[1]; }

  // For `hear`: when a datagram came that has waited so long in the socket.
  [[nodiscard]] Moment arrival(Moment now, Micros waited_us) const;
  // `foreseen_us` is a stall that may be about to come.
  void send_keep_alives(const Moment& now, Micros foreseen_us, bool has_controller);
  void hear(const Neighbour& from, const protocol::Alive& alive, const Moment& now);
  void hear(Neighbour& from, const protocol::AllAlive& alive, const Moment& now);
  // Call it at each tick, and at `next_look`. Returns whether the evidence has changed.
  bool judge(Moment now);
  // When a link becomes overdue before the next tick, by the local clock.
  [[nodiscard]] Micros next_look() const { return next_look_; }
  [[nodiscard]] protocol::LinkReports reports(const Moment& now) const;

 private:
  using Hosts = absl::flat_hash_set<const Host*>;

  void hear(Port& port, Micros far_skew_us, const Moment& now);
  void acquit(Port& port, const Moment& now);
  [[nodiscard]] Micros due_awake(const Moment& heard) const;
  [[nodiscard]] bool is_recent(const Moment& heard, const Moment& now) const;
  [[nodiscard]] bool is_overdue(const Port& port, const Moment& now) const;
  [[nodiscard]] Hosts going_deaf(const Moment& now) const;
  [[nodiscard]] bool hears_all(const Moment& now) const;
  [[nodiscard]] std::uint16_t deaf_ms(const Port& port, const Moment& now) const;
  // Whether it is enough to look at the bundles.
  [[nodiscard]] bool calm() const { return site_.faultless() && !accusing_; }

  const Settings& settings_;
  Site& site_;
  Counters& counters_;
  std::array<Micros, 2> stalls_us_{};  // the two longest, fading
  Micros flapping_until_ = -kNever;    // some link here, by the local clock
  Micros tick_local_ = 0;              // of the last
  Micros next_look_ = kNever;
  std::map<LinkIndex, Moment> content_;  // when a keep-alive on it last said so
  bool changed_ = false;
  bool accusing_ = false;  // at the last tick
};

}  // namespace hollowmere::agent
