#include "carrier/witness.h"

#include <algorithm>

#include "base/codec.h"

namespace hollowmere::carrier {
namespace {

// Far more than one agent can carry at a time.
constexpr std::size_t kMostChains = 2'048;
// 48 Mbit/s.
constexpr Micros kAnswerBytesPerMicro = 6;
constexpr Micros kLongestBurst = 10 * kMillisecond;

// Recollection::newest never takes a returned state from which another has been made.
Recollection without_replaced_bytes(Recollection known) {
  for (StageState& state : known.returned) {
    const auto is_its_child = [&](const Recollection::Made& one) { return one.state.key == state.key; };
    if (std::ranges::any_of(known.made, is_its_child)) state.bytes.clear();
  }
  return known;
}

}  // namespace

void Recollection::add(Recollection other) {
  if (other.returned_us > returned_us) {
    returned_us = other.returned_us;
    returned = std::move(other.returned);
  }
  const auto rank = [](const Made& one) { return std::pair(one.deadline_us, one.state.name); };
  for (Made& next : other.made) {
    const auto known = std::ranges::find(made, next.state.key, [](const Made& one) { return one.state.key; });
    if (known == made.end()) {
      made.push_back(std::move(next));
    } else if (rank(next) > rank(*known)) {
      *known = std::move(next);
    }
  }
  std::erase_if(made, [&](const Made& one) { return one.deadline_us <= returned_us; });
}

StageStates Recollection::newest() const {
  StageStates states;
  for (const Made& one : made) {
    StageState& state = states.emplace_back(one.state);
    // The sink has yet to be told that its line has begun anew (Keeper::to_return).
    if (const StageState* before = find_state(returned, state.key); before != nullptr && before->parent == 0)
      state.parent = 0;
  }
  for (const StageState& state : returned) {
    if (find_state(states, state.key) == nullptr) states.push_back(state);
  }
  return states;
}

void Witness::begin_anew(const Moment& now) {
  memory_.clear();
  began_local_ = next_answer_local_ = now.local;
  forgotten_us_ = -kNever;
}

void Witness::note(Key key, Recollection seen) {
  if (memory_.size() >= kMostChains && !memory_.contains(key)) make_room();
  memory_[key].add(std::move(seen));
}

void Witness::make_room() {
  const auto oldest = std::ranges::min_element(memory_, {}, [](const auto& entry) { return entry.second.returned_us; });
  forgotten_us_ = std::max(forgotten_us_, oldest->second.returned_us);
  memory_.erase(oldest);
}

void Witness::note_return(const Flow& flow, const Label& label, StageStates states) {
  // A program on trial that has left no state has ended none, and an abort would need the old program's.
  if (states.empty() && flow.holding.is_candidate) return;
  const hollowmere::Message message = flow.places[label.frame.hop].message;
  note({flow.grant().chain, source_of(message)},
       {label.taken_us + delay_of(*flow.holding.spec, message), std::move(states)});
}

void Witness::ask(const protocol::Testimony& question) {
  const auto same = std::ranges::find_if(asked_, [&](const protocol::Testimony& one) {
    return one.chain == question.chain && one.sink == question.sink && one.witness == question.witness;
  });
  if (same != asked_.end()) {
    *same = question;
  } else if (asked_.size() < kMostChains) {
    asked_.push_back(question);
  }
}

void Witness::answer(const Moment& now, std::vector<protocol::Testimony>& answers) {
  for (; next_answer_local() <= now.local; asked_.pop_front()) {
    protocol::Testimony& testimony = answers.emplace_back(asked_.front());
    const auto found = memory_.find({testimony.chain, testimony.sink});
    testimony.answer = encode(found == memory_.end() ? Recollection() : without_replaced_bytes(found->second));
    testimony.remembers_from_us = std::max(now.plant - (now.local - began_local_), forgotten_us_);
    next_answer_local_ =
        std::max(next_answer_local_, now.local - kLongestBurst) + std::ssize(*testimony.answer) / kAnswerBytesPerMicro;
  }
}

}  // namespace hollowmere::carrier
