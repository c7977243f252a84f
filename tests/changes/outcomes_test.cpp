// What `committed` and `aborted` say is true of every chain that a change names.

#include <gmock/gmock.h>

#include "changes/fixture.h"

namespace hollowmere::ledger {
namespace {

using ::testing::ElementsAre;

constexpr Instant kLatest{2 * kLater.plant_us, 2 * kLater.wall_us};

TEST_F(Changes, N1524AChainThatRehearsesItsTimedSpecStaysInThatChange) {
  const ChangeId timed = ask({put_of("a", "v1"), put_of("b", "v1")}, kLater);
  switch_on_stopped_lines();
  for (const char* model : {"v1", "v0"}) {
    ask({put_of("a", model)});
    obey(ledger, "a");
    pass(kSecond);
    ASSERT_EQ(model_of(chain("a")->committed()), model);
  }
  ledger.advance(kLater.plant_us);
  for (const char* line : kLines) obey(ledger, line);
  EXPECT_EQ(state(timed), ChangeState::committed);
  for (const char* line : kLines) EXPECT_EQ(model_of(*chain(line)), "v1");
}

// "a" runs its next spec already when the changeover is set.
class Rehearsed : public Changes {
 protected:
  void SetUp() override {
    run_on("a", kEdgeB);
    timed = ask({put_of("a", "v3", kEdgeB), put_of("b", "v3")}, kLater);
    switch_on_stopped_lines();
  }

  ChangeId timed = 0;
};

TEST_F(Rehearsed, N1872AChainThatIsPutBackSwitchesWithTheOthers) {
  ask({put_of("a", "v0")});
  obey(ledger, "a");
  ASSERT_EQ(model_of(chain("a")->committed()), "v0");
  ledger.advance(kLater.plant_us);
  obey(ledger, "b");
  EXPECT_EQ(state(timed), ChangeState::trial);
  obey(ledger, "a");
  EXPECT_EQ(state(timed), ChangeState::committed);
  for (const char* line : kLines) EXPECT_EQ(model_of(*chain(line)), "v3");
}

TEST_F(Rehearsed, N1872NoPutTakesTheRoomThatItNeedsThen) {
  Put put = put_of("a", "v0", kEdgeB);
  Grant later = *put.grants.front();
  for (Hop& hop : std::span(later.hops).subspan(1)) hop.runs.front().first += 10;
  put.grants = {std::make_shared<const Grant>(std::move(later))};
  put.interrupt = true;
  EXPECT_EQ(refusal_of(request({put})), Reason::change_open);
}

TEST_F(Rehearsed, N1872AChainThatIsLeftAloneKeepsItsGrants) {
  const Revision revision = chain("a")->revision;
  ledger.advance(kLater.plant_us);
  obey(ledger, "b");
  EXPECT_EQ(state(timed), ChangeState::committed);
  EXPECT_EQ(chain("a")->revision, revision);
}

TEST_F(Changes, N1872ATimedRequestForWhatRunsAlreadyHoldsAtItsTime) {
  run_on("a", kEdgeB);
  const ChangeId timed = ask({put_of("a", "v3", kEdgeB), put_of("b", "v0")}, kLater);
  ASSERT_EQ(state(timed), ChangeState::armed);
  const Revision revision = ledger.tables().revision;
  EXPECT_EQ(ask({put_of("a", "v3", kEdgeB), put_of("b", "v0")}, kLater), timed);
  EXPECT_EQ(ledger.tables().revision, revision);
  ask({put_of("a", "v0")});
  obey(ledger, "a");
  ASSERT_EQ(model_of(chain("a")->committed()), "v0");
  ledger.advance(kLater.plant_us);
  obey(ledger, "a");
  EXPECT_EQ(state(timed), ChangeState::committed);
  EXPECT_EQ(model_of(*chain("a")), "v3");
}

TEST_F(Changes, N1872SuchARequestEndsAtItsTimeIfNobodyAltersAChain) {
  const ChangeId timed = ask({put_of("a", "v0")}, kLater);
  ledger.advance(kLater.plant_us - 1);
  EXPECT_EQ(state(timed), ChangeState::armed);
  ledger.advance(kLater.plant_us);
  EXPECT_EQ(state(timed), ChangeState::committed);
  EXPECT_EQ(chain("a")->state, State::running);
}

TEST_F(Changes, N1872ARepeatedTimedRequestMayAddAChainAsItIs) {
  ask({put_of("b", "v1")}, kLater);
  const ChangeId timed = ask({put_of("a", "v0"), put_of("b", "v1")}, kLater);
  EXPECT_EQ(ask({put_of("a", "v0"), put_of("b", "v1")}, kLater), timed);
  ask({put_of("a", "v2")});
  ASSERT_TRUE(chain("a")->timed);
  EXPECT_EQ(chain("a")->next().change, timed);
}

class TwoShifts : public Rehearsed {
 protected:
  void SetUp() override {
    Rehearsed::SetUp();
    second = ask({put_of("a", "v3", kEdgeB)}, kLatest);
    put_back();
  }
  void put_back() {
    ask({put_of("a", "v0")});
    obey(ledger, "a");
    pass(kSecond);
    ASSERT_EQ(model_of(chain("a")->committed()), "v0");
  }
  void expect_the_second_to_hold() {
    ledger.advance(kLatest.plant_us);
    obey(ledger, "a");
    EXPECT_EQ(state(second), ChangeState::committed);
    EXPECT_EQ(model_of(*chain("a")), "v3");
  }

