#include "model/ways.h"

#include <algorithm>

#include "base/containment.h"

namespace hollowmere {
namespace {

// The links from one passive switch to nodes that send, as far as they are in the same trees.
struct Outlets {
  TreeSet trees;
  std::vector<ResourceIndex> links;
};

std::vector<std::vector<Outlets>> outlets_by_switch(const Plant& plant) {
  std::vector<std::vector<Outlets>> all(plant.nodes().size());
  for (NodeIndex node = 0; node < all.size(); ++node) {
    for (const Plant::Port& port : plant.ports(node)) {
      if (!plant.is_passive(node) || plant.is_passive(port.to)) continue;
      const TreeSet& trees = plant.trees().of(port.link);
      const auto alike = std::ranges::find(all[node], trees, &Outlets::trees);
      (alike == all[node].end() ? all[node].emplace_back(Outlets{trees, {}}) : *alike).links.push_back(port.out);
    }
  }
  return all;
}

// Fills in the trunks of all the ways of one tree that end at a switch's outlets, and says whether there is any way.
bool find_trunks(const Plant& plant, const std::vector<std::vector<Outlets>>& outlets, const Outlets& ends,
                 TreeIndex tree, std::vector<ResourceIndex>& trunks) {
  struct Step {
    ResourceIndex onward;  // from its switch towards the outlets
    std::size_t next = 0;  // the step at the other end of that link
    TreeSet trees;         // that have all links from here on
    bool is_passed = false;
  };
  std::vector<Step> steps{{ends.links.front(), 0, ends.trees}};
  for (std::size_t index = 0; index < steps.size(); ++index) {
    const Step step = steps[index];
    const NodeIndex node = plant.from(step.onward);
    steps[index].is_passed = std::ranges::any_of(outlets[node], [&](const Outlets& senders) {
      return senders.trees[tree] && lowest_of(senders.trees & step.trees) == tree;
    });
    for (const Plant::Port& port : plant.ports(node)) {
      if (plant.is_passive(port.to) && port.out != step.onward && plant.trees().of(port.link)[tree])
        steps.push_back({port.in, index, step.trees & plant.trees().of(port.link)});
    }
  }
  trunks.clear();
  for (; steps.size() > 1; steps.pop_back()) {
    if (!steps.back().is_passed) continue;
    trunks.push_back(steps.back().onward);
    steps[steps.back().next].is_passed = true;
  }
  return steps.front().is_passed;
}

}  // namespace

std::optional<Way> way_of(const Plant& plant, std::span<const ResourceIndex> links) {
  const auto is_there = [&](ResourceIndex link) { return plant.has_part(part_of(link)); };
  if (links.empty() || !std::ranges::all_of(links, is_there) || !plant.is_paced(links.front())) return std::nullopt;
  const NodeIndex sender = plant.from(links.front());
  const NodeIndex receiver = plant.to(links.back());
  if (sender == receiver || plant.is_passive(sender) || plant.is_passive(receiver)) return std::nullopt;
  // A switch sends no frame back out of the port by which it came.
  const auto breaks_off = [&](ResourceIndex link, ResourceIndex next) {
    return !plant.is_passive(plant.to(link)) || plant.to(link) != plant.from(next) || next == opposite(link);
  };
  if (std::ranges::adjacent_find(links, breaks_off) != links.end()) return std::nullopt;
  TreeSet trees = ~TreeSet();
  for (const ResourceIndex link : links) trees &= plant.trees().of(index_of_resource(link));
  return trees.none() ? std::nullopt : std::optional(Way{links.front(), links.back(), lowest_of(trees)});
}

std::optional<Way> way_of(const Plant& plant, const Segment& segment) {
  absl::InlinedVector<ResourceIndex, 16> links;
  for (const Hop& hop : segment.hops) links.push_back(hop.resource);
  return way_of(plant, links);
}

bool keeps_to_ways(const Plant& plant, const Grant& grant) {
  return std::ranges::all_of(segments_of(grant.hops),
                             [&](const Segment& one) { return way_of(plant, one).has_value(); });
}

std::vector<ResourceIndex> links_of(const Plant& plant, const Way& way) {
  for (const ResourceIndex end : {way.first, way.last}) {
    if (!plant.has_part(part_of(end)) || !plant.is_paced(end) || !plant.trees().of(index_of_resource(end))[way.tree])
      return {};
  }
  std::vector<ResourceIndex> links{way.first};
  const NodeIndex near = plant.to(way.first);
  const NodeIndex far = plant.from(way.last);
  if (plant.is_passive(near) && plant.is_passive(far) && plant.trees().joins(way.tree, near, far)) {
    plant.trees().append_path(way.tree, near, far, links);
    links.push_back(way.last);
  }
  if (links.back() != way.last || !way_of(plant, links)) links.clear();
  return links;
}

std::vector<Way> ways_between(const Plant& plant, NodeIndex sender, NodeIndex receiver) {
  if (!plant.has_segments()) return {};
  std::vector<std::pair<std::size_t, Way>> found;
  for (const Plant::Port& near : plant.ports(sender)) {
    safe_point();
    for (std::size_t tree = 0; tree < plant.trees().count(); ++tree) {
      if (!plant.trees().of(near.link)[tree]) continue;
      for (const Plant::Port& far : plant.ports(receiver)) {
        const Way way{near.out, far.in, static_cast<TreeIndex>(tree)};
        const std::vector<ResourceIndex> links = links_of(plant, way);
        if (way_of(plant, links) == way) found.emplace_back(links.size(), way);
      }
    }
  }
  std::ranges::sort(found);
  std::vector<Way> ways(found.size());
  std::ranges::transform(found, ways.begin(), [](const auto& entry) { return entry.second; });
  return ways;
}

std::optional<std::uint32_t> address_on(const Plant& plant, LinkIndex link, TreeIndex tree) {
  const Link& cable = plant.links()[link];
  if (!cable.address) return std::nullopt;
  if (plant.is_hosted(cable.a) || plant.is_hosted(cable.b)) return cable.address->ip;
  return cable.address->ip + (std::uint32_t{tree} << (32 - cable.address->prefix_bits));
}

void for_each_destination(const Plant& plant, absl::FunctionRef<void(const Destination&)> visit) {
  const std::vector<std::vector<Outlets>> outlets = outlets_by_switch(plant);
  std::vector<ResourceIndex> trunks;
  for (const std::vector<Outlets>& of_switch : outlets) {
    for (const Outlets& ends : of_switch) {
      for (std::size_t tree = 0; tree < plant.trees().count(); ++tree) {
        if (ends.trees[tree] && find_trunks(plant, outlets, ends, tree, trunks))
          visit({static_cast<TreeIndex>(tree), ends.links, trunks});
      }
    }
  }
}

}  // namespace hollowmere
