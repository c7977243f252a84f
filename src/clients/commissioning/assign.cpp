#include "commissioning/assign.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <ranges>

#include "analysis/proof.h"
#include "commissioning/demand.h"
#include "commissioning/further_trees.h"
#include "commissioning/port_loads.h"
#include "model/passive.h"
#include "model/routed_way.h"
#include "model/tree_choice.h"

namespace hollowmere::commissioning {
namespace {

// Costs are counted in links. A host that is full costs as much as so many further ones.
constexpr double kFullHostCost = 4;
// A host that cannot run the device's stage costs more than any way does.
constexpr double kUnfitHostCost = 1e6;
// From this share of its card on, with the messages' own weight, a host may run short of processor time.
constexpr double kBusyHost = 0.1;
// Small messages take little of a port, and gain more from a short way than from an empty one.
constexpr double kCrowdingForSmall = 0.25;
// A device's last host stands by for the others, but the planner may use it too.
constexpr double kSpareHostShare = 0.3;
// How full a way would be after the loss of a zone counts so much: in the choice of a spare host, and in that of a
// tree, on which the usual load depends too.
constexpr double kLossForASpare = 2;
constexpr double kLossForATree = 0.4;
// A lost zone's traffic seldom fits whole. Ports are compared with this share of it, since overfull ones look alike.
constexpr double kShareAfterALoss = 0.3;
// With more trees, for each switch that lies on a device's ways to all of its hosts. The derived ones seldom offer a
// choice, and then at the price of chains.
constexpr double kCommonSwitchCost = 30;
// The servers whose ways are compared for one device: the cheapest ones, and the cheapest in other zones. Those
// must be spread, since a lost room needs the trunks to all its neighbours.
constexpr std::size_t kNearCandidates = 24;
constexpr std::size_t kFarCandidates = 16;
constexpr std::size_t kFarCandidatesInAZone = 4;
// They are looked for among the nearest servers: so many that can run the device's stage, in so many zones.
constexpr std::size_t kServersInSight = 100;
constexpr std::size_t kZonesInSight = 3;
// The first pass places the first devices in an empty plant. Each further one places every device beside all others.
constexpr int kPasses = 4;

// How much of a device's traffic each of its hosts is expected to get.
double share_of_host(std::size_t place, std::size_t hosts) {
  if (hosts == 1) return 1;
  return (place + 1 == hosts ? kSpareHostShare : 1) / (static_cast<double>(hosts - 1) + kSpareHostShare);
}

// A device's link to a passive switch.
struct Cable {
  NodeIndex device = 0;
  Plant::Port port;
  TreeSet allowed;
  std::size_t hosts_wanted = 0;  // zero unless the device's hosts are chosen with this cable
  TreeIndex tree = 0;
};

// The plant in which each of those cables is in all trees that any on its switch may have, so that its ways show what
// each tree would give.
Layout with_all_trees(Layout layout, std::span<const Cable> cables) {
  absl::flat_hash_map<NodeIndex, TreeSet> by_switch;
  for (const Cable& cable : cables) by_switch[cable.port.to] |= cable.allowed;
  for (const Cable& cable : cables) {
    TreeList& all = layout.links[cable.port.link].trees.emplace();
    const TreeSet& trees = by_switch[cable.port.to];
    for (std::size_t tree = 0; tree < kMaxTrees; ++tree) {
      if (trees[tree]) all.numbers.push_back(tree);
    }
  }
  return layout;
}

// Gives each cable the tree, and its device the hosts, that are near and have the least to do so far.
class Placement {
 public:
  // It keeps the devices' hosts in the layout's nodes.
  Placement(std::span<const Cable> cables, const std::vector<Demand>& demands, bool has_more_trees, Layout& layout)
      : plant_(with_all_trees(layout, cables)),
        demands_(demands),
        common_switch_cost_(has_more_trees ? kCommonSwitchCost : 0),
        nodes_(layout.nodes),
        ports_(plant_),
        hosts_(nodes_.size()) {
    for (NodeIndex node = 0; node < nodes_.size(); ++node) {
      for (const Plant::Port& port : plant_.ports(node))
        hosts_[node].card_mbps = std::max(hosts_[node].card_mbps, plant_.links()[port.link].mbps);
      book_hosts(node, 1);
    }
  }

