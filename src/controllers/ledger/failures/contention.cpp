#include "ledger/failures/contention.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <concepts>
#include <ranges>

#include "analysis/proof.h"
#include "ledger/failures/hit.h"
#include "ledger/failures/need.h"
#include "ledger/failures/vicinity.h"
#include "model/graph.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

using Stake = Contenders::Stake;

// No verdict comes on a link while no controller reaches either end, so a wait for it would have no end.
bool has_no_witness(const Tables& tables, const Need& need) {
  if (need.best == nullptr || need.is_final()) return false;
  // A device falls silent with its only cable, and lives in its switch's agent.
  const auto is_away = [&](NodeIndex end, NodeIndex other) {
    return tables.health[node_part(tables.plant->home(end) == other ? other : end)].condition == Condition::unreachable;
  };
  // Nobody can speak of a silent node either, if all its neighbours are away.
  const auto is_unwatched = [&](NodeIndex node) {
    return is_silent(tables.health[node_part(node)].condition) &&
           std::ranges::all_of(tables.plant->ports(node), [&](const Plant::Port& port) {
             return tables.plant->home(port.to) == node || is_away(port.to, node);
           });
  };
  return any_part(*tables.plant, *need.best->grant, [&](PartIndex part) {
    if (!is_link_part(part) || !is_silent(tables.health[part].condition)) return false;
    const Link& link = tables.plant->links()[index_of_part(part)];
    return (is_away(link.a, link.b) && is_away(link.b, link.a)) || is_unwatched(link.a) || is_unwatched(link.b);
  });
}

// No room helps a chain without its ends. If the alarm on those is false, it needs none either, unless that alarm has
// only come on top of the failure of one of its edge nodes. Room is then kept for it until its ends have failed for
// good.
bool is_cut_off(const Tables& tables, const Need& need) {
  const auto is_dead_edge = [&](const Hop& hop) {
    return !is_link_resource(hop.resource) && is_silent(tables.health[part_of(hop.resource)].condition);
  };
  const bool needs_room = need.best == nullptr || std::ranges::any_of(need.best->grant->hops, is_dead_edge);
  std::vector<NodeIndex> lost;
  for (const NodeIndex end : ends_of(need.spec())) {
    if (tables.health[node_part(end)].condition >= (needs_room ? Condition::failed : Condition::suspect))
      lost.push_back(end);
  }
  return !lost.empty() && remnant_of(need.spec(), lost).sinks.empty();
}

// A graph that has lost a sink, until it is mended or has given the sink up.
Stake stake_of_graph(const Tables& tables, const Version& version) {
  const auto need = version.displacement ? need_of_version(tables, version) : std::nullopt;
  const bool waits = need && need->kind == Need::branch && need->has_lost_a_sink && !need->is_final();
  return waits && !has_no_witness(tables, *need) ? Stake::suspected : Stake::none;
}

// A repair may lead over a link of the same failure that has yet to be reported. So it counts only once it runs, unless
// that takes long.
Stake stake_of(const Tables& tables, const Version& version) {
  if (!version.has_frames || version.has_no_place) return Stake::none;
  if (version.state != State::displaced) return stake_of_graph(tables, version);
  const auto need = need_of_version(tables, version);
  if (!need || need->kind != Need::path) return startup_of(*version.spec) == 0 ? Stake::starting : Stake::none;
  if (is_loading_unheard(tables, *need) || has_no_witness(tables, *need)) return Stake::none;
  if (!need->is_waiting()) return Stake::none;
  if (is_cut_off(tables, *need)) return Stake::cut_off;
  return need->verdict == Condition::suspect ? Stake::suspected : Stake::placeless;
}

// When the two seconds end for the last of the version's repairs that pass the test. Nothing if there is none.
std::optional<Micros> end_of_repairs(const Version& version, std::predicate<Holding> auto test) {
  std::optional<Micros> end_us;
  for (const Holding& holding : version.grants) {
    if (holding.repairs && test(holding))
      end_us = std::max(end_us, std::optional(holding.repairs->began_us() + micros(timers::kPromise)));
  }
  return end_us;
}

