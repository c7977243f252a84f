// Timed changes and readmission, with the leader's repairs at work.

#include "fixture.h"

namespace hollowmere::repair {
namespace {

constexpr Instant kSix{10 * kSecond, 6};

class TimedTest : public RepairTest {
 protected:
  using RepairTest::RepairTest;

  static Spec spec_of(const std::string& id, std::vector<NodeIndex> on, std::uint8_t priority = 5,
                      bool readmit = false) {
    Spec spec = chain_spec(id);
    spec.stages[0].on = std::move(on);
    spec.priority = priority;
    spec.readmit = readmit;
    return spec;
  }

  Outcome put(const Spec& spec, NodeIndex edge, std::optional<Instant> at = {}) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const NodeIndex other : {kEdgeA, kEdgeB, kEdgeC}) planner.set_open(node_part(other), other == edge);
    const Put step{.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
    Outcome outcome = leader.apply({Decide{.steps = {step}, .plant_version = 1, .at = at}});
    if (!outcome.refusal) start(spec.id);
    return outcome;
  }

  void fail(NodeIndex edge) { judge_and_mend(edge, Condition::failed, ledger.tables().time_us); }
  void pass_six() { leader.pass(kSix.plant_us - ledger.tables().time_us); }
  ChainPtr chain() { return ledger.find("c"); }
};

TEST_F(TimedTest, OldGrantsEndWhereTheNewOnesBegin) {
  put(spec_of("c", {kEdgeA}), kEdgeA);
  put(spec_of("c", {kEdgeB}), kEdgeB, kSix);
  EXPECT_EQ(*chain()->spec, spec_of("c", {kEdgeA}));
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(chain()->grants.at(0).until_us, kSix.plant_us);
  EXPECT_EQ(chain()->grants.at(1).from_us, kSix.plant_us);

  // A controller that loads a snapshot long afterwards dates the switch alike.
  Ledger late(decode_tables(encode_tables(ledger.tables())));
  EXPECT_EQ(late.next_expiry(), kSix.plant_us);
  late.advance(2 * kSix.plant_us);
  pass_six();
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}, {kEdgeA, Phase::draining}}));
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(late.find("c")->duty, chain()->duty);
}

// Of the two other nodes, only kEdgeC has room.
class LostReservation : public TimedTest {
 protected:
  void reserve(std::uint8_t priority) {
    put_on(kEdgeB, "full", 5);
    Spec spec = spec_of("c", {}, priority);
    spec.stages[0].wcet_us = 6'000;

    put(spec, kEdgeA, kSix);
  }
  // Beside the reservation, and with no room beside it on one node after the failure.
  void run_rival(std::uint8_t priority) {
    retire("full");
    run_on(kEdgeB, "rival", priority);
  }
  void lose_both() {
    for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) {
      for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge(edge, condition);
      leader.mend();
      start("rival");
      leader.pass(300 * kMillisecond);
    }
  }
};

TEST_F(LostReservation, TakesFreeRoomOnceItsPathIsDown) {
  reserve(9);
  judge_and_mend(kEdgeA, Condition::suspect);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
  judge_and_mend(kEdgeA, Condition::down);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::installing}}));
}

TEST_F(LostReservation, HoldsUpNoRequest) {
  reserve(9);
  judge_and_mend(kEdgeA, Condition::suspect);
  EXPECT_FALSE(put_on(kEdgeC, "new", 0).again);
}

TEST_F(LostReservation, EvictsNoRunningChainAndSaysWhatHindersIt) {
  reserve(9);
  run_rival(0);
  lose_both();
  EXPECT_EQ(state("rival"), State::running);
  EXPECT_EQ(chain()->hindrance, link_part(link_to(kEdgeA)));
  retire("rival");
  leader.mend();
  start("c");
  EXPECT_TRUE(is_ready_to_switch(*chain()));
}

