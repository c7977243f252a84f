// Only a good answer passes a program, and only a grant that is ready relieves another.

#include <gmock/gmock.h>

#include "changes/fixture.h"
#include "ledger/grants/orders.h"

namespace hollowmere::ledger {
namespace {

using ::testing::ElementsAre;

class Evidence : public Changes {
 protected:
  void set_processes(NodeIndex device, ProgramRole role, std::uint8_t processes) {
    ledger.apply({SetHealth{.programs = {{device, role, "a", processes}}}});
  }
};

TEST_F(Evidence, N1528ATimedSpecIsJudgedAgainstTheOneThatItReplaces) {
  const ChangeId timed = ask({with_spec(put_of("a", "v0"), [](Spec& spec) { ++spec.priority; })}, kLater);
  run_on("a", kEdgeA);
  ledger.advance(kLater.plant_us);
  EXPECT_EQ(state(timed), ChangeState::trial);
  EXPECT_THAT(untested("a"), ElementsAre("v0"));
}

// The chain "c" is added while its line stands still.
class Untried : public Evidence {
 protected:
  void SetUp() override {
    ask({put_of("c", "v1", kEdgeB)});
    switch_on_stopped_lines();
    find_no_frames();
    ASSERT_EQ(chain("c")->state, State::running);
  }
  void find_no_frames() {
    for (const Check::Kind kind : {Check::source, Check::stage, Check::sink, Check::arrival})
      find("c", kind, Finding::idle);
  }
};

TEST_F(Untried, N1530ProgramsStayUntestedThroughAPut) {
  const ChangeId id = ask({with_spec(put_of("c", "v1", kEdgeB), [](Spec& spec) { spec.deadline_us -= 1'000; })});
  switch_on_stopped_lines();
  EXPECT_EQ(state(id), ChangeState::trial);
  EXPECT_THAT(untested("c"), ElementsAre("cam", "v1", "plc"));
}

TEST_F(Untried, N1742ProgramsStayUntestedThroughADrain) {
  ledger.apply({SetMode{{node_part(kEdgeB)}, Mode::draining}});
  repair("c", {.grants = put_of("c", "v1", kEdgeC).grants});
  report("c");
  find_no_frames();
  ASSERT_EQ(edge_of(chain("c")->grants.front()), kEdgeC);
  EXPECT_THAT(untested("c"), ElementsAre("cam", "v1", "plc"));
}

TEST_F(Untried, N1742ProgramsStayUntestedThroughARepairThatFreesAllGrants) {
  judge(kEdgeB, Condition::failed);
  std::vector<GrantId> lost;
  for (const Holding& holding : chain("c")->grants) lost.push_back(holding.id);
  repair("c", {.grants = put_of("c", "v1", kEdgeC).grants, .replaces = lost});
  ASSERT_EQ(chain("c")->grants.size(), 1U);
  EXPECT_THAT(untested("c"), ElementsAre("cam", "v1", "plc"));
}

// The model of "c" skips every frame, so the line gives results, and its PLC's program has never taken one.
class Skipping : public Untried {
 protected:
  void SetUp() override {
    Untried::SetUp();
    for (const Check::Kind kind : {Check::source, Check::stage, Check::arrival}) find("c", kind, Finding::passed);
    ASSERT_THAT(untested("c"), ElementsAre("plc"));
  }
};

TEST_F(Skipping, N1530ASinkStaysUntestedThroughAPutThatDoesNotWaitForIt) {
  const ChangeId id = ask({with_spec(put_of("c", "v1", kEdgeB), [](Spec& spec) { spec.deadline_us -= 1'000; })});
  switch_on_stopped_lines();
  EXPECT_EQ(state(id), ChangeState::committed);
  EXPECT_THAT(untested("c"), ElementsAre("plc"));
  find("c", Check::sink, Finding::passed);
  EXPECT_THAT(untested("c"), ElementsAre());
}

TEST_F(Skipping, N1742ASinkStaysUntestedThroughADrain) {
  ledger.apply({SetMode{{node_part(kEdgeB)}, Mode::draining}});
  repair("c", {.grants = put_of("c", "v1", kEdgeC).grants});
  obey(ledger, "c");
  ASSERT_EQ(edge_of(chain("c")->grants.front()), kEdgeC);
  EXPECT_THAT(untested("c"), ElementsAre("plc"));
}

TEST_F(Evidence, N1529AVersionThatHasGivenAResultIsKeptThroughATrial) {
  ask({put_of("c", "v1")});
  switch_on_stopped_lines();
  // As in a graph, of which one branch fails while another serves its sink.
  find("c", Check::stage, Finding::failed);
  find("c", Check::arrival, Finding::passed);
  EXPECT_EQ(state(ask({put_of("c", "v2")})), ChangeState::preparing);
  EXPECT_EQ(model_of(chain("c")->committed()), "v1");
}

TEST_F(Evidence, N1531AProgramThatIsAwayEndsNoDrainEarly) {
  ledger.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  repair("a", {.grants = put_of("a", "v0", kEdgeB).grants});
  set_processes(kPlc, ProgramRole::sink, 0);
  EXPECT_EQ(chain("a")->grants.back().phase, Phase::active);
  report("a");
  for (const Check::Kind kind : {Check::stage, Check::arrival}) find("a", kind, Finding::idle);
  EXPECT_EQ(chain("a")->grants.back().phase, Phase::draining);
}

TEST_F(Evidence, N1532AMissingSinkDoesNotExcuseANewCamera) {
  Put other_camera = with_spec(put_of("b", "v0"), [](Spec& spec) { spec.id = "a"; });
  Grant grant = *other_camera.grants.front();
  bind_to_chain(grant, *other_camera.spec);
  other_camera.grants = {std::make_shared<const Grant>(std::move(grant))};
  const ChangeId id = ask({other_camera});
  report("a");
  set_processes(kPlc, ProgramRole::sink, 0);
  EXPECT_EQ(state(id), ChangeState::preparing);
  set_processes(kSecondCamera, ProgramRole::source, 1);
  EXPECT_EQ(state(id), ChangeState::armed);
}

// N1682 is the reason of these refusals.
TEST_F(Evidence, N1563NoPutMakesATimedSpecLoseTheState) {
  ask({with_state(put_of("a", "v1"), 8)}, kLater);
  Put larger = with_state(put_of("a", "v1"), 16);
  EXPECT_EQ(refusal_of(request({larger})), Reason::needs_interrupt);
  larger.interrupt = true;
  EXPECT_FALSE(ledger.apply(request({larger})).refusal);
}

TEST_F(Evidence, N1563ATimedSpecMustSuitTheStateOfASpecOnTrial) {
  ask({with_state(put_of("a", "v1"), 16)});
  EXPECT_EQ(refusal_of(request({with_state(put_of("a", "v1"), 8)}, kLater)), Reason::needs_interrupt);
}

TEST_F(Evidence, N1714AStateIsNotGivenUpWithoutInterrupt) {
  ask({with_state(put_of("a", "v1"), 16)});
  obey(ledger, "a");
  EXPECT_EQ(refusal_of(request({put_of("a", "v1")})), Reason::needs_interrupt);
  EXPECT_FALSE(ledger.apply(request({put_of("a", "v2")})).refusal);
}

TEST_F(Evidence, N1728AStateThatTheRequestRetiresNeedsNoGuard) {
  ask({with_state(put_of("a", "v1"), 16)});
  obey(ledger, "a");
  EXPECT_FALSE(ledger.apply(request({Retire{"a"}, with_state(put_of("a", "v1"), 8)})).refusal);
}

TEST_F(Evidence, U26AStateIsGuardedFromTheFirstFrameOn) {
  ask({with_state(put_of("c", "v1"), 16)});
  switch_on_stopped_lines();
  ASSERT_EQ(chain("c")->state, State::admitted);
  EXPECT_EQ(refusal_of(request({with_state(put_of("c", "v1"), 8)})), Reason::needs_interrupt);
}

TEST_F(Evidence, N1740ASilentFormerHostIsAskedOnlyByTheRevisionThatRetires) {
  judge(kEdgeB, Condition::unreachable);
  const auto order_after = [&](State was) {
    Chain before{{.spec = chain("a")->spec, .state = was}};
    before.stints = {{{kCamera, true}, kEdgeB}, {{kCamera, true}, kEdgeC, ledger.tables().time_us}};
    Draft retired(before);
    retired.committed.state = State::retired;
    give_orders(ledger.tables(), &before, retired);
    return retired.order;
  };
  EXPECT_NE(order_after(State::running), 0U);
  EXPECT_EQ(order_after(State::retired), 0U);
}

}  // namespace
}  // namespace hollowmere::ledger
