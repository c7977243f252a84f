#pragma once

// A hosted device is in one tree. If its cell has two uplinks and that tree has only one of them, a single switch can
// cut the device off from all its hosts. The derived trees (model/tree_choice.h) are mostly like that, and may never
// change. So a plant's owner can ask for further ones.

#include <absl/container/flat_hash_map.h>
#include <span>
#include <string>
#include <vector>

#include "model/plant.h"

namespace hollowmere::commissioning {

// A switch whose cables offer two ways to edge nodes with no other switch in common, while no tree does.
struct Fork {
  std::vector<NodeIndex> switches;  // of the devices behind it
  std::vector<ResourceIndex> ways;  // the trunks that lead on from it, on either side to half of the nearest edge nodes
};

// In the order of the devices.
std::vector<Fork> forks_without_tree(const Plant& plant, std::span<const NodeIndex> devices);

// For a person: what it means that a plant has so many.
std::string describe_forks(std::size_t count);

struct FurtherTrees {
  Layout layout;
  absl::flat_hash_map<NodeIndex, TreeIndex> of_switch;
};

// The plant's trees stay as they are. Forks that lie apart share a new one, and the last get none if the trees run out.
FurtherTrees with_trees_for(const Plant& plant, std::span<const Fork> forks);

}  // namespace hollowmere::commissioning
