#include "admission/edit.h"

#include <algorithm>

#include "analysis/proof.h"
#include "ledger/ledger.h"
#include "model/graph.h"
#include "model/protection.h"

namespace hollowmere::admission {
namespace {

// Other programs would have to be loaded, and other sizes booked.
bool still_serves(const Plant& plant, const Spec& spec, const Grant& grant) {
  if (analysis::proof_fault(plant, spec, grant)) return false;
  Grant rebound = grant;
  bind_to_chain(rebound, spec);
  return rebound.programs == grant.programs;
}

// What a chain has to survive follows from its level of protection, and from the nodes that its stages may use.
bool still_protects(const Plant& plant, const Spec& before, const Spec& spec, std::span<const Grant* const> grants) {
  if (spec.protection == Protection::none) return true;
  const auto same_nodes = [](const Stage& a, const Stage& b) { return a.needs == b.needs && a.on == b.on; };
  if (spec.protection > before.protection || spec.standby != before.standby ||
      !std::ranges::equal(spec.stages, before.stages, same_nodes)) {
    return false;
  }
  return exposure_of(plant, spec, grants).missing.size() <= exposure_of(plant, before, grants).missing.size();
}

// A graph's grant would also prove a spec with fewer ends or inputs, but goes on serving them. Counts go by a sink's
// place in the list.
bool has_same_shape(const Spec& before, const Spec& spec) {
  const auto end_of = [](const Sink& sink) { return std::pair(sink.node, sink.from); };
  if (is_line(before) != is_line(spec) || before.stages.size() != spec.stages.size() ||
      !std::ranges::equal(sources_of(before), sources_of(spec), {}, &Source::node, &Source::node) ||
      !std::ranges::equal(sinks_of(before), sinks_of(spec), {}, end_of, end_of))
    return false;
  for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
    if (inputs_of(before, stage) != inputs_of(spec, stage) ||
        inputs_needed(before, stage) != inputs_needed(spec, stage))
      return false;
  }
  return true;
}

}  // namespace

bool changes_real_sizes(const Spec& before, const Spec& spec) {
  return spec.attached &&
         (!std::ranges::equal(sources_of(before), sources_of(spec), {}, &Source::bytes, &Source::bytes) ||
          !std::ranges::equal(before.stages, spec.stages, {}, &Stage::out_bytes, &Stage::out_bytes));
}

bool plan_edit(planner::Planner& planner, const Plant& plant, const Chain& present, ledger::Put& put) {
  // Real bytes take another way through the agents, and need their programs.
  if (put.spec->attached != present.spec->attached || changes_real_sizes(*present.spec, *put.spec)) return false;
  if (!has_same_shape(*present.spec, *put.spec)) return false;
  std::vector<GrantId> ids = ledger::present_grants(present);
  const auto grant_of = [&](GrantId id) { return std::ranges::find(present.grants, id, &Holding::id)->grant; };
  std::vector<const Grant*> grants;
  for (const GrantId id : ids) {
    if (!still_serves(plant, *put.spec, *grants.emplace_back(grant_of(id).get()))) return false;
  }
  if (ids.empty() || !still_protects(plant, *present.spec, *put.spec, grants)) return false;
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
