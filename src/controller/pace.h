#pragma once

#include <algorithm>
#include <deque>

#include "model/chain.h"

namespace hollowmere::controller {

// Tells when another controller cannot keep up with a flood.
//
// Its agents' tables and repairs queue behind the entries that it has yet to apply, so new requests wait for it.
class Pace {
 public:
  // From its Census.
  void hear(Revision own, Revision theirs, bool has_agents, Micros now) {
    if (marks_.empty() || now - marks_.back().at >= kMarkEvery) marks_.push_back({now, own, theirs});
    while (marks_.size() > 1 && now - marks_[1].at >= kMostLag) marks_.pop_front();
    const Mark& earlier = marks_.front();
    const bool behind = theirs < earlier.own && theirs + kFewRevisions < own;
    behind_since_ = behind ? std::min(behind_since_, now) : kNever;
    // One that gets nowhere is stuck on something else, such as its disk, and waiting would not help.
    const bool waits = has_agents && behind && theirs > earlier.theirs;
    wait_until_ = waits ? now + std::min(kWaitFor, kLongestWait - (now - behind_since_) % (kLongestWait + kBreak)) : 0;
  }

  [[nodiscard]] Micros wait_until() const { return wait_until_; }

 private:
  struct Mark {
    Micros at;
    Revision own;
    Revision theirs;
  };

  static constexpr Micros kMostLag = 150 * kMillisecond;
  // A controller that is only far away is never so far behind, but in a flood.
  static constexpr Revision kFewRevisions = 1'000;
  static constexpr Micros kMarkEvery = 20 * kMillisecond;
  static constexpr Micros kWaitFor = 300 * kMillisecond;
  // However far behind it is, requests get a turn each second. It lasts until the first Census after the break.
  static constexpr Micros kLongestWait = kSecond;
  static constexpr Micros kBreak = 20 * kMillisecond;

  std::deque<Mark> marks_;  // back to the last that is kMostLag old
  Micros behind_since_ = kNever;
  Micros wait_until_ = 0;
};

}  // namespace hollowmere::controller
