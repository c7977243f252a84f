// The ledger's rules for displaced chains: who gets room first, who gives way, and when a revocation stands.

#include <fmt/core.h>
#include <algorithm>

#include "converter/frozen/ledger/handover.h"
#include "converter/frozen/ledger/ledger.h"
#include "converter/frozen/ledger/lifecycle.h"
#include "converter/frozen/ledger/roster.h"
#include "converter/frozen/ledger/timed.h"
#include "converter/frozen/model/protection.h"
#include "converter/frozen/model/timers.h"

namespace frozen::ledger {
namespace {

// The chain is displaced by its own failure again, and is then placed or revoked like any other.
Chain without_repair(const Plant& plant, Chain chain, GrantId grant, const Right& winner) {
  const auto holding = std::ranges::find(chain.grants, grant, &Holding::id);
  Refusal trouble{.reason = Reason::path_failed, .part = holding->repairs->cause};
  trouble.message =
      fmt::format("{} on its path has failed, and {}, {}, needed its new place",
                  describe(plant, *chain.spec, *holding->repairs), winner.chain->id(),
                  winner.turn.first < turn_of(chain).first ? "of a higher priority" : "with a tighter deadline");
  chain.trouble = std::make_shared<const Refusal>(std::move(trouble));
  chain.displacement = holding->repairs;
  chain.grants.erase(holding);
  return chain;
}

// Whether a graph's new grants have no hop but those that it holds already.
bool is_what_is_left(const Chain& chain, const Spec& spec, const std::vector<GrantPtr>& grants) {
  return std::ranges::all_of(grants, [&](const GrantPtr& grant) {
    return std::ranges::all_of(walk(spec, *grant), [&](const WalkedHop& hop) {
      return std::ranges::any_of(chain.grants, [&](const Holding& own) {
        return (grant->is_fallback() || !own.grant->is_fallback()) && has_hop(*own.grant, *hop.hop, hop.message);
      });
    });
  });
}

// A real sink takes the first copy, which must not be one that lacks an input.
bool may_run_beside_a_repair(const Tables& tables, const Holding& rest) {
  return !rest.spec->attached || remnant_of(tables, rest).spared.empty();
}

// Its revocation would free those grants, but too late for the other chains that have their last try now.
bool forfeits_its_reservation(const Tables& tables, const Chain& chain) {
  const std::optional<Displacement> loss =
      chain.state == State::displaced ? loss_of_reservation(tables, chain) : std::nullopt;
  const std::optional<Need> need = loss ? need_of(tables, chain) : std::nullopt;
  return need && need->is_last_chance() && !need->is_move && std::ranges::all_of(chain.grants, [&](const Holding& one) {
           return !chain.is_upcoming(one) || rank(tables, chain, one).own_grade == Grade::failed;
         });
}

}  // namespace

bool Ledger::competes(std::span<const GrantPtr> grants) const {
  return std::ranges::any_of(grants, [&](const GrantPtr& grant) {
    return contention_.displaced.want(tables_, occupancy_, *grant) ||
           contention_.timed.want(tables_, occupancy_, *grant);
  });
}

// Gives the grants back if they take room that a displaced chain is waiting for.
bool Ledger::yields(const std::vector<GrantPtr>& booked) {
  if (!competes(booked)) return false;
  for (const GrantPtr& grant : booked) occupancy_.release(*grant);
  return true;
}

// Of a part, or of a grant that is about to be released.
void Ledger::count_opening(const Grant* freed) {
  ++tables_.openings;
  if (contention_.displaced.empty()) return;
  // A failure frees thousands of grants at once, which are not worth weighing one by one.
  if (freed == nullptr || !tables_.takes_grant(*freed) ||
      contention_.displaced.is_contested(tables_, occupancy_, *freed))
    ++tables_.reliefs;
}

// While nobody waits for room they stay, and a chain that is still starting elsewhere can go back to its own.
void Ledger::free_lost_grants(std::span<ChainPtr> chains) {
  if (contention_.displaced.empty()) return;
  for (ChainPtr& present : chains) {
    const bool with_upcoming = forfeits_its_reservation(tables_, *present);
    const auto goes = [&](const Holding& holding) {
      return is_forfeit(tables_, *present, holding) || (with_upcoming && present->is_upcoming(holding));
    };
    if (std::ranges::none_of(present->grants, goes)) continue;
    Chain chain = *present;
    std::erase_if(chain.grants, goes);
    present = publish(present, std::move(chain));
  }
}

Outcome Ledger::run(const Repair& repair) {
  if (repair.plant_version != tables_.plant_version) return {.again = true};
  // What this round frees itself, its planner has known of.
  const bool is_current = repair.basis == tables_.reliefs;
  Outcome outcome;
  for (const Repair::Item& item : repair.items) {
    // A chain may have recovered, moved or ended since the round was planned.
    const ChainPtr before = find(item.id);
    if (!before || before->spec_revision != item.spec_revision) continue;
    if (item.revocation) {
      revoke(before, item, is_current);
    } else if (item.gives_up) {
      give_up_unfit(before);
    } else if (auto need = need_of(tables_, *before)) {
      for (const Need& later : later_needs_of(tables_, *before)) {
        if (item.generation == later.generation) need = later;
      }
      if (item.twin != 0) need = need_while_stuck(tables_, *before, *need).value_or(*need);
      const bool waits = !place(before, *need, item);
      if (item.promotes && need->may_promote() && find(item.id) == before) {
        promote(before, *need);
      } else {
        outcome.waits |= waits;
      }
    }
  }
  return outcome;
}

void Ledger::revoke(const ChainPtr& before, const Repair::Item& item, bool is_current) {
  if (before->state != State::revoked) {
    const auto need = need_of(tables_, *before);
    if (!need || !need->is_last_chance()) return;
    if (item.generation != need->generation && tables_.has_rules_of(kRelease040)) return;
    const bool has_time =
        before->displacement && tables_.time_us < before->displacement->began_us() + micros(timers::kRecheckUntil);
    if (has_time && !is_current) return;
    const bool is_earlier = before->is_earlier(need->generation);
    if (!is_earlier && !before->dormant) {
      // A new spec that loses its place before it has run must not cost the chain that the old one can still serve.
      if (take_back(before, no_result((need->is_move ? *item.revocation : *before->trouble)->message))) return;
    } else if (is_earlier && !before->source_missing && !before->sink_missing) {
      // The new spec is all that is left, and is displaced until it runs.
      Chain chain = *before;
      std::erase_if(chain.grants, [&](const Holding& holding) {
        return holding.phase != Phase::draining && chain.is_earlier(holding.generation);
      });
      chain.earlier.reset();
      return void(publish(before, std::move(chain)));
    }
  }
  Chain chain = *before;
  undergo(chain, LifeEvent::revoke, *item.revocation);
  publish_revoked(before, std::move(chain));
}

ChainPtr Ledger::readmit(const ChainPtr& before, const std::vector<GrantPtr>& booked) {
  Chain chain = *before;
  chain.spec = revoked_spec(*before);
  undergo(chain, LifeEvent::admit);
  chain.generation = tables_.revision + 1;
  if (before->is_waiting()) chain.spec_revision = chain.generation;
  chain.due_us = 0;
  if (needs_handover(tables_, chain, *chain.spec)) chain.handover_us = 0;
  add_grants(chain, booked);
  return publish(before, std::move(chain));
}

// False if the chain has a path, and must wait for those that have none. An item that has lost a race does nothing.
bool Ledger::place(const ChainPtr& before, const Need& need, const Repair::Item& item) {
  const bool moves_whole =
      need.kind == Need::protection && item.twin == 0 && (!need.lacks_standby || tables_.has_rules_of(kRelease030));
  const bool adds_twins = need.kind == Need::protection && !moves_whole;
  if (item.grants.empty() || item.generation != need.generation || item.twin != (adds_twins ? need.best->id : 0))
    return true;
  const auto is_closed = [&](PartIndex part) {
    return !is_open_to(tables_, *before, need, part, need.has_last_resort());
  };
  if (std::ranges::any_of(item.grants, [&](const GrantPtr& grant) {
        return any_part(plant(), *grant, is_closed) || !tables_.programs->can_run(*grant);
      }))
    return true;
  if (need.kind == Need::upcoming) return place_upcoming(before, need, item);
  if (need.kind == Need::readmission) {
    if (!book_all(item.grants)) return true;
    if (yields(item.grants)) return false;
    readmit(before, item.grants);
    return true;
  }

  Chain chain = *before;
  std::vector<GrantPtr> replaced;
  std::erase_if(chain.grants, [&](const Holding& holding) {
    const bool goes = std::ranges::count(item.replaces, holding.id) > 0 &&
                      gives_up(tables_, *before, need, holding, need.is_last_chance());
    if (goes) replaced.push_back(holding.grant);
    return goes;
  });
  if (!book_instead(item.grants, replaced) &&
      !(need.has_last_resort() && preempt(right_of(tables_, *before, need), item, replaced)))
    return true;
  const bool is_pruned = need.mends_a_graph() && is_what_is_left(*before, spec_for(*before, need), item.grants);
  const bool comes_first = (need.kind == Need::path && !need.is_move) || is_pruned ||
                           (need.has_lost_a_sink && !contention_.displaced.has_priority_above(priority_of(*before)));
  if (!comes_first && yields(item.grants)) return false;
  for (Holding& holding : chain.grants)
    holding.superseded |= moves_whole && !holding.grant->is_fallback() && !chain.is_upcoming(holding) &&
                          !chain.is_earlier(holding.generation);
  // With no duty and no grant, nothing would tell its sinks when to expect frames.
  if (!chain.duty && !chain.handover_us && need.best == nullptr && needs_handover(tables_, chain, *chain.spec))
    chain.handover_us = 0;
  const bool regains_a_sink = need.has_lost_a_sink && !is_pruned && tables_.has_rules_of(kRelease040);
  if (regains_a_sink) keep_spared_sinks(chain, need, item);
  add_grants(chain, item.grants, item.twin);
  if (moves_whole && tables_.has_rules_of(kRelease030))
    chain.grants[chain.grants.size() - item.grants.size()].purpose = Purpose::heal;
  // What stands in for a provisional grant, or beside it, is provisional too.
  const bool ends_outage = tables_.has_rules_of(kRelease040) ? need.is_outage() && !is_pruned : need.kind == Need::path;
  const bool inherits =
      need.best != nullptr && (is_provisional(tables_, *need.best) || need.best->phase == Phase::installing ||
                               !tables_.has_rules_of(kRelease040));
  for (Holding& added : std::span(chain.grants).last(item.grants.size())) {
    added.repairs = ends_outage ? before->displacement : inherits ? need.best->repairs : std::nullopt;
    assign(added, chain, need);
  }
  publish(before, std::move(chain));
  return true;
}

// Books the grants for a timed change that has lost its path. Of its own priority, a chain that is out comes first
// until the verdict is final.
Ledger::Booking Ledger::book_reservation(const Chain& chain, const Need& need, const Repair::Item& item,
                                         const std::vector<GrantPtr>& lost) {
  const int priority = (*chain.next().spec)->priority;
  const auto comes_first = [&](const Contenders& others, int above) {
    return others.has_priority_above(above) && std::ranges::any_of(item.grants, [&](const GrantPtr& grant) {
             return others.want(tables_, occupancy_, *grant);
           });
  };
  const bool fits = book_instead(item.grants, lost);
  if (comes_first(contention_.displaced, need.is_final() ? priority : priority - 1) ||
      comes_first(contention_.timed, priority)) {
    if (fits) {
      for (const GrantPtr& grant : item.grants) occupancy_.release(*grant);
    }
    return Booking::waits;
  }
  return fits || (need.has_last_resort() && preempt(right_of(tables_, chain, need), item, lost)) ? Booking::made
                                                                                                 : Booking::lost;
}

// The graph's repair can be taken back, so what is left of its old grant runs beside that for so long.
void Ledger::keep_spared_sinks(Chain& chain, const Need& need, const Repair::Item& item) {
  auto rest = std::ranges::find(chain.grants, need.best->id, &Holding::id);
  if (need.kind == Need::branch) {
    if (!item.remnant || !is_what_is_left(chain, spec_for(chain, need), {*item.remnant}) || !book_all({*item.remnant}))
      return;
    add_grants(chain, {*item.remnant});
    assign(chain.grants.back(), chain, need);
    rest = chain.grants.end() - 1;
  }
  if (rest != chain.grants.end() && may_run_beside_a_repair(tables_, *rest))
    rest->stays_until_us = chain.displacement->began_us() + micros(timers::kPromise);
}

// Books the item's grants if they fit without the yielding ones and without its victims, which then lose theirs.
bool Ledger::preempt(const Right& right, const Repair::Item& item, std::vector<GrantPtr> yielding) {
  std::vector<const Repair::Victim*> victims;
  for (const Repair::Victim& victim : item.preempts) {
    const ChainPtr other = find(victim.id);
    if (!other) continue;
    const auto holding = std::ranges::find(other->grants, victim.grant, &Holding::id);
    if (holding == other->grants.end() || !may_preempt(tables_, right, *other, *holding)) continue;
    if (std::ranges::count(yielding, holding->grant) > 0) continue;
    yielding.push_back(holding->grant);
    victims.push_back(&victim);
  }
  if (victims.empty() || !book_instead(item.grants, yielding)) return false;
  // Those that free come first, so that no revision is overbooked.
  for (const Repair::Victim* victim : victims) {
    const ChainPtr other = find(victim->id);
    if (std::ranges::count(other->grants, victim->grant, &Holding::id) == 0) continue;  // it went with its twin
    publish(other, without_repair(plant(), *other, victim->grant, right));
  }
  return true;
}

}  // namespace frozen::ledger
