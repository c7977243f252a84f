#include "cli/selection.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <iterator>

#include "base/error.h"
#include "cli/statuses.h"
#include "cli/terminal.h"
#include "format/read.h"

namespace hollowmere::cli {

namespace json = boost::json;
using client::field_of;
using client::text_of;

namespace {

std::vector<ChainLabel> labels_of(const json::value& status) {
  const json::value& labels = field_of(field_of(status, "spec"), "labels");
  return labels.is_null() ? std::vector<ChainLabel>() : format::read_chain_labels(format::Field(labels));
}

// Ids are the plant's, so two lines' folders may use the same one by chance. A chain without labels is nobody's, and
// gets them unless the files are said to be in charge of just what -l picks.
void claim_ids(client::Client& client, const std::vector<std::string>& ids, bool prune, client::Changes& changes) {
  absl::flat_hash_set<std::string> unused;
  json::array taken;
  std::vector<json::value> statuses = client::fetch_statuses(client, ids);
  for (std::size_t index = 0; index < ids.size(); ++index) {
    if (statuses[index].is_null() || text_of(statuses[index], "state") == "retired") {
      unused.insert(ids[index]);
    } else if (prune || !labels_of(statuses[index]).empty()) {
      taken.emplace_back(ids[index]);
    }
  }
  if (!taken.empty()) {
    const std::string message = fmt::format(
        "these files would take over {} that -l does not pick: {}. Nothing was applied. Choose other ids, or apply "
        "those specs once without -l",
        counted(taken.size(), "chain"), some_of(taken));
    throw client::ApiError({409, json_text({{"reason", "not_selected"}, {"message", message}, {"chains", taken}})});
  }
  // In case the other line takes the id at this very moment.
  for (client::Change& change : changes.list) {
    if (unused.erase(change.id) > 0 && !change.if_match && !change.if_spec) change.if_match = 0;
  }
}

// Files say what is to run now. A chain that only waits for its time may be what the rest of its changeover relies on,
// so it is pruned only if nothing of that changeover is left to come.
void spare_timed_successors(client::Client& client, const client::Changes& changes,
                            std::vector<client::Change>& pruned) {
  absl::flat_hash_map<std::string, const json::value*> timed;
  for (const json::value& status : changes.statuses) {
    if (!field_of(status, "next").is_null()) timed.emplace(text_of(status, "id"), &status);
  }
  const auto waits = [&](const std::string& id) { return timed.contains(id) && waits_for_its_time(*timed.at(id)); };
  if (!changes.at.empty() || std::ranges::none_of(pruned, waits, &client::Change::id)) return;
  absl::flat_hash_set<std::string> settled;
  for (const client::Change& change : pruned) settled.insert(change.id);
  for (const client::Change& change : changes.list) {
    // A put leaves the chain in its timed change, even if it has that very spec.
    if (!change.spec && !change.next) settled.insert(change.id);
  }
  absl::flat_hash_set<std::string> needed;
  const json::value set = client::get(client, "/v1/changeovers");
  for (const json::value& changeover : client::list_of(set, "changeovers")) {
    std::vector<std::vector<std::string>> parts;
    bool has_more_for_these = false;  // in any part, since a replacement can be set with two commands
    for (const json::value& part : client::list_of(changeover, "parts")) {
      parts.emplace_back();
      for (const json::value& chain : client::list_of(part, "chains")) {
        const std::string& id = parts.back().emplace_back(chain.as_string());
        has_more_for_these |= timed.contains(id) && !settled.contains(id);
      }
    }
    for (const std::vector<std::string>& ids : parts) {
      if (has_more_for_these || !std::ranges::all_of(ids, [&](const std::string& id) { return settled.contains(id); }))
        needed.insert(ids.begin(), ids.end());
    }
  }
  json::array spared;
  std::erase_if(pruned, [&](const client::Change& change) {
    const bool is_spared = waits(change.id) && needed.contains(change.id);
    if (is_spared) spared.emplace_back(change.id);
    return is_spared;
  });
  if (spared.empty()) return;
  remark(harmless(fmt::format("Left alone {} of a timed changeover: {}. `hollowmere cancel` takes all of that back.",
                              counted(spared.size(), "waiting chain"), some_of(spared))));
}

}  // namespace

std::optional<format::Selector> selector_of(const Arguments& arguments) {
  if (!arguments.has("--selector")) return std::nullopt;
  return format::Selector(arguments.text("--selector"), "-l");
}

bool picks(const format::Selector& selector, const json::value& status) { return selector.picks(labels_of(status)); }

json::array fetch_selected(client::Client& client, const Arguments& arguments, Revision* as_of) {
  const format::Selector selector(arguments.text("--selector"), "-l");
  json::value list = client::get(client, "/v1/chains?labels=" + client::escape(arguments.text("--selector")));
  for (const json::value& status : client::list_of(list, "chains")) {
    const std::vector<ChainLabel> labels = labels_of(status);
    if (const ChainLabel* label = selector.nearly_spares(labels)) {
      throw InputError(
          fmt::format("-l picks chain {} only because its label {}={} has other capitals or backslashes; spell it so, "
                      "with each backslash doubled",
                      text_of(status, "id"), label->key, label->value));
    }
  }
  if (as_of != nullptr) *as_of = client::integer_of(list, "revision");
  return std::move(list.at("chains").as_array());
}

void select_changes(const Arguments& arguments, client::Client& client, const Plant& plant, bool prune,
                    client::Changes& changes) {
  const std::optional<format::Selector> selector = selector_of(arguments);
  if (!selector || !arguments.has("--file")) return;
  const auto is_picked = [&](const client::Change& change) {
    return change.spec && selector->picks(change.spec->labels);
  };
  if (prune && std::ranges::none_of(changes.list, is_picked)) {
    throw InputError(
        fmt::format("no spec in these files has the labels {0}, so all such chains would be pruned. If "
                    "that is meant: hollowmere retire -l '{0}'",
                    arguments.text("--selector")));
  }
  absl::flat_hash_set<std::string> named;
  for (const client::Change& change : changes.list) named.insert(change.id);
  absl::flat_hash_set<std::string> picked;
  std::vector<client::Change> kept;
  changes.statuses = fetch_selected(client, arguments);
  for (const json::value& status : changes.statuses) {
    const std::string id = text_of(status, "id");
    picked.insert(id);
    if (prune && !named.contains(id)) pin(kept.emplace_back(client::Change{.id = id, .pruned = true}), status, plant);
  }
  spare_timed_successors(client, changes, kept);
  std::vector<std::string> newcomers;
  for (const client::Change& change : changes.list) {
    if (is_picked(change) && picked.insert(change.id).second) newcomers.push_back(change.id);
  }
  claim_ids(client, newcomers, prune, changes);
  const std::size_t skipped =
      std::erase_if(changes.list, [&](const client::Change& change) { return !picked.contains(change.id); });
  if (skipped > 0) remark(fmt::format("Left out {} that -l does not pick.", counted(skipped, "change")));
  std::ranges::move(changes.list, std::back_inserter(kept));
  changes.list = std::move(kept);
}

std::optional<client::Next> expected_next(const json::value& status, const Plant& plant) {
  std::optional<client::Next> next = client::next_of(status, plant);
  if (next) next->grants.clear();
  return next;
}

void pin(client::Change& change, const json::value& status, const Plant& plant) {
  change.if_spec = nullptr;
  change.if_match = 0;
  if (status.is_null() || text_of(status, "state") == "retired") return;
  try {
    change.if_spec = std::make_shared<const Spec>(format::read_spec(field_of(status, "spec"), plant));
    change.if_match.reset();
  } catch (const InputError&) {
    // It names a node that has been removed, so it can no longer be written.
    change.if_match = client::integer_of(status, "revision");
  }
}

}  // namespace hollowmere::cli
