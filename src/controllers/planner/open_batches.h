#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <numeric>
#include <span>
#include <utility>

#include "model/seats.h"

namespace hollowmere::planner {

// The batches of a program that start in one slot of each period.
struct BatchPlace {
  NodeIndex node = 0;
  ProgramKey program = 0;
  std::int32_t period = 0;
  std::int32_t start = 0;
  auto operator<=>(const BatchPlace&) const = default;

  // Whether they have a batch in common.
  [[nodiscard]] bool meets(const BatchPlace& other) const {
    return node == other.node && program == other.program &&
           (start - other.start) % std::gcd(period, other.period) == 0;
  }
};

// Where each program has a batch with free seats, and how much the program is asked for.
class OpenBatches {
 public:
  // After a seat of the program has been taken or freed on the node. `batches` is null if the node has none.
  void update(ProgramKey program, NodeIndex node, std::uint32_t district, const Batches* batches);
  // After a grant has been booked or released.
  void count_jobs(const Grant& grant, std::int32_t sign);

  [[nodiscard]] bool has_seats() const { return seats_ > 0; }
  [[nodiscard]] bool any() const { return !nodes_.empty(); }
  [[nodiscard]] bool any(ProgramKey program) const { return demand_of(program).open_nodes > 0; }
  // Ascending. Valid until the next change.
  [[nodiscard]] std::span<const NodeIndex> nodes(ProgramKey program, std::uint32_t district) const;
  // The stages of grants that run the program, in batches or alone.
  [[nodiscard]] std::int64_t jobs(ProgramKey program) const { return demand_of(program).jobs; }

 private:
  struct Demand {
    std::int32_t jobs = 0;
    std::int32_t open_nodes = 0;
  };

  [[nodiscard]] Demand demand_of(ProgramKey program) const;
  void add(ProgramKey program, Demand more);

  absl::flat_hash_map<std::pair<ProgramKey, std::uint32_t>, absl::InlinedVector<NodeIndex, 4>> nodes_;  // by district
  absl::flat_hash_map<ProgramKey, Demand> demands_;
  std::int64_t seats_ = 0;  // that grants have taken
};

// Adds to a node's row the lanes that its open batches would take if they filled up.
void add_room_to_fill(const Batches& batches, std::span<std::int32_t> row);

}  // namespace hollowmere::planner
