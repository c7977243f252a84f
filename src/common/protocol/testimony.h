#pragma once

// How a keeper that has lost its states gets them back from their witnesses (model/state.h).

#include <optional>
#include <string>
#include <vector>

#include "base/tags.h"
#include "model/chain.h"

namespace hollowmere::protocol {

// A keeper repeats no question and no claim sooner.
inline constexpr Micros kAskWitnessEvery = 100 * kMillisecond;

// A question from the agent of a sink to that of a witness, or the same with its answer. A controller only passes it
// on. It may be lost, so the keeper asks again.
struct Testimony {
  ChainKey chain = kNoChain;
  NodeIndex sink = 0;
  NodeIndex witness = 0;
  Micros asked_us = 0;                // tells the answers to two inquests apart
  std::optional<std::string> answer;  // an encoded carrier::Recollection
  Micros remembers_from_us = 0;       // what the witness's node did before then is not in the answer
  // If set, this is no question. It asks the ledger for a StateClaim with the number `asked_us`, in place of this one.
  std::optional<std::int64_t> replaced_claim;
  std::vector<StateEnding> endings;  // of that claim
  TAGS(chain = 1, sink = 2, witness = 3, asked_us = 4, answer = 5, remembers_from_us = 6, replaced_claim = 7,
       endings = 8);
};

}  // namespace hollowmere::protocol
