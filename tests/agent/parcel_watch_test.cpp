#include "dataplane/parcel_watch.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace hollowmere::dataplane {
namespace {

int reports_until_blocked(Micros period_us) {
  ParcelWatch watch;
  int reports = 1;
  while (reports < 100 && !watch.note_sent(reports * period_us)) ++reports;
  return reports;
}

TEST(ParcelWatch, ASlowChainShowsABlockedLinkWithTwoLostFrames) {
  EXPECT_EQ(reports_until_blocked(100 * kMillisecond), 6);
  EXPECT_EQ(reports_until_blocked(500 * kMillisecond), 3);
  EXPECT_EQ(reports_until_blocked(kSecond), 3);
}

// An open bug: N132.
TEST(ParcelWatch, IsExpectedToFailToShowItWithinTwoSecondsUnderAChainOfOneSecond) {
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(reports_until_blocked(kSecond), 2), "");
}

TEST(ParcelWatch, OneLostFrameOfASlowChainDoesNotThoughReportsOvertakeTheirParcels) {
  ParcelWatch watch;
  for (int frame = 1; frame < 10; ++frame) {
    EXPECT_FALSE(watch.note_sent(frame * kSecond));
    if (frame % 2 == 0) watch.note_received(frame * kSecond + kMillisecond);
  }
}

}  // namespace
}  // namespace hollowmere::dataplane
