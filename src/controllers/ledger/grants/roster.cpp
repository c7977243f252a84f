#include "ledger/grants/roster.h"

#include <tuple>

#include "ledger/changes/deadly_trial.h"
#include "ledger/failures/programs.h"
#include "model/segment.h"

namespace hollowmere::ledger {
namespace {

Grade grade_of(const Health& health, Phase phase) {
  if (health.condition == Condition::failed) return Grade::failed;
  if (health.condition == Condition::down) return Grade::down;
  if (health.condition == Condition::suspect) return Grade::suspect;
  // An agent that no controller reaches goes on with what it has, but cannot take anything new.
  // Where nothing at all is heard, the controllers may be the island.
  const bool says_nothing = health.condition == Condition::unheard;
  if (is_out_of_touch(health.condition) && phase == Phase::installing && !says_nothing) return Grade::stranded;
  if (health.condition == Condition::degraded) return Grade::degraded;
  if (is_draining(health.mode)) return Grade::evacuated;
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
// It may try until its expiry.
bool is_in_vain(const Tables& tables, const Holding& holding, PartIndex link) {
  return holding.repairs && std::ranges::count(holding.repairs->kept, link) == 0 &&
         holding.phase == Phase::installing && holding.grant->attached &&
         !tables.programs->lacks(*holding.spec, ProgramRole::source) &&
         !tables.programs->lacks(*holding.spec, ProgramRole::sink);
}

Ranked rank_path(const Tables& tables, const Holding& holding) {
  const bool is_outdated = holding.grant->cuts_frames || holding.flaw != Flaw::none;
  const bool must_follow =
      is_on_wrong_host(tables, holding, ProgramRole::source) || is_on_wrong_host(tables, holding, ProgramRole::sink);
  Grade worst = holding.superseded || must_follow ? Grade::evacuated : is_outdated ? Grade::outdated : Grade::good;
  PartIndex worst_part = 0;
  const Plant& plant = *tables.plant;
  const auto weigh = [&](PartIndex part) {
    Grade grade = grade_of(tables.health_on(*holding.grant, part), holding.phase);
    if (grade == Grade::degraded && is_in_vain(tables, holding, part)) grade = Grade::failed;
    // Nothing tells whether a stretch still gets over a doubted link. So its chain leaves if it can, and else stays.
    if (tables.health[part].condition == Condition::doubted && is_link_part(part))
      grade = std::max(grade, Grade::degraded);
    if (holding.phase == Phase::installing && is_out_of_reach(tables, *holding.grant, part))
      grade = std::max(grade, Grade::stranded);
    if (may_have_dropped_grants(tables, part)) grade = std::max(grade, Grade::evacuated);
    if (grade > worst ||
        (grade == worst && grade >= Grade::suspect && blame_of(plant, part) > blame_of(plant, worst_part))) {
      worst = grade;
      worst_part = part;
    }
    return false;
  };
  if (!tables.is_all_open()) any_part(plant, *holding.grant, weigh);
  Ranked ranked{&holding, worst, worst, worst_part};
  for (const ProgramUse& use : called_programs(*holding.grant)) {
    const Grade grade = tables.programs->is_in_doubt(use.node, use.program, holding.grant->chain)
                            ? Grade::degraded
                            : grade_of(tables.health_of(node_part(use.node), use.program), holding.phase);
    if (grade > ranked.grade) ranked = {&holding, grade, grade, node_part(use.node), use.program};
  }
  return ranked;
}

// Whether the agents turn the grant's frames away from that node. One on which its program has gone is as silent as a
// dead one, unless those frames would kill the fallback's program too.
bool is_bypassed(const Tables& tables, const Version& version, const Holding& holding, PartIndex part) {
  const Grant& grant = *holding.grant;
  return is_silent(tables.health_on(grant, part).condition) ||
         std::ranges::any_of(called_programs(grant), [&](const ProgramUse& use) {
           return node_part(use.node) == part && is_silent(tables.health_of(part, use.program).condition) &&
                  !has_died_untried(*tables.programs, version, holding);
         });
}

// One that is ready comes first.
const Holding* fallback_of(const Tables& tables, const Version& version, const Holding& holding) {
  const Holding* surest = nullptr;
  std::pair best(false, Trigger::none);
  for (const Holding& other : version.grants) {
    const std::pair merit(other.phase != Phase::installing, trigger_of(tables, version, holding, other));
    if (merit.second == Trigger::none || merit <= best) continue;
    best = merit;
    surest = &other;
  }
  return surest;
}

// An agent that is out of touch keeps it and a fallback around its failure from being reported, so that one may carry.
bool may_be_carried(const Tables& tables, const Version& version, const Holding& holding) {
  const auto strands = [&](PartIndex part) { return grade_of(tables.health[part], holding.phase) == Grade::stranded; };
  return any_part(*tables.plant, *holding.grant, strands) &&
         std::ranges::any_of(version.grants, [&](const Holding& other) {
           return trigger_of(tables, version, holding, other, true) != Trigger::none;
         });
}

// Such a fallback cannot stand in for it.
bool lacks_more_than_its_twin(const Tables& tables, const Version& version, const Holding& holding) {
  const auto twin = std::ranges::find(version.grants, holding.twin, &Holding::id);
  if (!holding.grant->is_fallback() || twin == version.grants.end()) return false;
  const Remnant own = remnant_of(tables, holding);
  const Remnant wanted = remnant_of(tables, *twin);
  return !std::ranges::includes(wanted.without, own.without) ||
         std::ranges::any_of(own.spared, [&](const StageInput& input) { return wanted.has(input); });
}

}  // namespace

PartIndex cause_of_silence(const Tables& tables, PartIndex part) {
  const Plant& plant = *tables.plant;
  const auto is_dead_switch = [&](NodeIndex node) {
    return plant.nodes()[node].kind == NodeKind::network_switch && is_silent(tables.health[node_part(node)].condition);
  };
  if (is_link_part(part)) {
    const Link& link = plant.links()[index_of_part(part)];
    return is_dead_switch(link.a) ? node_part(link.a) : is_dead_switch(link.b) ? node_part(link.b) : part;
  }
  const auto& ports = plant.ports(index_of_part(part));
  const bool is_cut_off = !is_dead_switch(index_of_part(part)) && ports.size() == 1 && is_dead_switch(ports.front().to);
  return is_cut_off ? node_part(ports.front().to) : part;
}

bool is_out_of_reach(const Tables& tables, const Grant& grant, PartIndex part) {
  const Condition condition = tables.health[part].condition;
  if (is_link_part(part) || !is_out_of_touch(condition)) return false;
  const Plant& plant = *tables.plant;
  const auto is_heard = [&](NodeIndex node) {
    return !plant.is_hosted(node) && is_well(tables.health[node_part(node)].condition);
  };
  return condition == Condition::unreachable ||
         std::ranges::any_of(segments_of(grant.hops), [&](const Segment& segment) {
           const NodeIndex sender = segment.sender(plant);
           const NodeIndex receiver = segment.receiver(plant);
           return (node_part(sender) == part && is_heard(receiver)) ||
                  (node_part(receiver) == part && is_heard(sender));
         });
}

bool may_have_dropped_grants(const Tables& tables, PartIndex part) {
  return tables.health[part].condition == Condition::unreachable && !is_link_part(part) &&
         tables.is_inherited(index_of_part(part));
}

// As the agents choose it: the first silence along the path is the one whose notice gets back to the keeping node.
Trigger trigger_of(const Tables& tables, const Version& version, const Holding& grant, const Holding& fallback,
                   bool may_be_stranded) {
  if (!fallback.grant->is_fallback() || fallback.twin != grant.id ||
      (fallback.phase == Phase::draining && grant.phase != Phase::draining))
    return Trigger::none;
  const auto far_end = [&](const Hop& hop) { return node_part(tables.plant->to(hop.resource)); };
  const auto broken = std::ranges::find_if(grant.grant->hops, [&](const Hop& hop) {
    return is_silent(tables.health_on(*grant.grant, part_of(hop.resource)).condition) ||
           is_bypassed(tables, version, grant, far_end(hop));
  });
  if (broken == grant.grant->hops.end()) return Trigger::none;
  if (const Ranked own = rank_path(tables, fallback);
      !own.works() && !(may_be_stranded && own.grade == Grade::stranded))
    return Trigger::none;
  const auto covers = [&](PartIndex part) { return std::ranges::binary_search(fallback.grant->covers, part); };
  const PartIndex near_end = node_part(tables.plant->from(broken->resource));
  for (const PartIndex end : {far_end(*broken), near_end}) {
    if (covers(end) && is_bypassed(tables, version, grant, end)) return Trigger::silent_end;
  }
  if (covers(part_of(broken->resource))) return Trigger::link;
  if (covers(far_end(*broken))) return Trigger::far_end;
  if (covers(near_end)) return Trigger::near_end;
  if (is_silent(tables.health[part_of(broken->resource)].condition)) return Trigger::none;
  // A way that is silent by itself is only filed under that link. The agents know just its ends.
  for (const Segment& segment : segments_of(grant.grant->hops)) {
    if (std::ranges::none_of(segment.hops, [&](const Hop& hop) { return &hop == &*broken; }) ||
        !is_silent(tables.health_on(*grant.grant, part_of(broken->resource)).condition))
      continue;
    if (covers(node_part(segment.receiver(*tables.plant)))) return Trigger::far_end;
    if (covers(node_part(segment.sender(*tables.plant)))) return Trigger::near_end;
  }
  return Trigger::none;
}

Remnant remnant_of(const Tables& tables, const Holding& holding) {
  const Plant& plant = *tables.plant;
  const Spec& spec = *holding.spec;
  const auto is_dead = [&](PartIndex part) { return is_silent(tables.health_on(*holding.grant, part).condition); };
  return remnant_of(plant, spec, *holding.grant, [&](const WalkedHop& hop) {
    const PartIndex part = part_of(hop.resource);
    // A program that has gone takes no other stage of its node with it.
    if (hop.is_job() && spec.attached && is_silent(tables.health_of(part, program_key(spec, hop.stage())).condition))
      return true;
    return is_dead(part) || is_dead(node_part(plant.from(hop.resource))) || is_dead(node_part(plant.to(hop.resource)));
  });
}

Ranked rank(const Tables& tables, const Version& version, const Holding& holding) {
  Ranked ranked = rank_path(tables, holding);
  ranked.lacks = holding.grant->without.size();
  if (ranked.works()) return ranked;
  ranked.fallback = fallback_of(tables, version, holding);
  if (ranked.fallback != nullptr) {
    ranked.grade = Grade::carried;
  } else if (holding.phase == Phase::installing) {
    if (may_be_carried(tables, version, holding)) ranked.grade = Grade::stranded;
  } else if (!is_line(*holding.spec)) {
    // One that has yet to start never will, since it waits for an answer from each branch.
    const Remnant remnant = remnant_of(tables, holding);
    if (!remnant.sinks.empty() && !lacks_more_than_its_twin(tables, version, holding))
      std::tie(ranked.grade, ranked.lacks) = std::pair(Grade::torn, remnant.without.size());
  }
  return ranked;
}

std::vector<NodeIndex> ends_lacking(const Tables& tables, const Ranked& ranked) {
  return ranked.grade == Grade::torn ? remnant_of(tables, *ranked.holding).without : ranked.holding->grant->without;
}

bool is_stranded_twin(const Tables& tables, const Holding& holding, const Holding& of) {
  return !holding.grant->is_fallback() && (holding.twin == of.id || of.twin == holding.id) && has_twin(*of.spec) &&
         rank_path(tables, holding).grade == Grade::stranded;
}

Roster::Roster(const Tables& tables, const Version& version) {
  for (const Holding& holding : version.grants) {
    if (holding.generation == version.generation && holding.phase != Phase::draining && !holding.grant->is_fallback())
      grants.push_back(rank(tables, version, holding));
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
  const GrantId original = best.twin;
  const auto is_awaited = [&](const Ranked& fallback) { return fallback.works() || fallback.grade == Grade::stranded; };
  fallbacks_ready = std::ranges::none_of(version.grants, [&](const Holding& holding) {
    if (holding.phase == Phase::installing && is_stranded_twin(tables, holding, best)) return kept == 1;
    return holding.phase == Phase::installing && holding.grant->is_fallback() &&
           (holding.twin == best.id || holding.twin == original || holding.twin == grants[kept - 1].holding->id) &&
           is_awaited(rank_path(tables, holding));
  });
}

Exposure exposure_of(const Tables& tables, const Version& version, const std::vector<const Holding*>& family) {
  std::vector<const Grant*> grants(family.size());
  std::ranges::transform(family, grants.begin(), [](const Holding* holding) { return holding->grant.get(); });
  Exposure exposure = exposure_of(*tables.plant, *version.spec, grants);
  if (!family.empty())
    std::ranges::set_intersection(exposure.exposed, family.front()->avoidable, std::back_inserter(exposure.missing));
  return exposure;
}

}  // namespace hollowmere::ledger
