#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "simulator/physics.h"

namespace hollowmere::simulator {

// What is left of one resource's physical capacity, slot by slot. Whoever asks first is served first.
class Meter {
 public:
  struct BatchKind {
    std::string_view program;
    std::vector<std::int64_t> lengths;  // for 1, 2, ... frames
    auto operator<=>(const BatchKind&) const = default;
  };

  // `contested` marks the slots of the hyperperiod that are to be counted down.
  Meter(std::int32_t capacity, std::vector<bool> contested) : capacity_(capacity), contested_(std::move(contested)) {}

  // As `carry` in physics.h, for an instance whose period starts at the slot `origin` of plant time. It gives up at
  // the slot `end`, and origins never go back by more than a hyperperiod.
  std::optional<std::int64_t> carry(const Hop& hop, std::int64_t origin, std::int64_t ready, std::int64_t end,
                                    std::int64_t work, Framing framing);
  // Puts a frame in the batch that starts at `first`, if there is a lane for the time that it adds. A second copy of a
  // `frame` has the seat of the first.
  bool seat(const BatchKind& kind, std::int64_t origin, std::int64_t first, std::uint64_t frame);

 private:
  std::optional<std::int64_t> send(std::span<const Run> runs, std::int64_t ready, std::int64_t end, std::int64_t bytes,
                                   Framing framing);
  std::optional<std::int64_t> compute(std::span<const Run> runs, std::int64_t ready, std::int64_t end,
                                      std::int64_t slots);
  [[nodiscard]] bool is_contested(std::int64_t slot) const { return contested_[(origin_ + slot) % contested_.size()]; }
  [[nodiscard]] std::int64_t left(std::int64_t slot) const;
  void spend(std::int64_t slot, std::int64_t amount);
  void forget_the_past();

  std::int32_t capacity_;
  std::vector<bool> contested_;
  std::int64_t origin_ = 0;
  absl::flat_hash_map<std::int64_t, std::int64_t> spent_;                            // by slot of plant time
  std::map<std::pair<std::int64_t, BatchKind>, std::vector<std::uint64_t>> seated_;  // by slot of plant time
  std::vector<Run> usable_;
  std::size_t forget_at_size_ = 0;
};

}  // namespace hollowmere::simulator
