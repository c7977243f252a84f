#pragma once

#include <memory>
#include <vector>

#include "controller/backlog.h"

namespace hollowmere::controller {

// What this controller's planners take to be booked: the ledger, and the proposals that are on their way into it.
// The controller's own planner catches up before it is used, since changes are cheaper in bulk. Workers get each change
// as a task, and run a little behind. While the workers do all the planning, chores keep the own planner up to date.
class Picture {
 public:
  explicit Picture(std::uint32_t workers) : tasks_(workers) {}

  void reset(const ledger::View& view);
  // Counts the resets. A job from before one is worthless.
  [[nodiscard]] std::uint64_t era() const { return era_; }

  void book(const GrantPtr& grant) { updates_.emplace_back(Book{grant}); }
  void release(const GrantPtr& grant) { updates_.emplace_back(Release{grant}); }
  void set_open(PartIndex part, bool open) { updates_.emplace_back(SetOpen{part, open}); }
  // Takes in what the ledger did with a command whose grants were `held` for it.
  void follow(const std::vector<ledger::Change>& changes, std::vector<GrantPtr> held);

  // Before their grants are booked.
  void prefetch(std::span<const Grant* const> grants);

  // Whoever leaves grants booked in it tells `share` of them.
  [[nodiscard]] planner::Planner& planner();
  void share(const std::vector<GrantPtr>& booked);
  // plan_job on the controller's own planner.
  std::vector<GrantPtr> plan(Job& job);

  void give(std::uint32_t worker, Task task);
  // Adds its own chore, if it has one.
  std::vector<std::vector<Task>> take_tasks(std::vector<ledger::Chore>& chores);

 private:
  [[nodiscard]] bool is_unused() const;
  planner::Planner& catch_up();
  void hand_out_updates();

  std::shared_ptr<Backlog> own_;
  std::size_t since_use_ = 0;  // updates
  bool wants_chore_ = false;
  std::vector<std::vector<Task>> tasks_;
  Updates updates_;           // not yet among the tasks
  std::size_t followed_ = 0;  // by its own planner
  std::uint64_t era_ = 0;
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
