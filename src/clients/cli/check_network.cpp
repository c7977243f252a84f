#include <absl/strings/str_split.h>
#include <algorithm>
#include <boost/json/value_from.hpp>
#include <cmath>

#include "base/error.h"
#include "base/sorted.h"
#include "cli/files.h"
#include "cli/terminal.h"
#include "commissioning/remote_hosts.h"
#include "commissioning/setup.h"
#include "format/text.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using commissioning::Finding;
using commissioning::PortReading;
using commissioning::Report;

constexpr std::size_t kMostHosts = 64;  // the ways between them grow with the square

bool sends_across_switches(const Plant& plant, NodeIndex node) {
  return !plant.is_passive(node) && !plant.is_hosted(node) &&
         std::ranges::any_of(plant.ports(node), [&](const Plant::Port& port) { return plant.is_passive(port.to); });
}

std::vector<NodeIndex> chosen_nodes(const Arguments& arguments, const Plant& plant) {
  std::vector<NodeIndex> nodes;
  for (const std::string& given : arguments.list("--nodes")) {
    // An id may itself hold a comma.
    const std::vector<std::string> parts = absl::StrSplit(given, ',');
    for (const std::string& id : plant.find_node(given) ? std::vector{given} : parts) {
      const std::optional<NodeIndex> node = plant.find_node(id);
      if (!node || !sends_across_switches(plant, *node))
        throw InputError("--nodes: " + format::quote(id) + " is no node with an agent and a link to a passive switch");
      nodes.push_back(*node);
    }
  }
  for (NodeIndex node = 0; node < plant.nodes().size() && !arguments.has("--nodes"); ++node) {
    if (sends_across_switches(plant, node)) nodes.push_back(node);
  }
  sort_and_drop_repeats(nodes);
  if (nodes.size() > kMostHosts)
    throw TooLarge(fmt::format("at most {} hosts can take part at once; choose some with --nodes", kMostHosts));
  return nodes;
}

std::vector<ResourceIndex> ports_to_flood(const Arguments& arguments, const Plant& plant) {
  const std::vector<std::string>& named = arguments.list("--links");
  if (!arguments.has("--flood")) {
    if (!named.empty()) throw InputError("--links chooses what to flood, so it needs --flood");
    return {};
  }
  std::vector<ResourceIndex> ports;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    for (const Plant::Port& port : plant.ports(node)) {
      if (plant.is_hosted(node) || (!plant.is_passive(node) && !plant.is_passive(port.to))) continue;
      if (named.empty() || std::ranges::count(named, plant.links()[port.link].id) > 0) ports.push_back(port.out);
    }
  }
  for (const std::string& id : named) {
    if (std::ranges::none_of(ports, [&](ResourceIndex port) { return plant.part_id(part_of(port)) == id; }))
      throw InputError("--links: no passive switch has a link " + format::quote(id));
  }
  return ports;
}

json::array json_of(const std::vector<Finding>& findings) {
  json::array list;
  for (const Finding& finding : findings)
    list.push_back({{"kind", finding.kind}, {"parts", json::value_from(finding.parts)}, {"message", finding.message}});
  return list;
}

void print_as_json(const Plant& plant, const Report& report) {
  json::array ports;
  for (const PortReading& reading : report.ports) {
    json::object port{{"node", plant.nodes()[plant.from(reading.port)].id},
                      {"link", plant.part_id(part_of(reading.port))},
                      {"mbps", std::llround(reading.mbps)}};
    if (reading.queue_bytes) port["queue_bytes"] = *reading.queue_bytes;
    if (reading.reserved_loss) port["reserved_loss"] = *reading.reserved_loss;
    ports.push_back(std::move(port));
  }
  print_json({{"ways", report.ways},
              {"ports", ports},
              {"faults", json_of(report.faults)},
              {"unchecked", json_of(report.unchecked)}});
}

