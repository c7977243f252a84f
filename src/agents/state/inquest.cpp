#include "state/inquest.h"

#include <algorithm>
#include <iterator>

#include "base/codec.h"
#include "model/timers.h"

namespace hollowmere::carrier {

// A keeper can take a state for up to a period after it was made, and a grant runs on until its agents hear of its end.
Inquest::Inquest(const protocol::HoldingView& holding, NodeIndex sink, Questions& questions, const Moment& now)
    : questions_(&questions), margin_us_(holding.spec->period_us + micros(timers::kMaxLag)) {
  protocol::Testimony message{.chain = holding.grant->chain, .sink = sink, .asked_us = now.plant};
  const std::int32_t stated_bytes = state_bytes_in(*holding.spec, sent_by(sink));
  const std::size_t bytes = stated_bytes > 0 ? stated_bytes : kMaxStateBytes;  // else they are another spec's states
  for (const StateWitness& witness : holding.state_witnesses) {
    // A timed spec's node has made no state before its time, and makes none while this lasts.
    if (witness.sink != sink || witness.since_us > now.plant + margin_us_) continue;
    message.witness = witness.node;
    const auto same = std::ranges::find(summoned_, witness.node, [](const Summoned& one) { return one.witness.node; });
    summoned_.push_back({witness, witness.until_us,
                         same != summoned_.end() ? same->question : questions.add(message, bytes, now.local)});
  }
}

bool Inquest::may_hide_newer(const Summoned& one, const Recollection& known) const {
  return one.unknown_until_us > one.witness.since_us && one.witness.last_due_us > known.returned_us &&
         one.unknown_until_us > std::max<Micros>(known.returned_us, 0) - margin_us_;
}

void Inquest::read_answer(Summoned& one) try {
  const std::shared_ptr<const Questions::Question> question = std::exchange(one.question, nullptr);
  Decoder decoder(*question->answer->answer);
  std::vector<Recollection> told{decoder.get<Recollection>()};
  while (!decoder.done()) told.push_back(decoder.get<Recollection>());
  // What is older is of an earlier life of the chain, or of a time after which the sink gave its states up.
  const auto counts = [&](const Recollection& each) { return each.returned_us >= one.witness.since_us; };
  if (counts(told.front())) known_.add(told.front());
  if (const Recollection& before = told[told.size() > 1 ? 1 : 0]; counts(before)) before_trial_.add(before);
  std::ranges::copy_if(told, std::back_inserter(told_), counts);
  one.unknown_until_us = std::min(one.unknown_until_us, question->answer->remembers_from_us);
} catch (const DecodeError&) {
  // It has told nothing.
}

// One spec on trial may have gone on with a state that the next has left out.
StageStates Inquest::left_out_on_trial() const {
  StageStates states;
  for (const StageState& before : before_trial_.newest()) {
    if (known_.has_seen(before.key)) continue;
    Recollection last = before_trial_;
    last.add({.endings = known_.endings});
    for (const Recollection& one : told_) {
      if (one.has_seen(before.key)) last.add(one);
    }
    const StageStates newest = last.newest();
    if (const StageState* state = find_state(newest, before.key)) states.push_back(*state);
  }
  return states;
}

std::optional<StageStates> Inquest::verdict(const Moment& now) {
  for (Summoned& one : summoned_) {
    if (one.question && one.question->answer) read_answer(one);
  }
  bool is_sure = true;
  for (const Summoned& one : summoned_) {
    if (!may_hide_newer(one, known_)) continue;
    if (one.question && !questions_->is_in_vain(*one.question, now.local)) return std::nullopt;
    is_sure = false;
  }
  if (!is_sure) return StageStates();
  StageStates states = known_.newest();
  if (std::ranges::any_of(summoned_, [&](const Summoned& one) { return may_hide_newer(one, before_trial_); }))
    return states;
  std::ranges::move(left_out_on_trial(), std::back_inserter(states));
  return states;
}

}  // namespace hollowmere::carrier
