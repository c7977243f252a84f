// Chains that call one program on one node share its processes.

#include <gmock/gmock.h>

#include "model/seats.h"
#include "turns/process_shortage.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

using attachment::Cause;
using attachment::Role;

const attachment::Program kModel{Role::stage, "edge1", "p"};

class SharedProcess : public testing::Test, protected Works {
 protected:
  // The first chain's job begins before the second's, and the two overlap.
  void admit_two(std::int32_t first_priority, std::int32_t second_priority, std::int32_t second_period_us = kPeriod) {
    for (const Way& way :
         {Way{.chain = "first", .bytes = 100, .priority = first_priority}, Way{.id = 2,
                                                                           .generation = 2,
                                                                           .chain = "second",
                                                                           .release_us = 250,
                                                                           .period_us = second_period_us,
                                                                           .bytes = 100,
                                                                           .priority = second_priority}}) {
      admit(attached(way), changed(attached(way).install(0), [](Grant& grant, Spec& spec) {
              spec.stages[0].wcet_us = 500;
              grant.hops[2].runs[0].count = 4;
              for (const int hop : {3, 4}) grant.hops[hop].runs[0].first += 12;
            }));
    }
  }

  // The first chain's frame comes first in their batch.
  void seat_two() {
    for (const Way& way :
         {Way{.chain = "first", .bytes = 100}, Way{.id = 2, .generation = 2, .chain = "second", .bytes = 100}}) {
      admit(attached(way), changed(attached(way).install(0), [&](Grant& grant, Spec& spec) {
              spec.stages[0].wcet_us = 500;
              spec.stages[0].batch_us = {500, 750};
              grant.hops[2].runs[0].count = 6;
              grant.hops[2].seats = 2;
              for (const int hop : {3, 4}) grant.hops[hop].runs[0].first += 12;
              bind_seats(grant, spec, rig.plant());
            }));
    }
  }

  // A frame that finds the process at work gets no turn in time.
  void leave_one_process() {
    carriers.set_processes(kEdge1, kModel, 1);
    carriers.answer = [this](const Carriers::Called& call) {
      if (call.program.role != Role::stage)
        return Carriers::Answer{0, call.chain == stopped_line ? Cause::nothing : Cause::none};
      if (std::exchange(is_batch_open_, call.frames_after > 0)) return last_answer_;
      if (call.at_us < busy_until_us_) return last_answer_ = {.cause = Cause::overran, .finds_no_process = true};
      busy_until_us_ = call.at_us + run_us.at(call.chain);
      return last_answer_ = {run_us.at(call.chain)};
    };
  }

  // Runs for so long, and gives the share of each chain's frames that got a result.
  std::map<std::string, double> results_in(Micros span) {
    carriers.heard.clear();
    rig.run(span);
    std::map<std::string, double> shares{{"first", 0}, {"second", 0}};
    for (const Carriers::Heard& heard : carriers.heard)
      shares[heard.chain] += heard.cause == Cause::none ? static_cast<double>(kPeriod) / static_cast<double>(span) : 0;
    return shares;
  }

  std::map<std::string, Micros> run_us{{"first", 0}, {"second", 0}};
  std::string stopped_line;

 private:
  Micros busy_until_us_ = 0;
  bool is_batch_open_ = false;
  Carriers::Answer last_answer_;  // holds for a whole batch
};

