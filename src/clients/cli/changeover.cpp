#include "cli/changeover.h"

#include <absl/container/flat_hash_map.h>
#include <boost/json/serialize.hpp>

#include "base/error.h"
#include "cli/remote.h"
#include "cli/selection.h"
#include "cli/statuses.h"
#include "cli/terminal.h"
#include "cli/timed.h"
#include "cli/wording.h"
#include "format/text.h"
#include "model/state.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::integer_of;
using client::text_of;
using Effect = Changeover::Effect;

constexpr std::size_t kMostAdvised = 8;

bool lacks_advice(const json::value& result) { return lacked_room(result) && field_of(result, "chains").is_null(); }

// Of the puts, those that would be refused without `interrupt` for the sake of a stage's state. No dry run marks them.
std::set<std::string> interrupting_a_state(client::Client& client, const Plant& plant, const client::Changes& puts) {
  std::set<std::string> ids;
  if (puts.list.empty()) return ids;
  const json::value body =
      client::body_of(client.call({"POST", "/v1/changeovers?dry_run=true", client::write_changeover(puts, plant)}));
  for (std::size_t index = 0; const json::value& result : client::list_of(body, "results")) {
    if (text_of(result, "field").ends_with("state_bytes")) ids.insert(puts.list.at(index).id);
    ++index;
  }
  return ids;
}

// A call for each id takes several times as long as one for a list.
std::vector<json::value> statuses_of(client::Client& client, const std::vector<std::string>& ids, json::array known) {
  std::vector<json::value> statuses = client::pick_statuses(std::move(known), ids);
  std::vector<std::string> others;
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (statuses[index].is_null()) others.push_back(ids[index]);
  }
  std::vector<json::value> fetched = client::fetch_statuses(client, others);
  auto next = fetched.begin();
  for (json::value& status : statuses) {
    if (status.is_null()) status = std::move(*next++);
  }
  return statuses;
}

}  // namespace

client::ApiError stale_error(const std::string& message, const json::array& chains) {
  return client::ApiError({412, json_text({{"reason", "stale_revision"}, {"message", message}, {"chains", chains}})});
}

Changeover::Changeover(client::Client& client, PlantPtr plant, client::Changes changes)
    : client_(client),
      plant_(std::move(plant)),
      atomic_(changes.atomic || !changes.at.empty()),
      make_room_(changes.make_room),
      at_(changes.at) {
  std::vector<std::string> ids(changes.list.size());
  std::ranges::transform(changes.list, ids.begin(), &client::Change::id);
  std::vector<json::value> statuses = statuses_of(client, ids, std::move(changes.statuses));
  absl::flat_hash_map<std::string_view, Item*> latest;
  items_.reserve(ids.size() +
                 std::ranges::count_if(changes.list, [](const auto& one) { return one.next.has_value(); }));
  for (std::size_t i = 0; i < ids.size(); ++i) {
    if (changes.list[i].next && is_timed() && !changes.list[i].waits()) {
      throw InputError(fmt::format("chain {} has a timed change of its own in `next`, so it cannot be set for a time",
                                   format::quote(ids[i])));
    }
    if (is_timed()) changes.list[i].next.reset();
    if (changes.list[i].waits()) {
      add_later_item(changes.list[i], statuses[i], nullptr);
      continue;
    }
    const std::string state = text_of(statuses[i], "state");
    const bool puts = changes.list[i].spec != nullptr;
    // A revoked chain is over, but is listed until it is retired.
    const bool listed = !state.empty() && state != "retired" && (!puts || is_in_force(statuses[i]));
    Item& item = items_.emplace_back(Item{std::move(changes.list[i]), std::move(statuses[i])});
    item.earlier = std::exchange(latest[ids[i]], &item);
    item.was_live = item.earlier != nullptr ? item.earlier->change.spec != nullptr : listed;
    if (item.change.next)
      add_later_item({.id = item.change.id,
                      .spec = item.change.next->spec,
                      .grants = item.change.next->grants,
                      .next = item.change.next},
                     item.before, &item);
  }
  for (const auto& [id, item] : latest) item->last = true;
  read_committed();
}