  // The cable must not be booked.
  void choose(Cable& cable) {
    crowding_.erase(crowding_.begin(), crowding_.end());  // unlike clear(), this keeps the memory
    const std::vector<Offer> offers = offers_to(cable);
    const auto is_reached_first = [&](const Offer& one) {
      return way_in(*one.ways, lowest_of(cable.allowed)) != nullptr;
    };
    ++choices_;
    std::optional<std::pair<std::ptrdiff_t, double>> least;
    std::vector<Offer> own;
    for (std::size_t tree = 0; tree < plant_.trees().count(); ++tree) {
      if (!cable.allowed[tree]) continue;
      own.clear();
      for (Offer offer : offers) {
        offer.way = way_in(*offer.ways, tree);
        if (offer.way == nullptr) continue;
        if (std::exchange(offer.way->priced_at, choices_) != choices_) offer.way->cost = cost_of(cable, *offer.way, {});
        offer.cost += offer.way->cost;
        own.push_back(offer);
      }
      if (cable.hosts_wanted > 0) {
        own = with_relief(cable, best_of(cable, own), own);
      } else if (std::ranges::count_if(own, is_reached_first) < std::ranges::count_if(offers, is_reached_first)) {
        continue;  // it would cut the device off from a host that the plant states
      }
      const std::pair<std::ptrdiff_t, double> cost{-std::ssize(own), cost_of(cable, own)};
      if (least && cost >= *least) continue;
      least = cost;
      cable.tree = tree;
      if (cable.hosts_wanted == 0) continue;
      nodes_[cable.device].hosts.resize(own.size());
      std::ranges::transform(own, nodes_[cable.device].hosts.begin(), &Offer::server);
    }
  }

  // Adds with a sign of 1, and takes away with -1.
  void book(const Cable& cable, double sign) {
    if (cable.hosts_wanted > 0) book_hosts(cable.device, sign);
    book_ways(cable, cable.tree, sign, ports_, {});
    if (spare_of(cable.device))
      book_ways(cable, cable.tree, sign, ports_, plant_.zone_of(nodes_[cable.device].hosts.front()));
  }

  // With each cable in the tree that it has, or else in the lowest that it may have.
  double fullest_trunk(std::span<const Cable> cables, bool is_as_chosen) {
    PortLoads loads(plant_);
    for (const Cable& cable : cables)
      book_ways(cable, is_as_chosen ? cable.tree : lowest_of(cable.allowed), 1, loads, {});
    double most = 0;
    for (LinkIndex link = 0; link < plant_.links().size(); ++link) {
      if (is_trunk(plant_.layout(), plant_.links()[link]))
        most = std::max(
            {most, loads.share_booked(link_resource(link, false)), loads.share_booked(link_resource(link, true))});
    }
    return most;
  }

 private:
  struct HostLoad {
    double card_mbps = 0;
    double mbps = 0;
    double lanes = 0;
  };
  struct Route {
    std::vector<ResourceIndex> links;     // from a device's switch to a server
    TreeSet trees;                        // in which it is the routed way
    mutable std::uint64_t priced_at = 0;  // the choice for which `cost` holds
    mutable double cost = 0;
  };
  using Routes = std::vector<Route>;
  struct Offer {
    [[nodiscard]] bool is_fit() const { return cost < kUnfitHostCost / 2; }

    NodeIndex server = 0;
    double cost = 0;
    const Routes* ways = nullptr;
    const Route* way = nullptr;  // in the tree that is being tried
  };
  using Switches = absl::InlinedVector<NodeIndex, 8>;

