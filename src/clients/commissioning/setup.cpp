#include "commissioning/setup.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "base/error.h"
#include "format/text.h"
#include "model/passive.h"
#include "model/routed_way.h"
#include "model/tree_choice.h"
#include "model/ways.h"

namespace hollowmere::commissioning {
namespace {

using format::quote;

constexpr std::size_t kMostEntries = 1'000'000;

// A host's MAC addresses are made of its IP addresses, so that nobody has to collect them. `last` leads to the card.
TreeAddress address_at(const Plant& plant, ResourceIndex last, TreeIndex tree) {
  const Link& link = plant.links()[index_of_resource(last)];
  const std::uint32_t ip = address_on(plant, index_of_resource(last), tree).value_or(0);
  return {plant.to(last), tree, ip, link.address.value_or(CardAddress{}).prefix_bits,
          plant.is_hosted(plant.to(last))
              ? link.mac
              : fmt::format("02:48:{:02x}:{:02x}:{:02x}:{:02x}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255, ip & 255)};
}

// By link. Ordinary traffic takes tree 0, and whatever further trunks it needs to reach every switch.
std::vector<bool> trunks_that_close_loops(const Plant& plant) {
  std::vector<LinkIndex> trunks;
  for (LinkIndex link = 0; link < plant.links().size(); ++link) {
    if (is_trunk(plant.layout(), plant.links()[link])) trunks.push_back(link);
  }
  std::ranges::sort(trunks, {}, [&](LinkIndex link) {
    return std::pair(!plant.trees().of(link)[0], std::string_view(plant.links()[link].id));
  });
  std::vector<bool> closes(plant.links().size());
  boost::disjoint_sets_with_storage<> joined(plant.nodes().size());
  for (const LinkIndex link : trunks) {
    const std::size_t a = plant.links()[link].a;
    const std::size_t b = plant.links()[link].b;
    closes[link] = joined.find_set(a) == joined.find_set(b);
    joined.union_set(a, b);
  }
  return closes;
}

class SetupBuilder {
 public:
  SetupBuilder(const Plant& plant, std::optional<NodeIndex> only) : plant_(plant), by_tree_(plant.trees().count()) {
    const std::vector<bool> closes_loop = trunks_that_close_loops(plant);
    for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
      if (only.value_or(node) == node) add_node(node, closes_loop);
    }
  }

  std::vector<NodeSetup> build() && {
    for_each_destination(plant_, [&](const Destination& destination) {
      for (const ResourceIndex last : destination.lasts) {
        const TreeAddress& address =
            by_tree_[destination.tree].emplace_back(address_at(plant_, last, destination.tree));
        if (PortSetup* card = find_port(opposite(last))) card->addresses.push_back(address);
        add_entry(find_port(last), address);
        for (const ResourceIndex trunk : destination.trunks) add_entry(find_port(trunk), address);
      }
    });
    for (NodeSetup& setup : setups_) {
      if (plant_.is_hosted(setup.node)) continue;
      for (PortSetup& port : setup.ports) {
        add_neighbours(port);
        add_marks(setup.node, port);
      }
    }
    for (NodeIndex device = 0; device < plant_.nodes().size(); ++device) add_routes_to(device);
    return std::move(setups_);
  }

 private:
  void add_node(NodeIndex node, const std::vector<bool>& closes_loop) {
    NodeSetup setup{node};
    for (const Plant::Port& port : plant_.ports(node)) {
      if (!plant_.is_passive(node) && !plant_.is_passive(port.to)) continue;
      const Link& link = plant_.links()[port.link];
      const std::string& stated = link.a == node ? link.a_port : link.b_port;
      PortSetup made{port.link, port.to, stated.empty() ? link.id : stated, queue_bytes(node, link),
                     !closes_loop[port.link]};
      if (std::ranges::count(setup.ports, made.name, &PortSetup::name) > 0) {
        throw InputError(fmt::format("link {}: {} has another link on the port {}", quote(link.id),
                                     quote(plant_.nodes()[node].id), quote(made.name)));
      }
      for (std::size_t tree = 0; tree < plant_.trees().count(); ++tree) {
        if (plant_.trees().of(port.link)[tree]) made.trees.push_back(tree);
      }
      places_[port.out] = {setups_.size(), setup.ports.size()};
      setup.ports.push_back(std::move(made));
    }
    if (!setup.ports.empty()) setups_.push_back(std::move(setup));
  }

  // A card's queue holds as much as any proof can allow for.
  [[nodiscard]] std::int64_t queue_bytes(NodeIndex node, const Link& link) const {
    return plant_.is_passive(node) ? port_buffer_bytes(plant_.nodes()[node])
                                   : static_cast<std::int64_t>(link.mbps * kMaxQueueUs / 8);
  }

  // Null if its node is not wanted.
  PortSetup* find_port(ResourceIndex out) {
    const auto place = places_.find(out);
    return place == places_.end() ? nullptr : &setups_[place->second.first].ports[place->second.second];
  }

  void add_entry(PortSetup* port, const TreeAddress& address) {
    if (port == nullptr) return;
    if (++entries_ > kMostEntries) throw TooLarge("that is over a million entries; ask for one --node at a time");
    port->entries.push_back(address);
  }

  [[nodiscard]] bool is_host_of(NodeIndex node, NodeIndex device) const {
    return std::ranges::count(plant_.nodes()[device].hosts, node) > 0;
  }

  void add_neighbours(PortSetup& card) {
    for (const TreeAddress& own : card.addresses) {
      for (const TreeAddress& other : by_tree_[own.tree]) {
        if (plant_.is_hosted(other.node) ? is_host_of(own.node, other.node) : other.node != own.node)
          add_entry(&card, other);
      }
    }
  }

  void add_routes_to(NodeIndex device) {
    for (const NodeIndex host : plant_.nodes()[device].hosts) {
      for (const Way& way : bookable_ways(plant_, device, host, true)) {
        if (PortSetup* card = find_port(opposite(way.last)))
          card->routed_ends.push_back(address_at(plant_, opposite(way.first), way.tree));
        if (PortSetup* cable = find_port(way.first))
          cable->routed_ends.push_back(address_at(plant_, way.last, way.tree));
      }
    }
  }

  void add_marks(NodeIndex node, PortSetup& port) const {
    if (!plant_.is_passive(node)) {
      for (const TreeAddress& entry : port.entries) {
        if (plant_.is_hosted(entry.node))
          port.marked_destinations.push_back({entry.ip, class_of(plant_.nodes()[entry.node])});
      }
    } else if (plant_.is_hosted(port.to)) {
      for (const TreeAddress& other : by_tree_[port.trees.front()]) {
        if (is_host_of(other.node, port.to))
          port.marked_destinations.push_back({other.ip, class_of(plant_.nodes()[port.to])});
      }
    }
  }

  const Plant& plant_;
  std::vector<NodeSetup> setups_;
  absl::flat_hash_map<ResourceIndex, std::pair<std::size_t, std::size_t>> places_;  // of the ports, in setups_
  std::vector<std::vector<TreeAddress>> by_tree_;
  std::size_t entries_ = 0;
};

std::uint32_t subnet_mask(std::int32_t prefix_bits) { return ~(UINT32_MAX >> prefix_bits); }

// One route to each subnet replaces its entries on the trunk that has most of them. That leaves a switch at the edge of
// a large plant a few hundred routes instead of a hundred thousand.
void merge_routes(const Plant& plant, NodeSetup& setup) {
  const auto subnet_of = [](const TreeAddress& address) {
    return std::pair(address.ip & subnet_mask(address.prefix_bits), address.prefix_bits);
  };
  using Subnet = std::pair<std::uint32_t, std::int32_t>;
  std::map<Subnet, std::map<std::string, std::size_t>> counts;  // by the port's name, which breaks ties
  for (const PortSetup& port : setup.ports) {
    if (!plant.is_passive(port.to)) continue;
    for (const TreeAddress& entry : port.entries) ++counts[subnet_of(entry)][port.name];
  }
  // That one's route would win.
  const auto is_in_narrower_subnet = [&](const TreeAddress& address) {
    for (std::int32_t bits = address.prefix_bits + 1; bits < 32; ++bits) {
      if (counts.contains({address.ip & subnet_mask(bits), bits})) return true;
    }
    return false;
  };
  for (const auto& [subnet, by_port] : counts) {
    const auto most = std::ranges::max_element(by_port, {}, [](const auto& count) { return count.second; });
    PortSetup& port = *std::ranges::find(setup.ports, most->first, &PortSetup::name);
    const TreeIndex tree = std::ranges::find(port.entries, subnet, subnet_of)->tree;
    port.subnets.push_back({.tree = tree, .ip = subnet.first, .prefix_bits = subnet.second});
    std::erase_if(port.entries, [&](const TreeAddress& entry) {
      return subnet_of(entry) == subnet && !is_in_narrower_subnet(entry);
    });
  }
}

void require_fields(const Plant& plant, const Plant::Port& port) {
  const Link& link = plant.links()[port.link];
  const auto fail = [&](const char* field, std::string_view problem) {
    throw InputError(fmt::format("link {}: {} {}", quote(link.id), quote(plant.nodes()[port.to].id), problem), field);
  };
  if (!link.address) fail("address", R"(needs an "address" on this link, such as "10.64.0.21/24")");
  if (!plant.is_hosted(port.to)) return;
  if (link.mac.empty()) fail("mac", R"(is a hosted device, so this link needs its "mac")");
  if (plant.trees().of(port.link).count() != 1) fail("trees", "is a hosted device, so this link must be in one tree");
  if (std::stoi(link.mac, nullptr, 16) % 2 != 0)
    fail("mac", fmt::format("cannot have {}, a group's address", link.mac));
}

// `last` leads to the card that has the address.
void require_usable(const Plant& plant, ResourceIndex last, const TreeAddress& address) {
  const auto fail = [&](std::string_view problem) {
    throw InputError(
        fmt::format("link {}: its address on tree {} is {}/{}, which {}", quote(plant.part_id(part_of(last))),
                    address.tree, ip_text(address.ip), address.prefix_bits, problem),
        "address");
  };
  const std::uint32_t mask = subnet_mask(address.prefix_bits);
  if ((address.ip & ~mask) == 0 || (address.ip | mask) == UINT32_MAX) fail("is the first or last of its subnet");
  if (const std::uint32_t first = address.ip >> 24; first == 0 || first == 127 || first >= 224)
    fail("no network card can have");
  // Neither has a route to any other subnet.
  for (const NodeIndex host : plant.nodes()[address.node].hosts) {
    for (const Way& way : ways_between(plant, host, address.node)) {
      const LinkIndex card = index_of_resource(way.first);
      const std::optional<std::uint32_t> ip = address_on(plant, card, way.tree);
      if (way.last != last || !ip) continue;
      const std::int32_t bits = plant.links()[card].address.value_or(CardAddress{}).prefix_bits;
      if (((*ip ^ address.ip) & (mask | subnet_mask(bits))) != 0) {
        fail(fmt::format("shares no subnet with the {}/{} of its host {}", ip_text(*ip), bits,
                         quote(plant.nodes()[host].id)));
      }
    }
  }
}

}  // namespace

std::vector<std::string> PortSetup::marked_as(QueueClass queue) const {
  std::vector<std::string> texts;
  for (const MarkedDestination& one : marked_destinations) {
    if (one.queue == queue) texts.push_back(ip_text(one.ip));
  }
  return texts;
}

std::vector<QueueClass> classes_of(const PacketFormat& packets) {
  if (packets.has_small_class()) return {QueueClass::small, QueueClass::large};
  return {QueueClass::large};
}

const char* packets_text(const PacketFormat& packets, QueueClass queue) {
  if (!packets.has_small_class()) return "reserved packets";
  return queue == QueueClass::small ? "small packets" : "large packets";
}

void require_addresses(const Plant& plant) {
  const auto is_passive = [](const Node& node) { return node.passive && !node.removed; };
  if (std::ranges::none_of(plant.nodes(), is_passive)) throw InputError("the plant has no passive switch");
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    for (const Plant::Port& port : plant.ports(node)) {
      if (plant.is_passive(node) && !plant.is_passive(port.to)) require_fields(plant, port);
    }
  }
  absl::flat_hash_map<std::string, ResourceIndex> owners;
  for_each_destination(plant, [&](const Destination& destination) {
    for (const ResourceIndex last : destination.lasts) {
      const TreeAddress address = address_at(plant, last, destination.tree);
      for (const std::string& text : {ip_text(address.ip), address.mac}) {
        if (owners.emplace(text, last).second) continue;
        throw InputError(fmt::format("links {} and {} both have the address {}, the second on tree {}",
                                     quote(plant.part_id(part_of(owners[text]))), quote(plant.part_id(part_of(last))),
                                     text, destination.tree),
                         "address");
      }
      require_usable(plant, last, address);
    }
  });
}

std::vector<NodeSetup> setups_of(const Plant& plant, Pinning pinning, std::optional<NodeIndex> only) {
  require_addresses(plant);
  std::vector<NodeSetup> setups = SetupBuilder(plant, only).build();
  if (only && setups.empty())
    throw InputError(quote(plant.nodes()[*only].id) + " has no link to a passive switch, so it needs no set-up");
  for (NodeSetup& setup : setups) {
    if (pinning == Pinning::routes && plant.is_passive(setup.node)) merge_routes(plant, setup);
  }
  return setups;
}

std::string ip_text(std::uint32_t ip) {
  return fmt::format("{}.{}.{}.{}", ip >> 24, ip >> 16 & 255, ip >> 8 & 255, ip & 255);
}

}  // namespace hollowmere::commissioning
