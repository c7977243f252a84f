#include "cli/changeover.h"

#include <absl/container/flat_hash_map.h>
#include <boost/json/serialize.hpp>

#include "base/error.h"
#include "cli/remote.h"
#include "cli/selection.h"
#include "cli/terminal.h"
#include "cli/timed.h"
#include "cli/wording.h"
#include "controller/request.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::integer_of;
using client::text_of;
using Effect = Changeover::Effect;

// A file is planned as a whole if one call can carry it. The API takes twice as much.
constexpr std::size_t kMostChanges = 100'000;
constexpr std::size_t kMostBytes = 32 << 20;
constexpr int kMostTrials = 3;
constexpr std::size_t kMostAdvised = 8;

bool lacks_an_end(const json::value& result) {
  return client::flag_of(result, "source_missing") || client::flag_of(result, "sink_missing");
}

bool is_starting(const json::value& result) {
  return text_of(result, "state") == "admitted" || text_of(result, "state") == "displaced";
}

bool is_getting_ready(const json::value& result) {
  const json::value& next = field_of(result, "next");
  return next.is_null() ? is_starting(result) : !client::flag_of(next, "ready");
}

bool waits_for_its_time(const json::value& status) { return text_of(field_of(status, "next"), "change") == "add"; }

bool is_in_force(const json::value& status) {
  return text_of(status, "state") == "running" || (is_starting(status) && !waits_for_its_time(status));
}

bool lacked_room(const json::value& result) {
  const std::string reason = text_of(result, "reason");
  return field_of(result, "state").is_null() && (reason == "no_room" || reason == "search_gave_up");
}

bool lacks_advice(const json::value& result) { return lacked_room(result) && field_of(result, "chains").is_null(); }

bool holds_an_old_grant(const json::value& result) {
  return std::ranges::any_of(client::list_of(result, "grants"), is_old_grant);
}

// A call for each id takes several times as long as one for a list.
std::vector<json::value> statuses_of(client::Client& client, const std::vector<std::string>& ids, json::array known) {
  absl::flat_hash_map<std::string, json::value*> by_id;
  for (json::value& status : known) by_id.emplace(text_of(status, "id"), &status);
  std::vector<json::value> statuses;
  std::vector<std::string> others;
  for (const std::string& id : ids) {
    const auto found = by_id.extract(id);
    statuses.push_back(found ? std::move(*found.mapped()) : json::value());
    if (!found) others.push_back(id);
  }
  std::vector<json::value> fetched = client::fetch_statuses(client, others);
  auto next = fetched.begin();
  for (json::value& status : statuses) {
    if (status.is_null()) status = std::move(*next++);
  }
  return statuses;
}

// Right after a move that loses no cycle, the old grant is still there.
bool has_no_old_grant_left(const json::value& before, const json::value& result) {
  return text_of(result, "state") == "admitted" && !holds_an_old_grant(result) &&
         field_of(result, "spec") != field_of(before, "spec");
}

}  // namespace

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
  items_.reserve(ids.size());
  for (std::size_t i = 0; i < ids.size(); ++i) {
    const std::string state = text_of(statuses[i], "state");
    const bool puts = changes.list[i].spec != nullptr;
    // A revoked chain is over, but is listed until it is retired.
    const bool listed = !state.empty() && state != "retired" && (!puts || is_in_force(statuses[i]));
    Item& item = items_.emplace_back(Item{std::move(changes.list[i]), std::move(statuses[i])});
    item.earlier = std::exchange(latest[ids[i]], &item);
    item.was_live = item.earlier != nullptr ? item.earlier->change.spec != nullptr : listed;
  }
  for (const auto& [id, item] : latest) item->last = true;
}

