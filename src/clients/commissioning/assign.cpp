#include "commissioning/assign.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <ranges>

#include "analysis/proof.h"
#include "model/graph.h"
#include "model/passive.h"
#include "model/routed_way.h"
#include "model/state.h"
#include "model/tree_choice.h"

namespace hollowmere::commissioning {
namespace {

// To a host, waking up for a message is about as much work as so many bytes are.
constexpr double kBytesForAMessage = 30'000;
// Costs are counted in links. A host or a link that is full costs as much as so many further links.
constexpr double kFullHostCost = 4;
constexpr double kFullLinkCost = 8;
// A chain with this deadline or a shorter one would cross a further link to have both of its ends on one host.
constexpr double kTightDeadlineUs = 8'000;
// A device's last host stands by for the others, but the planner may use it too.
constexpr double kSpareHostShare = 0.3;

// What the chains ask of one device.
struct Demand {
  double sent_mbps = 0;  // the rates that its stretches are likely to book
  double received_mbps = 0;
  double work_mbps = 0;              // for its host, with kBytesForAMessage
  double lanes = 0;                  // of the stages that take its frames
  std::vector<const Stage*> stages;  // those stages, or for a sink the last one of its tightest chain
  Micros tightest_us = kNever;
  std::vector<std::pair<NodeIndex, double>> partners;  // the other ends of its chains, and the gain of a common host
  std::vector<const Stage*> kept;             // the stages whose state it keeps, which are safe only off its host
  std::optional<std::int32_t> largest_bytes;  // of its messages, either way
};

// A frame may take about two thirds of the time that the stages leave, and at most its period.
double likely_mbps(const Spec& spec, double bytes) {
  double left_us = spec.deadline_us;
  if (!spec.stages.empty()) left_us -= std::ranges::max(spec.stages, {}, &Stage::wcet_us).wcet_us;
  return 8 * bytes / std::clamp(left_us * 2 / 3, 1.0, static_cast<double>(spec.period_us));
}

std::vector<Demand> demands_of(const Plant& plant, std::span<const SpecPtr> chains) {
  std::vector<Demand> demands(plant.nodes().size());
  for (const SpecPtr& chain : chains) {
    const Spec& spec = *chain;
    for (const Source& source : sources_of(spec)) {
      Demand& demand = demands[source.node];
      demand.sent_mbps += likely_mbps(spec, source.bytes);
      demand.work_mbps += likely_mbps(spec, source.bytes) + 8 * kBytesForAMessage / spec.period_us;
      demand.largest_bytes = std::max(demand.largest_bytes.value_or(0), source.bytes);
    }
    for (std::size_t index = 0; index < spec.stages.size(); ++index) {
      const Stage& stage = spec.stages[index];
      if (stage.state_bytes > 0) demands[keeper_of(spec, index).node].kept.push_back(&stage);
      for (const Message input : frame_inputs_of(spec, index)) {
        if (!is_from_source(input)) continue;
        demands[source_of(input)].lanes += static_cast<double>(stage.wcet_us) / spec.period_us;
        demands[source_of(input)].stages.push_back(&stage);
      }
    }
    const double gain = std::pow(std::min(kTightDeadlineUs / spec.deadline_us, 1.0), 2);
    for (const Sink& sink : sinks_of(spec)) {
      Demand& demand = demands[sink.node];
      demand.received_mbps += likely_mbps(spec, bytes_of(spec, sink.from));
      demand.work_mbps += 8 * (bytes_of(spec, sink.from) + kBytesForAMessage) / spec.period_us;
      demand.largest_bytes = std::max(demand.largest_bytes.value_or(0), bytes_of(spec, sink.from));
      if (demand.lanes == 0 && !spec.stages.empty() && sink.deadline_us < demand.tightest_us) {
        demand.stages = {&spec.stages.back()};
        demand.tightest_us = sink.deadline_us;
      }
      demand.partners.emplace_back(spec.source, gain);
      demands[spec.source].partners.emplace_back(sink.node, gain);
    }
  }
  return demands;
}

// How much of a device's traffic each of its hosts is expected to get.
double share_of_host(std::size_t place, std::size_t hosts) {
  if (hosts == 1) return 1;
  return (place + 1 == hosts ? kSpareHostShare : 1) / (static_cast<double>(hosts - 1) + kSpareHostShare);
}

// The largest go first, since the small ones can even out what those leave.
std::vector<NodeIndex> devices_by_demand(const Plant& plant, const std::vector<Demand>& demands) {
  std::vector<NodeIndex> devices;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (plant.nodes()[node].kind == NodeKind::device && !plant.nodes()[node].removed) devices.push_back(node);
  }
  std::ranges::sort(devices, {}, [&](NodeIndex node) {
    return std::pair(-demands[node].work_mbps, std::string_view(plant.nodes()[node].id));
  });
  return devices;
}

// Gives a device the near servers that can run its stages and have the least to do so far.
class HostChoice {
 public:
  HostChoice(const Plant& plant, const std::vector<Demand>& demands, Layout& layout)
      : plant_(plant), demands_(demands), layout_(layout), loads_(plant.nodes().size()) {
    for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
      for (const Plant::Port& port : plant.ports(node))
        loads_[node].card_mbps = std::max(loads_[node].card_mbps, plant.links()[port.link].mbps);
      book(node);
    }
  }

