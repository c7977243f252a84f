#include "model/tree_choice.h"

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/biconnected_components.hpp>

#include "model/mesh.h"
#include "model/trees.h"

namespace hollowmere {
namespace {

constexpr std::size_t kMostHubTrees = 16;
constexpr std::int64_t kMostSteps = 400'000'000;  // a few seconds

// The trunks of each mesh, in their given order. A trunk that lies on no loop is a group by itself.
std::vector<std::vector<LinkIndex>> group_by_mesh(const Layout& layout, const std::vector<LinkIndex>& trunks) {
  struct Edge {
    std::size_t mesh = 0;
  };
  using Graph = boost::adjacency_list<boost::vecS, boost::vecS, boost::undirectedS, boost::no_property, Edge>;
  Graph graph(layout.nodes.size());
  // Parallel trunks are one edge to the library.
  absl::flat_hash_map<std::pair<NodeIndex, NodeIndex>, Graph::edge_descriptor> edges;
  const auto ends_of = [&](LinkIndex link) { return std::minmax({layout.links[link].a, layout.links[link].b}); };
  for (const LinkIndex link : trunks) {
    if (const auto ends = ends_of(link); !edges.contains(ends))
      edges[ends] = boost::add_edge(ends.first, ends.second, graph).first;
  }
  std::vector<std::vector<LinkIndex>> meshes(boost::biconnected_components(graph, boost::get(&Edge::mesh, graph)));
  for (const LinkIndex link : trunks) meshes[graph[edges.at(ends_of(link))].mesh].push_back(link);
  return meshes;
}

class TreeChoice {
 public:
  explicit TreeChoice(const Layout& layout) : layout_(layout), sets_(layout.links.size()) {
    for (LinkIndex index = 0; index < layout.links.size(); ++index) {
      const Link& link = layout.links[index];
      if (!is_trunk(layout, link)) continue;
      for (const TreeIndex tree : link.trees.value_or(TreeList{}).numbers) {
        sets_[index].set(tree);
        stated_ = std::max<std::size_t>(stated_, tree + 1);
      }
      if (!link.trees || sets_[index].any()) trunks_.push_back(index);
    }
    std::ranges::sort(trunks_, {}, [&](LinkIndex link) { return rank_of(layout.links[link].id); });
  }

  // A new trunk joins each stated tree in which it closes no loop. That alters no path that the tree has.
  void extend_stated_trees() {
    for (std::size_t tree = 0; tree < stated_; ++tree) {
      Pieces pieces(layout_.nodes.size());
      const auto join = [&](LinkIndex link) { return pieces.join(layout_.links[link].a, layout_.links[link].b); };
      std::vector<LinkIndex> open;
      for (const LinkIndex link : trunks_) {
        if (is_new(link)) open.push_back(link);
        if (sets_[link][tree]) join(link);
      }
      std::ranges::stable_sort(
          open, {}, [&](LinkIndex link) { return std::pair(sets_[link].count(), length_of(layout_.links[link])); });
      for (const LinkIndex link : open) sets_[link][tree] = join(link);
      if (std::ranges::none_of(trunks_, join)) whole_.push_back(tree);
    }
  }

  std::optional<PartIndex> add_trees() {
    const auto is_new = [&](LinkIndex link) { return this->is_new(link); };
    const std::vector<std::vector<LinkIndex>> groups = group_by_mesh(layout_, trunks_);
    const auto has_new_loop = [&](const auto& links) { return links.size() > 1 && std::ranges::any_of(links, is_new); };
    if (stated_ > 0 && std::ranges::none_of(groups, has_new_loop)) return std::nullopt;
    const std::size_t room = std::max<std::size_t>(layout_.max_trees.value_or(kMaxTrees), stated_) - stated_;
    std::optional<PartIndex> unfinished;
    std::int64_t steps_left = kMostSteps;
    std::vector<Mesh> meshes;
    std::size_t added = 0;
    for (const std::vector<LinkIndex>& links : groups) {
      Mesh& mesh = meshes.emplace_back(layout_, links, steps_left);
      for (const std::size_t tree : whole_) mesh.add(share_of(tree, links));
      mesh.add_hub_trees(whole_.size() + std::min(kMostHubTrees, (room + 1) / 2), std::ranges::all_of(links, is_new));
      if (const auto part = mesh.add_detour_trees(whole_.size() + room); part && (!layout_.max_trees || steps_left < 0))
        unfinished = part;
      added = std::max(added, mesh.trees().size() - whole_.size());
    }
    for (const Mesh& mesh : meshes) take_from(mesh, added);
    return unfinished;
  }

  [[nodiscard]] TreeList list_of(LinkIndex link) const {
    TreeList list;
    for (std::size_t tree = 0; tree < kMaxTrees; ++tree) {
      if (sets_[link][tree]) list.numbers.push_back(tree);
    }
    return list;
  }

 private:
  [[nodiscard]] bool is_new(LinkIndex link) const { return !layout_.links[link].trees; }

  [[nodiscard]] Mesh::Tree share_of(std::size_t tree, const std::vector<LinkIndex>& links) const {
    Mesh::Tree share;
    for (const LinkIndex link : links) share.push_back(sets_[link][tree]);
    return share;
  }

  // A mesh that needs fewer trees than another repeats its own.
  void take_from(const Mesh& mesh, std::size_t count) {
    for (std::size_t added = 0; added < count; ++added) {
      const Mesh::Tree& tree = mesh.trees()[(whole_.size() + added) % mesh.trees().size()];
      for (std::size_t trunk = 0; trunk < tree.size(); ++trunk)
        sets_[mesh.links()[trunk]][stated_ + added] = tree[trunk];
    }
  }

  const Layout& layout_;
  std::vector<TreeSet> sets_;       // by link
  std::vector<LinkIndex> trunks_;   // by rank, without those that are stated to be in no tree
  std::size_t stated_ = 0;          // how many trees the plant states
  std::vector<std::size_t> whole_;  // those of them that join all switches that trunks join
};

}  // namespace

bool is_trunk(const Layout& layout, const Link& link) {
  return !link.removed && layout.nodes[link.a].passive && layout.nodes[link.b].passive;
}

std::optional<PartIndex> choose_trees(Layout& layout) {
  const auto lacks_trees = [&](const Link& link) { return is_trunk(layout, link) && !link.trees; };
  if (std::ranges::none_of(layout.links, lacks_trees)) return std::nullopt;
  TreeChoice choice(layout);
  choice.extend_stated_trees();
  const std::optional<PartIndex> unfinished = choice.add_trees();
  for (LinkIndex link = 0; link < layout.links.size(); ++link) {
    if (is_trunk(layout, layout.links[link])) layout.links[link].trees = choice.list_of(link);
  }
  return unfinished;
}

}  // namespace hollowmere