// No verdict ends the wait for a grant that does not start, so it holds others up only for its two seconds.
Micros end_of_start(const Chain& chain) {
  const auto is_starting = [](const Holding& holding) { return holding.phase == Phase::installing; };
  return end_of_repairs(chain.leading(), is_starting).value_or(chain.changed_us + micros(timers::kPromise));
}

// A stake that time alone ends must lapse, since no command need touch its chain then. That of a graph which runs on
// lasts only for the two seconds of its failure (Need::has_lost_a_sink).
Micros end_of_stake(const Chain& chain, Stake stake) {
  if (stake == Stake::starting) return end_of_start(chain);
  const Version& leading = chain.leading();
  const bool runs_on = stake != Stake::none && leading.state != State::displaced;
  return runs_on ? leading.displacement->began_us() + micros(timers::kPromise) : kNever;
}

std::optional<PartIndex> distant_cause_of(const Plant& plant, const Version& chain) {
  const auto is_on_it = [&](const Holding& one) { return uses(plant, *one.grant, chain.displacement->cause); };
  if (!chain.displacement || std::ranges::any_of(chain.grants, is_on_it)) return std::nullopt;
  return chain.displacement->cause;
}

// The other edge nodes on its switches that have a lane with nothing booked.
std::vector<NodeIndex> idle_neighbours_of(const Tables& tables, const Occupancy& occupancy, NodeIndex edge) {
  const Plant& plant = *tables.plant;
  const auto is_open = [&](const Plant::Port& port) {
    return tables.health[link_part(port.link)].takes_grants() && tables.health[node_part(port.to)].takes_grants();
  };
  std::vector<NodeIndex> idle;
  for (const Plant::Port& uplink : plant.ports(edge) | std::views::filter(is_open)) {
    for (const Plant::Port& port : plant.ports(uplink.to) | std::views::filter(is_open)) {
      if (port.to == edge || plant.nodes()[port.to].kind != NodeKind::edge) continue;
      const auto has_room = [&](auto booked) { return booked < plant.nodes()[port.to].lanes; };
      if (std::ranges::all_of(occupancy.row(node_resource(port.to)), has_room)) idle.push_back(port.to);
    }
  }
  return idle;
}

// Whether one of those would serve the chain as well as `edge`. Idle lanes say nothing of memory or of processes.
bool has_substitute(const Plant& plant, const Spec& spec, NodeIndex edge, std::span<const NodeIndex> idle) {
  return !spec.attached && std::ranges::all_of(spec.stages, [&](const Stage& stage) {
    const auto may_run = [&](NodeIndex node) { return analysis::may_run(plant, stage, node); };
    const auto is_alike = [&](NodeIndex node) {
      return may_run(node) && plant.nodes()[node].labels == plant.nodes()[edge].labels;
    };
    return !may_run(edge) || (stage.memory_mb == 0 && std::ranges::any_of(idle, is_alike));
  });
}

}  // namespace

bool Contention::update(const Tables& tables, const Chain& chain) {
  const Version& leading = chain.leading();
  if (leading.state == State::displaced || leading.displacement) {
    causes_[chain.id()] = distant_cause_of(*tables.plant, leading);
  } else if (!causes_.empty()) {
    causes_.erase(chain.id());
  }
  const Stake stake = stake_of(tables, leading);
  if (stake >= Stake::suspected) {
    unplaced_.insert(chain.id());
  } else if (!unplaced_.empty()) {
    unplaced_.erase(chain.id());
  }
  const std::optional<Micros> flagged_until_us =
      end_of_repairs(leading, [&](const Holding& holding) { return is_flagged(tables, holding); });
  repaired_.update(tables, leading.spec, flagged_until_us ? Stake::suspected : Stake::none,
                   flagged_until_us.value_or(kNever));
  return displaced.update(tables, leading.spec, stake, end_of_stake(chain, stake));
}

bool Contention::lapse(const Tables& tables) {
  repaired_.lapse(tables);
  return displaced.lapse(tables);
}

bool Contention::want(const Tables& tables, const Occupancy& occupancy, const Grant& grant) const {
  return displaced.want(tables, occupancy, grant) || (!unplaced_.empty() && repaired_.want(tables, occupancy, grant));
}

