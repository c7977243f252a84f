#pragma once

// A graph is planned as a series of lines. The first leads from a source to a sink, and each later one starts at a
// message that has its place, and ends at a sink or at a job that has its place.

#include <optional>
#include <vector>

#include "planner/graph_draft.h"
#include "planner/topology.h"

namespace hollowmere::planner {

struct Branch {
  // A stage that gets its place with this branch.
  struct Job {
    std::size_t stage = 0;
    Slots wait = 0;  // an estimate of how much later than this branch its other inputs can be there
  };

  Message from = Message::none;
  absl::InlinedVector<Job, 4> jobs;
  std::optional<std::size_t> join;  // the stage at which it ends
  Sink sink;                        // otherwise
};

struct Branches {
  std::vector<Branch> all;  // in the order in which to place them: those with the least time to spare first
  // Of the sink that has most: the branches that each path to it passes, summed over its paths. If each branch takes
  // this part of the risk, the sum of the paths' bounds is within it.
  std::size_t shares = 1;
};

// What the draft lacks of the remnant. The way to the `urgent` node is taken to be the tightest. With
// `leads_with_state`, the return of a state comes first instead, and its stage does not wait for its frames.
Branches branches_of(Topology& topology, const Spec& spec, const Remnant& remnant, const GraphDraft& draft,
                     std::optional<NodeIndex> urgent, bool leads_with_state);

// For a join that was put on a node which is far out of the way of some of its paths: the nodes that may run it and are
// much closer to the best. Empty if the node is about as good as any.
std::vector<NodeIndex> better_hosts(Topology& topology, const Spec& spec, const Remnant& remnant, std::size_t join,
                                    NodeIndex tried);

// Roughly the slots from one node to another, with a guard on every link.
Slots distance_between(Topology& topology, NodeIndex from, NodeIndex to);

}  // namespace hollowmere::planner
