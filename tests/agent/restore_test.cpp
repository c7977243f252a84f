// An agent runs on while its controllers are restored from a backup.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "rig.h"

namespace hollowmere::agent {
namespace {

using namespace protocol;

class Restore : public testing::Test {
 protected:
  Restore() { rig.run(50 * kMillisecond); }

  // Tells the first switch that all its neighbours are where only the other switch is.
  void give_dead_addresses(bool is_inherited) {
    Slice slice = rig.slice_for(rig.at(kSw1));
    for (Slice::Port& port : slice.ports) {
      port.far_address = Rig::address_of(rig.at(kSw2));
      port.is_inherited = is_inherited;
    }
    rig.at(kSw1).frames.emplace_back(rig.at(kSw1).controller, encode(ToAgent(slice)));
    rig.run(kSecond);
  }

  Rig rig;
};

TEST_F(Restore, AnAddressFromTheBackupDoesNotReplaceOneThatWorks) {
  rig.admit({});
  give_dead_addresses(true);
  EXPECT_THAT(rig.silences(), testing::IsEmpty());
  EXPECT_GT(rig.delivery().on_time, 90);
  EXPECT_EQ(rig.delivery().cycles(), rig.delivery().on_time);
  give_dead_addresses(false);
  EXPECT_THAT(rig.silences(), testing::Not(testing::IsEmpty()));
}

TEST_F(Restore, AGenerationThatBeginsASecondTimeIsCountedAgain) {
  const Way way{.generation = 2};
  const Micros first = rig.admit(way);
  rig.run(kSecond);
  // The backup has the grant, and no duty yet.
  const Table restored{.epoch = 2, .at_us = rig.plant_time(), .grants = {rig.grants.at(way.id)}};
  rig.at(kPlc).frames.emplace_back(rig.at(kPlc).controller, encode(ToAgent(restored)));
  rig.run(kSecond);
  rig.send(way.duty(first));
  rig.run(kSecond);
  const Delivery before = rig.delivery();
  rig.run(kSecond);
  EXPECT_NEAR(rig.delivery().on_time - before.on_time, 100, 1);
  EXPECT_EQ(rig.delivery().cycles(), rig.delivery().on_time);
}

// The move has ended since the backup, and its grant was to stop at a timed change.
TEST_F(Restore, AGrantThatLosesBothItsInstantsStarts) {
  const Way way;
  Install since = way.install(rig.plant_time());
  since.holding.from_us = rig.plant_time() + 100 * kMillisecond;
  since.holding.until_us = rig.plant_time() + 3'600 * kSecond;
  rig.send(since);
  rig.run(kSecond);
  rig.send(Update{way.id, Phase::active, rig.started.at(0).first_release_us});
  rig.run(kSecond);
  rig.started.clear();
  rig.send(Table{.epoch = 2, .at_us = rig.plant_time(), .grants = {way.install(rig.plant_time())}});
  rig.run(kSecond);
  ASSERT_FALSE(rig.started.empty());
  const Micros first_us = rig.started.back().first_release_us;
  ASSERT_LT(first_us, rig.plant_time());
  rig.send(Update{way.id, Phase::active, first_us});
  rig.send(way.duty(rig.plant_time() + kPeriod));
  rig.run(kSecond);
  EXPECT_GT(rig.delivery().on_time, 90);
}

// N1589
TEST_F(Restore, TakesBackNoMissThatHasBeenTold) {
  rig.admit({.id = 2, .generation = 2});
  rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
  rig.run(3 * kSecond);
  const Delivery told = rig.delivery();
  ASSERT_GT(told.lost, 200);
  const Table restored{.epoch = 2, .at_us = rig.plant_time(), .duties = {Way{}.duty(kSecond)}};
  rig.at(kPlc).frames.emplace_back(rig.at(kPlc).controller, encode(ToAgent(restored)));
  rig.run(kSecond);
  EXPECT_GT(rig.delivery().cycles(), told.cycles() + 50);
}

}  // namespace
}  // namespace hollowmere::agent
