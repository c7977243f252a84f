#pragma once

#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "model/spec.h"

namespace hollowmere::commissioning {

// What the chains ask of one device.
struct Demand {
  double sent_mbps = 0;  // the rates that its stretches are likely to book
  double received_mbps = 0;
  double work_mbps = 0;              // for its host, to which each message costs more than its bytes
  double lanes = 0;                  // of the stages that take its frames
  std::vector<const Stage*> stages;  // those stages, or for a sink the last one of its tightest chain
  Micros tightest_us = kNever;
  std::vector<std::pair<NodeIndex, double>> partners;  // the other ends of its chains, and the gain of a common host
  std::vector<const Stage*> kept;             // the stages whose state it keeps, which are safe only off its host
  std::optional<std::int32_t> largest_bytes;  // of its messages, either way

  // Whether it has messages, and each is less than a full frame.
  [[nodiscard]] bool is_small(const Plant& plant) const;
};

// By node. The specs must outlive the result.
std::vector<Demand> demands_of(const Plant& plant, std::span<const SpecPtr> chains);

}  // namespace hollowmere::commissioning
