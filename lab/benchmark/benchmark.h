#pragma once

// The main job's figures. Each part starts clusters of its own, and its result has "checks", a name and a boolean for
// each. docs/commands.md describes the parts.

#include <boost/json/object.hpp>
#include <optional>

#include "cluster/local.h"
#include "workload/generate.h"

namespace hollowmere::lab {

// What is left out takes each part's own default.
struct Benchmark {
  std::uint64_t seed = 1;
  std::optional<int> edge_nodes;
  std::optional<workload::Workload> given;  // instead of the generated workloads
  cluster::UpOptions up;
  std::size_t clients = 0;  // at saturation
  Micros duration_us = 0;   // of each run of requests
  cluster::Progress progress;

  [[nodiscard]] boost::json::array held() const;
  [[nodiscard]] boost::json::array outage() const;
  [[nodiscard]] boost::json::array waits() const;
  [[nodiscard]] boost::json::array rate() const;
};

}  // namespace hollowmere::lab
