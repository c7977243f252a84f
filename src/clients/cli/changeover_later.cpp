// The timed changes that a saved list or an undo file has beside what is to run now. The API sets one time in a call,
// so each time is a changeover of its own, after the rest.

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
using client::text_of;

void Changeover::add_later_item(const client::Change& change, const json::value& status, Item* now) {
  const std::optional<client::Next> present = client::next_of(status, *plant_);
  const bool is_retired_first = now != nullptr && !now->change.spec;
  const bool stands = present && !is_retired_first && instant_of(present->at) == instant_of(change.next->at) &&
                      (present->spec && change.spec ? *present->spec == *change.spec : present->spec == change.spec);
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

void Changeover::require_times_ahead() const {
  for (const Item& item : items_) {
    if (!item.is_later || item.stands) continue;
    const std::string& at = item.change.next->at;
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
}

void Changeover::send_later_items() {
  std::map<absl::Time, std::vector<Item*>> by_time;
  for (Item& item : items_) {
    if (!item.is_later || !item.result.is_null()) continue;
    if (item.earlier != nullptr && is_refused(*item.earlier)) {
      item.result = item.earlier->result;
    } else if (dry_run_ && item.earlier != nullptr && effect_of(*item.earlier) != Effect::unchanged) {
      item.result = item.earlier->result.is_null() ? json::value{{"state", "admitted"}} : item.earlier->result;
    } else {
      by_time[instant_of(item.change.next->at)].push_back(&item);
    }
  }
  for (const auto& [time, items] : by_time) {
    try {
      send(items, true);
    } catch (const client::ApiError& error) {
      if (error.status() != 409 && error.status() != 412) throw;
      for (Item* item : items) item->result = error.body();
    }
  }
}

}  // namespace hollowmere::cli
