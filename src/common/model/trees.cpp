#include "model/trees.h"

#include <absl/container/inlined_vector.h>
#include <algorithm>

namespace hollowmere {

TreeIndex lowest_of(const TreeSet& trees) {
  std::size_t tree = 0;
  while (!trees.test(tree)) ++tree;
  return static_cast<TreeIndex>(tree);
}

Trees::Trees(const Plant& plant, std::optional<PartIndex> unfinished)
    : plant_(plant), places_(plant.nodes().size()), unfinished_(unfinished) {
  for (const Link& link : plant.links()) {
    TreeSet& set = sets_.emplace_back();
    if (link.removed) continue;
    if (!link.trees) {
      plant.is_hosted(link.a) || plant.is_hosted(link.b) ? set.set(0) : set.set();
      continue;
    }
    for (const TreeIndex tree : link.trees->numbers) {
      set.set(tree);
      count_ = std::max<std::size_t>(count_, tree + 1);
    }
  }
  const TreeSet all = ~TreeSet() >> (kMaxTrees - count_);
  for (TreeSet& set : sets_) set &= all;
  for (NodeIndex node = 0; node < places_.size(); ++node) {
    if (plant.is_passive(node)) places_[node].resize(count_);
  }
  for (NodeIndex node = 0; node < places_.size(); ++node) {
    for (std::size_t tree = 0; tree < places_[node].size(); ++tree) {
      if (places_[node][tree].depth == 0) hang_from(node, tree);
    }
  }
}

void Trees::hang_from(NodeIndex root, TreeIndex tree) {
  places_[root][tree] = {root, 1, node_resource(root)};
  for (std::vector<NodeIndex> open{root}; !open.empty();) {
    const NodeIndex node = open.back();
    open.pop_back();
    const Place& here = place(tree, node);
    for (const Plant::Port& port : plant_.ports(node)) {
      if (!plant_.is_passive(port.to) || !of(port.link)[tree] || port.out == here.up) continue;
      if (place(tree, port.to).depth > 0) {
        loop_ = Loop{port.link, tree};
        continue;
      }
      places_[port.to][tree] = {root, here.depth + 1, port.in};
      open.push_back(port.to);
    }
  }
}

void Trees::append_path(TreeIndex tree, NodeIndex from, NodeIndex to, std::vector<ResourceIndex>& links) const {
  absl::InlinedVector<ResourceIndex, 16> down;
  while (from != to) {
    if (place(tree, from).depth >= place(tree, to).depth) {
      from = plant_.to(links.emplace_back(place(tree, from).up));
    } else {
      to = plant_.from(down.emplace_back(opposite(place(tree, to).up)));
    }
  }
  links.insert(links.end(), down.rbegin(), down.rend());
}

}  // namespace hollowmere
