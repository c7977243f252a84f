// An agent that no controller reaches keeps to the instants that its neighbours have heard of.

#include <gmock/gmock.h>

#include "base/codec.h"
#include "one_chain.h"

namespace hollowmere::agent {
namespace {

using Hearsay = OneChain;

// Whether the camera's agent, with no controller, gives up a grant through edge1 on the word of that edge node.
bool believes_removal(NodeIndex edge, Micros ahead_us) {
  Rig rig;
  rig.send(Way{.attached = true}.install(rig.plant_time()));
  rig.run(100 * kMillisecond);
  rig.fault(kCam, {Fault::Kind::cut});
  rig.run(500 * kMillisecond);
  EXPECT_NE(rig.at(kCam).agent->holding(1), nullptr);
  const protocol::Terms answer{.grant = 1,
                               .link = edge == kEdge1 ? 1U : 3U,
                               .known_us = rig.plant_time() + ahead_us,
                               .is_answer = true,
                               .is_removed = true};
  rig.at_each_step = [&](Rig::Process& /*any*/) {
    for (auto& [from, came_us, bytes] : rig.at(kCam).datagrams) {
      if (from == Rig::address_of(rig.at(edge))) bytes += encode(protocol::Record(answer));
    }
  };
  rig.run(50 * kMillisecond);
  return rig.at(kCam).agent->holding(1) == nullptr;
}

// N1646
TEST(HearsayOfARemoval, CountsOnlyFromTheGrantsOwnPathAndOfALedgerThatCanExist) {
  EXPECT_TRUE(believes_removal(kEdge1, 0));
  EXPECT_FALSE(believes_removal(kEdge2, 0));
  EXPECT_FALSE(believes_removal(kEdge1, 60 * kSecond));
}

TEST_F(Hearsay, ACancelledChangeCostsNoFrameOfASourceThatLosesTouchJustThen) {
  begin();
  const Micros at_us = set_timed_upgrade();
  rig.fault(kCam, {Fault::Kind::cut});
  ASSERT_FALSE(ledger.apply({ledger::Cancel{at_us}}).refusal);
  run(at_us + 300 * kMs - rig.plant_time());
  EXPECT_TRUE(all_are_good());
}

TEST_F(Hearsay, ACameraThatLosesTouchAsItsSpecIsReplacedSendsNoMore) {
  add_camera(1);
  begin();
  spec.other_sources.clear();
  spec.stages[0].min_inputs = 0;
  put_and_cut_off(kPlc);
  run(2 * kSecond);
  ASSERT_THAT(ledger.find("c")->unconfirmed, testing::ElementsAre(kPlc));
  carriers.calls.clear();
  run(100 * kMs);
  EXPECT_TRUE(std::ranges::none_of(carriers.calls, [](auto& call) { return call.program.node == "plc"; }));
}

TEST_F(Hearsay, ASinkThatIsOutOfTouchHearsOfAFirstTrialsLostFrames) {
  carriers.delays = [](const Carriers::Sent&) { return std::vector<Micros>(); };
  put_and_cut_off(kPlc);
  run(400 * kMs);
  ASSERT_GT(sent("c").size(), 30);
  EXPECT_TRUE(each_frame_is_told());
}

TEST_F(Hearsay, TheFramesOfAFormerCameraThatHearsLateAreToldToo) {
  begin();
  rig.fault(kCam, {Fault::Kind::cut});
  spec.source = kPlc;
  spec.release_us = 250;
  ASSERT_TRUE(put(spec));
  run(kSecond);
  ASSERT_THAT(ledger.find("c")->unconfirmed, testing::ElementsAre(kCam));
  EXPECT_TRUE(each_frame_is_told());
}

TEST_F(Hearsay, ACameraThatHearsOfANewSpecSecondsLateStarvesNoJoin) {
  add_camera(0);
  begin();
  spec.stages[0].program = "v2";
  put_and_cut_off(kPlc);
  run(1'300 * kMs);
  EXPECT_TRUE(all_are_good());
}

TEST_F(Hearsay, ACancelPassesThroughAgentsThatAreOutOfTouchToo) {
  begin();
  const Micros at_us = set_timed_upgrade();
  run(at_us - 1'100 * kMs - rig.plant_time());
  for (const NodeIndex node : {kCam, kEdge1, kEdge2}) rig.fault(node, {Fault::Kind::cut});
  ASSERT_FALSE(ledger.apply({ledger::Cancel{at_us}}).refusal);
  run(2 * kSecond);
  expect_every_frame("c");
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1"));
  for (const NodeIndex node : {kCam, kEdge1, kEdge2}) rig.fault(node, {Fault::Kind::restore});
  run(kSecond);
  expect_every_frame("c");
}

TEST_F(Hearsay, ATimedChangeThatStandsIsMadeWithNoController) {
  begin();
  const Micros at_us = set_timed_upgrade();
  rig.fault(kCam, {Fault::Kind::cut});
  run(at_us + 2 * kSecond - rig.plant_time());
  expect_every_frame("c");
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "v2"));
}

TEST_F(Hearsay, AnInstantThatComesNearerCostsNoFrameOfACameraThatIsOutOfTouch) {
  spec.sink = kCam;
  begin();
  spec.source = kPlc;
  spec.release_us = 0;
  const Micros at_us = set_timed_upgrade();
  rig.fault(kPlc, {Fault::Kind::cut});
  ledger.apply({ledger::Retime{{at_us - 200 * kMs, at_us}}});
  run(at_us + 200 * kMs - rig.plant_time());
  EXPECT_EQ(std::ranges::count(sent("c"), at_us - 200 * kMs), 1);
  expect_every_frame("c");
}

TEST_F(Hearsay, ATrialThatFailsIsTakenBackAtACameraThatIsOutOfTouch) {
  begin();
  spec.stages[0].program = "broken";
  put_and_cut_off(kCam);
  run(3 * kSecond);
  EXPECT_THAT(programs_of("c"), testing::ElementsAre("v1", "broken", "v1"));
  EXPECT_TRUE(heard("c").back().is_intact);
}

TEST_F(Hearsay, ARetiredChainsTimedSpecNeverRunsAtACameraThatIsOutOfTouch) {
  begin();
  const Micros at_us = set_timed_upgrade();
  run(at_us - 300 * kMs - rig.plant_time());
  rig.fault(kCam, {Fault::Kind::cut});
  retire("c");
  run(kSecond);
  EXPECT_LT(sent("c").back(), at_us);
}

// The camera has had its turn by then.
TEST_F(Hearsay, ASinkThatHasHeardOfARetireGetsNoResultOfTheTimedSpec) {
  begin();
  run(set_timed_upgrade() - 2 * kMs - rig.plant_time());
  for (const NodeIndex node : {kCam, kEdge1, kEdge2}) rig.fault(node, {Fault::Kind::cut});
  retire("c");
  run(300 * kMs);
  for (const Carriers::Heard& one : heard("c")) EXPECT_THAT(one.programs, testing::Not(testing::Contains("v2")));
}

}  // namespace
}  // namespace hollowmere::agent
