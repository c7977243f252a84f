#pragma once

#include <algorithm>

#include "model/chain.h"

namespace hollowmere::controller {

// Tells when another controller cannot keep up with a flood.
//
// Its agents' pulses, tables and repairs queue behind the entries that it has yet to apply, so new requests wait for
// it.
class Pace {
 public:
  // From its Census.
  void hear(Revision own, Revision theirs, bool has_agents, Micros now) {
    if (now - marked_at_ >= kMarkEvery) {
      at_work_ = theirs > marked_ && static_cast<Micros>(theirs - marked_) * kSlowestRevision > now - marked_at_;
      marked_ = theirs;
      marked_at_ = now;
    }
    behind_since_ = own > theirs + kMostBehind ? std::min(behind_since_, now) : kNever;
    const bool waits = has_agents && at_work_ && behind_since_ != kNever;
    wait_until_ = waits ? now + std::min(kWaitFor, kLongestWait - (now - behind_since_) % (kLongestWait + kBreak)) : 0;
  }

  [[nodiscard]] Micros wait_until() const { return wait_until_; }

 private:
  // About a tenth of a second of work.
  static constexpr Revision kMostBehind = 6'000;
  // One that takes longer is stuck on something else, such as its disk, and waiting would not help.
  static constexpr Micros kSlowestRevision = 200;
  static constexpr Micros kMarkEvery = 80 * kMillisecond;
  static constexpr Micros kWaitFor = 300 * kMillisecond;
  // However far behind it is, requests get a turn each second. It lasts until the first Census after the break.
  static constexpr Micros kLongestWait = kSecond;
  static constexpr Micros kBreak = 20 * kMillisecond;

  Revision marked_ = 0;
  Micros marked_at_ = 0;
  bool at_work_ = false;
  Micros behind_since_ = kNever;
  Micros wait_until_ = 0;
};

}  // namespace hollowmere::controller
