#pragma once

// Which stage of a new spec goes on with which state.
//
// The ledger gives each state an identity, under which the agents keep it. A stage of a new spec inherits the identity
// of the one stage that it clearly continues, wherever the two stand in their specs. They must have the same program.
// If several stages have it, their names and their sources decide. A stage without such a match gets a new identity.
// So does one with other sources or another sink than its match.

#include <optional>
#include <span>
#include <vector>

#include "model/state_records.h"

namespace hollowmere {

// The identity of a former spec's state that no later stage may take up.
inline constexpr std::uint64_t kEndedState = 0;

// The spec's stages with state, each with its identity_by_position.
StateNames states_of(const Spec& spec);
// The indexes of the same stages in the spec.
std::vector<std::size_t> stages_with_state(const Spec& spec);

// The sources that lead to the stage, ascending.
std::vector<NodeIndex> sources_behind(const Spec& spec, std::size_t stage);

// The entry for the same stages in the same order, whatever their identities. Null if there is none.
const StateNames* find_names(std::span<const StateNames> known, const StateNames& states);

// A state tells of what its sources have seen and what its sink has heard, so it goes on only between the same ones.
inline bool have_same_ends(const NamedState& one, const NamedState& other) {
  return one.sources == other.sources && one.sink == other.sink;
}

// For each of the new states, the one that it continues, or null. Of two equal matches the earlier list's counts.
std::vector<const NamedState*> predecessors_of(const StateNames& states, std::span<const StateNames> earlier);

// The states with their identities. `present` are the chain's other specs. `former` are those that it has had, whose
// states can be taken up again unless a present spec goes on with them. `salt` is never used twice for a chain.
StateNames name_states(StateNames states, std::span<const StateNames> present, std::span<const StateNames> former,
                       std::uint64_t salt);

// The identities of the spec's states, by stage. Empty if they are those of identity_by_position.
std::vector<std::uint64_t> identities_in(std::span<const StateNames> known, const Spec& spec);

}  // namespace hollowmere
