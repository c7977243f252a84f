#pragma once

#include <cstdint>
#include <vector>

#include "planner/cost_model.h"

namespace hollowmere::planner {

// Finds the reasons for a refusal that a search from the source would see only after going through the whole plant: a
// stage for which no node has room, and a sink that is cut off.
class Precheck {
 public:
  // All must outlive this.
  Precheck(const Topology& topology, CostModel& costs, Effort& effort);

  // True only if the chain has no route. The cost model must be open for the spec, and is left at some layer of it.
  bool rules_out(const Spec& spec, bool has_hosts);

 private:
  // What the way back from the sink may use.
  enum class Way : std::uint8_t { last_message, any_open_part };

  bool has_nodes(const Spec& spec, std::size_t layer);
  bool is_cut_off(const Spec& spec, Way way);

  const Topology& topology_;
  CostModel& costs_;
  Effort& effort_;
  std::vector<bool> seen_;  // by node
  std::vector<NodeIndex> reached_;
};

}  // namespace hollowmere::planner
