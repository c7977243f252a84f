#pragma once

#include <absl/container/btree_map.h>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/testimony.h"

namespace hollowmere::carrier {

// All that one agent's keepers ask of their witnesses. The answers share the management network with heartbeats, and a
// machine may have lost hundreds of states at once. So only a few questions are open at a time, and the others wait.
// All times are the host's.
class Questions {
 public:
  struct Question {
    protocol::Testimony message;
    std::size_t answer_bytes = 0;  // that are expected
    Micros added = 0;
    Micros open_until = -kNever;  // it has been sent, and is sent again after that
    std::optional<protocol::Testimony> answer;
  };

  // It is asked until it has its answer, or the caller lets go of it.
  std::shared_ptr<const Question> add(protocol::Testimony message, std::size_t answer_bytes, Micros now);
  void hear(const protocol::Testimony& answer, Micros now);
  // Questions pass a controller. Without one nothing is asked, and no witness counts as silent.
  void set_served(bool is_served, Micros now);
  // Whether the question's witness has answered nothing at all for so long that it must have failed too.
  [[nodiscard]] bool is_in_vain(const Question& question, Micros now) const;

  // Adds the questions that are due.
  void poll(Micros now, std::vector<protocol::Testimony>& due);
  [[nodiscard]] Micros next_poll() const { return next_poll_; }

 private:
  std::vector<std::weak_ptr<Question>> unanswered_;  // the oldest first
  // By witness: when it was first asked after its last answer.
  absl::btree_map<NodeIndex, Micros> silent_since_;
  bool is_served_ = false;
  Micros next_poll_ = kNever;
};

}  // namespace hollowmere::carrier
