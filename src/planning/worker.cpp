#include "planning/worker.h"

#include "base/overloaded.h"
#include "planning/mirror.h"

namespace hollowmere::planning {

std::optional<Finished> Worker::run(Task task) {
  std::optional<Finished> finished;
  std::visit(Overloaded{[&](const task::Load& view) { load(view); },
                        [&](const task::Updates& updates) {
                          for (const Update& update : *updates) {
                            if (concerns_it(update)) follow(*planner_, update);
                          }
                        },
                        [&](const task::SetOpen& set) {
                          for (const auto& [part, open] : set.parts) planner_->set_open(part, open);
                        },
                        [&](const task::Run& job) { finished = run_job(job); }},
             task);
  return finished;
}

void Worker::load(const task::Load& load) {
  planner_.reset();  // first, so that two never take memory together
  if (!load.view) return;
  planner_ = planner_for(*load.view);
  sees_holds_ = load.held.has_value();
  for (const GrantPtr& grant : load.held.value_or(Grants())) follow(*planner_, {grant, true});
}

bool Worker::concerns_it(const Update& update) const {
  if (!sees_holds_) return update.owner != Update::hold;
  return update.owner != Update::ledger_after_hold && update.planned_by != index_;
}

Finished Worker::run_job(const task::Run& job) {
  if (job.progress->abandoned) return {job.id};
  Workspace workspace{*planner_, job.view, *job.progress};
  Finished finished{job.id, job.work(workspace)};
  if (sees_holds_) return finished;
  for (const GrantPtr& grant : finished.booked) follow(*planner_, {grant, false});
  return finished;
}

}  // namespace hollowmere::planning
