#include "model/probes.h"

#include <absl/container/flat_hash_set.h>
#include <algorithm>
#include <bit>
#include <boost/pending/disjoint_sets.hpp>
#include <functional>
#include <mutex>
#include <queue>

#include "base/codec.h"
#include "base/sorted.h"
#include "model/keep_alives.h"
#include "model/timers.h"

namespace hollowmere {
namespace {

using Path = std::vector<ResourceIndex>;
using PartTest = absl::FunctionRef<bool(PartIndex)>;

// The leader keeps every link of every probe, so those count for more than a look.
constexpr std::int64_t kStepsForALinkOfAProbe = 10;

// How many probes fit in the share of the link's speed that is never booked.
std::uint32_t room_for_probes(const Link& link) {
  const double bytes_in_a_tick = link.mbps * static_cast<double>(micros(timers::kTick)) / 8;
  return static_cast<std::uint32_t>(bytes_in_a_tick * (100 - kMostBookedPercent) / 100 / kKeepAliveBytesInATick);
}

class ProbeChoice {
 public:
  // Past `most_steps` it finds no more ways, and its choice is of no use.
  explicit ProbeChoice(const Plant& plant, std::int64_t most_steps = INT64_MAX)
      : plant_(plant),
        most_steps_(most_steps),
        strands_(plant.part_bound()),
        loads_(plant.links().size()),
        companions_(plant.part_bound()) {
    find_useful_trees();
    join_strands();
    find_borders();
    for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
      if (plant.is_passive(node)) add_circle(node);
    }
    for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
      if (!plant.is_passive(node) && plant.nodes()[node].kind != NodeKind::device) add_distant_witness(node);
    }
    for (LinkIndex link = 0; link < plant.links().size(); ++link) {
      if (trees_[link].any()) set_apart(link);
    }
  }

  [[nodiscard]] const absl::flat_hash_set<Way>& chosen() const { return chosen_; }
  [[nodiscard]] std::int64_t steps() const { return steps_; }

 private:
  // From some link to an agent.
  struct Reach {
    Path path;
    TreeSet trees;  // that have all of it
  };

  // Takes from each tree the branches that lead to no agent, so that no search goes into one.
  void find_useful_trees() {
    std::vector<NodeIndex> pending;
    for (LinkIndex index = 0; index < plant_.links().size(); ++index) {
      const Link& link = plant_.links()[index];
      const bool is_useful =
          plant_.is_paced(link_resource(index, false)) && !plant_.is_hosted(link.a) && !plant_.is_hosted(link.b);
      trees_.push_back(is_useful ? plant_.trees().of(index) : TreeSet());
    }
    for (NodeIndex node = 0; node < plant_.nodes().size(); ++node) pending.push_back(node);
    for (std::size_t next = 0; next < pending.size(); ++next) {
      const NodeIndex node = pending[next];
      if (!plant_.is_passive(node)) continue;
      TreeSet once;
      TreeSet twice;
      for (const Plant::Port& port : plant_.ports(node)) {
        twice |= once & trees_[port.link];
        once |= trees_[port.link];
      }
      for (const Plant::Port& port : plant_.ports(node)) {
        if ((trees_[port.link] & ~twice).none()) continue;
        trees_[port.link] &= twice;
        pending.push_back(port.to);
      }
    }
  }

  // A strand is a row of links and switches from which no way branches off. No probe can tell its parts apart, so they
  // count as one.
  void join_strands() {
    const auto is_useful = [this](const Plant::Port& port) { return trees_[port.link].any(); };
    for (NodeIndex node = 0; node < plant_.nodes().size(); ++node) {
      if (std::ranges::count_if(plant_.ports(node), is_useful) != (plant_.is_passive(node) ? 2 : 1)) continue;
      for (const Plant::Port& port : plant_.ports(node)) {
        if (is_useful(port)) strands_.union_set(std::size_t{node_part(node)}, std::size_t{link_part(port.link)});
      }
    }
  }

  std::size_t strand_of(PartIndex part) { return strands_.find_set(std::size_t{part}); }

  // The agents on one switch, or in one zone, can be lost together, and their switches with them or not. So each such
  // group counts as one more strand, numbered after the real ones.
  [[nodiscard]] std::size_t agents_on(NodeIndex passive_switch) const { return plant_.part_bound() + passive_switch; }
  [[nodiscard]] std::size_t agents_in(std::uint32_t zone) const { return 2 * plant_.part_bound() + zone; }

