#pragma once

// A plant so small that chains compete for every slot, and a failure hits most of them. Three switches form a ring of
// narrow links. Each has an edge node, a camera and a PLC, most of which have a second link to the next switch.

#include <string>

#include "model/spec.h"
#include "replica/world.h"

namespace hollowmere::simulation {

inline constexpr NodeIndex kCells = 3;
constexpr NodeIndex switch_of(NodeIndex cell) { return 4 * (cell % kCells); }
constexpr NodeIndex edge_of(NodeIndex cell) { return switch_of(cell) + 1; }
constexpr NodeIndex camera_of(NodeIndex cell) { return switch_of(cell) + 2; }
constexpr NodeIndex plc_of(NodeIndex cell) { return switch_of(cell) + 3; }

// Without jitter, so that every missed cycle needs another excuse.
Layout small_plant(World& world, unsigned second_link_percent);

// The serial number goes into max_miss, which changes nothing here and tells each request's spec from all others.
SpecPtr random_spec(World& world, std::string id, std::uint32_t serial);
// Much like the given one, so that its grants often prove it too.
SpecPtr edited_spec(World& world, Spec spec, std::uint32_t serial);
std::uint32_t serial_of(const Spec& spec);

// A chain that fits the empty plant.
SpecPtr modest_spec(std::string id, std::uint32_t serial);

}  // namespace hollowmere::simulation
