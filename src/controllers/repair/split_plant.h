#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "ledger/failures/need.h"
#include "planner/planner.h"
#include "repair/wiring.h"

namespace hollowmere::repair {

// The planner places a graph branch by branch. Where a failure has split the plant, an early branch can so put a stage
// on an island that a later one cannot reach. This works out the islands that would do, and has the planner try those.
class SplitPlant {
 public:
  // Replaces the plan for a graph's need, if it finds one that lacks fewer ends. Several threads may call it at once.
  // The plant's health is taken from the first call.
  void improve(const ledger::Tables& tables, planner::Planner& planner, const ledger::Need& need,
               planner::PlanOptions options, planner::Plan& plan);

 private:
  std::once_flag surveyed_;
  std::vector<PartIndex> closed_;
  PlantPtr plant_;
  std::optional<Wiring> wiring_;
};

}  // namespace hollowmere::repair
