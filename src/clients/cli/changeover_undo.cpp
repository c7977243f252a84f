// How a changeover is put back: later by its undo file, or at once where the controllers have no way back.

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "base/error.h"
#include "cli/changeover.h"
#include "cli/local_time.h"
#include "cli/selection.h"
#include "cli/statuses.h"
#include "cli/terminal.h"
#include "controller/request.h"

namespace hollowmere::cli {
namespace {

// Each step makes one or two, and other requests may have come in the same millisecond.
constexpr std::size_t kMostEntriesOfAChange = 4 * controller::kMaxAtomicSteps;

// A chain that was waiting to be readmitted may well have no place yet, and must not keep the others from going back.
client::Change back_to_waiting(const std::string& id, const boost::json::value& before, const Plant& plant) {
  client::Change present;
  if (client::text_of(before, "state") == "revoked") pin(present, before, plant);
  if (!present.if_spec || !present.if_spec->readmit) return {id};
  return {.id = id, .spec = present.if_spec, .is_apart = true, .may_wait = true};
}

// Whether the chain is as the change, which is from an undo, expects to find it.
bool finds_its_chain(const client::Change& back, const boost::json::value& status, const Plant& plant) {
  client::Change present;
  pin(present, status, plant);
  return back.if_spec ? are_same(back.if_spec, present.if_spec)
                      : present.if_match == 0 || is_retired_or_retiring(status);
}

// Its chain is to have `spec` by then, or to be retired if that is null.
void expect(client::Change& back, const SpecPtr& spec) {
  back.if_spec = spec;
  back.if_match = spec ? std::nullopt : std::optional<Revision>(0);
  back.interrupt = spec && back.spec;
}

// An attached chain that is retired gives up its room only to a put that may interrupt, and only if that needs it.
void let_interrupt_the_retired(client::Changes& changes) {
  const auto retires = [](const client::Change& back) { return !back.spec && back.if_spec && back.if_spec->attached; };
  if (!changes.atomic || std::ranges::none_of(changes.list, retires)) return;
  for (client::Change& back : changes.list) back.interrupt |= back.spec && !back.is_apart;
}

absl::flat_hash_map<std::string_view, const client::Change*> index_of(const client::Changes& changes) {
  absl::flat_hash_map<std::string_view, const client::Change*> found;
  for (const client::Change& change : changes.list) found.emplace(change.id, &change);
  return found;
}

// A change that has been made already is then no change, and not stale.
void allow_made(client::Client& client, const Plant& plant, client::Changes& changes) {
  std::vector<std::string> ids(changes.list.size());
  std::ranges::transform(changes.list, ids.begin(), &client::Change::id);
  const std::vector<boost::json::value> statuses = client::fetch_statuses(client, ids);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    client::Change present;
    pin(present, statuses[index], plant);
    client::Change& change = changes.list[index];
    if (change.spec ? are_same(present.if_spec, change.spec) : present.if_match == 0) {
      pin(change, statuses[index], plant);
      change.interrupt = false;
    }
  }
}

// A chain with `readmit` gets a restarted program at once, and crashes it again within a few periods. So the next try
// comes as soon as its status changes.
void await_news_of(client::Client& client, const std::string& id) {
  constexpr Micros kLongestWait = 250 * kMillisecond;
  constexpr Micros kLookEvery = 10 * kMillisecond;
  const auto revision = [&] {
    return id.empty() ? 0 : client::integer_of(client::fetch_statuses(client, std::vector{id}).front(), "revision");
  };
  const std::int64_t known = revision();
  for (const Micros end_us = monotonic_now() + kLongestWait; monotonic_now() < end_us;) {
    client.loop().run_for(kLookEvery);
    if (revision() != known) return;
  }
}

// Those of the millisecond in which that change was made. Empty if the controllers have forgotten it.
boost::json::array entries_at_start_of(client::Client& client, const boost::json::value& change) {
  const std::string made = client::text_of(client::field_of(change, "made"), "at");
  if (made.empty()) return {};
  const std::string until =
      absl::FormatTime(absl::RFC3339_full, instant_of(made) + absl::Milliseconds(1), absl::UTCTimeZone());
  const boost::json::value story =
      client::get(client, fmt::format("/v1/history?limit={}&since={}&until={}", kMostEntriesOfAChange,
                                      client::escape(made), client::escape(until)));
  return client::list_of(story, "entries");
}

}  // namespace

