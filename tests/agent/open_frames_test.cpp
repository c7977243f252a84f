// Frames and their counts in awkward moves. A test that ends in `expected_failure` shows an open bug.

#include <gmock/gmock.h>

#include "one_chain.h"
#include "support/known.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

using OpenFrames = OneChain;

TEST_F(OpenFrames, ARetireThatNoAgentHearsInTimeIsUnconfirmedForAsLongAsItsCameraSends) {
  begin();
  run(set_timed_upgrade() - 2 * kMs - rig.plant_time());
  news_takes_us = 40 * kMs;
  retire("c");
  ASSERT_THAT(ledger.find("c")->unconfirmed, testing::ElementsAre(kCam));
  while (!ledger.find("c")->unconfirmed.empty()) run(kMs);
  carriers.heard.clear();
  const std::size_t turns = sent("c").size();
  run(300 * kMs);
  EXPECT_EQ(sent("c").size(), turns);
  EXPECT_TRUE(std::ranges::none_of(heard("c"), &Carriers::Heard::is_intact));
}

// As when the controllers lose their majority while the entry that ends the move is on its way.
TEST_F(OpenFrames, AMoveToAnotherPhaseLosesNoFrameThoughItsEndIsToldLate) {
  spec.release_us = 9'000;
  begin();
  drain(edge(), 5'000);
  news_takes_us = 700 * kMs;
  run(3 * kSecond);
  ASSERT_EQ(ledger.find("c")->grants.size(), 1);
  ASSERT_EQ(ledger.find("c")->grants[0].grant->release_us, 5'000);
  EXPECT_TRUE(all_are_good() && rig.delivery().on_time == rig.delivery().cycles());
}

TEST_F(OpenFrames, TheLostFirstFramesOfANewPhaseAreToldByTheirOwnNames) {
  begin();
  drain(edge(), 5'000);
  while (ledger.find("c")->grants.back().phase != Phase::draining) run(kMs);
  lose_all_frames_for(kSecond);
  run(300 * kMs);
  ASSERT_TRUE(heard("c").back().is_intact);
  EXPECT_TRUE(each_frame_is_told());
}

TEST_F(OpenFrames, ACameraThatIsOutOfTouchTakesItsGraphsNewPhase) {
  add_camera(1);
  begin();
  drain(edge(), 5'000);
  before_news = [this] {
    if (ledger.find("c")->grants.back().phase == Phase::draining) rig.fault(kPlc, {Fault::Kind::cut});
  };
  run(2 * kSecond);
  ASSERT_THAT(ledger.find("c")->unconfirmed, testing::ElementsAre(kPlc));
  ASSERT_EQ(ledger.find("c")->grants[0].grant->release_us, 5'000);
  EXPECT_TRUE(each_frame_is_told());
}

using OpenFramesWithWaits = WithAndWithoutWaits<OpenFrames>;
INSTANTIATE_TEST_SUITE_P(, OpenFramesWithWaits, ::testing::Bool());

TEST_P(OpenFramesWithWaits, TheFirstResultsAfterAMoveToAShorterDeadlineWaitOnlyForTheLastOldOne) {
  keep_booked_times(rig);
  run_us = 4'000;
  spec = spec_of("c");
  spec.release_us = 9'000;
  spec.stages.resize(2, spec.stages[0]);
  spec.stages[1].program = "v2";
  begin();
  run_us = 0;
  spec.release_us = 0;
  spec.stages = {{.wcet_us = 200, .out_bytes = 64, .program = "v3"}};
  spec.deadline_us = 4 * kMs;
  ASSERT_TRUE(put(spec));
  run(kSecond);
  ASSERT_EQ(ledger.find("c")->state, State::running);
  Micros last_old_us = 0;
  std::size_t held_back = 0;
  for (const Carriers::Heard& result : heard("c")) {
    if (result.programs.size() == 2) last_old_us = result.at_us;
    if (result.programs.size() == 2 || result.at_us <= result.instance_us + spec.deadline_us) continue;
    EXPECT_EQ(result.at_us, last_old_us);
    ++held_back;
  }
  EXPECT_EQ(held_back, has_waits() ? 2 : 1);
}

TEST_P(OpenFramesWithWaits, ATurnThatStartsLateLeavesTheNextOneItsLane) {
  spec.stages[0].on = {kEdge1};
  spec.release_us = 0;
  begin();
  spec.id = "d";
  spec.stages[0].program = "v2";
  ASSERT_TRUE(put(spec));
  run(kSecond);
  expect_one_turn_on_a_lane();
  const auto is_stage = [](const Carriers::Called& call) { return call.program.role == Role::stage; };
  // A chain's first call is at its booked time. The stall begins at the release, so that no frame can go early.
  const Micros booked_us = std::ranges::find_if(carriers.calls, is_stage)->at_us % kPeriod;
  carriers.is_stalled = [&](NodeIndex node) { return node == kEdge1 && rig.plant_time() % kPeriod < booked_us + kMs; };
  carriers.calls.clear();
  run(100 * kMs);
  std::erase_if(carriers.calls, std::not_fn(is_stage));
  const auto overlap = [&](auto& one, auto& next) { return next.at_us < one.at_us + run_us; };
  EXPECT_EQ(std::ranges::adjacent_find(carriers.calls, overlap), carriers.calls.end());
  EXPECT_TRUE(all_are_good());
}

TEST_F(OpenFrames, ASlowCallOnAnIdleLaneCostsNoFrameWhoseDeadlineHasTimeLeft) {
  constexpr Micros kTooLongBy = 6 * kMs;
  run_us = 1'600;
  spec = spec_of("c");
  begin();
  const Carriers::Heard usual = heard("c").back();
  ASSERT_LT(usual.at_us + 2 * kTooLongBy, usual.instance_us + spec.deadline_us);
  ASSERT_LT(run_us + kTooLongBy, kPeriod);
  Micros slow_us = 0;
  carriers.answer = [&](const Carriers::Called& call) {
    if (call.program.role != Role::stage) return Carriers::Answer{};
    if (slow_us == 0) slow_us = call.instance_us;
    return Carriers::Answer{run_us + (call.instance_us == slow_us ? kTooLongBy : 0)};
  };
  run(300 * kMs);
  ASSERT_TRUE(each_frame_is_told());
  EXPECT_TRUE(all_are_good());
}

TEST_F(OpenFrames, AChainWhoseCameraSkipsCanBeMovedToMakeRoom) {
  begin();
  carriers.answer = [](const Carriers::Called&) { return Carriers::Answer{0, Cause::nothing}; };
  run(100 * kMs);
  drain(edge());
  run(3 * kSecond);
  EXPECT_TRUE(ledger.find("c")->grants.size() == 1);
}

TEST_F(OpenFrames, ATrialOfAnotherPeriodIsCountedWhileItLasts) {
  begin();
  carriers.answer = [](const Carriers::Called&) { return Carriers::Answer{0, Cause::nothing}; };
  spec.period_us /= 2;
  ASSERT_TRUE(put(spec));
  run(kSecond);
  ASSERT_TRUE(is_on_trial(*ledger.find("c")));
  const std::uint64_t counted = rig.delivery().cycles();
  run(kSecond);
  EXPECT_TRUE(rig.delivery().cycles() > counted);
}

class OpenJoins : public OpenFrames {
 protected:
  OpenJoins() : OpenFrames(true) {}
};

TEST_F(OpenJoins, AModelWhoseCameraIsAwayPassesNoTrialUncalled) {
  run_us = 800;
  spec = spec_of("c");
  spec.other_sources = {{kPlc, 500}};
  spec.stages.resize(2, spec.stages[0]);
  spec.stages[0].from = {sent_by(kCam)};
  spec.stages[1].program = "v2";
  spec.stages[1].from = {made_by(0), sent_by(kPlc)};
  spec.stages[1].min_inputs = 1;
  begin();
  carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.node == "cam" ? Cause::absent : Cause::none};
  };
  spec.stages[0].program = "broken";
  ASSERT_TRUE(put(spec));
  run(3 * kSecond);
  EXPECT_TRUE(ledger.find("c")->state != State::running);
}

// The first stage is moved. The join's turn is shared, so the new grant brings what that has made of the old grant's
// input, and the old grant's own copy is lost.
class SharedTurn : public OpenFrames {
 protected:
  void move_to_a_copy_that_answers(Cause cause) {
    run_us = 800;
    spec = spec_of("c");
    spec.stages.resize(3, spec.stages[0]);
    spec.stages[0].on = {kEdge1};
    spec.stages[1] = {.wcet_us = 1'000, .out_bytes = 64, .on = {kEdge2}, .program = "v2", .from = {sent_by(kCam)}};
    spec.stages[2] = {.wcet_us = 1'000,
                      .out_bytes = 64,
                      .on = {kEdge2},
                      .program = "v3",
                      .from = {made_by(0), made_by(1)},
                      .min_inputs = 1};
    begin();
    spec.stages[0].on.clear();
    ASSERT_TRUE(put(spec));
    run(kSecond);
    carriers.answer = [cause](const Carriers::Called& call) {
      return Carriers::Answer{0, call.program.name == "v1" && call.program.node == "edge2" ? cause : Cause::none};
    };
    const Holding old = ledger.find("c")->grants.at(0);
    carriers.delays = [id = old.id, sink = Rig::address_of(rig.at(kPlc))](const Carriers::Sent& parcel) {
      const bool is_olds_result =
          parcel.head.label.frame.grant == id && parcel.to == sink && parcel.head.label.culprit == 3;
      return is_olds_result ? std::vector<Micros>() : std::vector<Micros>{0};
    };
    drain(kEdge1, old.grant->release_us);
    run(300 * kMs);
  }
};

TEST_F(SharedTurn, AResultNamesNoNodeThatHasFailedOnItsFrame) {
  move_to_a_copy_that_answers(Cause::failed);
  ASSERT_THAT(heard("c").back().programs, testing::ElementsAre("v1", "v2", "v3"));
  EXPECT_THAT(heard("c").back().nodes, testing::ElementsAre("edge1", "edge2", "edge2"));
}

TEST_F(SharedTurn, IfBothNodesHaveAnsweredItNamesTheOneWhoseOutputWasUsed) {
  move_to_a_copy_that_answers(Cause::none);
  EXPECT_TRUE(std::ranges::all_of(heard("c"), [&](const Carriers::Heard& result) {
    const auto join = std::ranges::find_if(carriers.calls, [&](const Carriers::Called& call) {
      return call.program.name == "v3" && call.instance_us == result.instance_us;
    });
    return !result.is_intact || result.nodes.at(0) == join->makers.at(0);
  }));
}

class CameraAway : public OpenFrames {
 protected:
  void SetUp() override {
    begin();
    carriers.answer = [](const Carriers::Called&) { return Carriers::Answer{0, Cause::absent}; };
    ledger.apply({ledger::SetHealth{.programs = {{kCam, ProgramRole::source, "c", 0}}}});
    spec.stages[0].program = "v2";
    ASSERT_TRUE(put(spec));
    run(kSecond);
  }
};

TEST_F(CameraAway, AChangedChainKeepsItsOldRoomUntilAnOperatorCommits) {
  ASSERT_EQ(ledger.find("c")->grants.size(), 2);
  EXPECT_THAT(untested(), testing::ElementsAre("v2"));
  ASSERT_FALSE(ledger.apply({ledger::Commit{ledger.find("c")->change_id()}}).refusal);
  run(kSecond);
  EXPECT_EQ(ledger.find("c")->grants.size(), 1);
}

}  // namespace
}  // namespace hollowmere::agent
