#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>
#include <array>
#include <vector>

#include "model/chain.h"
#include "model/plant_edit.h"

namespace hollowmere::health {

struct KnownWay {
  Way name;                       // undirected
  std::array<NodeIndex, 2> ends;  // the first is the one that `name` leaves
  std::vector<PartIndex> parts;   // its links and passive switches, in that order
  bool is_stretch = false;        // it leads to a hosted device, so it has only the pings of its host
  int uses = 0;                   // as a probe, and by grants
  int settled_uses = 0;           // those of them that both its agents surely know of
};

// The ways that are in use, as probes or by grants. An agent reports only the ways that are not well, so this is how
// the leader knows which ones it vouches for.
class WaysInUse {
 public:
  using Set = absl::flat_hash_set<const KnownWay*>;

  // With the plant's probes and stretches, and no grants.
  explicit WaysInUse(PlantPtr plant);
  WaysInUse(const WaysInUse&) = delete;
  WaysInUse& operator=(const WaysInUse&) = delete;

  // The change only adds to the plant.
  void follow(const PlantChange& change);
  // A chain has a new status. Either may be null.
  void follow(const Chain* before, const Chain* after);

  [[nodiscard]] const Plant& plant() const { return *plant_; }
  // By either of its names. Null if it is not in use.
  [[nodiscard]] const KnownWay* find(const Way& way) const;
  // Those that pass the part, or end at it, in no order.
  [[nodiscard]] const Set& on(PartIndex part) const { return by_part_[part]; }

 private:
  void count(const Way& name, int uses, bool is_settled);

  PlantPtr plant_;
  absl::node_hash_map<Way, KnownWay> ways_;
  std::vector<Set> by_part_;
};

}  // namespace hollowmere::health