  // False if it finds fewer than that.
  bool give(NodeIndex device, const Plant::Port& cable, std::size_t wanted) {
    const Demand& demand = demands_[device];
    // A state is kept by its sink's host, so that sink can have no second one.
    const std::size_t count = demand.kept.empty() ? wanted : 1;
    std::vector<NodeIndex>& hosts = layout_.nodes[device].hosts;
    // Of each server: the stages that speak against it, and its cost.
    std::vector<std::tuple<std::ptrdiff_t, double, NodeIndex>> offers;
    for (const auto& [server, links] : servers_behind(cable)) {
      const auto is_unfit = [&](const Stage* stage) { return !analysis::may_run(plant_, *stage, server); };
      const std::ptrdiff_t against = demand.kept.empty() ? std::ranges::count_if(demand.stages, is_unfit)
                                                         : std::ranges::count_if(demand.kept, std::not_fn(is_unfit));
      offers.emplace_back(against, links + cost_of(demand, server), server);
    }
    while (hosts.size() < count && !offers.empty()) {
      // If all others are in one zone, the last one is to outlast it.
      const auto is_in_zone_of = [&](NodeIndex server) {
        return [&, server](NodeIndex host) { return plant_.zone_of(host) == plant_.zone_of(server); };
      };
      const auto best = std::ranges::min_element(offers, {}, [&](const auto& offer) {
        const auto [unfit, cost, server] = offer;
        const bool shares_fate = hosts.size() + 1 == count && std::ranges::all_of(hosts, is_in_zone_of(server));
        return std::tuple(unfit, shares_fate, cost, server);
      });
      hosts.push_back(std::get<NodeIndex>(*best));
      offers.erase(best);
    }
    book(device);
    return hosts.size() == wanted;
  }

 private:
  struct Load {
    double card_mbps = 0;
    double mbps = 0;
    double lanes = 0;
  };
  using Servers = std::vector<std::pair<NodeIndex, int>>;  // with the trunks on the way

  void book(NodeIndex device) {
    const std::vector<NodeIndex>& hosts = layout_.nodes[device].hosts;
    for (std::size_t place = 0; place < hosts.size(); ++place) {
      loads_[hosts[place]].mbps += share_of_host(place, hosts.size()) * std::max(demands_[device].work_mbps, 1.0);
      loads_[hosts[place]].lanes += share_of_host(place, hosts.size()) * demands_[device].lanes;
    }
  }

  [[nodiscard]] double cost_of(const Demand& demand, NodeIndex server) const {
    const Load& load = loads_[server];
    const double card = (load.mbps + demand.work_mbps / 2) / load.card_mbps;
    const double lanes = (load.lanes + demand.lanes / 2) / std::max(plant_.nodes()[server].lanes, 1);
    double gain = 0;
    for (const auto& [partner, worth] : demand.partners) {
      if (std::ranges::count(layout_.nodes[partner].hosts, server) > 0) gain = std::max(gain, worth);
    }
    return kFullHostCost * (card * card + lanes * lanes) - gain;
  }

  // The edge nodes that the cable reaches on a tree of its own.
  const Servers& servers_behind(const Plant::Port& cable) {
    const std::optional<TreeList>& stated = plant_.links()[cable.link].trees;
    const std::vector<TreeIndex> trees = stated ? stated->numbers : std::vector<TreeIndex>{0};
    const auto [known, is_new] = servers_.try_emplace(std::pair(cable.to, trees));
    if (!is_new) return known->second;
    std::vector<bool> is_seen(plant_.nodes().size());
    is_seen[cable.to] = true;
    Servers switches{{cable.to, 0}};
    for (std::size_t next = 0; next < switches.size(); ++next) {
      const auto [at, trunks] = switches[next];
      for (const Plant::Port& port : plant_.ports(at)) {
        const TreeSet& own = plant_.trees().of(port.link);
        const auto leads_there = [&](TreeIndex tree) { return own[tree] && plant_.trees().joins(tree, cable.to, at); };
        if (is_seen[port.to] || own.none()) continue;
        if (plant_.is_passive(port.to)) {
          switches.emplace_back(port.to, trunks + 1);
        } else if (plant_.nodes()[port.to].kind == NodeKind::edge && std::ranges::any_of(trees, leads_there)) {
          known->second.emplace_back(port.to, trunks);
        } else {
          continue;
        }
        is_seen[port.to] = true;
      }
    }
    return known->second;
  }

