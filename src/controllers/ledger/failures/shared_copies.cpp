#include "ledger/failures/shared_copies.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>

#include "analysis/proof.h"
#include "base/sorted.h"
#include "ledger/ledger.h"
#include "model/protection.h"

namespace hollowmere::ledger {
namespace {

// Whether the chain calls that stage's program already, on the same nodes, and with protection if the spec has that.
bool has_it_already(const Chain& chain, const Spec& spec, const Stage& stage) {
  const auto is_alike = [&](const Stage& own) {
    return std::tie(own.program, own.on, own.needs) == std::tie(stage.program, stage.on, stage.needs);
  };
  return std::ranges::any_of(chain.all_versions(), [&](const Version* version) {
    const Spec& own = *version->spec;
    return version->state != State::retired && own.attached &&
           (asks_for_protection(own) || !asks_for_protection(spec)) && std::ranges::any_of(own.stages, is_alike);
  });
}

// Null if the stage meets no such chain.
RefusalPtr refusal_for(const Plant& plant, SharedCopies& copies, const Spec& spec, std::size_t stage) {
  const std::optional<SharedCopies::Clash> victim = copies.victim_of(spec, stage);
  const std::optional<SharedCopies::Clash> clash = victim ? victim : copies.threat_to(spec, stage);
  if (!clash) return nullptr;
  return std::make_shared<const Refusal>(Refusal{
      .reason = Reason::path_unhealthy,
      .message = fmt::format("if frames of the protected chain {} crashed {}, they would do so on both nodes and stop "
                             "{} too, since it has only one process on {}; start two processes on each node, or the "
                             "program on a third node",
                             victim ? spec.id : clash->other, spec.stages[stage].program,
                             victim ? clash->other : spec.id, plant.nodes()[clash->node].id),
      .field = fmt::format("stages[{}].program", stage)});
}

}  // namespace

std::optional<NodeIndex> SharedCopies::with_one_process(const std::string& program, const Nodes& nodes) const {
  for (const NodeIndex node : nodes) {
    if (tables_.programs->processes(node, ProgramRole::stage, key_of_name(program)) == 1) return node;
  }
  return std::nullopt;
}

SharedCopies::Nodes SharedCopies::scarce_copies(const Stage& stage) {
  const auto [entry, is_new] = copies_.try_emplace({stage.program, stage.on, stage.needs, stage.memory_mb});
  Nodes& nodes = entry->second;
  if (!is_new) return nodes;
  const Plant& plant = *tables_.plant;
  const ProgramKey program = key_of_name(stage.program);
  for (NodeIndex node = 0; node < plant.nodes().size() && nodes.size() <= 2; ++node) {
    if (plant.capacity(node_resource(node)) > 0 && analysis::may_run(plant, stage, node) &&
        tables_.programs->is_ready(node, program))
      nodes.push_back(node);
  }
  if (nodes.size() > 2 || !with_one_process(stage.program, nodes)) nodes.clear();
  return nodes;
}

void SharedCopies::add(const Spec& spec) {
  if (!spec.attached) return;
  for (const Stage& stage : spec.stages) {
    const Callers own{scarce_copies(stage), asks_for_protection(spec)};
    if (own.nodes.empty()) continue;
    std::vector<Callers>& all = callers_[stage.program];
    auto same = std::ranges::find_if(
        all, [&](const Callers& one) { return one.nodes == own.nodes && one.are_protected == own.are_protected; });
    if (same == all.end()) same = all.insert(same, own);
    if (same->chains.size() < 2 && std::ranges::count(same->chains, spec.id) == 0) same->chains.push_back(spec.id);
  }
}

std::optional<SharedCopies::Clash> SharedCopies::find(const Spec& spec, std::size_t stage, bool as_victim) {
  const std::string& program = spec.stages[stage].program;
  const auto all = callers_.find(program);
  if (!spec.attached || all == callers_.end()) return std::nullopt;
  const Callers own{scarce_copies(spec.stages[stage]), asks_for_protection(spec)};
  for (const Callers& others : all->second) {
    const Callers& threat = as_victim ? others : own;
    const Callers& victim = as_victim ? own : others;
    if (!threat.are_protected || threat.nodes.size() < 2 || victim.nodes.empty() ||
        !std::ranges::includes(threat.nodes, victim.nodes))
      continue;
    for (const std::string& id : others.chains) {
      if (id != spec.id) return Clash{id, with_one_process(program, victim.nodes).value()};
    }
  }
  return std::nullopt;
}

std::optional<SharedCopies::Clash> SharedCopies::victim_of(const Spec& spec, std::size_t stage) {
  return find(spec, stage, false);
}

std::optional<SharedCopies::Clash> SharedCopies::threat_to(const Spec& spec, std::size_t stage) {
  return find(spec, stage, true);
}

std::vector<RefusalPtr> unsafe_sharing(const Ledger& ledger, const Decide& decide) {
  const auto is_attached = [](const Step& step) {
    return std::holds_alternative<Put>(step) && std::get<Put>(step).spec->attached;
  };
  if (std::ranges::none_of(decide.steps, is_attached)) return {};
  SharedCopies copies(ledger.tables());
  std::vector<std::vector<std::size_t>> doubtful(
      decide.steps.size());  // for each step, its new stages on scarce copies
  std::vector<PartIndex> nodes;
  for (std::size_t index = 0; index < decide.steps.size(); ++index) {
    if (!is_attached(decide.steps[index])) continue;
    const Spec& spec = *std::get<Put>(decide.steps[index]).spec;
    const ChainPtr chain = ledger.find_live(spec.id);
    for (std::size_t stage = 0; stage < spec.stages.size(); ++stage) {
      if (chain && has_it_already(*chain, spec, spec.stages[stage])) continue;
      const SharedCopies::Nodes scarce = copies.scarce_copies(spec.stages[stage]);
      if (!scarce.empty()) doubtful[index].push_back(stage);
      std::ranges::transform(scarce, std::back_inserter(nodes), node_part);
    }
    if (doubtful[index].empty()) copies.add(spec);
  }
  if (nodes.empty()) return {};
  sort_and_drop_repeats(nodes);
  absl::flat_hash_set<std::string_view> named;
  for (const Step& step : decide.steps) named.insert(id_of(step));
  for (const ChainPtr& chain : ledger.chains_on(nodes)) {
    for (const Version* version : chain->all_versions()) {
      if (version->state != State::retired && !named.contains(chain->id())) copies.add(*version->spec);
    }
  }
  std::vector<RefusalPtr> refusals(decide.steps.size());
  for (std::size_t index = 0; index < refusals.size(); ++index) {
    if (doubtful[index].empty()) continue;
    const Spec& spec = *std::get<Put>(decide.steps[index]).spec;
    for (const std::size_t stage : doubtful[index]) {
      if (!refusals[index]) refusals[index] = refusal_for(ledger.plant(), copies, spec, stage);
    }
    if (!refusals[index]) copies.add(spec);
  }
  return refusals;
}

}  // namespace hollowmere::ledger
