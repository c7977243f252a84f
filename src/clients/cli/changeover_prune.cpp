// How `apply` prunes. No file says which chain succeeds which, so every new spec counts as a successor of every pruned
// chain. The command waits for them, and the ledger tests them again in the decision that retires the old ones.

#include "cli/changeover.h"
#include "cli/selection.h"
#include "cli/statuses.h"
#include "controller/request.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::flag_of;
using client::text_of;

// After so many refusals the rest is kept for another run.
constexpr int kMostTries = 16;
constexpr int kMostLooks = 3;
constexpr std::size_t kMostConditions = 180'000;  // the API takes a few more

std::pair<std::string, std::string> route_of(const json::value& status) {
  const auto first = [&](const char* kind) {
    return std::string(ends_of(field_of(status, "spec"), kind).at(0).as_string());
  };
  return {first("source"), first("sink")};
}

}  // namespace

// The ledger remembers the mark for a later run, and does not commit a change that retires before these run. A
// simulated chain that is only moved serves its line meanwhile.
void Changeover::mark_successors() {
  for (Item& item : items_)
    item.change.is_successor = item.change.spec && (item.change.spec->attached || !item.was_live);
}

Changeover::Routes Changeover::pruned_routes() const {
  Routes routes;
  for (const Item& item : items_) {
    if (item.change.pruned && is_attached(item.before) && is_in_force(item.before))
      routes.insert(route_of(item.before));
  }
  return routes;
}

// An earlier run may have admitted a successor, so being unchanged is not enough. One that it has not marked is known
// by its ends.
bool Changeover::may_be_successor(const Item& item, const Routes& pruned) const {
  const json::value& status = item.result;
  if (!item.last || !item.change.spec || field_of(status, "state").is_null() || item.undone) return false;
  if (flag_of(status, "successor") || flag_of(item.before, "successor")) return true;
  const bool may_go_back = is_starting(status) && holds_an_old_grant(status);
  if (item.is_same && !may_go_back)
    return is_attached(status) && ((is_starting(status) && !lacks_an_end(status)) || pruned.contains(route_of(status)));
  if (is_attached(status) || is_attached(item.before) || !item.was_live || item.before.is_null()) return true;
  const json::value& old = item.committed.is_null() ? item.before : item.committed;
  return (patience_.waits && may_go_back) || route_of(status) != route_of(old);
}

// For a change that prunes by itself. Its own trial covers the specs that it puts, but not those of an earlier run.
Changeover::Extras Changeover::conditions_of_whole(std::span<Item* const> items) const {
  Extras extras;
  if (std::ranges::none_of(items, [](const Item* item) { return item->change.pruned; })) return extras;
  const Routes pruned = pruned_routes();
  for (const Item* item : items) {
    if (!item->change.spec || !is_in_force(item->before)) continue;
    // A correction gets a trial of its own, unless it only goes back to the committed spec.
    client::Change committed;
    if (item->alters_open && is_in_force(item->committed)) pin(committed, item->committed, *plant_);
    if (item->alters_open && !are_same(item->change.spec, committed.if_spec)) continue;
    if (flag_of(item->before, "successor") || (is_attached(item->before) && pruned.contains(route_of(item->before))))
      extras.if_chains.push_back({item->change.id, "tried"});
  }
  return extras;
}

Changeover::Extras Changeover::conditions_of_prune() const {
  Extras extras;
  const Routes pruned = pruned_routes();
  for (const Item& item : items_) {
    if (!item.last || !item.change.spec || is_refused(item)) continue;
    if (may_be_successor(item, pruned)) {
      extras.if_chains.push_back({item.change.id, "tried", client::integer_of(item.result, "revision")});
    } else {
      extras.if_chains.push_back({item.change.id, "in_force"});
    }
  }
  std::ranges::stable_partition(extras.if_chains, [](const client::Condition& one) { return one.is == "tried"; });
  extras.if_chains.resize(std::min(extras.if_chains.size(), kMostConditions));
  return extras;
}