  bool belongs_to(PartIndex part, std::size_t strand) {
    if (strand < agents_on(0)) return strand_of(part) == strand;
    if (strand < agents_in(0)) return is_cable_of(strand - agents_on(0), part);
    return !is_link_part(part) && !plant_.is_passive(index_of_part(part)) &&
           agents_in(plant_.zone_of(index_of_part(part))) == strand;
  }

  // A probe that avoids a whole zone's agents is long, so only the trunks at the borders of zones get one.
  void find_borders() {
    for (LinkIndex index = 0; index < plant_.links().size(); ++index) {
      const Link& link = plant_.links()[index];
      if (plant_.is_passive(link.a) && plant_.is_passive(link.b) && plant_.zone_of(link.a) != plant_.zone_of(link.b))
        borders_.insert(strand_of(link_part(index)));
    }
  }

  void add(const Path& path) {
    const std::optional<Way> way = way_of(plant_, path);
    if (!way || !chosen_.insert(undirected(*way)).second) return;
    std::vector<std::size_t> strands{strand_of(node_part(plant_.from(path.front())))};
    for (const ResourceIndex link : path) {
      ++loads_[index_of_resource(link)];
      strands.insert(strands.end(), {strand_of(part_of(link)), strand_of(node_part(plant_.to(link)))});
    }
    for (const ResourceIndex cable : {opposite(path.front()), path.back()})
      strands.insert(strands.end(), {agents_on(plant_.from(cable)), agents_in(plant_.zone_of(plant_.to(cable)))});
    sort_and_drop_repeats(strands);
    for (const ResourceIndex link : path) {
      std::optional<std::vector<std::size_t>>& companions = companions_[strand_of(part_of(link))];
      if (!companions) companions = strands;
      steps_ += kStepsForALinkOfAProbe + std::ssize(*companions);
      std::erase_if(*companions, [&](std::size_t other) { return !std::ranges::binary_search(strands, other); });
    }
  }

  void add_circle(NodeIndex passive_switch) {
    std::vector<Plant::Port> cables;
    std::ranges::copy_if(plant_.ports(passive_switch), std::back_inserter(cables), [this](const Plant::Port& port) {
      return !plant_.is_passive(port.to) && trees_[port.link].any();
    });
    for (std::size_t index = 0; index < cables.size(); ++index)
      add({cables[index].in, cables[(index + 1) % cables.size()].out});
  }

  // A device needs none, since the chains that it has lead away from it. A server's may all be for hosted devices.
  void add_distant_witness(NodeIndex node) {
    const auto ports = plant_.ports(node);
    const auto cable = std::ranges::find_if(ports, [this](const Plant::Port& port) { return trees_[port.link].any(); });
    if (cable == ports.end()) return;
    const auto search = [&](PartTest is_near) {
      return nearest_agent(cable->out, ~TreeSet(), [&](PartIndex part) {
        const std::uint32_t index = index_of_part(part);
        return is_near(part) || (is_link_part(part) && 2 * loads_[index] >= room_for_probes(plant_.links()[index]));
      });
    };
    const std::pair place(cable->to, plant_.zone_of(node));
    std::optional<Reach> witness;
    if (!without_other_zones_.contains(place))
      witness = search([&](PartIndex part) { return belongs_to(part, agents_in(place.second)); });
    if (!witness) {
      without_other_zones_.insert(place);
      witness = search([&](PartIndex part) { return part != link_part(cable->link) && is_cable_of(cable->to, part); });
    }
    if (witness) add(witness->path);
  }

  [[nodiscard]] bool is_cable_of(NodeIndex passive_switch, PartIndex part) const {
    if (!is_link_part(part)) return false;
    const Link& link = plant_.links()[index_of_part(part)];
    return (link.a == passive_switch && !plant_.is_passive(link.b)) ||
           (link.b == passive_switch && !plant_.is_passive(link.a));
  }

  // Adds probes over the link until they have no part in common that a way over it can avoid.
  void set_apart(LinkIndex link) {
    const std::size_t own = strand_of(link_part(link));
    if (!companions_[own]) add_way_over(link, [](PartIndex /*any*/) { return false; });
    while (companions_[own] && !companions_[own]->empty() && steps_ <= most_steps_) {
      const std::size_t other = companions_[own]->back();
      companions_[own]->pop_back();
      if (other >= agents_in(0) && !borders_.contains(own)) continue;
      const Link& ends = plant_.links()[link];
      if (other != own && other != strand_of(node_part(ends.a)) && other != strand_of(node_part(ends.b)))
        add_way_over(link, [&](PartIndex part) { return belongs_to(part, other); });
    }
  }

