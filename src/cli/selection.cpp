#include "cli/selection.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <iterator>

#include "base/error.h"
#include "cli/terminal.h"
#include "format/read.h"

namespace hollowmere::cli {

namespace json = boost::json;
using client::field_of;
using client::text_of;

std::optional<format::Selector> selector_of(const Arguments& arguments) {
  if (!arguments.has("--selector")) return std::nullopt;
  return format::Selector(arguments.text("--selector"), "-l");
}

bool picks(const format::Selector& selector, const json::value& status) {
  const json::value& labels = field_of(field_of(status, "spec"), "labels");
  return selector.picks(labels.is_null() ? std::vector<ChainLabel>()
                                         : format::read_chain_labels(format::Field(labels)));
}

json::array fetch_selected(client::Client& client, const Arguments& arguments) {
  json::value list = client::get(client, "/v1/chains?labels=" + client::escape(arguments.text("--selector")));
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
  absl::flat_hash_set<std::string> picked;
  for (const client::Change& change : changes.list) {
    named.insert(change.id);
    if (is_picked(change)) picked.insert(change.id);
  }
  std::vector<client::Change> kept;
  changes.statuses = fetch_selected(client, arguments);
  for (const json::value& status : changes.statuses) {
    const std::string id = text_of(status, "id");
    picked.insert(id);
    if (prune && !named.contains(id)) pin(kept.emplace_back(client::Change{id}), status, plant);
  }
  const std::size_t skipped =
      std::erase_if(changes.list, [&](const client::Change& change) { return !picked.contains(change.id); });
  if (skipped > 0) remark(fmt::format("Left out {} that -l does not pick.", counted(skipped, "change")));
  std::ranges::move(changes.list, std::back_inserter(kept));
  changes.list = std::move(kept);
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
