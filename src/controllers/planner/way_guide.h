#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <cstdint>
#include <vector>

#include "model/ways.h"
#include "planner/marks.h"

namespace hollowmere::planner {

// Holds a route search to the ways of passive switches. Such a search keeps numbered labels, each for one path to a
// node, and drops a label if a better one has reached the same switch. At a passive switch a path can go on only along
// the trees that have all its links since the last agent. So a label is kept there if it is the best for any one tree.
class WayGuide {
 public:
  using Label = std::uint32_t;
  using Test = absl::FunctionRef<bool(Label known)>;

  // Both must outlive this.
  WayGuide(const Plant& plant, const Marks& marks) : plant_(plant), marks_(marks) {}

  // Labels compete only with those of the same message. `target` is where the route ends.
  void begin_message(NodeIndex target, const SearchFilter& filter);

  // Whether a label's path may go on over a paced link.
  [[nodiscard]] bool allows(Label from, ResourceIndex link) const;
  // Offers a new label, which such a link has brought to a passive switch, and says whether it is worth keeping. The
  // tests say whether it is no better than a known label, and whether it is better in every respect.
  bool keeps(Label label, Label from, ResourceIndex link, Test is_no_better_than, Test beats);
  // Whether keeps() would say no. It changes nothing.
  [[nodiscard]] bool would_lose(Label from, ResourceIndex link, Test is_no_better_than) const;
  // Of a label at a passive switch: whether later ones have beaten it on all its trees.
  [[nodiscard]] bool is_beaten(Label label) const { return trails_[label].best_for.none(); }

 private:
  // A label's path since the last agent.
  struct Trail {
    TreeSet best_for;
    ResourceIndex first;
    ResourceIndex last;
    Label before = 0;
    Label rival = 0;  // the previous label with which it competes; 0 is the start of the search, and means none
  };

  [[nodiscard]] Trail trail_after(Label from, ResourceIndex link) const;
  [[nodiscard]] std::pair<NodeIndex, ResourceIndex> contest_of(const Trail& trail) const;
  [[nodiscard]] bool is_closed(Label from, ResourceIndex last) const;

  const Plant& plant_;
  const Marks& marks_;
  NodeIndex target_;
  bool heeds_closed_ = false;
  std::vector<Trail> trails_;  // by label, for those at passive switches
  // By switch. Paths that may end where others may not are told apart by their first link.
  absl::flat_hash_map<std::pair<NodeIndex, ResourceIndex>, Label> latest_;
};

}  // namespace hollowmere::planner
