// How `apply` and `retire` follow what they have sent, and say what it waits for. The controllers decide how it ends.

#include <absl/container/flat_hash_set.h>

#include "cli/changeover.h"
#include "cli/statuses.h"
#include "cli/terminal.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::flag_of;
using client::list_of;
using client::text_of;

// A healthy source confirms within milliseconds, so even a command whose time is up waits so long.
constexpr Micros kLeastWaitForSources = kSecond;

bool is_getting_ready(const json::value& result) {
  const json::value& next = field_of(result, "next");
  return next.is_null() ? is_starting(result) : !flag_of(next, "ready");
}

ChangeId change_of(const json::value& status) { return client::integer_of(status, "change_id"); }

json::object without_period(const json::value& spec) {
  json::object rest = spec.as_object();
  rest.erase("period_us");
  return rest;
}

}  // namespace

const json::value& Changeover::open_change_of(const Item& item) const {
  static const json::value kEnded;
  const auto found = open_changes_.find(item.made);
  return found == open_changes_.end() ? kEnded : found->second;
}

// Its trial has failed, and that could not abort it. So it stays open until somebody acts.
bool Changeover::has_failed_for_good(const Item& item) const {
  const json::value& change = open_change_of(item);
  return text_of(change, "state") == "trial" && field_of(change, "reason").is_string();
}

// A chain of an atomic changeover can run, and still go back with the others.
bool Changeover::is_unfinished(const Item& item) const {
  if (!item.last || item.undone || is_refused(item)) return false;
  if (is_timed()) return !item.is_cancelled && is_getting_ready(item.result);
  return (item.change.spec && is_starting(item.result)) || (item.is_in_whole && !open_change_of(item).is_null());
}

std::size_t Changeover::not_running() const {
  return std::ranges::count_if(items_, [&](const Item& item) {
    const bool waits_again = item.change.may_wait && text_of(item.result, "state") == "revoked";
    return item.last && item.change.spec && !waits_again && !item.undone && !item.is_cancelled && !is_refused(item) &&
           (is_timed() ? is_getting_ready(item.result) : text_of(item.result, "state") != "running");
  });
}

bool Changeover::is_unfinished() const {
  return std::ranges::any_of(items_, [&](const Item& item) { return is_unfinished(item); });
}

// New specs that may yet fail, where this command has more to do that depends on it: a prune, a timed change, or
// putting back what was interrupted.
std::vector<Changeover::Item*> Changeover::on_trial() {
  if (dry_run_ || is_timed()) return {};
  const Routes pruned = pruned_routes();
  const bool has_times = has_times_to_set();
  std::vector<Item*> items;
  for (Item& item : items_) {
    if (!item.overtaken.empty() || !may_be_successor(item, pruned)) continue;
    const json::value& change = open_change_of(item);
    const bool has_programs = is_attached(item.result) || is_attached(item.before);
    const bool may_go_back = is_starting(item.result) && holds_an_old_grant(item.result);
    const bool has_no_way_back = flag_of(change, "interrupts") && !lacks_an_end(item.result);
    const bool is_awaited =
        patience_.waits ? has_programs || may_go_back : has_programs && (has_no_way_back || (has_times && may_go_back));
    if (is_pruning_ ? is_untried(item.result) || !change.is_null()
                    : is_starting(item.result) && (is_awaited || has_pruned_for_good_))
      items.push_back(&item);
  }
  return items;
}

void Changeover::await_trials() {
  if (is_timed()) return;
  read_open_changes();
  await_none([&] { return on_trial(); }, "pass the trial");
}

void Changeover::read_open_changes() {
  if (dry_run_ || std::ranges::none_of(items_, [](const Item& item) { return item.change.spec || item.is_in_whole; }))
    return;
  open_changes_.clear();
  const json::value list = client::get(client_, "/v1/changes?limit=0");
  for (const json::value& change : list_of(list, "changes"))
    open_changes_.emplace(client::integer_of(change, "id"), change);
  for (Item& item : items_) item.was_open |= open_changes_.contains(item.made);
}

json::value Changeover::record_of(ChangeId change) const {
  const client::Response response = client_.call({.target = client::change_path(change)});
  return response.status == 404 ? json::value() : client::body_of(response);
}

