#pragma once

#include <optional>
#include <span>

#include "state/stage_state.h"
#include "state/witness.h"

namespace hollowmere::carrier {

// The states that pass one turn of a stage: its own, which its keeper has sent back, and those of the stages before it,
// which it only hands on. In a chain without state this holds nothing and changes nothing.
class TurnStates {
 public:
  TurnStates() = default;
  // Takes the states off the stage's inputs, and the keeper's message out of them. Each input names its place.
  // The witness is shown that message, and the state that the turn leaves.
  TurnStates(const Flow& flow, std::size_t stage, std::vector<Message>& inputs, Witness& witness);

  // False if the stage's own state has not come, or if its inputs stem from two different turns of an earlier stage.
  [[nodiscard]] bool is_whole() const { return is_whole_; }

  // Gives the turn its state. The flow's place is the one at which the stage leaves its output.
  void begin(const Flow& flow, std::size_t place, attachment::Turn& turn);
  // False if the spec that an abort would bring back has no room for what the program has kept.
  [[nodiscard]] bool may_keep(const std::optional<attachment::Buffer>& kept) const {
    return !kept || kept->size() <= most_bytes_;
  }
  // The payload that goes on, given what the program has made and kept. Without a turn, give it nothing.
  [[nodiscard]] attachment::Buffer end(attachment::Buffer made, const std::optional<attachment::Buffer>& kept);

 private:
  StageStates states_;                  // that go on; once a turn has begun, the stage's own is the last
  std::optional<StageState> returned_;  // none if the keeper has none for this stage
  Micros returned_us_ = -kNever;        // when the keeper sent the states back, if they have come
  bool holds_states_ = false;           // the stage's message ends with states
  bool has_own_ = false;
  bool has_turn_ = false;  // and so leaves a state
  bool is_copy_ = false;   // which has no turn, and shows the witness all that it hands on (model/state_copy.h)
  bool is_whole_ = true;
  std::size_t most_bytes_ = SIZE_MAX;
  // These four only if the stage has a state of its own.
  Witness* witness_ = nullptr;
  Witness::Key keeper_;
  Micros deadline_us_ = 0;  // of that sink
  bool is_trial_ = false;
};

}  // namespace hollowmere::carrier
