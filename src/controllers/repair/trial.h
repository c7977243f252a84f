#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "base/containment.h"
#include "job_pool/job.h"

namespace hollowmere::repair {

// Changes to a planner's bookings that are undone when the trial ends.
class Trial {
 public:
  explicit Trial(planner::Planner& planner) : planner_(planner) {}
  Trial(const Trial&) = delete;
  Trial& operator=(const Trial&) = delete;
  ~Trial() {
    clean_up([this] { undo_to(0); });
  }

  [[nodiscard]] planner::Planner& planner() { return planner_; }

  // Books even past the capacity, and says whether the grant fitted.
  bool book(const GrantPtr& grant) {
    undos_.push_back({grant, true});
    return planner_.book(grant);
  }
  void book_unchecked(const GrantPtr& grant) {
    undos_.push_back({grant, true});
    planner_.book_unchecked(grant);
  }
  void release(const GrantPtr& grant) {
    undos_.push_back({grant, false});
    planner_.release(*grant);
  }
  // Whether booked grants fit beside all that has been booked since.
  bool still_fit(std::span<const GrantPtr> grants) {
    return std::ranges::all_of(grants, [this](const GrantPtr& grant) {
      planner_.release(*grant);
      return planner_.book(grant);
    });
  }

  [[nodiscard]] std::size_t mark() const { return undos_.size(); }
  [[nodiscard]] std::span<const job_pool::Booking> since(std::size_t mark) const {
    return std::span(undos_).subspan(mark);
  }
  // Ends the trial with its changes left in the planner, and gives them.
  [[nodiscard]] std::vector<job_pool::Booking> keep() { return std::exchange(undos_, {}); }
  void undo_to(std::size_t mark) {
    for (; undos_.size() > mark; undos_.pop_back()) {
      const auto& [grant, booked] = undos_.back();
      booked ? planner_.release(*grant) : planner_.book_unchecked(grant);
    }
  }

 private:
  planner::Planner& planner_;
  std::vector<job_pool::Booking> undos_;
};

}  // namespace hollowmere::repair
