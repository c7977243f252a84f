#include "controller/worker.h"

#include "base/overloaded.h"
#include "ledger/prefetch.h"

namespace hollowmere::controller {
namespace {

// One job's changes to a planner's picture.
class Attempt {
 public:
  Attempt(planner::Planner& planner, const Job& job)
      : planner_(planner), reusable_(job.reusable), wishes_{.shares = job.shares, .share = job.share} {}

  // Reusing a grant stops its chain without draining, so that is tried last.
  bool place(ledger::Put& put) {
    put.refusal.reset();
    if (!put.grants.empty() && (book(put.grants) || (reuse() && book(put.grants)))) return true;
    wishes_.near = put.grants.empty() ? nullptr : put.grants.front();
    wishes_.explain = reusing_ || reusable_.empty();
    put.grants.clear();
    planner::Plan plan = planner_.plan(*put.spec, wishes_);
    if (std::holds_alternative<Refusal>(plan) && reuse()) plan = planner_.plan(*put.spec);
    if (Refusal* refusal = std::get_if<Refusal>(&plan)) {
      put.refusal = std::make_shared<const Refusal>(std::move(*refusal));
      return false;
    }
    put.grants = std::move(std::get<std::vector<GrantPtr>>(plan));
    for (const GrantPtr& grant : put.grants) planner_.book(*booked_.emplace_back(grant));
    return true;
  }

  std::vector<GrantPtr> finish(bool keep) {
    if (!keep) unbook(0);
    for (std::size_t index = 0; reusing_ && index < reusable_.size(); ++index) planner_.book(*reusable_[index]);
    return std::move(booked_);
  }

 private:
  bool book(const std::vector<GrantPtr>& grants) {
    bool fits = true;
    for (const GrantPtr& grant : grants) fits &= planner_.book(*booked_.emplace_back(grant));
    if (!fits) unbook(booked_.size() - grants.size());
    return fits;
  }

  void unbook(std::size_t keep) {
    for (; booked_.size() > keep; booked_.pop_back()) planner_.release(*booked_.back());
  }

  // False if that would free nothing more.
  bool reuse() {
    if (reusing_ || reusable_.empty()) return false;
    for (const GrantPtr& grant : reusable_) planner_.release(*grant);
    return reusing_ = true;
  }

  planner::Planner& planner_;
  const std::vector<GrantPtr>& reusable_;
  planner::PlanOptions wishes_;
  std::vector<GrantPtr> booked_;
  bool reusing_ = false;
};

}  // namespace

Job job_for(const ledger::Ledger& ledger, ledger::Decide decide) {
  const ledger::Tables& tables = ledger.tables();
  for (ledger::Step& step : decide.steps) {
    ledger::Put* put = std::get_if<ledger::Put>(&step);
    if (put == nullptr) continue;
    const bool open = std::ranges::all_of(put->grants, [&](const GrantPtr& grant) {
      return decide.plant_version == tables.plant_version && tables.takes_grant(*grant);
    });
    if (!open) put->grants.clear();
  }
  decide.plant_version = tables.plant_version;
  if (decide.basis) decide.basis = tables.openings;
  Job job{.reusable = ledger.reusable(decide), .unchanged = ledger.unchanged(decide)};
  job.decide = std::move(decide);
  return job;
}

std::vector<GrantPtr> plan_job(planner::Planner& planner, Job& job) {
  Attempt attempt(planner, job);
  bool placed = true;
  for (std::size_t index = 0; index < job.decide.steps.size() && (placed || job.dry_run); ++index) {
    ledger::Put* put = std::get_if<ledger::Put>(&job.decide.steps[index]);
    if (put != nullptr && !job.unchanged[index]) placed &= attempt.place(*put);
  }
  return attempt.finish(placed && !job.dry_run);
}

std::vector<Job> Worker::run(std::vector<Task> tasks) {
  std::vector<Job> done;
  for (Task& task : tasks) {
    std::visit(Overloaded{[&](const Reset& reset) { planner_ = planner_for(*reset.view); },
                          [&](const std::shared_ptr<const Updates>& updates) { follow(*planner_, *updates); },
                          [&](const Release& release) { planner_->release(*release.grant); },
                          [&](Job& job) {
                            job.booked = plan_job(*planner_, job);
                            done.push_back(std::move(job));
                          }},
               task);
  }
  return done;
}

void follow(planner::Planner& planner, std::span<const Update> updates) {
  in_waves(updates, [&](std::span<const Update> wave) {
    ledger::Wave::List<const Grant*> grants;
    for (const Update& update : wave) {
      std::visit(Overloaded{[](const SetOpen&) {}, [&](const auto& change) { grants.push_back(change.grant.get()); }},
                 update);
    }
    prefetch_hops(grants);
    planner.prefetch(grants);
    for (const Update& update : wave) {
      std::visit(Overloaded{[&](const Book& book) { planner.book(*book.grant); },
                            [&](const Release& release) { planner.release(*release.grant); },
                            [&](const SetOpen& set) { planner.set_open(set.part, set.open); }},
                 update);
    }
  });
}

planner::Planner planner_for(const ledger::Tables& tables, planner::Strategy strategy) {
  planner::Planner planner(tables.plant, strategy);
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    for (const Holding& holding : chain->grants) planner.book(*holding.grant);
  });
  for (PartIndex part = 0; part < tables.health.size(); ++part) {
    if (!tables.health[part].takes_grants()) planner.set_open(part, false);
  }
  return planner;
}

}  // namespace hollowmere::controller
