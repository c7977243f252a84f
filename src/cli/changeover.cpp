#include "cli/changeover.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <array>

#include "cli/terminal.h"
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
constexpr std::size_t kMostRows = 200;
constexpr std::size_t kMostRefusals = 20;

struct Words {
  const char* done;
  const char* planned;
};
constexpr std::array<Words, 6> kWords{{{"added", "add"},
                                       {"moved", "move"},
                                       {"retired", "retire"},
                                       {"unchanged", "unchanged"},
                                       {"absent", "absent"},
                                       {"refused", "refused"}}};

const char* word_for(Effect effect, bool dry_run) {
  const Words& words = kWords.at(static_cast<std::size_t>(effect));
  return dry_run ? words.planned : words.done;
}

bool is_starting(const json::value& result) {
  return text_of(result, "state") == "admitted" || text_of(result, "state") == "displaced";
}

bool lacked_room(const json::value& result) {
  const std::string reason = text_of(result, "reason");
  return field_of(result, "state").is_null() && (reason == "no_room" || reason == "search_gave_up");
}

bool holds_an_old_grant(const json::value& result) {
  return std::ranges::any_of(client::list_of(result, "grants"), is_old_grant);
}

}  // namespace

std::string differences(const json::value& before, const json::value& after) {
  json::object fields = after.as_object();
  fields.insert(before.as_object().begin(), before.as_object().end());
  std::vector<std::string> changed;
  for (const auto& field : fields) {
    const std::string name = field.key();
    const auto shown = [&](const json::value& spec) {
      return field_of(spec, name).is_null() ? "default" : text_of(spec, name);
    };
    if (field_of(before, name) == field_of(after, name)) continue;
    changed.push_back(field.value().is_array() ? name : fmt::format("{} {} -> {}", name, shown(before), shown(after)));
  }
  return fmt::format("{}", fmt::join(changed, ", "));
}

Changeover::Changeover(client::Client& client, PlantPtr plant, client::Changes changes)
    : client_(client), plant_(std::move(plant)), atomic_(changes.atomic), make_room_(changes.make_room) {
  std::vector<std::string> ids(changes.list.size());
  std::ranges::transform(changes.list, ids.begin(), &client::Change::id);
  std::vector<json::value> statuses = client::fetch_statuses(client, ids);
  absl::flat_hash_map<std::string_view, Item*> latest;
  items_.reserve(ids.size());
  for (std::size_t i = 0; i < ids.size(); ++i) {
    const std::string state = text_of(statuses[i], "state");
    const bool puts = changes.list[i].spec != nullptr;
    // A revoked chain is over, but is listed until it is retired.
    const bool listed = !state.empty() && state != "retired" && !(puts && state == "revoked");
    Item& item = items_.emplace_back(Item{std::move(changes.list[i]), std::move(statuses[i])});
    item.earlier = std::exchange(latest[ids[i]], &item);
    item.was_live = item.earlier != nullptr ? item.earlier->change.spec != nullptr : listed;
  }
  for (const auto& [id, item] : latest) item->last = true;
}

