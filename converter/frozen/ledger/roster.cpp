#include "converter/frozen/ledger/roster.h"

#include <tuple>

namespace frozen::ledger {
namespace {

Grade grade_of(const Tables& tables, const Health& health, Phase phase) {
  if (health.condition == Condition::failed) return Grade::failed;
  if (health.condition == Condition::down) return Grade::down;
  if (health.condition == Condition::suspect) return Grade::suspect;
  // An agent that no controller reaches goes on with what it has, but cannot take anything new.
  // Where nothing at all is heard, the controllers may be the island.
  const bool says_nothing = health.condition == Condition::unheard && tables.has_rules_of(kRelease030);
  if (is_out_of_touch(health.condition) && phase == Phase::installing && !says_nothing) return Grade::stranded;
  if (health.condition == Condition::degraded) return Grade::degraded;
  if (health.mode == Mode::draining) return Grade::evacuated;
  return health.condition == Condition::held ? Grade::held : Grade::good;
}

// A silent switch explains the silence of the nodes on it, and any node that of its links.
int blame_of(const Plant& plant, PartIndex part) {
  if (is_link_part(part)) return 0;
  const NodeKind kind = plant.nodes()[index_of_part(part)].kind;
  return kind == NodeKind::network_switch ? 3 : kind == NodeKind::edge ? 2 : 1;
}

std::span<const ProgramUse> called_programs(const Grant& grant) {
  return grant.attached ? grant.programs : std::span<const ProgramUse>();
}

// A real frame is not sent again, so a repair that has yet to bring a result over a degraded link may never do so.
// It may try one that its chain was on, until its expiry.
bool is_in_vain(const Tables& tables, const Holding& holding, PartIndex link) {
  return holding.repairs && std::ranges::count(holding.repairs->kept, link) == 0 &&
         holding.phase == Phase::installing && holding.grant->attached && tables.has_rules_of(kRelease030) &&
         !tables.programs->lacks(*holding.spec, ProgramRole::source) &&
         !tables.programs->lacks(*holding.spec, ProgramRole::sink);
}

// Its agent has not been heard since a restore, so it may have dropped the grant after the backup was made. It may as
// well be running it, so the chain leaves as in a drain.
bool may_have_dropped_grants(const Tables& tables, PartIndex part) {
  return tables.health[part].condition == Condition::unreachable && !is_link_part(part) &&
         tables.is_inherited(index_of_part(part)) && tables.has_rules_of(kRelease040);
}

Ranked rank_path(const Tables& tables, const Holding& holding) {
  const bool is_outdated = holding.grant->cuts_frames || holding.overbooks || holding.flaw != Flaw::none;
  Grade worst = holding.superseded ? Grade::evacuated : is_outdated ? Grade::outdated : Grade::good;
  PartIndex worst_part = 0;
  const Plant& plant = *tables.plant;
  const auto weigh = [&](PartIndex part) {
    Grade grade = grade_of(tables, tables.health[part], holding.phase);
    if (grade == Grade::degraded && is_in_vain(tables, holding, part)) grade = Grade::failed;
    if (may_have_dropped_grants(tables, part)) grade = std::max(grade, Grade::evacuated);
    if (grade > worst ||
        (grade == worst && grade >= Grade::suspect && blame_of(plant, part) > blame_of(plant, worst_part))) {
      worst = grade;
      worst_part = part;
    }
    return false;
  };
  if (tables.closed_parts > 0) any_part(plant, *holding.grant, weigh);
  Ranked ranked{&holding, worst, worst, worst_part};
  for (const ProgramUse& use : called_programs(*holding.grant)) {
    const Grade grade = tables.programs->is_in_doubt(use.node, use.program, holding.grant->chain)
                            ? Grade::degraded
                            : grade_of(tables, tables.health_of(node_part(use.node), use.program), holding.phase);
    if (grade > ranked.grade) ranked = {&holding, grade, grade, node_part(use.node), use.program};
  }
  return ranked;
}

// To one grant, a node on which its program has gone is as silent as a dead one.
bool is_silent_to(const Tables& tables, const Grant& grant, PartIndex part) {
  return is_silent(tables.health[part].condition) ||
         std::ranges::any_of(called_programs(grant), [&](const ProgramUse& use) {
           return node_part(use.node) == part && is_silent(tables.health_of(part, use.program).condition);
         });
}

// A grant or a fallback that has yet to start holds its room all the same, so a failure finds its chain protected.
bool counts_for_protection(const Tables& tables, const Holding& holding) {
  return holding.phase != Phase::installing || tables.has_rules_of(kRelease030);
}

// One that is ready comes first.
const Holding* fallback_of(const Tables& tables, const Chain& chain, const Holding& holding) {
  const Holding* surest = nullptr;
  std::pair best(false, Trigger::none);
  for (const Holding& other : chain.grants) {
    const std::pair merit(other.phase != Phase::installing, trigger_of(tables, holding, other));
    if (merit.second == Trigger::none || merit <= best) continue;
    best = merit;
    surest = &other;
  }
  return surest;
}

// An agent that is out of touch keeps it and a fallback around its failure from being reported, so that one may carry.
bool may_be_carried(const Tables& tables, const Chain& chain, const Holding& holding) {
  const auto strands = [&](PartIndex part) {
    return grade_of(tables, tables.health[part], holding.phase) == Grade::stranded;
  };
  return tables.has_rules_of(kRelease040) && any_part(*tables.plant, *holding.grant, strands) &&
         std::ranges::any_of(chain.grants, [&](const Holding& other) {
           return trigger_of(tables, holding, other, true) != Trigger::none;
         });
}

// Such a fallback cannot stand in for it.
bool lacks_more_than_its_twin(const Tables& tables, const Chain& chain, const Holding& holding) {
  const auto twin = std::ranges::find(chain.grants, holding.twin, &Holding::id);
  if (!holding.grant->is_fallback() || twin == chain.grants.end()) return false;
  const Remnant own = remnant_of(tables, holding);
  const Remnant wanted = remnant_of(tables, *twin);
  return !std::ranges::includes(wanted.without, own.without) ||
         std::ranges::any_of(own.spared, [&](const StageInput& input) { return wanted.has(input); });
}

}  // namespace

// As the agents choose it: the first silence along the path is the one whose notice gets back to the keeping node.
Trigger trigger_of(const Tables& tables, const Holding& grant, const Holding& fallback, bool may_be_stranded) {
  if (!fallback.grant->is_fallback() || fallback.twin != grant.id || !counts_for_protection(tables, fallback) ||
      (fallback.phase == Phase::draining && grant.phase != Phase::draining))
    return Trigger::none;
  const auto far_end = [&](const Hop& hop) { return node_part(tables.plant->to(hop.resource)); };
  const auto broken = std::ranges::find_if(grant.grant->hops, [&](const Hop& hop) {
    return is_silent(tables.health[part_of(hop.resource)].condition) ||
           is_silent_to(tables, *grant.grant, far_end(hop));
  });
  if (broken == grant.grant->hops.end()) return Trigger::none;
  if (const Ranked own = rank_path(tables, fallback);
      !own.works() && !(may_be_stranded && own.grade == Grade::stranded))
    return Trigger::none;
  const auto covers = [&](PartIndex part) { return std::ranges::binary_search(fallback.grant->covers, part); };
  const PartIndex near_end = node_part(tables.plant->from(broken->resource));
  for (const PartIndex end : {far_end(*broken), near_end}) {
    if (covers(end) && is_silent_to(tables, *grant.grant, end)) return Trigger::silent_end;
  }
  if (covers(part_of(broken->resource))) return Trigger::link;
  if (covers(far_end(*broken))) return Trigger::far_end;
  return covers(near_end) ? Trigger::near_end : Trigger::none;
}

Remnant remnant_of(const Tables& tables, const Holding& holding) {
  const Plant& plant = *tables.plant;
  const Spec& spec = *holding.spec;
  const auto is_dead = [&](PartIndex part) { return is_silent(tables.health[part].condition); };
  return remnant_of(plant, spec, *holding.grant, [&](const WalkedHop& hop) {
    const PartIndex part = part_of(hop.resource);
    // A program that has gone takes no other stage of its node with it.
    if (hop.is_job() && spec.attached && is_silent(tables.health_of(part, program_key(spec, hop.stage())).condition))
      return true;
    return is_dead(part) || is_dead(node_part(plant.from(hop.resource))) || is_dead(node_part(plant.to(hop.resource)));
  });
}

Ranked rank(const Tables& tables, const Chain& chain, const Holding& holding) {
  Ranked ranked = rank_path(tables, holding);
  ranked.lacks = holding.grant->without.size();
  if (ranked.works() || !counts_for_protection(tables, holding)) return ranked;
  ranked.fallback = fallback_of(tables, chain, holding);
  if (ranked.fallback != nullptr) {
    ranked.grade = Grade::carried;
  } else if (holding.phase == Phase::installing) {
    if (may_be_carried(tables, chain, holding)) ranked.grade = Grade::stranded;
  } else if (!is_line(*holding.spec)) {
    // One that has yet to start never will, since it waits for an answer from each branch.
    const Remnant remnant = remnant_of(tables, holding);
    if (!remnant.sinks.empty() && !lacks_more_than_its_twin(tables, chain, holding))
      std::tie(ranked.grade, ranked.lacks) = std::pair(Grade::torn, remnant.without.size());
  }
  return ranked;
}

std::vector<NodeIndex> ends_lacking(const Tables& tables, const Ranked& ranked) {
  return ranked.grade == Grade::torn ? remnant_of(tables, *ranked.holding).without : ranked.holding->grant->without;
}

bool is_stranded_twin(const Tables& tables, const Holding& holding, const Holding& of) {
  return !holding.grant->is_fallback() && (holding.twin == of.id || of.twin == holding.id) && has_twin(*of.spec) &&
         tables.has_rules_of(kRelease040) && rank_path(tables, holding).grade == Grade::stranded;
}

Roster::Roster(const Tables& tables, const Chain& chain, Revision generation) {
  for (const Holding& holding : chain.grants) {
    if (holding.generation == generation && holding.phase != Phase::draining && !holding.grant->is_fallback())
      grants.push_back(rank(tables, chain, holding));
  }
  if (grants.empty()) return;
  std::ranges::sort(grants, {}, [](const Ranked& r) {
    return std::tuple(r.works() ? r.lacks : SIZE_MAX, r.grade, !r.active(), r.holding->id);
  });
  kept = 1;
  const Holding& best = *grants[0].holding;
  if (has_twin(*best.spec)) {
    const auto partner = std::find_if(grants.begin() + 1, grants.end(), [&](const Ranked& other) {
      return other.grade < Grade::carried && (other.holding->twin == best.id || best.twin == other.holding->id);
    });
    if (partner != grants.end()) {
      std::rotate(grants.begin() + 1, partner, partner + 1);
      kept = 2;
    }
  }
  // A second copy may rank first only because its twin's link is the first of a dead node's to be reported.
  const GrantId original = tables.has_rules_of(kRelease030) ? best.twin : 0;
  const auto is_awaited = [&](const Ranked& fallback) {
    return fallback.works() || (fallback.grade == Grade::stranded && tables.has_rules_of(kRelease040));
  };
  fallbacks_ready = std::ranges::none_of(chain.grants, [&](const Holding& holding) {
    if (holding.phase == Phase::installing && is_stranded_twin(tables, holding, best)) return kept == 1;
    return holding.phase == Phase::installing && holding.grant->is_fallback() &&
           (holding.twin == best.id || holding.twin == original || holding.twin == grants[kept - 1].holding->id) &&
           is_awaited(rank_path(tables, holding));
  });
}

Exposure exposure_of(const Tables& tables, const Chain& chain, const std::vector<const Holding*>& family) {
  std::vector<const Grant*> grants(family.size());
  std::ranges::transform(family, grants.begin(), [](const Holding* holding) { return holding->grant.get(); });
  Exposure exposure = exposure_of(*tables.plant, *chain.spec, grants);
  if (!tables.has_rules_of(kRelease040))
    std::erase_if(exposure.missing,
                  [&](PartIndex part) { return !is_named_by(chain.spec->protection, *tables.plant, part); });
  if (!family.empty())
    std::ranges::set_intersection(exposure.exposed, family.front()->avoidable, std::back_inserter(exposure.missing));
  return exposure;
}

}  // namespace frozen::ledger
