#pragma once

#include <absl/container/inlined_vector.h>
#include <optional>
#include <string>
#include <vector>

#include "model/grant.h"
#include "model/spec.h"

namespace hollowmere::analysis {

// The most slots in one hop's runs. It bounds the work of a proof.
inline constexpr std::int64_t kMaxHopSlots = 1 << 20;
// Agents take no grant with more than about twice as many.
inline constexpr std::size_t kMaxHops = 1 << 15;

bool has_labels(const Node& node, const Stage& stage);
bool allows(const Plant& plant, const Stage& stage, NodeIndex node);
// It is an edge node, and both of those hold.
bool may_run(const Plant& plant, const Stage& stage, NodeIndex node);

// Why the grant is not a legal path and budget for the spec, or nothing if it is. Capacity is not its concern.
// Safe on any grant whose resources are below the plant's bound, removed parts included.
std::optional<std::string> path_fault(const Plant& plant, const Spec& spec, const Grant& grant);

// For each sink in the spec's order, the upper bound on the chance that an instance misses its deadline there. Nothing
// for one that the grant is without. The path must be legal.
using SinkBounds = absl::InlinedVector<std::optional<double>, 4>;
SinkBounds miss_bounds(const Plant& plant, const Spec& spec, const Grant& grant);
// The worst of those.
double miss_bound(const Plant& plant, const Spec& spec, const Grant& grant);

// Both of the above: why the grant does not prove the spec, or nothing if it does.
std::optional<std::string> proof_fault(const Plant& plant, const Spec& spec, const Grant& grant);

// Where a sink's deadline goes, on its slowest path, for the latest instance that is still on time.
struct Breakdown {
  // A segment has one share, under its first hop. Its delay includes the queues, and its jitter is the sender's stall.
  struct Share {
    HopIndex hop = 0;
    ResourceIndex resource = 0;
    Micros wait_us = 0;     // for the budget to begin
    Micros service_us = 0;  // sending or computing
    Micros delay_us = 0;    // propagation and clock error
    Micros jitter_us = 0;   // allowed for after this hop
    std::int32_t chances = 0;
  };

  Sink sink;
  NodeIndex source = 0;
  Micros source_wait_us = 0;  // Rate::wait_us, and for a state the time until its keeper sends it
  Micros source_jitter_us = 0;
  std::vector<Share> steps;
  Micros slack_us = 0;  // all the times add up to the deadline
  double miss_bound = 0;
};

// One for each sink that the grant serves, in the spec's order. The path must be legal.
std::vector<Breakdown> explain(const Plant& plant, const Spec& spec, const Grant& grant);

}  // namespace hollowmere::analysis
