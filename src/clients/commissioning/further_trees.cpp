#include "commissioning/further_trees.h"

#include <absl/container/flat_hash_set.h>
#include <fmt/core.h>
#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "model/mesh.h"
#include "model/tree_choice.h"
#include "model/trees.h"

namespace hollowmere::commissioning {
namespace {

// Unless the plant states `max_trees`. The rest is left for trunks that are added later.
constexpr std::size_t kMostTrees = kMaxTrees * 3 / 4;

bool is_open_trunk(const Plant& plant, const Plant::Port& port) {
  return plant.is_passive(port.to) && plant.trees().of(port.link).any();
}

bool is_server(const Plant& plant, NodeIndex node) { return plant.nodes()[node].kind == NodeKind::edge; }

bool has_server(const Plant& plant, NodeIndex node) {
  return std::ranges::any_of(plant.ports(node), [&](const Plant::Port& port) { return is_server(plant, port.to); });
}

// The switch itself, or the first one on its only way to the edge nodes that has a choice.
std::vector<NodeIndex> first_choices(const Plant& plant) {
  std::vector<NodeIndex> next(plant.nodes().size());
  std::vector<NodeIndex> pending;
  for (NodeIndex node = 0; node < next.size(); ++node) {
    next[node] = node;
    if (plant.is_passive(node)) pending.push_back(node);
  }
  while (!pending.empty()) {
    const NodeIndex node = pending.back();
    pending.pop_back();
    absl::flat_hash_set<NodeIndex> onward;
    for (const Plant::Port& port : plant.ports(node)) {
      if (is_open_trunk(plant, port) && next[port.to] == port.to) onward.insert(port.to);
    }
    if (next[node] == node && onward.size() == 1 && !has_server(plant, node))
      pending.push_back(next[node] = *onward.begin());
  }
  for (NodeIndex& first : next) {
    while (next[first] != first) first = next[first];
  }
  return next;
}

bool leads_to_a_server(const Plant& plant, ResourceIndex first, std::size_t tree) {
  std::vector<ResourceIndex> links{first};
  for (std::size_t next = 0; next < links.size(); ++next) {
    for (const Plant::Port& port : plant.ports(plant.to(links[next]))) {
      if (port.in == links[next] || !plant.trees().of(port.link)[tree]) continue;
      if (is_server(plant, port.to)) return true;
      if (plant.is_passive(port.to)) links.push_back(port.out);
    }
  }
  return false;
}

bool has_tree_with_two_ways(const Plant& plant, NodeIndex fork) {
  for (std::size_t tree = 0; tree < plant.trees().count(); ++tree) {
    const auto is_in = [&](const Plant::Port& port) {
      return is_open_trunk(plant, port) && plant.trees().of(port.link)[tree];
    };
    const auto leads_on = [&](const Plant::Port& port) {
      return is_in(port) && leads_to_a_server(plant, port.out, tree);
    };
    if (std::ranges::count_if(plant.ports(fork), is_in) > 1 && std::ranges::count_if(plant.ports(fork), leads_on) > 1)
      return true;
  }
  return false;
}

// The two sides of a fork take turns. Each takes the nearest edge node that is left, with the switches on its way.
class Sides {
 public:
  // Forks with other numbers break ties in other ways, so that together they use all trunks.
  Sides(const Plant& plant, NodeIndex fork, std::size_t number) : plant_(plant), fork_(fork), number_(number) {}

  // Empty unless both find one.
  std::vector<ResourceIndex> grow() {
    if (!take_a_server(0) || !take_a_server(1)) return {};
    for (bool has_grown = true; has_grown;) {
      has_grown = take_a_server(0);
      has_grown |= take_a_server(1);
    }
    return std::move(ways_);
  }

 private:
  struct Step {
    ResourceIndex link = 0;  // to its switch
    std::size_t depth = 0;
  };
  using Steps = absl::flat_hash_map<NodeIndex, Step>;

  bool take_a_server(std::size_t side) {
    Steps steps{{fork_, {}}};
    std::vector<NodeIndex> reached{fork_};
    for (std::size_t next = 0; next < reached.size(); ++next) {
      const std::size_t depth = steps.at(reached[next]).depth;
      for (const Plant::Port& port : plant_.ports(reached[next])) {
        if (is_server(plant_, port.to) && is_left(port.to)) {
          depths_.at(side) = depth;
          // A host with two cables is reached over either, so both must be on this side.
          for (const Plant::Port& cable : plant_.ports(port.to)) take_way(side, steps, cable.to);
          return true;
        }
      }
      if (depths_.at(side) == depth) continue;
      // The trunks that it has come first, so that it needs few switches.
      for (const bool is_own : {true, false}) {
        const auto known = std::ssize(reached);
        for (const Plant::Port& port : plant_.ports(reached[next])) {
          const auto taken = taken_.find(port.to);
          const bool may_pass = taken == taken_.end() ? !is_own && (next > 0 || !depths_.at(side))
                                                      : is_own && taken->second == std::pair(side, port.out);
          if (is_open_trunk(plant_, port) && may_pass && steps.try_emplace(port.to, Step{port.out, depth + 1}).second)
            reached.push_back(port.to);
        }
        if ((number_ >> std::min<std::size_t>(depth, 31)) % 2 == 1)
          std::reverse(reached.begin() + known, reached.end());
      }
    }
    return false;
  }