  static const Route* way_in(const Routes& routes, std::size_t tree) {
    const auto found = std::ranges::find_if(routes, [&](const Route& route) { return route.trees[tree]; });
    return found == routes.end() ? nullptr : &*found;
  }

  // They are the same for all devices on one switch.
  const Routes& routes_to(const Cable& cable, NodeIndex server) {
    const auto [known, is_new] = routes_.try_emplace(std::pair(cable.port.to, server));
    TreeSet taken;
    for (const Way& way : is_new ? bookable_ways(plant_, cable.device, server, false) : std::vector<Way>()) {
      if (way.first != cable.port.out) continue;
      Route route{links_of(plant_, way), ~taken};
      route.links.erase(route.links.begin());
      for (const ResourceIndex link : route.links) route.trees &= plant_.trees().of(index_of_resource(link));
      taken |= route.trees;
      if (route.trees.any()) known->second.push_back(std::move(route));
    }
    return known->second;
  }

  // The edge nodes that a switch reaches across passive ones, each with the fewest trunks on the way.
  const std::vector<std::pair<NodeIndex, int>>& servers_behind(NodeIndex first) {
    const auto [known, is_new] = servers_.try_emplace(first);
    if (!is_new) return known->second;
    std::vector<bool> is_seen(nodes_.size());
    is_seen[first] = true;
    std::vector<std::pair<NodeIndex, int>> switches{{first, 0}};
    for (std::size_t next = 0; next < switches.size(); ++next) {
      const auto [at, trunks] = switches[next];
      for (const Plant::Port& port : plant_.ports(at)) {
        if (is_seen[port.to] || plant_.trees().of(port.link).none()) continue;
        is_seen[port.to] = true;
        if (plant_.is_passive(port.to)) switches.emplace_back(port.to, trunks + 1);
        if (nodes_[port.to].kind == NodeKind::edge) known->second.emplace_back(port.to, trunks);
      }
    }
    return known->second;
  }

  // Their costs are without those of their ways.
  std::vector<Offer> offers_to(const Cable& cable) {
    std::vector<Offer> offers;
    if (cable.hosts_wanted == 0) {
      for (const NodeIndex host : nodes_[cable.device].hosts) offers.push_back({host, 0, &routes_to(cable, host)});
      return offers;
    }
    std::vector<std::pair<double, Offer>> all;
    std::size_t fit = 0;
    absl::flat_hash_map<std::uint32_t, std::size_t> in_zone;
    for (int furthest = 0; const auto& [server, trunks] : servers_behind(cable.port.to)) {
      if (std::exchange(furthest, trunks) < trunks && fit >= kServersInSight && in_zone.size() >= kZonesInSight) break;
      const double cost = cost_of(demands_[cable.device], server, {});
      all.emplace_back(cost + trunks, Offer{server, cost});
      if (!all.back().second.is_fit()) continue;
      ++fit;
      in_zone.try_emplace(plant_.zone_of(server));
    }
    if (all.empty()) return offers;
    const auto rank_of = [](const auto& one) { return std::pair(one.first, one.second.server); };
    const std::uint32_t home = plant_.zone_of(std::ranges::min(all, {}, rank_of).second.server);
    for (auto& [rank, offer] : all) {
      const auto more = spare_hosts_.find(std::pair(home, offer.server));
      if (more == spare_hosts_.end()) continue;
      rank -= std::exchange(offer.cost, cost_of(demands_[cable.device], offer.server, more->second));
      rank += offer.cost;
    }
    std::ranges::sort(all, {}, rank_of);
    std::size_t far = 0;
    for (auto& [rank, offer] : all) {
      const std::uint32_t zone = plant_.zone_of(offer.server);
      const bool is_far = !offers.empty() && zone != plant_.zone_of(offers.front().server);
      if (offers.size() >= kNearCandidates &&
          (!is_far || far >= kFarCandidates || in_zone[zone] >= kFarCandidatesInAZone))
        continue;
      offer.ways = &routes_to(cable, offer.server);
      if (std::ranges::none_of(*offer.ways, [&](const Route& way) { return (way.trees & cable.allowed).any(); }))
        continue;
      far += is_far ? 1 : 0;
      ++in_zone[zone];
      offers.push_back(offer);
    }
    return offers;
  }

