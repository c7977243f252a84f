#pragma once

#include "base/clocks.h"
#include "protocol/management.h"

namespace hollowmere::protocol {

// What a controller answers to heartbeats for a short while, so that the threads which read them need not ask it. It
// runs out, and so a controller that is stuck still loses its agents.
struct StandingAnswer {
  Ack ack;  // as of `at`
  HostTime at = kLongAgo;
  HostTime until = kLongAgo;  // it holds for the heartbeats that come before this
  Micros slew_us = 0;         // what the host's SlewMeter read at `at` (base/slew.h)
  bool takes_votes = true;    // it sets its clock by the agents' heartbeats, so none should wait

  // A heartbeat that wants an answer, and the host's clocks when it came.
  struct Question {
    Micros local_us = 0;
    HostTime came;
    Micros slew_us = 0;
  };

  [[nodiscard]] bool holds_for(const Question& question) const { return question.came < until; }
  [[nodiscard]] Ack to(const Question& question) const {
    Ack answer = ack;
    if (!answer.clock) return answer;
    answer.clock->echo_local_us = question.local_us;
    if (question.came > at) answer.clock->plant_us += micros(question.came - at) - (question.slew_us - slew_us);
    return answer;
  }
};

}  // namespace hollowmere::protocol
