// The timed changes that a saved list or an undo file has beside what is to run now. The API sets one time in a call,
// so each is a changeover of its own, after the rest.

#include <algorithm>
#include <map>

#include "base/wall_clock.h"
#include "cli/changeover.h"
#include "cli/local_time.h"
#include "cli/statuses.h"
#include "cli/terminal.h"

namespace hollowmere::cli {

namespace json = boost::json;
using client::field_of;
using client::list_of;
using client::text_of;

namespace {

// Clients that chose the same time have each made a change of their own, which fails or stands by itself.
using TimedPart = std::pair<absl::Time, ChangeId>;

TimedPart part_of(const client::Next& next) { return {instant_of(next.at), next.change}; }

std::string text_in(const json::value& id) { return std::string(id.as_string()); }

}  // namespace

void Changeover::add_later_item(const client::Change& change, const json::value& status, Item* now) {
  const std::optional<client::Next> present = client::next_of(status, *plant_);
  const bool is_retired_first = now != nullptr && !now->change.spec;
  const bool stands = present && !is_retired_first && instant_of(present->at) == instant_of(change.next->at) &&
                      are_same(present->spec, change.spec);
  if (stands && now != nullptr) return now->change.next.reset();
  items_.push_back({.change = change,
                    .before = status,
                    .earlier = now,
                    .result = stands ? status : json::value(),
                    .is_later = true,
                    .stands = stands});
}

bool Changeover::has_times_to_set() const {
  return std::ranges::any_of(items_, [](const Item& item) { return item.is_later && !item.stands; });
}

bool Changeover::harms_a_timed_change(const Item& item) const {
  if (!item.change.is_saved || item.is_later || item.earlier != nullptr || (!is_timed() && item.change.spec))
    return false;
  const std::optional<client::Next> present = client::next_of(item.before, *plant_);
  const auto is = [&](const std::string& at, const SpecPtr& spec) {
    return instant_of(present->at) == instant_of(at) && are_same(present->spec, spec);
  };
  const std::optional<client::Next>& expected = item.change.if_next;
  return present && !(expected && is(expected->at, expected->spec)) && !(is_timed() && is(at_, item.change.spec));
}

// The items were parts of one timed change. Set by themselves, a retire would stand though its
// successor failed. So what is left of that change goes along, and is replaced whole. Throws if that is gone.
Changeover::Extras Changeover::rest_of_their_change(std::span<const Item* const> items) const {
  const std::string& at = items.front()->change.next->at;
  const ChangeId change = items.front()->change.next->change;
  absl::flat_hash_set<std::string> own;
  for (const Item* item : items) own.insert(item->change.id);
  const auto is_for_then = [&](const json::value& one) {
    return field_of(one, "at").is_string() && instant_of(text_of(one, "at")) == instant_of(at);
  };
  const auto names_one_of = [](const json::value& one, const absl::flat_hash_set<std::string>& ids) {
    return std::ranges::any_of(list_of(one, "chains"),
                               [&](const json::value& id) { return ids.contains(text_in(id)); });
  };
  const json::value record = change != 0 ? record_of(change) : json::value();
  if (!is_for_then(record) || !names_one_of(record, own)) return {};  // the file is from another cluster
  absl::flat_hash_set<std::string> others;
  for (const json::value& id : list_of(record, "chains")) {
    if (!own.contains(text_in(id))) others.insert(text_in(id));
  }
  for (const char* field : {"left", "done_at_once"}) {
    for (const json::value& id : list_of(record, field)) others.erase(text_in(id));
  }
  if (others.empty()) return {};
  // A correction may have taken them into a newer change.
  std::vector<std::string> ids;
  bool is_there = false;
  const json::value set = client::get(client_, "/v1/changeovers");
  for (const json::value& changeover : list_of(set, "changeovers")) {
    for (const json::value& part : list_of(changeover, "parts")) {
      if (!is_for_then(changeover) || !names_one_of(part, others)) continue;
      is_there = true;
      for (const json::value& id : list_of(part, "chains")) {
        if (!own.contains(text_in(id))) ids.push_back(text_in(id));
      }
    }
  }
  if (!is_there) {
    throw stale_error(fmt::format("the file is stale: it sets a change of chain {} for {}, and the rest of that "
                                  "changeover has been cancelled. Take out that `next`, or save the list again",
                                  items.front()->change.id, local_time_text(at)),
                      json::array{items.front()->change.id});
  }
  Extras rest;
  for (const json::value& status : client::fetch_statuses(client_, ids)) {
    const std::optional<client::Next> next = client::next_of(status, *plant_);
    if (!next) continue;
    rest.changes.push_back({text_of(status, "id"), next->spec});
    rest.if_chains.push_back({.id = text_of(status, "id"), .unchanged_since = client::integer_of(status, "revision")});
  }
  return rest;
}

void Changeover::require_times_ahead() const {
  std::map<TimedPart, std::vector<const Item*>> parts;
  for (const Item& item : items_) {
    if (!item.is_later || item.stands) continue;
    const std::string& at = item.change.next->at;
    parts[part_of(*item.change.next)].push_back(&item);
    const json::value& present = field_of(item.before, "next");
    const bool is_retired_first = item.earlier != nullptr && !item.earlier->change.spec;
    // A saved plan or an undo was made for a chain with none.
    const bool is_pinned = item.earlier != nullptr && (item.earlier->change.if_spec || item.earlier->change.if_match);
    const bool has_another =
        !present.is_null() && !is_retired_first && (is_pinned || instant_of(text_of(present, "at")) != instant_of(at));
    if (!has_another && instant_of(at) > wall_now()) continue;
    throw stale_error(fmt::format("the file is stale: it sets a change of chain {} for {}, {}. Nothing was applied; "
                                  "take out that `next`, or save the list again",
                                  item.change.id, local_time_text(at),
                                  has_another ? "which has another timed change now" : "which has passed"),
                      json::array{item.change.id});
  }
  for (const auto& [part, items] : parts) static_cast<void>(rest_of_their_change(items));
}

void Changeover::send_later_items() {
  std::map<TimedPart, std::vector<Item*>> parts;
  for (Item& item : items_) {
    if (!item.is_later || !item.result.is_null()) continue;
    if (item.earlier != nullptr && is_refused(*item.earlier)) {
      item.result = item.earlier->result;
    } else if (dry_run_ && item.earlier != nullptr && effect_of(*item.earlier) != Effect::unchanged) {
      item.result = item.earlier->result.is_null() ? json::value{{"state", "admitted"}} : item.earlier->result;
    } else {
      parts[part_of(*item.change.next)].push_back(&item);
    }
  }
  for (const auto& [part, items] : parts) {
    try {
      send(items, true, rest_of_their_change(std::vector<const Item*>(items.begin(), items.end())));
    } catch (const client::ApiError& error) {
      if (error.status() != 409 && error.status() != 412) throw;
      for (Item* item : items) item->result = error.body();
    }
  }
}

}  // namespace hollowmere::cli
