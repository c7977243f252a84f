#include "cli/export_switches.h"

#include <algorithm>
#include <array>
#include <boost/json/value_from.hpp>

#include "base/error.h"
#include "cli/files.h"
#include "cli/plant_advice.h"
#include "cli/remote.h"
#include "cli/terminal.h"
#include "commissioning/linux_commands.h"
#include "model/keep_alives.h"
#include "model/passive.h"
#include "model/trees.h"

namespace hollowmere::cli {
namespace {

namespace json = boost::json;
using commissioning::ip_text;
using commissioning::Method;
using commissioning::NodeSetup;
using commissioning::Pinning;
using commissioning::PortSetup;
using commissioning::TreeAddress;

constexpr std::array<std::string_view, 3> kPinnings{"vlans", "macs", "routes"};

PlantPtr plant_of(const Arguments& arguments) {
  if (arguments.has("PLANT")) return load_plant_file(arguments.text("PLANT"));
  client::Client client(settings_of(arguments));
  return client::fetch_plant(client);
}

Method method_of(const Arguments& arguments, const Plant& plant) {
  const auto* const named = std::ranges::find(kPinnings, arguments.has("--pin") ? arguments.text("--pin") : "vlans");
  if (named == kPinnings.end()) throw InputError("--pin must be vlans, macs or routes");
  Method method{static_cast<Pinning>(named - kPinnings.begin()), 100};
  if (!arguments.has("--first-vlan")) return method;
  if (method.pinning != Pinning::vlans) throw InputError("--first-vlan goes only with --pin vlans");
  const auto trees = static_cast<std::int64_t>(plant.has_segments() ? plant.trees().count() : 1);
  method.first_vlan = static_cast<std::int32_t>(arguments.integer("--first-vlan", 2, 4095 - trees));
  return method;
}

std::string with_prefix(const TreeAddress& address) {
  return fmt::format("{}/{}", ip_text(address.ip), address.prefix_bits);
}

class Printer {
 public:
  Printer(const Plant& plant, const Method& method) : plant_(plant), method_(method) {}

  void print_as_json(const std::vector<NodeSetup>& setups) const {
    json::array nodes;
    for (const NodeSetup& setup : setups) {
      json::object node{{"id", id_of(setup.node)}, {"role", role_of(setup.node)}};
      if (plant_.is_passive(setup.node)) node["buffer_bytes"] = plant_.nodes()[setup.node].buffer_bytes;
      if (plant_.is_hosted(setup.node)) node["class"] = name_of(class_of(plant_.nodes()[setup.node]));
      json::array& ports = node["ports"].emplace_array();
      for (const PortSetup& port : setup.ports) ports.push_back(json_of(setup.node, port));
      nodes.push_back(std::move(node));
    }
    const PacketFormat& packets = plant_.layout().packets;
    json::object all{{"pin", kPinnings.at(static_cast<std::size_t>(method_.pinning))},
                     {"dscp", packets.dscp},
                     {"pcp", packets.pcp},
                     {"keep_alive_dscp", keep_alive_dscp(packets)},
                     {"keep_alive_pcp", keep_alive_pcp(packets)},
                     {"mtu", packets.mtu},
                     {"trees", plant_.trees().count()}};
    if (packets.has_small_class()) all.insert({{"small_dscp", packets.small_dscp}, {"small_pcp", packets.small_pcp}});
    all["nodes"] = std::move(nodes);
    print_json(all);
  }

  void print_tables(const std::vector<NodeSetup>& setups) const {
    const PacketFormat& packets = plant_.layout().packets;
    const auto mark = [&](std::int32_t dscp, std::int32_t pcp) {
      return fmt::format("DSCP {}{}", dscp, has_vlans() ? fmt::format(", PCP {}", pcp) : "");
    };
    say("On each port below, serve {} queues by strict priority:", packets.has_small_class() ? "four" : "three");
    int rank = 0;
    for (const QueueClass queue : commissioning::classes_of(packets))
      say("  {}. {} ({})", ++rank, commissioning::packets_text(packets, queue),
          mark(packets.dscp_of(queue), packets.pcp_of(queue)));
    say("  {}. keep-alives ({})", rank + 1, mark(keep_alive_dscp(packets), keep_alive_pcp(packets)));
    say("  {}. other traffic", rank + 2);
    if (packets.has_small_class())
      print_line(
          "The first two are the reserved packets. They may share the QUEUE BYTES. If they cannot, each needs that "
          "many.");
    say("Allow an MTU of {} there, and turn off pause frames and energy saving.", packets.mtu);
    say("Where a port is to set the mark, ICMP and TCP port 7 get that of the keep-alives, and all else the {} one.",
        packets.has_small_class() ? "named" : "reserved");
    say("On every other port, clear those {} marks from what comes in.", packets.has_small_class() ? "three" : "two");
    for (const NodeSetup& setup : setups) {
      print_line("");
      plant_.is_passive(setup.node) ? print_switch(setup) : print_cards(setup);
    }
  }

