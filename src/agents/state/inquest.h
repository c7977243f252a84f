#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "state/questions.h"
#include "state/witness.h"

namespace hollowmere::carrier {

// Asks the witnesses for the states that a keeper lacks, or cannot show to be the newest. An old state would repeat
// what the sink has heard. So their word counts only if no witness that is silent, or has lost its memory, can have
// made a newer one.
class Inquest {
 public:
  Inquest(const protocol::HoldingView& holding, NodeIndex sink, Questions& questions, const Moment& now);

  // Those that the ledger has. A witness that was cut off then has not heard of them.
  void note_endings(const std::vector<StateEnding>& endings) { known_.add({.endings = endings}); }
  // Reads the answers that have come. None while it goes on, and empty if the states are lost.
  std::optional<StageStates> verdict(const Moment& now);
  // When the keeper last sent states back, as far as the witnesses have told.

 private:
  struct Summoned {
    StateWitness witness;
    Micros unknown_until_us = 0;                          // nobody has told what it made before then
    std::shared_ptr<const Questions::Question> question;  // null once its answer has been read
  };

  void read_answer(Summoned& one);
  [[nodiscard]] bool may_hide_newer(const Summoned& one, const Recollection& known) const;
  [[nodiscard]] StageStates left_out_on_trial() const;

  Questions* questions_;
  Micros margin_us_;
  std::vector<Summoned> summoned_;
  Recollection known_;
  Recollection before_trial_;       // the same, without what has passed on specs that are still on trial
  std::vector<Recollection> told_;  // all that has gone into those two, or lies between them
};

}  // namespace hollowmere::carrier