TEST_F(LostReservation, GetsTheRoomOfARepairThatIsRetiredAtTheSameTime) {
  reserve(9);
  run_rival(0);
  leader.apply({Decide{.steps = {Retire{"rival"}}, .plant_version = 1, .at = kSix}});
  lose_both();
  EXPECT_EQ(state("rival"), State::running);
  pass_six();
  for (int step = 0; step < 10; ++step) {
    leader.mend();
    leader.pass(20 * kMillisecond);
  }
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::installing}}));
}

TEST_F(LostReservation, WaitsForRoomByThePriorityOfItsTimedSpec) {
  Spec present = spec_of("c", {}, 0);
  present.stages.clear();
  put(present, kEdgeC);
  put_on(kEdgeC, "full", 5);
  put(spec_of("c", {}, 9), kEdgeA, kSix);
  put(spec_of("added", {}, 5), kEdgeB, kSix);
  leader.apply({SetMode{{node_part(kEdgeA), node_part(kEdgeB)}, Mode::draining}});
  leader.mend();
  retire("full");
  leader.mend();
  EXPECT_EQ(edge_of(chain()->all_versions().back()->grants.front()), kEdgeC);
}

TEST_F(LostReservation, GetsTheRoomThatItsChangeoverFrees) {
  reserve(5);
  run_on(kEdgeC, "old", 5);
  leader.apply({Decide{.steps = {Retire{"old"}}, .plant_version = 1, .at = kSix}});
  fail(kEdgeA);
  pass_six();
  for (int step = 0; step < 10; ++step) {
    leader.mend();
    leader.pass(20 * kMillisecond);
  }
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::installing}}));
}

TEST_F(TimedTest, AChainWhoseOnlyOtherPlaceIsCordonedIsRevokedAndCanComeBack) {
  put(spec_of("c", {kEdgeA, kEdgeB}, 5, true), kEdgeA);
  leader.apply({SetMode{{node_part(kEdgeB)}, Mode::cordoned}});
  fail(kEdgeA);
  EXPECT_EQ(state("c"), State::revoked);
  leader.apply({SetMode{{node_part(kEdgeB)}, Mode::open}});
  leader.mend();
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(TimedTest, ARevocationLeavesItsGrantOnACordonedNode) {
  put(spec_of("c", {kEdgeA}), kEdgeA);
  put(spec_of("c", {kEdgeB}), kEdgeB, kSix);
  leader.apply({SetMode{{node_part(kEdgeB)}, Mode::cordoned}});
  fail(kEdgeA);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}}));
}

TEST_F(TimedTest, AndOneWhoseFallbackHasDied) {
  put(spec_of("c", {kEdgeA}), kEdgeA);
  Spec next = spec_of("c", {kEdgeA, kEdgeB});
  next.protection = Protection::edge;
  next.stages[0].wcet_us = 1'000;
  next.stages[0].startup_us = kSecond;
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  planner.set_open(node_part(kEdgeA), false);
  auto plan = std::get<job_pool::Grants>(planner.plan(next, {.alone = true}));
  planner.set_open(node_part(kEdgeA), true);
  planner.book(plan.front());
  std::ranges::copy(std::get<job_pool::Grants>(planner.plan(next, {.protects = plan})), std::back_inserter(plan));
  leader.apply({Decide{.steps = {Put{.spec = share(next), .grants = plan}}, .plant_version = 1, .at = kSix}});
  ASSERT_EQ(grants("c").at(1).first, kEdgeB);
  judge(kEdgeA, Condition::failed);
  leader.now += std::chrono::milliseconds(10);
  ASSERT_TRUE(leader.plan());
  leader.commit();
  ASSERT_EQ(state("c"), State::revoked);
  EXPECT_EQ(chain()->grants.at(0).grant, plan.front());
}

