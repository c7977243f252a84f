#pragma once

// Fills in what a plant leaves open about its devices: their hosts, trees and classes. These are
// set up by hand and no repair can change them, so they are chosen here, once, from the chains that are to run. The
// choice rests on estimates and promises nothing. Only the planner can say what fits.

#include <span>
#include <vector>

#include "model/plant.h"
#include "model/scenario.h"
#include "model/spec.h"

namespace hollowmere::commissioning {

struct Wishes {
  int hosts = 0;
  // Lets devices outlast a switch beyond their own cell. It is off unless asked for, since every switch and host must
  // be set up for those trees. journal/assign.md has what it gains.
  bool more_trees = false;
};

struct Assignment {
  Layout layout;
  std::size_t given_hosts = 0;  // counts devices
  std::size_t given_trees = 0;  // counts cables
  std::size_t given_classes = 0;
  std::size_t given_small = 0;
  std::size_t moved_with_address = 0;  // counts the cables that have one and left tree 0
  std::size_t added_trees = 0;
  std::size_t forks_without_tree = 0;     // see commissioning/further_trees.h
  std::vector<NodeIndex> short_of_hosts;  // the devices that could not get as many as were asked for
  // The highest share of a trunk that the devices' frames are estimated to take, without and with those trees.
  double fullest_trunk_before = 0;
  double fullest_trunk_after = 0;
};

// What a scenario asks of its devices: the last spec that each chain has between each two ends.
std::vector<SpecPtr> chains_of(std::span<const Event> scenario);

// Each device on a passive switch that names no host and states no `carry_mbps` gets `hosts` of them, which may be
// zero. Then each hosted device's cable that states no tree gets one. If the plant has two classes, each hosted device
// that states none gets one too. The same arguments give the same result.
Assignment assign(const Plant& plant, std::span<const SpecPtr> chains, Wishes wishes);

}  // namespace hollowmere::commissioning
