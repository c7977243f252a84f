#pragma once

#include <optional>

#include "base/clocks.h"
#include "ledger/command.h"
#include "ledger/tables.h"

namespace hollowmere::health {

// How old a silence must be before the leader acts on it.
//
// A network that now and then holds datagrams up does so without warning, and too seldom on any one link for its ends
// to learn from. The controllers see the whole plant. Each false alarm adds a step to the delay and time takes it away
// again, so it settles where there is one in timers::kAlarmStepFades. A plant that has none loses no time.
class AlarmDelay {
 public:
  // A silence that was reported has ended after this long.
  void learn(Duration silence, PlantTime now);
  // Takes new suspicions out of the set unless one is old enough, and then returns when one will be.
  std::optional<PlantTime> hold_back(ledger::SetHealth& set, const SharedVector<Health>& present, PlantTime now);

 private:
  [[nodiscard]] Duration extra_at(PlantTime now) const;

  Duration extra_{};  // beyond the agents' own patience, when it was last raised
  PlantTime raised_at_ = plant_time(-kNever);
  PlantTime ruled_at_ = plant_time(-kNever);  // when a suspicion last passed
};

}  // namespace hollowmere::health