void Changeover::require_fresh() {
  json::array stale;
  std::vector<Item*> made;
  bool has_more_to_do = has_times_to_set();
  require_times_ahead();
  for (Item& item : items_) {
    if (item.is_later && item.earlier != nullptr) continue;
    client::Change present;
    if (item.change.if_spec || item.change.if_match == 0) pin(present, item.before, *plant_);
    const auto has = [&](const SpecPtr& spec) { return are_same(present.if_spec, spec); };
    const auto now = static_cast<Revision>(integer_of(item.before, "revision"));
    // What this change is to replace is only set for a time, and would still come.
    const std::optional<client::Next> next =
        item.change.if_spec || item.change.if_match == 0 ? client::next_of(item.before, *plant_) : std::nullopt;
    const bool is_early = next && are_same(item.change.if_spec, next->spec);
    const bool as_good_as_new = item.change.if_match == 0 && present.if_match == 0;
    if ((item.change.if_match.value_or(now) == now || as_good_as_new) &&
        (!item.change.if_spec || has(item.change.if_spec))) {
      has_more_to_do = true;
      if (harms_a_timed_change(item)) stale.emplace_back(item.change.id);
    } else if (is_early) {
      throw stale_error(fmt::format("the timed change of chain {} has not been made yet. Nothing was applied; "
                                    "`hollowmere cancel` takes it back",
                                    item.change.id),
                        json::array{item.change.id});
    } else if (item.last && item.earlier == nullptr &&
               (item.change.spec ? has(item.change.spec) : present.if_match == 0)) {
      made.push_back(&item);
    } else {
      stale.emplace_back(item.change.id);
    }
  }
  for (Item* item : made) {
    pin(item->change, item->before, *plant_);
    if (!has_more_to_do) stale.emplace_back(item->change.id);
  }
  if (stale.empty()) return;
  throw stale_error(fmt::format("the plan is stale: {} changed since. Nothing was applied; plan again",
                                counted(stale.size(), "chain")),
                    stale);
}

json::array Changeover::unknown() const {
  json::array ids;
  for (const Item& item : items_) {
    if (item.before.is_null()) ids.emplace_back(item.change.id);
  }
  return ids;
}

// Retiring what is not there is left out, so that a file can be applied twice, all or nothing too. A chain that an open
// change has retired could still come back, so its retire is sent.
std::vector<Changeover::Item*> Changeover::to_send() {
  std::vector<Item*> items;
  for (Item& item : items_) {
    const bool may_come_back = !field_of(item.before, "change_id").is_null();
    if (!item.is_later && (item.change.spec || item.was_live || may_come_back)) items.push_back(&item);
  }
  return items;
}

std::vector<Changeover::Item*> Changeover::take_apart(std::vector<Item*>& items) const {
  const auto is_apart = [&](const Item* item) { return item->change.is_apart && atomic_ && !is_timed(); };
  std::vector<Item*> apart;
  std::ranges::copy_if(items, std::back_inserter(apart), is_apart);
  std::erase_if(items, is_apart);
  return apart;
}

void Changeover::apply(Patience patience) {
  patience_ = patience;
  std::vector<Item*> items = to_send();
  const std::vector<Item*> apart = take_apart(items);
  const bool prunes_later = !atomic_ || can_prune_later(items);
  const auto is_pruned = [](const Item* item) { return item->change.pruned; };
  if (std::ranges::any_of(items, is_pruned)) mark_successors();
  if (prunes_later) std::erase_if(items, is_pruned);
  atomic_ ? send_whole(std::move(items)) : send_in_parts(items);
  end_us_ = monotonic_now() + patience.timeout_us;
  send_in_parts(apart);
  if (patience.waits) retry_in_freed_room();
  if (has_times_to_set()) set_times();
  if (prunes_later) prune();
  patience.waits ? settle() : await_trials();
  if (patience.waits || looks_ > 0) note_aborted_changes();
  take_back_failures();
  await_sources();
  if (!atomic_) add_advice();
}

