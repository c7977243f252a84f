#include "turns/turn_states.h"

#include <algorithm>

#include "model/state.h"
#include "model/state_copy.h"

namespace hollowmere::carrier {

TurnStates::TurnStates(const Flow& flow, std::size_t stage, std::vector<Message>& inputs, Witness& witness) {
  const Spec& spec = *flow.holding.spec;
  holds_states_ = !states_in(spec, made_by(stage)).empty();
  if (!holds_states_) return;
  has_own_ = spec.stages[stage].state_bytes > 0;
  if (has_own_) {
    const Sink keeper = keeper_of(spec, stage);
    witness_ = &witness;
    keeper_ = {flow.grant().chain, keeper.node};
    deadline_us_ = keeper.deadline_us;
    is_copy_ = is_copy(spec.stages[stage]);
    is_trial_ = flow.holding.is_candidate;
    if (stage < flow.holding.state_limits.size()) most_bytes_ = flow.holding.state_limits[stage];
  }
  const auto is_return = [&](const Message& input) { return is_state_return(flow, input.label.frame.hop); };
  bool has_returned = false;
  for (Message& input : inputs) {
    StageStates states = take_states(flow, input);
    if (is_return(input)) {
      has_returned = input.is_alive();
      const auto own = std::ranges::find(states, state_key(flow.holding, stage), &StageState::key);
      if (own != states.end()) returned_ = *own;
      if (!has_returned) continue;
      returned_us_ = input.label.taken_us + delay_of(spec, sent_by(keeper_.second));
      witness.note_return(flow, input.label, std::move(states));
      continue;
    }
    for (StageState& state : states) {
      const StageState* known = find_state(states_, state.key);
      is_whole_ &= known == nullptr || known->name == state.name;
      if (known == nullptr) states_.push_back(std::move(state));
    }
  }
  is_whole_ &= has_returned || !has_own_;
  std::erase_if(inputs, is_return);
}

void TurnStates::begin(const Flow& flow, std::size_t place, attachment::Turn& turn) {
  if (!has_own_) return;
  const std::size_t stage = stage_of(flow.places[place].message);
  const Micros instance_us = micros(turn.instance.name);
  has_turn_ = true;
  StageState& next = states_.emplace_back(
      StageState{.key = state_key(flow.holding, stage),
                 .name = name_of_state(flow.holding, flow.path[place], instance_us, returned_ ? returned_->name : 0),
                 .instance_us = instance_us,
                 .since_us = instance_us});
  if (returned_) {
    const Cycles cycles(flow);
    const std::int64_t between = cycles.containing(instance_us) - cycles.containing(returned_->instance_us) - 1;
    turn.missed = static_cast<std::uint32_t>(std::clamp<std::int64_t>(between - returned_->skipped, 0, UINT32_MAX));
    next.parent = returned_->name;
    next.since_us = returned_->since_us;
    next.bytes = std::move(returned_->bytes);
  }
  turn.state = attachment::Buffer::copy_of(next.bytes);
  turn.state_bytes = flow.holding.spec->stages[stage].state_bytes;
  turn.trial_state_bytes = most_bytes_;
  // A late copy of a line's first frame has the same instance, but gets the state that this frame has left.
  if (!returned_) turn.state_since = turn.instance.name;
  returned_us_ = instance_us + delay_of(*flow.holding.spec, sent_by(keeper_.second));
}

attachment::Buffer TurnStates::end(attachment::Buffer made, const std::optional<attachment::Buffer>& kept) {
  if (!holds_states_) return made;
  if (kept && has_own_) states_.back().bytes = kept->text();
  // The witness has noted the return already, unless that was empty.
  Recollection seen{returned_us_};
  for (const StageState& state : std::span(states_).last(is_copy_ ? states_.size() : has_turn_ ? 1 : 0))
    seen.made.push_back({state.instance_us + deadline_us_, state});
  if (!seen.made.empty()) witness_->note(keeper_, std::move(seen), is_trial_);
  return with_states(made, std::exchange(states_, {}));
}

}  // namespace hollowmere::carrier
