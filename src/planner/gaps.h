#pragma once

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace hollowmere::planner {

// Slots in a row in which an edge node has a lane free. It is longer than the period if it winds through several lanes.
struct Gap {
  static constexpr std::int32_t kAnywhere = -1;  // every slot has the same number of free lanes

  std::int32_t start = 0;
  std::int32_t length = 0;
};
using Gaps = absl::InlinedVector<Gap, 3>;

// Splits the free lanes in each slot of one period into gaps.
void find_gaps(std::span<const std::int32_t> free, Gaps& gaps);

// The gaps' lengths once each job in turn has taken the smallest that has room for it, if all find one.
std::optional<Gaps> left_beside(Gaps gaps, std::span<const std::int32_t> jobs);

// Learns the lengths of the booked jobs of one period, and from them how much of a gap is likely to stay unused.
class JobLengths {
 public:
  void add(std::int32_t length, std::int32_t sign);
  // Takes in the changes.
  void refresh();

  // How much worse, in slots, a gap is left by putting a job at one of its ends. An exact fit is below zero.
  [[nodiscard]] float misfit(std::int32_t gap, std::int32_t length) const { return waste(gap - length) - waste(gap); }

 private:
  [[nodiscard]] float waste(std::int32_t gap) const {
    return waste_[std::min(static_cast<std::size_t>(gap), waste_.size() - 1)];
  }

  std::vector<std::int32_t> counts_;  // by length
  std::int64_t jobs_ = 0;
  std::int64_t total_ = 0;  // of their lengths
  bool changed_ = false;
  std::vector<float> waste_{0};
};

}  // namespace hollowmere::planner
