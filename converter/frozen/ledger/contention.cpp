#include "converter/frozen/ledger/contention.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>

#include "converter/frozen/analysis/proof.h"
#include "converter/frozen/ledger/lifecycle.h"
#include "converter/frozen/ledger/timed.h"
#include "converter/frozen/model/graph.h"

namespace frozen::ledger {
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

// A repair may lead over a link of the same failure that has yet to be reported. So it counts only once it runs, unless
// that takes long.
Stake stake_of(const Tables& tables, const Chain& chain, const Spec& spec) {
  if (chain.state != State::displaced) return Stake::none;
  const auto need = need_of(tables, chain);
  if (need && need->is_move) return Stake::none;
  if (!need || need->kind != Need::path) return startup_of(spec) == 0 ? Stake::starting : Stake::none;
  if (tables.has_rules_of(kRelease040) && (is_loading_unheard(tables, chain, *need) || has_no_witness(tables, *need)))
    return Stake::none;
  return !need->is_waiting() ? Stake::none : need->verdict == Condition::suspect ? Stake::suspected : Stake::placeless;
}

Stake stake_of_timed(const Tables& tables, const Chain& chain) {
  const std::optional<Displacement> loss = loss_of_reservation(tables, chain);
  if (!loss) return Stake::none;
  const Need need{.verdict = tables.health_of(*loss).condition, .best = best_upcoming(chain)};
  if (need.best == nullptr || need.is_final() || has_no_witness(tables, need)) return Stake::none;
  return need.verdict == Condition::suspect ? Stake::suspected : Stake::placeless;
}

std::optional<PartIndex> distant_cause_of(const Plant& plant, const Chain& chain) {
  const auto is_on_it = [&](const Holding& one) { return uses(plant, *one.grant, chain.displacement->cause); };
  if (!chain.displacement || std::ranges::any_of(chain.grants, is_on_it)) return std::nullopt;
  return chain.displacement->cause;
}

bool has_lost_an_end(const Tables& tables, const Spec& spec) {
  const auto is_lost = [&](NodeIndex end) { return is_silent(tables.health[node_part(end)].condition); };
  return is_line(spec) && (is_lost(spec.source) || is_lost(spec.sink));
}

}  // namespace

bool Contention::update(const Tables& tables, const Chain& chain) {
  if (tables.has_rules_of(kRelease040) && (chain.state == State::displaced || loss_of_reservation(tables, chain))) {
    causes_[chain.id()] = distant_cause_of(*tables.plant, chain);
  } else if (!causes_.empty()) {
    causes_.erase(chain.id());
  }
  const SpecPtr& spec = leading_spec(chain);
  const bool has_left = displaced.update(*tables.plant, spec, stake_of(tables, chain, *spec));
  const Stake stake = stake_of_timed(tables, chain);
  return timed.update(*tables.plant, stake != Stake::none ? *chain.next().spec : spec, stake) || has_left;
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
  timed.on_new_plant(plant);
}

bool Contenders::update(const Plant& plant, const SpecPtr& spec, Stake stake) {
  const auto needs_memory = [](const Stage& stage) { return stage.memory_mb > 0; };
  if (stake == Stake::placeless || (stake == Stake::suspected && std::ranges::any_of(spec->stages, needs_memory))) {
    placeless_[spec->id] = spec;
  } else if (!placeless_.empty()) {
    placeless_.erase(spec->id);
  }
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
  return waited && !waits;
}

bool Contenders::is_claimed(const Tables& tables, const Grant& grant) const {
  if (placeless_.empty() || !tables.has_rules_of(kRelease040)) return false;
  return std::ranges::any_of(grant.hops, [&](const Hop& hop) {
    const auto may_run = [&](const Stage& stage) {
      return analysis::may_run(*tables.plant, stage, index_of_resource(hop.resource));
    };
    return !is_link_resource(hop.resource) && std::ranges::any_of(placeless_, [&](const auto& one) {
      return !has_lost_an_end(tables, *one.second) && std::ranges::any_of(one.second->stages, may_run);
    });
  });
}

// A device may have another home now.
void Contenders::on_new_plant(const Plant& plant) {
  scarcity_ = {};
  for (const auto& [id, spec] : waiting_) scarcity_.count(plant, *spec, 1);
}

void Contenders::count(const Plant& plant, const Spec& spec, std::int64_t sign) {
  priorities_[spec.priority] += sign;
  if (priorities_[spec.priority] == 0) priorities_.erase(spec.priority);
  scarcity_.count(plant, spec, sign);
}

}  // namespace frozen::ledger
