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

TEST_F(ProgramVerdicts, AStageThatHangsHasFailedAsSoonAsItsAgentGivesItUp) {
  set(1);
  condition_in(kSecond);
  watch.set_hung(ProgramRole::stage, "edge-a", "find", {.local = now - kAhead, .plant = now});
  EXPECT_EQ(condition_in(0), Condition::failed);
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

// Two nodes with one program, the source of the chain "c", and frames every 100 ms.
class SickPrograms : public ::testing::Test {
 protected:
  using Kind = carrier::TurnEnd::Kind;
  struct Call {
    NodeIndex node;
    Kind kind;
    std::string chain = "c";
    std::uint8_t stage = 1;
    bool is_on_trial = false;
  };
  static constexpr Micros kPeriod = 100 * kMillisecond;

  SickPrograms() {
    set_nodes();
    for (const NodeIndex node : {kEdgeA, kEdgeB}) set(node, 1);
    watch.set(ProgramRole::source, id_of(kCamera), "c", 1, now);
    run(1, {});
  }

  void set_nodes() {
    protocol::Slice slice;
    for (const NodeIndex node : nodes) slice.nodes.push_back({node, plant->nodes()[node]});
    watch.set_nodes(slice);
  }
  [[nodiscard]] std::string id_of(NodeIndex node) const { return plant->nodes()[node].id; }
  void set(NodeIndex node, std::int32_t processes) {
    watch.set(ProgramRole::stage, id_of(node), "find", processes, now);
  }
  // Returns how many verdicts there were.
  std::size_t run(int periods, const std::vector<Call>& calls) {
    std::size_t count = 0;
    for (; periods > 0; --periods) {
      now += kPeriod;
      for (const auto& [node, kind, chain, stage, is_on_trial] : calls)
        watch.note(
            {{attachment::Role::stage, id_of(node), "find"}, chain_key(chain), now, kPeriod, kind, stage, is_on_trial},
            now);
      evidence.hear(*plant, 1, {now, now, {nodes, {}, watch.reports({now, now})}}, plant_time(now));
      for (const AttachedProgram& verdict : judge_programs(*plant, evidence, present, plant_time(now), is_starting)) {
        present.set(verdict);
        ++count;
      }
    }
    return count;
  }
  [[nodiscard]] auto word_on(NodeIndex node) const {
    const AttachedProgram& known = present.on(node).front();
    return std::tuple(known.condition, known.ailment, known.processes);
  }

  static constexpr std::tuple kWell{Condition::healthy, Ailment::none, 1};
  static constexpr std::tuple kFlagged{Condition::healthy, Ailment::fails, 1};
  static constexpr std::tuple kOnTrial{Condition::degraded, Ailment::fails, 0};
  static constexpr std::tuple kFailed{Condition::failed, Ailment::fails, 0};
  static constexpr std::tuple kSpoils{Condition::healthy, Ailment::spoils, 1};

  PlantPtr plant = small_plant();
  std::vector<NodeIndex> nodes{kCamera, kEdgeA, kEdgeB};
  IsStarting is_starting;
  agent::ProgramWatch watch;
  Evidence evidence;
  AttachedPrograms present;
  Micros now = 10 * kSecond;
};

TEST_F(SickPrograms, ABadFrameNowAndThenIsNoNews) {
  for (int round = 0; round < 20; ++round) {
    EXPECT_EQ(run(2, {{kEdgeA, Kind::bad}}), 0);
    EXPECT_TRUE(watch.has_just_failed(kEdgeA, "find", chain_key("c")));
    EXPECT_EQ(run(1, {{kEdgeA, Kind::good}}), 0);
    EXPECT_FALSE(watch.has_just_failed(kEdgeA, "find", chain_key("c")));
  }
}

TEST_F(SickPrograms, OneThatFailsWhereAnotherNodeSucceedsHasFailedUntilItRestarts) {
  EXPECT_EQ(run(5, {{kEdgeA, Kind::bad}}), 1);
  EXPECT_EQ(word_on(kEdgeA), kOnTrial);
  run(5, {{kEdgeA, Kind::bad}, {kEdgeB, Kind::good}});
  EXPECT_EQ(word_on(kEdgeA), kFailed);
  EXPECT_EQ(run(100, {{kEdgeB, Kind::good}}), 0);
  set(kEdgeA, 0);
  set(kEdgeA, 1);
  run(1, {});
  EXPECT_EQ(word_on(kEdgeA), kWell);
}

TEST_F(SickPrograms, ANewSpecsFailuresBeginNoStreakButEndNoneEither) {
  const Call tried{.node = kEdgeA, .kind = Kind::bad, .is_on_trial = true};
  EXPECT_EQ(run(20, {tried}), 0);
  run(1, {{kEdgeA, Kind::good}});
  EXPECT_EQ(run(3, {{kEdgeA, Kind::bad}}), 0);
  run(2, {tried});
  EXPECT_EQ(word_on(kEdgeA), kOnTrial);
}

TEST_F(SickPrograms, WithoutAnotherNodesWordNoneHasFailed) {
  run(100, {{kEdgeA, Kind::bad}});
  EXPECT_EQ(word_on(kEdgeA), kOnTrial);
  set(kEdgeB, 0);
  run(1, {{kEdgeA, Kind::bad}});
  EXPECT_EQ(word_on(kEdgeA), kFlagged);
}

TEST_F(SickPrograms, OneThatWasLeftGetsChainsAgainButIsFlaggedUntilItDoesWell) {
  run(5, {{kEdgeA, Kind::bad}});
  run(301, {{kEdgeB, Kind::good}});
  EXPECT_EQ(word_on(kEdgeA), kFlagged);
  run(1, {{kEdgeA, Kind::good}});
  EXPECT_EQ(word_on(kEdgeA), kWell);
}

TEST_F(SickPrograms, FramesThatFailOnTwoNodesAreAtFaultAlsoAfterTheyMend) {
  run(6, {{kEdgeA, Kind::bad}});
  run(6, {{kEdgeA, Kind::bad}, {kEdgeB, Kind::bad}});
  EXPECT_EQ(run(200, {{kEdgeA, Kind::bad}}), 0);
  EXPECT_EQ(word_on(kCamera), kSpoils);
  EXPECT_EQ(run(1, {{kEdgeA, Kind::good}}), 2);    // the camera is well, and edge-a makes results again
  EXPECT_EQ(run(700, {{kEdgeA, Kind::good}}), 1);  // edge-b forgets that it made none
  for (const NodeIndex node : nodes) EXPECT_EQ(word_on(node), kWell);
}

TEST_F(SickPrograms, OneThatServesAnotherChainWellKeepsThatAndOnlyTheOtherTriesElsewhere) {
  const auto is_in_doubt = [&](const char* id) {
    return present.is_in_doubt(kEdgeA, key_of_name("find"), chain_key(id));
  };
  EXPECT_EQ(run(10, {{kEdgeA, Kind::good, "d"}, {kEdgeA, Kind::bad}}), 1);
  EXPECT_EQ(word_on(kEdgeA), kWell);
  EXPECT_TRUE(is_in_doubt("c"));
  EXPECT_FALSE(is_in_doubt("d"));
  run(5, {{kEdgeA, Kind::good, "d"}, {kEdgeA, Kind::bad}, {kEdgeB, Kind::bad}});
  EXPECT_FALSE(is_in_doubt("c"));
  EXPECT_EQ(word_on(kEdgeB), kWell);
  EXPECT_EQ(word_on(kCamera), kSpoils);
}

TEST_F(SickPrograms, AChainThatHasMovedAndFailsAgainStays) {
  run(6, {{kEdgeA, Kind::bad}});
  run(6, {{kEdgeB, Kind::bad}});
  EXPECT_EQ(run(1'000, {{kEdgeB, Kind::bad}}), 1);
  EXPECT_THAT(present.on(kEdgeA).front().failing, IsEmpty());  // which was that one verdict
  EXPECT_EQ(word_on(kEdgeB), kWell);
}

TEST_F(SickPrograms, ANewNodeThatDidWellAndFallsSickAtOnceIsLeftToo) {
  run(6, {{kEdgeA, Kind::bad}});
  run(1, {{kEdgeA, Kind::bad}, {kEdgeB, Kind::good}});
  set(kEdgeA, 0);
  set(kEdgeA, 1);
  run(3, {{kEdgeB, Kind::good}});
  run(5, {{kEdgeB, Kind::bad}});
  EXPECT_EQ(word_on(kEdgeB), kOnTrial);
  EXPECT_EQ(word_on(kCamera), kWell);
}

TEST_F(SickPrograms, FramesThatWereBlamedForTwoSickNodesGetAnotherTry) {
  run(6, {{kEdgeA, Kind::bad}});
  set(kEdgeA, 0);
  set(kEdgeA, 1);
  run(3, {{kEdgeB, Kind::good}});
  run(100, {{kEdgeB, Kind::bad}});
  EXPECT_EQ(word_on(kCamera), kSpoils);
  run(200, {{kEdgeB, Kind::bad}});
  EXPECT_EQ(word_on(kEdgeB), kOnTrial);
}

TEST_F(SickPrograms, FramesThatGoBadOnTwoNodesTogetherAreAtFault) {
  run(10, {{kEdgeA, Kind::good}, {kEdgeB, Kind::good}});
  run(1, {{kEdgeA, Kind::bad}});
  run(400, {{kEdgeA, Kind::bad}, {kEdgeB, Kind::bad}});
  EXPECT_EQ(word_on(kCamera), kSpoils);
  for (const NodeIndex node : {kEdgeA, kEdgeB}) EXPECT_EQ(word_on(node), kWell);
}

TEST_F(SickPrograms, AThirdNodeIsTriedForAMomentBeforeTheFramesAreBlamed) {
  nodes.push_back(kEdgeC);
  set_nodes();
  set(kEdgeC, 1);
  run(6, {{kEdgeA, Kind::bad}});
  run(6, {{kEdgeA, Kind::bad}, {kEdgeB, Kind::bad}});
  for (const NodeIndex node : {kEdgeA, kEdgeB}) EXPECT_EQ(word_on(node), kOnTrial);
  EXPECT_EQ(word_on(kCamera), kWell);
  run(15, {{kEdgeA, Kind::bad}, {kEdgeB, Kind::bad}});
  for (const NodeIndex node : {kEdgeA, kEdgeB}) EXPECT_EQ(word_on(node), kWell);
  EXPECT_EQ(word_on(kCamera), kSpoils);
}

// The third node's program is sound, but takes 3 s to start.
TEST_F(SickPrograms, OneThatIsSlowToStartIsWaitedFor) {
  nodes.push_back(kEdgeC);
  set_nodes();
  set(kEdgeC, 1);
  run(6, {{kEdgeA, Kind::bad}});
  run(6, {{kEdgeA, Kind::bad}, {kEdgeB, Kind::bad}});
  ASSERT_EQ(word_on(kEdgeA), kOnTrial);
  is_starting = [](ChainKey, ProgramKey, NodeIndex node) { return node == kEdgeC; };
  run(30, {{kEdgeA, Kind::bad}});
  EXPECT_EQ(word_on(kCamera), kWell);
  EXPECT_EQ(word_on(kEdgeA), kOnTrial);
  run(6, {{kEdgeA, Kind::bad}, {kEdgeC, Kind::bad}});
  EXPECT_EQ(word_on(kCamera), kSpoils);
}

TEST_F(SickPrograms, OnlyAResultEndsAChainsFailing) {
  const auto is_failing = [&] { return !present.on(kEdgeA).front().failing.empty(); };
  run(5, {{kEdgeA, Kind::bad}});
  EXPECT_TRUE(is_failing());
  set(kEdgeA, 0);
  set(kEdgeA, 1);
  run(400, {{kEdgeA, Kind::spared}});
  EXPECT_TRUE(is_failing());
  run(1, {{kEdgeA, Kind::good}});
  EXPECT_FALSE(is_failing());
}

TEST_F(SickPrograms, RestartsThatDoNotHelpClearNothing) {
  for (int round = 0; round < 7; ++round) {
    run(1, {{kEdgeA, Kind::bad}});
    set(kEdgeA, 0);
    set(kEdgeA, 1);
  }
  run(1, {});
  EXPECT_EQ(word_on(kEdgeA), kOnTrial);
  run(20, {});
  set(kEdgeA, 0);
  set(kEdgeA, 1);
  run(60, {});
  EXPECT_EQ(word_on(kEdgeA), kWell);
}

TEST_F(SickPrograms, OneThatDiesAsSoonAsItAttachesGetsNoChainsUntilItStaysUp) {
  for (int round = 0; round < 6; ++round) {
    set(kEdgeA, 0);
    run(1, {{kEdgeA, Kind::absent}});
    set(kEdgeA, 1);
    run(1, {});
  }
  EXPECT_EQ(word_on(kEdgeA), kOnTrial);
  EXPECT_THAT(present.on(kEdgeA).front().failing, ::testing::SizeIs(1));
  run(51, {});
  EXPECT_EQ(word_on(kEdgeA), kWell);
}

TEST_F(SickPrograms, AnotherStageOfTheSameChainProvesNothing) {
  run(20, {{kEdgeA, Kind::bad}, {kEdgeB, Kind::good, "c", 2}});
  EXPECT_EQ(word_on(kEdgeA), kOnTrial);
}

TEST_F(SickPrograms, AnEventCamerasFramesFollowEachOther) {
  for (int event = 0; event < 3; ++event) {
    EXPECT_EQ(word_on(kEdgeA), kWell);
    run(1, {{kEdgeA, Kind::bad}});
    run(30, {{kEdgeA, Kind::spared}});
  }
  EXPECT_EQ(word_on(kEdgeA), kOnTrial);
}

}  // namespace
}  // namespace hollowmere::health
