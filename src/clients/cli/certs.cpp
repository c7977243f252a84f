#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <algorithm>
#include <array>
#include <boost/json/value_from.hpp>
#include <map>

#include "base/error.h"
#include "cli/command.h"
#include "cli/terminal.h"
#include "format/read.h"
#include "format/text.h"
#include "model/hosted.h"
#include "net/issuer.h"

namespace hollowmere::cli {
namespace {

namespace fs = std::filesystem;

using Agents = std::map<std::string, std::vector<std::string>>;

// With a plant, the nodes are checked, and each one that no --agent names gets an agent of its own.
Agents read_agents(const Arguments& arguments) {
  Agents agents;
  std::map<std::string, std::string> agent_of;
  for (const std::string& given : arguments.list("--agent")) {
    const std::size_t equals = given.find('=');
    const std::string name = given.substr(0, equals);
    const std::vector<std::string> nodes = absl::StrSplit(given.substr(equals + 1), ',', absl::SkipEmpty());
    if (name.empty() || nodes.empty()) throw InputError("--agent takes NAME=NODE,NODE, not " + format::quote(given));
    for (const std::string& node : nodes) {
      if (!agent_of.emplace(node, name).second) throw InputError("--agent names " + format::quote(node) + " twice");
      agents[name].push_back(node);
    }
  }
  if (!arguments.has("--plant")) return agents;
  const PlantPtr plant = format::load_plant(arguments.text("--plant"));
  for (const auto& [node, name] : agent_of) {
    const std::optional<NodeIndex> index = plant->find_node(node);
    if (!index) throw InputError("the plant has no node " + format::quote(node));
    if (const auto complaint = why_it_runs_no_agent(*plant, *index)) throw InputError(*complaint);
  }
  for (NodeIndex index = 0; index < plant->nodes().size(); ++index) {
    const Node& node = plant->nodes()[index];
    if (!has_own_agent(*plant, index) || agent_of.contains(node.id)) continue;
    if (!agents.emplace(node.id, std::vector{node.id}).second) {
      throw InputError("the agent " + format::quote(node.id) + " has the name of a node that it does not host");
    }
  }
  return agents;
}

int days_of(const Arguments& arguments) {
  const auto days = static_cast<int>(arguments.integer("--days", 1, 30 * 365));
  if (days > net::kMostDaysForSafari)
    remark(fmt::format("Safari refuses the live page if --days is above {}.", net::kMostDaysForSafari));
  return days;
}

// Works on the directories of an earlier run.
std::vector<std::string> rework(const Arguments& arguments, const std::string& action) {
  net::Issuer issuer(arguments.text("--dir"), days_of(arguments));
  const auto folders = action == "--renew"           ? issuer.renew()
                       : action == "--add-authority" ? issuer.add_authority()
                                                     : issuer.drop_old_authorities();
  return {folders.begin(), folders.end()};
}

std::vector<std::string> issue_all(const Arguments& arguments) {
  const Agents agents = read_agents(arguments);
  const auto addresses = [&](const std::string& option) {
    return arguments.has(option) ? net::parse_addresses(arguments.text(option), 0) : std::vector<net::Address>{};
  };
  const std::vector<net::Address> controllers = addresses("--controllers");
  std::vector<std::string> aliases;
  for (const net::Address& alias : addresses("--also")) aliases.push_back(alias.host);
  if (controllers.empty() && agents.empty()) throw InputError("name the --controllers, an --agent, or say --loopback");

  const net::Issuer issuer(arguments.text("--dir"), days_of(arguments));
  std::vector<std::string> written;
  for (std::size_t index = 0; index < controllers.size(); ++index) {
    std::vector<std::string> hosts = aliases;
    hosts.push_back(controllers[index].host);
    written.push_back(issuer.controller(index, hosts));
  }
  for (const auto& [name, nodes] : agents) written.push_back(issuer.agent(name, nodes));
  if (arguments.has("--renew")) {
    const auto renewed = issuer.renew({written.begin(), written.end()});
    return {renewed.begin(), renewed.end()};
  }
  written.push_back(issuer.client());
  return written;
}

// The text of each certificate under `root`, by its directory.
std::map<fs::path, std::string> certificates_in(const fs::path& root) {
  std::map<fs::path, std::string> texts;
  std::error_code missing;
  for (const fs::directory_entry& entry : fs::directory_iterator(root, missing)) {
    const fs::path& folder = entry.path();
    if (fs::is_regular_file(folder / net::kCertificateFile, missing))
      texts[folder] = format::read_bytes(folder / net::kCertificateFile);
  }
  return texts;
}

// Makes the directories of the processes that the options name, and says which of them have another key than before.
int issue_named(const Arguments& arguments) {
  const auto before = certificates_in(arguments.text("--dir"));
  const std::vector<std::string> written = issue_all(arguments);
  const auto after = certificates_in(arguments.text("--dir"));
  boost::json::array kept, replaced;
  for (const std::string& folder : written) {
    if (before.contains(folder)) (before.at(folder) == after.at(folder) ? kept : replaced).emplace_back(folder);
  }
  if (arguments.json()) {
    print_json({{"directories", boost::json::value_from(written)}, {"kept", kept}, {"replaced", replaced}});
    return kOk;
  }
  for (const std::string& directory : written) print_line(directory);
  print_line("Give each process its own directory as --credentials. Keep 'authority' elsewhere.");
  if (!kept.empty()) say("Kept {} from an earlier run. Add --renew for new keys.", counted(kept.size(), "certificate"));
  if (!replaced.empty()) {
    say("These have a new key, so copy them over their processes' directories: {}. The old keys stay valid until you "
        "revoke their certificates, which are in authority/replaced.",
        some_of(replaced, replaced.size()));
  }
  return kOk;
}

// An option that stands alone, and what to do after it.
struct Mode {
  const char* option;
  const char* advice;
};

constexpr std::array kModes{
    Mode{"--loopback", "Give this directory to every process as --credentials."},
    Mode{"--renew", "Copy each directory over its process's. No restart is needed."},
    Mode{"--add-authority", "Copy each ca.pem to its process, and to every client. Then go on with --renew."},
    Mode{"--drop-old-authority",
         "Once `certificate list` shows only the new issuer, copy each ca.pem to its process."}};

int certs(const Arguments& arguments) {
  const auto* const mode = std::ranges::find_if(kModes, [&](const Mode& one) { return arguments.has(one.option); });
  if (mode == kModes.end()) return issue_named(arguments);
  const auto refuse_beside = [&](std::initializer_list<std::string> options) {
    for (const std::string& option : options) {
      if (option != mode->option && arguments.has(option))
        throw InputError(fmt::format("{} does not go with {}", mode->option, option));
    }
  };
  refuse_beside({"--renew", "--add-authority", "--drop-old-authority"});
  const bool loopback = mode == kModes.begin();
  if (!loopback && !net::Issuer::exists(arguments.text("--dir")))
    throw InputError(fmt::format("{} needs the --dir of an earlier run, with its authority", mode->option));
  const bool names_some = arguments.has("--controllers") || arguments.has("--agent") || arguments.has("--plant");
  if (arguments.has("--renew") && names_some) return issue_named(arguments);
  refuse_beside({"--controllers", "--agent", "--plant", "--also"});
  if (loopback) net::make_loopback_credentials(arguments.text("--dir"));
  const std::vector<std::string> written =
      loopback ? std::vector{arguments.text("--dir")} : rework(arguments, mode->option);
  if (arguments.json()) {
    print_json({{"directories", boost::json::value_from(written)}});
    return kOk;
  }
  for (const std::string& directory : written) print_line(directory);
  print_line(mode->advice);
  return kOk;
}

const Registration kCerts({
    .group = "Real machines",
    .name = "certs",
    .summary = "Make a cluster's certificates and tokens. Run it again on the same directory to add some",
    .options = {{"--dir", "Where to write a directory for each process", Option::required},
                {"--controllers", "Every controller's host, with commas, in the order of their --index"},
                {"--also", "Other hosts under which clients reach the controllers, with commas"},
                {"--agent", "NAME=NODE,NODE: an agent and the only nodes that it may speak for", Option::list},
                {"--plant", "Also make an agent for each other switch and edge node of this plant"},
                {"--days", "How long the certificates last", Option::optional, "730"},
                {"--renew", "Give every certificate in --dir, or only those named, a new key and a new lifetime",
                 Option::flag},
                {"--add-authority", "Make a new authority, which is trusted beside the old and signs from now on",
                 Option::flag},
                {"--drop-old-authority", "Trust only the newest authority", Option::flag},
                {"--loopback", "Only a secret and tokens, for a cluster on one machine", Option::flag}},
    .run = certs,
});

}  // namespace
}  // namespace hollowmere::cli
