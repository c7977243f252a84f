#include "converter/import.h"

#include <array>
#include <utility>

#include "converter/by_tags.h"
#include "converter/import_chains.h"

namespace hollowmere::converter {
namespace {

using OldTables = frozen::ledger::Tables;

// Keeps the new tables small while they are filled.
void pack(ledger::Tables& tables) {
  for (const ledger::Chore& chore : tables.take_chores()) chore();
}

// Conditions are numbered from the best to the worst, and today's have two more among them.
Condition import_condition(frozen::Condition old) {
  static constexpr std::array kByOldNumber{Condition::healthy, Condition::held,     Condition::unreachable,
                                           Condition::unheard, Condition::degraded, Condition::suspect,
                                           Condition::down,    Condition::failed};
  const auto number = static_cast<std::size_t>(old);
  if (number >= kByOldNumber.size()) throw DecodeError("a condition is unknown");
  return kByOldNumber[number];
}

template <class Today>
Today import_with_condition(const auto& old) {
  auto today = by_tags<Today>(old);
  today.condition = import_condition(old.condition);
  return today;
}

AttachedProgramsPtr import_programs(const frozen::AttachedPrograms& old) {
  auto programs = by_tags<AttachedPrograms>(old);
  for (std::size_t index = 0; index < old.all.size(); ++index)
    programs.all[index].condition = import_condition(old.all[index].condition);
  return std::make_shared<const AttachedPrograms>(std::move(programs));
}

void import_plant(const OldTables& old, ledger::Tables& tables) {
  tables.plant = std::make_shared<const Plant>(by_tags<Layout>(old.plant->layout()));
  tables.plant_version = old.plant_version;
  tables.health.grow(old.health.size());
  for (std::size_t part = 0; part < old.health.size(); ++part)
    tables.set_health(part, import_with_condition<Health>(old.health[part]));
  old.addresses.for_each([&](const std::string& address) { tables.addresses.push_back(address); });
  old.agent_keys.for_each([&](ledger::ShortKey key) { tables.agent_keys.push_back(key); });
  copy_by_tags(old.inherited, tables.inherited);
  tables.programs = import_programs(*old.programs);
}

void import_keys(const OldTables& old, ledger::Tables& tables) {
  for (std::size_t at = old.decisions.begin_position(); at < old.decisions.end_position(); ++at) {
    frozen::ledger::Outcome answer = old.outcome_at(at);
    const std::vector<frozen::ChainPtr> statuses = std::exchange(answer.statuses, {});
    auto outcome = by_tags<ledger::Outcome>(answer);
    for (const frozen::ChainPtr& status : statuses)
      outcome.statuses.push_back(std::make_shared<const Chain>(import_status(*status)));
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
                                             import_with_condition<ledger::HistoryEntry>(entries.item(at)));
      pack(tables);
    }
  }
}

}  // namespace

ledger::Tables import_tables(const frozen::ledger::Ledger& from) {
  const OldTables& old = from.tables();
  ledger::Tables tables;
  // As release 0.6.0 converted it, whose entries may follow in the log. The leader raises it from there.
  tables.feature_version = 5;
  tables.epoch = old.epoch;
  tables.revision = old.revision;
  tables.time_us = old.time_us;
  tables.wall_us = old.wall_us;
  tables.next_grant = old.next_grant;
  tables.openings = old.openings;
  tables.reliefs = old.reliefs;
  tables.access = import_access(*old.access);
  import_plant(old, tables);
  copy_by_tags(old.below_promise, tables.below_promise);
  old.ended.for_each([&](const auto& duty) { tables.ended.push_back(by_tags<ledger::EndedDuty>(duty)); });
  for (const frozen::ledger::NominationPtr& nomination : old.nominations) {
    if (!is_of_a_way_back(*nomination)) tables.nominations.push_back(by_tags<ledger::NominationPtr>(nomination));
  }
  import_chains(from, tables);
  import_keys(old, tables);
  import_history(old.history, tables);
  return tables;
}

ledger::AccessPtr import_access(const frozen::ledger::Access& old) { return by_tags<ledger::AccessPtr>(old); }

delivery::Checkpoint import_notes(const frozen::delivery::Checkpoint& old) {
  return by_tags<delivery::Checkpoint>(old);
}

}  // namespace hollowmere::converter
