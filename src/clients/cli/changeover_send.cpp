// How the items of a changeover become calls, and what the answers say of each.

#include "cli/changeover.h"
#include "cli/gap.h"
#include "cli/selection.h"
#include "cli/statuses.h"
#include "cli/terminal.h"
#include "controller/request.h"
#include "format/limits.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::integer_of;
using client::text_of;

// A file is planned as a whole if one call can carry it. The API takes twice as much.
constexpr std::size_t kMostChanges = 100'000;
constexpr std::size_t kMostBytes = 32 << 20;

// Right after a move that loses no cycle, the old grant is still there.
bool has_no_old_grant_left(const json::value& before, const json::value& result) {
  return text_of(result, "state") == "admitted" && !holds_an_old_grant(result) &&
         field_of(result, "spec") != field_of(before, "spec");
}

}  // namespace

bool fit_one_call(const client::Changes& changes, const Plant& plant) {
  constexpr std::size_t kBytesOfCondition = 40;  // beside its id
  if (changes.list.size() > controller::kMaxAtomicSteps) return false;
  std::size_t bytes = 0;
  for (const client::Change& change : changes.list)
    bytes +=
        client::write_changeover({{{change.id, change.spec}}}, plant).size() + change.id.size() + kBytesOfCondition;
  return bytes <= format::kMaxDocumentBytes;
}

client::Changes Changeover::changes_for(std::span<Item* const> items, bool atomic) const {
  client::Changes changes{.atomic = atomic, .make_room = make_room_, .at = at_};
  for (const Item* item : items) {
    client::Change change = item->change;
    if (item->is_later) changes.at = change.next->at;
    change.next.reset();
    change.if_next.reset();
    change.pruned = change.is_apart = false;
    change.interrupt &= !item->is_later;
    change.may_wait &= !atomic;
    changes.list.push_back(std::move(change));
  }
  return changes;
}

// Where one call could not carry them, a revision takes the place of each expected spec, and then the grants stay
// behind.
client::Response Changeover::call(client::Changes changes, std::span<Item* const> items, Extras extras) {
  std::ranges::move(extras.changes, std::back_inserter(changes.list));
  const auto post = [&](const std::string& body) {
    return client_.call({"POST", dry_run_ ? "/v1/changeovers?dry_run=true" : "/v1/changeovers", body});
  };
  const auto as_it_is = [&] { return client::write_changeover(changes, *plant_); };
  if (!changes.atomic) return post(as_it_is());
  client::Changes guarded = changes;
  guarded.if_chains = std::move(extras.if_chains);
  const bool is_large = as_it_is().size() > kMostBytes;
  for (std::size_t place = assumed_.size(); const Item* item : items) {
    client::Change& change = guarded.list[place++];
    if (item->is_later || item->earlier != nullptr || !change.if_spec) continue;
    const bool may_harm_a_timed_change = change.is_saved && (is_timed() || !change.spec);
    if (!is_large && !may_harm_a_timed_change) continue;
    client::Change read;
    pin(read, item->before, *plant_);
    if (!are_same(read.if_spec, change.if_spec)) continue;
    guarded.if_chains.push_back({.id = change.id, .unchanged_since = integer_of(item->before, "revision")});
    if (is_large) change.if_spec = nullptr;
  }
  const std::string body = client::write_changeover(guarded, *plant_);
  client::Response response = body.size() > format::kMaxDocumentBytes ? client::Response{413} : post(body);
  if (response.status == 413) {
    for (client::Change& change : guarded.list) change.grants.clear();
    response = post(client::write_changeover(guarded, *plant_));
  }
  return response;
}

