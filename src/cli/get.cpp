#include "base/error.h"
#include "cli/remote.h"
#include "cli/selection.h"
#include "cli/terminal.h"
#include "cli/timed.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using client::field_of;
using client::text_of;

const std::vector<Option> kFilters{
    {"--state", "Only these of admitted, running, displaced, revoked and retired, with commas"},
    {"--node", "Only chains that pass this node"},
    {"--link", "Only chains that pass this link"},
    {"--zone", "Only chains in this zone"},
    {"--source", "Only chains from this device"},
    {"--sink", "Only chains to this device"},
    {"--prefix", "Only ids that start with this"},
    kSelector};

std::string labels_of(const json::value& spec) {
  std::vector<std::string> labels;
  if (const json::object* given = field_of(spec, "labels").if_object()) {
    for (const auto& [key, value] : *given) labels.push_back(std::string(key) + "=" + value.as_string().c_str());
  }
  return labels.empty() ? "-" : fmt::format("{}", fmt::join(labels, ","));
}

void print_chains(const Arguments& arguments, const json::array& chains) {
  const auto row = [&](std::vector<std::string> cells, std::string labels, std::string note) {
    if (arguments.has("--show-labels")) cells.push_back(std::move(labels));
    cells.push_back(std::move(note));
    return cells;
  };
  Table table(row({"CHAIN", "STATE", "REVISION", "SOURCE", "SINK", "DEADLINE", "EDGE NODES"}, "LABELS", "NOTE"));
  for (const json::value& status : chains) {
    const json::value& spec = field_of(status, "spec");
    table.add(
        row({text_of(status, "id"), text_of(status, "state"), text_of(status, "revision"), text_of(spec, "source"),
             text_of(spec, "sink"), duration_text(client::number_of(spec, "deadline_us")), edge_nodes_of(status)},
            labels_of(spec), note_with_time(status)));
  }
  chains.empty() ? remark("No chains.") : table.print();
}

int get_named(const Arguments& arguments, client::Client& client) {
  const std::vector<std::string>& ids = arguments.list("CHAIN");
  const std::vector<json::value> statuses = client::fetch_statuses(client, ids);
  json::array found;
  json::array missing;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    statuses[i].is_null() ? missing.emplace_back(ids[i]) : found.emplace_back(statuses[i]);
  }
  if (arguments.json() && !found.empty()) print_json(ids.size() == 1 ? found[0] : json::object{{"chains", found}});
  if (!arguments.json() && !found.empty()) print_chains(arguments, found);
  if (missing.empty()) return kOk;
  throw InputError(fmt::format("no such chain: {}. `get` alone lists the chains, and `plant` the nodes and links",
                               harmless(some_of(missing))));
}

int get(const Arguments& arguments) {
  client::Client client(settings_of(arguments));
  std::string query;
  for (const Option& filter : kFilters) {
    const std::string name = filter.names.substr(filter.names.find("--"));
    if (!arguments.has(name)) continue;
    if (arguments.has("CHAIN")) throw InputError(fmt::format("{} filters the list, so it cannot go with ids", name));
    query += fmt::format("{}{}={}", query.empty() ? '?' : '&', name == "--selector" ? "labels" : name.substr(2),
                         client::escape(arguments.text(name)));
  }
  if (arguments.has("CHAIN")) return get_named(arguments, client);
  const json::value list = client::get(client, "/v1/chains" + query);
  arguments.json() ? print_json(list) : print_chains(arguments, client::list_of(list, "chains"));
  return kOk;
}

std::vector<Option> get_options() {
  std::vector<Option> options{{"CHAIN", "Their ids [default: all]", Option::list}};
  options.insert(options.end(), kFilters.begin(), kFilters.end());
  options.push_back({"--show-labels", "Add a column of labels", Option::flag});
  return with_connection(options);
}

const Registration kGet({"Chains", "get", "List chains, or show some", get_options(), get});

}  // namespace
}  // namespace hollowmere::cli