// A status leaves its period out if that is the plant's cycle, which may have changed since the put.
bool Changeover::has_own_spec(const Item& item, const json::value& status) const {
  const json::value& spec = spec_in(status);
  const json::value& own = spec_in(item.result);
  if (spec == own) return true;
  if (!spec.is_object() || !own.is_object() ||
      field_of(spec, "period_us").is_null() == field_of(own, "period_us").is_null() ||
      without_period(spec) != without_period(own))
    return false;
  const std::int64_t period_us = client::integer_of(spec, "period_us");
  return item.change.spec->period_us == (period_us != 0 ? period_us : client::fetch_plant(client_)->timing().cycle_us);
}

// For a status that is no longer what this changeover asked for. The result stays that of the spec which it sent.
void Changeover::follow(Item& item, const json::value& status, const json::value& record) const {
  const json::value& failure = field_of(status, "failed_change");
  const bool is_committed = text_of(record, "state") == "committed" && !has_left(record, item.change.id);
  const bool has_run = !item.change.spec || text_of(item.result, "state") == "running";
  const bool may_go_back = item.is_in_whole && (!item.change.spec || change_of(item.result) == item.made);
  const bool has_failed = !failure.is_null() && !is_timed() && !is_committed && (!has_run || may_go_back);
  if (has_failed && text_of(failure, "reason") == "undone") {
    item.result = status;
    for (Item* each = &item; each != nullptr; each = each->earlier) each->undone = true;
  } else if (has_failed) {
    item.result = failure;
  } else if (!is_timed() && (is_committed || (has_run && !(item.change.spec && has_left(record, item.change.id))))) {
    item.overtaken = text_of(status, "state");
    json::object& result = item.result.as_object();
    result["state"] = item.change.spec ? "running" : "retired";
    result["grants"] = json::array();
    for (const char* field : {"untested", "retiring", "unconfirmed", "waits_for"}) result.erase(field);
  } else {
    item.result = {{"reason", "superseded"},
                   {"message", "somebody else changed the chain while this spec was starting"}};
  }
}

// The changes are read first, so the statuses show how each that is no longer open has ended.
void Changeover::follow(std::span<Item* const> items) {
  ++looks_;
  read_open_changes();
  std::vector<std::string> ids(items.size());
  std::ranges::transform(items, ids.begin(), [](const Item* item) { return item->change.id; });
  const std::vector<json::value> statuses = client::fetch_statuses(client_, ids);
  std::map<ChangeId, json::value> records;
  for (std::size_t i = 0; i < items.size(); ++i) {
    Item& item = *items[i];
    if (statuses[i].is_null() || !item.last || item.result.is_null() || item.undone || is_refused(item)) continue;
    item.look = looks_;
    const bool is_retired = is_retired_or_retiring(statuses[i]);
    if (item.change.spec ? !is_retired && has_own_spec(item, statuses[i]) : is_retired || is_timed()) {
      item.result = statuses[i];
      item.overtaken.clear();
      continue;
    }
    const auto [record, is_new] = records.try_emplace(item.was_open && !is_timed() ? item.made : 0);
    if (is_new && record->first != 0) record->second = record_of(record->first);
    follow(item, statuses[i], record->second);
  }
}

void Changeover::read_again(absl::FunctionRef<bool(const Item&)> is_wanted) {
  std::vector<Item*> items;
  for (Item& item : items_) {
    if (item.last && !field_of(item.result, "state").is_null() && is_wanted(item)) items.push_back(&item);
  }
  if (!items.empty()) follow(items);
}

std::string Changeover::why_waiting(std::span<Item* const> items) const {
  json::array ids;
  for (const Item* item : items) {
    if (std::string of_change = text_of(open_change_of(*item), "waiting"); !of_change.empty()) return of_change;
    if (const std::string words = text_of(item->result, "waits_for"); !words.empty())
      return fmt::format("{} waits for {}", item->change.id, words);
    if (const json::array& untested = list_of(item->result, "untested"); is_pruning_ && !untested.empty())
      return fmt::format("{} has had no real frame for {}", item->change.id, some_of(untested));
    ids.emplace_back(item->change.id);
  }
  return some_of(ids, 3);
}

bool Changeover::await_none(absl::FunctionRef<std::vector<Item*>()> awaited, const char* aim) {
  Meter meter;
  for (const Micros began_us = monotonic_now();;) {
    std::vector<Item*> waiting = awaited();
    std::erase_if(waiting, [&](const Item* item) { return has_failed_for_good(*item); });
    if (waiting.empty()) return true;
    if (monotonic_now() >= end_us_) return false;
    meter.show(fmt::format("Waiting for {} to {}: {}", counted(waiting.size(), "chain"), aim, why_waiting(waiting)));
    pause_between_looks(client_, began_us);
    follow(waiting);
  }
}