void Changeover::send(std::span<Item* const> items, bool atomic, Extras extras) {
  client::Changes changes = changes_for(items, atomic);
  // The assumed retires have drained, which a dry run allows for attached chains only if some put may interrupt.
  const auto has_drained = [&](const Item& item) {
    return is_attached(item.before) && effect_of(item) == Effect::retired;
  };
  const auto first_put = std::ranges::find_if(changes.list, [](const auto& change) { return change.spec != nullptr; });
  if (!assumed_.empty() && first_put != changes.list.end() && std::ranges::any_of(items_, has_drained))
    first_put->interrupt = true;
  changes.list.insert(changes.list.begin(), assumed_.begin(), assumed_.end());
  const bool is_timed_call = !changes.at.empty();
  client::Response response = call(changes, items, extras);
  // Only a change that is committed at once can take a pruned chain out of an open change, or get the room of its timed
  // spec. One of simulated chains can be committed so.
  const json::value refusal = response.status == 409 ? client::ApiError(response).body() : json::value();
  const auto needs_a_final_retire = [&](const Item* item) {
    if (!item->change.pruned) return false;
    if (lacked_room(refusal)) return field_of(field_of(item->before, "next"), "spec").is_object();
    return text_of(refusal, "reason") == "change_open" && text_of(refusal, "id") == item->change.id;
  };
  if (!is_timed_call && std::ranges::any_of(items, needs_a_final_retire)) {
    for (client::Change& change : changes.list) change.is_successor &= change.spec && change.spec->attached;
    response = call(std::move(changes), items, std::move(extras));
    has_pruned_for_good_ |= response.status == 200 && !dry_run_;
  }
  const json::value body = client::body_of(response);
  const json::array& results = client::list_of(body, "results");
  // These could get their room only at the cost of a change that would have been made by then.
  for (std::size_t place = 0; place < assumed_.size(); ++place) {
    if (field_of(results.at(place), "state").is_null()) return;
  }
  has_been_answered_ |= !dry_run_;
  for (const json::value& id : client::list_of(body, "moved")) moved_.emplace(id.as_string());
  revision_ = integer_of(body, "revision");
  std::size_t place = assumed_.size();
  for (Item* item : items) {
    const json::value& result = results.at(place++);
    if (dry_run_ && client::flag_of(result, "interrupted") && !item->change.interrupt) continue;
    item->is_in_whole = atomic;
    take_result(*item, result, is_timed_call);
  }
}

// What the item does to its chain is settled here, since later statuses may be written for another plant.
void Changeover::take_result(Item& item, const json::value& result, bool is_timed_call) {
  item.result = result;
  item.look = looks_;
  item.made = dry_run_ ? 0 : integer_of(result, "change_id");
  // The status of a chain that needs no change still names its timed one.
  if (!is_timed_call && item.made != 0) item.made = immediate_change_of(result);
  item.interrupts = client::flag_of(result, "interrupted") ||
                    (!dry_run_ && item.change.interrupt && has_no_old_grant_left(item.before, result));
  item.is_same = is_as_asked(item);
  client::Change now;
  if (is_timed() && !field_of(item.before, "next").is_null()) {
    if (is_in_force(item.before)) pin(now, item.committed.is_null() ? item.before : item.committed, *plant_);
    const bool is_as_now = item.change.spec ? are_same(item.change.spec, now.if_spec) : waits_for_its_time(item.before);
    item.is_cancelled = is_as_now && (dry_run_ ? !item.change.spec || field_of(result, "spec") != spec_in(item.before)
                                               : field_of(result, "next").is_null());
  }
  const bool follows_retire = item.earlier != nullptr && effect_of(*item.earlier) == Effect::retired;
  const bool has_gap = !is_timed_call && item.change.spec && (item.interrupts || follows_retire) && !is_refused(item) &&
                       text_of(item.before, "state") == "running";
  item.gap_us = has_gap ? expected_gap(item.before, result, *plant_) : 0;
}

bool Changeover::is_as_asked(const Item& item) const {
  const json::value& before = status_before(item);
  if (item.change.spec) {
    const bool has_that_spec = spec_in(item.result) == spec_in(before);
    if (is_timed() && waits_for_its_time(before)) return has_that_spec;
    const std::int64_t revision = integer_of(item.result, "revision");  // 0 for one that is only planned
    return item.was_live && !before.is_null() &&
           (has_that_spec || (revision != 0 && revision == integer_of(before, "revision")));
  }
  if (is_timed()) return text_of(field_of(before, "next"), "change") == "retire";
  // A retire holds whatever becomes of the open change that has it already, unless it comes with the rest of that.
  const ChangeId open = is_retired_or_retiring(before) && item.is_in_whole ? immediate_change_of(before) : 0;
  return open != 0 && std::ranges::any_of(items_, [&](const Item& other) {
           return other.change.spec && !other.is_later && immediate_change_of(other.before) == open;
         });
}

void Changeover::send_in_parts(std::span<Item* const> items) {
  for (std::size_t done = 0, count = 0; done < items.size(); done += count) {
    count = std::min(kMostChanges, items.size() - done);
    while (count > 1 &&
           client::write_changeover(changes_for(items.subspan(done, count), false), *plant_).size() > kMostBytes)
      count /= 2;
    send(items.subspan(done, count), false);
  }
}

}  // namespace hollowmere::cli