  [[nodiscard]] bool is_left(NodeIndex server) const {
    return std::ranges::none_of(plant_.ports(server),
                                [&](const Plant::Port& port) { return taken_.contains(port.to); });
  }

  void take_way(std::size_t side, const Steps& steps, NodeIndex at) {
    for (; steps.contains(at) && at != fork_ && !taken_.contains(at); at = plant_.from(ways_.back())) {
      ways_.push_back(steps.at(at).link);
      taken_[at] = {side, ways_.back()};
    }
  }

  const Plant& plant_;
  NodeIndex fork_;
  std::size_t number_;
  std::array<std::optional<std::size_t>, 2> depths_;  // of each side's edge nodes
  absl::flat_hash_map<NodeIndex, std::pair<std::size_t, ResourceIndex>>
      taken_;  // the side, and the link that leads there
  std::vector<ResourceIndex> ways_;
};

struct NewTree {
  std::vector<ResourceIndex> ways;
  absl::flat_hash_set<NodeIndex> passed;  // by those
  absl::flat_hash_set<NodeIndex> of_devices;
};

// The trunks of an older tree join the forks' ways to all other edge nodes. Branches that lead to none of those, and to
// none of the forks' devices, are left out: each would be one more way for the planner to try.
void add_tree(const Plant& plant, const NewTree& tree, TreeIndex number, Layout& layout) {
  Pieces pieces(layout.nodes.size());
  std::vector<std::vector<LinkIndex>> trunks_at(layout.nodes.size());
  const auto add = [&](LinkIndex index) {
    const Link& link = layout.links[index];
    if (!pieces.join(link.a, link.b)) return;
    for (const NodeIndex end : {link.a, link.b}) trunks_at[end].push_back(index);
  };
  for (const ResourceIndex link : tree.ways) add(index_of_resource(link));
  for (LinkIndex index = 0; index < layout.links.size(); ++index) {
    if (is_trunk(layout, layout.links[index]) && plant.trees().of(index)[number % plant.trees().count()]) add(index);
  }
  for (NodeIndex node = 0; node < trunks_at.size(); ++node) {
    for (NodeIndex leaf = node;
         trunks_at[leaf].size() == 1 && !tree.of_devices.contains(leaf) && !has_server(plant, leaf);) {
      const LinkIndex index = std::exchange(trunks_at[leaf], {}).front();
      leaf = layout.links[index].a == leaf ? layout.links[index].b : layout.links[index].a;
      std::erase(trunks_at[leaf], index);
    }
  }
  for (NodeIndex node = 0; node < trunks_at.size(); ++node) {
    for (const LinkIndex index : trunks_at[node]) {
      if (layout.links[index].a == node) layout.links[index].trees->numbers.push_back(number);
    }
  }
}

}  // namespace

std::vector<Fork> forks_without_tree(const Plant& plant, std::span<const NodeIndex> devices) {
  const std::vector<NodeIndex> first = first_choices(plant);
  std::vector<Fork> forks;
  absl::flat_hash_map<NodeIndex, std::size_t> places;
  for (const NodeIndex device : devices) {
    for (const Plant::Port& port : plant.ports(device)) {
      if (!plant.is_passive(port.to)) continue;
      const NodeIndex at = first[port.to];
      const auto [place, is_new] = places.try_emplace(at, forks.size());
      if (is_new) forks.emplace_back();
      if (is_new && !has_server(plant, at) && !has_tree_with_two_ways(plant, at))
        forks.back().ways = Sides(plant, at, forks.size()).grow();
      forks[place->second].switches.push_back(port.to);
    }
  }
  std::erase_if(forks, [](const Fork& fork) { return fork.ways.empty(); });
  return forks;
}

std::string describe_forks(std::size_t count) {
  return fmt::format(
      "No tree has both uplinks of {} {}, so the loss of one switch further on can cut a device off from all its "
      "hosts.",
      count, count == 1 ? "cell" : "cells");
}

FurtherTrees with_trees_for(const Plant& plant, std::span<const Fork> forks) {
  FurtherTrees result{plant.layout()};
  const std::size_t older = plant.trees().count();
  const std::size_t most = result.layout.max_trees.value_or(kMostTrees);
  std::vector<NewTree> trees;
  for (const Fork& fork : forks) {
    auto tree = std::ranges::find_if(trees, [&](const NewTree& one) {
      return std::ranges::none_of(fork.ways, [&](ResourceIndex link) {
        return one.passed.contains(plant.from(link)) || one.passed.contains(plant.to(link));
      });
    });
    if (tree == trees.end() && older + trees.size() >= most) continue;
    if (tree == trees.end()) tree = trees.emplace(tree);
    for (const ResourceIndex link : fork.ways) {
      tree->ways.push_back(link);
      tree->passed.insert({plant.from(link), plant.to(link)});
    }
    tree->of_devices.insert(fork.switches.begin(), fork.switches.end());
    for (const NodeIndex at : fork.switches) result.of_switch[at] = older + (tree - trees.begin());
  }
  for (std::size_t tree = 0; tree < trees.size(); ++tree) add_tree(plant, trees[tree], older + tree, result.layout);
  return result;
}

}  // namespace hollowmere::commissioning