// A sink that has missed the retire learns of it from there.
TEST_F(TimedTest, ASpecThatWasDueAndNeverStartedIsAmongTheEndedDuties) {
  put(spec_of("c", {kEdgeA}), kEdgeA, kSix);

  judge(kEdgeA, Condition::down);
  pass_six();
  leader.pass(kSecond);
  leader.apply({Decide{.steps = {Retire{"c"}}, .plant_version = 1}});
  const auto& ended = ledger.tables().ended;
  ASSERT_EQ(ended.size(), 1U);
  EXPECT_EQ(ended[0].duty.from_us, kSix.plant_us);
  EXPECT_EQ(ended[0].until_us, kSix.plant_us + kSecond);
}

// The timed change of "c" has a stage on kEdgeA, and fills kEdgeB. "d" runs on kEdgeA, and could on kEdgeB.
class DeadReservation : public TimedTest {
 protected:
  void set_up(std::uint8_t priority, const std::vector<NodeIndex>& on, bool readmit = false) {
    Spec next = spec_of("c", {kEdgeA});
    next.stages.push_back(next.stages[0]);
    next.stages[0].wcet_us = 500;
    next.stages[1].on = {kEdgeB};
    Spec present = spec_of("c", on, priority, readmit);
    present.stages[0].wcet_us = 500;
    put(present, on.front());
    put(spec_of("d", {kEdgeA, kEdgeB}), kEdgeA);
    const planner::Plan plan = job_pool::planner_for(ledger.tables()).plan(next);
    const Put step{.spec = share(next), .grants = std::get<job_pool::Grants>(plan)};
    ASSERT_FALSE(leader.apply({Decide{.steps = {step}, .plant_version = 1, .at = kSix}}).refusal);
  }
  void lose_edge() {
    for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed})
      judge_and_mend(kEdgeA, condition);
  }
  std::ptrdiff_t reserved() {
    return std::ranges::count_if(chain()->grants, [&](const Holding& one) { return chain()->is_upcoming(one); });
  }
};

TEST_F(DeadReservation, OfAChainThatIsRevokedIsRoomForAnother) {
  set_up(9, {kEdgeA});
  fail(kEdgeA);
  EXPECT_EQ(state("c"), State::revoked);
  EXPECT_EQ(grants("d"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(DeadReservation, AlsoForOneThatHasItsLastTryFirst) {
  set_up(0, {kEdgeA});
  lose_edge();
  EXPECT_EQ(state("c"), State::revoked);
  EXPECT_EQ(grants("d"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(DeadReservation, IsMadeAgainOnceThereIsRoom) {
  set_up(0, {kEdgeA}, true);
  lose_edge();
  retire("d");
  judge_and_mend(kEdgeA, Condition::healthy);
  start("c");
  leader.mend();
  start("c");
  EXPECT_EQ(reserved(), 1);
  pass_six();
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(chain()->spec->stages.size(), 2U);
}

TEST_F(DeadReservation, StaysUntilTheVerdict) {
  set_up(0, {kEdgeA});
  for (const Condition condition : {Condition::suspect, Condition::down, Condition::healthy}) {
    judge(kEdgeA, condition);
    EXPECT_EQ(reserved(), 1);
  }
}

TEST_F(DeadReservation, OfAChainThatRunsOnIsRoomToo) {
  set_up(0, {kEdgeC});
  lose_edge();
  EXPECT_EQ(state("c"), State::running);
  EXPECT_TRUE(chain()->hindrance);
  EXPECT_EQ(grants("d"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(TimedTest, ALaterRequestForTheSameTimeGetsTheSameInstant) {
  put(spec_of("c", {}), kEdgeA, kSix);
  put(spec_of("d", {}), kEdgeB, Instant{kSix.plant_us + 10'000, kSix.wall_us});
  EXPECT_EQ(ledger.find("d")->next().at.plant_us, kSix.plant_us);
}

TEST_F(TimedTest, ItOutlastsAPutAlsoIfTheChainHasYetToStart) {
  put(spec_of("c", {}), kEdgeA, kSix);
  put(spec_of("c", {}, 9), kEdgeB);
  EXPECT_EQ(state("c"), State::running);
  pass_six();
  EXPECT_EQ(*chain()->spec, spec_of("c", {}));
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}, {kEdgeB, Phase::draining}}));
}

TEST_F(TimedTest, TheLastSecondIsTooLateForANewChangeButNotForACancel) {
  put(spec_of("c", {}), kEdgeA, kSix);
  leader.pass(kSix.plant_us - kLeastNotice + 1);
  EXPECT_EQ(put(spec_of("d", {}), kEdgeB, kSix).refusal.value()->reason, Reason::too_late);
  EXPECT_FALSE(leader.apply({Cancel{kSix.wall_us}}).refusal);
  EXPECT_EQ(state("c"), State::retired);
}

TEST_F(TimedTest, TheOldSpecIsRepairedAndStillStopsOnTime) {
  put(spec_of("c", {kEdgeA, kEdgeC}), kEdgeA);
  put(spec_of("c", {kEdgeB}), kEdgeB, kSix);
  fail(kEdgeA);
  start("c");
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::active}, {kEdgeB, Phase::active}}));
  EXPECT_EQ(chain()->grants.front().until_us, kSix.plant_us);
}

TEST_F(TimedTest, ADrainMovesWhatIsReserved) {
  put(spec_of("c", {kEdgeA, kEdgeB}), kEdgeA, kSix);
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  leader.mend();
  start("c");
  leader.pass(1);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}}));
  EXPECT_EQ(chain()->grants.front().from_us, kSix.plant_us);
}