 private:
  [[nodiscard]] bool has_vlans() const { return method_.pinning == Pinning::vlans; }
  [[nodiscard]] bool has_two_classes() const { return plant_.layout().packets.has_small_class(); }
  // Nothing in a plant with one class.
  [[nodiscard]] std::string class_text(std::string_view before, QueueClass queue) const {
    return has_two_classes() ? fmt::format("{}{}", before, name_of(queue)) : "";
  }
  [[nodiscard]] const std::string& id_of(NodeIndex node) const { return plant_.nodes()[node].id; }
  [[nodiscard]] const char* role_of(NodeIndex node) const {
    if (plant_.is_passive(node)) return "switch";
    return plant_.is_hosted(node) ? "device" : "host";
  }

  [[nodiscard]] json::array json_of(const std::vector<TreeAddress>& addresses) const {
    json::array list;
    for (const TreeAddress& address : addresses) {
      json::object item{{"node", id_of(address.node)},
                        {"tree", address.tree},
                        {"ip", ip_text(address.ip)},
                        {"prefix_bits", address.prefix_bits},
                        {"mac", address.mac}};
      if (has_vlans()) item["vlan"] = method_.vlan_of(address.tree);
      list.push_back(std::move(item));
    }
    return list;
  }

  [[nodiscard]] json::object json_of(NodeIndex node, const PortSetup& port) const {
    const Link& link = plant_.links()[port.link];
    json::object out{{"port", port.name},
                     {"link", link.id},
                     {"to", id_of(port.to)},
                     {"mbps", link.mbps},
                     {"trees", json::value_from(port.trees)}};
    if (!plant_.is_passive(node)) out["addresses"] = json_of(port.addresses);
    if (!plant_.is_passive(node)) out["routed_ends"] = json_of(port.routed_ends);
    if (plant_.is_hosted(node)) return out;
    if (has_vlans()) {
      out["vlans"] = json::value_from(numbers_of(port.trees));
      out["tagged"] = !plant_.is_hosted(port.to);
    }
    if (plant_.is_passive(node)) {
      out["trusts_mark"] = !plant_.is_hosted(port.to);
      out["ordinary_traffic"] = port.carries_ordinary_traffic || method_.pinning == Pinning::routes;
    }
    out["queue_bytes"] = port.queue_bytes;
    out["marks_packets_to"] = json::value_from(port.marked_as(QueueClass::large));
    if (has_two_classes()) out["marks_small_packets_to"] = json::value_from(port.marked_as(QueueClass::small));
    out["entries"] = json_of(port.entries);
    if (port.subnets.empty()) return out;
    std::ranges::transform(port.subnets, std::back_inserter(out["subnets"].emplace_array()),
                           [](const TreeAddress& subnet) { return json::string(with_prefix(subnet)); });
    return out;
  }

  // With VLANs, people know a tree by its VLAN.
  [[nodiscard]] std::string tree_heading() const { return has_vlans() ? "VLAN" : "TREE"; }
  [[nodiscard]] int number_of(TreeIndex tree) const { return has_vlans() ? method_.vlan_of(tree) : tree; }
  [[nodiscard]] std::vector<int> numbers_of(const std::vector<TreeIndex>& trees) const {
    std::vector<int> numbers;
    std::ranges::transform(trees, std::back_inserter(numbers), [&](TreeIndex tree) { return number_of(tree); });
    return numbers;
  }

