#pragma once

#include <cstddef>
#include <deque>
#include <functional>

#include "admission/write.h"

namespace hollowmere::admission {

// The requests that wait for their turn. It measures how fast they get it, and so knows how long a new one would wait.
class Queue {
 public:
  // A client that waits 2 s then has its answer, also across an election.
  static constexpr Micros kLongestWait = 500 * kMillisecond;

  // A bulk request is one of many that a client sent together. One that has had a turn before goes `first`.
  void push(RequestId id, bool bulk, bool first);
  RequestId pop();
  [[nodiscard]] bool empty() const { return single_.empty() && bulk_.empty(); }
  void erase_if(const std::function<bool(RequestId)>& is_gone);

  // Some tens of times a second. Time without a quorum says nothing of the pace.
  void measure(Micros now, bool serving);
  // How many more single requests would get their turn within that time. It may be negative.
  [[nodiscard]] std::int64_t room(Micros within) const;

 private:
  std::deque<RequestId> single_;
  std::deque<RequestId> bulk_;
  std::size_t turns_ = 0;
  std::size_t taken_ = 0;  // single requests, since the last measurement
  bool has_emptied_ = true;
  Micros measured_ = 0;
  // Since single requests began to stand in line. Both fade, so that they follow a change of the load.
  double recently_taken_ = 0;
  double recent_us_ = 0;
};

}  // namespace hollowmere::admission