  ChangeId second = 0;
};

TEST_F(TwoShifts, N1983TheSecondKeepsAChainThatTheFirstHasPutBack) {
  ledger.advance(kLater.plant_us);
  for (const char* line : kLines) obey(ledger, line);
  pass(kSecond);
  ASSERT_EQ(state(timed), ChangeState::committed);
  put_back();
  expect_the_second_to_hold();
}

TEST_F(TwoShifts, N1983AndOneThatTheFirstWasToPutBack) {
  ledger.apply({Cancel{.change = timed}});
  obey(ledger, "a");
  expect_the_second_to_hold();
}

TEST_F(TwoShifts, N1983AlsoIfTheFirstIsCorrectedAfterTheChainHasJoinedIt) {
  const ChangeId corrected = ask({put_of("a", "v3", kEdgeB), put_of("b", "v2")}, kLater);
  ledger.apply({Cancel{.change = corrected}});
  obey(ledger, "a");
  expect_the_second_to_hold();
}

TEST_F(Rehearsed, N1983AlsoIfTheSecondIsCorrectedThen) {
  ask({put_of("a", "v3", kEdgeB), put_of("c", "v1")}, kLatest);
  ask({put_of("a", "v0")});
  const ChangeId corrected = ask({put_of("c", "v2")}, kLatest);
  ledger.apply({Cancel{.change = timed}});
  ASSERT_TRUE(chain("a")->timed);
  EXPECT_EQ(chain("a")->next().change, corrected);
}

TEST_F(TwoShifts, N1983TheSecondNamesAChainThatALaterWishHasTakenFromIt) {
  ask({put_of("a", "v1"), put_of("b", "v2")}, kLater);
  switch_on_stopped_lines();
  ledger.advance(kLater.plant_us);
  for (const char* line : kLines) obey(ledger, line);
  ledger.advance(kLatest.plant_us);
  EXPECT_EQ(model_of(*chain("a")), "v1");
  EXPECT_THAT(ledger.find_change(second)->left, ElementsAre("a"));
}

TEST_F(Rehearsed, N2039NoPutAltersAChainThatALaterChangeKeepsFromJoining) {
  const ChangeId later = ask({put_of("a", "v1")}, kLatest);
  const Outcome refused = ledger.apply(request({put_of("a", "v1")}));
  ASSERT_TRUE(refused.refusal);
  EXPECT_EQ((*refused.refusal)->reason, Reason::change_open);
  ledger.apply({Cancel{.change = later}});
  ask({put_of("a", "v1")});
  EXPECT_EQ(chain("a")->next().change, timed);
}

TEST_F(Rehearsed, N2039ButItsSpecMayBeAskedForAgainAfterARevocation) {
  ask({put_of("a", "v1")}, kLatest);
  judge(kEdgeB, Condition::failed);
  find_no_place("a");
  ASSERT_EQ(chain("a")->state, State::revoked);
  EXPECT_FALSE(ledger.apply(request({put_of("a", "v3")})).refusal);
}

TEST_F(Changes, N2039ARetireIsKeptByTheLaterTimeThoughThatWasSetFirst) {
  ask({Retire{"a"}});
  obey(ledger, "a");
  pass(kSecond);
  const ChangeId later = ask({Retire{"a"}}, kLatest);
  const ChangeId sooner = ask({Retire{"a"}}, kLater);
  ask({put_of("a", "v0")});
  ledger.apply({Cancel{.change = sooner}});
  ASSERT_TRUE(chain("a")->timed);
  EXPECT_EQ(chain("a")->next().change, later);
}

TEST_F(Changes, N2039AnEarlierChangeHandsTheChainToOneThatAsksForItsFormerSpec) {
  const ChangeId back = ask({put_of("a", "v0")}, kLatest);
  ask({put_of("a", "v1")}, kLater);
  EXPECT_EQ(refusal_of(request({put_of("a", "v2")})), Reason::change_open);
  switch_on_stopped_lines();
  for (const auto& [at, model] : {std::pair(kLater, "v1"), std::pair(kLatest, "v0")}) {
    ledger.advance(at.plant_us);
    obey(ledger, "a");
    pass(kSecond);
    EXPECT_EQ(model_of(chain("a")->committed()), model);
  }
  EXPECT_EQ(state(back), ChangeState::committed);
  EXPECT_THAT(ledger.find_change(back)->left, ElementsAre());
}

TEST_F(Rehearsed, N2100APutThatWaitsForRoomJoinsTheChangeToo) {
  judge(kEdgeB, Condition::failed);
  find_no_place("a");
  const Put waiting{.spec = put_of("a", "v1").spec, .refusal = make_refusal(Reason::no_room, "full")};
  Put put = with_spec(waiting, [](Spec& spec) { spec.readmit = true; });
  put.may_wait = true;
  ASSERT_FALSE(ledger.apply(request({put})).refusal);
  ASSERT_TRUE(chain("a")->timed);
  EXPECT_EQ(chain("a")->next().spec.value()->stages[0].program, "v3");
}

TEST_F(Rehearsed, N2101ACancelledChangeHandsItsSpecToNoneThatAskedForAnother) {
  ask({Retire{"a"}});
  for (const char* model : {"v1", "v2"}) {
    if (chain("a")->state == State::running) ask({put_of("a", "v1")}, kLatest);
    ask({put_of("a", model)});
    obey(ledger, "a");
    pass(kSecond);
  }
  ledger.apply({Cancel{kLatest.wall_us}});
  EXPECT_FALSE(chain("a")->timed);
}

TEST_F(Changes, N2038ACorrectionSupersedesATimedChangeWithNoMembers) {
  const ChangeId first = ask({put_of("a", "v0"), put_of("b", "v0")}, kLater);
  const ChangeId corrected = ask({put_of("a", "v1"), put_of("b", "v0")}, kLater);
  EXPECT_EQ(state(first), ChangeState::aborted);
  ledger.apply({Cancel{.change = corrected}});
  ask({put_of("b", "v2")});
  EXPECT_FALSE(chain("b")->timed);
}

TEST_F(Changes, N2038SoDoesOneThatOnlyAddsAChainAsItIs) {
  const ChangeId first = ask({put_of("a", "v0")}, kLater);
  const ChangeId wider = ask({put_of("a", "v0"), put_of("b", "v0")}, kLater);
  EXPECT_EQ(state(first), ChangeState::aborted);
  EXPECT_EQ(ask({put_of("a", "v0")}, kLater), wider);
  EXPECT_EQ(state(wider), ChangeState::armed);
}

TEST_F(Changes, N2038TheCorrectionKeepsTheChainsThatItDoesNotName) {
  ask({put_of("a", "v0"), put_of("b", "v0")}, kLater);
  const ChangeId corrected = ask({put_of("a", "v1")}, kLater);
  ask({put_of("b", "v2")});
  ASSERT_TRUE(chain("b")->timed);
  EXPECT_EQ(chain("b")->next().change, corrected);
}

TEST_F(Changes, N2038ARequestForOtherChainsLeavesItAlone) {
  const ChangeId first = ask({put_of("a", "v0")}, kLater);
  ask({put_of("b", "v1")}, kLater);
  EXPECT_EQ(state(first), ChangeState::armed);
}

TEST_F(Rehearsed, N1987TheAnswerToAPutSaysThatItWillBeTakenBack) {
  const ChainPtr answer = ledger.apply(request({put_of("a", "v0")})).statuses.at(0);
  ASSERT_TRUE(answer->timed);
  EXPECT_EQ(answer->revision, chain("a")->revision);
}

TEST_F(Changes, N2103TheOldSpecDoesNotWaitForAnInterruptionThatHasFailed) {
  const auto swap_to = [](const char* model) { return request({Retire{"a"}, put_of("a", model)}); };
  const auto waits = [&] { return ledger.change_in_the_way(std::get<Decide>(swap_to("v0").action)) != nullptr; };
  ledger.apply(swap_to("v1"));
  switch_on_stopped_lines();
  EXPECT_TRUE(waits());
  find("a", Check::stage, Finding::failed);
  EXPECT_FALSE(waits());
}

TEST_F(Changes, N2105ARetiredChainGetsItsRoomBackFromOneThatReturnsToItsOldSpec) {
  const auto interrupting = [](Put put) { return put.interrupt = true, put; };
  run_on("b", kEdgeB);
  const ChangeId swap = ask({Retire{"b"}, interrupting(put_of("a", "v1", kEdgeB))});
  ASSERT_TRUE(ledger.find_change(swap)->interrupts);
  switch_on_stopped_lines();
  find("a", Check::stage, Finding::failed);
  EXPECT_TRUE(ledger.apply(request({put_of("b", "v3", kEdgeB), put_of("a", "v0")})).again);
  ASSERT_FALSE(ledger.apply(request({put_of("b", "v3", kEdgeB), interrupting(put_of("a", "v0"))})).again);
  for (const char* line : kLines) obey(ledger, line);
  pass(kSecond);
  EXPECT_EQ(state(swap), ChangeState::aborted);
  EXPECT_EQ(model_of(*chain("a")), "v0");
  for (const char* line : kLines) EXPECT_EQ(chain(line)->state, State::running);
}

TEST_F(Changes, N1815AChangeSaysWhetherAnOperatorHasEndedIt) {
  const auto by_hand = [&](Command command) {
    command.author = std::make_shared<const Author>(Author{"admin", "the line is off"});
    EXPECT_FALSE(ledger.apply(command).refusal);
  };
  const ChangeId passed = ask({put_of("a", "v1")});
  obey(ledger, "a");
  const ChangeId committed = ask({put_of("b", "v1")});
  switch_on_stopped_lines();
  ASSERT_EQ(state(committed), ChangeState::trial);
  by_hand({Commit{committed}});
  const ChangeId cancelled = ask({put_of("a", "v2")}, kLater);
  by_hand({Cancel{.change = cancelled}});
  EXPECT_FALSE(ledger.find_change(passed)->decided);
  for (const ChangeId id : {committed, cancelled})
    EXPECT_EQ(ledger.find_change(id)->decided.value().author.value()->message, "the line is off");
}

TEST_F(Rehearsed, N1987APutIsRefusedIfItsWayBackCannotBeReadyInTime) {
  ledger.advance(kLater.plant_us - 200 * kMillisecond);
  EXPECT_EQ(refusal_of(request({put_of("a", "v0")})), Reason::change_open);
}

TEST_F(Rehearsed, N1982ACorrectionKeepsTheChainsThatItDoesNotName) {
  const ChangeId corrected = ask({put_of("b", "v2")}, kLater);
  ask({put_of("a", "v0")});
  ASSERT_TRUE(chain("a")->timed);
  EXPECT_EQ(chain("a")->next().change, corrected);
}

TEST_F(Rehearsed, N1982SoDoesAChangeWhoseLastMemberIsRetired) {
  ask({Retire{"b"}});
  ask({put_of("a", "v0")});
  ASSERT_TRUE(chain("a")->timed);
  EXPECT_EQ(chain("a")->next().change, timed);
}

TEST_F(Changes, N1872AChainThatWasRetiredEarlyAndIsPutBackStopsAtTheTime) {
  ask({Retire{"a"}});
  obey(ledger, "a");
  pass(kSecond);
  const ChangeId timed = ask({Retire{"a"}, put_of("b", "v1")}, kLater);
  ask({put_of("a", "v0")});
  for (const char* line : kLines) obey(ledger, line);
  ASSERT_EQ(chain("a")->state, State::running);
  ledger.advance(kLater.plant_us);
  for (const char* line : kLines) obey(ledger, line);
  EXPECT_EQ(state(timed), ChangeState::committed);
  EXPECT_EQ(chain("a")->state, State::retired);
}

TEST_F(Changes, N1539ATimedPutOfASpecThatIsOnlyOnTrialIsPartOfItsChange) {
  const Put urgent = with_spec(put_of("a", "v0"), [](Spec& spec) { spec.priority = 9; });
  ask({Put{.spec = urgent.spec, .keeps = present_grants(*chain("a"))}, put_of("b", "v1")});
  const ChangeId timed = ask({urgent, put_of("b", "v2")}, kLater);
  switch_on_stopped_lines();
  ledger.advance(kLater.plant_us);
  for (const char* line : kLines) obey(ledger, line);
  EXPECT_EQ(state(timed), ChangeState::committed);
  EXPECT_EQ(chain("a")->spec->priority, 9);
}

TEST_F(Changes, N1526APlaceThatIsLostAfterTheInstantFailsATimedTrial) {
  const ChangeId timed = ask({put_of("a", "v1", kEdgeB), put_of("b", "v1")}, kLater);
  switch_on_stopped_lines();
  ledger.advance(kLater.plant_us + 10 * kMillisecond);
  obey(ledger, "b");
  judge(kEdgeB, Condition::failed);
  find_no_place("a");
  for (const char* line : kLines) obey(ledger, line);
  await_last_results();
  EXPECT_EQ(state(timed), ChangeState::aborted);
  for (const char* line : kLines) EXPECT_EQ(model_of(*chain(line)), "v0");
}

TEST_F(Changes, N1743AChangeNamesTheChainsThatHaveLeftIt) {
  ask({put_of("a", "v1"), put_of("b", "v1")});
  // The old spec of "a" needs no trial, so that chain is done at once.
  const ChangeId id = ask({put_of("a", "v0"), put_of("b", "v2"), put_of("c", "v2")});
  ask({Retire{"b"}});
  switch_on_stopped_lines();
  obey(ledger, "c");
  ASSERT_EQ(state(id), ChangeState::committed);
  EXPECT_THAT(ledger.find_change(id)->left, ElementsAre("b"));
}

// N1713 is the first case, in which the timed put has the very spec that is being retired.
TEST_F(Changes, N1712ARetireDoesNotEndATimedPutThatWasSetAfterIt) {
  for (const char* model : {"v0", "v2"}) {
    ledger = two_lines();
    const ChangeId first = ask({Retire{"a"}, put_of("c", "v1")});
    const ChangeId back = ask({Retire{"c"}, put_of("a", model)}, kLater);
    switch_on_stopped_lines();
    obey(ledger, "c");
    ASSERT_EQ(state(first), ChangeState::committed);
    ledger.advance(kLater.plant_us);
    for (const char* line : {"a", "c"}) obey(ledger, line);
    EXPECT_EQ(state(back), ChangeState::committed);
    EXPECT_EQ(chain("a")->state, State::running);
    EXPECT_EQ(model_of(*chain("a")), model);
  }
}

TEST_F(Changes, N1712SuchAPutIsRefusedIfItsStateWouldDependOnThatRetire) {
  ask({with_state(put_of("a", "v1"), 8)});
  obey(ledger, "a");
  ask({Retire{"a"}, put_of("c", "v1")});
  EXPECT_EQ(refusal_of(request({with_state(put_of("a", "v1"), 8)}, kLater)), Reason::change_open);
}

// The change has had results for a minute when the new spec of "b", which has had no frame, loses its only place.
class OldTrial : public Changes {
 protected:
  void SetUp() override {
    id = ask({put_of("a", "v1"), with_spec(put_of("b", "v1", kEdgeB), [](Spec& spec) { spec.readmit = true; })});
    switch_on_stopped_lines();
    obey(ledger, "a");
    pass(kAbortWithin);
    judge(kEdgeB, Condition::failed);
    find_no_place("b");
  }