// A status shows the newest spec, which in an open change may never have run. An undo goes back to
// before a change that its changeover corrects, and leaves one alone that it only repeats.
void Changeover::read_committed() {
  std::vector<Item*> items;
  std::vector<std::string> ids;
  for (Item& item : items_) {
    if (item.is_later || immediate_change_of(item.before) == 0) continue;
    items.push_back(&item);
    ids.push_back(item.change.id);
  }
  for (Item* item : items) {
    client::Change present;
    if (!is_retired_or_retiring(item->before)) pin(present, item->before, *plant_);
    const bool makes_a_retire_final = !item->change.spec && !item->change.pruned && !atomic_;
    item->alters_open = !are_same(item->change.spec, present.if_spec) || makes_a_retire_final;
  }
  std::vector<boost::json::value> statuses = client::fetch_statuses(client_, ids, "?committed=true");
  for (std::size_t index = 0; index < items.size(); ++index)
    items[index]->ran = items[index]->committed = std::move(statuses[index]);
  for (const ChangeId change : corrected_changes()) read_interrupted(change, items);
}

// An undo holds what its changeover has done, and not what it has asked. So a correction that is refused is none.
std::set<ChangeId> Changeover::corrected_changes() const {
  std::set<ChangeId> changes;
  for (const Item& item : items_) {
    if (item.alters_open && !has_no_effect(item)) changes.insert(immediate_change_of(item.before));
  }
  return changes;
}

// The ledger keeps no way back from a change that interrupts. Its history still has the specs that ran before, and
// before the changes that it has superseded in turn.
void Changeover::read_interrupted(ChangeId change, std::span<Item* const> items) {
  if (!client::flag_of(record_of(change), "interrupts")) return;
  absl::flat_hash_map<std::string, boost::json::value> ran;
  for (std::set<ChangeId> left{change}; !left.empty();) {
    const ChangeId newest = left.extract(std::prev(left.end())).value();
    absl::flat_hash_set<std::string> told;
    for (const boost::json::value& entry : entries_at_start_of(client_, record_of(newest))) {
      const boost::json::value& previous = client::field_of(entry, "previous");
      if (previous.is_object() && static_cast<Revision>(client::integer_of(entry, "revision")) >= newest &&
          told.insert(client::text_of(entry, "chain")).second)
        ran[client::text_of(entry, "chain")] = previous;
      const auto other = static_cast<ChangeId>(client::integer_of(entry, "change_id"));
      if (other < newest && client::text_of(entry, "change_state") == "aborting" &&
          is_superseded(client::field_of(entry, "error")))
        left.insert(other);
    }
  }
  for (Item* item : items) {
    const auto spec = ran.find(item->change.id);
    if (immediate_change_of(item->before) != change || spec == ran.end() || !is_in_force(item->ran) ||
        client::field_of(item->ran, "spec") == spec->second)
      continue;
    item->ran.as_object()["spec"] = spec->second;
    item->ran.as_object()["grants"] = boost::json::array();
  }
}

// The old grants go along, so that on a full plant each chain finds the very slots that it had.
std::optional<client::Change> Changeover::undo_of(const Item& item, const std::set<ChangeId>& corrected) const try {
  if (item.is_later) {
    if (item.stands || has_no_effect(item)) return std::nullopt;
    if (is_in_force(item.before) || waits_for_its_time(item.before))
      throw InputError("one chain's timed change cannot be taken back by itself");
    if (item.earlier != nullptr) return std::nullopt;
    return client::Change{.id = item.change.id, .if_spec = item.change.spec, .if_next = item.change.next};
  }
  if (const ChangeId open = immediate_change_of(item.before); open != 0 && !corrected.contains(open))
    return std::nullopt;
  const Item* done = item.last ? &item : nullptr;
  while (done != nullptr && is_refused(*done) && has_no_effect(*done)) done = done->earlier;
  if (done == nullptr || has_no_effect(*done)) return std::nullopt;
  const SpecPtr& spec = done->change.spec;
  const boost::json::value& old = item.ran.is_null() ? item.before : item.ran;
  client::Change back =
      is_in_force(old) ? client::change_to(old, *plant_) : back_to_waiting(item.change.id, old, *plant_);
  // A retire ends a timed change, and up to release 0.5.0 so does a put of that very spec.
  back.next = is_timed() ? std::nullopt : client::next_of(item.before, *plant_);
  if (back.next && spec && back.spec && !are_same(spec, back.next->spec)) back.next.reset();
  if (are_same(spec, back.spec) && !back.next) return std::nullopt;
  expect(back, spec);
  if (!back.spec) back.if_next = is_timed() ? client::Next{at_, spec} : expected_next(item.before, *plant_);
  if (!back.spec && done->change.next) back.if_next = done->change.next;
  return back;
} catch (const InputError& error) {
  throw InputError(fmt::format("chain {} could not be put back: {}", item.change.id, error.what()));
}

