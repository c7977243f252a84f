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

bool lacks_an_end(const json::value& result) {
  return (flag_of(result, "source_missing") || flag_of(result, "sink_missing")) && !flag_of(result, "retiring");
}

bool is_getting_ready(const json::value& result) {
  const json::value& next = field_of(result, "next");
  return next.is_null() ? is_starting(result) : !flag_of(next, "ready");
}

ChangeId change_of(const json::value& status) { return client::integer_of(status, "change_id"); }

// Its first source and its first sink.
std::pair<std::string, std::string> route_of(const json::value& status) {
  const auto first = [&](const char* kind) {
    return std::string(ends_of(field_of(status, "spec"), kind).at(0).as_string());
  };
  return {first("source"), first("sink")};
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
  if (is_timed()) return is_getting_ready(item.result);
  return (item.change.spec && is_starting(item.result)) || (item.is_in_whole && !open_change_of(item).is_null());
}

std::size_t Changeover::not_running() const {
  return std::ranges::count_if(items_, [&](const Item& item) {
    const bool waits_again = item.change.may_wait && text_of(item.result, "state") == "revoked";
    return item.last && item.change.spec && !waits_again && !item.undone && !is_refused(item) &&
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
  // An earlier run may have admitted a successor, so being unchanged is not enough. One that it has not marked is known
  // by its ends.
  absl::flat_hash_set<std::pair<std::string, std::string>> pruned_routes;
  for (const Item& item : items_) {
    if (item.change.pruned && is_attached(item.before) && is_in_force(item.before))
      pruned_routes.insert(route_of(item.before));
  }
  const auto is_bystander = [&](const json::value& status) {
    return !is_attached(status) || ((lacks_an_end(status) || !is_starting(status)) && !flag_of(status, "successor") &&
                                    !pruned_routes.contains(route_of(status)));
  };
  const bool has_sequel = is_pruning_ || has_times_to_set();
  std::vector<Item*> items = select(is_pruning_ ? is_untried : is_starting);
  std::erase_if(items, [&](const Item* item) {
    const bool has_programs = is_attached(item->result) || is_attached(item->before);
    const bool may_go_back = is_starting(item->result) && holds_an_old_grant(item->result);
    const bool was_waiting_before = effect_of(*item) == Effect::unchanged && !may_go_back && is_bystander(item->result);
    const bool has_no_way_back = flag_of(open_change_of(*item), "interrupts") && !lacks_an_end(item->result);
    const bool is_awaited = is_pruning_ || has_no_way_back || (has_sequel && may_go_back);
    return !item->change.spec || was_waiting_before ||
           !(patience_.waits ? has_programs || may_go_back : has_programs && is_awaited);
  });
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
}

// The result stays that of the spec which this changeover sent.
void Changeover::follow(Item& item, const json::value& status) const {
  const bool is_retired = text_of(status, "state") == "retired" || flag_of(status, "retiring");
  const json::value& failure = field_of(status, "failed_change");
  const bool is_own = item.change.spec ? spec_in(status) == spec_in(item.result) && !is_retired
                                       : is_retired || failure.is_null() || is_timed();
  const bool was_kept =
      text_of(item.result, "state") == "running" && !(item.is_in_whole && change_of(item.result) == item.made);
  if (is_own) {
    item.result = status;
  } else if (text_of(failure, "reason") == "undone" && !is_timed()) {
    item.result = status;
    for (Item* each = &item; each != nullptr; each = each->earlier) each->undone = true;
  } else if (was_kept && !is_timed()) {
    item.result.at("grants") = json::array();
    item.result.as_object().erase("untested");
  } else if (!failure.is_null() && !is_timed()) {
    item.result = failure;
  } else {
    item.result = {{"reason", "superseded"},
                   {"message", "somebody else changed the chain while this spec was starting"}};
  }
}

// The changes are read first, so the statuses show how each that is no longer open has ended.
void Changeover::follow(std::span<Item* const> items) {
  read_open_changes();
  std::vector<std::string> ids(items.size());
  std::ranges::transform(items, ids.begin(), [](const Item* item) { return item->change.id; });
  const std::vector<json::value> statuses = client::fetch_statuses(client_, ids);
  for (std::size_t i = 0; i < items.size(); ++i) {
    if (!statuses[i].is_null() && items[i]->last && !is_refused(*items[i])) follow(*items[i], statuses[i]);
  }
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
  if (is_timed()) {
    await_none(unfinished, "get ready");
    return note_if_called_off();
  }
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
}

// A status tells nothing of a timed change that was aborted before its instant.
void Changeover::note_if_called_off() {
  const auto made = std::ranges::find_if(
      whole_, [&](const Item* item) { return item->made != 0 && effect_of(*item) != Effect::unchanged; });
  if (made == whole_.end()) return;
  const client::Response response = client_.call({.target = client::change_path((*made)->made)});
  if (response.status == 404) return;
  const json::value change = client::body_of(response);
  if (!text_of(change, "state").starts_with("abort")) return;
  for (Item* item : whole_) {
    if (effect_of(*item) != Effect::unchanged)
      item->result = {{"reason", field_of(change, "reason")}, {"message", field_of(change, "message")}};
  }
}

// For the chains that are retired, also by an earlier run, and for those whose new specs were taken back.
void Changeover::await_sources() {
  std::vector<std::string> ids;
  for (const Item& item : items_) {
    const bool is_retired = !item.change.spec && !is_timed() && !has_no_effect(item);
    const bool was_taken_back = item.made != 0 && (item.undone || is_refused(item));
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
