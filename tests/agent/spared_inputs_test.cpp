// Of the results that several grants bring for one frame, a sink gets one that lacks no input.

#include "one_chain.h"
#include "support/known.h"

namespace hollowmere::agent {
namespace {

class SparedInputs : public OneChain {
 protected:
  // Two models take the picture, and a join can do with either.
  SparedInputs() {
    run_us = 800;
    spec = spec_of("c");
    spec.stages.resize(3, spec.stages[0]);
    spec.stages[1].program = "v2";
    spec.stages[1].from = {sent_by(kCam)};
    spec.stages[2].program = "v3";
    spec.stages[2].from = {made_by(0), made_by(1)};
    spec.stages[2].min_inputs = 1;
  }

  void expect_no_miss() {
    EXPECT_TRUE(all_are_good());
    EXPECT_TRUE(each_frame_is_told());
    const Delivery row = rig.at(kPlc).agent->tallies(rig.now()).at(0);
    EXPECT_EQ(row.on_time, row.cycles());
  }
};

TEST_F(SparedInputs, AGrantThatIsOnlyTriedGivesNoResultThatLacksAnInput) {
  begin();
  carriers.answer = [sound = ledger.plant().nodes()[edge()].id](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.name == "v1" && call.program.node != sound ? Cause::nothing : Cause::none};
  };
  carriers.delays = [from = Rig::address_of(rig.at(edge()))](const Carriers::Sent& parcel) {
    return std::vector<Micros>{parcel.from == from ? 100 : 0};
  };
  hears_checks = false;
  drain(edge(), 0);
  run(kSecond);
  ASSERT_EQ(ledger.find("c")->grants.size(), 2);
  ASSERT_TRUE(all_are_good());
  for (const Carriers::Heard& one : std::span(carriers.heard).last(4)) EXPECT_EQ(one.programs.size(), 3);
  expect_no_miss();
}

// A join can do with either of two cameras. Its node is drained, and the way from the PLC to the other one loses all.
class DrainToALossyPath : public OneChain {
 protected:
  void SetUp() override {
    add_camera(1);
    begin();
    first = edge();
    carriers.delays = [this, old = ledger.find("c")->grants.at(0).id](const Carriers::Sent& parcel) {
      const bool is_lost = parcel.from == Rig::address_of(rig.at(kPlc)) &&
                           (parcel.head.label.frame.grant == old ? old_path_loses : new_path_loses);
      return is_lost ? std::vector<Micros>() : std::vector<Micros>{0};
    };
  }
  [[nodiscard]] bool has_moved() const { return ledger.find("c")->grants.size() == 1 && edge() != first; }

  NodeIndex first = 0;
  bool old_path_loses = false;
  bool new_path_loses = true;
};

TEST_F(DrainToALossyPath, WaitsUntilThatBringsTheInput) {
  drain(first);
  run(3 * kSecond);
  ASSERT_FALSE(has_moved());
  old_path_loses = true;
  run(3 * kPeriod);
  old_path_loses = false;
  run(2 * kSecond);
  ASSERT_FALSE(has_moved()) << "after a stray loss on the old path";
  new_path_loses = false;
  run(kSecond);
  EXPECT_TRUE(has_moved());
}

TEST_F(DrainToALossyPath, EndsOnceTheOldPathLacksTheInputToo) {
  drain(first);
  run(3 * kSecond);
  old_path_loses = true;
  run(2 * kSecond);
  EXPECT_TRUE(has_moved());
}

TEST_F(DrainToALossyPath, DoesNotWaitForACameraThatIsAway) {
  carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.node == "plc" ? Cause::absent : Cause::none};
  };
  run(2 * kSecond);
  drain(first);
  run(kSecond);
  EXPECT_TRUE(has_moved());
}

using SharedLink = OneChain;

// As when the sender's host needs longer for a large frame than its slots last.
TEST_F(SharedLink, ACopyThatOvertakesTheLastParcelOfItsFrameArrivesToo) {
  spec.stages[0].on = {kEdge1};
  spec.bytes = 30'000;
  begin();
  std::size_t copies = 0;
  carriers.delays = [&](const Carriers::Sent& parcel) {
    copies += parcel.head.same_as != 0 ? 1 : 0;
    return std::vector<Micros>{parcel.payload_bytes > 0 && parcel.head.offset > 0 ? 2'000 : 0};
  };
  protocol::Install copy = rig.grants.begin()->second;
  ++copy.holding.id;
  copy.holding.phase = Phase::installing;
  copy.holding.is_reported = false;
  carriers.reported.delays.clear();
  rig.send(copy);
  rig.run(20 * kPeriod);
  ASSERT_GT(copies, 10);
  const auto whole = std::ranges::count(carriers.reported.delays, link_resource(1, false), &carrier::LinkDelay::link);
  EXPECT_NEAR(whole, 2 * 20, 3);
}

using SparedInputsWithWaits = WithAndWithoutWaits<SparedInputs>;
INSTANTIATE_TEST_SUITE_P(, SparedInputsWithWaits, ::testing::Bool());

TEST_P(SparedInputsWithWaits, AProtectedGraphGetsASparedInputBackWithinItsGap) {
  spec.protection = Protection::edge;
  begin();
  const auto last_of_v2 = std::ranges::find_if(carriers.calls, [](auto& call) { return call.program.name == "v2"; });
  carriers.answer = [sick = last_of_v2->program](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program == sick ? Cause::failed : Cause::none};
  };
  run(ledger.find("c")->gap_us + 12 * kPeriod);
  ASSERT_TRUE(all_are_good());
  expect_no_miss();
  const bool are_whole = std::ranges::all_of(std::span(carriers.heard).last(4),
                                             [](const Carriers::Heard& one) { return one.programs.size() == 3; });
  if (has_waits()) return expected_failure("N2721", are_whole);
  EXPECT_TRUE(are_whole);
}

TEST_P(SparedInputsWithWaits, NoResultWaitsForAStandbyWhoseOwnComeLate) {
  spec.standby = true;
  begin();
  carriers.delays = [&, slow = Rig::address_of(rig.at(kEdge2))](const Carriers::Sent& parcel) {
    return std::vector<Micros>{parcel.from == slow ? Micros{spec.deadline_us} : 0};
  };
  run(200 * kMs);
  carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.name == "v1" ? Cause::nothing : Cause::none};
  };
  run(200 * kMs);
  ASSERT_EQ(heard("c").back().programs.size(), 2);
  for (const Carriers::Heard& one : heard("c")) ASSERT_LT(one.at_us, one.instance_us + 2 * kPeriod);
}

TEST_F(SparedInputs, AResultThatWaitsForAGrantThatHasDiedIsStillOnTime) {
  spec.standby = true;
  begin();
  carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{0,
                            call.program.name == "v1" && call.program.node == "edge1" ? Cause::nothing : Cause::none};
  };
  run(200 * kMs);
  ASSERT_EQ(heard("c").back().programs.size(), 3);
  carriers.is_stalled = [](NodeIndex node) { return node == kEdge2; };
  run(300 * kMs);
  EXPECT_EQ(heard("c").back().programs.size(), 2);
  expect_no_miss();
  for (const Carriers::Heard& one : heard("c")) EXPECT_LT(one.at_us, one.instance_us + spec.deadline_us);
}

}  // namespace
}  // namespace hollowmere::agent
