#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "model/spec.h"
#include "planner/gaps.h"

namespace hollowmere::planner {

// Learns which batches are asked for on one kind of node, and from them how much of a gap is likely to be wasted.
// Almost any gap can be filled with small batches, but those pay the fixed time for few frames, which is waste too.
class BatchLengths {
 public:
  // A booked frame, with the lengths of its batch up to its seats. A job by itself has one.
  void add(std::optional<ProgramKey> program, std::span<const std::int32_t> lengths, std::int32_t sign);
  [[nodiscard]] bool has_seats() const { return seated_ > 0; }
  // Only if it has seats. Valid until the next change.
  const GapWaste& waste();

 private:
  struct Shape {
    absl::InlinedVector<std::int32_t, 1> lengths;
    std::int32_t frames = 0;
  };
  using Shapes = absl::InlinedVector<Shape, 1>;  // the one with the most seats last

  void offer(const Shapes& shapes, std::int32_t sign);
  void offer(std::span<const std::int32_t> lengths, std::int64_t frames);
  void refresh();
  void rescale(std::int32_t scale);
  void solve();

  absl::flat_hash_map<ProgramKey, Shapes> programs_;
  absl::flat_hash_map<std::int32_t, std::int32_t> unnamed_;  // jobs without a program, by length
  std::int64_t frames_ = 0;
  std::int64_t seated_ = 0;
  std::int64_t total_ = 0;  // of the lengths that the frames would have by themselves
  bool changed_ = false;

  // The rest is kept only once it has been asked for.
  std::int32_t scale_ = 0;  // that mean length, as a power of two
  // By length, how readily a batch is found that wastes nothing. Whole numbers, so that the order of changes is lost.
  std::vector<std::int64_t> offers_;
  std::vector<std::int64_t> rounded_;  // the same, as the waste was worked out for
  GapWaste waste_;
};

}  // namespace hollowmere::planner