std::vector<std::string> Contention::that_depend_on(std::span<const PartIndex> parts, bool any) const {
  const absl::flat_hash_set<PartIndex> changed(parts.begin(), parts.end());
  std::vector<std::string> ids;
  for (const auto& [id, cause] : causes_) {
    if (any || (cause && changed.contains(*cause))) ids.push_back(id);
  }
  return ids;
}

void Contention::on_new_plant(const Plant& plant) {
  displaced.on_new_plant(plant);
  repaired_.on_new_plant(plant);
}

void Contenders::set_lapse(const std::string& id, Micros until_us) {
  if (const auto known = lapse_of_.empty() ? lapse_of_.end() : lapse_of_.find(id); known != lapse_of_.end()) {
    lapses_.erase({known->second, id});
    lapse_of_.erase(known);
  }
  if (until_us == kNever) return;
  lapses_.emplace(until_us, id);
  lapse_of_.emplace(id, until_us);
}

bool Contenders::lapse(const Tables& tables) {
  const bool is_due = next_lapse() <= tables.time_us;
  while (next_lapse() <= tables.time_us) {
    const SpecPtr spec = waiting_.at(lapses_.begin()->second);
    update(tables, spec, Stake::none, kNever);
  }
  return is_due;
}

bool Contenders::update(const Tables& tables, const SpecPtr& spec, Stake stake, Micros until_us) {
  const Plant& plant = *tables.plant;
  if (until_us <= tables.time_us) stake = Stake::none;
  set_lapse(spec->id, stake == Stake::none ? kNever : until_us);
  const auto needs_memory = [](const Stage& stage) { return stage.memory_mb > 0; };
  const auto list_if = [&](Specs& specs, bool belongs) {
    if (belongs) specs[spec->id] = spec;
    if (!belongs && !specs.empty()) specs.erase(spec->id);
  };
  list_if(connected_, stake > Stake::cut_off);
  list_if(placeless_,
          stake == Stake::placeless || (stake == Stake::suspected && std::ranges::any_of(spec->stages, needs_memory)));
  const bool waits = stake != Stake::none;
  const auto known = waiting_.empty() ? waiting_.end() : waiting_.find(spec->id);
  const bool waited = known != waiting_.end();
  if (waited && waits && known->second == spec) return false;
  if (waited) {
    count(plant, *known->second, -1);
    waiting_.erase(known);
  }
  if (waits) {
    count(plant, *spec, 1);
    waiting_.emplace(spec->id, spec);
  }
  if (waiting_.empty() && waited) reach_ = {};
  return waited && !waits;
}

bool Contenders::is_contested(const Tables& tables, const Occupancy& occupancy, const Grant& grant) const {
  return std::ranges::any_of(grant.hops,
                             [&](const Hop& hop) { return scarcity_.is_scarce(tables, occupancy, hop.resource); });
}

bool Contenders::want(const Tables& tables, const Occupancy& occupancy, const Grant& grant) const {
  if (connected_.empty()) return false;
  const Vicinity vicinity(tables, occupancy, connected_);
  return std::ranges::any_of(grant.hops, [&](const Hop& hop) {
    if (!vicinity.contains(hop.resource)) return false;
    const auto can_use = [&](const auto& one) { return reach_.can_use(*tables.plant, *one.second, hop.resource); };
    if (scarcity_.is_scarce(tables, occupancy, hop.resource)) return std::ranges::any_of(connected_, can_use);
    if (is_link_resource(hop.resource) || placeless_.empty()) return false;
    const NodeIndex edge = index_of_resource(hop.resource);
    const std::vector<NodeIndex> idle = idle_neighbours_of(tables, occupancy, edge);
    return std::ranges::any_of(placeless_, [&](const auto& one) {
      return !has_substitute(*tables.plant, *one.second, edge, idle) && can_use(one);
    });
  });
}

// A device may have another home now.
void Contenders::on_new_plant(const Plant& plant) {
  scarcity_ = {};
  reach_ = {};
  for (const auto& [id, spec] : waiting_) scarcity_.count(plant, *spec, 1);
}

void Contenders::count(const Plant& plant, const Spec& spec, std::int64_t sign) {
  priorities_[spec.priority] += sign;
  if (priorities_[spec.priority] == 0) priorities_.erase(spec.priority);
  scarcity_.count(plant, spec, sign);
}

}  // namespace hollowmere::ledger
