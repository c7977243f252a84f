// How the ledger takes on effects that a Decider has worked out. Nothing here may let a rule change the tables: the
// controller that decided may run another release. The indexes may follow this release's rules, since they are not
// stored.

#include <fmt/core.h>
#include <algorithm>

#include "base/codec.h"
#include "ledger/effects.h"
#include "ledger/failures/distant_stakes.h"
#include "ledger/grants/book_chains.h"

namespace hollowmere::ledger {
namespace {

bool holds(const Chain* chain, const Holding& holding) {
  return chain != nullptr && std::ranges::any_of(chain->grants, [&](const Holding& own) {
           return own.id == holding.id && (own.grant == holding.grant || *own.grant == *holding.grant);
         });
}

}  // namespace

Outcome Ledger::replay(const Effects& effects) {
  const Revision before = tables_.revision;
  const Bookkeeping& books = effects.books;
  const auto reaches_far = [&](const Row<Health>& row) {
    return bears_on_distant_stakes(tables_, row.position, row.value.condition);
  };
  const bool concerns_all =
      effects.rare && (effects.rare->changes_plant() || std::ranges::any_of(effects.rare->health, reaches_far));
  if (effects.rare) replay_rare(*effects.rare);
  replay_statuses(effects);
  contention_.lapse(tables_);
  if (effects.rare && (concerns_all || !effects.rare->parts.empty())) {
    renew_needs(effects.rare->parts, before);
    weigh_stakes(effects.rare->parts, concerns_all);
  }
  std::tie(tables_.next_grant, tables_.openings, tables_.reliefs) =
      std::tie(books.next_grant, books.openings, books.reliefs);
  if (books.key_use == Bookkeeping::first) remember(books.claim, effects.outcome);
  if (!keeps_the_past_) return {};

  for (const HistoryEntry& entry : books.history) tables_.history.add(entry, remembered_);
  for (const EndedDuty& duty : books.ended) tables_.ended.push_back(duty);
  while (tables_.ended.size() > remembered_) tables_.ended.pop_front();
  if (books.key_use != Bookkeeping::repeated) {
    Outcome outcome = effects.outcome;
    outcome.nominated.value = books.is_nominated;
    return outcome;
  }
  const auto first = shard(books.claim).find(Key{books.claim.key_high, books.claim.key_low});
  if (first == shard(books.claim).end())
    throw DecodeError("an entry of the log repeats a key that the ledger does not have");
  Outcome outcome = tables_.outcome_at(first->second);
  outcome.repeated.value = true;
  return outcome;
}

void Ledger::replay_rare(const RareEffects& rare) {
  if (rare.time) std::tie(tables_.time_us, tables_.wall_us) = std::tie(rare.time->plant_us, rare.time->wall_us);
  for (const auto& [part, health] : rare.health) {
    tables_.health.grow(part + 1);
    tables_.set_health(part, health);
  }
  const auto set_rows = [](auto& table, const auto& rows) {
    for (const auto& [position, value] : rows) {
      table.grow(position + 1);
      table.edit(position) = value;
    }
  };
  set_rows(tables_.addresses, rare.addresses);
  set_rows(tables_.agent_keys, rare.agent_keys);
  if (const auto& small = rare.small_tables.value) {
    require_support(small->after.feature_version);
    const bool has_other_nominations = tables_.nominations != small->after.nominations;
    small_fields_of(tables_) = small_fields_of(small->after);
    if (has_other_nominations) nominated_ = NominationIndex(tables_.nominations);
  }
  if (rare.changes_plant()) {
    take_plant(change_by(rare.layout ? edit_between(plant(), Plant(**rare.layout)) : *rare.plant_edit, plant()));
    may_be_unsound_ |= tables_.feature_version < kLeastFeatureVersion;
  }
  if (rare.forget) run(*rare.forget);
}

void Ledger::replay_statuses(const Effects& effects) {
  auto change = effects.books.changes.begin();
  const auto store_changes = [&] {
    for (; change != effects.books.changes.end() && change->revision <= tables_.revision; ++change)
      change_store_.store(tables_, change->change);
  };
  // A grant may take room that a later revision of the same command frees.
  std::vector<GrantPtr> doubtful;
  std::vector<GrantPtr> booked;
  Unsettled unsettled(occupancy_);
  for (const auto& [before, after] : effects.statuses) {
    store_changes();
    if (after->revision != ++tables_.revision)
      throw DecodeError(
          fmt::format("an entry of the log has revision {} in place of {}", after->revision, tables_.revision));
    for (const Holding& holding : before ? before->grants : std::span<const Holding>()) {
      if (holds(after.get(), holding)) continue;
      occupancy_.release(*holding.grant);
      std::erase(doubtful, holding.grant);
      std::erase(booked, holding.grant);
    }
    rebook_old_room(before.get(), *after);
    for (const Holding& holding : after->grants) {
      if (holds(before.get(), holding)) continue;
      if (!occupancy_.book(holding.grant)) {
        doubtful.push_back(holding.grant);
      } else if (plant().has_segments()) {
        booked.push_back(holding.grant);
      }
    }
    contention_.update(tables_, *after);
    change_store_.count(before.get(), *after);
    replace_expiry(before.get(), *after);
    store_.store(tables_, after);
    if (keeps_the_past_) changes_.push_back({before, after});
    if (keeps_the_past_) tables_.note_last_statuses(before, after, remembered_);
  }
  store_changes();
  // The leader has taken these changes as far as they go.
  while (change_store_.take_touched()) continue;
  unsettled.settle();
  std::ranges::copy_if(booked, std::back_inserter(doubtful),
                       [&](const GrantPtr& grant) { return overbooks_a_port(occupancy_, *grant); });
  for (const GrantPtr& grant : doubtful) {
    occupancy_.release(*grant);
    if (occupancy_.book(grant)) continue;
    // An earlier release may have booked less for the same grant.
    if (tables_.feature_version >= kLeastFeatureVersion)
      throw DecodeError(fmt::format("an entry of the log overbooks the plant at revision {}", tables_.revision));
    may_be_unsound_ = true;
  }
}

// A chain on those parts may need something else now, though its status is the same.
void Ledger::renew_needs(const std::vector<PartIndex>& parts, Revision settled_after) {
  resettled_ = chains_on(parts);
  std::erase_if(resettled_, [&](const ChainPtr& chain) { return chain->revision > settled_after; });
  for (const ChainPtr& chain : resettled_) contention_.update(tables_, *chain);
}

[[gnu::flatten]] void Ledger::prefetch_effects(std::span<const Effects> wave) const {
  const auto prefetch_key = [this](const Claim& claim) { shard(claim).prefetch(Key{claim.key_high, claim.key_low}); };
  std::size_t oldest = tables_.decisions.begin_position();  // each new key pushes one out
  Wave::List<const Chain*> chains;
  for (const Effects& effects : wave) {
    hollowmere::prefetch(effects.statuses.data());
    hollowmere::prefetch(effects.books.changes.data());
    if (keeps_the_past_ && !effects.books.history.empty()) hollowmere::prefetch(effects.books.history.data());
    if (effects.books.key_use != Bookkeeping::first) continue;
    prefetch_key(effects.books.claim);
    if (tables_.decisions.size() >= remembered_ && oldest < tables_.decisions.end_position())
      prefetch_key(tables_.decisions.label(oldest++));
  }
  for (const Effects& effects : wave) {
    if (effects.statuses.size() != 1) continue;
    chains.push_back(effects.statuses.front().after.get());
    if (effects.statuses.front().before) chains.push_back(effects.statuses.front().before.get());
  }
  prefetch_chains(chains);
  Wave touched;
  for (const Effects& effects : wave) {
    if (effects.statuses.size() != 1) continue;
    const auto& [before, after] = effects.statuses.front();
    touched.ids.push_back(after->id());
    for (const Holding& holding : after->grants) {
      if (!holds(before.get(), holding)) touched.grants.push_back(holding.grant.get());
    }
  }
  prefetch(touched.ids);
  prefetch_hops(touched.grants);
  occupancy_.prefetch(touched.grants);
}

}  // namespace hollowmere::ledger