TEST_F(TimedTest, AReservationOutlivesTheRevocationOfTheOldSpec) {
  put(spec_of("c", {kEdgeA}), kEdgeA);
  put(spec_of("c", {kEdgeB}), kEdgeB, kSix);
  fail(kEdgeA);
  EXPECT_EQ(state("c"), State::revoked);
  start("c");
  pass_six();
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(TimedTest, AChainThatWaitsIsReadmittedMeanwhileAndKeepsItsTimedChange) {
  put(spec_of("c", {kEdgeA}, 5, true), kEdgeA);
  put(spec_of("c", {kEdgeB}), kEdgeB, kSix);
  fail(kEdgeA);
  judge_and_mend(kEdgeA, Condition::healthy);
  start("c");
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(*chain()->spec, spec_of("c", {kEdgeA}, 5, true));
  pass_six();
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}, {kEdgeA, Phase::draining}}));
}

TEST_F(TimedTest, SoIsOneWhoseTimedChangeHasNoPlaceWhicheverItLostFirst) {
  for (const auto& [first, second] : {std::pair(kEdgeA, kEdgeB), std::pair(kEdgeB, kEdgeA)}) {
    put(spec_of("c", {kEdgeA}, 5, true), kEdgeA);
    put(spec_of("c", {kEdgeB}), kEdgeB, kSix);
    fail(first);
    fail(second);
    judge_and_mend(kEdgeA, Condition::healthy);
    start("c");
    EXPECT_EQ(state("c"), State::running);
    EXPECT_EQ(*chain()->spec, spec_of("c", {kEdgeA}, 5, true));
    EXPECT_TRUE(chain()->timed && chain()->hindrance);
    retire("c");
    judge_and_mend(kEdgeB, Condition::healthy);
  }
}

TEST_F(TimedTest, AChainThatCannotComeBackStillGetsAPlaceForItsTimedChange) {
  for (const bool waits : {false, true}) {
    put(spec_of("c", {kEdgeA}, 5, true), kEdgeA);
    put(spec_of("c", {kEdgeB, kEdgeC}), kEdgeB, kSix);
    judge(kEdgeA, Condition::failed);
    if (waits) leader.mend();
    fail(kEdgeB);
    EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::installing}})) << waits;
    EXPECT_EQ(*chain()->grants.at(0).spec, spec_of("c", {kEdgeB, kEdgeC}));
    retire("c");
    for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge_and_mend(edge, Condition::healthy);
  }
}

