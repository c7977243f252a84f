#include "planner/gaps.h"

#include <algorithm>
#include <array>
#include <utility>

namespace hollowmere::planner {
namespace {

// A long period has few changes of level. The compiler compares each block of slots with a few vector instructions.
constexpr std::int32_t kBlock = 16;

bool is_block_at(std::int32_t level, const std::int32_t* block) {
  std::int32_t differences = 0;
  for (std::int32_t slot = 0; slot < kBlock; ++slot) differences |= block[slot] ^ level;
  return differences == 0;
}

std::int32_t least_of(std::span<const std::int32_t> free) {
  std::array<std::int32_t, kBlock> least;
  least.fill(INT32_MAX);
  for (; free.size() >= kBlock; free = free.subspan(kBlock)) {
    for (std::int32_t slot = 0; slot < kBlock; ++slot) least[slot] = std::min(least[slot], free[slot]);
  }
  for (const std::int32_t lanes : free) least[0] = std::min(least[0], lanes);
  return std::ranges::min(least);
}

}  // namespace

void find_gaps(std::span<const std::int32_t> free, Gaps& gaps) {
  struct Rise {
    std::int32_t level;
    std::int32_t start;
  };
  gaps.resize(0);
  const auto period = static_cast<std::int32_t>(free.size());
  const std::int32_t whole_lanes = least_of(free);
  const auto lowest = static_cast<std::int32_t>(std::ranges::find(free, whole_lanes) - free.begin());
  absl::InlinedVector<Rise, 16> open;
  std::int32_t level = whole_lanes;
  for (std::int32_t slot = lowest + 1; slot <= lowest + period; ++slot) {
    const std::int32_t index = slot < period ? slot : slot - period;
    const std::int32_t here = free[index];
    if (here == level) {
      if (index % kBlock == 0 && index + kBlock <= period && is_block_at(level, &free[index])) slot += kBlock - 1;
      continue;
    }
    std::int32_t start = slot;
    for (; !open.empty() && open.back().level > here; open.pop_back()) {
      start = open.back().start;
      gaps.push_back({start % period, slot - start});
    }
    if (here > (open.empty() ? whole_lanes : open.back().level)) open.push_back({here, start});
    level = here;
  }
  if (whole_lanes == 0) return;
  // A lane that is free all round carries on from the end of any gap.
  if (gaps.empty()) gaps.push_back({Gap::kAnywhere, 0});
  std::ranges::max_element(gaps, {}, &Gap::length)->length += std::min(whole_lanes, (1 << 30) / period) * period;
}

std::optional<Gaps> left_beside(Gaps gaps, std::span<const std::int32_t> jobs) {
  for (const std::int32_t job : jobs) {
    auto* best =
        std::ranges::min_element(gaps, {}, [&](const Gap& gap) { return std::pair(gap.length < job, gap.length); });
    if (best == gaps.end() || best->length < job) return std::nullopt;
    best->length -= job;
  }
  return gaps;
}

void JobLengths::add(std::int32_t length, std::int32_t sign) {
  constexpr std::int32_t kLongest = 8'191;
  const auto index = static_cast<std::size_t>(std::min(length, kLongest));
  if (index >= counts_.size()) counts_.resize(index + 1);
  counts_[index] += sign;
  jobs_ += sign;
  total_ += sign * static_cast<std::int64_t>(index);
  changed_ = true;
}

// A gap counts as wasted if two jobs in a row are too long for it. It also costs a part of a job's length just for
// being there, so that an exact fit stands out.
void JobLengths::refresh() {
  constexpr float kGapToll = 0.3F;
  if (!std::exchange(changed_, false)) return;
  waste_.by_length.assign(counts_.size() + 1, 0);
  const float share = 1 / static_cast<float>(std::max<std::int64_t>(jobs_, 1));
  const float toll = kGapToll * static_cast<float>(total_) * share;
  std::int64_t longer = jobs_;
  for (std::size_t gap = 1; gap < counts_.size() && longer > 0; ++gap) {
    longer -= counts_[gap];
    const float too_long = static_cast<float>(longer) * share;
    waste_.by_length[gap] = (static_cast<float>(gap) + toll) * too_long * too_long;
  }
}

}  // namespace hollowmere::planner
