#pragma once

// What the ledger records about the states of a chain's stages (model/state.h). It never holds their bytes.

#include <cstdint>
#include <vector>

#include "base/tags.h"
#include "model/spec.h"

namespace hollowmere {

// An edge node on which a grant has had a stage with state, and the sink that keeps that state.
struct StateWitness {
  NodeIndex sink = 0;
  NodeIndex node = 0;
  Micros since_us = 0;       // when the first grant of this stay was made
  Micros until_us = kNever;  // when the last was freed
  // The deadline of its last frame, once the sources have confirmed that they send it no more.
  Micros last_due_us = kNever;
  bool operator==(const StateWitness&) const = default;

  TAGS(sink = 1, node = 2, since_us = 3, until_us = 4, last_due_us = 5);
};

// A result of a spec that lacks this state has ended its line, if that began before then.
struct StateEnding {
  std::uint64_t key = 0;  // as in carrier::StageState
  Micros instance_us = 0;
  bool operator==(const StateEnding&) const = default;

  TAGS(key = 1, instance_us = 2);
};

// An agent has taken over the keeping of a sink's states, so those that any other has saved are out of date.
struct StateClaim {
  NodeIndex sink = 0;
  std::int64_t number = 0;  // that agent's choice, which it saves with the states; the first keeper has 0, and no entry
  // The last states that have ended at that sink. A witness that was cut off meanwhile still remembers them.
  std::vector<StateEnding> endings;
  bool operator==(const StateClaim&) const = default;

  TAGS(sink = 1, number = 2, endings = 3);
};

// A stage with state: the marks by which it is known again in another spec, and the identity of its state.
struct NamedState {
  std::uint64_t identity = 0;
  ProgramKey program = 0;
  std::uint64_t name = 0;          // a hash of the stage's name, or 0 if it has none
  std::uint64_t inputs = 0;        // a hash of the sources, and the programs and names of the stages, that lead to it
  std::vector<NodeIndex> sources;  // that lead to it; ascending
  std::uint32_t depth = 0;         // how many stages with state and the same program lead to it
  NodeIndex sink = 0;
  bool operator==(const NamedState&) const = default;

  TAGS(identity = 1, program = 2, name = 3, inputs = 4, sources = 5, depth = 6, sink = 7);
};

// The stages with state of one spec, in its order (model/state_names.h).
struct StateNames {
  std::vector<NamedState> states;
  bool operator==(const StateNames&) const = default;

  TAGS(states = 1);
};

}  // namespace hollowmere