void Changeover::require_fresh() {
  json::array stale;
  std::vector<Item*> made;
  bool has_more_to_do = false;
  for (Item& item : items_) {
    client::Change present;
    if (item.change.if_spec || item.change.if_match == 0) pin(present, item.before, *plant_);
    const auto has = [&](const SpecPtr& spec) { return present.if_spec && *present.if_spec == *spec; };
    const auto now = static_cast<Revision>(integer_of(item.before, "revision"));
    const bool as_good_as_new = item.change.if_match == 0 && present.if_match == 0;
    if ((item.change.if_match.value_or(now) == now || as_good_as_new) &&
        (!item.change.if_spec || has(item.change.if_spec))) {
      has_more_to_do = true;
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
  const std::string message = fmt::format("the plan is stale: {} changed since. Nothing was applied; plan again",
                                          counted(stale.size(), "chain"));
  throw client::ApiError({412, json_text({{"reason", "stale_revision"}, {"message", message}, {"chains", stale}})});
}

json::array Changeover::unknown() const {
  json::array ids;
  for (const Item& item : items_) {
    if (item.before.is_null()) ids.emplace_back(item.change.id);
  }
  return ids;
}

// Retiring what is not there is left out, so that a file can be applied twice, all or nothing too.
std::vector<Changeover::Item*> Changeover::to_send() {
  std::vector<Item*> items;
  for (Item& item : items_) {
    if (item.change.spec || item.was_live) items.push_back(&item);
  }
  return items;
}

// In an atomic changeover a chain is interrupted by a retire before its put.
client::Changes Changeover::changes_for(std::span<Item* const> items, bool atomic, bool may_interrupt) const {
  client::Changes changes{.atomic = atomic, .make_room = make_room_, .at = at_};
  for (const Item* item : items) {
    client::Change change = item->change;
    change.interrupt &= atomic ? item->interrupts : may_interrupt;
    if (atomic && item->interrupts)
      changes.list.push_back(
          {change.id, nullptr, std::exchange(change.if_match, {}), std::exchange(change.if_spec, {})});
    changes.list.push_back(std::move(change));
  }
  return changes;
}

void Changeover::send(std::span<Item* const> items, bool atomic, bool may_interrupt) {
  const json::value body =
      client::body_of(client_.call({"POST", dry_run_ ? "/v1/changeovers?dry_run=true" : "/v1/changeovers",
                                    client::write_changeover(changes_for(items, atomic, may_interrupt), *plant_)}));
  if (dry_run_) moved_.clear();
  for (const json::value& id : client::list_of(body, "moved")) moved_.emplace(id.as_string());
  revision_ = integer_of(body, "revision");
  std::size_t place = 0;
  for (Item* item : items) {
    place += atomic && item->interrupts ? 1 : 0;
    item->result = client::list_of(body, "results").at(place++);
    if (!dry_run_ && !atomic)
      item->interrupts = item->change.interrupt && has_no_old_grant_left(item->before, item->result);
  }
}

// As few as possible: first those that find no room beside their old grants, and all only if that is not enough.
void Changeover::find_interruptions(std::span<Item* const> items, bool atomic) {
  std::vector<Item*> others;
  for (Item* item : items) {
    item->interrupts = false;
    if (item->change.interrupt && item->change.spec && item->was_live && item->earlier == nullptr)
      others.push_back(item);
  }
  const std::set<std::string> moved = moved_;
  const bool was_dry_run = std::exchange(dry_run_, true);
  for (int trial = 1; !others.empty(); ++trial) {
    send(items, atomic, false);
    if (select(lacked_room).empty()) break;
    std::erase_if(others, [&](const Item* item) { return effect_of(*item) == Effect::unchanged; });
    const std::size_t found =
        std::erase_if(others, [](Item* item) { return item->interrupts = lacked_room(item->result); });
    if (!atomic) break;
    if (found > 0 && trial < kMostTrials) continue;
    for (Item* item : std::exchange(others, {})) item->interrupts = true;
  }
  dry_run_ = was_dry_run;
  moved_ = moved;
}

void Changeover::plan() {
  dry_run_ = true;
  const std::vector<Item*> items = to_send();
  find_interruptions(items, atomic_);
  send(items, atomic_);
  // `apply` would try again in the room that retirements free, and only an atomic dry run counts that room.
  const bool second_try = !atomic_ && count(Effect::retired) > 0 && !select(lacked_room).empty();
  if (second_try && items_.size() <= controller::kMaxAtomicSteps) {
    find_interruptions(items, true);
    send(items, true);
  }
  keep_if_refused();
}

void Changeover::apply(Micros timeout_us) {
  std::vector<Item*> items = to_send();
  if (atomic_) {
    find_interruptions(items, true);
    try {
      send(items, true);
    } catch (const client::ApiError& error) {
      if (!lacks_advice(error.body())) throw;
      json::object refusal = error.body();
      Refusals refusals = advised(items, true);
      for (const auto& [name, value] : refusals[text_of(refusal, "id")]) refusal[name] = value;
      throw client::ApiError({error.status(), json::serialize(refusal)});
    }
  } else {
    std::erase_if(items, [](const Item* item) { return item->change.pruned; });
    send_in_parts(items);
  }
  end_us_ = monotonic_now() + timeout_us;
  retry_in_freed_room();
  if (atomic_) return;
  prune();
  add_advice();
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

// A chain that is retired or moved holds its old budget until its last frame is due.
void Changeover::retry_in_freed_room() {
  while (!select(lacked_room).empty() && !select(holds_an_old_grant).empty() &&
         await_none(holds_an_old_grant, "make room")) {
    send_in_parts(select(lacked_room));
  }
}

// A refused put may be the successor of a pruned chain. So pruning comes last, and the puts that need its room go with
// it, all or nothing.
void Changeover::prune() {
  std::vector<Item*> items = to_send();
  std::erase_if(items, [](const Item* item) { return !item->change.pruned; });
  if (items.empty() || count(Effect::refused) == 0) return send_in_parts(items);
  const std::vector<Item*> waiting = select(lacked_room);
  items.insert(items.end(), waiting.begin(), waiting.end());
  if (waiting.size() < count(Effect::refused) || items.size() > controller::kMaxAtomicSteps) return keep_if_refused();
  const std::vector<Item> tried = items_;
  try {
    find_interruptions(items, true);
    send(items, true);
  } catch (const client::ApiError& error) {
    if (error.status() != 409) throw;
    std::ranges::copy(tried, items_.begin());
    keep_if_refused();
  }
}

void Changeover::keep_if_refused() {
  if (count(Effect::refused) == 0) return;
  for (Item& item : items_) item.kept = item.change.pruned;
}

void Changeover::send_in_parts(std::span<Item* const> items) {
  for (std::size_t done = 0, count = 0; done < items.size(); done += count) {
    count = std::min(kMostChanges, items.size() - done);
    while (count > 1 &&
           client::write_changeover(changes_for(items.subspan(done, count), false), *plant_).size() > kMostBytes)
      count /= 2;
    try {
      send(items.subspan(done, count), false);
    } catch (const client::ApiError&) {
      if (done > 0) remark(fmt::format("The first {} of {} changes were decided before this:", done, items.size()));
      throw;
    }
  }
}

std::vector<Changeover::Item*> Changeover::select(Test test) {
  std::vector<Item*> items;
  for (Item& item : items_) {
    if (item.last && test(item.result)) items.push_back(&item);
  }
  return items;
}

bool Changeover::await_none(Test test, const char* aim) {
  Meter meter;
  const Micros began = monotonic_now();
  for (std::vector<Item*> waiting; !(waiting = select(test)).empty();) {
    if (monotonic_now() >= end_us_) return false;
    client_.loop().run_for(std::clamp((monotonic_now() - began) / 4, 5 * kMillisecond, 250 * kMillisecond));
    std::vector<std::string> ids(waiting.size());
    std::ranges::transform(waiting, ids.begin(), [](const Item* item) { return item->change.id; });
    meter.show(fmt::format("Waiting for {} to {}: {}", counted(ids.size(), "chain"), aim,
                           some_of(json::array(ids.begin(), ids.end()), 3)));
    const std::vector<json::value> statuses = client::fetch_statuses(client_, ids);
    for (std::size_t i = 0; i < waiting.size(); ++i) {
      if (statuses[i].is_null()) continue;
      // A put that has been taken back has ended like a refused one.
      const json::value& failure = field_of(statuses[i], "failed_change");
      const bool has_failed = !failure.is_null() && field_of(waiting[i]->result, "failed_change").is_null();
      waiting[i]->result = has_failed ? failure : statuses[i];
    }
  }
  return true;
}

void Changeover::settle() {
  // Only the operator can end that wait.
  if (const std::vector<Item*> idle = select(lacks_an_end); !is_timed() && !idle.empty()) {
    remark(fmt::format("{} {}{}. Waiting for your programs; Ctrl-C leaves the chains admitted.", idle[0]->change.id,
                       note_on(idle[0]->result),
                       idle.size() > 1 ? fmt::format(", and {} more lack one", idle.size() - 1) : ""));
  }
  is_timed() ? await_none(is_getting_ready, "get ready") : await_none(is_starting, "run");
}

std::string Changeover::pinned() const {
  std::vector<Item> copies = items_;
  std::vector<Item*> items;
  for (Item& item : copies) {
    if (item.earlier == nullptr) pin(item.change, item.before, *plant_);
    items.push_back(&item);
  }
  return client::write_changeover(changes_for(items, atomic_), *plant_);
}

// The old grants go along, so that on a full plant each chain finds the very slots that it had.
std::string Changeover::undo() const {
  client::Changes changes;
  for (const Item& item : items_) {
    const Item* done = item.last ? &item : nullptr;
    while (done != nullptr && effect_of(*done) == Effect::refused) done = done->earlier;
    if (done == nullptr || done->kept) continue;
    const SpecPtr& spec = done->change.spec;
    client::Change back{item.change.id};
    try {
      if (is_in_force(item.before)) back = client::change_to(item.before, *plant_);
    } catch (const InputError& error) {
      throw InputError(fmt::format("chain {} could not be put back: {}", item.change.id, error.what()));
    }
    if (spec && back.spec ? *spec == *back.spec : spec == back.spec) continue;
    back.if_spec = spec;
    if (!spec) back.if_match = 0;
    back.interrupt = spec && back.spec;
    changes.list.push_back(std::move(back));
  }
  const std::size_t interruptions = std::ranges::count_if(changes.list, &client::Change::interrupt);
  changes.atomic = changes.list.size() + interruptions <= controller::kMaxAtomicSteps;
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

Effect Changeover::effect_of(const Item& item) const {
  if (item.kept) return Effect::kept;
  if (item.result.is_null()) return Effect::absent;
  if (field_of(item.result, "state").is_null()) return Effect::refused;
  if (!item.change.spec) return Effect::retired;
  const json::value& before = status_before(item);
  if (is_timed() && waits_for_its_time(before) && spec_in(item.result) == spec_in(before)) return Effect::unchanged;
  if (!item.was_live || before.is_null()) return Effect::added;
  const bool same =
      integer_of(item.result, "revision") == integer_of(before, "revision") || spec_in(item.result) == spec_in(before);
  return same ? Effect::unchanged : Effect::moved;
}

std::size_t Changeover::count(Effect effect) const {
  return std::ranges::count_if(items_, [&](const Item& item) { return effect_of(item) == effect; });
}

bool Changeover::changes_some() const {
  return count(Effect::added) + count(Effect::moved) + count(Effect::retired) > 0;
}

std::size_t Changeover::not_running() const {
  return std::ranges::count_if(items_, [&](const Item& item) {
    return item.last && item.change.spec && effect_of(item) != Effect::refused &&
           (is_timed() ? is_getting_ready(item.result) : text_of(item.result, "state") != "running");
  });
}

}  // namespace hollowmere::cli
