#pragma once

// What an edge node remembers of the states that pass its stages. No turn ever begins with these. They are only for a
// keeper that has lost its own (carrier/inquest.h).

#include <absl/container/btree_map.h>
#include <optional>
#include <utility>
#include <vector>

#include "carrier/stage_state.h"
#include "protocol/testimony.h"

namespace hollowmere::carrier {

// The newest that is known of one keeper's states, by one witness or by several together.
struct Recollection {
  struct Made {
    Micros deadline_us = 0;  // until then the keeper could take it
    StageState state;
    TAGS(deadline_us = 1, state = 2);
  };

  Micros returned_us = -kNever;
  StageStates returned;    // which the keeper had then
  std::vector<Made> made;  // for each stage, the last state that it may have taken since
  TAGS(returned_us = 1, returned = 2, made = 3);

  // The order of the calls does not matter.
  void add(Recollection other);
  // Each is that of the last result that the sink has heard, or was made from it.
  [[nodiscard]] StageStates newest() const;
};

class Witness {
 public:
  using Key = std::pair<ChainKey, NodeIndex>;  // a chain, and the sink that keeps its states

  // When the process begins, and when plant time steps.
  void begin_anew(const Moment& now);
  void note(Key key, Recollection seen);
  [[nodiscard]] protocol::Testimony answer(protocol::Testimony question, const Moment& now) const;

 private:
  void make_room();

  // An agent cannot tell a revoked chain from a retired one, so these outlast their grants.
  absl::btree_map<Key, Recollection> memory_;
  Micros began_local_ = 0;
  Micros forgotten_us_ = -kNever;  // the newest return that has had to make room
};

}  // namespace hollowmere::carrier
