#include "cli/parts.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <boost/json/value_from.hpp>

#include "base/error.h"
#include "format/text.h"

namespace hollowmere::cli {

namespace json = boost::json;

std::vector<Option> naming_parts(std::vector<Option> more) {
  more.insert(more.begin(), {{"PART", "Ids of nodes and links", Option::list},
                             {"--zone", "Every node of these zones", Option::list},
                             {"--node", "Nodes, for an id that a link has too", Option::list},
                             {"--link", "Links, for an id that a node has too", Option::list}});
  return with_connection(more);
}

json::object parts_of(const Arguments& arguments, client::Client& client, PlantPtr plant) {
  std::vector<std::string> nodes = arguments.list("--node");
  std::vector<std::string> links = arguments.list("--link");
  if (!plant && arguments.has("PART")) plant = client::fetch_plant(client);
  for (const std::string& id : arguments.list("PART")) {
    const bool is_node = plant->find_node(id).has_value();
    const bool is_link = plant->find_link(id).has_value();
    if (is_node && is_link) throw InputError(format::quote(id) + " is both a node and a link: use --node or --link");
    if (!is_node && !is_link) throw InputError("the plant has no node or link " + format::quote(id));
    (is_node ? nodes : links).push_back(id);
  }
  if (nodes.empty() && links.empty() && !arguments.has("--zone")) throw InputError("name nodes, links or a --zone");
  return {{"nodes", json::value_from(nodes)},
          {"links", json::value_from(links)},
          {"zones", json::value_from(arguments.list("--zone"))}};
}

json::array others_of_their_agents(client::Client& client, const json::value& parts) {
  absl::flat_hash_set<std::string> named;
  for (const json::value& id : client::list_of(parts, "nodes")) named.emplace(id.as_string());
  if (const json::array& zones = client::list_of(parts, "zones"); !zones.empty()) {
    const PlantPtr plant = client::fetch_plant(client);
    for (const Node& node : plant->nodes()) {
      if (std::ranges::count(zones, json::value(node.zone)) > 0) named.insert(node.id);
    }
  }
  json::array others;
  if (named.empty()) return others;
  const auto is_named = [&](const json::value& id) { return named.contains(std::string(id.as_string())); };
  const json::value cluster = client::get(client, "/v1/cluster");
  for (const json::value& agent : client::list_of(cluster, "agents")) {
    const json::array& served = client::list_of(agent, "serves");
    if (std::ranges::any_of(served, is_named))
      std::ranges::remove_copy_if(served, std::back_inserter(others), is_named);
  }
  return others;
}

}  // namespace hollowmere::cli
