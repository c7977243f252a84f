#include "cli/wording.h"

#include <algorithm>

#include "base/sorted.h"
#include "cli/local_time.h"
#include "cli/terminal.h"
#include "client/calls.h"

namespace hollowmere::cli {

using client::field_of;
using client::text_of;

bool is_old_grant(const boost::json::value& grant) {
  return text_of(grant, "phase") == "draining" ||
         (field_of(grant, "spec").is_object() && !client::flag_of(grant, "upcoming"));
}

std::string edge_nodes_of(const boost::json::value& status, bool upcoming) {
  std::vector<std::string> paths;
  for (const boost::json::value& grant : client::list_of(status, "grants")) {
    const bool is_wanted = upcoming ? client::flag_of(grant, "upcoming") : field_of(grant, "spec").is_null();
    if (!is_wanted || is_old_grant(grant) || client::integer_of(grant, "instance") > 0) continue;
    std::vector<std::string> nodes;
    for (const boost::json::value& hop : client::list_of(grant, "hops")) {
      if (field_of(hop, "node").is_string()) nodes.push_back(text_of(hop, "node"));
    }
    // A graph's stages are in no row.
    const auto branches = [](const boost::json::value& hop) { return field_of(hop, "after").is_array(); };
    const bool is_graph = std::ranges::any_of(client::list_of(grant, "hops"), branches);
    if (is_graph) {
      sort_and_drop_repeats(nodes);
    }
    // A second copy runs on the same edge nodes as its twin.
    std::string path = fmt::format("{}", fmt::join(nodes, is_graph ? "+" : ">"));
    if (!path.empty() && std::ranges::find(paths, path) == paths.end()) paths.push_back(std::move(path));
  }
  return paths.empty() ? "-" : fmt::format("{}", fmt::join(paths, ", "));
}

boost::json::array ends_of(const boost::json::value& spec, const std::string& end) {
  boost::json::array nodes;
  if (field_of(spec, end).is_string()) nodes.push_back(field_of(spec, end));
  for (const boost::json::value& one : client::list_of(spec, end + "s")) nodes.push_back(field_of(one, "node"));
  return nodes;
}

std::string note_on(const boost::json::value& status) {
  if (field_of(status, "reason").is_string()) {
    return fmt::format("{}: {}", text_of(status, "reason"), text_of(status, "message"));
  }
  if (client::flag_of(status, "unheard")) return "no controller hears its path";
  const bool lacks_source = client::flag_of(status, "source_missing");
  const bool lacks_sink = client::flag_of(status, "sink_missing");
  if (lacks_source || lacks_sink)
    return fmt::format("has no {} attached", !lacks_sink ? "source" : !lacks_source ? "sink" : "source and no sink");
  if (field_of(status, "waits_for").is_string() && field_of(field_of(status, "next"), "hindrance").is_null())
    return "waits for " + text_of(status, "waits_for");
  if (client::flag_of(status, "retiring"))
    return fmt::format("stops when change {} switches", text_of(status, "change_id"));
  if (text_of(status, "state") == "retired" && field_of(status, "change_id").is_number())
    return fmt::format("comes back if change {} is aborted", text_of(status, "change_id"));
  if (field_of(status, "without").is_array()) return "runs without " + some_of(client::list_of(status, "without"));
  if (field_of(status, "degraded").is_string()) return "is on the degraded link " + text_of(status, "degraded");
  if (client::flag_of(status, "protection_missing")) return "lacks some of its protection";
  if (client::flag_of(status, "standby_missing")) return "has no standby";
  const boost::json::value& failure = field_of(status, "failed_change");
  if (failure.is_object()) return text_of(failure, "message");
  const boost::json::array& untested = client::list_of(status, "untested");
  return untested.empty() || text_of(status, "state") != "running" ? text_of(status, "advice")
                                                                   : "untested: " + some_of(untested);
}

std::string note_on_change(const boost::json::value& change) {
  std::vector<std::string> notes;
  if (field_of(change, "at").is_string()) notes.push_back("set for " + local_time_text(text_of(change, "at")));
  if (field_of(change, "reason").is_string())
    notes.push_back(fmt::format("{}: {}", text_of(change, "reason"), text_of(change, "message")));
  if (text_of(change, "state") == "committed" && field_of(change, "decided").is_object())
    notes.emplace_back("committed by hand");
  if (const auto& left = client::list_of(change, "left"); !left.empty()) notes.push_back("without " + some_of(left, 3));
  if (field_of(change, "waiting").is_string()) {
    notes.push_back(text_of(change, "waiting"));
  } else if (const auto& sources = client::list_of(change, "unconfirmed"); !sources.empty()) {
    notes.push_back("not confirmed by " + some_of(sources, 3));
  }
  return fmt::format("{}", fmt::join(notes, "; "));
}

std::string ways_to_end(const boost::json::value& change) {
  const std::string id = text_of(change, "id");
  if (client::flag_of(change, "interrupts"))
    return fmt::format(
        "`hollowmere commit {}` keeps the change. It has taken the old room, so to go back, apply the old specs with "
        "--interrupt.",
        id);
  return fmt::format("`hollowmere commit {0}` keeps the change, and `hollowmere cancel --id {0}` takes it back.", id);
}

std::string part_name(const boost::json::value& object) {
  // A node may name the zone that it lies in.
  if (field_of(object, "zone").is_string() && field_of(object, "node").is_null() && field_of(object, "link").is_null())
    return "zone " + text_of(object, "zone");
  return field_of(object, "link").is_string() ? "link " + text_of(object, "link") : "node " + text_of(object, "node");
}

std::vector<std::string> refusal_details(const boost::json::value& refusal) {
  std::vector<std::string> lines;
  if (const boost::json::value& resource = field_of(refusal, "resource"); resource.is_object()) {
    const std::int64_t needed = client::integer_of(refusal, "needed");
    const std::int64_t available = client::integer_of(refusal, "available");
    const std::string from = text_of(resource, "from");
    const std::string place = part_name(resource) + (from.empty() ? "" : " from " + from);
    // People write microseconds, not slots, and the message has those.
    lines.push_back(text_of(refusal, "unit") == "slots" ? fmt::format("short: {}, of unbroken time on one lane", place)
                                                        : fmt::format("short: {}, by {} bytes (needs {}, has {})",
                                                                      place, needed - available, needed, available));
  }
  if (!field_of(refusal, "best_deadline_us").is_null()) {
    lines.push_back(fmt::format("best on offer: deadline_us {}", text_of(refusal, "best_deadline_us")));
  }
  if (const boost::json::array& chains = client::list_of(refusal, "chains"); !chains.empty()) {
    lines.push_back("chains: " + some_of(chains, 20));
  }
  return lines;
}

void print_refusal(std::string_view id, const boost::json::value& refusal) {
  say("{}: {} ({})", id, text_of(refusal, "message"), text_of(refusal, "reason"));
  for (const std::string& line : refusal_details(refusal)) say("  {}", line);
}

void print_moved(const boost::json::array& ids, bool dry_run) {
  if (ids.empty()) return;
  say("{} {} with no lost cycle: {}.", dry_run ? "Would move" : "Moved", counted(ids.size(), "chain"),
      some_of(ids, 20));
}

}  // namespace hollowmere::cli
