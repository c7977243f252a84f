#include "controller/repairs.h"

#include <fmt/core.h>
#include <algorithm>

namespace hollowmere::controller {
namespace {

using ledger::Need;
using Freeing = ledger::Repair::Freeing;

planner::Plan plan_for(planner::Planner& planner, const Chain& chain, const Need& need, planner::PlanOptions wishes) {
  if (need.best != nullptr) wishes.release_us = need.best->grant->release_us;
  if (need.kind == Need::standby) wishes.twin = need.best->grant;
  if (need.kind != Need::path || !chain.spec->standby) return planner.plan(*chain.spec, wishes);
  // One path for each displaced chain comes before a second for any.
  Spec alone = *chain.spec;
  alone.standby = false;
  return planner.plan(alone, wishes);
}

std::vector<PartIndex> last_resorts(const ledger::Tables& tables) {
  std::vector<PartIndex> parts;
  for (PartIndex part = 0; part < tables.health.size(); ++part) {
    if (tables.health[part].is_last_resort()) parts.push_back(part);
  }
  return parts;
}

// Rather than be revoked, a chain uses parts that are held back, the room of the grants that it was moving from, and
// room that is kept for chains that may never need it.
void plan_last_resort(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain, const Need& need,
                      const std::vector<PartIndex>& held, const Earmarks* earmarks, planner::Plan& plan) {
  std::vector<GrantPtr> spare = earmarks != nullptr ? earmarks->precautions() : std::vector<GrantPtr>();
  for (const Holding& holding : chain.grants) {
    if (!ledger::is_dead(tables, holding)) spare.push_back(holding.grant);
  }
  if (spare.empty() && held.empty()) return;
  for (const GrantPtr& grant : spare) planner.release(*grant);
  for (const PartIndex part : held) planner.set_open(part, true);
  plan = plan_for(planner, chain, need, {.avoid = held});
  for (const PartIndex part : held) planner.set_open(part, false);
  for (const GrantPtr& grant : spare) planner.book(*grant);
}

// Whether a chain on its last chance may be revoked now. One that has given up its dead grant for a new one, which is
// now in doubt as well, waits for that verdict.
bool is_final(const ledger::Tables& tables, const Chain& chain, const Doubts& doubts) {
  // Its dead grant may be gone, in exchange for one that has turned out not to start.
  const std::optional<PartIndex> cause = (*chain.trouble)->part;
  bool open = cause && std::ranges::binary_search(doubts.early, *cause);
  const auto has_failed_for_good = [&](PartIndex part) {
    const Condition condition = tables.health[part].condition;
    open |= condition >= Condition::suspect;
    return condition == Condition::failed && !std::ranges::binary_search(doubts.early, part);
  };
  const auto is_lost = [&](const Holding& holding) {
    return any_part(*tables.plant, *holding.grant, has_failed_for_good);
  };
  return std::ranges::any_of(chain.grants, is_lost) || !open;
}

RefusalPtr revocation_of(const Chain& chain, Refusal refusal) {
  const Refusal& cause = **chain.trouble;
  refusal.message = fmt::format("{}, and there is no other place: {}", cause.message, refusal.message);
  refusal.reason = Reason::path_failed;
  refusal.part = cause.part;
  return std::make_shared<const Refusal>(std::move(refusal));
}

}  // namespace

Urgency urgency_of(const Chain& chain, const Need& need) {
  return {need.kind, -chain.spec->priority, chain.spec->deadline_us, chain.id()};
}

std::vector<ChainPtr> most_urgent_first(const ledger::Tables& tables, std::span<const ChainPtr> chains) {
  std::vector<std::pair<Urgency, ChainPtr>> needy;
  for (const ChainPtr& chain : chains) {
    if (const auto need = ledger::need_of(tables, *chain)) needy.emplace_back(urgency_of(*chain, *need), chain);
  }
  std::ranges::sort(needy);
  std::vector<ChainPtr> sorted;
  sorted.reserve(needy.size());
  for (auto& [urgency, chain] : needy) sorted.push_back(std::move(chain));
  return sorted;
}

Round plan_repairs(const ledger::Tables& tables, planner::Planner& planner, std::span<const ChainPtr> chains,
                   const Doubts& doubts, bool explain, Earmarks* earmarks) {
  std::vector<std::optional<Need>> needs;
  std::vector<bool> final;
  std::vector<GrantPtr> freed;
  const auto free_dead = [&](const Chain& chain) {
    for (const Holding& holding : chain.grants) {
      if (ledger::is_dead(tables, holding)) planner.release(*freed.emplace_back(holding.grant));
    }
  };
  const auto take_back = [&](std::size_t but) {
    for (; freed.size() > but; freed.pop_back()) planner.book(*freed.back());
  };
  for (const ChainPtr& chain : chains) {
    const auto& need = needs.emplace_back(ledger::need_of(tables, *chain));
    if (final.emplace_back(need && need->last_chance && is_final(tables, *chain, doubts))) free_dead(*chain);
  }
  std::optional<std::vector<PartIndex>> held;

  Round round{.repair = {.plant_version = tables.plant_version}, .refusals = std::vector<RefusalPtr>(chains.size())};
  for (std::size_t index = 0; index < chains.size(); ++index) {
    if (!needs[index]) continue;
    const Chain& chain = *chains[index];
    const Need& need = *needs[index];
    ledger::Repair::Item item{.id = chain.id(), .generation = chain.generation};
    if (need.last_chance) item.frees_dead = final[index] ? Freeing::first : Freeing::in_exchange;
    if (earmarks != nullptr)
      earmarks->book_above(need.kind == Need::path ? chain.spec->priority : -1, tables, planner, doubts.avoid);
    const std::size_t freed_before = freed.size();
    if (need.last_chance && !final[index]) free_dead(chain);
    planner::Plan plan = plan_for(planner, chain, need, {.avoid = doubts.avoid, .explain = explain || final[index]});
    if (final[index] && std::holds_alternative<Refusal>(plan)) {
      if (!held) held = last_resorts(tables);
      plan_last_resort(tables, planner, chain, need, *held, earmarks, plan);
    }
    if (Refusal* refusal = std::get_if<Refusal>(&plan); refusal == nullptr) {
      item.grants = std::move(std::get<std::vector<GrantPtr>>(plan));
      if (need.kind == Need::standby) item.twin = need.best->id;
      for (const GrantPtr& grant : item.grants) planner.book(*round.booked.emplace_back(grant));
    } else if (final[index]) {
      item.revocation = round.refusals[index] = revocation_of(chain, std::move(*refusal));
    } else {
      take_back(freed_before);
      if (need.kind == Need::path) {
        const bool has_way = refusal->reason != Reason::path_unhealthy;
        if (has_way) round.short_of_room.push_back(chain.id());
        if (earmarks != nullptr) has_way ? earmarks->add(chains[index]) : earmarks->add_barred(chains[index], tables);
      }
      round.refusals[index] = std::make_shared<const Refusal>(std::move(*refusal));
      continue;
    }
    round.repair.items.push_back(std::move(item));
  }

  if (earmarks != nullptr) earmarks->release(planner);
  take_back(0);
  return round;
}

}  // namespace hollowmere::controller
