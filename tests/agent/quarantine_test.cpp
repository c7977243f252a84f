#include "turns/quarantine.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <vector>

#include "support/known.h"

namespace hollowmere::carrier {
namespace {

const attachment::Program kModel{attachment::Role::stage, "edge", "model"};
constexpr Quarantine::Frames kBad{.chain = 1, .generation = 1, .stage = 1};
constexpr Quarantine::Frames kOther{.chain = 2, .generation = 2, .stage = 1};
constexpr Micros kPeriod = 100 * kMillisecond;

class Quarantined : public testing::Test {
 protected:
  void set_processes(std::size_t count) { quarantine.note_presence({kModel, count}); }
  void die_leaving(std::size_t processes) {
    now += kPeriod;
    quarantine.note_death(kModel, kBad, true, now, now);
    set_processes(processes);
  }
  void die_and_restart() {
    die_leaving(0);
    set_processes(1);
  }
  // At most 100.
  Micros seconds_withheld(bool beside_another_chain) {
    const Micros from_us = now;
    for (; now < from_us + 100 * kSecond && quarantine.withholds(kModel, kBad, kPeriod, now); now += kPeriod) {
      EXPECT_FALSE(beside_another_chain && quarantine.withholds(kModel, kOther, kPeriod, now));
      quarantine.sweep(now);
    }
    return (now - from_us) / kSecond;
  }
  std::vector<Micros> holds_after_each_death(bool beside_another_chain) {
    std::vector<Micros> holds;
    for (int death = 0; death < 6; ++death) {
      die_and_restart();
      holds.push_back(seconds_withheld(beside_another_chain));
    }
    return holds;
  }

  Quarantine quarantine;
  Micros now = kSecond;
};

TEST_F(Quarantined, FramesAreTriedEverMoreRarelyOnAProgramThatOthersUse) {
  EXPECT_THAT(holds_after_each_death(true), testing::ElementsAre(0, 4, 8, 16, 30, 30));
}

TEST_F(Quarantined, FramesThatHarmNobodyElseAreTriedOften) {
  EXPECT_THAT(holds_after_each_death(false), testing::ElementsAre(0, 2, 2, 2, 2, 2));
}

TEST_F(Quarantined, TheLastProcessIsKeptForTheOthersUntilTheDeadOnesAreReplaced) {
  set_processes(3);
  die_leaving(2);
  die_leaving(1);
  EXPECT_EQ(seconds_withheld(true), 100);
  set_processes(2);
  EXPECT_EQ(seconds_withheld(true), 0);
}

TEST_F(Quarantined, ADeathOnAFallbackKeepsTheLastProcessOnlyForOtherChains) {
  set_processes(2);
  die_leaving(1);
  quarantine.note_death_beside_another(kModel, kBad);
  EXPECT_TRUE(quarantine.withholds(kModel, kBad, kPeriod, now));
  EXPECT_EQ(seconds_withheld(false), 0);
  EXPECT_FALSE(quarantine.withholds(kModel, kOther, kPeriod, now));
  EXPECT_EQ(seconds_withheld(true), 100);
  set_processes(2);
  EXPECT_EQ(seconds_withheld(true), 0);
}

// A kill is told from a crash before it gets here, but a crash by chance is not told from one on deadly frames.
TEST_F(Quarantined, OneCrashOnAFallbackCostsItsChainOnlyAMomentBesideOthers) {
  set_processes(2);
  die_leaving(1);
  quarantine.note_death_beside_another(kModel, kBad);
  expected_failure("N1830", seconds_withheld(true) < 2);
}

TEST_F(Quarantined, ProcessesThatAreKilledTogetherCountAsOneDeath) {
  for (int process = 0; process < 2; ++process) EXPECT_FALSE(quarantine.note_death(kModel, kBad, true, now - 1, now));
}

TEST_F(Quarantined, ARestartByHandOrANewSpecIsTriedAtOnce) {
  die_and_restart();
  die_and_restart();
  EXPECT_TRUE(quarantine.withholds(kModel, kBad, kPeriod, now));
  EXPECT_FALSE(quarantine.withholds(kModel, {kBad.chain, kBad.generation + 1, kBad.stage}, kPeriod, now));
  set_processes(0);
  set_processes(1);
  EXPECT_EQ(seconds_withheld(true), 0);
}

}  // namespace
}  // namespace hollowmere::carrier
