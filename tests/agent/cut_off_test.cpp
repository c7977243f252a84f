// An agent that no controller reaches misses what is decided meanwhile.

#include <gmock/gmock.h>

#include "works.h"

namespace hollowmere::agent {
namespace {

TEST(CutOffSource, GoesOnSharingSlotsWithAGrantThatAllOthersHaveLetGo) {
  Works works;
  works.admit(attached());
  works.start(attached({.id = 2}).install(0));
  works.rig.run(10 * kPeriod);
  works.rig.fault(kSw1, {Fault::Kind::cut});
  works.drain(1);
  works.rig.run(4 * kSecond);
  ASSERT_THAT(works.rig.at(kSw1).agent->grants(), ::testing::ElementsAre(1, 2));
  EXPECT_THAT(works.misses(), ::testing::IsEmpty());
}

TEST(CutOffSource, ReleasesOnceItHearsThatTheTrialIsOverWhichItMissed) {
  Works works;
  protocol::Install install = attached().install(works.rig.plant_time());
  install.holding.is_held = true;
  works.rig.send(install);
  works.rig.run(200 * kMillisecond);
  ASSERT_FALSE(works.rig.started.empty());
  ASSERT_TRUE(works.carriers.calls.empty());
  install.holding.is_held = false;
  install.holding.from_us = works.rig.plant_time() - 100 * kMillisecond;
  works.rig.send(install);
  works.rig.run(200 * kMillisecond);
  EXPECT_FALSE(works.carriers.calls.empty());
}

}  // namespace
}  // namespace hollowmere::agent