TEST_F(TimedTest, ACancelLeavesARevokedChainRevokedAndReadyToComeBack) {
  put(spec_of("c", {kEdgeA}, 5, true), kEdgeA);
  put(spec_of("c", {kEdgeB}), kEdgeB, kSix);
  fail(kEdgeA);
  leader.apply({Cancel{kSix.wall_us}});
  EXPECT_EQ(state("c"), State::revoked);
  judge_and_mend(kEdgeA, Condition::healthy);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::installing}}));
}

TEST_F(TimedTest, AReservationOnTheDeadNodeIsMadeAgainWhenThatReturns) {
  put(spec_of("c", {kEdgeA}), kEdgeA);
  put(spec_of("c", {kEdgeA}, 9), kEdgeA, kSix);
  fail(kEdgeA);
  EXPECT_EQ(state("c"), State::revoked);
  EXPECT_FALSE(is_ready_to_switch(*chain()));
  judge_and_mend(kEdgeA, Condition::healthy);
  start("c");
  EXPECT_TRUE(is_ready_to_switch(*chain()));
}

TEST_F(TimedTest, WithNoPlaceLeftItIsRevokedAtItsTime) {
  put(spec_of("c", {kEdgeA}), kEdgeA);
  put(spec_of("c", {kEdgeB}), kEdgeB, kSix);
  fail(kEdgeB);
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(chain()->hindrance, link_part(link_to(kEdgeB)));
  pass_six();
  leader.mend();
  EXPECT_EQ(state("c"), State::revoked);
}

class ReadmissionTest : public TimedTest {
 protected:
  // Both are revoked, and the other nodes are full.
  void SetUp() override {
    put(spec_of("low", {}, 1, true), kEdgeA);
    put(spec_of("high", {}, 8, true), kEdgeB);
    put(spec_of("c", {}, 0), kEdgeC);
    fail(kEdgeA);
    fail(kEdgeB);
    ASSERT_EQ(state("high"), State::revoked);
  }
};

TEST_F(ReadmissionTest, TheHighestPriorityGetsTheRoomAndNothingIsSearchedMeanwhile) {
  const std::size_t jobs = leader.jobs;
  leader.pass(kSecond);
  leader.mend();
  EXPECT_EQ(leader.jobs, jobs);
  judge_and_mend(kEdgeA, Condition::healthy);
  EXPECT_EQ(state("high"), State::admitted);
  EXPECT_EQ(state("low"), State::revoked);
  retire("c");
  leader.mend();
  EXPECT_EQ(grants("low"), (Grants{{kEdgeC, Phase::installing}}));
}

TEST_F(ReadmissionTest, ASlowRoundKeepsNoChainFromALinkThatComesBack) {
  leader.job_time = std::chrono::seconds(2);
  retire("c");
  leader.mend();
  ASSERT_EQ(state("low"), State::revoked);
  leader.job_time = {};
  judge_and_mend(kEdgeA, Condition::healthy);
  EXPECT_EQ(state("low"), State::admitted);
}

TEST_F(ReadmissionTest, NorFromANodeThatIsUncordoned) {
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::cordoned}});
  judge(kEdgeA, Condition::healthy);
  leader.job_time = std::chrono::seconds(2);
  leader.mend();
  ASSERT_EQ(state("high"), State::revoked);
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::open}});
  leader.mend();
  EXPECT_EQ(state("high"), State::admitted);
}

TEST_F(ReadmissionTest, ADisplacedChainComesFirstEvenIfTheOtherWasPlannedEarlier) {
  judge(kEdgeA, Condition::healthy);
  ASSERT_TRUE(leader.plan());
  judge(kEdgeC, Condition::suspect);
  leader.mend();
  EXPECT_EQ(state("high"), State::revoked);
  EXPECT_EQ(grants("c").front().first, kEdgeA);
}

}  // namespace
}  // namespace hollowmere::repair
