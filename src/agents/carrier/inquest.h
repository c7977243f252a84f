#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "carrier/questions.h"
#include "carrier/witness.h"

namespace hollowmere::carrier {

// Gets a keeper the newest states, if it lacks them or cannot show that its own are the newest.
//
// It asks the witnesses. An old state would repeat what the sink has heard, so their word counts only if no witness
// that is silent, or has lost its memory, can have made a newer one. It also has the ledger record the keeper's claim,
// which puts the states that any other machine has saved in doubt.
class Inquest {
 public:
  // `may_claim` is false while the cluster's feature version has no claims.
  Inquest(const protocol::HoldingView& holding, NodeIndex sink, bool may_claim, Questions& questions,
          const Moment& now);

  // Takes the claim that the ledger now has. False if that is a rival's, whose states this inquest may not find.
  bool follow_claim(std::int64_t claim);
  // The one that the ledger has, which is this inquest's own by the time of the verdict.
  [[nodiscard]] std::int64_t claim() const { return claim_; }

  // Reads the answers, and adds the claim to `messages` if that is due. None while it goes on, and empty if the states
  // are lost.
  std::optional<StageStates> verdict(const Moment& now, std::vector<protocol::Testimony>& messages);

 private:
  struct Summoned {
    StateWitness witness;
    Micros unknown_until_us = 0;                          // nobody has told what it made before then
    std::shared_ptr<const Questions::Question> question;  // null once its answer has been read
  };

  void read_answer(Summoned& one);
  [[nodiscard]] bool may_hide_newer(const Summoned& one) const;

  Questions* questions_;
  Micros margin_us_;
  std::vector<Summoned> summoned_;
  Recollection known_;
  std::int64_t claim_;
  std::optional<protocol::Testimony> own_claim_;  // until the ledger has it
  Micros next_claim_local_;
};

}  // namespace hollowmere::carrier
