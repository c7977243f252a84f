#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace hollowmere::dataplane {

// The carrier tells of each link's traffic at most so often.
inline constexpr Micros kTellOfParcelsEvery = 100 * kMillisecond;

// Notices a link over which no parcel comes although the far end sends them. Gaps in their numbers cannot show that.
// Times are when this process reads the news, by the local clock.
class ParcelWatch {
 public:
  void note_received(Micros now) {
    received_us_ = now;
    unanswered_ = 0;
  }
  // The far end says that it has sent some. Returns whether the link carries none.
  bool note_sent(Micros now) {
    // Those may have come before the carrier was to tell of any again.
    const bool is_unanswered = now - received_us_ > 2 * kTellOfParcelsEvery;
    // After a stall of this host they are read all at once, and before the parcels that wait too.
    const Micros before_us = std::exchange(asked_us_, now);
    const bool is_new = now - before_us > kTellOfParcelsEvery / 2;
    if (is_unanswered && is_new && unanswered_ < kMostUnanswered) {
      if (unanswered_ == 0) first_us_ = now;
      // A slow chain sends few. This one's parcels may yet come, but those of the reports before it are lost.
      unanswered_ = unanswered_ >= 2 && before_us - first_us_ >= kBearableOutage ? kMostUnanswered : unanswered_ + 1;
    }
    return unanswered_ == kMostUnanswered;
  }
  // Whether to ask for a test parcel now, and not wait for a slow chain's next frame. Each is reported like any other.
  bool take_need_of_test(Micros now) {
    if (unanswered_ == 0 || unanswered_ == kMostUnanswered || now - asked_us_ > kBearableOutage ||
        now - std::max(asked_us_, tested_us_) < kTestAfter)
      return false;
    tested_us_ = now;
    return true;
  }

 private:
  static constexpr Micros kTestAfter = 3 * kTellOfParcelsEvery / 2;
  static constexpr Micros kBearableOutage = 500 * kMillisecond;  // a single one is no reason to leave a link
  static constexpr int kMostUnanswered = 1 + kBearableOutage / kTellOfParcelsEvery;

  Micros received_us_ = -kNever;
  Micros asked_us_ = -kNever;
  Micros tested_us_ = -kNever;
  Micros first_us_ = 0;  // of those that are unanswered
  int unanswered_ = 0;
};

}  // namespace hollowmere::dataplane
