#include "admission/plan_request.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <random>

#include "admission/edit.h"

namespace hollowmere::admission {
namespace {

// One request's changes to a planner's bookings.
class Attempt {
 public:
  Attempt(planner::Planner& planner, const Request& request)
      : planner_(planner),
        request_(request),
        reusable_(request.reusable),
        options_{.shares = request.shares, .share = request.share} {}

  // Reusing a grant stops its chain without draining, so that is tried last.
  bool place(ledger::Put& put, const ChainPtr& present) {
    if (present && plan_edit(planner_, *request_.plant, *present, put)) return book(put.grants);
    if (!put.grants.empty() && (book(put.grants) || (reuse() && book(put.grants)))) return true;
    options_.near = put.grants.empty() ? nullptr : put.grants.front();
    if (request_.scatter) options_.release_us = random_phase(*put.spec);
    options_.explain = reusing_ || reusable_.empty();
    put.grants.clear();
    planner::Plan plan = planner_.plan(*put.spec, options_);
    if (std::holds_alternative<Refusal>(plan) && reuse()) plan = planner_.plan(*put.spec);
    if (Refusal* refusal = std::get_if<Refusal>(&plan)) {
      put.refusal = std::make_shared<const Refusal>(std::move(*refusal));
      return false;
    }
    put.grants = std::move(std::get<std::vector<GrantPtr>>(plan));
    for (const GrantPtr& grant : put.grants) planner_.book(booked_.emplace_back(grant));
    return true;
  }

  std::vector<GrantPtr> finish(bool keep) {
    if (!keep) unbook(0);
    for (std::size_t index = 0; reusing_ && index < reusable_.size(); ++index) planner_.book(reusable_[index]);
    return std::move(booked_);
  }

 private:
  [[nodiscard]] std::int32_t random_phase(const Spec& spec) const {
    std::mt19937_64 random(*request_.scatter + booked_.size());
    const std::int32_t slot_us = request_.plant->timing().slot_us;
    return static_cast<std::int32_t>(random() % (spec.period_us / slot_us)) * slot_us;
  }

  bool book(const std::vector<GrantPtr>& grants) {
    bool fits = true;
    for (const GrantPtr& grant : grants) fits &= planner_.book(booked_.emplace_back(grant));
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
  const Request& request_;
  const std::vector<GrantPtr>& reusable_;
  planner::PlanOptions options_;
  std::vector<GrantPtr> booked_;
  bool reusing_ = false;
};

}  // namespace

void read_ledger(const ledger::Ledger& ledger, Request& request) {
  const ledger::Tables& tables = ledger.tables();
  ledger::Decide& decide = request.decide;
  const auto is_open = [&](const GrantPtr& grant) {
    return decide.plant_version == tables.plant_version && tables.takes_grant(*grant);
  };
  request.present.clear();
  request.mismatches.clear();
  absl::flat_hash_set<std::string_view> retired;
  for (ledger::Step& step : decide.steps) {
    request.present.push_back(retired.contains(ledger::id_of(step)) ? nullptr : ledger.find(ledger::id_of(step)));
    if (request.dry_run) request.mismatches.push_back(ledger.mismatch(step));
    ledger::Put* put = std::get_if<ledger::Put>(&step);
    if (put == nullptr && decide.changeover) retired.insert(ledger::id_of(step));
    if (put == nullptr) continue;
    put->refusal.reset();
    if (!std::exchange(put->keeps, {}).empty() || !std::ranges::all_of(put->grants, is_open)) put->grants.clear();
  }
  decide.plant_version = tables.plant_version;
  request.plant = tables.plant;
  request.unchanged = ledger.unchanged(decide);
  request.reusable = ledger.reusable(decide);
}

std::vector<GrantPtr> plan_request(planner::Planner& planner, Request& request, planning::Progress& progress) {
  std::vector<ledger::Step>& steps = request.decide.steps;
  progress.total = steps.size();
  Attempt attempt(planner, request);
  bool placed = true;
  for (std::size_t index = 0; index < steps.size() && (placed || request.dry_run); progress.done = ++index) {
    if (progress.abandoned) return attempt.finish(false);
    ledger::Put* put = std::get_if<ledger::Put>(&steps[index]);
    if (put != nullptr && !request.unchanged[index]) placed &= attempt.place(*put, request.present[index]);
  }
  return attempt.finish(placed && !request.dry_run);
}

std::vector<GrantPtr> grants_of(const ledger::Decide& decide) {
  std::vector<GrantPtr> grants;
  for (const ledger::Step& step : decide.steps) {
    if (const auto* put = std::get_if<ledger::Put>(&step))
      grants.insert(grants.end(), put->grants.begin(), put->grants.end());
  }
  return grants;
}

std::vector<Result> preview(const Request& request) {
  std::vector<Result> results;
  for (std::size_t index = 0; index < request.decide.steps.size(); ++index) {
    const auto* put = std::get_if<ledger::Put>(&request.decide.steps[index]);
    Result& result = results.emplace_back(Result{.refusal = request.mismatches[index]});
    if (!result.refusal && put != nullptr && put->refusal) result.refusal = *put->refusal;
    if (result.refusal) continue;
    const ChainPtr& present = request.present[index];
    if (present && (put != nullptr ? request.unchanged[index] : present->state == State::retired)) {
      result.status = present;
    } else if (put == nullptr) {
      result.status = std::make_shared<const Chain>(Chain{present->spec, State::retired});
    } else {
      Chain planned{put->spec};
      for (const GrantId id : put->keeps) {
        planned.state = present->state;
        planned.grants.push_back(*std::ranges::find(present->grants, id, &Holding::id));
        planned.grants.back().spec = put->spec;
        planned.grants.back().generation = planned.generation;
      }
      for (const GrantPtr& grant : put->grants) planned.grants.push_back({.spec = put->spec, .grant = grant});
      result.status = std::make_shared<const Chain>(std::move(planned));
    }
  }
  return results;
}

}  // namespace hollowmere::admission