  const Plant& plant_;
  const std::vector<Demand>& demands_;
  Layout& layout_;
  std::vector<Load> loads_;  // by node
  absl::flat_hash_map<std::pair<NodeIndex, std::vector<TreeIndex>>, Servers> servers_;
};

// Gives a cable the tree whose ways to the device's hosts are short and have the least on them so far.
class TreeSpread {
 public:
  // In this plant, each cable that is yet to get a tree is in all of them.
  TreeSpread(const Plant& plant, const std::vector<Demand>& demands)
      : plant_(plant), demands_(demands), mbps_(plant.resource_bound()), mbps_in_first_(plant.resource_bound()) {}

  // Books the device's frames on that cable, and gives the tree that they take. It is one of the cable's.
  TreeIndex place(NodeIndex device, const Plant::Port& cable) {
    const std::vector<Route> routes = routes_of(device, cable);
    const TreeSet& allowed = plant_.trees().of(cable.link);
    const TreeIndex first = lowest_of(allowed);
    TreeIndex best = first;
    double least = cost_of(device, routes, first);
    for (std::size_t tree = first + 1U; tree < plant_.trees().count(); ++tree) {
      const auto is_cut_off = [&](const Route& route) { return route.trees[first] && !route.host_trees[tree]; };
      if (!allowed[tree] || std::ranges::any_of(routes, is_cut_off)) continue;
      const double cost = cost_of(device, routes, tree);
      if (cost < least) best = tree;
      least = std::min(least, cost);
    }
    for_each_port(device, routes, best, [&](ResourceIndex port, double mbps) { mbps_[port] += mbps; });
    for_each_port(device, routes, first, [&](ResourceIndex port, double mbps) { mbps_in_first_[port] += mbps; });
    return best;
  }

  void report(Assignment& result) const {
    for (LinkIndex link = 0; link < plant_.links().size(); ++link) {
      if (!is_trunk(plant_.layout(), plant_.links()[link])) continue;
      for (const ResourceIndex port : {link_resource(link, false), link_resource(link, true)}) {
        result.fullest_trunk_before = std::max(result.fullest_trunk_before, mbps_in_first_[port] / room_mbps(port));
        result.fullest_trunk_after = std::max(result.fullest_trunk_after, mbps_[port] / room_mbps(port));
      }
    }
  }

 private:
  struct Route {
    std::vector<ResourceIndex> links;  // from the device
    double share = 0;
    TreeSet trees;       // in which this is the routed way to its host
    TreeSet host_trees;  // that have any way to that host
  };

  [[nodiscard]] std::vector<Route> routes_of(NodeIndex device, const Plant::Port& cable) const {
    std::vector<Route> routes;
    const std::vector<NodeIndex>& hosts = plant_.nodes()[device].hosts;
    for (std::size_t place = 0; place < hosts.size(); ++place) {
      const std::size_t begin = routes.size();
      TreeSet taken;
      for (const Way& way : bookable_ways(plant_, device, hosts[place], false)) {
        if (way.first != cable.out) continue;
        Route route{links_of(plant_, way), share_of_host(place, hosts.size()), ~taken};
        for (const ResourceIndex link : route.links) route.trees &= plant_.trees().of(index_of_resource(link));
        taken |= route.trees;
        if (route.trees.any()) routes.push_back(std::move(route));
      }
      for (Route& route : std::span(routes).subspan(begin)) route.host_trees = taken;
    }
    return routes;
  }

  template <class Visit>
  void for_each_port(NodeIndex device, const std::vector<Route>& routes, std::size_t tree, Visit visit) const {
    // A device that no chain uses yet counts a little, so that such devices are spread too.
    const double sent = std::max(demands_[device].sent_mbps, 0.1);
    const double received = std::max(demands_[device].received_mbps, 0.1);
    for (const Route& route : routes) {
      for (const ResourceIndex link : route.trees[tree] ? std::span(route.links) : std::span<const ResourceIndex>()) {
        visit(link, route.share * sent);
        visit(opposite(link), route.share * received);
      }
    }
  }

