#pragma once

#include <map>

#include "controller/gossip.h"

namespace hollowmere::controller {

// The latest that each agent has said to any controller. All instants are plant time.
class Evidence {
 public:
  struct Witness {
    Report report;
    replica::Member controller = 0;
    Micros first_heard_us = 0;  // since it last started

    // An older report neither accuses nor vouches.
    [[nodiscard]] bool is_fresh(Micros now) const { return now - report.heard_us < 4 * protocol::kPulseEvery; }
  };

  // Says whether it accuses or vouches differently now. The report's indices must be the plant's.
  bool take(Report report, replica::Member controller);
  void forget_before(Micros heard_us);

  // By the first of their nodes.
  [[nodiscard]] const std::map<NodeIndex, Witness>& witnesses() const { return witnesses_; }

 private:
  std::map<NodeIndex, Witness> witnesses_;
};

// When a pulse counts as heard, given the last report on its connection. One that a stalled controller or network has
// held up is no sign that its agent lives now. A delay that grows slowly is only load, and is not held against it.
Micros date_of(const protocol::Pulse& pulse, const Report& last, Micros now);

// Whether the report speaks only of its own nodes and of their links.
bool is_own_word(const Plant& plant, const Report& report);

}  // namespace hollowmere::controller
