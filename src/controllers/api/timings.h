#pragma once

// The agents' measurements of attached chains, beside what the plant and the specs declare.

#include <optional>
#include <string>
#include <vector>

#include "api/census.h"
#include "api/json.h"
#include "controller/request.h"

namespace hollowmere::api {

struct Comparison {
  const protocol::Measurement* measured = nullptr;
  const Jitter* profile = nullptr;  // of the link or the node; one without a name allows no jitter
  Micros wcet_us = 0;               // of a stage, for that number of frames
  std::optional<analysis::Breach> breach;

  [[nodiscard]] const protocol::Timed& subject() const { return measured->subject; }
  [[nodiscard]] bool is_stage() const { return !subject().chain.empty(); }
};

// By subject, without the stages that no longer run there. They point into the reply to a ReadCluster.
std::vector<Comparison> compare_timings(const controller::Reply& reply, const Census& census);
// Null if nothing has been measured of it. Of a stage's sizes of batch, it is one that is too slow or else the largest.
const Comparison* find_comparison(const std::vector<Comparison>& all, const protocol::Timed& subject);

// The recent samples, what was declared, and whether they contradict it.
void add_comparison(Object& out, const Comparison& comparison);

}  // namespace hollowmere::api
