#pragma once

// Which job to take off an edge node so that a longer one fits in its place, with the free slots on either side.
// That job needs a place in turn. If it takes a long gap, the next request is refused instead, so it is often better to
// eject a still shorter one, and so on. Such an ejection chain gathers slivers that no job could use.

#include <absl/functional/function_ref.h>
#include <span>
#include <vector>

#include "admission/holders.h"

namespace hollowmere::admission {

// It looks at lanes alone, so the planner has to confirm each step.
class Ejections {
 public:
  struct Way {
    const Chain* chain = nullptr;  // null for a gap that is free already
    NodeIndex node = 0;
    double cost = 0;  // of all the gaps that it spends, to the end of the ejection chain
  };

  // For chains with the spec's period, on the edge nodes among the resources.
  Ejections(const Holders& holders, const Spec& spec, std::span<const ResourceIndex> resources,
            absl::FunctionRef<bool(const Chain&)> may_leave);

  // The cheapest first.
  [[nodiscard]] std::vector<Way> ways_for(const Stage& stage) const;

 private:
  // In slots.
  struct Job {
    const Chain* chain = nullptr;
    NodeIndex node = 0;
    std::int32_t length = 0;
    std::int32_t free_before = 0;
    std::int32_t free_after = 0;

    [[nodiscard]] std::int32_t room() const { return free_before + length + free_after; }
  };

  void survey(const Holders& holders, NodeIndex node, absl::FunctionRef<bool(const Chain&)> may_leave);
  [[nodiscard]] double cost_of_gap(std::int32_t length) const;
  [[nodiscard]] double cost_of_ejecting(const Job& job, std::int32_t length) const;

  const Plant& plant_;
  std::int32_t period_;             // in slots
  std::int32_t longest_ = 0;        // of the spec's jobs
  std::vector<Job> jobs_;           // the shortest first
  std::vector<std::int32_t> gaps_;  // ascending
  std::vector<double> least_;       // by length: the cost of the cheapest way
};

}  // namespace hollowmere::admission
