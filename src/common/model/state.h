#pragma once

// How a stage's state travels. It goes with the stage's result to the sink, whose agent is its
// keeper. For each frame the keeper sends it back to the stage, at the deadline of the frame before:
//
//   camera ──► detector ──► tracker ──result and state──► keeper ──result──► sink
//                              ▲                            │
//                              └───────────state────────────┘
//
// So whichever node runs the turn, it begins with the state of the last result that the sink has heard. To the planner,
// the proof and the agents' control side, the keeper is one more source of a graph, and the stage is a join.
//
// The nodes that have run the stage are its witnesses. Between them they have made every state that the sink has heard
// of. So a keeper whose machine has lost its memory asks them, through a controller (state/inquest.h).

#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <span>

#include "model/graph.h"
#include "model/state_records.h"

namespace hollowmere {

inline constexpr std::int32_t kMaxStateBytes = 64 << 10;
// What a state takes in a message beyond its own bytes (state/stage_state.h).
inline constexpr std::int32_t kStateHeadBytes = 64;
// By one keeper: those of a spec on trial, and those of the spec that an abort would bring back.
inline constexpr std::size_t kMostKeptStates = 2 * kMaxGraphStages;

bool has_state(const Spec& spec);

// The identity of a state in a chain's first spec, and in any for which the ledger has no names (model/state_names.h).
// Agents of release 0.5.0 know no other, and have saved their states under it.
std::uint64_t identity_by_position(const Spec& spec, std::size_t stage);

// The number of the sink's claim, or 0 if it still has its first keeper.
std::int64_t claim_of(std::span<const StateClaim> claims, NodeIndex sink);

// When the sink got its first witness, or never if it has none.
Micros keeps_since_us(std::span<const StateWitness> witnesses, NodeIndex sink);

// The one sink that a stage with state leads to.
Sink keeper_of(const Spec& spec, std::size_t stage);

// The spec's sources, and then its keepers: all that send a message of their own in each period.
Sources senders_of(const Spec& spec);

// Whether the message is the one in which a keeper sends states back.
bool is_state_return(const Spec& spec, Message message);

// The stages whose states the message holds. A stage's message holds its own and those of the stages before it.
absl::InlinedVector<std::size_t, 2> states_in(const Spec& spec, Message message);
// The room that those states take in the message.
std::int32_t state_bytes_in(const Spec& spec, Message message);

// How long after a release its sender has the message. A keeper must wait for the deadline of the frame before. For a
// source's frame it is 0.
std::int32_t delay_of(const Spec& spec, Message message);

}  // namespace hollowmere