// Only the operator can end that wait.
void Changeover::mention_missing_ends() {
  if (const std::vector<Item*> idle = select(lacks_an_end);
      patience_.waits && !is_timed() && !idle.empty() && !std::exchange(has_mentioned_ends_, true)) {
    remark(fmt::format("{} {}{}. Waiting for your programs; Ctrl-C leaves the chains admitted.", idle[0]->change.id,
                       note_on(idle[0]->result),
                       idle.size() > 1 ? fmt::format(", and {} more lack one", idle.size() - 1) : ""));
  }
}

void Changeover::settle() {
  mention_missing_ends();
  read_open_changes();
  const auto unfinished = [&] {
    std::vector<Item*> items;
    for (Item& item : items_) {
      if (is_unfinished(item)) items.push_back(&item);
    }
    return items;
  };
  if (is_timed()) return void(await_none(unfinished, "get ready"));
  // Those that run already are read again only once, when the others have decided their change.
  const std::vector<Item*> open = unfinished();
  const auto starting = [&] {
    std::vector<Item*> items = select(is_starting);
    std::erase_if(items, [](const Item* item) { return !item->change.spec; });
    return items;
  };
  await_none(starting, "run");
  if (std::ranges::any_of(open, &Item::is_in_whole)) follow(whole_);
  await_none(unfinished, "finish their change");
  // One that ran early may have been revoked or replaced while the command waited for the others.
  read_again([&](const Item& item) { return item.change.spec && !item.is_same && item.look < looks_; });
  await_none(starting, "run");
}

// A status also names a change that is being aborted, of which a put of the spec that runs is no part.
bool Changeover::is_part_of_its_change(const Item& item) const {
  if (!item.is_in_whole || item.made == 0 || item.is_later || item.is_cancelled) return false;
  if (!item.is_same) return true;
  if (is_timed()) return change_of(field_of(item.before, "next")) == item.made;
  return change_of(item.before) == item.made && !item.committed.is_null() &&
         (is_retired_or_retiring(item.before) != is_retired_or_retiring(item.committed) ||
          field_of(item.before, "spec") != field_of(item.committed, "spec"));
}

// A status tells nothing of a timed change that was aborted before its instant, nor of a change that another has taken
// the place of with some of the same specs.
void Changeover::note_aborted_changes() {
  std::map<ChangeId, std::vector<Item*>> members;
  for (Item& item : items_) {
    if (is_part_of_its_change(item)) members[item.made].push_back(&item);
  }
  for (const auto& [id, items] : members) {
    const json::value change = record_of(id);
    if (!text_of(change, "state").starts_with("abort")) continue;
    if (!is_timed()) follow(items);
    for (Item* item : items) {
      if (item->undone || (!is_timed() && is_refused(*item)) ||
          (!item->change.spec && has_left(change, item->change.id)))
        continue;
      item->overtaken.clear();
      item->result = {{"reason", field_of(change, "reason")}, {"message", field_of(change, "message")}};
    }
  }
}

// For the chains that are retired, also by an earlier run, and for those whose new specs were taken back.
void Changeover::await_sources() {
  std::vector<std::string> ids;
  for (const Item& item : items_) {
    const bool is_retired = !item.change.spec && (!is_timed() || patience_.waits) && !has_no_effect(item);
    const bool was_taken_back = item.made != 0 && (item.undone || item.is_cancelled || is_refused(item));
    const json::value& status = item.result.is_null() ? item.before : item.result;
    if (item.last && (was_taken_back || (is_retired && !list_of(status, "unconfirmed").empty())))
      ids.push_back(item.change.id);
  }
  unconfirmed_ = await_confirmations(client_, std::max(end_us_, monotonic_now() + kLeastWaitForSources), [&] {
    json::array sources;
    for (const json::value& status : client::fetch_statuses(client_, std::exchange(ids, {}))) {
      if (!list_of(status, "unconfirmed").empty()) ids.push_back(text_of(status, "id"));
      std::ranges::copy(list_of(status, "unconfirmed"), std::back_inserter(sources));
    }
    return sources;
  });
  const absl::flat_hash_set<std::string> left(ids.begin(), ids.end());
  for (Item& item : items_) {
    if (text_of(item.result, "state") != "retired" || left.contains(item.change.id)) continue;
    for (const char* field : {"unconfirmed", "waits_for"}) item.result.as_object().erase(field);
  }
}

}  // namespace hollowmere::cli
