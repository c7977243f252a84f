#pragma once

// Measured times, kept in a few hundred bytes, and whether they contradict what was declared.

#include <cstdint>
#include <optional>
#include <vector>

#include "analysis/tail_bound.h"
#include "base/tags.h"
#include "model/plant.h"

namespace hollowmere::analysis {

// Each bin is at most a sixteenth as wide as its times.
struct Histogram {
  // One stall of a host delays all that falls due during it, so samples this close together are not independent.
  static constexpr Micros kBlockUs = 100 * kMillisecond;

  struct Bin {
    std::uint16_t index = 0;
    std::int64_t count = 0;
    bool operator==(const Bin&) const = default;
    PACKED_FIELDS;
  };

  std::vector<Bin> bins;  // ascending, and none is empty
  Micros longest_us = 0;
  std::int64_t densest = 0;  // the most samples in one block of time
  bool operator==(const Histogram&) const = default;

  // `in_block` counts this sample and the earlier ones of its block.
  void add(Micros us, std::int64_t in_block = 1);
  void add(const Histogram& other);

  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] std::int64_t samples() const;
  // The samples that were surely longer.
  [[nodiscard]] std::int64_t above(Micros us) const;
  // A time that no more than this share of the samples passed.
  [[nodiscard]] Micros passed_by(double share) const;
  // Each sample counts as the longest that it can have been.
  [[nodiscard]] Series series() const;

  TAGS(bins = 1, longest_us = 2, densest = 3);
};

// The least time that the profile lets no more than this share pass, if it has one.
std::optional<Micros> passed_by(const Jitter& profile, double share);

// Too many samples were longer than `us`.
struct Breach {
  Micros us = 0;
  std::int64_t count = 0;
  double allowed = 0;  // the share that the profile lets pass
};

// The surest sign that the times are worse than `allowance_us` and the profile together, if there is any. While the
// profile is true and blocks are independent, one call in a billion finds one, however the samples of a block depend
// on each other. Where the profile allows no longer time at all, one sample is enough.
std::optional<Breach> find_breach(const Histogram& measured, const Jitter& profile, Micros allowance_us);
// For a stage's run times. They include its host's delays, so its node's profile excuses a longer one now and then. It
// books no time, and cannot excuse the usual one.
std::optional<Breach> find_overrun(const Histogram& measured, const Jitter& profile, Micros wcet_us);

}  // namespace hollowmere::analysis
