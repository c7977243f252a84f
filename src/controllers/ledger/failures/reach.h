#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <cstdint>

#include "model/plant.h"
#include "model/spec.h"

namespace hollowmere::ledger {

// Tells which resources are too far from a chain's ends for any grant to meet its deadline, even on an empty and
// healthy plant. It remembers distances, so it serves one plant.
class Reach {
 public:
  // False only if the chain surely cannot.
  [[nodiscard]] bool can_use(const Plant& plant, const Spec& spec, ResourceIndex resource);

 private:
  // Each is the least of any way, so the two may be of different ways.
  struct Distance {
    double delay_us = 0;
    double us_per_byte = 0;
  };
  using Distances = absl::flat_hash_map<NodeIndex, Distance>;  // to the switches and edge nodes that a way leads to

  [[nodiscard]] double least_us(const Plant& plant, NodeIndex device, NodeIndex node, std::int32_t bytes);
  // Null once too many have been worked out.
  [[nodiscard]] const Distances* distances_from(const Plant& plant, NodeIndex start);

  absl::node_hash_map<NodeIndex, Distances> known_;
  std::size_t entries_ = 0;
};

}  // namespace hollowmere::ledger
