#include "planner/batch_lengths.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

#include "base/time.h"

namespace hollowmere::planner {
namespace {

// A way to fill a gap is e times less welcome for each such share of the scale that it wastes.
constexpr float kTolerance = 0.125F;
constexpr std::size_t kCells = 512;
constexpr std::int32_t kCellsInScale = 16;
constexpr float kWhole = 1 << 20;

// To its two highest bits, so that few changes call for a new solution.
std::int64_t rounded(std::int64_t offer) {
  const int dropped = std::max(static_cast<int>(std::bit_width(static_cast<std::uint64_t>(offer))) - 2, 0);
  return offer >> dropped << dropped;
}

}  // namespace

void BatchLengths::add(std::optional<ProgramKey> program, std::span<const std::int32_t> lengths, std::int32_t sign) {
  frames_ += sign;
  seated_ += lengths.size() > 1 ? sign : 0;
  total_ += sign * std::int64_t{lengths.front()};
  changed_ = true;
  if (!program) {
    std::int32_t& frames = unnamed_[lengths.front()];
    frames += sign;
    if (frames == 0) unnamed_.erase(lengths.front());
    return offer(lengths, sign);
  }
  Shapes& shapes = programs_[*program];
  offer(shapes, -1);
  auto* shape = std::ranges::partition_point(shapes, [&](const Shape& one) {
    return one.lengths.size() != lengths.size() ? one.lengths.size() < lengths.size()
                                                : std::ranges::lexicographical_compare(one.lengths, lengths);
  });
  if (shape == shapes.end() || !std::ranges::equal(shape->lengths, lengths))
    shape = shapes.insert(shape, {{lengths.begin(), lengths.end()}});
  shape->frames += sign;
  if (shape->frames == 0) shapes.erase(shape);
  offer(shapes, 1);
  if (shapes.empty()) programs_.erase(*program);
}

// A program's largest batch shows what all its frames could have.
void BatchLengths::offer(const Shapes& shapes, std::int32_t sign) {
  if (shapes.empty() || scale_ == 0) return;
  std::int64_t frames = 0;
  for (const Shape& shape : shapes) {
    frames += shape.frames;
    if (shapes.back().lengths.size() == 1) offer(shape.lengths, std::int64_t{sign} * shape.frames);
  }
  if (shapes.back().lengths.size() > 1) offer(shapes.back().lengths, sign * frames);
}

void BatchLengths::offer(std::span<const std::int32_t> lengths, std::int64_t frames) {
  if (scale_ == 0) return;
  const auto seats = static_cast<float>(lengths.size());
  float least = static_cast<float>(lengths.front());  // for a frame
  for (std::size_t size = 1; size <= lengths.size(); ++size)
    least = std::min(least, static_cast<float>(lengths[size - 1]) / static_cast<float>(size));
  for (std::size_t size = 1; size <= lengths.size(); ++size) {
    const auto cell = static_cast<std::size_t>(ceil_div(lengths[size - 1], std::int64_t{1} << waste_.cell_bits));
    if (cell >= kCells) break;
    const float waste = static_cast<float>(lengths[size - 1]) - least * static_cast<float>(size);
    const float welcome = std::exp(-waste / (kTolerance * static_cast<float>(scale_)));
    offers_[cell] += frames * static_cast<std::int64_t>(kWhole * welcome / seats);
  }
}

void BatchLengths::rescale(std::int32_t scale) {
  scale_ = scale;
  waste_.cell_bits = static_cast<int>(std::bit_width(static_cast<std::uint32_t>(scale / kCellsInScale / 2)));
  offers_.assign(kCells, 0);
  rounded_.assign(kCells, -1);
  for (const auto& [program, shapes] : programs_) offer(shapes, 1);
  for (const auto& [length, frames] : unnamed_) offer(std::span(&length, 1), frames);
}

const GapWaste& BatchLengths::waste() {
  if (std::exchange(changed_, false)) refresh();
  return waste_;
}

void BatchLengths::refresh() {
  const auto scale = static_cast<std::int32_t>(std::bit_floor<std::uint64_t>(total_ / frames_));
  if (scale != scale_) rescale(scale);
  if (std::ranges::equal(offers_, rounded_, {}, rounded)) return;
  std::ranges::transform(offers_, rounded_.begin(), rounded);
  solve();
}

// A gap is as welcome as the sum of all ways to fill it: leaving it empty, or a batch and then what is left. The
// logarithm of that is a soft minimum of their waste, in which a way that needs a rare program counts for little.
void BatchLengths::solve() {
  const float tolerance = kTolerance * static_cast<float>(scale_);
  const auto all = static_cast<float>(std::accumulate(rounded_.begin(), rounded_.end(), std::int64_t{1}));
  std::vector<std::pair<std::size_t, float>> batches;
  for (std::size_t cell = 1; cell < kCells; ++cell) {
    if (const float share = static_cast<float>(rounded_[cell]) / all; share > 1e-9F) batches.emplace_back(cell, share);
  }
  std::vector<float> welcome(kCells);
  waste_.by_length.resize(kCells);
  for (std::size_t gap = 0; gap < kCells; ++gap) {
    // Far from where a float ends, and far past any waste that matters.
    float sum = std::exp(std::max(-static_cast<float>(gap << waste_.cell_bits) / tolerance, -60.0F));
    for (const auto& [length, share] : batches) {
      if (length > gap) break;
      sum += share * welcome[gap - length];
    }
    welcome[gap] = sum;
    waste_.by_length[gap] = -tolerance * std::log(sum);
  }
}

}  // namespace hollowmere::planner