void Changeover::require_fresh() const {
  json::array stale;
  for (const Item& item : items_) {
    const auto now = static_cast<Revision>(integer_of(item.before, "revision"));
    const bool as_good_as_new = item.change.if_match == 0 && text_of(item.before, "state") == "retired";
    if (item.change.if_match.value_or(now) != now && !as_good_as_new) stale.emplace_back(item.change.id);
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

std::string Changeover::body_for(std::span<Item* const> items, bool atomic) const {
  std::vector<client::Change> changes(items.size());
  std::ranges::transform(items, changes.begin(), [](const Item* item) { return item->change; });
  return client::write_changeover(changes, atomic, *plant_, make_room_);
}

void Changeover::send(std::span<Item* const> items, bool atomic) {
  const json::value body = client::body_of(
      client_.call({"POST", dry_run_ ? "/v1/changeovers?dry_run=true" : "/v1/changeovers", body_for(items, atomic)}));
  if (dry_run_) moved_.clear();
  for (const json::value& id : client::list_of(body, "moved")) moved_.emplace(id.as_string());
  revision_ = integer_of(body, "revision");
  for (std::size_t i = 0; i < items.size(); ++i) {
    items[i]->result = client::list_of(body, "results").at(i);
  }
}

void Changeover::plan() {
  dry_run_ = true;
  send(to_send(), atomic_);
  // `settle` would try again in the room that retirements free, and only an atomic dry run counts that room.
  const bool second_try = !atomic_ && count(Effect::retired) > 0 && !select(lacked_room).empty();
  if (!second_try || items_.size() > controller::kMaxAtomicSteps) return;
  // An atomic changeover takes no `interrupt`.
  for (Item& item : items_) item.change.interrupt = false;
  send(to_send(), true);
}

void Changeover::apply() { atomic_ ? send(to_send(), true) : send_in_parts(to_send()); }

void Changeover::send_in_parts(std::span<Item* const> items) {
  for (std::size_t done = 0, count = 0; done < items.size(); done += count) {
    count = std::min(kMostChanges, items.size() - done);
    while (count > 1 && body_for(items.subspan(done, count), false).size() > kMostBytes) count /= 2;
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

bool Changeover::await_none(Test test, const char* aim, Micros end) {
  Meter meter;
  const Micros began = monotonic_now();
  for (std::vector<Item*> waiting; !(waiting = select(test)).empty();) {
    if (monotonic_now() > end) return false;
    client_.loop().run_for(std::clamp((monotonic_now() - began) / 4, 5 * kMillisecond, 250 * kMillisecond));
    std::vector<std::string> ids(waiting.size());
    std::ranges::transform(waiting, ids.begin(), [](const Item* item) { return item->change.id; });
    meter.show(fmt::format("Waiting for {} to {}: {}", counted(ids.size(), "chain"), aim,
                           some_of(json::array(ids.begin(), ids.end()), 3)));
    const std::vector<json::value> statuses = client::fetch_statuses(client_, ids);
    for (std::size_t i = 0; i < waiting.size(); ++i) {
      if (!statuses[i].is_null()) waiting[i]->result = statuses[i];
    }
  }
  return true;
}

void Changeover::settle(Micros timeout_us) {
  const Micros end = monotonic_now() + timeout_us;
  // A chain that is retired or moved holds its old budget until its last frame is due.
  while (!select(lacked_room).empty() && !select(holds_an_old_grant).empty() &&
         await_none(holds_an_old_grant, "make room", end)) {
    send_in_parts(select(lacked_room));
  }
  await_none(is_starting, "run", end);
}

std::string Changeover::pinned() const {
  std::vector<client::Change> changes;
  absl::flat_hash_set<std::string_view> seen;
  for (const Item& item : items_) {
    changes.push_back(item.change);
    if (seen.insert(item.change.id).second) changes.back().if_match = integer_of(item.before, "revision");
  }
  return client::write_changeover(changes, atomic_, *plant_, make_room_);
}

const json::value& Changeover::status_before(const Item& item) {
  for (const Item* earlier = item.earlier; earlier != nullptr; earlier = earlier->earlier) {
    if (field_of(earlier->result, "state").is_string()) return earlier->result;
  }
  return item.before;
}

Effect Changeover::effect_of(const Item& item) {
  if (item.result.is_null()) return Effect::absent;
  if (field_of(item.result, "state").is_null()) return Effect::refused;
  if (!item.change.spec) return Effect::retired;
  const json::value& before = status_before(item);
  if (!item.was_live || before.is_null()) return Effect::added;
  const bool same = integer_of(item.result, "revision") == integer_of(before, "revision") ||
                    field_of(item.result, "spec") == field_of(before, "spec");
  return same ? Effect::unchanged : Effect::moved;
}

std::size_t Changeover::count(Effect effect) const { return std::ranges::count(items_, effect, effect_of); }

std::size_t Changeover::not_running() const {
  return std::ranges::count_if(items_, [](const Item& item) {
    return item.last && item.change.spec && effect_of(item) != Effect::refused &&
           text_of(item.result, "state") != "running";
  });
}

std::string Changeover::summary() const {
  std::vector<std::string> counts;
  for (std::size_t i = 0; i < kWords.size(); ++i) {
    const auto effect = static_cast<Effect>(i);
    const char* to = dry_run_ && effect <= Effect::retired ? "to " : "";
    if (count(effect) > 0) counts.push_back(fmt::format("{} {}{}", count(effect), to, word_for(effect, dry_run_)));
  }
  return counts.empty() ? "no changes" : fmt::format("{}", fmt::join(counts, ", "));
}

void Changeover::print_table() const {
  Table table({"CHAIN", "CHANGE", dry_run_ ? "NOW" : "STATE", "EDGE NODES", "DETAIL"});
  std::size_t rows = 0;
  for (const Item& item : items_) {
    const Effect effect = effect_of(item);
    const json::value& shown = dry_run_ || effect == Effect::refused ? item.before : item.result;
    const std::string state = text_of(shown, "state");
    const bool of_note = effect == Effect::refused || (!dry_run_ && item.change.spec && state == "revoked");
    if ((items_.size() > kMostRows && !of_note) || ++rows > kMostRows) continue;
    const std::string detail = effect == Effect::moved
                                   ? differences(field_of(status_before(item), "spec"), field_of(item.result, "spec"))
                                   : text_of(item.result, "advice");
    table.add({item.change.id, word_for(effect, dry_run_), state.empty() ? "-" : state,
               edge_nodes_of(effect == Effect::refused ? item.before : item.result),
               of_note ? text_of(item.result, "reason") : detail});
  }
  if (rows > 0) table.print();
  if (items_.size() > kMostRows) say("{} more are listed by -o json.", items_.size() - std::min(rows, kMostRows));
}

void Changeover::print_refusals() const {
  std::vector<std::vector<const Item*>> groups;
  absl::flat_hash_map<std::pair<std::string, bool>, std::size_t> by_reason;
  for (const Item& item : items_) {
    if (effect_of(item) != Effect::refused) continue;
    const auto [found, is_new] =
        by_reason.try_emplace({text_of(item.result, "message"), item.was_live && item.change.spec}, groups.size());
    (is_new ? groups.emplace_back() : groups[found->second]).push_back(&item);
  }
  for (const std::vector<const Item*>& group : std::span(groups).first(std::min(groups.size(), kMostRefusals))) {
    json::array ids;
    for (const Item* item : group) ids.emplace_back(item->change.id);
    print_line("");
    print_refusal(some_of(ids), group.front()->result);
    if (group.front()->was_live && group.front()->change.spec)
      say("  {} {} as it was", ids.size() > 1 ? "each" : "it", dry_run_ ? "would stay" : "stays");
  }
}

void Changeover::print(bool as_json) const {
  const json::array moved(moved_.begin(), moved_.end());
  if (as_json) {
    json::array results;
    for (const Item& item : items_) {
      json::object& result = results.emplace_back(item.result.is_null() ? json::object() : item.result).as_object();
      result["id"] = item.change.id;
      result["change"] = word_for(effect_of(item), false);
    }
    return print_json(
        {{"revision", revision_}, {"dry_run", dry_run_}, {"atomic", atomic_}, {"moved", moved}, {"results", results}});
  }
  print_table();
  print_refusals();
  print_line("");
  print_moved(moved, dry_run_);
  dry_run_ ? say("Plan: {}. Nothing is reserved.", summary()) : say("Done: {}.", summary());
}

}  // namespace hollowmere::cli
