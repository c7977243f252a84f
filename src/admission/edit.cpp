#include "admission/edit.h"

#include <algorithm>

#include "analysis/proof.h"
#include "ledger/ledger.h"

namespace hollowmere::admission {
namespace {

// Other programs would have to be loaded, and other sizes booked.
bool still_serves(const Plant& plant, const Spec& spec, const Grant& grant) {
  if (analysis::proof_fault(plant, spec, grant)) return false;
  Grant rebound = grant;
  bind_to_chain(rebound, spec);
  return rebound.programs == grant.programs;
}

}  // namespace

bool plan_edit(planner::Planner& planner, const Plant& plant, const Chain& present, ledger::Put& put) {
  std::vector<GrantId> ids = ledger::present_grants(present);
  const auto grant_of = [&](GrantId id) { return std::ranges::find(present.grants, id, &Holding::id)->grant; };
  const auto serves = [&](GrantId id) { return still_serves(plant, *put.spec, *grant_of(id)); };
  if (ids.empty() || !std::ranges::all_of(ids, serves)) return false;
  std::vector<GrantPtr> standby;
  if (put.spec->standby && !present.spec->standby) {
    planner::Plan plan = planner.plan(*put.spec, {.twin = grant_of(ids.front()), .explain = false});
    if (std::holds_alternative<Refusal>(plan)) return false;
    standby = std::get<std::vector<GrantPtr>>(std::move(plan));
  }
  put.keeps = std::move(ids);
  put.grants = std::move(standby);
  return true;
}

}  // namespace hollowmere::admission
