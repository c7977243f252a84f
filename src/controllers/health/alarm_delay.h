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
  // What it has learned, which outlives a restart.
  struct Memory {
    Micros extra_us = 0;  // beyond the agents' own patience, when it was last raised
    Micros raised_us = 0;
  };

  explicit AlarmDelay(const Memory& memory) : memory_(memory) {}
  [[nodiscard]] const Memory& memory() const { return memory_; }

  // The controllers are back in a running plant. Its hosts will be busy, and a report may be read long before the word
  // that ends it.
  void expect_stalls(PlantTime now) { unsettled_at_ = now; }
  // A silence that was reported has ended after this long.
  void learn(Duration silence, PlantTime now);
  // How old a silence must be at present.
  [[nodiscard]] Duration at(PlantTime now) const;
  // Takes new suspicions out of the set unless one is old enough, and then returns when one will be. The caller
  // keeps `passed_at`, which is when a suspicion last passed.
  std::optional<PlantTime> hold_back(ledger::SetHealth& set, const SharedVector<Health>& present, PlantTime now,
                                     PlantTime& passed_at) const;

 private:
  [[nodiscard]] bool is_unsettled(PlantTime now) const;
  [[nodiscard]] Duration since_raised(PlantTime now) const;
  [[nodiscard]] Duration extra_at(PlantTime now) const;

  Memory memory_;
  PlantTime unsettled_at_ = plant_time(-kNever);
};

}  // namespace hollowmere::health
