#include "carrier/keeper.h"

#include <algorithm>

#include "base/codec.h"
#include "model/state.h"

namespace hollowmere::carrier {
namespace {

// What a shelf holds before the states.
struct ShelfHead {
  std::optional<Micros> untold_reset_us;
  Micros life = 0;
  GrantId newest_grant = 0;
  TAGS(untold_reset_us = 1, life = 2, newest_grant = 3);
};

}  // namespace

Keeper::Keeper(std::unique_ptr<Shelf> shelf) : shelf_(std::move(shelf)) {
  const std::string bytes = shelf_ ? shelf_->read() : "";
  try {
    Decoder decoder(bytes);
    const auto head = decoder.get<ShelfHead>();
    kept_ = decoder.get<StageStates>();
    untold_reset_us_ = head.untold_reset_us;
    life_ = head.life;
    newest_grants_[life_] = head.newest_grant;
  } catch (const DecodeError&) {
    // The shelf is empty. The next turn and the sink are told that the state begins anew.
  }
}

void Keeper::save() {
  if (shelf_ && !inquest_)
    shelf_->write(encode(ShelfHead{untold_reset_us_, life_, newest_grants_[life_]}) + encode(kept_));
}

void Keeper::note_grant(const protocol::HoldingView& holding, NodeIndex sink, Micros began_us, const Moment& now) {
  const auto [entry, is_new_life] = newest_grants_.try_emplace(holding.stateful_since_us);
  GrantId& newest = entry->second;
  Micros since_us = kNever;
  for (const StateWitness& witness : holding.state_witnesses) {
    if (witness.sink == sink) since_us = std::min(since_us, witness.since_us);
  }
  // While it goes on keeping, a grant that it has not had is one to another sink, in a change.
  const bool was_replaced = std::exchange(keeps_since_us_, since_us) != since_us && holding.served_grant > newest;
  if (is_new_life) inquest_.reset();
  if ((is_new_life || was_replaced) && since_us < began_us) inquest_.emplace(holding, sink, now);
  if (holding.stateful_since_us == life_ && was_replaced) kept_.clear();
  if (kept_.empty()) life_ = std::max(life_, holding.stateful_since_us);
  newest = std::max({newest, holding.id, holding.served_grant});
  save();
}

Micros Keeper::inquire(const Moment& now, std::vector<protocol::Testimony>& questions) {
  if (!inquest_) return kNever;
  inquest_->ask(now, questions);
  std::optional<StageStates> states = inquest_->verdict();
  if (!states) return now.plant + (inquest_->next_ask_local() - now.local);
  note_beginnings(*states);
  kept_ = std::move(*states);
  life_ = inquest_->life();
  inquest_.reset();
  save();
  return kNever;
}

void Keeper::note_beginnings(const StageStates& states) {
  for (const StageState& state : states) {
    if (state.parent == 0) untold_reset_us_ = state.since_us;
  }
}

void Keeper::note_told(Micros reset_us) {
  if (untold_reset_us_ != reset_us) return;
  untold_reset_us_.reset();
  save();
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
  for (StageState& state : states) state.parent = state.since_us == untold_reset_us_ ? 0 : state.name;
  return with_states({}, states);
}

bool Keeper::continues(const protocol::HoldingView& holding, const StageStates& states) const {
  return !inquest_ && std::ranges::all_of(states, [&](const StageState& state) {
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
  note_beginnings(states);
  kept_ = std::move(next);
  life_ = holding.stateful_since_us;
  save();
}

}  // namespace hollowmere::carrier
