#include "job_pool/worker.h"

#include <ranges>

#include "base/containment.h"
#include "base/overloaded.h"
#include "job_pool/mirror.h"

namespace hollowmere::job_pool {

std::optional<Finished> Worker::run(Task task) {
  if (planner_ || std::holds_alternative<task::Load>(task)) {
    std::optional<Finished> finished;
    if (!contain("planning", [&] { finished = take(task); })) return finished;
    planner_.reset();
  }
  const auto* job = std::get_if<task::Run>(&task);
  if (job == nullptr) return std::nullopt;
  using enum Finished::Ending;
  return Finished{.id = job->id, .ending = std::exchange(should_have_planner_, false) ? failed : skipped};
}

std::optional<Finished> Worker::take(Task& task) {
  std::optional<Finished> finished;
  std::visit(
      Overloaded{[&](const task::Load& view) { load(view); }, [&](const task::Updates& updates) { catch_up(*updates); },
                 [&](const task::SetPlant& next) {
                   planner_->set_plant(next.view->plant);
                   follow_health(*planner_, *next.view);
                 },
                 [&](const task::SetOpen& set) {
                   for (const auto& [part, open] : set.parts) planner_->set_open(part, open);
                   planner_->set_attached(set.programs);
                   planner_->set_closed_ways(set.closed_ways);
                 },
                 [&](const task::Run& job) { finished = run_job(job); }},
      task);
  return finished;
}

void Worker::load(const task::Load& load) {
  planner_.reset();  // first, so that two never take memory together
  foreseen_.clear();
  should_have_planner_ = load.view && !(load.progress && load.progress->abandoned);
  if (!should_have_planner_) return;
  planner_ = planner_for(*load.view);
  sees_holds_ = load.held.has_value();
  for (const GrantPtr& grant : load.held.value_or(Grants())) planner_->book(grant);
}

bool Worker::concerns_it(const Update& update) const {
  if (!sees_holds_) return update.owner != Update::hold;
  return update.owner != Update::ledger_after_hold && update.planned_by != index_;
}

// Whether the planner has had that update in advance.
bool Worker::take_foreseen(const Update& update) {
  const auto [first, end] = foreseen_.equal_range(update.grant->chain);
  const auto same = std::find_if(first, end, [&](const auto& one) {
    const auto& [grant, books] = one.second;
    return books == update.books && (grant == update.grant || *grant == *update.grant);
  });
  if (same == end) return false;
  foreseen_.erase(same);
  return true;
}

void Worker::catch_up(const std::vector<Update>& updates) {
  std::vector<const Update*> own;
  own.reserve(updates.size());
  for (const Update& update : updates) {
    if (concerns_it(update) && !take_foreseen(update)) own.push_back(&update);
  }
  follow(*planner_, own);
}

Finished Worker::run_job(const task::Run& job) {
  if (job.progress->abandoned) return {job.id};
  for (const auto& [grant, books] : foreseen_ | std::views::values | std::views::reverse)
    books ? planner_->release(*grant) : planner_->book_unchecked(grant);
  foreseen_.clear();
  std::vector<Booking> foreseen;
  Workspace workspace{*planner_, job.view, *job.progress, &foreseen};
  Finished finished{job.id, job.work(workspace)};
  for (const Booking& booking : foreseen) foreseen_.emplace(booking.grant->chain, booking);
  if (sees_holds_) return finished;
  for (const GrantPtr& grant : finished.booked) planner_->release(*grant);
  return finished;
}

}  // namespace hollowmere::job_pool
