#include "controller/picture.h"

#include "base/check.h"

namespace hollowmere::controller {

void Picture::reset(const ledger::View& view) {
  own_ = std::make_shared<Backlog>(planner_for(*view));
  updates_.clear();
  followed_ = 0;
  for (std::uint32_t worker = 0; worker < tasks_.size(); ++worker) give(worker, Reset{view});
  ++era_;
}

void Picture::follow(const std::vector<ledger::Change>& changes, std::vector<GrantPtr> held) {
  // Grants are usually taken as they were proposed, and in that order. Then there is nothing to do.
  auto next = held.begin();
  for (const auto& [before, after] : changes) {
    for_each_only_in(before, after, [&](const Holding& holding) { release(holding.grant); });
    for_each_only_in(after, before, [&](const Holding& holding) {
      if (next != held.end() && (*next == holding.grant || **next == *holding.grant)) {
        ++next;
      } else {
        book(holding.grant);
      }
    });
  }
  std::for_each(next, held.end(), [&](const GrantPtr& grant) { release(grant); });
}

void Picture::prefetch(std::span<const Grant* const> grants) {
  prefetch_hops(grants);
  planner().prefetch(grants);
}

planner::Planner& Picture::planner() {
  since_use_ = 0;
  return catch_up();
}

bool Picture::is_unused() const {
  constexpr std::size_t kLongUnused = 256;
  return !tasks_.empty() && since_use_ >= kLongUnused;
}

planner::Planner& Picture::catch_up() {
  planner::Planner& planner = own_->settle();
  controller::follow(planner, std::span(updates_).subspan(std::exchange(followed_, updates_.size())));
  return planner;
}

void Picture::share(const std::vector<GrantPtr>& booked) {
  CHECK(followed_ == updates_.size());
  for (const GrantPtr& grant : booked) book(grant);
  followed_ = updates_.size();
}

std::vector<GrantPtr> Picture::plan(Job& job) {
  std::vector<GrantPtr> booked = plan_job(planner(), job);
  share(booked);
  return booked;
}

void Picture::give(std::uint32_t worker, Task task) {
  // Bookings add up in any order, so only the other tasks need the updates before them.
  if (!std::holds_alternative<Release>(task)) hand_out_updates();
  tasks_[worker].push_back(std::move(task));
}

std::vector<std::vector<Task>> Picture::take_tasks(std::vector<ledger::Chore>& chores) {
  // With no job waiting, a worker is woken only once it is worth the wake-up.
  constexpr std::size_t kWorthWaking = 256;
  if (updates_.size() >= kWorthWaking) hand_out_updates();
  if (own_ && !is_unused()) catch_up();
  if (std::exchange(wants_chore_, false)) chores.emplace_back([own = own_] { own->work_off(); });
  return std::exchange(tasks_, std::vector<std::vector<Task>>(tasks_.size()));
}

void Picture::hand_out_updates() {
  if (updates_.empty()) return;
  const bool unused = is_unused();
  if (!unused) catch_up();
  since_use_ += updates_.size();
  const auto shared = std::make_shared<const Updates>(std::exchange(updates_, {}));
  updates_.reserve(shared->size());
  if (unused) own_->add(shared, followed_);
  wants_chore_ |= unused;
  followed_ = 0;
  for (std::vector<Task>& tasks : tasks_) tasks.emplace_back(shared);
}

}  // namespace hollowmere::controller
