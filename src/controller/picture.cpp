#include "controller/picture.h"

#include "base/check.h"

namespace hollowmere::controller {

void Picture::reset(const ledger::View& view) {
  planner_ = planner_for(*view);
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
  catch_up();
  return *planner_;
}

void Picture::catch_up() {
  controller::follow(*planner_, std::span(updates_).subspan(std::exchange(followed_, updates_.size())));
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

std::vector<std::vector<Task>> Picture::take_tasks() {
  // With no job waiting, a worker is woken only once it is worth the wake-up.
  constexpr std::size_t kWorthWaking = 256;
  if (updates_.size() >= kWorthWaking) hand_out_updates();
  if (planner_) catch_up();
  return std::exchange(tasks_, std::vector<std::vector<Task>>(tasks_.size()));
}

void Picture::hand_out_updates() {
  if (updates_.empty()) return;
  catch_up();
  followed_ = 0;
  const auto shared = std::make_shared<const Updates>(std::exchange(updates_, {}));
  for (std::vector<Task>& tasks : tasks_) tasks.emplace_back(shared);
}

}  // namespace hollowmere::controller