  // The switches that lie on all those ways, but for the device's own.
  [[nodiscard]] Switches common_to(std::span<const Offer> hosts) const {
    Switches common;
    for (const ResourceIndex link : hosts.empty() ? std::span<const ResourceIndex>() : hosts.front().way->links) {
      const auto passes = [&](const Offer& one) { return is_on(*one.way, plant_.to(link)); };
      if (plant_.is_passive(plant_.to(link)) && std::ranges::all_of(hosts, passes)) common.push_back(plant_.to(link));
    }
    return common;
  }

  [[nodiscard]] bool is_on(const Route& way, NodeIndex node) const {
    return std::ranges::any_of(way.links, [&](ResourceIndex link) { return plant_.to(link) == node; });
  }

  [[nodiscard]] double cost_beside(const Switches& common, const Offer& host) const {
    const auto shared = std::ranges::count_if(common, [&](NodeIndex node) { return is_on(*host.way, node); });
    return host.cost + common_switch_cost_ * static_cast<double>(shared);
  }

  // What it costs that the host gets all of the device's traffic when the zone of the first is lost.
  double cost_as_spare(const Cable& cable, const Offer& first, const Offer& spare) {
    const std::uint32_t zone = plant_.zone_of(first.server);
    return zone == plant_.zone_of(spare.server) ? 0 : cost_of(cable, *spare.way, zone);
  }

  double cost_of(const Cable& cable, std::span<const Offer> hosts) {
    if (hosts.empty()) return 0;
    double cost = cable.hosts_wanted == 0 ? 0 : kLossForATree * cost_as_spare(cable, hosts.front(), hosts.back());
    if (hosts.size() > 1) cost += common_switch_cost_ * static_cast<double>(common_to(hosts).size());
    for (std::size_t place = 0; place < hosts.size(); ++place)
      cost += share_of_host(place, hosts.size()) * hosts[place].cost;
    return cost;
  }

  // The first is the cheapest, and the last is to outlast its zone. Each keeps off the switches that all others need.
  std::vector<Offer> best_of(const Cable& cable, std::vector<Offer> offers) {
    std::vector<Offer> best;
    while (best.size() < cable.hosts_wanted && !offers.empty()) {
      const Switches common = common_to(best);
      const auto rank_of = [&](const Offer& one) {
        const double cost = cost_beside(common, one);
        if (best.size() != 1) return std::pair(cost, one.server);
        const bool is_near = plant_.zone_of(one.server) == plant_.zone_of(best.front().server);
        return std::pair(
            cost + (is_near ? kUnfitHostCost / 4 : kLossForASpare * cost_as_spare(cable, best.front(), one)),
            one.server);
      };
      auto next = offers.begin();
      auto least = rank_of(*next);
      for (auto one = next + 1; one != offers.end(); ++one) {
        if (one->cost > least.first) continue;
        if (const auto rank = rank_of(*one); rank < least) std::tie(next, least) = std::tie(one, rank);
      }
      best.insert(best.size() < 2 ? best.end() : best.end() - 1, *next);
      offers.erase(next);
    }
    return best;
  }

  [[nodiscard]] double cost_of(const Demand& demand, NodeIndex server, const HostLoad& more) const {
    const auto is_unfit = [&](const Stage* stage) { return !analysis::may_run(plant_, *stage, server); };
    const std::ptrdiff_t against = demand.kept.empty() ? std::ranges::count_if(demand.stages, is_unfit)
                                                       : std::ranges::count_if(demand.kept, std::not_fn(is_unfit));
    const HostLoad& load = hosts_[server];
    const double card = (load.mbps + more.mbps + demand.work_mbps / 2) / load.card_mbps;
    const double lanes = (load.lanes + more.lanes + demand.lanes / 2) / std::max(nodes_[server].lanes, 1);
    double gain = 0;
    for (const auto& [partner, worth] : demand.partners) {
      if (worth > gain && std::ranges::count(nodes_[partner].hosts, server) > 0) gain = worth;
    }
    return kUnfitHostCost * static_cast<double>(against) + kFullHostCost * (card * card + lanes * lanes) - gain;
  }

