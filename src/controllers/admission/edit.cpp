#include "admission/edit.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "analysis/service.h"
#include "ledger/failures/ways_around.h"
#include "ledger/ledger.h"
#include "model/graph.h"
#include "model/protection.h"
#include "model/routed_way.h"

namespace hollowmere::admission {
namespace {

// Other programs would have to be loaded, and other sizes booked.
bool still_serves(const Plant& plant, const Spec& spec, const Grant& grant) {
  if (analysis::grant_fault(plant, spec, grant) || unrouted_stretch(plant, spec, grant)) return false;
  Grant rebound = grant;
  bind_to_chain(rebound, spec);
  return rebound.programs == grant.programs;
}

bool may_use_same_nodes(const Spec& before, const Spec& spec) {
  const auto same_nodes = [](const Stage& a, const Stage& b) { return a.needs == b.needs && a.on == b.on; };
  return std::ranges::equal(spec.stages, before.stages, same_nodes);
}

// What a chain has to survive follows from its level of protection, and from the nodes that its stages may use.
bool has_same_ways(const Spec& before, const Spec& spec) {
  return spec.protection == Protection::none || (includes(before.protection, spec.protection) &&
                                                 spec.standby == before.standby && may_use_same_nodes(before, spec));
}

// The first grant may be in its standby's way, and only a move plans the two together.
bool has_close_standby(const Plant& plant, const Spec& spec, std::span<const GrantPtr> family) {
  ledger::Ways ways(plant);
  return std::ranges::any_of(family.subspan(1), [&](const GrantPtr& grant) {
    return !grant->is_fallback() && ways.are_too_close(spec, *grant, *family.front());
  });
}

// Whatever would serve the old spec serves this one. The two have the same shape.
bool asks_no_more(const Spec& before, const Spec& spec) {
  const auto is_no_harder = [](const Stage& old, Stage stage) {
    if (stage.wcet_us > old.wcet_us || stage.out_bytes > old.out_bytes) return false;
    std::tie(stage.wcet_us, stage.out_bytes, stage.startup_us) = std::tie(old.wcet_us, old.out_bytes, old.startup_us);
    std::tie(stage.name, stage.from) = std::tie(old.name, old.from);
    return stage == old;
  };
  return std::ranges::equal(before.stages, spec.stages, is_no_harder) &&
         std::ranges::equal(sources_of(before), sources_of(spec), std::greater_equal(), &Source::bytes,
                            &Source::bytes) &&
         std::ranges::equal(sinks_of(before), sinks_of(spec), std::less_equal(), &Sink::deadline_us,
                            &Sink::deadline_us) &&
         spec.max_miss >= before.max_miss && includes(before.protection, spec.protection) &&
         (before.standby || !spec.standby) &&
         spec.survival_us.value_or(INT32_MAX) >= before.survival_us.value_or(INT32_MAX);
}

// The best grant and its twins. Any others are on their way out.
std::vector<GrantPtr> family_of(const std::vector<const Holding*>& holdings) {
  const Holding& best = *holdings.front();
  std::vector<GrantId> ids;
  std::vector<GrantPtr> family;
  for (const Holding* holding : holdings) {
    if (holding != &best && holding->id != best.twin && std::ranges::count(ids, holding->twin) == 0) continue;
    ids.push_back(holding->id);
    family.push_back(holding->grant);
  }
  return family;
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
    // A program finds its inputs by their names, so another name needs a trial.
    const auto is_renamed = [&](Message input) {
      return !is_from_source(input) && before.stages[stage_of(input)].name != spec.stages[stage_of(input)].name;
    };
    if (spec.attached && std::ranges::any_of(inputs_of(spec, stage), is_renamed)) return false;
  }
  return true;
}

}  // namespace

bool changes_real_work(const Spec& before, const Spec& spec) {
  const auto work = [](const Stage& stage) {
    return std::tie(stage.out_bytes, stage.wcet_us, stage.wcet_us_on, stage.batch_us, stage.state_bytes);
  };
  return spec.attached &&
         (!have_same_params(before, spec) || bool(before.trigger) != bool(spec.trigger) ||
          !std::ranges::equal(sources_of(before), sources_of(spec), {}, &Source::bytes, &Source::bytes) ||
          !std::ranges::equal(before.stages, spec.stages, {}, work, work));
}

bool needs_a_new_pair(const Plant& plant, const Spec& spec, const Chain* present, std::span<const GrantPtr> copies) {
  if (!spec.standby || copies.empty()) return false;
  if (present == nullptr || present->over()) return has_close_standby(plant, spec, copies);
  // Not every way around can be taken at once, and its own pair has been planned for the same ones.
  const auto has_way_of = [&](const GrantPtr& copy) {
    return std::ranges::any_of(present->grants, [&](const Holding& own) {
      return own.flaw == Flaw::none && own.spec->standby && may_use_same_nodes(*own.spec, spec) &&
             std::ranges::equal(own.grant->hops, copy->hops, {}, &Hop::resource, &Hop::resource);
    });
  };
  return !std::ranges::all_of(copies, has_way_of) && has_close_standby(plant, spec, copies);
}

bool plan_edit(planner::Planner& planner, const Plant& plant, const Chain& present, ledger::Put& put) {
  // Real bytes take another way through the agents, and need their programs.
  if (put.spec->attached != present.spec->attached || changes_real_work(*present.spec, *put.spec)) return false;
  if (!has_same_shape(*present.spec, *put.spec)) return false;
  const Spec& spec = *put.spec;
  std::vector<GrantId> ids = ledger::present_grants(present);
  std::vector<const Holding*> holdings;
  for (const GrantId id : ids) {
    holdings.push_back(&*std::ranges::find(present.grants, id, &Holding::id));
    if (!still_serves(plant, spec, *holdings.back()->grant)) return false;
  }
  if (ids.empty() || !has_same_ways(*present.spec, spec)) return false;
  std::vector<GrantPtr> family = family_of(holdings);
  std::vector<GrantPtr> standby;
  if (spec.standby && !present.spec->standby) {
    // A second copy would pass for the standby.
    if (std::ranges::count(family, false, &Grant::is_fallback) > 1) return false;
    planner::Plan plan = planner.plan(spec, {.twin = family.front(), .explain = false});
    if (std::holds_alternative<Refusal>(plan)) return false;
    standby = std::get<std::vector<GrantPtr>>(std::move(plan));
    family.insert(family.end(), standby.begin(), standby.end());
  }
  const bool has_new_ways = spec.standby && (!present.spec->standby || !may_use_same_nodes(*present.spec, spec));
  if (has_new_ways && has_close_standby(plant, spec, family)) return false;
  // A chain that lacks an end or its protection for the moment is proven to get them back only for what it had asked.
  const bool has_stale_ways = spec.protection != Protection::none && !holdings.front()->avoidable.empty();
  const bool loses_its_copy = spec.protection != Protection::none && has_twin(*present.spec) && !has_twin(spec);
  if ((loses_its_copy || !asks_no_more(*present.spec, spec)) &&
      (has_stale_ways || analysis::service_fault(plant, spec, family)))
    return false;
  put.keeps = std::move(ids);
  put.grants = std::move(standby);
  return true;
}

}  // namespace hollowmere::admission