  void add_way_over(LinkIndex link, PartTest is_barred) {
    const auto beyond = [&](bool from_b, const TreeSet& trees, const std::optional<Reach>& other_half) {
      return nearest_agent(link_resource(link, from_b), trees, [&](PartIndex part) {
        return is_barred(part) || (other_half && part == node_part(plant_.to(other_half->path.back())));
      });
    };
    // An agent with two cables may be the nearest on one side and the only one on the other, so each side goes first.
    for (const bool from_b : {false, true}) {
      TreeSet untried = trees_[link];
      while (const std::optional<Reach> first = beyond(from_b, untried, std::nullopt)) {
        untried &= ~first->trees;
        const std::optional<Reach> second = beyond(!from_b, first->trees, first);
        if (!second) continue;
        Path path;
        std::transform(first->path.rbegin(), first->path.rend(), std::back_inserter(path), opposite);
        path.insert(path.end(), second->path.begin() + 1, second->path.end());
        return add(path);
      }
    }
  }

  // A link counts as one hop more each time that its probes double. So they spread out, and yet stay short.
  [[nodiscard]] std::uint64_t cost_of(ResourceIndex link) const {
    constexpr std::uint64_t kHop = 1'024;
    const std::uint32_t load = loads_[index_of_resource(link)];
    return kHop * (1 + std::bit_width(load)) + load;
  }

  // Searches all those trees at once. A path that never turns back has no loop, as long as one tree has all of it.
  [[nodiscard]] std::optional<Reach> nearest_agent(ResourceIndex start, const TreeSet& trees, PartTest is_barred) {
    struct Step {
      ResourceIndex link;
      std::size_t previous = 0;
      TreeSet trees;
    };
    using Entry = std::pair<std::uint64_t, std::size_t>;  // the cost so far, and the step
    std::vector<Step> steps;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> open;
    const auto extend = [&](const Entry& from, ResourceIndex link, const TreeSet& so_far) {
      ++steps_;
      const TreeSet common = so_far & trees_[index_of_resource(link)];
      if (common.none() || is_barred(part_of(link)) || is_barred(node_part(plant_.to(link)))) return;
      open.emplace(from.first + cost_of(link), steps.size());
      steps.push_back({link, from.second, common});
    };
    for (extend({}, start, trees); !open.empty() && steps_ <= most_steps_;) {
      const Entry entry = open.top();
      open.pop();
      const Step step = steps[entry.second];
      if (!plant_.is_passive(plant_.to(step.link))) {
        Path path{step.link};
        for (std::size_t at = entry.second; at != 0; at = steps[at].previous)
          path.push_back(steps[steps[at].previous].link);
        std::ranges::reverse(path);
        return Reach{std::move(path), step.trees};
      }
      for (const Plant::Port& port : plant_.ports(plant_.to(step.link))) {
        if (port.in != step.link) extend(entry, port.out, step.trees);
      }
    }
    return std::nullopt;
  }

  const Plant& plant_;
  std::int64_t most_steps_;
  std::int64_t steps_ = 0;
  std::vector<TreeSet> trees_;                   // by link: those in which it has an agent on each side
  boost::disjoint_sets_with_storage<> strands_;  // of parts
  std::vector<std::uint32_t> loads_;             // by link: the probes that pass it
  // By strand, once it has a probe: the strands that all its probes pass, and that no search has tried to avoid.
  std::vector<std::optional<std::vector<std::size_t>>> companions_;
  absl::flat_hash_set<std::pair<NodeIndex, std::uint32_t>> without_other_zones_;  // a switch and its agents' zone
  absl::flat_hash_set<std::size_t> borders_;                                      // strands
  absl::flat_hash_set<Way> chosen_;
};

// What the choice reads of a node or a link. Nothing if no probe can reach it.
std::optional<std::tuple<NodeKind, bool, std::string_view>> traits_of_node(const Plant& plant, NodeIndex index) {
  if (!plant.has_part(node_part(index)) || plant.is_hosted(index)) return std::nullopt;
  return {{plant.nodes()[index].kind, plant.is_passive(index), plant.nodes()[index].zone}};
}

