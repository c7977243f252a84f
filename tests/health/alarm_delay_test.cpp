#include "health/alarm_delay.h"

#include <gtest/gtest.h>

#include "model/timers.h"

namespace hollowmere::health {
namespace {

using namespace std::chrono_literals;

class AlarmDelays : public ::testing::Test {
 protected:
  AlarmDelays() { health.grow(link_part(2)); }

  // A second later, a link comes back after this long a silence.
  void false_alarm(Duration silence) {
    now += 1s;
    delay.learn(silence, now);
  }

  // How old a silence must be to pass.
  Duration least_age() {
    now += 1s;
    ledger::SetHealth set{{{link_part(0), Condition::suspect, micros(now)}}};
    return delay.hold_back(set, health, now, passed_at).value_or(now) - now;
  }

  AlarmDelay delay{AlarmDelay::Memory()};
  SharedVector<Health> health;
  PlantTime now{1h};
  PlantTime passed_at;
};

TEST_F(AlarmDelays, EachFalseAlarmAddsAStepWithinABoundAndTimeTakesThemAway) {
  EXPECT_EQ(least_age(), 0ms);
  false_alarm(50ms);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(least_age()), 54ms);
  for (int more = 0; more < 9; ++more) false_alarm(80ms);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(least_age()), 84ms);
  now += 4 * timers::kAlarmStepFades;
  EXPECT_EQ(least_age(), 0ms);
}

TEST_F(AlarmDelays, ASilenceThatItHasSparedOrCouldNotHaveTeachesNothing) {
  for (int stall = 0; stall < 5; ++stall) false_alarm(150ms);
  EXPECT_EQ(least_age(), 0ms);
  for (int stall = 0; stall < 5; ++stall) false_alarm(46ms);
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(least_age()), 54ms);
}

TEST_F(AlarmDelays, AfterTheControllersWereAwayOnlyDownCountsForAWhileAndTheyLearnMeanwhile) {
  delay.expect_stalls(now);
  EXPECT_EQ(least_age(), timers::kFailAfter);
  ledger::SetHealth set{{{link_part(0), Condition::down, micros(now - timers::kDownAfter)}}};
  delay.hold_back(set, health, now, passed_at);
  EXPECT_EQ(set.verdicts.size(), 1);
  false_alarm(50ms);
  now += timers::kUnsettledFor;
  EXPECT_EQ(std::chrono::round<std::chrono::milliseconds>(least_age()), 54ms);
}

TEST_F(AlarmDelays, OnlyNewSuspicionsWaitAndAllPassWithTheOldest) {
  false_alarm(50ms);
  const ledger::SetHealth all{{{link_part(0), Condition::suspect, micros(now - 50ms)},
                               {node_part(0), Condition::suspect, micros(now - 120ms)},
                               {link_part(1), Condition::suspect, micros(now - 44ms)},
                               {node_part(1), Condition::failed, micros(now - 900ms)}}};
  ledger::SetHealth set = all;
  EXPECT_EQ(delay.hold_back(set, health, now, passed_at), now + 4ms);
  ASSERT_EQ(set.verdicts.size(), 1);
  EXPECT_EQ(set.verdicts.front().condition, Condition::failed);
  set = all;
  EXPECT_FALSE(delay.hold_back(set, health, now + 4ms, passed_at));
  EXPECT_EQ(set.verdicts.size(), 4);
}

}  // namespace
}  // namespace hollowmere::health