  // A sink gets the hosts that can run its tightest loop, but serves other chains too. If those hosts ran out of
  // processor time, all would be refused. So where they are busy, it gets one that the loops leave alone. The last
  // stays, since it outlasts the zone of the first.
  [[nodiscard]] std::vector<Offer> with_relief(const Cable& cable, std::vector<Offer> best,
                                               std::span<const Offer> all) const {
    const Demand& demand = demands_[cable.device];
    const auto is_busy = [&](const Offer& one) {
      return one.is_fit() && hosts_[one.server].mbps > kBusyHost * hosts_[one.server].card_mbps;
    };
    if (demand.sent_mbps > 0 || !demand.kept.empty() || best.size() < 3 || !std::ranges::all_of(best, is_busy))
      return best;
    const Switches common = common_to(std::array{best.front(), best.back()});
    Offer relief =
        std::ranges::min(all, {}, [&](const Offer& one) { return std::pair(one.is_fit(), cost_beside(common, one)); });
    if (relief.is_fit()) return best;
    relief.cost = std::fmod(relief.cost, kUnfitHostCost);
    best[best.size() - 2] = relief;
    return best;
  }

  // A device that no chain uses yet counts a little, so that such devices are spread too.
  [[nodiscard]] PortLoads::Stream stream_of(NodeIndex device, bool is_sent) const {
    const Demand& demand = demands_[device];
    const double mbps = std::max(is_sent ? demand.sent_mbps : demand.received_mbps, 0.1);
    const double frame = std::clamp<double>(demand.largest_bytes.value_or(0), 100, plant_.layout().packets.mtu);
    return {mbps, frame + mbps / 8 * static_cast<double>(send_window_us(plant_, device))};
  }

  // It goes by the device's busier direction.
  double cost_of(const Cable& cable, const Route& way, PortLoads::Loss loss) {
    const Demand& demand = demands_[cable.device];
    const bool is_sent = demand.sent_mbps >= demand.received_mbps;
    const PortLoads::Stream stream = stream_of(cable.device, is_sent).times(0.5);
    double crowding = 0;
    std::size_t place = 0;
    for (ResourceIndex before = cable.port.out; const ResourceIndex link : way.links) {
      const std::size_t passed = is_sent ? ++place : way.links.size() - place++;
      const auto [port, input] = is_sent ? std::pair(link, before) : std::pair(opposite(before), opposite(link));
      const auto [known, is_new] = crowding_.try_emplace({port, input, loss.value_or(UINT32_MAX)});
      if (is_new) known->second = ports_.crowding(port, input, stream.after(passed), loss);
      crowding += known->second;
      before = link;
    }
    return static_cast<double>(way.links.size()) + crowding * (demand.is_small(plant_) ? kCrowdingForSmall : 1);
  }

  // The device's last host, if it alone outlasts the zone of the first.
  [[nodiscard]] std::optional<NodeIndex> spare_of(NodeIndex device) const {
    const std::vector<NodeIndex>& hosts = nodes_[device].hosts;
    const auto far = std::ranges::find_if(
        hosts, [&](NodeIndex host) { return plant_.zone_of(host) != plant_.zone_of(hosts.front()); });
    return hosts.end() - far == 1 ? std::optional(*far) : std::nullopt;
  }

