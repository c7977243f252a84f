#pragma once

#include <memory>
#include <vector>

#include "planning/mirror.h"

namespace hollowmere::controller {

// The planner of the repairs that are planned on the controller's thread.
class Picture {
 public:
  void reset(const ledger::View& view) { planner_ = std::make_shared<planner::Planner>(planning::planner_for(*view)); }
  [[nodiscard]] planner::Planner& planner() { return *planner_; }
  [[nodiscard]] const std::shared_ptr<planner::Planner>& present() const { return planner_; }
  void share(const std::vector<GrantPtr>& /*booked*/) {}

 private:
  std::shared_ptr<planner::Planner> planner_;
};

// Calls `visit` for each grant of `chain` that `other` lacks. Either may be null.
template <class Visit>
void for_each_only_in(const ChainPtr& chain, const ChainPtr& other, Visit visit) {
  if (!chain) return;
  for (const Holding& holding : chain->grants) {
    if (!other || std::ranges::find(other->grants, holding.id, &Holding::id) == other->grants.end()) visit(holding);
  }
}

}  // namespace hollowmere::controller