bool Changeover::has_attached_specs() const {
  return std::ranges::any_of(items_, [](const Item& item) { return item.change.spec && item.change.spec->attached; });
}

bool Changeover::is_broken() const {
  return !takes_back_ && std::ranges::any_of(whole_, [](const Item* item) {
    return item->undone || (has_no_effect(*item) && is_refused(*item));
  });
}

// A timed spec may be the successor of a pruned chain too, so this comes before the prune.
void Changeover::set_times() {
  if (atomic_) await_trials();
  if (is_broken()) {
    for (Item& item : items_) item.undone |= item.is_later && !item.stands;
    return;
  }
  send_later_items();
  const auto waits_for_room = [](const Item& item) { return item.is_later && lacked_room(item.result); };
  // What the first part retires or moves keeps its room until that is committed, and then drains.
  const auto in_the_way = [&] {
    std::vector<Item*> items;
    for (Item& item : items_) {
      if (item.last && !has_no_effect(item) && (holds_an_old_grant(item.result) || !open_change_of(item).is_null()))
        items.push_back(&item);
    }
    return items;
  };
  const bool lacks_room = std::ranges::any_of(items_, waits_for_room);
  if (lacks_room) read_again([](const Item& /*any*/) { return true; });
  if (lacks_room && await_none(in_the_way, "make room")) {
    for (Item& item : items_) {
      if (waits_for_room(item)) item.result = nullptr;
    }
    send_later_items();
  }
  for (Item& item : items_) {
    if (item.is_later && atomic_) whole_.push_back(&item);
  }
}

// An undo suggests its chains' old grants, for which the planner would interrupt their successors even if another place
// were free.
bool Changeover::send_without_interrupting(std::span<Item* const> items) {
  std::vector<Item*> returning;
  for (Item* item : items) {
    if (item->change.is_saved && std::exchange(item->change.interrupt, false)) returning.push_back(item);
  }
  if (returning.empty()) return false;
  try {
    send(items, true, conditions_of_whole(items));
    return true;
  } catch (const client::ApiError& error) {
    if (error.status() != 409) throw;
  }
  for (Item* item : returning) item->change.interrupt = true;
  return false;
}

void Changeover::send_whole(std::vector<Item*> items) {
  try {
    if (!send_without_interrupting(items)) send(items, true, conditions_of_whole(items));
  } catch (const client::ApiError& error) {
    if (!lacks_advice(error.body())) throw;
    json::object refusal = error.body();
    Refusals refusals = advised(items, true);
    for (const auto& [name, value] : refusals[text_of(refusal, "id")]) refusal[name] = value;
    throw client::ApiError({error.status(), json::serialize(refusal)});
  }
  whole_ = std::move(items);
}

// The answer to a change does not wait for advice, while that to a dry run does.
Changeover::Refusals Changeover::advised(std::span<Item* const> items, bool atomic) {
  const client::Changes changes = changes_for(items, atomic);
  const client::Response response =
      client_.call({"POST", "/v1/changeovers?dry_run=true", client::write_changeover(changes, *plant_)});
  Refusals refusals;
  if (response.status != 200) return refusals;
  const json::value body = client::body_of(response);
  for (std::size_t index = 0; const json::value& result : client::list_of(body, "results")) {
    if (lacked_room(result)) refusals[changes.list.at(index).id] = result.as_object();
    ++index;
  }
  return refusals;
}

void Changeover::add_advice() {
  std::vector<Item*> items = select(lacks_advice);
  items.resize(std::min(items.size(), kMostAdvised));
  if (items.empty()) return;
  const Refusals refusals = advised(items, false);
  for (Item* item : items) {
    if (const auto found = refusals.find(item->change.id); found != refusals.end()) item->result = found->second;
  }
}

// A chain that is retired or moved holds its old budget until its last frame is due, unless it is interrupted.
void Changeover::retry_in_freed_room() {
  const auto interrupted = [&] { return std::ranges::count(items_, true, &Item::interrupts); };
  for (std::ptrdiff_t known = 0; !select(lacked_room).empty();) {
    const bool has_freed_room =
        std::exchange(known, interrupted()) < interrupted() || !select(holds_an_old_grant).empty();
    if (!has_freed_room || !await_none([&] { return select(holds_an_old_grant); }, "make room")) return;
    send_in_parts(select(lacked_room));
  }
}