  void book_hosts(NodeIndex device, double sign) {
    const std::vector<NodeIndex>& hosts = nodes_[device].hosts;
    if (const std::optional<NodeIndex> spare = spare_of(device)) {
      HostLoad& more = spare_hosts_[{plant_.zone_of(hosts.front()), *spare}];
      more.mbps += sign * std::max(demands_[device].work_mbps, 1.0);
      more.lanes += sign * demands_[device].lanes;
    }
    for (std::size_t place = 0; place < hosts.size(); ++place) {
      const double share = sign * share_of_host(place, hosts.size());
      hosts_[hosts[place]].mbps += share * std::max(demands_[device].work_mbps, 1.0);
      hosts_[hosts[place]].lanes += share * demands_[device].lanes;
    }
  }

  void book_ways(const Cable& cable, TreeIndex tree, double sign, PortLoads& loads, PortLoads::Loss loss) {
    const std::vector<NodeIndex>& hosts = nodes_[cable.device].hosts;
    for (std::size_t place = 0; place < hosts.size(); ++place) {
      const Route* way = way_in(routes_to(cable, hosts[place]), tree);
      if (way == nullptr) continue;
      std::vector<ResourceIndex> links{cable.port.out};
      links.insert(links.end(), way->links.begin(), way->links.end());
      double share = sign * share_of_host(place, hosts.size());
      if (loss) share = (place + 1 == hosts.size() ? sign * kShareAfterALoss : 0) - share;
      loads.add(links, stream_of(cable.device, true).times(share), loss);
      std::ranges::reverse(links);
      std::ranges::transform(links, links.begin(), opposite);
      loads.add(links, stream_of(cable.device, false).times(share), loss);
    }
  }