void print_for_a_person(const Plant& plant, const Report& report) {
  Table ports({"NODE", "LINK", "MBIT/S", "QUEUE BYTES", "RESERVED PACKETS LOST"});
  for (const PortReading& reading : report.ports) {
    ports.add({plant.nodes()[plant.from(reading.port)].id, plant.part_id(part_of(reading.port)),
               fmt::format("{:.0f}", reading.mbps), reading.queue_bytes ? fmt::to_string(*reading.queue_bytes) : "-",
               reading.reserved_loss ? fmt::format("{:.1f}%", 100 * *reading.reserved_loss) : "-"});
  }
  if (!report.ports.empty()) ports.print();
  for (const Finding& finding : report.unchecked) say("Not checked: {}", finding.message);
  for (const Finding& finding : report.faults) say("FAULT: {}", finding.message);
  say("Tried {} and flooded {}: {}.", counted(report.ways, "way"), counted(report.ports.size(), "port"),
      counted(report.faults.size(), "fault"));
  if (report.ports.empty()) print_line("Queues, priorities and detours show only with --flood, once every way works.");
}

int lead(const Arguments& arguments, const net::Credentials& credentials) {
  if (!credentials.identity().controller) throw InputError("--credentials: to lead a check takes a controller's");
  const PlantPtr plant = load_plant_file(arguments.text("PLANT"));
  commissioning::require_addresses(*plant);
  const std::vector<NodeIndex> nodes = chosen_nodes(arguments, *plant);
  const std::vector<ResourceIndex> ports = ports_to_flood(arguments, *plant);
  const Micros flood_limit = arguments.duration("--flood-limit");
  const commissioning::Meeting meeting{net::parse_address(arguments.text("--listen"), commissioning::kCheckPort),
                                       credentials, arguments.duration("--wait")};
  const auto hosts = gather_hosts(meeting, *plant, nodes, arguments.integer("--port", 1, UINT16_MAX));

  Report report;
  const std::vector<commissioning::Path> paths = check_paths(*plant, nodes, *hosts, report);
  // On a miswired network a flood could go anywhere.
  const bool is_wired_rightly = report.faults.empty();
  const Micros end = monotonic_now() + flood_limit;
  Meter meter;
  for (std::size_t done = 0; done < ports.size() && is_wired_rightly; ++done) {
    if (monotonic_now() >= end) {
      report.unchecked.push_back(
          {"priority",
           {},
           fmt::format("{}, since --flood-limit has passed.", counted(ports.size() - done, "more port"))});
      break;
    }
    meter.show(fmt::format("Flooding port {} of {}", done + 1, ports.size()));
    check_port(*plant, ports[done], paths, *hosts, report);
  }
  rule_out_lossy_links(*plant, paths, *hosts, report);
  (arguments.json() ? print_as_json : print_for_a_person)(*plant, report);
  return report.faults.empty() ? kOk : kFaultOrChanges;
}

int check_network(const Arguments& arguments) {
  if (arguments.has("PLANT") == arguments.has("--join"))
    throw InputError("give the plant on the machine that leads the check, and --join on each host");
  const net::Credentials credentials(arguments.text("--credentials"));
  if (arguments.has("PLANT")) return lead(arguments, credentials);
  if (arguments.has("--flood") || arguments.has("--links") || arguments.has("--nodes"))
    throw InputError("--flood, --links and --nodes are for the machine that leads the check");
  if (credentials.identity().nodes.empty())
    throw InputError("--credentials: to join a check takes an agent's certificate");
  commissioning::serve_as_host({net::parse_address(arguments.text("--join"), commissioning::kCheckPort), credentials,
                                arguments.duration("--wait")},
                               credentials.identity().nodes);
  arguments.json() ? print_json({{"done", true}}) : print_line("The check is over.");
  return kOk;
}

const Registration kCheckNetwork({
    "Real machines",
    "check-network",
    "Check that passive switches are cabled and set up as the plant says",
    {{"PLANT", "The plant's file, on the machine that leads the check"},
     {"--join", "On each host instead: the HOST[:PORT] of the machine that leads"},
     {"--credentials", "A controller's directory to lead, or this host's agent's to join", Option::required},
     {"--listen", "Where the hosts join", Option::optional, fmt::format("0.0.0.0:{}", commissioning::kCheckPort)},
     {"--nodes", "The hosts that take part [default: all that have a link to a passive switch]", Option::list},
     {"--wait", "How long to wait for the other machines", Option::optional, "5m"},
     {"--port", "The UDP port for test packets. The default is the agents', so that a check cannot start beside them",
      Option::optional, "7403"},
     {"--flood", "Also overload each port in turn, to check its queue and priority. All other traffic there suffers",
      Option::flag},
     {"--links", "Flood only the ports of these links", Option::list},
     {"--flood-limit", "Begin with no further port after so long", Option::optional, "5m"}},
    check_network,
});

}  // namespace
}  // namespace hollowmere::cli
