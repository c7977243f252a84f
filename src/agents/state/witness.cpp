#include "state/witness.h"

#include <algorithm>
#include <span>

#include "base/codec.h"

namespace hollowmere::carrier {
namespace {

// Far more than one agent can carry at a time.
constexpr std::size_t kMostChains = 2'048;
// 48 Mbit/s.
constexpr Micros kAnswerBytesPerMicro = 6;
constexpr Micros kLongestBurst = 10 * kMillisecond;
// A controller passes on none that is much longer (feed/testimony_relay.cpp).
constexpr std::size_t kLongestAnswer = kMostKeptStates * kMaxStateBytes;
// A choice matters for a period or two. This only bounds what a neighbour can make a witness remember.
constexpr std::size_t kMostChosen = 4 * kMostKeptStates;

auto rank_of(const Recollection::Made& one) { return std::pair(one.deadline_us, one.state.name); }

void add_missing(std::vector<Recollection::Made>& known, std::vector<Recollection::Made> others) {
  for (Recollection::Made& other : others) {
    const auto is_same = [&](const Recollection::Made& one) {
      return one.state.key == other.state.key && rank_of(one) == rank_of(other);
    };
    if (std::ranges::none_of(known, is_same)) known.push_back(std::move(other));
  }
}

bool leaves_a_state_out(const Recollection& next, const Recollection& known) {
  return next.returned_us > known.returned_us &&
         std::ranges::any_of(known.returned, [&](const StageState& state) { return !next.has_seen(state.key); });
}

// Recollection::newest never takes a returned state from which another has been made.
Recollection without_replaced_bytes(Recollection known) {
  for (StageState& state : known.returned) {
    const auto is_its_child = [&](const Recollection::Made& one) {
      return one.state.key == state.key && one.state.parent == state.name;
    };
    if (std::ranges::any_of(known.made, is_its_child)) state.bytes.clear();
  }
  return known;
}

// The keys of the states in it, some of them twice.
std::vector<std::uint64_t> keys_of(const Recollection& known) {
  std::vector<std::uint64_t> keys;
  for (const StageState& state : known.returned) keys.push_back(state.key);
  for (const Recollection::Made& one : known.made) keys.push_back(one.state.key);
  return keys;
}

Micros oldest_line_us(const Recollection& known) {
  Micros since_us = kNever;
  for (const StageState& state : known.newest()) since_us = std::min(since_us, state.since_us);
  return since_us;
}

// An abort needs the states from before the trial, whose lines are the oldest. The first tells when the trial began.
void drop_youngest(std::vector<Recollection>& set_aside) {
  const auto youngest = std::ranges::max_element(set_aside.begin() + 1, set_aside.end(), {}, oldest_line_us);
  for (Recollection& earlier : std::span(set_aside.begin(), youngest)) {
    std::erase_if(earlier.returned, [&](const StageState& state) { return youngest->has_seen(state.key); });
    std::erase_if(earlier.made, [&](const Recollection::Made& one) { return youngest->has_seen(one.state.key); });
  }
  set_aside.erase(youngest);
}

// An inquest takes each state from the last that has it. No keeper has more states than are left here.
void set_aside_too(std::vector<Recollection>& set_aside, const Recollection& last) {
  set_aside.push_back(last);
  for (std::size_t index = set_aside.size() - 1; index-- > 1;) {
    const auto is_seen_later = [&](std::uint64_t key) {
      return std::ranges::any_of(std::span(set_aside).subspan(index + 1),
                                 [&](const Recollection& later) { return later.has_seen(key); });
    };
    if (std::ranges::all_of(keys_of(set_aside[index]), is_seen_later))
      set_aside.erase(set_aside.begin() + static_cast<std::ptrdiff_t>(index));
  }
  if (set_aside.size() > kMostKeptStates) drop_youngest(set_aside);
}

// Nor does an inquest take a state that has come back since.
void clear_outdated_bytes(Recollection& known, const Recollection& later) {
  const auto clear = [&](StageState& state, Micros until_us) {
    if (until_us < later.returned_us && find_state(later.returned, state.key) != nullptr) state.bytes.clear();
  };
  for (StageState& state : known.returned) clear(state, known.returned_us);
  for (Recollection::Made& one : known.made) clear(one.state, one.deadline_us - 1);
}

std::string answer_from(const Recollection& latest, std::vector<Recollection> set_aside) {
  for (;; set_aside.size() > 1 ? drop_youngest(set_aside) : set_aside.clear()) {
    std::string answer = encode(without_replaced_bytes(latest));
    for (std::size_t index = 0; index < set_aside.size(); ++index) {
      Recollection one = without_replaced_bytes(set_aside[index]);
      for (const Recollection& later : std::span(set_aside).subspan(index + 1)) clear_outdated_bytes(one, later);
      clear_outdated_bytes(one, latest);
      answer += encode(one);
    }
    if (answer.size() <= kLongestAnswer || set_aside.empty()) return answer;
  }
}

}  // namespace

void Recollection::add(Recollection other) {
  if (other.returned_us > returned_us) {
    returned_us = other.returned_us;
    returned = std::move(other.returned);
  }
  add_missing(made, std::move(other.made));
  add_missing(chosen, std::move(other.chosen));
  for (const StateEnding& ending : other.endings) {
    const auto known = std::ranges::find(endings, ending.key, &StateEnding::key);
    StateEnding& own = known != endings.end() ? *known : endings.emplace_back(ending);
    own.instance_us = std::max(own.instance_us, ending.instance_us);
  }
  if (endings.size() > kMostChosen) endings.erase(endings.begin(), endings.end() - kMostChosen);
  const auto is_over = [&](const Made& one) { return one.deadline_us <= returned_us; };
  std::erase_if(chosen, is_over);
  if (chosen.size() > kMostChosen) chosen.erase(chosen.begin(), chosen.end() - kMostChosen);
  std::erase_if(made, [&](const Made& one) {
    return is_over(one) || std::ranges::any_of(chosen, [&](const Made& choice) {
             return choice.state.key == one.state.key && choice.state.parent == one.state.parent &&
                    choice.state.name != one.state.name;
           });
  });
}

StageStates Recollection::newest() const {
  StageStates states;
  for (const Made& one : made) {
    const auto is_newer = [&](const Made& other) {
      return other.state.key == one.state.key && rank_of(other) > rank_of(one);
    };
    if (std::ranges::any_of(made, is_newer)) continue;
    StageState& state = states.emplace_back(one.state);
    // The sink has yet to be told that its line has begun anew (Keeper::to_return).
    if (const StageState* before = find_state(returned, state.key); before != nullptr && before->parent == 0)
      state.parent = 0;
  }
  for (const StageState& state : returned) {
    // The sink has heard of a child of this state, which no witness has.
    const bool is_replaced = std::ranges::any_of(
        chosen, [&](const Made& choice) { return choice.state.key == state.key && choice.state.parent == state.name; });
    if (find_state(states, state.key) == nullptr && !is_replaced) states.push_back(state);
  }
  std::erase_if(states, [&](const StageState& state) {
    const auto ending = std::ranges::find(endings, state.key, &StateEnding::key);
    return ending != endings.end() && state.since_us < ending->instance_us;
  });
  return states;
}

bool Recollection::has_seen(std::uint64_t key) const {
  return find_state(returned, key) != nullptr ||
         std::ranges::any_of(made, [&](const Made& one) { return one.state.key == key; });
}

void Witness::begin_anew(const Moment& now) {
  memory_.clear();
  began_local_ = next_answer_local_ = now.local;
  forgotten_us_ = -kNever;
}

void Witness::note(Key key, Recollection seen, bool is_trial) {
  if (memory_.size() >= kMostChains && !memory_.contains(key)) make_room();
  auto& [latest, set_aside] = memory_[key];
  if (is_trial) {
    if (set_aside.empty() || leaves_a_state_out(seen, latest)) set_aside_too(set_aside, latest);
  } else if (seen.returned_us >= latest.returned_us) {
    set_aside.clear();
  } else if (!set_aside.empty()) {
    set_aside.front().add(seen);
    for (Recollection& later : std::span(set_aside).subspan(1)) later.add({.chosen = seen.chosen});
  }
  latest.add(std::move(seen));
}

void Witness::make_room() {
  const auto oldest =
      std::ranges::min_element(memory_, {}, [](const auto& entry) { return entry.second.latest.returned_us; });
  forgotten_us_ = std::max(forgotten_us_, oldest->second.latest.returned_us);
  memory_.erase(oldest);
}

void Witness::note_return(const Flow& flow, const Label& label, StageStates states) {
  // A program on trial that has left no state has ended none, and an abort would need the old program's.
  if (states.empty() && flow.holding.is_candidate) return;
  const hollowmere::Message message = flow.places[label.frame.hop].message;
  note({flow.grant().chain, source_of(message)},
       {label.taken_us + delay_of(*flow.holding.spec, message), std::move(states)}, flow.holding.is_candidate);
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
    testimony.answer =
        found == memory_.end() ? answer_from({}, {}) : answer_from(found->second.latest, found->second.set_aside);
    testimony.remembers_from_us = std::max(now.plant - (now.local - began_local_), forgotten_us_);
    next_answer_local_ =
        std::max(next_answer_local_, now.local - kLongestBurst) + std::ssize(*testimony.answer) / kAnswerBytesPerMicro;
  }
}

}  // namespace hollowmere::carrier
