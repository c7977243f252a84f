#pragma once

#include <gtest/gtest.h>

#include <stdexcept>
#include <string>
#include <vector>

#include "analysis/proof.h"
#include "model/occupancy.h"
#include "planner/planner.h"
#include "planner/workshop.h"

namespace hollowmere::workshop {

// A planner, and a table of its own against which every grant is checked.
class Desk {
 public:
  explicit Desk(const PlantPtr& made) : plant(made), planner(made), booked_(made) {}

  // A spec without an id is a new chain each time. Its name is used up only if it is admitted.
  planner::Plan put(Spec spec, const planner::PlanOptions& options = {}) {
    if (spec.id.empty()) spec.id = "c" + std::to_string(admitted_);
    planner::Plan plan = planner.plan(spec, options);
    if (const auto* grants = std::get_if<0>(&plan)) {
      ++admitted_;
      for (const GrantPtr& grant : *grants) {
        EXPECT_EQ(analysis::proof_fault(*plant, spec, *grant), std::nullopt);
        EXPECT_TRUE(booked_.book(grant));
        EXPECT_TRUE(planner.book(grant));
      }
    }
    return plan;
  }

  std::vector<GrantPtr> admit(const Spec& spec, const planner::PlanOptions& options = {}) {
    planner::Plan plan = put(spec, options);
    if (const auto* refusal = std::get_if<Refusal>(&plan)) throw std::runtime_error("refused: " + refusal->message);
    return std::get<0>(plan);
  }

  Refusal refuse(const Spec& spec, const planner::PlanOptions& options = {}) {
    return std::get<Refusal>(put(spec, options));
  }

  void release(const Grant& grant) {
    booked_.release(grant);
    planner.release(grant);
  }

  PlantPtr plant;
  planner::Planner planner;

 private:
  Occupancy booked_;
  int admitted_ = 0;
};

// A camera, a PLC and some edge nodes on one switch.
struct Cell {
  explicit Cell(int edge_count = 1, std::int32_t lanes = 1, Timing timing = kTiming, double p99_us = 0)
      : sketch(timing) {
    const JitterIndex jitter = p99_us > 0 ? sketch.exponential(p99_us) : kNoJitter;
    sketch.link(camera, hub, 1'000, jitter);
    sketch.link(plc, hub, 1'000, jitter);
    for (int i = 0; i < edge_count; ++i)
      sketch.link(edges.emplace_back(sketch.edge(lanes, {"gpu"})), hub, 1'000, jitter);
  }

  Sketch sketch;
  NodeIndex hub = sketch.network_switch();
  NodeIndex camera = sketch.device();
  NodeIndex plc = sketch.device();
  std::vector<NodeIndex> edges;
};

}  // namespace hollowmere::workshop
