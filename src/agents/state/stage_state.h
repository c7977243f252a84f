#pragma once

// A stage's state as it travels in messages. model/state.h has the way that it takes.
//
// A message that holds states ends with them, behind the bytes that its program has made. So links, shared slots and
// fallbacks carry them like any other bytes.

#include <optional>
#include <string>
#include <vector>

#include "frames/message.h"

namespace hollowmere::carrier {

// What one turn of a stage has left.
struct StageState {
  std::uint64_t key = 0;      // of its stage (state_key)
  std::uint64_t name = 0;     // of the turn that left it; two copies of a stage differ in this
  std::uint64_t parent = 0;   // the name of the state that this turn began with, or 0 if it began with none
  Micros instance_us = 0;     // of this turn
  Micros since_us = 0;        // the instance of the turn with which its line began
  std::uint32_t skipped = 0;  // periods since this turn in which there was no frame for it
  std::string bytes;
  PACKED_FIELDS;
};

using StageStates = std::vector<StageState>;

// The identity of the stage's state (model/state_names.h), within this life of its chain.
std::uint64_t state_key(const protocol::HoldingView& holding, std::size_t stage);

// For the state that a turn on that node makes from the parent. Never 0.
//
// Two copies of a stage make two states from one. The sink hears the one with the greater name, so that its witnesses
// can tell which that was. It is that of the node which also made the parent, and otherwise that of the older grant.
std::uint64_t name_of_state(const protocol::HoldingView& holding, NodeIndex node, Micros instance_us,
                            std::uint64_t parent);
// Whether each was made on the same node as its parent, so that no other copy's can have greater names.
bool are_unrivalled(const StageStates& states);
bool have_greater_names(const StageStates& states, const StageStates& others);

// Null if there is none with that key.
const StageState* find_state(const StageStates& states, std::uint64_t key);

// The payload of a message that holds states.
attachment::Buffer with_states(const attachment::Buffer& made, const StageStates& states);

// Takes the states off the end of a live message that is at the place which its frame names. If they make no sense, the
// message is dropped.
StageStates take_states(const Flow& flow, Message& message);

}  // namespace hollowmere::carrier
