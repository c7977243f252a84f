// The rules of changes, one scene for each.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "changes/fixture.h"
#include "model/waits.h"

namespace hollowmere::ledger {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST_F(Changes, APutGoesThroughItsStatesAndFreesTheOldRoomLast) {
  const ChangeId id = ask({put_of("a", "v1", kEdgeB)});
  EXPECT_EQ(state(id), ChangeState::preparing);
  EXPECT_TRUE(chain("a")->grants.front().is_held);
  report("a");
  EXPECT_EQ(state(id), ChangeState::armed);
  EXPECT_THAT(chain("a")->unconfirmed, ElementsAre(kCamera));
  EXPECT_EQ(chain("a")->grants.front().from_us, chain("a")->grants.back().until_us);
  confirm("a");
  pass(kSecond);
  EXPECT_EQ(state(id), ChangeState::trial);
  EXPECT_EQ(chain("a")->grants.back().phase, Phase::active);
  find("a", Check::stage, Finding::passed);
  EXPECT_THAT(untested("a"), ElementsAre("plc"));
  find("a", Check::arrival, Finding::passed);
  EXPECT_EQ(state(id), ChangeState::committed);
  EXPECT_EQ(chain("a")->state, State::running);
  EXPECT_EQ(chain("a")->grants.size(), 1U);
}

TEST_F(Changes, AStoppedLineTriesNothingUntilAnOperatorCommits) {
  const ChangeId id = ask({put_of("a", "v1")});
  EXPECT_EQ(refusal_of({Commit{id}}), Reason::out_of_step);
  switch_on_stopped_lines();
  for (const Check::Kind kind : {Check::stage, Check::arrival}) find("a", kind, Finding::idle);
  pass(3'600 * kSecond);
  EXPECT_EQ(state(id), ChangeState::trial);
  EXPECT_EQ(chain("a")->state, State::admitted);
  EXPECT_THAT(untested("a"), ElementsAre("v1"));
  ledger.apply({Commit{id}});
  EXPECT_EQ(state(id), ChangeState::committed);
  EXPECT_EQ(chain("a")->state, State::running);
  EXPECT_THAT(untested("a"), ElementsAre("v1"));
  EXPECT_EQ(refusal_of({Cancel{.change = id}}), Reason::out_of_step);
}

TEST_F(Changes, OneWithNothingToTryNeedsNoFrame) {
  Put later = put_of("a", "v0");
  Spec spec = *later.spec;
  spec.deadline_us -= 1'000;
  later.spec = share(spec);
  const ChangeId id = ask({later});
  switch_on_stopped_lines();
  EXPECT_EQ(state(id), ChangeState::committed);
}

TEST_F(Changes, TheSameProgramOnAnotherNodeIsTried) {
  Put moved = put_of("a", "v0", kEdgeB);
  Spec spec = *moved.spec;
  spec.stages[0].on = {kEdgeB};
  moved.spec = share(spec);
  ask({moved});
  switch_on_stopped_lines();
  EXPECT_THAT(untested("a"), ElementsAre("v0"));
}

TEST_F(Changes, NobodyGetsTheRoomOfAChainThatAChangeoverRetiresUntilTheCommit) {
  run_on("b", kEdgeB);
  const ChangeId id = ask({Retire{"b"}, put_of("a", "v1")});
  switch_on_stopped_lines();
  pass(3'600 * kSecond);
  EXPECT_EQ(chain("b")->state, State::retired);
  EXPECT_TRUE(ledger.apply(request({put_of("c", "v0", kEdgeB)})).again);
  find("a", Check::stage, Finding::failed);
  EXPECT_EQ(state(id), ChangeState::aborting);
  for (const char* line : kLines) confirm(line);
  EXPECT_EQ(chain("b")->state, State::running);
  await_last_results();
  EXPECT_EQ(state(id), ChangeState::aborted);
  EXPECT_EQ(chain("b")->failed_change.value()->why->reason, Reason::undone);
  EXPECT_THAT(chain("a")->failed_change.value()->why->message, HasSubstr("it is broken"));
}

TEST_F(Changes, AChainThatAChangeoverRetiresIsNotOverUntilItHasStopped) {
  ask({Retire{"b"}, put_of("a", "v1")});
  pass(3'600 * kSecond);
  EXPECT_EQ(chain("b")->state, State::running);
  EXPECT_TRUE(is_retiring(*chain("b")));
  switch_on_stopped_lines();
  EXPECT_EQ(chain("b")->state, State::retired);
  EXPECT_FALSE(is_retiring(*chain("b")));
}

TEST_F(Changes, ARetireHoldsThoughTheChangeoverThatRetiredItFirstFails) {
  ask({Retire{"b"}, put_of("a", "v1")});
  switch_on_stopped_lines();
  ask({Retire{"b"}});
  find("a", Check::stage, Finding::failed);
  for (const char* line : kLines) obey(ledger, line);
  EXPECT_EQ(model_of(*chain("a")), "v0");
  EXPECT_EQ(chain("b")->state, State::retired);
}

TEST_F(Changes, ASuccessorWithANewIdIsTriedToo) {
  const ChangeId id = ask({Retire{"a"}, put_of("c", "v1")});
  switch_on_stopped_lines();
  EXPECT_EQ(state(id), ChangeState::trial);
  find("c", Check::stage, Finding::failed);
  for (const char* line : {"a", "c"}) confirm(line);
  EXPECT_EQ(chain("a")->state, State::running);
  EXPECT_EQ(chain("c")->state, State::retired);
}

TEST_F(Changes, AMinuteAfterItsFirstResultAFailureOnlyNeedsAttention) {
  const ChangeId id = ask({put_of("a", "v1"), put_of("b", "v1")});
  switch_on_stopped_lines();
  obey(ledger, "a");
  EXPECT_EQ(chain("a")->state, State::running);
  pass(kAbortWithin);
  find("b", Check::stage, Finding::failed);
  EXPECT_EQ(state(id), ChangeState::trial);
  EXPECT_THAT(ledger.find_change(id)->reason.value()->chains, ElementsAre("b"));
  ledger.apply({Cancel{.change = id}});
  EXPECT_EQ(model_of(*chain("a")), "v0");
}

TEST_F(Changes, FramesThatABadPathLosesFailNoTrial) {
  const ChangeId id = ask({put_of("a", "v1", kEdgeB)});
  switch_on_stopped_lines();
  judge(kEdgeB, Condition::suspect);
  find("a", Check::arrival, Finding::failed);
  EXPECT_EQ(state(id), ChangeState::trial);
  judge(kEdgeB, Condition::healthy);
  find("a", Check::arrival, Finding::failed);
  EXPECT_EQ(state(id), ChangeState::aborting);
}

TEST_F(Changes, ACancelThatACameraHasNotHeardKeepsItsRoomAndSaysSo) {
  const ChangeId id = ask({put_of("a", "v1", kEdgeB)}, kLater);
  obey(ledger, "a");
  judge(kCamera, Condition::unreachable);
  EXPECT_FALSE(ledger.apply({Cancel{kLater.wall_us}}).refusal);
  pass(2 * kLater.plant_us);
  EXPECT_EQ(state(id), ChangeState::aborting);
  EXPECT_THAT(chain("a")->unconfirmed, ElementsAre(kCamera));
  EXPECT_TRUE(ledger.apply(request({put_of("b", "v1", kEdgeB)})).again);
  confirm("a");
  await_last_results();
  EXPECT_EQ(state(id), ChangeState::aborted);
  pass(kSecond);
  EXPECT_EQ(chain("a")->grants.size(), 1U);
}

TEST_F(Changes, AFailedCameraStaysNamedAndHoldsUpNothing) {
  ask({Retire{"a"}});
  pass(10 * kSecond);
  EXPECT_EQ(chain("a")->grants.size(), 1U);
  judge(kCamera, Condition::failed);
  pass(kSecond);
  EXPECT_THAT(chain("a")->grants, IsEmpty());
  EXPECT_THAT(ledger.unconfirmed_chains(), ElementsAre(chain("a")));
  confirm("a");
  EXPECT_THAT(chain("a")->unconfirmed, IsEmpty());
}

TEST_F(Changes, ATimedChangeThatWasNeverArmedIsAbortedASecondAhead) {
  const ChangeId id = ask({put_of("a", "v1"), put_of("b", "v1")}, kLater);
  obey(ledger, "a");
  ledger.advance(kLater.plant_us - kLeastNotice - 1);
  EXPECT_EQ(state(id), ChangeState::preparing);
  EXPECT_EQ(chain("a")->grants.front().until_us, 0);
  pass(1);
  EXPECT_EQ(state(id), ChangeState::aborted);
  EXPECT_EQ(chain("a")->state, State::running);
}

TEST_F(Changes, AtItsInstantATimedChangeAbortsTheImmediateOne) {
  const ChangeId timed = ask({put_of("a", "v1")}, kLater);
  obey(ledger, "a");
  const ChangeId other = ask({put_of("a", "v2"), put_of("b", "v2")});
  switch_on_stopped_lines();
  ledger.advance(kLater.plant_us);
  for (const char* line : kLines) confirm(line);
  await_last_results();
  EXPECT_EQ(state(other), ChangeState::aborted);
  EXPECT_EQ(state(timed), ChangeState::trial);
  EXPECT_EQ(model_of(chain("a")->leading()), "v1");
  EXPECT_EQ(model_of(chain("a")->committed()), "v0");
  EXPECT_EQ(model_of(*chain("b")), "v0");
}

TEST_F(Changes, AChainWithNoPlaceLeavesATimedChangeButAbortsAnImmediateOne) {
  const ChangeId now = ask({put_of("a", "v1", kEdgeB), put_of("b", "v1")});
  judge(kEdgeB, Condition::failed);
  find_no_place("a");
  EXPECT_EQ(state(now), ChangeState::aborted);

  const ChangeId timed = ask({put_of("a", "v1", kEdgeC), put_of("b", "v1")}, kLater);
  switch_on_stopped_lines();
  judge(kEdgeC, Condition::failed);
  find_no_place("a");
  EXPECT_EQ(chain("a")->state, State::running);
  ledger.advance(kLater.plant_us);
  find_no_place("a");
  obey(ledger, "b");
  EXPECT_EQ(state(timed), ChangeState::committed);
  EXPECT_EQ(chain("a")->state, State::displaced);
  find_no_place("a");
  EXPECT_EQ(chain("a")->state, State::revoked);
}

TEST_F(Changes, AnAbortDisplacesAChainWhoseWayBackHasDied) {
  run_on("a", kEdgeB);
  const ChangeId id = ask({put_of("a", "v1", kEdgeC)});
  switch_on_stopped_lines();
  judge(kEdgeB, Condition::failed);
  EXPECT_FALSE(need_of(ledger.tables(), *chain("a"))->is_outage());
  find_no_place("a");
  EXPECT_EQ(chain("a")->state, State::admitted);
  EXPECT_EQ(chain("a")->committed().state, State::displaced);
  pass(10 * kSecond);
  ledger.apply({Cancel{.change = id}});
  EXPECT_EQ(chain("a")->state, State::displaced);
  EXPECT_EQ(chain("a")->displacement->began_us(), ledger.tables().time_us);
  EXPECT_TRUE(need_of(ledger.tables(), *chain("a"))->is_outage());
}

TEST_F(Changes, ARevokedChainIsAdmittedAsSoonAsAChangeoverPutsItAgain) {
  run_on("b", kEdgeB);
  judge(kEdgeB, Condition::failed);
  find_no_place("b");
  ASSERT_EQ(chain("b")->state, State::revoked);
  const ChangeId id = ask({put_of("a", "v1"), put_of("b", "v1", kEdgeC)});
  EXPECT_EQ(chain("b")->state, State::admitted);
  EXPECT_FALSE(chain("b")->trouble);
  ledger.apply({Cancel{.change = id}});
  EXPECT_EQ(chain("b")->state, State::revoked);
}

TEST_F(Changes, ARetireStopsASpecOnTrialAtOnce) {
  ask({put_of("a", "v1")});
  switch_on_stopped_lines();
  ask({Retire{"a"}});
  ASSERT_EQ(chain("a")->grants.size(), 2U);
  for (const Holding& holding : chain("a")->grants) EXPECT_LE(holding.stop_us, ledger.tables().time_us);
}

TEST_F(Changes, AChainSaysSoWhenATimedChangeOfAnotherHasAbortedItsOwn) {
  ask({put_of("a", "v2")}, kLater);
  ask({put_of("a", "v1"), put_of("b", "v1")});
  switch_on_stopped_lines();
  ledger.advance(kLater.plant_us);
  EXPECT_EQ(model_of(*chain("b")), "v0");
  ASSERT_TRUE(chain("b")->failed_change);
  EXPECT_EQ((*chain("b")->failed_change)->why->reason, Reason::superseded);
}

TEST_F(Changes, AnAbortLeavesTimedChangesAsTheyWere) {
  const ChangeId timed = ask({put_of("b", "v2"), put_of("c", "v2")}, kLater);
  const ChangeId id = ask({put_of("a", "v1"), Retire{"b"}, put_of("c", "v2")});
  switch_on_stopped_lines();
  find("a", Check::stage, Finding::failed);
  switch_on_stopped_lines();
  ASSERT_EQ(state(id), ChangeState::aborted);
  EXPECT_EQ(state(timed), ChangeState::armed);
  EXPECT_EQ(chain("b")->state, State::running);
  EXPECT_EQ(chain("b")->change_id(), timed);
  EXPECT_TRUE(chain("c")->is_waiting());
}

TEST_F(Changes, APutOnPartOfAnOpenChangeIsRefusedByName) {
  const ChangeId id = ask({put_of("a", "v1"), put_of("b", "v1")});
  const Outcome outcome = ledger.apply(request({put_of("a", "v2")}));
  EXPECT_EQ(outcome.refusal.value()->reason, Reason::change_open);
  EXPECT_THAT((*outcome.refusal)->message, HasSubstr(std::to_string(id)));
  EXPECT_EQ(ask({put_of("a", "v1")}), id);
}

TEST_F(Changes, ACorrectedChangeoverIsOneWholeAndItsOtherLineDoesNotSwitchBack) {
  const ChangeId first = ask({put_of("a", "v1"), put_of("b", "v1")});
  switch_on_stopped_lines();
  obey(ledger, "a");
  const Revision order = chain("a")->order;
  const ChangeId second = ask({put_of("a", "v1"), put_of("b", "v2")});
  switch_on_stopped_lines();
  EXPECT_EQ(chain("a")->order, order);
  EXPECT_EQ(state(first), ChangeState::aborted);
  EXPECT_EQ(state(second), ChangeState::trial);
  find("b", Check::stage, Finding::failed);
  for (const char* line : kLines) EXPECT_EQ(model_of(*chain(line)), "v0");
}

TEST_F(Changes, AnEditOfAnArmedSpecWaitsForThatSpecsInstant) {
  Put put = put_of("a", "v1");
  ask({put});
  report("a");
  confirm("a");
  const Holding armed = chain("a")->grants.front();
  Spec spec = *put.spec;
  ++spec.priority;
  const ChangeId id = ask({Put{.spec = share(spec), .keeps = {armed.id}}});
  ledger.advance(armed.from_us - 1);
  EXPECT_EQ(state(id), ChangeState::armed);
  EXPECT_EQ(model_of(chain("a")->leading()), "v0");
  pass(1);
  EXPECT_EQ(state(id), ChangeState::trial);
}

TEST_F(Changes, APutOfTheOldSpecTakesAChangeBackWithNoNewGrant) {
  const ChangeId id = ask({put_of("a", "v1")});
  switch_on_stopped_lines();
  ask({Put{put_of("a", "v0").spec}});
  confirm("a");
  EXPECT_EQ(chain("a")->state, State::running);
  await_last_results();
  EXPECT_EQ(state(id), ChangeState::aborted);
}

TEST_F(Changes, TheRoomOfAnAttachedChainTakesAnInterruptionWhichHasNoWayBack) {
  run_on("a", kEdgeB);
  Put successor = put_of("c", "v1", kEdgeB);
  EXPECT_TRUE(ledger.apply(request({Retire{"a"}, successor})).again);
  successor.interrupt = true;
  const ChangeId id = ask({Retire{"a"}, successor});
  switch_on_stopped_lines();
  EXPECT_EQ(state(id), ChangeState::trial);
  EXPECT_EQ(refusal_of({Cancel{.change = id}}), Reason::out_of_step);
  find("c", Check::stage, Finding::failed);
  EXPECT_EQ(state(id), ChangeState::trial);
  EXPECT_EQ(ledger.find_change(id)->reason.value()->reason, Reason::no_result);
  EXPECT_EQ(chain("a")->state, State::retired);
}

TEST_F(Changes, AnInterruptionThatIsNotNeededKeepsTheWayBack) {
  Put put = put_of("a", "v1");
  put.interrupt = true;
  EXPECT_FALSE(ledger.find_change(ask({put}))->interrupts);
}

class Drain : public Changes {
 protected:
  void SetUp() override {
    ledger.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
    repair("a", {.grants = put_of("a", "v0", kEdgeB).grants});
    report("a");
  }
  bool has_left() { return chain("a")->grants.back().phase == Phase::draining; }
};

TEST_F(Drain, WaitsForTheNewCopysAnswer) {
  EXPECT_FALSE(has_left());
  for (const Check::Kind kind : {Check::stage, Check::arrival}) find("a", kind, Finding::passed);
  EXPECT_TRUE(has_left());
}

TEST_F(Drain, EndsOnAStoppedLineAndSaysWhatIsUntested) {
  for (const Check::Kind kind : {Check::stage, Check::arrival}) find("a", kind, Finding::idle);
  EXPECT_TRUE(has_left());
  EXPECT_THAT(untested("a"), ElementsAre("v0"));
}

TEST_F(Drain, HandsNoWorkingLineToABrokenCopy) {
  for (const Check::Kind kind : {Check::stage, Check::arrival}) find("a", kind, Finding::failed);
  pass(60 * kSecond);
  EXPECT_FALSE(has_left());
  EXPECT_EQ(chain("a")->state, State::running);
  // Now the old copy gives no result either.
  find("a", Check::arrival, Finding::idle);
  EXPECT_TRUE(has_left());
}

}  // namespace
}  // namespace hollowmere::ledger
