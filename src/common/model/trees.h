#pragma once

// Passive switches are configured once, with a few trees. A trunk is a link between two passive switches, and a tree is
// a set of trunks without a loop, as a VLAN is. So it has at most one path between any two switches.

#include <bitset>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "model/plant.h"

namespace hollowmere {

inline constexpr std::size_t kMaxTrees = 256;
using TreeSet = std::bitset<kMaxTrees>;

// The set must not be empty.
TreeIndex lowest_of(const TreeSet& trees);

class Probes;
struct Way;

// Look-ups for the trees that a plant's links name.
class Trees {
 public:
  // A trunk that closes a loop in a tree that it names.
  struct Loop {
    LinkIndex link;
    TreeIndex tree = 0;
  };

  // The plant must outlive this. `unfinished` is what choose_trees gave.
  Trees(const Plant& plant, std::optional<PartIndex> unfinished);

  // At least one, even in a plant without trunks.
  [[nodiscard]] std::size_t count() const { return count_; }
  // The trees whose frames may cross a link. One that is no trunk is in all of them, unless the plant says otherwise.
  // A hosted device has one address and tags no frames, so its link is by default in tree 0 alone.
  [[nodiscard]] const TreeSet& of(LinkIndex link) const { return sets_[link]; }

  // Whether the tree has a path between two passive switches.
  [[nodiscard]] bool joins(TreeIndex tree, NodeIndex one, NodeIndex other) const {
    return place(tree, one).root == place(tree, other).root;
  }
  // Appends that path's trunks. The tree must join the two.
  void append_path(TreeIndex tree, NodeIndex from, NodeIndex to, std::vector<ResourceIndex>& links) const;

  // The reader of plants refuses one that has either of these.
  [[nodiscard]] const std::optional<Loop>& loop() const { return loop_; }
  [[nodiscard]] const std::optional<PartIndex>& unfinished() const { return unfinished_; }

 private:
  // Both in model/probes.h.
  friend const Probes& probes_of(const Plant& plant);
  friend PlantPtr stored_plant(Layout layout, std::optional<std::vector<Way>> probes);

  // Of a switch in one tree. Each piece of a tree hangs from any one of its switches.
  struct Place {
    NodeIndex root;
    std::uint32_t depth = 0;  // counted from 1
    ResourceIndex up;
  };

  [[nodiscard]] const Place& place(TreeIndex tree, NodeIndex node) const { return places_[node][tree]; }
  void hang_from(NodeIndex root, TreeIndex tree);

  const Plant& plant_;
  std::size_t count_ = 1;
  std::vector<TreeSet> sets_;               // by link
  std::vector<std::vector<Place>> places_;  // by passive switch and tree
  std::optional<Loop> loop_;
  std::optional<PartIndex> unfinished_;
  mutable std::once_flag has_probes_;
  mutable std::shared_ptr<const Probes> probes_;
};

}  // namespace hollowmere
