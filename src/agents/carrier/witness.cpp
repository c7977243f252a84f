#include "carrier/witness.h"

#include <algorithm>

#include "base/codec.h"

namespace hollowmere::carrier {
namespace {

// Far more than one agent can carry at a time.
constexpr std::size_t kMostChains = 2'048;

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
  began_local_ = now.local;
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

protocol::Testimony Witness::answer(protocol::Testimony question, const Moment& now) const {
  const auto found = memory_.find({question.chain, question.sink});
  question.answer = encode(found == memory_.end() ? Recollection() : found->second);
  question.remembers_from_us = std::max(now.plant - (now.local - began_local_), forgotten_us_);
  return question;
}

}  // namespace hollowmere::carrier