// N1638
TEST_F(SharedProcess, SlowFramesAreWithheldUntilOneIsQuickAgain) {
  admit_two(9, 1);
  leave_one_process();
  run_us["first"] = 300 * kMillisecond;
  rig.run(5 * kSecond);
  EXPECT_GT(results_in(5 * kSecond)["second"], 0.9);
  run_us["first"] = 0;
  rig.run(8 * kSecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

// N1638
TEST_F(SharedProcess, TheSlowFramesOfABatchAreFoundByTryingOneChainAtATime) {
  seat_two();
  leave_one_process();
  run_us["first"] = 300 * kMillisecond;
  rig.run(6 * kSecond);
  EXPECT_GT(results_in(5 * kSecond)["second"], 0.9);
  run_us["first"] = 0;
  rig.run(8 * kSecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

TEST_F(SharedProcess, ABatchGoesOnAtOnceWhenAProgramThatWasSlowOnAllFramesRecovers) {
  seat_two();
  leave_one_process();
  run_us = {{"first", 100 * kMillisecond}, {"second", 100 * kMillisecond}};
  rig.run(6 * kSecond);
  run_us = {{"first", 0}, {"second", 0}};
  rig.run(200 * kMillisecond);
  EXPECT_THAT(results_in(kSecond), testing::Each(testing::Pair(testing::_, testing::Gt(0.98))));
}

TEST_F(SharedProcess, AShortSpellOfSlownessOnAllFramesIsSoonOver) {
  admit_two(9, 1);
  leave_one_process();
  run_us = {{"first", 80 * kMillisecond}, {"second", 80 * kMillisecond}};
  rig.run(450 * kMillisecond);
  run_us = {{"first", 0}, {"second", 0}};
  rig.run(300 * kMillisecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

TEST_F(SharedProcess, SlowFramesBetweenQuickOnesAreWithheldToo) {
  admit_two(9, 1);
  leave_one_process();
  carriers.answer = [this, plain = carriers.answer](const Carriers::Called& call) {
    const Carriers::Answer answer = plain(call);
    if (call.program.role == Role::stage && call.chain == "first" && !answer.finds_no_process)
      run_us["first"] = run_us["first"] == 0 ? 100 * kMillisecond : 0;
    return answer;
  };
  rig.run(5 * kSecond);
  EXPECT_GT(results_in(5 * kSecond)["second"], 0.9);
}

TEST_F(SharedProcess, SoAreThoseWithFiveQuickOnesBetween) {
  admit_two(9, 1);
  leave_one_process();
  int frames = 0;
  carriers.answer = [&, plain = carriers.answer](const Carriers::Called& call) {
    const Carriers::Answer answer = plain(call);
    if (call.program.role == Role::stage && call.chain == "first" && !answer.finds_no_process)
      run_us["first"] = ++frames % 6 == 0 ? 100 * kMillisecond : 0;
    return answer;
  };
  rig.run(3 * kSecond);
  EXPECT_GT(results_in(2 * kSecond)["second"], 0.9);
}

TEST_F(SharedProcess, PausesOfTheProgramThatLieApartCostOnlyTheirOwnFrames) {
  admit_two(9, 1);
  leave_one_process();
  for (int pause = 0; pause < 6; ++pause) {
    run_us["first"] = 250 * kMillisecond;
    rig.run(100 * kMillisecond);
    run_us["first"] = 0;
    rig.run(200 * kMillisecond);
    EXPECT_GT(results_in(kSecond / 2)["first"], 0.96) << pause;
  }
}

TEST_F(SharedProcess, OneSlowFrameAfterACameraIsMendedBringsNoHoldBack) {
  admit_two(9, 1);
  leave_one_process();
  run_us["first"] = 300 * kMillisecond;
  rig.run(5 * kSecond);
  run_us["first"] = 0;
  for (int step = 0; step < 80 && results_in(100 * kMillisecond)["first"] < 0.9; ++step) continue;
  run_us["first"] = 300 * kMillisecond;
  rig.run(100 * kMillisecond);
  run_us["first"] = 0;
  rig.run(300 * kMillisecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

// The slow frames' chain has that priority, and the camera's the rest of ten.
class BesideAnEventCamera : public SharedProcess, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Priorities, BesideAnEventCamera, testing::Values(1, 5));

// N2146
TEST_P(BesideAnEventCamera, SlowFramesAreWithheldForACameraThatSkipsMostPeriodsUntilItsLineStops) {
  admit_two(GetParam(), 10 - GetParam());
  leave_one_process();
  run_us["first"] = 350 * kMillisecond;
  int served = 0;
  for (int second = 0; second < 12; ++second) {
    stopped_line.clear();
    double results = results_in(kPeriod)["second"];
    stopped_line = "second";
    results += results_in(kSecond)["second"];
    served += second >= 4 && results > 0 ? 1 : 0;
  }
  EXPECT_GE(served, 7);
  run_us["first"] = 0;
  rig.run(10 * kSecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

TEST_F(SharedProcess, RareOverrunsWithholdNothing) {
  admit_two(5, 5);
  leave_one_process();
  for (int round = 0; round < 20; ++round) {
    run_us["first"] = 30 * kMillisecond;
    rig.run(kPeriod);
    run_us["first"] = 0;
    rig.run(4 * kPeriod);
    EXPECT_THAT(results_in(46 * kPeriod), testing::Each(testing::Pair(testing::_, testing::Gt(0.97)))) << round;
  }
}

TEST_F(SharedProcess, OneStallCostsNoFurtherFrame) {
  admit_two(5, 5);
  leave_one_process();
  run_us["first"] = 800 * kMillisecond;
  rig.run(100 * kMillisecond);
  run_us["first"] = 0;
  rig.run(750 * kMillisecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

class HangingFrames : public SharedProcess {
 protected:
  // Each of the first `hangs` frames takes its process for so long. Gives how many of its frames the program gets in
  // `span`. The grant is a standby, or else shares the program with another.
  int calls_in(Micros span, std::size_t processes, bool is_standby, int hangs, Micros hang_us = 60 * kSecond) {
    const Way way{.chain = "first", .bytes = 100};
    auto install = attached(way).install(0);
    install.holding.twin = is_standby ? 7 : 0;
    admit(attached(way), install);
    if (!is_standby) admit(attached({.id = 2, .generation = 2, .chain = "second", .release_us = 250, .bytes = 100}));
    carriers.set_processes(kEdge1, kModel, processes);
    carriers.answer = [this, hangs, hang_us](const Carriers::Called& call) {
      const bool is_hung = call.program.role == Role::stage && call.chain == "first" && ++calls_ <= hangs;
      return Carriers::Answer{.after_us = is_hung ? hang_us : 0, .gets_stuck = true};
    };
    rig.run(span);
    return calls_;
  }

 private:
  int calls_ = 0;
};

// N2141
TEST_F(HangingFrames, TakeTwoProcessesAndNoMore) { EXPECT_EQ(calls_in(kSecond, 6, false, 100), 2); }

// N2141
TEST_F(HangingFrames, LeaveTheLastProcessOfACopyIfTheyReachAnother) { EXPECT_EQ(calls_in(kSecond, 2, true, 100), 1); }

TEST_F(HangingFrames, OneOfThemCostsItsChainNoOtherFrame) {
  calls_in(100 * kMillisecond, 2, false, 1);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

TEST_F(HangingFrames, AreWithheldOnlyUntilAProcessAnswers) {
  calls_in(350 * kMillisecond, 3, false, 2, 200 * kMillisecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

// N1615
TEST_F(SharedProcess, TheHigherPriorityGetsTheOneThatIsLeftUntilTheOtherIsBack) {
  admit_two(1, 9);
  run_us = {{"first", 400}, {"second", 400}};
  leave_one_process();
  rig.run(1'700 * kMillisecond);
  EXPECT_GT(results_in(kSecond)["second"], 0.98);
  carriers.answer = [](const Carriers::Called& /*call*/) { return Carriers::Answer{}; };
  carriers.set_processes(kEdge1, kModel, 2);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

TEST_F(SharedProcess, TheLowerPriorityGetsItBackWhenTheHigherHasLeft) {
  admit_two(1, 9);
  run_us = {{"first", 400}, {"second", 400}};
  leave_one_process();
  rig.run(2 * kSecond);
  drain(2);
  rig.run(300 * kMillisecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

TEST_F(SharedProcess, TheLowerPriorityHasItWhileTheHigherOnesLineStandsStill) {
  admit_two(1, 9);
  run_us = {{"first", 400}, {"second", 400}};
  leave_one_process();
  rig.run(2 * kSecond);
  stopped_line = "second";
  rig.run(2'100 * kMillisecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
  stopped_line.clear();
  EXPECT_GT(results_in(kSecond)["second"], 0.96);
}

TEST_F(SharedProcess, TheLowerPriorityGivesUpOnlyTheTurnsThatAreInTheWay) {
  admit_two(1, 9, 2 * kPeriod);
  run_us = {{"first", 400}, {"second", 400}};
  leave_one_process();
  rig.run(2 * kSecond);
  EXPECT_THAT(results_in(kSecond), testing::Each(testing::Pair(testing::_, testing::Gt(0.48))));
}

// N2142. The higher priority has a frame each second, in one of ten turns.
TEST(Shortage, ASlowFrameRateKeepsItsClaimAndTakesOnlyTheTurnsThatItUses) {
  constexpr Micros kTurn = kSecond / 10;
  constexpr GrantId kHigh = 1, kLow = 2;
  carrier::ProcessShortage shortage;
  for (const Micros now : {Micros{0}, kSecond, 2 * kSecond}) {
    shortage.note_use(kModel, kHigh, {now, now + 500, kTurn, kSecond}, now);
    shortage.note_starved(kModel, kHigh, std::array{kLow}, now);
  }
  for (Micros now = 2 * kSecond + kTurn; now <= 3 * kSecond; now += kTurn)
    EXPECT_EQ(shortage.withholds(kModel, kLow, {now - 100, now + 400, kTurn}, now - 100), now == 3 * kSecond) << now;
}

TEST_F(SharedProcess, AChainDoesNotGiveWayToItsOwnPriority) {
  admit_two(5, 5);
  run_us = {{"first", 400}, {"second", 400}};
  leave_one_process();
  rig.run(2 * kSecond);
  EXPECT_GT(results_in(kSecond)["first"], 0.98);
}

}  // namespace
}  // namespace hollowmere::agent
