#include "admission/advisor.h"

#include <algorithm>

#include "admission/make_room.h"

namespace hollowmere::admission {
namespace {

constexpr Micros kChangeWaits = 10 * kMillisecond;
constexpr Micros kDryRunWaits = 5 * kSecond;
// Reading so many chains takes about that long.
constexpr std::size_t kMostChainsForChanges = 10'000;
constexpr int kMostRunning = 2;
constexpr int kRestPerWork = 10;
constexpr Micros kBurst = 10 * kSecond;

}  // namespace

void Advisor::ask(const Request& refused, Then then) {
  Ration& ration = refused.dry_run ? for_dry_runs_ : for_changes_;
  const Micros began = context_.now();
  if (ration.running >= kMostRunning || ration.paid_until > began + kBurst) return then({});
  if (!refused.dry_run && context_.ledger().tables().chains.size() > kMostChainsForChanges) return then({});
  ++ration.running;
  const auto request = std::make_shared<Request>(refused);
  request->dry_run = true;
  request->plans_for_advice = context_.plans_for_advice();
  read_ledger(context_.ledger(), *request);
  const auto advised = std::make_shared<std::vector<Result>>();
  job_pool::Job job{.size = kPlansToMakeRoom, .wants_view = true};
  job.work = [request, advised](job_pool::Workspace& workspace) {
    job_pool::Grants none = plan_among_chains(workspace.planner, *workspace.view, *request, workspace.progress);
    if (!workspace.progress.abandoned) *advised = preview(*request);
    return none;
  };
  job.done = [this, number = next_case_, began, advised, &ration](const job_pool::Hold& /*hold*/) {
    --ration.running;
    ration.paid_until = std::max(ration.paid_until, began) + kRestPerWork * (context_.now() - began);
    close(number, *advised);
  };
  cases_[next_case_++] = {pool_.submit(std::move(job)), std::move(then),
                          began + (refused.dry_run ? kDryRunWaits : kChangeWaits)};
}

void Advisor::close(std::uint64_t number, const std::vector<Result>& advised) {
  const auto closed = cases_.extract(number);
  if (closed.empty()) return;
  closed.mapped().job->abandoned = true;
  closed.mapped().then(advised);
}

void Advisor::expire() {
  for (auto next = cases_.begin(); next != cases_.end();) {
    if (const auto entry = next++; entry->second.until <= context_.now()) close(entry->first, {});
  }
}

Micros Advisor::next_expiry() const {
  Micros first = kNever;
  for (const auto& [number, one] : cases_) first = std::min(first, one.until);
  return first;
}

RefusalPtr with_advice(const RefusalPtr& refusal, const Result& advised) {
  return refusal && advised.refusal && advised.refusal->reason == refusal->reason ? advised.refusal : refusal;
}

}  // namespace hollowmere::admission