  ChangeId id = 0;
};

TEST_F(OldTrial, N1527NeedsAttentionAndCanStillBeCancelled) {
  ASSERT_EQ(state(id), ChangeState::trial);
  EXPECT_THAT(ledger.find_change(id)->reason.value()->chains, ElementsAre("b"));
  EXPECT_EQ(chain("b")->state, State::revoked);
  EXPECT_FALSE(chain("b")->duty);
  EXPECT_FALSE(ledger.apply({Cancel{.change = id}}).refusal);
  for (const char* line : kLines) {
    obey(ledger, line);
    EXPECT_EQ(chain(line)->state, State::running);
    EXPECT_EQ(model_of(*chain(line)), "v0");
  }
}

TEST_F(OldTrial, N1527GoesOnWhenItsChainIsReadmitted) {
  ASSERT_EQ(chain("b")->state, State::revoked);
  repair("b", {.grants = put_of("b", "v1", kEdgeC).grants});
  switch_on_stopped_lines();
  EXPECT_EQ(state(id), ChangeState::trial);
  EXPECT_EQ(model_of(chain("b")->committed()), "v0");
  obey(ledger, "b");
  EXPECT_EQ(state(id), ChangeState::committed);
  EXPECT_EQ(chain("b")->state, State::running);
  EXPECT_EQ(model_of(*chain("b")), "v1");
}

TEST_F(Changes, N1543ACorrectedChangeoverHasItsMinuteToo) {
  ask({put_of("a", "v1"), put_of("b", "v1")});
  switch_on_stopped_lines();
  obey(ledger, "a");
  const ChangeId corrected = ask({put_of("a", "v1"), put_of("b", "v2")});
  switch_on_stopped_lines();
  pass(kAbortWithin);
  find("b", Check::stage, Finding::failed);
  EXPECT_EQ(state(corrected), ChangeState::trial);
}

TEST_F(Changes, N1547ARetiredStatusKeepsItsOwnSpec) {
  ask({put_of("a", "v2"), put_of("b", "v2")}, kLater);
  ask({Retire{"a"}});
  ask({Retire{"b"}, put_of("c", "v1")});
  switch_on_stopped_lines();
  obey(ledger, "c");
  for (const char* line : kLines) {
    ASSERT_FALSE(chain(line)->versions);
    EXPECT_EQ(model_of(*chain(line)), "v0");
  }
}

TEST_F(Changes, N1548ARequestThatChangesNothingNamesNoChangeOfAnotherSpec) {
  const auto named = [&] { return ledger.apply(request({put_of("a", "v0")})).changes; };
  EXPECT_THAT(named(), ElementsAre(chain("a")->generation));
  for (const std::optional<Instant>& at : {std::optional(kLater), std::optional<Instant>()}) {
    const ChangeId other = ask({put_of("a", "v1")}, at);
    if (at) {
      EXPECT_THAT(named(), ElementsAre());
    }
    ledger.apply({Cancel{.change = other}});
    EXPECT_THAT(named(), ElementsAre());
  }
}

// Each line has a node to itself, with no room for a second job that begins at another time.
class Interruption : public Changes {
 protected:
  void SetUp() override {
    run_on("a", kEdgeB);
    run_on("b", kEdgeC);
  }
  static Put later_by(std::int32_t slots, Put put) {
    Grant grant = *put.grants.front();
    for (Hop& hop : std::span(grant.hops).subspan(1)) hop.runs.front().first += slots;
    put.grants = {std::make_shared<const Grant>(std::move(grant))};
    put.interrupt = true;
    return put;
  }
  // A whole period later, so it needs the same slots and cannot share them.
  static Put in_its_own_room(const std::string& model) { return later_by(10, put_of("a", model, kEdgeB)); }
};

TEST_F(Interruption, N1557KeepsTheStateUnlessTheRequestRetiresTheChain) {
  ask({with_state(put_of("a", "v3", kEdgeB), 8)});
  obey(ledger, "a");
  pass(kSecond);
  const ChainPtr before = chain("a");
  const auto changeover = [&](std::vector<Step> steps) {
    ledger.apply({Decide{.steps = std::move(steps), .changeover = true, .plant_version = 1}});
    obey(ledger, "a");
    pass(kSecond);
  };
  const Put again = with_spec(with_state(in_its_own_room("v3"), 8), [](Spec& spec) { ++spec.priority; });
  changeover({again});
  ASSERT_NE(chain("a")->generation, before->generation);
  EXPECT_EQ(chain("a")->stateful_since_us, before->stateful_since_us);
  EXPECT_EQ(chain("a")->state_witnesses, before->state_witnesses);
  changeover({Retire{"a"}, again});
  EXPECT_GT(chain("a")->stateful_since_us, before->stateful_since_us);
}

TEST_F(Interruption, N1719ARetireAndAPutOfARevokedChainHaveNoWayBack) {
  judge(kEdgeB, Condition::failed);
  find_no_place("a");
  const ChangeId id = ask({Retire{"a"}, put_of("a", "v1"), put_of("b", "v1")});
  EXPECT_EQ(refusal_of({Cancel{.change = id}}), Reason::out_of_step);
}

TEST_F(Interruption, N1744ItsRetireEndsATimedChangeThatWasSetBefore) {
  ask({put_of("b", "v2")}, kLater);
  switch_on_stopped_lines();
  ask({in_its_own_room("v1"), Retire{"b"}, put_of("c", "v1")});
  ledger.advance(kLater.plant_us);
  EXPECT_EQ(model_of(*chain("b")), "v3");
  switch_on_stopped_lines();
  confirm("b");
  EXPECT_EQ(chain("b")->state, State::retired);
}

TEST_F(Interruption, N1537ItsCorrectionHasNoWayBackEither) {
  ask({in_its_own_room("v1"), put_of("b", "v1")});
  switch_on_stopped_lines();
  const ChangeId corrected = ask({put_of("a", "v2"), put_of("b", "v2")});
  switch_on_stopped_lines();
  find("a", Check::stage, Finding::failed);
  EXPECT_EQ(state(corrected), ChangeState::trial);
  EXPECT_TRUE(ledger.find_change(corrected)->reason);
  for (const char* line : kLines) EXPECT_EQ(model_of(*chain(line)), "v2");
}

TEST_F(Interruption, N1538IsKeptWholeIfATimedChangeOvertakesIt) {
  const ChangeId timed = ask({put_of("a", "v2"), put_of("b", "v2")}, kLater);
  const ChangeId id = ask({in_its_own_room("v1"), put_of("b", "v1")});
  switch_on_stopped_lines();
  ledger.advance(kLater.plant_us);
  ledger.apply({Cancel{.change = timed}});
  switch_on_stopped_lines();
  EXPECT_EQ(state(id), ChangeState::trial);
  for (const char* line : kLines) obey(ledger, line);
  EXPECT_EQ(state(id), ChangeState::committed);
  for (const char* line : kLines) EXPECT_EQ(model_of(*chain(line)), "v1");
}

TEST_F(Interruption, N1526IsNotCommittedByTheLossOfItsUntriedSpec) {
  const ChangeId id = ask({in_its_own_room("v1")});
  switch_on_stopped_lines();
  judge(kEdgeB, Condition::failed);
  find_no_place("a");
  EXPECT_EQ(chain("a")->state, State::revoked);
  EXPECT_EQ(state(id), ChangeState::trial);
  EXPECT_TRUE(ledger.find_change(id)->reason);
  ask({put_of("a", "v1")});
  obey(ledger, "a");
  EXPECT_EQ(chain("a")->state, State::running);
}

TEST_F(Interruption, N1549SparesAChainThatOnlySharesTheNode) {
  const auto in_the_gap = [](const std::string& model) {
    Put put = later_by(6, put_of("b", model, kEdgeB));
    Grant grant = *put.grants.front();
    grant.hops[2].runs.front().count = 2;
    put.grants = {std::make_shared<const Grant>(std::move(grant))};
    return put;
  };
  ask({in_the_gap("v0")});
  obey(ledger, "b");
  pass(kSecond);
  ask({in_its_own_room("v1"), in_the_gap("v2")});
  EXPECT_EQ(chain("a")->immediate()->kind, Candidate::interruption);
  EXPECT_EQ(chain("b")->immediate()->kind, Candidate::put);
}

TEST_F(Interruption, N1550AChainWhoseRoomIsNotNeededRunsUntilItsSuccessorIsReady) {
  const ChangeId id = ask({in_its_own_room("v1"), Retire{"b"}, put_of("c", "v1")});
  obey(ledger, "a");
  pass(10 * kSecond);
  EXPECT_EQ(chain("a")->state, State::running);
  EXPECT_EQ(chain("b")->state, State::running);
  switch_on_stopped_lines();
  obey(ledger, "c");
  EXPECT_EQ(chain("b")->state, State::retired);
  EXPECT_EQ(state(id), ChangeState::committed);
}

TEST_F(Interruption, N1550SoDoesOneThatHasATimedChange) {
  const ChangeId timed = ask({put_of("b", "v2")}, kLater);
  switch_on_stopped_lines();
  ask({in_its_own_room("v1"), Retire{"b"}, put_of("c", "v1")});
  obey(ledger, "b");
  EXPECT_EQ(chain("b")->state, State::running);
  EXPECT_EQ(state(timed), ChangeState::aborted);
}

TEST_F(Interruption, N1537IfItIsSupersededItNamesTheChainsThatKeepItsSpec) {
  const ChangeId id = ask({in_its_own_room("v1"), put_of("b", "v1")});
  switch_on_stopped_lines();
  ask({put_of("a", "v2"), put_of("b", "v2")});
  for (const char* line : kLines) confirm(line);
  ASSERT_EQ(model_of(chain("a")->leading()), "v1");
  EXPECT_THAT(ledger.find_change(id)->left, ElementsAre("a"));
}

// Its model has had no frame when the time of another change comes.
class Overtaken : public Interruption {
 protected:
  void SetUp() override {
    Interruption::SetUp();
    timed = ask({put_of("a", "v2")}, kLater);
    id = ask({in_its_own_room("v1")});
    switch_on_stopped_lines();
    ledger.advance(kLater.plant_us);
  }

