#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <functional>

#include "admission/write.h"

namespace hollowmere::admission {

// The requests that wait for their turn, in a line for each kind. It measures how fast each line moves, and so knows
// how long a new request would wait.
class Queue {
 public:
  // A client that waits 2 s then has its answer, also across an election.
  static constexpr Micros kLongestWait = 500 * kMillisecond;

  // A request without puts, such as a retire, is cheap and may free room. A bulk
  // request is one of many that a client sent together.
  enum Kind : std::uint8_t { without_puts, with_puts, bulk };

  // One that has had a turn before goes `first`.
  void push(RequestId id, Kind kind, bool first);
  RequestId pop();
  [[nodiscard]] bool empty() const;
  void erase_if(const std::function<bool(RequestId)>& is_gone);

  // Some tens of times a second. Time without a quorum says nothing of the pace.
  void measure(Micros now, bool serving);
  // How many more of that kind would get their turn in time. It may be negative.
  [[nodiscard]] std::int64_t room(Kind kind) const;

 private:
  struct Line {
    std::deque<RequestId> waiting;
    std::size_t taken = 0;  // since the last measurement
    bool has_emptied = true;
    // Since it was last empty. Both fade, so that they follow a change of the load.
    double recently_taken = 0;
    double recent_us = 0;
  };

  std::array<Line, 3> lines_;  // by kind
  std::size_t turns_ = 0;
  Micros measured_ = 0;
};

}  // namespace hollowmere::admission
