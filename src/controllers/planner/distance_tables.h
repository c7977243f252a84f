#pragma once

#include <absl/functional/function_ref.h>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "model/plant.h"

namespace hollowmere::planner {

// The tables of Topology::distances_to. They depend only on the plant, so all of its planners share them, and one that
// is first needed in a failure finds most of them worked out. Any thread may ask.
class DistanceTables {
 public:
  using Table = std::shared_ptr<const std::vector<std::uint16_t>>;

  // The caller must keep the plant for as long as the result.
  static std::shared_ptr<DistanceTables> of(const Plant& plant);

  // Works the table out if nobody has yet.
  Table find(std::uint32_t number, absl::FunctionRef<std::vector<std::uint16_t>()> work_out);

 private:
  std::mutex mutex_;
  std::vector<Table> tables_;  // by number
  std::size_t entries_ = 0;    // in all of them
};

}  // namespace hollowmere::planner