// A pruned chain comes back if its change is aborted. But its successor may be outside that change: an earlier run may
// have put it, or it is one of a saved list's timed changes, which are set by calls of their own. The prune then waits,
// unless the puts need its room.
bool Changeover::can_prune_later(std::span<Item* const> items) {
  std::vector<Item*> others;
  std::ranges::copy_if(items, std::back_inserter(others), [](const Item* item) { return !item->change.pruned; });
  const auto has_begun = [](const Item* item) {
    return item->change.spec && (is_attached(item->before) || flag_of(item->before, "successor")) &&
           is_in_force(item->before) && is_untried(item->before);
  };
  const auto is_pruned_already = [](const Item* item) {
    return item->change.pruned && (!item->was_live || flag_of(item->before, "retiring"));
  };
  // An open change can only be replaced whole, so the chains that it has go together.
  std::set<ChangeId> corrected;
  for (const Item* item : others) {
    if (item->alters_open) corrected.insert(immediate_change_of(item->before));
  }
  const auto is_in_a_corrected_change = [&](const Item* item) {
    return item->change.pruned && corrected.contains(immediate_change_of(item->before));
  };
  if (std::ranges::any_of(items, is_in_a_corrected_change)) return false;
  const bool has_other_successor =
      has_times_to_set() || (std::ranges::any_of(others, has_begun) && std::ranges::none_of(items, is_pruned_already));
  return !is_timed() && has_other_successor && others.size() < items.size() && advised(others, true).empty();
}

// False if one of them is still untried when the time is up, or has been revoked or replaced.
bool Changeover::await_successors() {
  await_trials();
  const Routes pruned = pruned_routes();
  return on_trial().empty() && std::ranges::none_of(items_, [&](const Item& item) {
           if (!item.last || !item.change.spec) return false;
           if (item.overtaken.empty()) return text_of(item.result, "state") == "revoked";
           return item.overtaken == "retired" || item.overtaken == "revoked" || may_be_successor(item, pruned);
         });
}

// Pruning comes last, since a put that is refused may be a successor too.
void Changeover::prune() {
  std::vector<Item*> items = to_send();
  std::erase_if(items, [](const Item* item) { return !item->change.pruned; });
  if (items.empty()) return;
  mention_missing_ends();
  is_pruning_ = true;
  const auto is_open = [](const Item* item) { return item->result.is_null(); };
  for (int looks = 1; await_successors(); ++looks) {
    try {
      send_prune(items);
      break;
    } catch (const client::ApiError& error) {
      if (!is_unmet_condition(error.body())) throw;
    }
    std::erase_if(items, std::not_fn(is_open));
    read_again([](const Item& item) { return item.change.spec != nullptr; });
    if (looks == kMostLooks) break;
  }
  is_pruning_ = false;
  for (Item* item : items) item->kept |= is_open(item);
}

// Throws if a successor is not as it was read. What it does not retire gets no result, unless it is itself refused.
void Changeover::send_prune(std::vector<Item*> items) {
  if (count(Effect::refused) == 0 && !atomic_) {
    if (dry_run_) return send_in_parts(items);
    std::size_t most = controller::kMaxAtomicSteps;
    for (int tries = 0; !items.empty() && tries < kMostTries;) {
      const std::span part = std::span(items).first(std::min(items.size(), most));
      try {
        send(part, true, conditions_of_prune());
        items.erase(items.begin(), items.begin() + std::ssize(part));
      } catch (const client::ApiError& error) {
        if (error.status() == 413 && part.size() > 1) {
          most = part.size() / 2;
          continue;
        }
        const auto refused =
            std::ranges::find(items, text_of(error.body(), "id"), [](const Item* item) { return item->change.id; });
        if (is_unmet_condition(error.body()) || refused == items.end()) throw;
        (*refused)->result = error.body();
        items.erase(refused);
        ++tries;
      }
    }
    return;
  }
  // The puts that need its room go with it, all or nothing.
  const std::vector<Item*> waiting = select(lacked_room);
  items.insert(items.end(), waiting.begin(), waiting.end());
  if (waiting.size() < count(Effect::refused) || items.size() > controller::kMaxAtomicSteps) return;
  if (dry_run_) return rehearse_whole(items);
  try {
    send(items, true, conditions_of_prune());
  } catch (const client::ApiError& error) {
    if (is_unmet_condition(error.body()) || (error.status() != 409 && error.status() != 412)) throw;
    for (Item* item : items) {
      if (item->change.pruned && item->change.id == text_of(error.body(), "id")) item->result = error.body();
    }
    if (!atomic_) return;
  }
  whole_.insert(whole_.end(), items.begin(), items.end());
}

void Changeover::keep_if_refused() {
  if (count(Effect::refused) == 0) return;
  for (Item& item : items_) item.kept = item.change.pruned && !is_unmet_condition(item.result);
}

}  // namespace hollowmere::cli
