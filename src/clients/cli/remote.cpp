#include "cli/remote.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/error.h"
#include "cli/terminal.h"
#include "net/credentials.h"

namespace hollowmere::cli {
namespace {

namespace fs = std::filesystem;
using client::field_of;
using client::text_of;

std::vector<client::Endpoint> read_endpoints(const std::string& list) {
  std::vector<client::Endpoint> endpoints;
  for (const absl::string_view url : absl::StrSplit(list, absl::ByAnyChar(", "), absl::SkipEmpty())) {
    const client::Endpoint& endpoint = endpoints.emplace_back(client::Endpoint::parse(std::string(url)));
    if (endpoint.tls || endpoint.address.loopback()) continue;
    throw InputError(fmt::format("{} would send the token in the clear: use https", endpoint.url()));
  }
  return endpoints;
}

// The options win over the environment as a whole, so that one cluster's token never goes to another.
void read_credentials(const Arguments& arguments, Target& target) {
  const bool named = arguments.has("--credentials") || target.local;
  const fs::path directory = named ? arguments.text("--credentials") : environment("HOLLOWMERE_CREDENTIALS");
  client::Settings& settings = target.settings;
  if (arguments.has("--token-file")) {
    settings.token = net::read_secret(arguments.text("--token-file"));
  } else if (!directory.empty()) {
    const bool only_reads = !fs::exists(directory / net::kTokenFile) && fs::exists(directory / net::kReadTokenFile);
    settings.token = net::read_secret(directory / (only_reads ? net::kReadTokenFile : net::kTokenFile));
  } else if (!named) {
    settings.token = environment("HOLLOWMERE_TOKEN");
  }
  if (settings.token.empty()) throw InputError("no token: give --credentials or --token-file, or set HOLLOWMERE_TOKEN");
  if (!named) settings.ca_file = environment("HOLLOWMERE_CA_FILE");
  if (!directory.empty() && fs::exists(directory / net::kAuthorityFile))
    settings.ca_file = directory / net::kAuthorityFile;
  if (arguments.has("--ca-file")) settings.ca_file = arguments.text("--ca-file");
}

// The API's own advice, to retry with the same key, has been followed by now.
std::string message_of(const client::ApiError& error) {
  const std::string reason = text_of(error.body(), "reason");
  if (reason == "no_quorum") return "no majority of the controllers answers; `hollowmere status` shows which";
  return reason == "unreachable" ? fmt::format("no controller can be reached: {}", error.what()) : error.what();
}

}  // namespace

std::vector<Option> with_connection(std::vector<Option> options) {
  options.insert(
      options.end(),
      {{"--dir", "The directory of a cluster that `up` started [$HOLLOWMERE_DIR]"},
       {"--endpoints", "Or the controllers' URLs, with commas [$HOLLOWMERE_ENDPOINTS]"},
       {"--credentials", "The client's directory from `certs`, with token and ca.pem [$HOLLOWMERE_CREDENTIALS]"},
       {"--token-file", "Or a file that holds the token [the token itself: $HOLLOWMERE_TOKEN]"},
       {"--ca-file", "And the authority that signed the controllers' certificates [$HOLLOWMERE_CA_FILE]"},
       {"--request-timeout", "How long one request may go without progress, with its retries", Option::optional,
        "30s"}});
  return options;
}

Target target_of(const Arguments& arguments) {
  const bool named = arguments.has("--dir") || arguments.has("--endpoints");
  const std::string dir = named ? arguments.text("--dir") : environment("HOLLOWMERE_DIR");
  const std::string urls = named ? arguments.text("--endpoints") : environment("HOLLOWMERE_ENDPOINTS");
  Target target;
  if (!dir.empty()) target.settings = target.local.emplace(cluster::Manifest::load(dir)).client_settings();
  if (!urls.empty()) target.settings.endpoints = read_endpoints(urls);
  if (target.settings.endpoints.empty()) {
    throw InputError("which cluster? Give --dir or --endpoints, or set HOLLOWMERE_DIR or HOLLOWMERE_ENDPOINTS");
  }
  read_credentials(arguments, target);
  target.settings.patience_us = arguments.duration("--request-timeout");
  target.settings.wait_for_controllers = false;
  if (arguments.takes("--message")) target.settings.message = arguments.text("--message");
  target.settings.on_delay = [](const client::Response& failure) {
    remark(fmt::format("Still trying: {}", message_of(client::ApiError(failure))));
  };
  target.settings.on_progress = [](std::size_t done, std::size_t total) {
    remark(fmt::format("Planned {} of {}", done, total));
  };
  return target;
}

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
      std::ranges::sort(nodes);
      nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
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
  if (field_of(status, "without").is_array()) return "runs without " + some_of(client::list_of(status, "without"));
  if (field_of(status, "degraded").is_string()) return "is on the degraded link " + text_of(status, "degraded");
  if (client::flag_of(status, "protection_missing")) return "lacks some of its protection";
  if (client::flag_of(status, "standby_missing")) return "has no standby";
  const boost::json::value& failure = field_of(status, "failed_change");
  return failure.is_object() ? text_of(failure, "message") : text_of(status, "advice");
}

std::string part_name(const boost::json::value& object) {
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

int report_error(const client::ApiError& error, bool as_json) {
  if (as_json) print_json(error.body());
  const bool of_a_step = error.body().contains("change");
  const std::string step = of_a_step ? text_of(error.body(), "id") + ": " : "";
  complain(harmless(fmt::format("{}{} ({})", step, message_of(error), text_of(error.body(), "reason"))));
  for (const std::string& line : refusal_details(error.body())) remark("  " + line);
  if (of_a_step) remark("The changeover is all or nothing, so nothing was changed.");
  if (error.status() == 401) remark("The cluster does not know this token. It may be revoked, or another cluster's.");
  if (text_of(error.body(), "reason") == "breaks_grants")
    remark(
        "`plan --plant FILE` says whether they have other places, and `plant -f FILE --make-room` moves them there.");
  if (error.outcome_unknown()) {
    remark("The change may or may not have been made. Look with `hollowmere get`, or send it again.");
    return kOutcomeUnknown;
  }
  if (error.status() == 409 || error.status() == 412) return kRefused;
  return error.status() == 400 || error.status() == 404 || error.status() == 413 ? kBadInput : kFailed;
}

}  // namespace hollowmere::cli
