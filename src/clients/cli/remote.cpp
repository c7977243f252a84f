#include "cli/remote.h"

#include <absl/strings/str_split.h>
#include <atomic>

#include "base/error.h"
#include "cli/terminal.h"
#include "cli/wording.h"
#include "net/credentials.h"

namespace hollowmere::cli {
namespace {

namespace fs = std::filesystem;
using client::text_of;

std::vector<client::Endpoint> read_endpoints(const std::string& list, bool has_authority) {
  std::vector<client::Endpoint> endpoints;
  for (const absl::string_view url : absl::StrSplit(list, absl::ByAnyChar(", "), absl::SkipEmpty())) {
    const client::Endpoint& endpoint = endpoints.emplace_back(client::Endpoint::parse(std::string(url), has_authority));
    if (endpoint.tls || endpoint.address.loopback()) continue;
    throw InputError(fmt::format("{} would send the token in the clear: use https", endpoint.url()));
  }
  return endpoints;
}

// A directory that an option names may be another cluster's than the environment's token. Neither may win then: that
// token must not go there, nor may the command act with more rights than it has.
void read_credentials(const Arguments& arguments, Target& target) {
  const bool named = arguments.has("--credentials") || target.local;
  const fs::path directory = named ? arguments.text("--credentials") : environment("HOLLOWMERE_CREDENTIALS");
  const std::string exported = environment("HOLLOWMERE_TOKEN");
  const char* option = arguments.has("--credentials") ? "--credentials" : arguments.has("--dir") ? "--dir" : nullptr;
  client::Settings& settings = target.settings;
  if (arguments.has("--token-file")) {
    settings.token = net::read_secret(arguments.text("--token-file"));
  } else if (!exported.empty() && option == nullptr) {
    settings.token = exported;
  } else if (!directory.empty()) {
    const bool only_reads = !fs::exists(directory / net::kTokenFile) && fs::exists(directory / net::kReadTokenFile);
    settings.token = net::read_secret(directory / (only_reads ? net::kReadTokenFile : net::kTokenFile));
  }
  if (!exported.empty() && settings.token != exported && !arguments.has("--token-file")) {
    throw InputError(
        fmt::format("HOLLOWMERE_TOKEN and {} give different tokens; unset it, or give --token-file", option));
  }
  if (!named) settings.ca_file = environment("HOLLOWMERE_CA_FILE");
  if (!directory.empty() && fs::exists(directory / net::kAuthorityFile))
    settings.ca_file = directory / net::kAuthorityFile;
  if (arguments.has("--ca-file")) settings.ca_file = arguments.text("--ca-file");
}

std::atomic<bool> has_changed = false;

}  // namespace

bool has_changed_something() { return has_changed; }

// The API's own advice, to ask again or to retry with the same key, has been followed by now.
std::string message_of(const client::ApiError& error) {
  const std::string reason = text_of(error.body(), "reason");
  if (reason == "no_quorum")
    return "no majority of the controllers answers; `hollowmere status` shows which, to the token in `read-token`";
  if (reason == "unreachable") return fmt::format("no controller can be reached: {}", error.what());
  const std::string message = error.what();
  return has_changed ? message.substr(0, message.find("; nothing was changed")) : message;
}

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
  if (target.local || !urls.empty()) read_credentials(arguments, target);
  if (!urls.empty()) target.settings.endpoints = read_endpoints(urls, !target.settings.ca_file.empty());
  if (target.settings.endpoints.empty()) {
    throw InputError("which cluster? Give --dir or --endpoints, or set HOLLOWMERE_DIR or HOLLOWMERE_ENDPOINTS");
  }
  if (target.settings.token.empty())
    throw InputError("no token: give --credentials or --token-file, or set HOLLOWMERE_TOKEN");
  target.settings.patience_us = arguments.duration("--request-timeout");
  target.settings.wait_for_controllers = false;
  if (arguments.takes("--message")) target.settings.message = arguments.text("--message");
  target.settings.on_changed = [] { has_changed = true; };
  target.settings.on_delay = [](const client::Response& failure) {
    remark(fmt::format("Still trying: {}", message_of(client::ApiError(failure))));
  };
  target.settings.on_progress = [](std::size_t done, std::size_t total) {
    remark(fmt::format("Planned {} of {}", done, total));
  };
  return target;
}

int report_error(const client::ApiError& error, bool as_json) {
  constexpr const char* kStands = "What the command had changed by then stands, and goes on without it.";
  boost::json::object body = error.body();
  if (has_changed) body["message"] = fmt::format("{}. {}", message_of(error), kStands);
  if (as_json) print_json(body);
  const bool of_a_step = error.body().contains("change");
  const std::string step = of_a_step ? text_of(error.body(), "id") + ": " : "";
  complain(harmless(fmt::format("{}{} ({})", step, message_of(error), text_of(error.body(), "reason"))));
  for (const std::string& line : refusal_details(error.body())) remark("  " + line);
  if (has_changed) {
    remark(kStands);
  } else if (of_a_step) {
    remark("The changeover is all or nothing, so nothing was changed.");
  }
  if (error.status() == 401) remark("The cluster does not know this token. It may be revoked, or another cluster's.");
  if (text_of(error.body(), "reason") == "breaks_grants")
    remark(
        "`plan --plant FILE` says whether they have other places, and `plant -f FILE --make-room` moves them there.");
  if (error.outcome_unknown()) {
    remark("The change may or may not have been made. Look with `hollowmere get`, or send it again.");
    return kOutcomeUnknown;
  }
  if (error.status() == 409 || error.status() == 412) return kRefused;
  if (has_changed) return kFailed;
  return error.status() == 400 || error.status() == 404 || error.status() == 413 ? kBadInput : kFailed;
}

}  // namespace hollowmere::cli
