#include "dataplane/parcel_watch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "works.h"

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

TEST(ParcelWatch, OneLostFrameOfASlowChainDoesNotThoughReportsOvertakeTheirParcels) {
  ParcelWatch watch;
  for (int frame = 1; frame < 10; ++frame) {
    EXPECT_FALSE(watch.note_sent(frame * kSecond));
    if (frame % 2 == 0) watch.note_received(frame * kSecond + kMillisecond);
  }
}

// It has a frame every four seconds. The link into its edge node loses parcels as the test says.
class RareFrames : public testing::Test, protected agent::Works {
 protected:
  void lose_next_frame_and(int more_parcels) {
    rig.send(agent::attached({.period_us = 4 * kSecond}).install(rig.plant_time()));
    rig.run(9 * kSecond);
    carriers.delays = [=, this](const agent::Carriers::Sent& sent) {
      const bool is_lost = sent.to == std::to_string(agent::kEdge1) && ++parcels <= 1 + more_parcels;
      return is_lost ? std::vector<Micros>{} : std::vector<Micros>{0};
    };
    for (int left = 500; left > 0 && parcels == 0; --left) rig.run(10 * kMillisecond);
    rig.run(kSecond);
  }
  auto degraded() { return rig.links_in(agent::kEdge1, protocol::LinkState::degraded); }

  int parcels = 0;  // that were sent to that node
};

TEST_F(RareFrames, ShowABlockedLinkWithinASecondOfTheFirstLoss) {
  lose_next_frame_and(100);
  EXPECT_THAT(degraded(), testing::ElementsAre(1));
}

TEST_F(RareFrames, CondemnNoLinkForOneLostFrame) {
  lose_next_frame_and(0);
  EXPECT_THAT(degraded(), testing::IsEmpty());
  EXPECT_EQ(parcels, 2);
}

}  // namespace
}  // namespace hollowmere::dataplane
