#include "admission/advisor.h"

#include <algorithm>

#include "admission/make_room.h"

namespace hollowmere::admission {
namespace {

constexpr Micros kChangeWaits = 10 * kMillisecond;
constexpr Micros kDryRunWaits = 5 * kSecond;
constexpr int kMostRunning = 2;
constexpr int kRestPerWork = 10;
constexpr Micros kBurst = 10 * kSecond;

// The ledger may have changed in between, and only the decision counts.
void add_advice(Answer& answer, const std::vector<Result>& advised) {
  for (std::size_t step = 0; step < std::min(answer.results.size(), advised.size()); ++step) {
    RefusalPtr& refusal = answer.results[step].refusal;
    if (!refusal || !advised[step].refusal || advised[step].refusal->reason != refusal->reason) continue;
    if (answer.refusal == refusal) answer.refusal = advised[step].refusal;
    refusal = advised[step].refusal;
  }
}

}  // namespace

void Advisor::begin(RequestId id, const Request& refused) {
  Ration& ration = refused.dry_run ? for_dry_runs_ : for_changes_;
  const Micros began = context_.now();
  if (ration.running >= kMostRunning || ration.paid_until > began + kBurst || cases_.contains(id)) return;
  ++ration.running;
  const auto request = std::make_shared<Request>(refused);
  request->dry_run = true;
  read_ledger(context_.ledger(), *request);
  const auto advised = std::make_shared<std::vector<Result>>();
  planning::Job job{.size = kPlansToMakeRoom, .wants_view = true};
  job.work = [request, advised](planning::Workspace& workspace) {
    planning::Grants none = plan_among_chains(workspace.planner, *workspace.view, *request, workspace.progress);
    if (!workspace.progress.abandoned) *advised = preview(*request);
    return none;
  };
  job.done = [this, id, began, advised, &ration](const planning::Hold& /*hold*/) {
    --ration.running;
    ration.paid_until = std::max(ration.paid_until, began) + kRestPerWork * (context_.now() - began);
    on_advised(id, std::move(*advised));
  };
  cases_[id] = {refused.dry_run, pool_.submit(std::move(job))};
}

void Advisor::on_advised(RequestId id, std::vector<Result> advised) {
  const auto entry = cases_.find(id);
  if (entry == cases_.end()) return;
  entry->second.job = nullptr;
  entry->second.advised = std::move(advised);
  if (entry->second.answer) close(entry);
}

void Advisor::answer(RequestId id, Answer answer) {
  const auto entry = cases_.find(id);
  if (entry == cases_.end()) return context_.answer(id, std::move(answer));
  Case& one = entry->second;
  const bool is_refused = std::ranges::any_of(answer.results, [](const Result& result) { return !!result.refusal; });
  one.answer = std::move(answer);
  one.until = context_.now() + (one.dry_run ? kDryRunWaits : kChangeWaits);
  if (!one.job || !is_refused) close(entry);
}

void Advisor::close(Iterator entry) {
  auto& [id, one] = *entry;
  add_advice(*one.answer, one.advised);
  context_.answer(id, std::move(*one.answer));
  forget(id);
}

void Advisor::forget(RequestId id) {
  const auto entry = cases_.find(id);
  if (entry == cases_.end()) return;
  if (entry->second.job) entry->second.job->abandoned = true;
  cases_.erase(entry);
}

void Advisor::expire() {
  for (auto next = cases_.begin(); next != cases_.end();) {
    if (const auto entry = next++; entry->second.until <= context_.now()) close(entry);
  }
}

Micros Advisor::next_expiry() const {
  Micros first = kNever;
  for (const auto& [id, one] : cases_) first = std::min(first, one.until);
  return first;
}

}  // namespace hollowmere::admission