client::Changes Changeover::undo(const client::Changes& unfinished) const {
  client::Changes changes{.cycle_us = plant_->timing().cycle_us};
  const auto earlier = index_of(unfinished);
  absl::flat_hash_set<std::string_view> known;
  const std::set<ChangeId> corrected = corrected_changes();
  for (const Item& item : items_) {
    std::optional<client::Change> back = undo_of(item, corrected);
    if (back || (!item.is_later && has_no_effect(item))) known.insert(item.change.id);
    // The unfinished run has made that change, so only its undo knows what ran before.
    if (const auto made = earlier.find(item.change.id); made != earlier.end() && item.last && item.earlier == nullptr &&
                                                        finds_its_chain(*made->second, item.before, *plant_)) {
      known.insert(item.change.id);
      back = *made->second;
      if (!has_no_effect(item)) expect(*back, item.change.spec);
      if (are_same(back->spec, back->if_spec) && !back->next) back.reset();
    }
    if (back) changes.list.push_back(std::move(*back));
  }
  for (const client::Change& back : unfinished.list) {
    if (!known.contains(back.id)) changes.list.push_back(back);
  }
  changes.atomic = changes.is_undo = fit_one_call(changes, *plant_);
  let_interrupt_the_retired(changes);
  // A chain whose present grant serves its old spec keeps that grant, which may be where a timed change had its room.
  changes.make_room = std::ranges::any_of(changes.list, [](const auto& back) { return back.next && back.next->spec; });
  return changes;
}

bool Changeover::corrects(const client::Changes& unfinished) const {
  const auto earlier = index_of(unfinished);
  return std::ranges::any_of(items_, [&](const Item& item) {
    const auto made = earlier.find(item.change.id);
    return made != earlier.end() && made->second->if_spec && finds_its_chain(*made->second, item.before, *plant_) &&
           !are_same(made->second->if_spec, item.change.spec) && !has_no_effect(item) &&
           (client::flag_of(item.before, "successor") || immediate_change_of(item.before) != 0);
  });
}

// A job whose files have one chain that is always refused must not pile up all its runs in one undo. So files that
// leave the refused specs as they were, or change the earlier run's chains again, are a changeover of their own.
bool Changeover::mends_a_refusal(const client::Changes& unfinished, const client::Changes& refused) const {
  const auto earlier = index_of(unfinished);
  const auto left = index_of(refused);
  bool mends = false;
  for (const Item& item : items_) {
    if (item.is_later || !item.last) continue;
    const auto made = earlier.find(item.change.id);
    if (const auto put = left.find(item.change.id); put != left.end()) {
      mends |= !are_same(put->second->spec, item.change.spec) && !has_no_effect(item);
    } else if (made != earlier.end() && (!are_same(made->second->if_spec, item.change.spec) ||
                                         !finds_its_chain(*made->second, item.before, *plant_))) {
      return false;
    }
  }
  return mends;
}

client::Changes Changeover::refused_puts() const {
  client::Changes changes{.cycle_us = plant_->timing().cycle_us};
  for (const Item& item : items_) {
    if (item.last && item.change.spec && is_refused(item) && has_no_effect(item))
      changes.list.push_back({item.change.id, item.change.spec});
  }
  return changes;
}

bool Changeover::needs_another_run() const {
  return count(Effect::kept) > 0 || (!atomic_ && count(Effect::refused) > 0) ||
         std::ranges::any_of(items_,
                             [&](const Item& item) { return client::flag_of(open_change_of(item), "interrupts"); });
}

