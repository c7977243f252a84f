#include "carrier/inquest.h"

#include <algorithm>

#include "base/codec.h"
#include "model/timers.h"

namespace hollowmere::carrier {
namespace {

constexpr Micros kAskEvery = 100 * kMillisecond;
// The chain gives no result meanwhile, and a witness that is silent for so long has failed too.
constexpr int kMostRounds = micros(timers::kPromise) / kAskEvery;

}  // namespace

// A keeper can take a state for up to a period after it was made, and a grant runs on until its agents hear of its end.
Inquest::Inquest(const protocol::HoldingView& holding, NodeIndex sink, const Moment& now)
    : question_{.chain = holding.grant->chain, .sink = sink, .asked_us = now.plant},
      life_(holding.stateful_since_us),
      margin_us_(holding.spec->period_us + micros(timers::kMaxLag)),
      next_ask_local_(now.local) {
  for (const StateWitness& witness : holding.state_witnesses) {
    if (witness.sink == sink) summoned_.push_back({witness, witness.until_us});
  }
}

bool Inquest::may_hide_newer(const Summoned& one) const {
  return one.unknown_until_us > one.witness.since_us &&
         one.unknown_until_us > std::max<Micros>(known_.returned_us, 0) - margin_us_;
}

void Inquest::ask(const Moment& now, std::vector<protocol::Testimony>& questions) {
  if (now.local < next_ask_local_) return;
  next_ask_local_ = now.local + kAskEvery;
  ++rounds_;
  for (const Summoned& one : summoned_) {
    if (!one.has_answered) questions.emplace_back(question_).witness = one.witness.node;
  }
}

void Inquest::hear(const protocol::Testimony& testimony) try {
  if (testimony.chain != question_.chain || testimony.sink != question_.sink ||
      testimony.asked_us != question_.asked_us)
    return;
  const auto told = decode<Recollection>(*testimony.answer);
  for (Summoned& one : summoned_) {
    if (one.witness.node != testimony.witness) continue;
    // What is older is of an earlier life of the chain, or of a time after which the sink gave its states up.
    if (told.returned_us >= one.witness.since_us) known_.add(told);
    one.unknown_until_us = std::min(one.unknown_until_us, testimony.remembers_from_us);
    one.has_answered = true;
  }
} catch (const DecodeError&) {
  // It counts as silence.
}

std::optional<StageStates> Inquest::verdict() const {
  bool is_sure = true;
  for (const Summoned& one : summoned_) {
    if (!may_hide_newer(one)) continue;
    if (!one.has_answered && rounds_ <= kMostRounds) return std::nullopt;
    is_sure = false;
  }
  return is_sure ? known_.newest() : StageStates();
}

}  // namespace hollowmere::carrier
