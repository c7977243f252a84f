#include "base/error.h"
#include "cli/remote.h"
#include "cli/selection.h"
#include "cli/stamps.h"
#include "cli/terminal.h"
#include "cli/timed.h"
#include "cli/wording.h"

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

// It may be applied when the plant has another default period, or to a cluster that never had the removed nodes.
void print_to_keep(client::Client& client, json::value list) {
  const json::value plant = client::get_plant_with_removed(client);
  list.as_object()["cycle_us"] = client::integer_of(plant, "cycle_us");
  if (const json::array& removed = client::list_of(plant, "removed_edge_nodes"); !removed.empty())
    list.as_object()["removed_edge_nodes"] = removed;
  print_json(list);
}

std::string period_of(const json::value& spec, double cycle_us) {
  if (field_of(spec, "trigger").is_object()) return "triggered";
  if (!field_of(spec, "rate_hz").is_null()) return fmt::format("{:g} Hz", client::number_of(spec, "rate_hz"));
  const double period_us = field_of(spec, "period_us").is_null() ? cycle_us : client::number_of(spec, "period_us");
  return period_us > 0 ? duration_text(period_us) : "the cycle";
}

void print_chains(const Arguments& arguments, client::Client& client, const json::array& chains) {
  constexpr std::size_t kListedMessage = 24;
  if (chains.empty()) return remark("No chains.");
  // A controller that is catching up does not know it.
  const double cycle_us = client::number_of(field_of(client::get(client, "/v1/cluster"), "plant"), "cycle_us");
  const auto row = [&](std::vector<std::string> cells, std::string labels, std::string note) {
    if (arguments.has("--show-labels")) cells.push_back(std::move(labels));
    cells.push_back(std::move(note));
    return cells;
  };
  Table table(row(
      {"CHAIN", "STATE", "REVISION", "SOURCE", "SINK", "PERIOD", "DEADLINE", "PRIORITY", "EDGE NODES", "APPLIED", "BY"},
      "LABELS", "NOTE"));
  for (const json::value& status : chains) {
    const json::value& spec = field_of(status, "spec");
    const json::value& applied = field_of(status, "applied");
    table.add(row({text_of(status, "id"), text_of(status, "state"), text_of(status, "revision"),
                   some_of(ends_of(spec, "source"), 2), some_of(ends_of(spec, "sink"), 2), period_of(spec, cycle_us),
                   duration_text(client::number_of(spec, "deadline_us")),
                   field_of(spec, "priority").is_null() ? std::to_string(Spec().priority) : text_of(spec, "priority"),
                   edge_nodes_of(status), local_time(field_of(applied, "at")),
                   author_text(applied, arguments.has("CHAIN") ? SIZE_MAX : kListedMessage)},
                  labels_of(spec), note_with_time(status)));
  }
  table.print();
}

int get_named(const Arguments& arguments, client::Client& client) {
  const std::vector<std::string>& ids = arguments.list("CHAIN");
  const std::vector<json::value> statuses = client::fetch_statuses(client, ids);
  json::array found;
  json::array missing;
  for (std::size_t i = 0; i < ids.size(); ++i) {
    statuses[i].is_null() ? missing.emplace_back(ids[i]) : found.emplace_back(statuses[i]);
  }
  if (arguments.json() && !found.empty())
    print_to_keep(client, ids.size() == 1 ? found[0] : json::object{{"chains", found}});
  if (!arguments.json() && !found.empty()) print_chains(arguments, client, found);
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
  json::value list = client::get(client, "/v1/chains" + query);
  arguments.json() ? print_to_keep(client, std::move(list))
                   : print_chains(arguments, client, client::list_of(list, "chains"));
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
