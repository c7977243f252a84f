#pragma once

#include <absl/container/flat_hash_map.h>
#include <tuple>

#include "protocol/testimony.h"

namespace hollowmere::agent {

// A controller passes a question about states, or its answer, only to an agent that is connected to it. This agent's
// own controller may be one that the other does not reach, so one that has to be repeated takes another.
class TestimonyTries {
 public:
  // How often the same has been sent before. Any controller takes a claim, so for that it is 0.
  std::uint32_t note(const protocol::Testimony& testimony) {
    if (testimony.replaced_claim) return 0;
    if (tries_.size() >= kMostKnown) tries_.clear();
    return tries_[{testimony.chain, testimony.sink, testimony.witness, testimony.asked_us,
                   testimony.answer.has_value()}]++;
  }

 private:
  static constexpr std::size_t kMostKnown = 4'096;

  absl::flat_hash_map<std::tuple<ChainKey, NodeIndex, NodeIndex, Micros, bool>, std::uint32_t> tries_;
};

}  // namespace hollowmere::agent
