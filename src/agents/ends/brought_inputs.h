#pragma once

#include <algorithm>
#include <vector>

#include "frames/message.h"
#include "model/remnant.h"

namespace hollowmere::carrier {

// Remembers, for one sink, which inputs of joins each grant has brought within a trial's length. That is long enough
// for a stray loss on the old path to end no move, and short enough for a camera that has gone to hold up none.
class BroughtInputs {
 public:
  void note(const Flow& flow, const Message& message, Micros now_local) {
    const InputSet inputs = message.label.inputs.brought;
    if (inputs == 0 || !message.is_alive() || flow.removed()) return;
    std::erase_if(recent_, [&](const Brought& one) {
      return one.until_local < now_local || (one.grant == flow.holding.id && (one.inputs & ~inputs) == 0);
    });
    recent_.push_back({flow.holding.id, flow.holding.generation, inputs, now_local + trial_us(*flow.holding.spec)});
  }

  void forget(GrantId grant) {
    std::erase_if(recent_, [grant](const Brought& one) { return one.grant == grant; });
  }

  // Whether the flow is a move's new grant, and has lost an input that an older one still brings.
  [[nodiscard]] bool is_worse(const Flow& flow, const Label& label, Micros now_local) const {
    const protocol::HoldingView& holding = flow.holding;
    if (holding.phase != Phase::installing || holding.is_repair || flow.is_rescue) return false;
    return std::ranges::any_of(recent_, [&](const Brought& one) {
      return one.grant < holding.id && one.generation == holding.generation && one.until_local >= now_local &&
             (one.inputs & label.inputs.lost) != 0;
    });
  }

 private:
  struct Brought {
    GrantId grant = 0;
    Revision generation = 0;
    InputSet inputs = 0;
    Micros until_local = 0;
  };

  std::vector<Brought> recent_;
};

}  // namespace hollowmere::carrier
