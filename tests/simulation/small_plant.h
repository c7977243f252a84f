#pragma once

// A plant so small that chains compete for every slot, and a failure hits most of them. A few switches form a ring, a
// daisy chain or a tree of narrow links. Each has an edge node, a camera and a PLC, which may have a second link to the
// next.

#include <string>

#include "model/spec.h"
#include "simulation/mix.h"

namespace hollowmere::simulation {

inline constexpr NodeIndex kNodesInCell = 4;
constexpr NodeIndex switch_of(NodeIndex cell) { return kNodesInCell * cell; }
constexpr NodeIndex edge_of(NodeIndex cell) { return switch_of(cell) + 1; }
constexpr NodeIndex camera_of(NodeIndex cell) { return switch_of(cell) + 2; }
constexpr NodeIndex plc_of(NodeIndex cell) { return switch_of(cell) + 3; }

inline NodeIndex cells_of(const Plant& plant) { return static_cast<NodeIndex>(plant.nodes().size()) / kNodesInCell; }

struct Shape {
  NodeIndex cells = 3;
  Feature topology = Feature::ring;
  unsigned second_link_percent = 70;
};

// Without jitter, so that every missed cycle needs another excuse.
Layout small_plant(World& world, const Shape& shape);

// The serial number goes into max_miss, which changes nothing here and tells each request's spec from all others.
Spec random_spec(World& world, const Mix& mix, NodeIndex cells, std::string id, std::uint32_t serial);
// Much like the given one, so that its grants often prove it too.
SpecPtr edited_spec(World& world, const Mix& mix, NodeIndex cells, Spec spec, std::uint32_t serial);
std::uint32_t serial_of(const Spec& spec);

// A chain that fits the empty plant.
SpecPtr modest_spec(std::string id, std::uint32_t serial);

}  // namespace hollowmere::simulation