  [[nodiscard]] double room_mbps(ResourceIndex port) const {
    return 8.0 * std::max(plant_.capacity(port), 1) / plant_.timing().slot_us;
  }

  [[nodiscard]] double cost_of(NodeIndex device, const std::vector<Route>& routes, std::size_t tree) const {
    double cost = 0;
    for_each_port(device, routes, tree, [&](ResourceIndex port, double mbps) {
      cost += mbps * (1 + kFullLinkCost * std::pow((mbps_[port] + mbps) / room_mbps(port), 2));
    });
    return cost;
  }

  const Plant& plant_;
  const std::vector<Demand>& demands_;
  std::vector<double> mbps_;           // by port
  std::vector<double> mbps_in_first_;  // as it would be if each cable were in the lowest of its trees
};

void give_hosts(const Plant& plant, const std::vector<Demand>& demands, std::size_t count, Assignment& result) {
  HostChoice choice(plant, demands, result.layout);
  for (const NodeIndex device : devices_by_demand(plant, demands)) {
    const std::span<const Plant::Port> cables = plant.ports(device);
    const auto cable = std::ranges::find_if(cables, [&](const Plant::Port& port) { return plant.is_passive(port.to); });
    if (cable == cables.end() || plant.is_hosted(device) || plant.nodes()[device].carry_mbps) continue;
    if (!choice.give(device, *cable, count)) result.short_of_hosts.push_back(device);
    result.given_hosts += result.layout.nodes[device].hosts.empty() ? 0 : 1;
  }
  std::ranges::sort(result.short_of_hosts);
}

void give_trees(const Plant& plant, const std::vector<Demand>& demands, Assignment& result) {
  std::vector<std::pair<NodeIndex, Plant::Port>> cables;
  for (const NodeIndex device : devices_by_demand(plant, demands)) {
    for (const Plant::Port& port : plant.ports(device)) {
      if (!result.layout.nodes[device].hosts.empty() && plant.is_passive(port.to) && plant.trees().of(port.link).any())
        cables.emplace_back(device, port);
    }
  }
  const auto is_stated = [&](const auto& cable) { return plant.links()[cable.second.link].trees.has_value(); };
  const auto open = std::ranges::stable_partition(cables, is_stated);
  TreeList all{std::vector<TreeIndex>(plant.trees().count())};
  std::iota(all.numbers.begin(), all.numbers.end(), 0);
  Layout widened = result.layout;
  for (const auto& [device, port] : open) widened.links[port.link].trees = all;
  const Plant with_all_trees(std::move(widened));
  TreeSpread spread(with_all_trees, demands);
  for (const auto& cable : cables) {
    const TreeIndex tree = spread.place(cable.first, cable.second);
    if (is_stated(cable)) continue;
    result.layout.links[cable.second.link].trees = TreeList{{tree}};
    ++result.given_trees;
  }
  spread.report(result);
}

// A device that no chain uses may be a camera, whose pictures must not get ahead of the control loops.
void give_classes(const Plant& plant, const std::vector<Demand>& demands, Assignment& result) {
  for (NodeIndex device = 0; device < demands.size(); ++device) {
    Node& node = result.layout.nodes[device];
    if (node.hosts.empty() || node.queue_class) continue;
    const std::optional<std::int32_t> bytes = demands[device].largest_bytes;
    const bool is_small = bytes && paced_bytes(plant, *bytes, false) < full_frame(plant);
    node.queue_class = is_small ? QueueClass::small : QueueClass::large;
    result.given_small += is_small ? 1 : 0;
    ++result.given_classes;
  }
}

}  // namespace

std::vector<SpecPtr> chains_of(std::span<const Event> scenario) {
  std::vector<SpecPtr> chains;
  absl::flat_hash_set<std::tuple<std::string_view, NodeIndex, NodeIndex>> seen;
  for (const Event& event : std::views::reverse(scenario)) {
    const SpecPtr& spec = event.chain;
    if (spec && seen.emplace(spec->id, spec->source, spec->sink).second) chains.push_back(spec);
  }
  return chains;
}

Assignment assign(const Plant& plant, std::span<const SpecPtr> chains, int hosts) {
  Assignment result{.layout = plant.layout()};
  if (!plant.has_segments()) return result;
  const std::vector<Demand> demands = demands_of(plant, chains);
  if (hosts > 0) give_hosts(plant, demands, hosts, result);
  give_trees(plant, demands, result);
  if (plant.layout().packets.has_small_class()) give_classes(plant, demands, result);
  return result;
}

}  // namespace hollowmere::commissioning
