#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <string>
#include <vector>

#include "model/spec.h"
#include "planner/topology.h"

namespace hollowmere::planner {

// What the labels of each district mean for one stage.
class NodeKinds {
 public:
  struct Fit {
    std::int32_t slots = 0;  // of the job; zero if it may not run there
    // These nodes have more labels that the stage has no use for than other nodes which may run it. Whoever needs
    // those labels cannot go elsewhere, so they are kept for them.
    bool scarce = false;
  };

  // Both must outlive this.
  NodeKinds(const Topology& topology, Effort& effort);

  // The stage must stay as it is until the next call.
  void open(const Stage& stage);
  [[nodiscard]] Fit fit(std::uint32_t district) {
    const NodeIndex sample = topology_.sample_of(district);
    for (const auto& [known, fit] : known_) {
      if (known == sample) return fit;
    }
    return find_fit(sample);
  }

 private:
  Fit find_fit(NodeIndex sample);
  std::size_t fewest_labels();

  const Topology& topology_;
  Effort& effort_;
  std::vector<NodeIndex> samples_;                                            // one node for each set of labels
  absl::flat_hash_map<std::vector<std::string>, std::size_t> fewest_labels_;  // of the nodes that meet these needs

  const Stage* stage_ = nullptr;
  absl::InlinedVector<std::pair<NodeIndex, Fit>, 8> known_;
};

}  // namespace hollowmere::planner
