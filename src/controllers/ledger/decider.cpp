#include "ledger/decider.h"

#include "model/levels.h"

namespace hollowmere::ledger {
namespace {

Tables without_the_past(Tables tables) {
  tables.retired.thaw();
  tables.last_statuses = {};
  tables.decisions.thaw();
  tables.decisions.blank_before(tables.decisions.end_position(), {});
  tables.changeovers = {};
  tables.changeover_statuses = {};
  tables.ended = {};
  tables.history = {};
  return tables;
}

template <class T>
void take_rows(SharedVector<T>& table, Effects& effects, std::vector<Row<T>> RareEffects::*rows) {
  for (const std::size_t position : table.take_edited())
    (effects.edit_rare().*rows).push_back({static_cast<std::uint32_t>(position), table[position]});
}

void note_subject(const Command& command, const Plant& plant, Effects& effects) {
  if (std::vector<PartIndex> parts = parts_changed_by(command, plant); !parts.empty())
    effects.edit_rare().parts = std::move(parts);
  if (const auto* agent = std::get_if<Register>(&command.action)) effects.edit_rare().registered = agent->nodes;
  if (effects.outcome.refusal) return;
  if (const auto* revoke = std::get_if<RevokeKey>(&command.action))
    effects.edit_rare().revoked = short_key(revoke->key.sha256);
  if (const auto* forget = std::get_if<Forget>(&command.action)) effects.edit_rare().forget = *forget;
}

}  // namespace

Decider::Decider(Tables tables, std::size_t remembered)
    : ledger_(without_the_past(std::move(tables)), remembered), small_tables_(small_tables_of(ledger_.tables())) {
  ledger_.keeps_the_past_ = false;
  ledger_.change_store_.note_stores();
  ledger_.tables_.history.diverted.emplace();
  ledger_.tables_.health.note_edits();
  ledger_.tables_.addresses.note_edits();
  ledger_.tables_.agent_keys.note_edits();
}

Effects Decider::advance(Micros now, Micros wall_us) {
  ledger_.advance(now, wall_us);
  Effects effects = take_effects();
  effects.edit_rare().time = {ledger_.tables().time_us, wall_us};
  return effects;
}

Effects Decider::decide(const Command& command, bool more_follow) {
  const std::size_t keys_before = ledger_.tables().decisions.end_position();
  // A plan that is turned down is made again. What another leader has taken must fit, so following rations nothing.
  ledger_.occupancy_.levels().ration_rechecks(true);
  Outcome outcome = ledger_.apply(command, more_follow);
  ledger_.occupancy_.levels().ration_rechecks(false);
  Effects effects = take_effects();
  Bookkeeping& books = effects.books;
  books.is_nominated = outcome.nominated.value;
  if (outcome.repeated.value) {
    books.key_use = Bookkeeping::repeated;
  } else {
    effects.outcome = std::move(outcome);
    if (ledger_.tables().decisions.end_position() != keys_before) books.key_use = Bookkeeping::first;
  }
  if (books.key_use != Bookkeeping::none) books.claim = *command.claim;
  note_subject(command, ledger_.plant(), effects);
  return effects;
}

void Decider::follow(std::span<const Effects> all) {
  in_waves(all, [&](std::span<const Effects> wave) {
    ledger_.prefetch_effects(wave);
    for (const Effects& effects : wave) ledger_.replay(effects);
  });
  take_effects();  // they are in the log already
}

Effects Decider::take_effects() {
  Tables& tables = ledger_.tables_;
  Effects effects{.statuses = ledger_.take_changes(),
                  .books = {.changes = ledger_.change_store_.take_stored(),
                            .history = std::exchange(*tables.history.diverted, {}),
                            .next_grant = tables.next_grant,
                            .openings = tables.openings,
                            .reliefs = tables.reliefs}};
  for (; tables.ended.size() > 0; tables.ended.pop_front())
    effects.books.ended.push_back(std::move(tables.ended.edit(tables.ended.begin_position())));
  take_rows(tables.health, effects, &RareEffects::health);
  take_rows(tables.addresses, effects, &RareEffects::addresses);
  take_rows(tables.agent_keys, effects, &RareEffects::agent_keys);
  if (small_fields_of(tables) == small_fields_of(small_tables_)) return effects;
  if (tables.plant_version != small_tables_.plant_version)
    effects.edit_rare().plant_edit = ledger_.plant_change()->edit;
  SmallTables before = std::exchange(small_tables_, small_tables_of(tables));
  effects.edit_rare().small_tables.value = {std::move(before), small_tables_};
  return effects;
}

}  // namespace hollowmere::ledger
