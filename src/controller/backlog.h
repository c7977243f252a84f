#pragma once

#include <deque>
#include <memory>
#include <mutex>

#include "controller/worker.h"

namespace hollowmere::controller {

// A planner, and the updates that it has yet to follow. Any thread may work those off. The owner finds the planner the
// same whoever did, so the core stays deterministic.
class Backlog {
 public:
  explicit Backlog(planner::Planner planner) : planner_(std::move(planner)) {}

  // For the owner, who may use the planner from one `settle` until the next `add`.
  void add(std::shared_ptr<const Updates> updates, std::size_t first);
  planner::Planner& settle();

  void work_off();

 private:
  struct Part {
    std::shared_ptr<const Updates> updates;
    std::size_t first = 0;
  };

  bool follow_one();

  std::mutex planning_;
  planner::Planner planner_;
  std::mutex listing_;  // apart, so that `add` never waits for the work
  std::deque<Part> parts_;
  bool settled_ = true;  // the owner's
};

}  // namespace hollowmere::controller