std::optional<std::tuple<NodeIndex, NodeIndex, double, TreeSet>> traits_of_link(const Plant& plant, LinkIndex index) {
  if (!plant.has_part(link_part(index))) return std::nullopt;
  const Link& link = plant.links()[index];
  if (plant.is_hosted(link.a) || plant.is_hosted(link.b)) return std::nullopt;
  return {{link.a, link.b, link.mbps, plant.trees().of(index)}};
}

}  // namespace

Probes::Probes(const Plant& plant, std::vector<Way> chosen)
    : all_(std::move(chosen)),
      by_node_(plant.nodes().size()),
      is_passed_(plant.part_bound()),
      stretches_by_node_(plant.nodes().size()),
      devices_by_host_(plant.nodes().size()) {
  for (NodeIndex device = 0; device < plant.nodes().size(); ++device) {
    if (!plant.has_part(node_part(device))) continue;
    for (const NodeIndex host : plant.nodes()[device].hosts) {
      devices_by_host_[host].push_back(device);
      for (const Way& way : ways_between(plant, device, host)) {
        stretches_.push_back(undirected(way));
        for (const NodeIndex end : {device, host}) stretches_by_node_[end].push_back(stretches_.back());
      }
    }
  }
  std::ranges::sort(stretches_);
  for (const Way& way : all_) {
    const std::vector<ResourceIndex> links = links_of(plant, way);
    if (links.empty()) throw DecodeError("a probe is no way of its plant");
    for (const NodeIndex end : {plant.from(way.first), plant.to(way.last)}) by_node_[end].push_back(way);
    for (const PartIndex part : parts_between_ends(plant, links)) is_passed_[part] = true;
  }
}

const Probes& probes_of(const Plant& plant) {
  static const Probes kNone;
  if (!plant.has_segments()) return kNone;
  const Trees& trees = plant.trees();
  std::call_once(trees.has_probes_, [&] {
    const ProbeChoice choice(plant);
    std::vector<Way> chosen(choice.chosen().begin(), choice.chosen().end());
    std::ranges::sort(chosen);
    trees.probes_ = std::make_shared<const Probes>(plant, std::move(chosen));
  });
  return *trees.probes_;
}

PlantPtr stored_plant(Layout layout, std::optional<std::vector<Way>> probes) {
  for (const Link& link : layout.links) {
    if (std::max(link.a, link.b) >= layout.nodes.size()) throw DecodeError("a link leads to no node");
  }
  for (const Node& node : layout.nodes) {
    if (!node.hosts.empty() && std::ranges::max(node.hosts) >= layout.nodes.size())
      throw DecodeError("a device's host is no node");
  }
  auto plant = std::make_shared<const Plant>(std::move(layout));
  if (!probes || !plant->has_segments()) return plant;
  auto known = std::make_shared<const Probes>(*plant, std::move(*probes));
  std::call_once(plant->trees().has_probes_, [&] { plant->trees().probes_ = std::move(known); });
  return plant;
}

bool need_the_same_probes(const Plant& one, const Plant& other) {
  if (!one.has_segments() || !other.has_segments()) return one.has_segments() == other.has_segments();
  for (std::uint32_t index = 0; node_part(index) < std::max(one.part_bound(), other.part_bound()); ++index) {
    if (traits_of_node(one, index) != traits_of_node(other, index) ||
        traits_of_link(one, index) != traits_of_link(other, index))
      return false;
  }
  return true;
}

std::int64_t steps_to_choose_probes(const Plant& plant, std::int64_t most) {
  return plant.has_segments() ? ProbeChoice(plant, most).steps() : 0;
}

bool has_witness(const Plant& plant, PartIndex part) {
  const std::uint32_t index = index_of_part(part);
  const bool needs_probe = is_link_part(part) ? plant.is_paced(link_resource(index, false))
                                              : plant.is_passive(index) || plant.is_hosted(index);
  return !needs_probe || probes_of(plant).pass(part);
}

std::vector<PartIndex> parts_between_ends(const Plant& plant, std::span<const ResourceIndex> links) {
  std::vector<PartIndex> parts;
  for (const ResourceIndex link : links) {
    if (!parts.empty()) parts.push_back(node_part(plant.from(link)));
    parts.push_back(part_of(link));
  }
  return parts;
}

}  // namespace hollowmere
