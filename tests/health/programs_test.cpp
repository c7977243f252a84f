#include <gmock/gmock.h>

#include "agent/program_watch.h"
#include "health/judge_programs.h"
#include "support/small_plant.h"

namespace hollowmere::health {
namespace {

using namespace hollowmere::testing;
using ::testing::IsEmpty;

// The agent of edge-a and a leader. Plant time is 5 s ahead of the agent's own clock.
class ProgramVerdicts : public ::testing::Test {
 protected:
  static constexpr Micros kAhead = 5 * kSecond;

  ProgramVerdicts() { restart_agent(); }

  void restart_agent() {
    watch = {};
    watch.set_nodes({.nodes = {{kEdgeA, plant->nodes()[kEdgeA]}}});
  }
  void set(std::int32_t processes) { watch.set(ProgramRole::stage, "edge-a", "find", processes, now - kAhead); }
  bool hear(std::vector<AttachedProgram> programs) {
    return evidence.hear(*plant, 1, {.plant_us = now, .links = {{kEdgeA}, {}, std::move(programs)}}, plant_time(now));
  }
  bool beat() { return hear(watch.reports({.local = now - kAhead, .plant = now})); }
  std::vector<AttachedProgram> rule() {
    std::vector<AttachedProgram> verdicts = judge_programs(*plant, evidence, present, plant_time(now));
    for (const AttachedProgram& verdict : verdicts) present.set(verdict);
    return verdicts;
  }
  Condition condition_in(Micros time) {
    now += time;
    beat();
    rule();
    return present.all.at(0).condition;
  }

  PlantPtr plant = small_plant();
  agent::ProgramWatch watch;
  Evidence evidence;
  AttachedPrograms present;
  Micros now = 10 * kSecond;
};

TEST_F(ProgramVerdicts, ADeathIsNewsAtOnceAndAgesLikeASilence) {
  set(2);
  EXPECT_TRUE(beat());
  EXPECT_EQ(rule().at(0).processes, 2);
  EXPECT_FALSE(beat());
  EXPECT_THAT(rule(), IsEmpty());
  set(0);
  EXPECT_TRUE(beat());
  EXPECT_EQ(condition_in(0), Condition::suspect);
  now += 270 * kMillisecond;
  EXPECT_TRUE(beat());
  EXPECT_EQ(condition_in(0), Condition::down);
  EXPECT_EQ(condition_in(629 * kMillisecond), Condition::down);
  EXPECT_EQ(condition_in(kMillisecond), Condition::failed);
  now += 5 * kSecond;
  beat();
  EXPECT_THAT(rule(), IsEmpty());
  set(1);
  EXPECT_EQ(condition_in(0), Condition::healthy);
}

TEST_F(ProgramVerdicts, ANewLeaderCountsFromTheDeathAndNotFromItsElection) {
  set(1);
  condition_in(0);
  set(0);
  evidence = {};
  EXPECT_THAT(rule(), IsEmpty());
  EXPECT_EQ(condition_in(900 * kMillisecond), Condition::failed);
}

TEST_F(ProgramVerdicts, ProgramsGetTheUsualTimeToComeBackToARestartedAgent) {
  set(1);
  condition_in(0);
  now += 5 * kSecond;
  EXPECT_THAT(rule(), IsEmpty());
  restart_agent();
  EXPECT_EQ(condition_in(0), Condition::suspect);
  EXPECT_EQ(condition_in(800 * kMillisecond), Condition::down);
  set(1);
  EXPECT_EQ(condition_in(0), Condition::healthy);
}

TEST_F(ProgramVerdicts, AnAgentSpeaksOnlyOfWhatItsOwnNodesCanHave) {
  hear({{kEdgeB, ProgramRole::stage, "elsewhere", 1},
        {kEdgeA, ProgramRole::source, "not-a-device", 1},
        {kEdgeA, ProgramRole::stage, "negative", -1},
        {kEdgeA, ProgramRole::stage, "timeless", 1, kNever},
        {kEdgeA, ProgramRole::stage, std::string(1'000, 'x'), 1}});
  EXPECT_THAT(rule(), IsEmpty());
}

}  // namespace
}  // namespace hollowmere::health
