#pragma once

#include <absl/container/inlined_vector.h>
#include <algorithm>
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

// How much of a gap is likely to stay unused, in slots.
struct GapWaste {
  // How much worse a gap is left by putting a job at one of its ends. An exact fit is below zero.
  [[nodiscard]] float misfit(std::int32_t gap, std::int32_t length) const { return of(gap - length) - of(gap); }
  [[nodiscard]] float of(std::int32_t gap) const {
    return by_length[std::min(static_cast<std::size_t>(gap) >> cell_bits, by_length.size() - 1)];
  }

  std::vector<float> by_length{0};
  int cell_bits = 0;  // long gaps are counted in cells of several slots
};

// Learns the lengths of the booked jobs of one period, and from them how much of a gap is likely to stay unused.
class JobLengths {
 public:
  void add(std::int32_t length, std::int32_t sign);
  // Takes in the changes.
  void refresh();
  [[nodiscard]] const GapWaste& waste() const { return waste_; }

 private:
  std::vector<std::int32_t> counts_;  // by length
  std::int64_t jobs_ = 0;
  std::int64_t total_ = 0;  // of their lengths
  bool changed_ = false;
  GapWaste waste_;
};

}  // namespace hollowmere::planner
