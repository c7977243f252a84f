#pragma once

// From measured delays to a jitter profile.

#include <cstdint>
#include <span>
#include <vector>

#include "model/plant.h"

namespace hollowmere::analysis {

inline constexpr std::int64_t kMaxSamples = 100'000'000'000;

// Delays that were drawn independently from one distribution.
struct Series {
  struct Bin {
    Micros us = 0;  // none of its samples is longer
    std::int64_t count = 0;
    bool operator==(const Bin&) const = default;
  };

  std::vector<Bin> bins;  // times ascend; there is at least one, and none is empty

  [[nodiscard]] std::int64_t samples() const;
};

// A table that lies above the true tail of every series, at all times together, with at least the chance `confidence`.
// It assumes no shape of distribution, so its last tail is never 0: a longer delay may simply not have been seen yet.
std::vector<Jitter::Point> bound_tail(std::span<const Series> all, double confidence);

// How many samples each of `series` series needs for the table's last tail to be at most `tail`.
std::int64_t samples_needed(double tail, double confidence, std::size_t series);

}  // namespace hollowmere::analysis
