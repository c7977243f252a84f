#pragma once

#include <vector>

#include "planner/planner.h"

namespace hollowmere::repair {

// Changes to a planner's bookings that are undone when the trial ends.
class Trial {
 public:
  explicit Trial(planner::Planner& planner) : planner_(planner) {}
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() { undo_to(0); }

  [[nodiscard]] planner::Planner& planner() { return planner_; }

  // Books even past the capacity, and says whether the grant fitted.
  bool book(const GrantPtr& grant) {
    steps_.push_back({grant, true});
    return planner_.book(grant);
  }
  void release(const GrantPtr& grant) {
    steps_.push_back({grant, false});
    planner_.release(*grant);
  }

  [[nodiscard]] std::size_t mark() const { return steps_.size(); }
  void undo_to(std::size_t mark) {
    for (; steps_.size() > mark; steps_.pop_back()) {
      const auto& [grant, booked] = steps_.back();
      booked ? planner_.release(*grant) : void(planner_.book(grant));
    }
  }

 private:
  struct Step {
    GrantPtr grant;
    bool booked = false;
  };

  planner::Planner& planner_;
  std::vector<Step> steps_;
};

}  // namespace hollowmere::repair
