#include "client/watch.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <set>

#include "base/error.h"
#include "cli/remote.h"
#include "cli/selection.h"
#include "cli/stamps.h"
#include "cli/terminal.h"
#include "cli/timed.h"
#include "cli/wording.h"
#include "format/document.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::text_of;

constexpr const char* kRow = "{:<10} {:<24} {:<10} {:<24} {:<10} {}";

class Watcher {
 public:
  explicit Watcher(const Arguments& arguments)
      : settings_(settings_of(arguments)),
        ids_(arguments.list("CHAIN").begin(), arguments.list("CHAIN").end()),
        selector_(selector_of(arguments)),
        as_json_(arguments.json()),
        left_(arguments.has("--count") ? arguments.integer("--count", 1, INT64_MAX) : INT64_MAX) {}

  void run(const Arguments& arguments) {
    client::Client client(settings_);
    Revision after = client::integer_of(client::get(client, "/v1/chains?limit=1"), "revision");
    if (arguments.has("--after")) after = arguments.integer("--after", 0, INT64_MAX);
    if (!as_json_) say(kRow, "REVISION", "CHAIN", "STATE", "TIME", "BY", "DETAIL");
    Revision picked_at = after;
    if (selector_) {
      for (const json::value& status : fetch_selected(client, arguments, &picked_at))
        picked_.insert(text_of(status, "id"));
      if (!arguments.has("--after")) after = picked_at;
    }
    for (const json::value& status : client::fetch_statuses(client, std::vector(ids_.begin(), ids_.end()))) {
      if (!status.is_null() && text_of(status, "state") != "retired") live_.insert(text_of(status, "id"));
    }
    std::ranges::copy_if(picked_, std::inserter(live_, live_.end()),
                         [&](const std::string& id) { return is_wanted(id); });
    if (arguments.has("--list")) after = list();
    bool has_missed = false;
    const auto on_gap = [&] {
      remark("The controllers do not have the revisions that come next, so here is every chain as it is now.");
      has_missed = true;
      return list();
    };
    if (picked_at > after && !pick_as_of(client, after)) after = on_gap();
    const auto on_trouble = [&](const std::string& trouble) {
      if (trouble.empty()) return remark(has_missed ? "Resumed." : "Resumed, with nothing missed.");
      has_missed = false;
      remark(fmt::format("Lost the stream ({}); resuming.", trouble));
    };
    // The watch's own quick reading can be a bit off in a long decimal.
    const auto on_status = [this](const json::value&, std::string_view line) { show(format::parse_reply(line)); };
    const client::Watch watch(client, after, {on_status, on_gap, on_trouble});
    client.loop().run_until([this] { return left_ == 0; });
  }

 private:
  Revision list() {
    client::Client client(settings_);
    const json::value ledger = client::get(client, "/v1/ledger");
    const Revision revision = client::integer_of(ledger, "revision");
    std::set<std::string> missing(live_.begin(), live_.end());
    for (const json::value& status : client::list_of(ledger, "chains")) {
      missing.erase(text_of(status, "id"));
      show(status);
    }
    show_ends(client, {missing.begin(), missing.end()}, revision);
    return revision;
  }

  // The ledger lists no chain that has been retired, nor one that a restore has taken away.
  void show_ends(client::Client& client, const std::vector<std::string>& ids, Revision revision) {
    const std::vector<json::value> statuses = client::fetch_statuses(client, ids);
    for (std::size_t index = 0; index < ids.size(); ++index) {
      const json::value& status = statuses[index];
      if (status.is_null()) {
        if (!selector_ || picked_.erase(ids[index]) > 0)
          print({{"id", ids[index]}, {"state", "gone"}, {"revision", revision}});
      } else if (static_cast<Revision>(client::integer_of(status, "revision")) <= revision) {
        show(status);  // a later one comes in the stream
      }
    }
  }

