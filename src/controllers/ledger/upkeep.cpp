// The commands that come from the plant and its operators rather than from a chain's client.

#include <algorithm>

#include "ledger/failures/distant_stakes.h"
#include "ledger/failures/hit.h"
#include "ledger/failures/programs.h"
#include "ledger/failures/ways_around.h"
#include "ledger/grants/lifecycle.h"
#include "ledger/ledger.h"
#include "ledger/requests/plant_check.h"
#include "model/hosted.h"
#include "model/protection.h"
#include "model/timers.h"
#include "model/zones.h"

namespace hollowmere::ledger {
namespace {

void set_way_health(std::vector<BadWay>& all, const BadWay& verdict) {
  auto place = std::ranges::lower_bound(all, verdict.way, {}, &BadWay::way);
  if (place != all.end() && place->way == verdict.way) place = all.erase(place);
  if (verdict.condition != Condition::healthy) all.insert(place, verdict);
}

// No agent has spoken for the node in its new role, so its health says nothing yet.
bool awaits_its_agent(const Plant& previous, const Plant& next, NodeIndex node) {
  const auto is_in_an_agent = [&](const Plant& plant) {
    return plant.has_part(node_part(node)) && !plant.is_passive(node) && !plant.is_hosted(node);
  };
  return is_in_an_agent(next) &&
         (!is_in_an_agent(previous) || (has_own_agent(next, node) && !has_own_agent(previous, node)));
}

// Controllers that work give a final verdict long before that.
bool has_overdue_verdict(const Tables& tables, const SetHealth& set) {
  const auto is_overdue = [&](const auto& verdict) {
    return verdict.condition == Condition::failed && tables.time_us > verdict.since_us + micros(timers::kLastRepair);
  };
  return std::ranges::any_of(set.verdicts, is_overdue) || std::ranges::any_of(set.ways, is_overdue) ||
         std::ranges::any_of(set.programs, is_overdue);
}

}  // namespace

void Ledger::resettle(const std::vector<PartIndex>& parts) {
  const Revision before = tables_.revision;
  resettled_ = chains_on(parts);
  for (ChainPtr& chain : resettled_) chain = refresh(chain);
  const auto is_lost = [&](PartIndex part) {
    const auto programs =
        is_link_part(part) ? std::span<const AttachedProgram>() : tables_.programs->on(index_of_part(part));
    const auto is_lost_way = [&](const BadWay& bad) {
      return link_part(bad.link) == part && bad.condition >= Condition::down;
    };
    return tables_.health[part].condition >= Condition::down || std::ranges::any_of(tables_.bad_ways, is_lost_way) ||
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
  if (has_overdue_verdict(tables_, set)) {
    for (const FlagRenewal& one : flags_without_a_verdict(tables_))
      publish(one.chain, with_renewed_flags(tables_, one));
  }
  chronicle().record_verdicts(set);
  std::vector<PartIndex> changed;
  bool concerns_all = false;
  for (const SetHealth::Verdict& verdict : set.verdicts) {
    if (!plant().has_part(verdict.part) || tables_.health[verdict.part].condition == verdict.condition) continue;
    concerns_all |= bears_on_distant_stakes(tables_, verdict.part, verdict.condition);
    tables_.set_health(verdict.part, {verdict.condition, tables_.health[verdict.part].mode, verdict.since_us});
    if (verdict.condition <= Condition::held) count_opening();
    changed.push_back(verdict.part);
  }
  for (const BadWay& verdict : set.ways) {
    const bool is_in_plant = plant().has_part(link_part(verdict.link));
    if (verdict.condition == Condition::healthy) count_opening();
    if (verdict.condition == Condition::healthy || is_in_plant) set_way_health(tables_.bad_ways, verdict);
    if (is_in_plant) changed.push_back(link_part(verdict.link));
  }
  // A lost room has hundreds of programs, and each search for chains reads the whole ledger.
  std::optional<std::vector<ChainPtr>> attached;
  const auto chains_near_programs = [&]() -> std::span<const ChainPtr> {
    if (attached) return *attached;
    std::vector<PartIndex> nodes;
    for (const AttachedProgram& program : set.programs) {
      if (plant().has_part(node_part(program.node))) nodes.push_back(node_part(program.node));
    }
    std::erase_if(attached.emplace(chains_on(nodes)), [](const ChainPtr& chain) { return !chain->spec->attached; });
    return *attached;
  };
  for (const AttachedProgram& program : set.programs) {
    if (!plant().has_part(node_part(program.node))) continue;
    // A device's program makes a place of its host, as a model does of its node.
    if (program.processes > 0 && (program.role == ProgramRole::stage || program.host)) count_opening();
    changed.push_back(node_part(program.node));
    for (HistoryEntry& entry : story_of(tables_, program, chains_near_programs)) chronicle().record(std::move(entry));
  }
  if (!set.suspects.empty()) count_opening();  // a chain may have a node again that was barred to it
  if (!set.programs.empty() || !set.suspects.empty())
    tables_.programs = with_programs(tables_, set.programs, set.suspects);
  resettle(changed);
  weigh_stakes(changed, concerns_all);
  return {};
}

Outcome Ledger::run(const SetMode& set) {
  if (!std::ranges::all_of(set.parts, [&](PartIndex part) { return plant().has_part(part); })) {
    return {.refusal = make_refusal(Reason::not_found, "a part has been removed from the plant")};
  }
  for (const PartIndex part : set.parts) {
    Health health = tables_.health[part];
    // Only opening the part calls a drain off, or takes back what it allows.
    health.mode = set.mode == Mode::open ? set.mode : std::max(health.mode, set.mode);
    tables_.set_health(part, health);
  }
  // Chains that were stuck may find a place once they need no protection.
  if (set.mode == Mode::open || set.mode == Mode::draining_unprotected) count_opening();
  chronicle().record({.kind = HistoryEntry::mode_set, .mode = set.mode, .parts = set.parts});
  resettle(set.parts);
  return {};
}

void Ledger::take_plant(PlantChangePtr change) {
  plant_change_ = std::move(change);
  tables_.plant = plant_change_->next;
  if (plant_change_->only_adds) {
    occupancy_.extend_plant(tables_.plant);
    store_.add_links(plant());
  } else {
    occupancy_.set_plant(tables_.plant);
    store_.renew_links(tables_);
  }
  contention_.on_new_plant(plant());
}

Outcome Ledger::run(const SetPlant& set) {
  // Not a decision, so the request's key stays free for the next attempt.
  Outcome stale{.again = true,
                .refusal = make_refusal(Reason::stale_revision, "the plant or its grants changed meanwhile")};
  if (set.plant_version != tables_.plant_version) return stale;
  const PlantChangePtr change = change_by(set.edit, plant());
  if (breaks_a_chain(*change, tables_, occupancy_, set.may_interrupt, set.proven_at)) return stale;
  const Revision last_in_previous = tables_.revision;
  const std::vector<PartIndex>& altered = change->altered;
  const PlantPtr previous = tables_.plant;
  const PlantPtr& next = change->next;
  take_plant(change);
  tables_.health.grow(next->part_bound());
  tables_.addresses.grow(next->nodes().size());
  for (NodeIndex node = change->only_adds ? previous->nodes().size() : 0; node < next->nodes().size(); ++node) {
    // A switch may have become passive, or a device have got a host or come to live in its switch's agent.
    if (!has_own_agent(*next, node) && !tables_.addresses[node].empty()) tables_.addresses.edit(node).clear();
    const Health& was = tables_.health[node_part(node)];
    if (awaits_its_agent(*previous, *next, node) && was.condition != Condition::failed)
      tables_.set_health(node_part(node), {Condition::unreachable, was.mode, tables_.time_us});
  }
  for (const PartIndex part : altered) {
    if (next->has_part(part)) continue;
    // A link that gets another end is a new part, but the same cable to whoever has closed it.
    const auto successor = is_link_part(part) ? next->find_link(previous->part_id(part)) : std::nullopt;
    if (successor) tables_.set_health(link_part(*successor), {.mode = tables_.health[part].mode});
    tables_.set_health(part, {});
  }
  tables_.programs = with_programs(tables_, {});
  ++tables_.plant_version;
  chronicle().record({.kind = HistoryEntry::plant_changed, .parts = altered});
  end_nominations([](const Nomination& /*any*/) { return true; });
  follow_plant(set, *previous);
  if (!change->only_adds || previous->zone_parts().size() != next->zone_parts().size())
    reissue_reworded(*previous, last_in_previous);
  old_rooms_.mark_all_due();
  weigh_stakes({}, true);
  count_opening();
  return {};
}

// A status is written against the plant of the moment: it leaves out a period that is the plant's cycle, and it names
// zones. One revision must have one wording, so a status that would read otherwise now gets the next.
void Ledger::reissue_reworded(const Plant& previous, Revision up_to) {
  const auto has_other_period = [&](const SpecPtr& spec) {
    return (spec->period_us == previous.timing().cycle_us) != (spec->period_us == plant().timing().cycle_us);
  };
  const auto is_other_zone = [&](PartIndex part) {
    return is_zone_part(part) && previous.has_part(part) != plant().has_part(part);
  };
  const auto reads_otherwise = [&](const Version* version) {
    return has_other_period(version->spec) || std::ranges::any_of(version->exposed, is_other_zone) ||
           std::ranges::any_of(version->grants, [&](const Holding& holding) {
             return has_other_period(holding.spec) ||
                    covered_now(previous, *holding.grant) != covered_now(plant(), *holding.grant);
           });
  };
  std::vector<ChainPtr> chains;
  tables_.chains.for_each([&](const ChainPtr& chain) {
    if (chain && chain->revision <= up_to && std::ranges::any_of(chain->all_versions(), reads_otherwise))
      chains.push_back(chain);
  });
  std::ranges::sort(chains, {}, [](const ChainPtr& chain) { return chain->revision; });
  for (const ChainPtr& before : chains) {
    const auto after = std::make_shared<Chain>(*before);
    after->revision = ++tables_.revision;
    after->changed_us = tables_.time_us;
    after->changed = stamp_;
    change_store_.count(before.get(), *after);
    replace_expiry(before.get(), *after);
    store_.store(tables_, after);
    changes_.push_back({before, after});
  }
}

// The ways around a part, and the gap that its loss leaves, depend on the plant.
void Ledger::follow_plant(const SetPlant& set, const Plant& previous) {
  std::vector<PartIndex> parts = plant_change_->altered;
  std::ranges::copy(plant_change_->rehomed, std::back_inserter(parts));
  std::vector<ChainPtr> chains = chains_on(parts);
  std::erase_if(chains,
                [](const ChainPtr& chain) { return chain->spec->protection == Protection::none && !chain->versions; });
  std::ranges::copy(unconfirmed_chains(), std::back_inserter(chains));
  absl::flat_hash_map<std::string_view, std::vector<SetPlant::WaysAround>> known;
  for (const SetPlant::WaysAround& change : set.ways_around) known[change.id].push_back(change);
  const auto has_ways = [](const Holding& holding) { return asks_for_protection(*holding.spec); };
  tables_.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    if (chain->revision > set.ways_at ? std::ranges::any_of(chain->grants, has_ways)
                                      : !known.empty() && known.contains(chain->id()))
      chains.push_back(chain);
  });
  std::ranges::sort(chains, {}, [](const ChainPtr& chain) { return chain->revision; });
  chains.erase(std::ranges::unique(chains).begin(), chains.end());
  Ways ways(plant());
  Ways former_ways(previous);
  // The ledger plans nothing. So a standby that the planner has not seen is marked only for a way that is new.
  const auto can_part = [&](const Chain& chain, const Holding& standby) {
    const auto marks_it = [&](const SetPlant::WaysAround& one) { return one.grant == standby.id && one.is_too_close; };
    return std::ranges::any_of(known[chain.id()], marks_it) || !former_ways.is_too_close(chain, standby);
  };
  for (const ChainPtr& before : chains) {
    Draft chain(*before);
    for (const SetPlant::WaysAround& change :
         before->revision > set.ways_at ? ways.changes_for(*before, can_part) : known[before->id()]) {
      for (Version* version : chain.all_versions()) mark_ways(*version, change);
    }
    publish(before, std::move(chain));
  }
}

}  // namespace hollowmere::ledger