// The controllers abort a change that fails. They cannot if it has taken its chains' old room, nor if the changeover
// took several calls because it sets times too, nor if its prune had to be committed at once.
void Changeover::take_back_failures() {
  if (takes_back_) return;
  if (has_times_to_set() && is_broken()) return take_back(whole_);
  if (has_pruned_for_good_) take_back_prune();
  std::map<ChangeId, std::vector<Item*>> failed;
  for (Item& item : items_) {
    if (has_failed_for_good(item) && client::flag_of(open_change_of(item), "interrupts"))
      failed[item.made].push_back(&item);
  }
  for (const auto& [id, items] : failed) {
    const boost::json::value& change = open_changes_.at(id);
    take_back(items);
    for (Item* item : items) {
      if (!item->undone || !item->last || item->change.id != client::text_of(change, "failed_chain")) continue;
      item->undone = false;
      item->result = {{"reason", change.at("reason")}, {"message", change.at("message")}};
    }
  }
  if (!failed.empty()) read_open_changes();
}

// A successor that is revoked would leave its line with no chain.
void Changeover::take_back_prune() {
  std::vector<std::pair<Item*, boost::json::value>> revoked;
  for (Item* item : whole_) {
    if (item->change.spec && !item->was_live && client::text_of(item->result, "state") == "revoked")
      revoked.emplace_back(item, item->result);
  }
  if (revoked.empty()) return;
  take_back(whole_);
  for (const auto& [item, status] : revoked) {
    if (std::exchange(item->undone, false))
      item->result = {{"reason", client::field_of(status, "reason")}, {"message", client::field_of(status, "message")}};
  }
}

void Changeover::take_back(std::span<Item* const> items) {
  absl::flat_hash_map<std::string, Item*> by_id;
  const std::set<ChangeId> corrected = corrected_changes();
  try {
    client::Changes changes{.atomic = true};
    for (Item* item : items) {
      if (std::optional<client::Change> back = undo_of(*item, corrected)) {
        by_id.emplace(back->id, item);
        changes.list.push_back(std::move(*back));
      }
    }
    if (changes.list.empty()) return;
    // The new spec may have crashed a program that the old one needs too, and that is about to be restarted.
    std::optional<Changeover> attempt;
    Meter meter;
    for (bool was_short_of_room = false;;) {
      client::Changes left = changes;
      allow_made(client_, *plant_, left);
      attempt.emplace(client_, plant_, std::move(left)).takes_back_ = true;
      try {
        attempt->apply(patience_);
        break;
      } catch (const client::ApiError& error) {
        // Room is short for one try if the failed spec is readmitted while the old one is being planned.
        const bool is_short_of_room = lacked_room(error.body());
        const bool may_pass =
            client::text_of(error.body(), "reason") == "path_unhealthy" || (is_short_of_room && !was_short_of_room);
        was_short_of_room = is_short_of_room;
        if (!may_pass || attempt->has_been_answered() || monotonic_now() >= end_us_) throw;
        meter.show(harmless(fmt::format("Waiting to put the old specs back: {}", error.what())));
        await_news_of(client_, client::text_of(error.body(), "id"));
      }
    }
    const Changeover& back = *attempt;
    back.print_gaps();
    revision_ = back.revision_;
    for (const Item& done : back.items_) {
      if (done.is_later || is_refused(done)) continue;
      Item* item = by_id.at(done.change.id);
      for (; item != nullptr; item = item->earlier) {
        if (is_refused(*item) && has_no_effect(*item)) continue;
        item->result = done.result.is_null() ? done.before : done.result;
        item->undone = true;
      }
    }
    for (Item* item : items)
      item->undone |= item->is_later && !is_refused(*item) && item->earlier != nullptr && item->earlier->undone;
    if (back.count(Effect::refused) > 0)
      remark("Not all of the changeover could be taken back. What stands is listed.");
  } catch (const InputError& error) {
    remark(fmt::format("The rest of the changeover stands, since {}.", error.what()));
  } catch (const client::ApiError& error) {
    if (error.status() != 409 && error.status() != 412) throw;
    remark(harmless(fmt::format("The rest of the changeover stands, since it cannot be taken back: {}: {}.",
                                client::text_of(error.body(), "id"), error.what())));
  }
}

}  // namespace hollowmere::cli