  // Takes the selection back to that revision. False if the history has forgotten requests since then.
  bool pick_as_of(client::Client& client, Revision revision) {
    const client::Response response = client.call({.target = fmt::format("/v1/history?limit={}", INT32_MAX)});
    if (response.status != 200) throw client::ApiError(response);
    absl::flat_hash_map<std::string, bool> then;  // for the chains that were there
    absl::flat_hash_set<std::string> changed_since;
    Revision oldest = 0;
    const json::value rest = format::parse_json_items(response.body, "entries", [&](const json::value& entry) {
      const std::string kind = text_of(entry, "kind");
      const std::string id = text_of(entry, "chain");
      const bool has_spec = client::field_of(entry, "spec").is_object();
      if (!has_spec && kind != "retired") return;
      const auto made = static_cast<Revision>(client::integer_of(entry, "revision"));
      if (oldest == 0) oldest = made;
      if (made > revision) {
        const json::value& previous = client::field_of(entry, "previous");
        if (kind == "timed" || kind == "cancelled" || !changed_since.insert(id).second) return;
        if (previous.is_object()) then[id] = picks(*selector_, json::object{{"spec", previous}});
      } else if (!has_spec) {
        then.erase(id);
      } else if (kind != "cancelled" && (kind != "timed" || !then.contains(id))) {
        then[id] = picks(*selector_, entry);
      }
    });
    for (const std::string& id : changed_since) {
      picked_.erase(id);
      if (then[id]) picked_.insert(id);
    }
    return client::field_of(rest, "complete_after").is_null() || oldest <= revision + 1;
  }

  // The change that takes a chain out of the selection is the last that is shown.
  bool is_picked(const json::value& status) {
    if (!selector_) return true;
    if (!picks(*selector_, status)) return picked_.erase(text_of(status, "id")) > 0;
    picked_.insert(text_of(status, "id"));
    return true;
  }

  void show(const json::value& status) {
    if (is_wanted(text_of(status, "id")) && is_picked(status)) print(status);
  }

  [[nodiscard]] bool is_wanted(const std::string& id) const { return ids_.empty() || ids_.contains(id); }

  void print(const json::value& status) {
    const std::string state = text_of(status, "state");
    state == "retired" || state == "gone" ? void(live_.erase(text_of(status, "id")))
                                          : void(live_.insert(text_of(status, "id")));
    if (left_ == 0) return;
    --left_;
    if (as_json_) return print_json(status);
    std::string detail = note_with_time(status);
    if (detail.empty() && edge_nodes_of(status) != "-") detail = "on " + edge_nodes_of(status);
    const auto draining = [](const json::value& grant) { return text_of(grant, "phase") == "draining"; };
    if (std::ranges::any_of(client::list_of(status, "grants"), draining)) {
      detail += detail.empty() ? "its last frames are on their way" : "; an old grant drains";
    }
    const json::value& changed = client::field_of(status, "changed");
    if (const std::string why = text_of(changed, "message"); !why.empty()) detail += fmt::format("  \"{}\"", why);
    say(kRow, text_of(status, "revision"), text_of(status, "id"), text_of(status, "state"),
        local_time(client::field_of(changed, "at"), true), changed.is_object() ? text_of(changed, "by") : "-", detail);
  }

  client::Settings settings_;
  absl::flat_hash_set<std::string> ids_;
  std::optional<format::Selector> selector_;
  absl::flat_hash_set<std::string> picked_;
  absl::flat_hash_set<std::string> live_;  // of those that it shows, the ones that were not retired when it last heard
  bool as_json_;
  std::int64_t left_;
};

int watch(const Arguments& arguments) {
  if (arguments.has("--after") && arguments.has("--list")) throw InputError("give --after or --list, not both");
  Watcher(arguments).run(arguments);
  return kOk;
}

const Registration kWatch({
    "Chains",
    "watch",
    "Print every change of a chain's status as it happens, whichever controllers come and go",
    with_connection({{"CHAIN", "Only these ids", Option::list},
                     kSelector,
                     {"--after", "Start after this revision [default: now]"},
                     {"--list", "Start with every chain's present status", Option::flag},
                     {"--count", "Stop after this many lines"}}),
    watch,
});

}  // namespace
}  // namespace hollowmere::cli