  ChangeId timed = 0;
  ChangeId id = 0;
};

TEST_F(Overtaken, N1538GoesOnWithItsTrialIfTheTimedChangeIsAborted) {
  ledger.apply({Cancel{.change = timed}});
  switch_on_stopped_lines();
  EXPECT_EQ(state(id), ChangeState::trial);
  obey(ledger, "a");
  EXPECT_EQ(state(id), ChangeState::committed);
  EXPECT_THAT(ledger.find_change(id)->left, ElementsAre());
}

TEST_F(Overtaken, N1538IsAbortedIfTheTimedChangeIsCommitted) {
  obey(ledger, "a");
  ASSERT_EQ(state(timed), ChangeState::committed);
  EXPECT_EQ(state(id), ChangeState::aborted);
}

TEST_F(Changes, N1726LargeChangesDoNotPushTheRecentOnesOut) {
  std::vector<Step> retires;
  for (int index = 0; index < 500; ++index) {
    const std::string id = "c" + std::to_string(index);
    Put waits = with_spec(put_of("c", "v1"), [&](Spec& spec) { spec.id = id; });
    std::tie(waits.may_wait, waits.refusal) = std::pair(true, make_refusal(Reason::no_room, "it is full"));
    waits.grants.clear();
    ledger.apply(request({waits}));
    retires.emplace_back(Retire{id});
  }
  std::vector<ChangeId> ids;
  for (int count = 0; count < 50; ++count) ledger.apply({Cancel{.change = ids.emplace_back(ask(retires, kLater))}});
  EXPECT_NE(ledger.find_change(ids.front()), nullptr);
}

}  // namespace
}  // namespace hollowmere::ledger