  const Plant plant_;
  const std::vector<Demand>& demands_;
  double common_switch_cost_;
  std::vector<Node>& nodes_;
  PortLoads ports_;
  // What a server gets on top of its usual load while a zone is lost.
  absl::flat_hash_map<std::pair<std::uint32_t, NodeIndex>, HostLoad> spare_hosts_;
  std::vector<HostLoad> hosts_;                                                     // by node
  absl::node_hash_map<std::pair<NodeIndex, NodeIndex>, Routes> routes_;             // by switch and server
  absl::flat_hash_map<NodeIndex, std::vector<std::pair<NodeIndex, int>>> servers_;  // by switch
  // By port, input and lost zone, for the cable that is being placed.
  absl::flat_hash_map<std::tuple<ResourceIndex, ResourceIndex, std::uint32_t>, double> crowding_;
  std::uint64_t choices_ = 0;
};

// Those of the devices that have hosts or are to get some. The largest go first, since the small ones can even out what
// those leave.
std::vector<Cable> cables_of(const Plant& plant, const std::vector<Demand>& demands, std::size_t hosts) {
  std::vector<Cable> cables;
  for (NodeIndex device = 0; device < plant.nodes().size(); ++device) {
    const Node& node = plant.nodes()[device];
    const bool gets_hosts = hosts > 0 && node.kind == NodeKind::device && node.hosts.empty() && !node.carry_mbps;
    // A state is kept by its sink's host, so that sink can have no second one.
    std::size_t wanted = !gets_hosts ? 0 : demands[device].kept.empty() ? hosts : 1;
    for (const Plant::Port& port : plant.ports(device)) {
      if ((!gets_hosts && node.hosts.empty()) || !plant.is_passive(port.to)) continue;
      const TreeSet allowed = plant.links()[port.link].trees ? plant.trees().of(port.link) : ~TreeSet();
      if (allowed.any()) cables.push_back({device, port, allowed, std::exchange(wanted, 0)});
    }
  }
  std::ranges::stable_sort(cables, {}, [&](const Cable& cable) {
    return std::pair(-demands[cable.device].work_mbps, std::string_view(plant.nodes()[cable.device].id));
  });
  return cables;
}

// For the cables that state no tree. Each may then have the plant's own, or the one that was added for it.
void add_trees(const Plant& plant, std::span<Cable> cables, bool is_wanted, Assignment& result) {
  std::vector<NodeIndex> devices;
  for (const Cable& cable : cables) {
    const bool has_a_spare = std::max(cable.hosts_wanted, plant.nodes()[cable.device].hosts.size()) > 1;
    if (has_a_spare && !plant.links()[cable.port.link].trees) devices.push_back(cable.device);
  }
  const std::vector<Fork> forks = forks_without_tree(plant, devices);
  FurtherTrees further = with_trees_for(plant, is_wanted ? forks : std::span<const Fork>());
  result.layout = std::move(further.layout);
  for (const Fork& fork : forks) result.forks_without_tree += further.of_switch.contains(fork.switches.front()) ? 0 : 1;
  for (Cable& cable : cables) {
    if (plant.links()[cable.port.link].trees) continue;
    cable.allowed >>= kMaxTrees - plant.trees().count();
    if (const auto own = further.of_switch.find(cable.port.to); own != further.of_switch.end()) {
      cable.allowed.set(own->second);
      result.added_trees = std::max<std::size_t>(result.added_trees, own->second + 1 - plant.trees().count());
    }
  }
}

void give_hosts_and_trees(const Plant& plant, const std::vector<Demand>& demands, Wishes wishes, Assignment& result) {
  const std::size_t hosts = wishes.hosts;
  std::vector<Cable> cables = cables_of(plant, demands, hosts);
  add_trees(plant, cables, wishes.more_trees, result);
  Placement placement(cables, demands, wishes.more_trees, result.layout);
  for (int pass = 0; pass < kPasses; ++pass) {
    for (std::span rest = cables; !rest.empty();) {
      // A device's cables are placed together, since new hosts change the ways of them all.
      const std::span own(rest.begin(),
                          std::ranges::find_if(rest, [&](const Cable& one) { return one.device != rest[0].device; }));
      rest = rest.subspan(own.size());
      // Small messages hardly move the others, so the passes between gain nothing by them.
      if (pass > 0 && pass + 1 < kPasses && demands[own[0].device].is_small(plant)) continue;
      for (const Cable& cable : own.first(pass == 0 ? 0 : own.size())) placement.book(cable, -1);
      for (Cable& cable : own) {
        placement.choose(cable);
        placement.book(cable, 1);
      }
    }
  }
  for (const Cable& cable : cables) {
    const std::size_t found = result.layout.nodes[cable.device].hosts.size();
    if (cable.hosts_wanted > 0 && found < hosts) result.short_of_hosts.push_back(cable.device);
    if (found == 0) continue;
    result.given_hosts += cable.hosts_wanted > 0 ? 1 : 0;
    std::optional<TreeList>& trees = result.layout.links[cable.port.link].trees;
    result.given_trees += trees ? 0 : 1;
    if (!trees && cable.tree > 0 && plant.links()[cable.port.link].address) ++result.moved_with_address;
    if (!trees) trees = TreeList{{cable.tree}};
  }
  std::ranges::sort(result.short_of_hosts);
  result.fullest_trunk_before = placement.fullest_trunk(cables, false);
  result.fullest_trunk_after = placement.fullest_trunk(cables, true);
}

// A device that no chain uses may be a camera, whose pictures must not get ahead of the control loops.
void give_classes(const Plant& plant, const std::vector<Demand>& demands, Assignment& result) {
  for (NodeIndex device = 0; device < demands.size(); ++device) {
    Node& node = result.layout.nodes[device];
    if (node.hosts.empty() || node.queue_class) continue;
    node.queue_class = demands[device].is_small(plant) ? QueueClass::small : QueueClass::large;
    result.given_small += node.queue_class == QueueClass::small ? 1 : 0;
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

Assignment assign(const Plant& plant, std::span<const SpecPtr> chains, Wishes wishes) {
  Assignment result{.layout = plant.layout()};
  if (!plant.has_segments()) return result;
  const std::vector<Demand> demands = demands_of(plant, chains);
  give_hosts_and_trees(plant, demands, wishes, result);
  if (plant.layout().packets.has_small_class()) give_classes(plant, demands, result);
  return result;
}

}  // namespace hollowmere::commissioning
