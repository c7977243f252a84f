#include "controller/backlog.h"

namespace hollowmere::controller {

void Backlog::add(std::shared_ptr<const Updates> updates, std::size_t first) {
  // Reached only if the other thread has stalled.
  constexpr std::size_t kMostParts = 1'024;
  settled_ = false;
  std::unique_lock lock(listing_);
  parts_.push_back({std::move(updates), first});
  if (parts_.size() < kMostParts) return;
  lock.unlock();
  settle();
}

planner::Planner& Backlog::settle() {
  if (!std::exchange(settled_, true)) work_off();
  return planner_;
}

void Backlog::work_off() {
  const std::lock_guard lock(planning_);
  while (follow_one()) {
  }
}

bool Backlog::follow_one() {
  std::unique_lock lock(listing_);
  if (parts_.empty()) return false;
  const Part part = std::move(parts_.front());
  parts_.pop_front();
  lock.unlock();
  follow(planner_, std::span(*part.updates).subspan(part.first));
  return true;
}

}  // namespace hollowmere::controller
