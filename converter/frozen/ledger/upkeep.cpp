// The commands that come from the plant and its operators rather than from a chain's client.

#include <algorithm>

#include "converter/frozen/ledger/handover.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/lifecycle.h"
#include "converter/frozen/ledger/programs.h"
#include "converter/frozen/ledger/ways_around.h"
#include "converter/frozen/model/plant_change.h"
#include "converter/frozen/model/protection.h"

namespace frozen::ledger {

Outcome Ledger::run(const Started& started) {
  const ChainPtr before = find(started.id);
  if (!before) return {};
  Chain chain = *before;
  const auto holding = std::ranges::find(chain.grants, started.grant, &Holding::id);
  if (holding == chain.grants.end() || !is_news(chain, *holding, started)) return {};
  if (started.has_only_heard) {
    release_old_sources(tables_, chain, *started.switched_us);
    publish(before, std::move(chain));
    return {};
  }
  // The controller that passed this on knows the time, and a leader that has just restarted may not. The source repeats
  // it.
  if (started.switched_us && started.first_release_us > tables_.time_us + kSecond && tables_.has_rules_of(kRelease040))
    return {};
  holding->phase = Phase::active;
  holding->start_us = started.first_release_us;
  if (started.switched_us && holding->tenure == Tenure::on_trial) {
    const std::optional<NodeIndex> lost = end_lost_by(tables_, *before, *holding);
    if (lost && take_back(before, no_result("it has lost its way for " + plant().nodes()[*lost].id))) return {};
    pass_trial(chain, *holding, *started.switched_us);
  }
  publish(before, std::move(chain));
  return {};
}

void Ledger::resettle(const std::vector<PartIndex>& parts) {
  const Revision before = tables_.revision;
  resettled_ = chains_on(parts);
  for (ChainPtr& chain : resettled_) chain = publish(chain, *chain);
  const auto is_lost = [&](PartIndex part) {
    const auto programs =
        is_link_part(part) ? std::span<const AttachedProgram>() : tables_.programs->on(index_of_part(part));
    return tables_.health[part].condition >= Condition::down ||
           std::ranges::any_of(programs, [](const AttachedProgram& one) { return one.condition >= Condition::down; });
  };
  if (std::ranges::any_of(parts, is_lost)) free_lost_grants(resettled_);
  std::erase_if(resettled_, [&](const ChainPtr& chain) { return chain->revision > before; });
}

// A replica that loads a snapshot works out every stake afresh, so none may lag behind the tables here.
void Ledger::weigh_stakes(std::span<const PartIndex> parts, bool any) {
  for (const std::string& id : contention_.that_depend_on(parts, any)) {
    if (contention_.update(tables_, *find(id))) ++tables_.openings;
  }
}

Outcome Ledger::run(const SetHealth& set) {
  chronicle().record_verdicts(set);
  std::vector<PartIndex> changed;
  bool changes_a_witness = false;
  for (const SetHealth::Verdict& verdict : set.verdicts) {
    if (!plant().has_part(verdict.part) || tables_.health[verdict.part].condition == verdict.condition) continue;
    changes_a_witness |=
        verdict.condition == Condition::unreachable || tables_.health[verdict.part].condition == Condition::unreachable;
    tables_.set_health(verdict.part, {verdict.condition, tables_.health[verdict.part].mode, verdict.since_us});
    if (verdict.condition <= Condition::held) count_opening();
    changed.push_back(verdict.part);
  }
  for (const AttachedProgram& program : set.programs) {
    if (!plant().has_part(node_part(program.node))) continue;
    if (program.processes > 0 && program.role == ProgramRole::stage) count_opening();
    changed.push_back(node_part(program.node));
    for (HistoryEntry& entry : story_of(tables_, program, [&] { return chains_on({changed.back()}); }))
      chronicle().record(std::move(entry));
  }
  if (!set.programs.empty()) tables_.programs = with_programs(tables_, set.programs);
  resettle(changed);
  weigh_stakes(changed, changes_a_witness);
  return {};
}

Outcome Ledger::run(const SetMode& set) {
  if (!std::ranges::all_of(set.parts, [&](PartIndex part) { return plant().has_part(part); })) {
    return {.refusal = make_refusal(Reason::not_found, "a part has been removed from the plant")};
  }
  for (const PartIndex part : set.parts) {
    Health health = tables_.health[part];
    // Only opening the part calls a drain off.
    if (health.mode == Mode::draining && set.mode == Mode::cordoned && tables_.has_rules_of(kRelease040)) continue;
    health.mode = set.mode;
    tables_.set_health(part, health);
  }
  if (set.mode == Mode::open) count_opening();
  chronicle().record({.kind = HistoryEntry::mode_set, .mode = set.mode, .parts = set.parts});
  resettle(set.parts);
  return {};
}

Outcome Ledger::run(const SetPlant& set) {
  // Not a decision, so the request's key stays free for the next attempt.
  Outcome stale{.again = true,
                .refusal = make_refusal(Reason::stale_revision, "the plant or its grants changed meanwhile")};
  if (set.plant_version != tables_.plant_version) return stale;
  const auto next = std::make_shared<const Plant>(*set.layout);
  const std::vector<PartIndex> altered = altered_parts(plant(), *next);
  for (const ChainPtr& chain : chains_on(altered)) {
    if (chain->spec_revision > set.proven_at && tables_.has_rules_of(kRelease040)) return stale;
    for (const Holding& holding : chain->grants) {
      if (holding.id >= set.proven_below) return stale;
    }
  }
  const PlantPtr previous = std::exchange(tables_.plant, next);
  occupancy_.set_plant(next);
  tables_.health.grow(next->part_bound());
  tables_.addresses.grow(next->nodes().size());
  for (NodeIndex node = 0; node < next->nodes().size(); ++node) {
    if (previous->has_part(node_part(node)) || !next->has_part(node_part(node))) continue;
    tables_.set_health(node_part(node), {.condition = Condition::unreachable, .since_us = tables_.time_us});
  }
  for (const PartIndex part : altered) {
    if (next->has_part(part)) continue;
    // A link that gets another end is a new part, but the same cable to whoever has closed it.
    const auto successor = is_link_part(part) ? next->find_link(previous->part_id(part)) : std::nullopt;
    if (successor && tables_.has_rules_of(kRelease040))
      tables_.set_health(link_part(*successor), {.mode = tables_.health[part].mode});
    tables_.set_health(part, {});
    if (!is_link_part(part)) tables_.addresses.edit(index_of_part(part)).clear();
  }
  tables_.programs = with_programs(tables_, {});
  ++tables_.plant_version;
  chronicle().record({.kind = HistoryEntry::plant_changed, .parts = altered});
  end_nominations([](const Nomination& /*any*/) { return true; });
  contention_.on_new_plant(*next);
  if (tables_.has_rules_of(kRelease040)) store_.renew_links(tables_);
  tables_.has_rules_of(kRelease040) ? follow_plant(set, *previous) : mark_ways_of_all_grants(set);
  weigh_stakes({}, true);
  count_opening();
  return {};
}

// The ways around a part, and the gap that its loss leaves, depend on the plant.
void Ledger::follow_plant(const SetPlant& set, const Plant& previous) {
  std::vector<PartIndex> parts = altered_parts(previous, plant());
  for (NodeIndex node = 0; node < previous.nodes().size(); ++node) {
    if (previous.home(node) != plant().home(node)) parts.push_back(node_part(node));
  }
  std::vector<ChainPtr> chains = chains_on(parts);
  std::erase_if(chains, [](const ChainPtr& chain) { return chain->spec->protection == Protection::none; });
  absl::flat_hash_map<std::string_view, std::vector<SetPlant::WaysAround>> known;
  for (const SetPlant::WaysAround& change : set.ways_around) known[change.id].push_back(change);
  const auto has_ways = [](const Holding& holding) { return asks_for_protection(*holding.spec); };
  tables_.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    if (chain->revision > set.ways_at ? std::ranges::any_of(chain->grants, has_ways) : known.contains(chain->id()))
      chains.push_back(chain);
  });
  std::ranges::sort(chains, {}, [](const ChainPtr& chain) { return chain->revision; });
  chains.erase(std::ranges::unique(chains).begin(), chains.end());
  Ways ways(plant());
  for (const ChainPtr& before : chains) {
    Chain chain = *before;
    for (const SetPlant::WaysAround& change :
         before->revision > set.ways_at ? ways.changes_for(chain) : known[before->id()])
      mark_ways(chain, change);
    publish(before, std::move(chain));
  }
}

// The rule below feature version 3.
void Ledger::mark_ways_of_all_grants(const SetPlant& set) {
  for (const SetPlant::WaysAround& ways : set.ways_around) {
    const ChainPtr before = find(ways.id);
    if (!before) continue;
    Chain chain = *before;
    for (Holding& holding : chain.grants) {
      holding.avoidable.clear();
      std::ranges::set_intersection(holding.grant->unavoidable, ways.parts, std::back_inserter(holding.avoidable));
    }
    publish(before, std::move(chain));
  }
}

}  // namespace frozen::ledger
