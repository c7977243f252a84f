#pragma once

#include <optional>
#include <vector>

#include "carrier/witness.h"

namespace hollowmere::carrier {

// Asks the witnesses for the states that a keeper has lost. An old state would repeat what the sink has heard. So their
// word counts only if no witness that is silent, or has lost its memory, can have made a newer one.
class Inquest {
 public:
  Inquest(const protocol::HoldingView& holding, NodeIndex sink, const Moment& now);

  // The `stateful_since_us` of the states that it is about.
  [[nodiscard]] Micros life() const { return life_; }
  // Adds the questions that are due.
  void ask(const Moment& now, std::vector<protocol::Testimony>& questions);
  [[nodiscard]] Micros next_ask_local() const { return next_ask_local_; }
  void hear(const protocol::Testimony& testimony);
  // None while it goes on. Empty if the states are lost.
  [[nodiscard]] std::optional<StageStates> verdict() const;

 private:
  struct Summoned {
    StateWitness witness;
    Micros unknown_until_us = 0;  // nobody has told what it made before then
    bool has_answered = false;
  };

  [[nodiscard]] bool may_hide_newer(const Summoned& one) const;

  protocol::Testimony question_;
  Micros life_;
  Micros margin_us_;
  std::vector<Summoned> summoned_;
  Recollection known_;
  Micros next_ask_local_;
  int rounds_ = 0;
};

}  // namespace hollowmere::carrier
