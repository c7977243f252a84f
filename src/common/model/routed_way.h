#pragma once

// A program reaches its hosted device by the host's routing table, which knows nothing of grants. So each pair of a
// device and a host has one routed way, however many cables either has. The host's route leads along it, and an
// attached chain books no other. A simulated chain sends no packet there, and may take any way.

#include <optional>
#include <vector>

#include "model/spec.h"
#include "model/ways.h"

namespace hollowmere {

// The ways from the device to the host that a chain may book. The first is the routed one: it has the fewest links,
// then the fastest cables at its ends, then the lowest ids there. Machines are set up by this rule, so it must never
// change.
std::vector<Way> bookable_ways(const Plant& plant, NodeIndex device, NodeIndex host, bool is_attached);

bool is_bookable(const Plant& plant, const Spec& spec, const Stretch& stretch);

// A stretch of the grant that its programs' packets would not take.
std::optional<Stretch> unrouted_stretch(const Plant& plant, const Spec& spec, const Grant& grant);

}  // namespace hollowmere
