#include "converter/import.h"

#include <algorithm>

#include "base/codec.h"
#include "converter/frozen/base/codec.h"

namespace hollowmere::converter {
namespace {

using OldTables = frozen::ledger::Tables;

// Copies a struct field by field, going by the fields' numbers. A released number keeps its meaning, so this is right
// for any struct that has only gained or lost fields. A new field gets its default.
template <class Today, class Old>
Today by_tags(const Old& old) {
  return decode<Today>(frozen::encode(old));
}

template <class Today, class Old>
void copy_by_tags(const Old& old, Today& today) {
  today = by_tags<Today>(old);
}

// For a live chain, a retired one, and the status that a key was answered with.
Chain import_chain(const frozen::Chain& old) {
  auto chain = by_tags<Chain>(old);
  // The answer to a key may still show a grant that was to be mended.
  for (Holding& holding : chain.grants) {
    if (holding.flaw != Flaw::too_close) holding.flaw = Flaw::none;
  }
  return chain;
}

ChainPtr share(Chain chain) { return std::make_shared<const Chain>(std::move(chain)); }

// Keeps the new tables small while they are filled.
void pack(ledger::Tables& tables) {
  for (const ledger::Chore& chore : tables.take_chores()) chore();
}

void import_plant(const OldTables& old, ledger::Tables& tables) {
  tables.plant = std::make_shared<const Plant>(by_tags<Layout>(old.plant->layout()));
  tables.plant_version = old.plant_version;
  tables.health.grow(old.health.size());
  for (std::size_t part = 0; part < old.health.size(); ++part)
    tables.set_health(part, by_tags<Health>(old.health[part]));
  old.addresses.for_each([&](const std::string& address) { tables.addresses.push_back(address); });
  old.agent_keys.for_each([&](ledger::ShortKey key) { tables.agent_keys.push_back(key); });
  copy_by_tags(old.inherited, tables.inherited);
  copy_by_tags(old.programs, tables.programs);
}

void import_live_chains(const OldTables& old, ledger::Tables& tables) {
  for (const frozen::ChainPtr& chain : old.sorted_chains()) tables.chains.push_back(share(import_chain(*chain)));
  copy_by_tags(old.nominations, tables.nominations);
  copy_by_tags(old.below_promise, tables.below_promise);
  old.ended.for_each([&](const auto& duty) { tables.ended.push_back(by_tags<ledger::EndedDuty>(duty)); });
}

// An id that is in use again has left a gap, which counts towards the number of retired chains that are remembered.
void import_retired_chains(const OldTables& old, ledger::Tables& tables) {
  const ChainPtr gap = share({{std::make_shared<const Spec>()}});
  for (std::size_t at = old.retired.begin_position(); at < old.retired.end_position(); ++at) {
    const std::string& id = old.retired.label(at);
    tables.retired.push_back(id, id.empty() ? gap : share(import_chain(*old.retired.item(at))));
    pack(tables);
  }
}

void import_keys(const OldTables& old, ledger::Tables& tables) {
  for (std::size_t at = old.decisions.begin_position(); at < old.decisions.end_position(); ++at) {
    frozen::ledger::Outcome answer = old.outcome_at(at);
    const std::vector<frozen::ChainPtr> statuses = std::exchange(answer.statuses, {});
    auto outcome = by_tags<ledger::Outcome>(answer);
    for (const frozen::ChainPtr& status : statuses) outcome.statuses.push_back(share(import_chain(*status)));
    tables.add_decision(by_tags<ledger::Claim>(old.decisions.label(at)), std::move(outcome));
    pack(tables);
  }
  copy_by_tags(old.past_their_condition, tables.past_their_condition);
}

void import_history(const frozen::ledger::History& old, ledger::Tables& tables) {
  tables.history.count = old.count;
  for (std::size_t topic = 0; topic < old.topics.size(); ++topic) {
    const auto& entries = old.topics[topic];
    tables.history.forgotten_us[topic] = old.forgotten_us[topic];
    for (std::size_t at = entries.begin_position(); at < entries.end_position(); ++at) {
      tables.history.topics[topic].push_back({entries.label(at).number, entries.label(at).wall_us},
                                             by_tags<ledger::HistoryEntry>(entries.item(at)));
      pack(tables);
    }
  }
}

}  // namespace

ledger::Tables import_tables(const OldTables& old) {
  ledger::Tables tables;
  tables.epoch = old.epoch;
  tables.revision = old.revision;
  tables.time_us = old.time_us;
  tables.wall_us = old.wall_us;
  tables.next_grant = old.next_grant;
  tables.openings = old.openings;
  tables.reliefs = old.reliefs;
  tables.access = import_access(*old.access);
  import_plant(old, tables);
  import_live_chains(old, tables);
  import_retired_chains(old, tables);
  import_keys(old, tables);
  import_history(old.history, tables);
  return tables;
}

ledger::AccessPtr import_access(const frozen::ledger::Access& old) { return by_tags<ledger::AccessPtr>(old); }

delivery::Checkpoint import_notes(const frozen::delivery::Checkpoint& old) {
  return by_tags<delivery::Checkpoint>(old);
}

}  // namespace hollowmere::converter
