#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "model/refusal.h"

namespace hollowmere::api {

// What this controller's API has done since it started, for /metrics. Any thread may count.
struct Tally {
  using Counter = std::atomic<std::uint64_t>;
  static constexpr std::array<Micros, 12> kDecisionBounds{250,    500,    1'000,   2'500,   5'000,     10'000,
                                                          25'000, 50'000, 100'000, 250'000, 1'000'000, 5'000'000};

  std::array<Counter, 600> answers{};  // by HTTP status
  Counter accepted = 0;
  std::array<Counter, 256> refused{};  // by reason
  // From a request to its decision, in the first bucket whose bound holds it; the last has no bound.
  std::array<Counter, kDecisionBounds.size() + 1> decision_buckets{};
  Counter decision_sum_us = 0;
  Counter watchers = 0;
};

}  // namespace hollowmere::api
