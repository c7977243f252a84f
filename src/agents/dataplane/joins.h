#pragma once

#include <absl/container/flat_hash_map.h>
#include <algorithm>
#include <cstdint>
#include <optional>
#include <tuple>
#include <utility>
#include <vector>

#include "dataplane/budget.h"

namespace hollowmere::dataplane {

// A message at a place, for one of the hops that take it from there. Its frame names the place.
template <class Message>
struct Input {
  Message message;
  Micros at_us = 0;    // when it was whole there
  bool is_own = true;  // false for one that a fallback's join takes from the twin, and that never sets it off
};

// Gathers the inputs of the stages that have several.
template <class Message>
class Joins {
 public:
  // Without `keeps_payloads`, nobody calls `take`.
  explicit Joins(bool keeps_payloads) : keeps_payloads_(keeps_payloads) {}

  // Once for each instance, returns what enters the hop: the last input that it needs, or a dropped one if too few can
  // come. An input that is too late for the hop must have been dropped. The others are kept until `until_us`.
  std::optional<Input<Message>> add(const Flow& flow, std::uint32_t hop, Input<Message> input, Micros until_us) {
    const Flow::Leg& leg = flow.legs[hop];
    const protocol::Frame frame = frame_in(input.message);
    const auto found = open_.try_emplace({frame.grant, hop, frame.release_us}, Open{until_us}).first;
    Open& open = found->second;
    const auto is_same = [&](Input<Message>& other) { return frame_in(other.message).hop == frame.hop; };
    if (open.is_taken || std::ranges::any_of(open.inputs, is_same)) return std::nullopt;
    open.inputs.reserve(leg.inputs);
    open.inputs.push_back(std::move(input));
    std::optional<Input<Message>> decided = open.is_decided ? std::nullopt : decide(open.inputs, leg);
    open.is_decided |= decided.has_value();
    if (!keeps_payloads_ && open.inputs.size() == leg.inputs) open_.erase(found);
    return decided;
  }

  // The inputs that have come for the hop that the frame names, in no order. Later ones are dropped.
  std::vector<Message> take(const protocol::Frame& frame) {
    std::vector<Message> messages;
    const auto found = open_.find({frame.grant, frame.hop, frame.release_us});
    if (found == open_.end()) return messages;
    found->second.is_taken = true;
    for (Input<Message>& input : std::exchange(found->second.inputs, {})) messages.push_back(std::move(input.message));
    return messages;
  }

  // How many of those pass the test.
  template <class Test>
  [[nodiscard]] std::size_t count(const protocol::Frame& frame, Test test) const {
    const auto found = open_.find({frame.grant, frame.hop, frame.release_us});
    return found == open_.end() ? 0 : std::ranges::count_if(found->second.inputs, test, &Input<Message>::message);
  }

  // Whether the hop that the frame names has some of its inputs, and waits for more.
  [[nodiscard]] bool waits(const protocol::Frame& frame) const {
    const auto found = open_.find({frame.grant, frame.hop, frame.release_us});
    return found != open_.end() && !found->second.is_decided;
  }
  // Its slots are over. False if it no longer waited.
  bool give_up(const protocol::Frame& frame) {
    if (!waits(frame)) return false;
    take(frame);
    return open_.at({frame.grant, frame.hop, frame.release_us}).is_decided = true;
  }

  // `test` gets a grant, its hop, and the time until which its inputs were to be kept.
  template <class Test>
  void forget_if(Test test) {
    absl::erase_if(open_, [&](const auto& one) {
      return test(std::get<0>(one.first), std::get<1>(one.first), one.second.until_us);
    });
  }

 private:
  struct Open {
    Micros until_us = 0;
    std::vector<Input<Message>> inputs;
    bool is_decided = false;
    bool is_taken = false;
  };

  static std::optional<Input<Message>> decide(std::vector<Input<Message>>& inputs, const Flow::Leg& leg) {
    Input<Message>* last_good = nullptr;
    Input<Message>* first_bad = nullptr;
    std::size_t good = 0;
    for (Input<Message>& input : inputs) {
      const protocol::Frame& frame = frame_in(input.message);
      if (frame.fate == protocol::Fate::on_time) {
        ++good;
        if (last_good == nullptr || input.at_us > last_good->at_us) last_good = &input;
      } else if (first_bad == nullptr) {
        first_bad = &input;
      }
    }
    const bool has_too_few = leg.inputs - (inputs.size() - good) < leg.needed;
    const Input<Message>* chosen = good >= leg.needed ? last_good : has_too_few ? first_bad : nullptr;
    if (chosen == nullptr || std::ranges::none_of(inputs, &Input<Message>::is_own)) return std::nullopt;
    return *chosen;
  }

  bool keeps_payloads_;
  absl::flat_hash_map<std::tuple<GrantId, std::uint32_t, Micros>, Open> open_;  // by the hop and the release
};

}  // namespace hollowmere::dataplane