std::vector<Changeover::Item*> Changeover::select(Test test) {
  std::vector<Item*> items;
  for (Item& item : items_) {
    if (item.last && test(item.result)) items.push_back(&item);
  }
  return items;
}

std::string Changeover::pinned() const {
  client::Changes changes{.atomic = atomic_, .make_room = make_room_, .at = at_, .cycle_us = plant_->timing().cycle_us};
  const std::size_t count_of_retires = count(Effect::retired);
  client::Changes stateful;
  for (const Item& item : items_) {
    if (atomic_ && item.last && item.change.interrupt && item.change.spec && has_state(*item.change.spec))
      stateful.list.push_back({item.change.id, item.change.spec});
  }
  const std::set<std::string> for_a_state = interrupting_a_state(client_, *plant_, stateful);
  for (Item item : items_) {
    if (item.is_later && item.earlier != nullptr && !field_of(item.before, "next").is_null())
      throw InputError(
          fmt::format("a saved plan cannot replace the timed change of chain {}; cancel that first", item.change.id));
    if (item.is_later && (item.earlier != nullptr || item.stands)) continue;
    if (item.earlier == nullptr) pin(item.change, item.before, *plant_);
    // What was approved without a gap must not get one later. A new chain's `interrupt` is for the retired ones' room.
    item.change.interrupt &=
        !atomic_ || item.interrupts || !item.was_live || count_of_retires > 0 || for_a_state.contains(item.change.id);
    std::ranges::move(changes_for(std::array{&item}, atomic_).list, std::back_inserter(changes.list));
    changes.list.back().next = item.change.next;
    changes.list.back().is_apart = item.change.is_apart;
    changes.list.back().pruned = item.change.pruned;
    if (item.earlier == nullptr && !item.is_later && (is_timed() || !item.change.spec))
      changes.list.back().if_next = expected_next(item.before, *plant_);
  }
  return client::write_changeover(changes, *plant_);
}

const json::value& Changeover::status_before(const Item& item) {
  for (const Item* earlier = item.earlier; earlier != nullptr; earlier = earlier->earlier) {
    if (field_of(earlier->result, "state").is_string()) return earlier->result;
  }
  return item.before;
}

// For a timed changeover, the one that the chain is going to have.
const json::value& Changeover::spec_in(const json::value& status) const {
  return field_of(is_timed() && !field_of(status, "next").is_null() ? field_of(status, "next") : status, "spec");
}

bool Changeover::is_refused(const Item& item) {
  return !item.kept && !item.undone && !item.result.is_null() && field_of(item.result, "state").is_null();
}

// A put that somebody has superseded was made, and a part of it may have stayed.
bool Changeover::has_no_effect(const Item& item) {
  return item.kept || item.undone || (is_refused(item) && !is_superseded(item.result));
}

Effect Changeover::effect_of(const Item& item) const {
  if (item.kept) return Effect::kept;
  if (item.undone) return Effect::undone;
  if (item.result.is_null())
    return item.change.spec || item.was_live || item.is_later ? Effect::undecided : Effect::absent;
  if (is_refused(item)) return Effect::refused;
  if (item.is_later) return item.stands ? Effect::unchanged : Effect::timed;
  if (item.is_cancelled) return Effect::cancelled;
  if (item.is_same) return Effect::unchanged;
  if (!item.change.spec) return Effect::retired;
  return item.was_live && !status_before(item).is_null() ? Effect::moved : Effect::added;
}

std::size_t Changeover::count(Effect effect) const {
  return std::ranges::count_if(items_, [&](const Item& item) { return effect_of(item) == effect; });
}

bool Changeover::changes_some() const {
  return count(Effect::added) + count(Effect::moved) + count(Effect::retired) + count(Effect::cancelled) +
                 count(Effect::timed) >
             0 ||
         std::ranges::any_of(items_, is_superseded, &Item::result);
}

}  // namespace hollowmere::cli
