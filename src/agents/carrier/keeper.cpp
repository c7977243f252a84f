#include "carrier/keeper.h"

#include <algorithm>

#include "base/codec.h"
#include "model/state.h"

namespace hollowmere::carrier {

Keeper::Keeper(std::unique_ptr<Shelf> shelf) : shelf_(std::move(shelf)) {
  try {
    if (shelf_) kept_ = decode<StageStates>(shelf_->read());
  } catch (const DecodeError&) {
    // The shelf is empty. The next turn and the sink are told that the state begins anew.
  }
}

const StageState* Keeper::usable(const protocol::HoldingView& holding, std::uint64_t key) const {
  const StageState* state = find_state(kept_, key);
  const std::vector<Stage>& stages = holding.spec->stages;
  for (std::size_t stage = 0; state != nullptr && stage < stages.size(); ++stage) {
    if (stages[stage].state_bytes > 0 && state_key(holding, stage) == key)
      return std::ssize(state->bytes) <= stages[stage].state_bytes ? state : nullptr;
  }
  return nullptr;
}

attachment::Buffer Keeper::to_return(const protocol::HoldingView& holding, hollowmere::Message message) const {
  StageStates states;
  for (const std::size_t stage : states_in(*holding.spec, message)) {
    if (const StageState* state = usable(holding, state_key(holding, stage))) states.push_back(*state);
  }
  return with_states({}, states);
}

bool Keeper::continues(const protocol::HoldingView& holding, const StageStates& states) const {
  return std::ranges::all_of(states, [&](const StageState& state) {
    const StageState* kept = usable(holding, state.key);
    return state.parent == (kept == nullptr ? 0 : kept->name);
  });
}

bool Keeper::repeats(const StageStates& states) const {
  return std::ranges::all_of(states, [&](const StageState& state) {
    const StageState* kept = find_state(kept_, state.key);
    return kept != nullptr && kept->instance_us == state.instance_us && kept->parent == state.parent;
  });
}

void Keeper::keep(const protocol::HoldingView& holding, const StageStates& states) {
  if (kept_.empty() && states.empty()) return;
  StageStates next = states;
  // A stage that the frame did not reach has missed nothing, since a program before it has skipped.
  for (const StageState& state : kept_) {
    if (find_state(states, state.key) == nullptr && usable(holding, state.key) != nullptr)
      ++next.emplace_back(state).skipped;
  }
  kept_ = std::move(next);
  if (shelf_) shelf_->write(encode(kept_));
}

}  // namespace hollowmere::carrier