  void print_switch(const NodeSetup& setup) const {
    const bool is_routed = method_.pinning == Pinning::routes;
    Table ports(
        {"PORT", "LINK", "TO", "MBIT/S", "QUEUE BYTES", tree_heading() + "S", "OTHER TRAFFIC", "INCOMING MARK"});
    Table entries({is_routed ? "STATIC ROUTE" : "STATIC ENTRY", tree_heading(), "PORT", "FOR"});
    std::size_t count = 0;
    for (const PortSetup& port : setup.ports) {
      const Link& link = plant_.links()[port.link];
      const bool is_to_device = plant_.is_hosted(port.to);
      const QueueClass queue = class_of(plant_.nodes()[port.to]);
      ports.add(
          {port.name, link.id, id_of(port.to), fmt::to_string(link.mbps), fmt::to_string(port.queue_bytes),
           fmt::format("{}{}", fmt::join(numbers_of(port.trees), ","), has_vlans() && is_to_device ? " untagged" : ""),
           port.carries_ordinary_traffic || is_routed ? "passes" : "blocked",
           is_to_device ? fmt::format("set{}, for {}", class_text(" ", queue), fmt::join(port.marked_as(queue), ", "))
                        : "trust"});
      count += port.entries.size() + port.subnets.size();
      for (const TreeAddress& subnet : port.subnets)
        entries.add({with_prefix(subnet), fmt::to_string(number_of(subnet.tree)), port.name, "all others"});
      for (const TreeAddress& entry : port.entries) {
        entries.add({is_routed ? ip_text(entry.ip) + "/32" : entry.mac, fmt::to_string(number_of(entry.tree)),
                     port.name, id_of(entry.node)});
      }
    }
    say("Switch {} keeps {} bytes for reserved packets, and has {} static {}.", id_of(setup.node),
        plant_.nodes()[setup.node].buffer_bytes, count, is_routed ? "routes" : "entries");
    ports.print("  ");
    entries.print("  ");
  }

  void print_cards(const NodeSetup& setup) const {
    const bool is_device = plant_.is_hosted(setup.node);
    Table cards({"CARD", "LINK", "TO", tree_heading(), "ADDRESS", "MAC"});
    for (const PortSetup& card : setup.ports) {
      for (const TreeAddress& own : card.addresses) {
        cards.add({card.name, plant_.links()[card.link].id, id_of(card.to),
                   has_vlans() && is_device ? "untagged" : fmt::to_string(number_of(own.tree)), with_prefix(own),
                   own.mac});
      }
    }
    say("{} {} has these addresses.", is_device ? "Device" : "Host", id_of(setup.node));
    cards.print("  ");
    for (const PortSetup& card : setup.ports) {
      for (const QueueClass queue : {QueueClass::small, QueueClass::large}) {
        if (const std::vector<std::string> devices = card.marked_as(queue); !devices.empty())
          say("  It marks{} what it sends by {} to {}.", class_text(" as ", queue), card.name,
              fmt::join(devices, ", "));
      }
      for (const TreeAddress& device : card.routed_ends)
        say("  {} {} at {}, by {}.", is_device ? "It reaches" : "Its programs reach", id_of(device.node),
            ip_text(device.ip), card.name);
    }
  }

  const Plant& plant_;
  Method method_;
};

}  // namespace

int export_switches(const Arguments& arguments) {
  for (const char* const option : {"LEDGER", "--link", "--tsnkit"}) {
    if (arguments.has(option)) throw InputError(fmt::format("--switches does not go with {}", option));
  }
  if (arguments.has("--linux") && (!arguments.has("--node") || arguments.json()))
    throw InputError("--linux writes the script of one machine, so it needs --node and does not go with -o json");
  const PlantPtr plant = plant_of(arguments);
  const std::optional<NodeIndex> only = plant->find_node(arguments.text("--node"));
  if (arguments.has("--node") && !only) throw InputError("--node: there is no node " + arguments.text("--node"));
  const Method method = method_of(arguments, *plant);
  const std::vector<NodeSetup> setups = setups_of(*plant, method.pinning, only);
  if (arguments.has("--linux")) {
    for (const std::string& line : linux_commands(*plant, setups.front(), method)) print_line(line);
  } else if (arguments.json()) {
    Printer(*plant, method).print_as_json(setups);
  } else {
    advise_on(*plant);
    Printer(*plant, method).print_tables(setups);
  }
  return kOk;
}

}  // namespace hollowmere::cli
