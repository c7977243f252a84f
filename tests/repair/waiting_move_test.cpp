// A failure while a new spec waits behind the one that has the frames, and what else a put must not cost its chain.

#include "fixture.h"
#include "support/known.h"

namespace hollowmere::repair {
namespace {

constexpr Instant kTomorrow{100 * kSecond, 6};

class WaitingMove : public RepairTest {
 protected:
  static Spec spec_on(std::vector<NodeIndex> on, std::int32_t startup_us = 0) {
    Spec spec = chain_spec("c");
    spec.stages[0].on = std::move(on);
    spec.stages[0].startup_us = startup_us;
    spec.stages[0].program = startup_us > 0 ? "new" : "old";
    return spec;
  }

  Put planned(const Spec& spec, NodeIndex edge) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const NodeIndex other : {kEdgeA, kEdgeB, kEdgeC}) planner.set_open(node_part(other), other == edge);
    return {.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
  }

  void put(const Spec& spec, NodeIndex edge, std::optional<Instant> at = {}) {
    ASSERT_EQ(leader.apply({Decide{.steps = {planned(spec, edge)}, .plant_version = 1, .at = at}}).statuses.size(), 1U);
  }

  void put_anywhere(const Spec& spec, std::optional<Instant> at = {}) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    const Put put{.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
    ASSERT_EQ(leader.apply({Decide{.steps = {put}, .plant_version = 1, .at = at}}).statuses.size(), 1U);
  }

  void edit(const Spec& spec) {
    const Put put{.spec = share(spec), .keeps = present_grants(*chain())};
    ASSERT_EQ(leader.apply({Decide{.steps = {put}, .plant_version = 1}}).statuses.size(), 1U);
  }

  void run(const Spec& spec, NodeIndex edge) {
    put(spec, edge);
    start("c");
  }

  void start_on(NodeIndex edge) {
    const ChainPtr before = chain();
    leader.apply({Started{"c", std::ranges::find(before->grants, edge, edge_of)->id, ledger.tables().time_us}});
  }

  void fail(NodeIndex edge) { judge_and_mend(edge, Condition::failed, ledger.tables().time_us); }
  void set(NodeIndex node, Condition condition) {
    leader.apply({SetHealth{{{node_part(node), condition, ledger.tables().time_us}}}});
    leader.mend();
  }
  void wait(Micros time) {
    leader.pass(time);
    leader.mend();
  }
  ChainPtr chain() { return ledger.find("c"); }
};

TEST_F(WaitingMove, TheSpecThatHasTheFramesIsRepairedAndTheMoveGoesOn) {
  run(spec_on({kEdgeA, kEdgeC}), kEdgeA);
  const Spec next = spec_on({kEdgeB}, 30 * kSecond);
  put(next, kEdgeB);
  judge_and_mend(kEdgeA, Condition::suspect);
  EXPECT_EQ(state("c"), State::displaced);
  start_on(kEdgeC);
  fail(kEdgeA);
  EXPECT_EQ(state("c"), State::admitted);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}, {kEdgeC, Phase::active}}));
  EXPECT_EQ(*chain()->grants.back().spec, spec_on({kEdgeA, kEdgeC}));
  EXPECT_EQ(*decode_tables(encode_tables(ledger.tables())).sorted_chains().at(0)->committed().spec,
            spec_on({kEdgeA, kEdgeC}));

  start_on(kEdgeB);
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(*chain()->spec, next);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::active}, {kEdgeC, Phase::draining}}));
}

TEST_F(WaitingMove, TheSpecThatHasTheFramesIsProtectedAgain) {
  for (const auto& [standby, startup_us] : {std::pair(false, 0), {true, 0}, {false, 30 * kSecond}}) {
    Spec old = spec_on({}, startup_us);
    old.stages[0].program = "old";
    old.stages[0].wcet_us = 2'000;
    old.protection = standby ? Protection::none : Protection::edge;
    old.standby = standby;
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    planner.set_open(node_part(kEdgeC), false);
    leader.apply({Decide{.steps = {Put{.spec = share(old), .grants = std::get<job_pool::Grants>(planner.plan(old))}},
                         .plant_version = 1}});
    start("c");
    const Revision generation = chain()->generation;
    Spec next = spec_on({kEdgeC}, 30 * kSecond);
    next.stages[0].wcet_us = 2'000;
    put(next, kEdgeC);
    fail(kEdgeA);
    for (int round = 0; round < 3; ++round) {
      const ChainPtr before = chain();
      for (const Holding& holding : before->grants) {
        if (holding.generation == generation) leader.apply({Started{"c", holding.id, ledger.tables().time_us}});
      }
      wait(100 * kMillisecond);
    }
    std::vector<NodeIndex> edges;
    for (const Holding& holding : chain()->grants) {
      if (holding.generation == generation && holding.phase == Phase::active) edges.push_back(edge_of(holding));
    }
    std::ranges::sort(edges);
    EXPECT_EQ(edges, (std::vector<NodeIndex>{kEdgeB, kEdgeC})) << standby;
    EXPECT_FALSE(need_of(ledger.tables(), *chain()));
    retire("c");
    judge(kEdgeA, Condition::healthy);
  }
}

TEST_F(WaitingMove, ItsChainsTimedChangeAndProtectionDoNotWaitForEachOther) {
  Spec old = spec_on({kEdgeA, kEdgeB});
  Spec next = spec_on({kEdgeA}, 30 * kSecond);
  Spec timed = spec_on({kEdgeC});
  old.stages[0].wcet_us = next.stages[0].wcet_us = 2'000;
  old.standby = true;
  put_anywhere(old);
  start("c");
  put(timed, kEdgeC, kTomorrow);
  put(next, kEdgeA);
  fail(kEdgeC);
  fail(kEdgeB);
  judge_and_mend(kEdgeB, Condition::healthy);
  EXPECT_EQ(std::ranges::count(chain()->grants, kEdgeB, edge_of), 1);

  // The other way round, with an earlier spec that cannot leave a drained node.
  leader.apply({SetMode{{node_part(kEdgeA), node_part(kEdgeB)}, Mode::draining}});
  judge_and_mend(kEdgeC, Condition::healthy);
  EXPECT_FALSE(chain()->hindrance);
}

TEST_F(WaitingMove, NorDoTheProtectionsOfItsTwoSpecs) {
  Spec old = spec_on({kEdgeA, kEdgeB});
  Spec next = spec_on({kEdgeA, kEdgeC}, 30 * kSecond);
  old.stages[0].wcet_us = next.stages[0].wcet_us = 2'000;
  old.standby = next.standby = true;
  put_anywhere(old);
  start("c");
  put_anywhere(next);
  fail(kEdgeC);
  fail(kEdgeB);
  judge_and_mend(kEdgeB, Condition::healthy);
  EXPECT_EQ(std::ranges::count(chain()->grants, kEdgeB, edge_of), 1);
}

// Its standby fits only in another phase.
TEST_F(WaitingMove, TheSpecThatHasTheFramesIsMovedForItsStandby) {
  const auto gets_standby = [&](bool has_move) {
    Spec old = spec_on({kEdgeA, kEdgeB, kEdgeC});
    std::tie(old.standby, old.deadline_us, old.stages[0].wcet_us) = std::tuple(true, 9'000, 2'000);
    Spec pinned = old;
    pinned.release_us = 0;
    const auto pair = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(pinned));
    leader.apply({Decide{.steps = {Put{.spec = share(old), .grants = pair}}, .plant_version = 1}});
    start("c");
    const Revision generation = chain()->generation;
    Spec next = spec_on({kEdgeA}, 30 * kSecond);
    next.stages[0].wcet_us = 1'000;
    if (has_move) put(next, kEdgeA);
    fail(kEdgeC);
    const bool has_it = std::ranges::count(chain()->grants, generation, &Holding::generation) > 1;
    retire("c");
    judge(kEdgeC, Condition::healthy);
    return has_it;
  };
  const Put blocker{.spec = share(chain_spec("blocker")), .grants = {grant_on(kEdgeB)}};
  leader.apply({Decide{.steps = {blocker}, .plant_version = 1}});
  ASSERT_TRUE(gets_standby(false));
  EXPECT_TRUE(gets_standby(true));
}

TEST_F(WaitingMove, ItDoesNotTakeOverBareWhileItsSpareIsOutOfTouch) {
  Spec spec = spec_on({kEdgeA, kEdgeB});
  spec.stages[0].wcet_us = 2'000;
  spec.protection = Protection::edge;
  put_anywhere(spec);
  start("c");
  spec.stages[0].program = "new";
  put_anywhere(spec);
  const Holding main = chain()->grants.front();
  const NodeIndex spare = edge_of(main) == kEdgeA ? kEdgeB : kEdgeA;
  set(spare, Condition::unreachable);
  leader.apply({Started{"c", main.id, ledger.tables().time_us}});
  wait(10 * kSecond);
  EXPECT_EQ(state("c"), State::admitted);
  EXPECT_EQ(std::ranges::count(grants("c", true), Phase::active, &Grants::value_type::second), 1);
  set(spare, Condition::healthy);
  start("c");
  EXPECT_EQ(state("c"), State::running);
  EXPECT_FALSE(chain()->protection_missing);
}

TEST_F(WaitingMove, NoPutEndsTheRepairThatTheFramesWaitFor) {
  const Spec old = spec_on({kEdgeA, kEdgeB}, 8 * kSecond);
  run(old, kEdgeA);
  fail(kEdgeA);
  const GrantId repair = chain()->grants.front().id;
  for (const std::int32_t wcet_us : {1'000, 2'000}) {
    Spec next = spec_on({kEdgeC}, 30 * kSecond);
    next.stages[0].wcet_us = wcet_us;
    put(next, kEdgeC);
    wait(kSecond);
    EXPECT_EQ(state("c"), State::displaced);
    EXPECT_EQ(std::ranges::count(chain()->grants, repair, &Holding::id), 1);
  }
  leader.apply({Started{"c", repair, ledger.tables().time_us}});
  EXPECT_EQ(state("c"), State::admitted);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::installing}, {kEdgeB, Phase::active}}));
}

TEST_F(WaitingMove, ItIsTakenBackThoughTheOldPathDiedWithIt) {
  Spec old = spec_on({});
  Spec next = spec_on({kEdgeA}, 30 * kSecond);
  old.stages[0].wcet_us = next.stages[0].wcet_us = 3'000;
  run(old, kEdgeA);
  put(next, kEdgeA);
  fail(kEdgeA);
  start("c");
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(*chain()->spec, old);
  EXPECT_TRUE(chain()->failed_change);
}

TEST_F(WaitingMove, ItGivesItsRoomToTheSpecThatHasTheFrames) {
  run(spec_on({kEdgeA, kEdgeB}), kEdgeA);
  put(spec_on({kEdgeB}, 30 * kSecond), kEdgeB);
  fail(kEdgeA);
  ASSERT_EQ(grants("c").back(), std::pair(kEdgeB, Phase::installing));
  EXPECT_EQ(*chain()->grants.back().spec, spec_on({kEdgeA, kEdgeB}));
}

TEST_F(WaitingMove, WithNoPlaceForTheOldSpecTheChainIsDisplacedUntilTheNewOneRuns) {
  run(spec_on({kEdgeA}), kEdgeA);
  put(spec_on({kEdgeB}, 30 * kSecond), kEdgeB);
  fail(kEdgeA);
  EXPECT_EQ(state("c"), State::displaced);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
  start("c");
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(WaitingMove, OneThatLosesItsPathDoesNotTakeTheRoomOfTheSpecThatHasTheFrames) {
  run(spec_on({kEdgeA}), kEdgeA);
  const GrantId own = chain()->grants.front().id;
  put(spec_on({kEdgeA, kEdgeB}, 30 * kSecond), kEdgeB);
  fail(kEdgeB);
  EXPECT_NE(state("c"), State::displaced);
  EXPECT_EQ(std::ranges::count(chain()->grants, own, &Holding::id), 1);
}

TEST_F(WaitingMove, OneThatIsStrandedDoesNotDisplaceItsChainAndIsTakenBack) {
  run(spec_on({kEdgeA}), kEdgeA);
  put(spec_on({kEdgeB}), kEdgeB);
  set(kCamera, Condition::unreachable);
  EXPECT_EQ(state("c"), State::admitted);
  wait(2 * kSecond);
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
}

TEST_F(WaitingMove, OneThatIsStrandedDoesNotKeepItsChainFromBeingRevoked) {
  run(spec_on({kEdgeA}), kEdgeA);
  put(spec_on({kEdgeB}), kEdgeB);
  set(kCamera, Condition::unreachable);
  leader.pass(kSecond);
  judge_and_mend(kEdgeA, Condition::failed, 100 * kMillisecond);
  wait(kSecond);
  EXPECT_EQ(state("c"), State::revoked);
}

TEST_F(WaitingMove, ATimedChangeWhoseCameraIsOutOfTouchIsArmedWhenThatIsBack) {
  run(spec_on({kEdgeA}), kEdgeA);
  Spec next = spec_on({kEdgeB, kEdgeC}, 2 * kSecond);
  next.protection = Protection::edge;
  put_anywhere(next, kTomorrow);
  set(kCamera, Condition::unreachable);
  for (int second = 0; second < 10; ++second) wait(kSecond);
  EXPECT_EQ(grants("c", true).size(), 1U);
  set(kCamera, Condition::healthy);
  start("c");
  wait(kTomorrow.plant_us);
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(*chain()->spec, next);
  EXPECT_FALSE(chain()->protection_missing);
}

TEST_F(WaitingMove, ATimedChangeThatIsStrandedUntilItsTimeLeavesTheOldSpecRunning) {
  run(spec_on({kEdgeA}), kEdgeA);
  put(spec_on({kEdgeB}), kEdgeB, kTomorrow);
  set(kEdgeB, Condition::unreachable);
  wait(kTomorrow.plant_us);
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
  EXPECT_EQ(chain()->failed_change.value()->why->reason, Reason::too_late);
}

TEST_F(WaitingMove, AChainThatIsStrandedIsRevokedOnlyOnceItsPathHasFailed) {
  put(spec_on({kEdgeB}), kEdgeB);
  set(kEdgeB, Condition::unreachable);
  wait(10 * kSecond);
  EXPECT_EQ(state("c"), State::admitted);
  EXPECT_EQ(unconfirmed_of(*chain()), std::vector{kEdgeB});
  fail(kEdgeB);
  wait(kSecond);
  EXPECT_EQ(state("c"), State::revoked);
}

TEST_F(WaitingMove, AFallbackWhoseStartCannotBeReportedSavesItsChain) {
  Spec next = spec_on({kEdgeB, kEdgeC}, 2 * kSecond);
  next.protection = Protection::edge;
  put_anywhere(next);
  set(kCamera, Condition::unreachable);
  wait(kSecond);
  ASSERT_EQ(grants("c", true).size(), 1U);
  const Grants spare = grants("c", true);
  const NodeIndex edge = grants("c").at(0).first;
  for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) set(edge, condition);
  for (int second = 0; second < 10; ++second) wait(kSecond);
  ASSERT_EQ(state("c"), State::admitted);
  EXPECT_EQ(grants("c", true), spare);
  set(kCamera, Condition::healthy);
  start("c");
  wait(kSecond);
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(grants("c").at(0).first, spare.at(0).first);
}

TEST_F(WaitingMove, ATwinThatDrainsBesideOneThatStaysCostsNoProtection) {
  Spec spec = spec_on({});
  std::tie(spec.standby, spec.protection, spec.survival_us) = std::tuple(true, Protection::edge, 35'000);
  put_anywhere(spec);
  start("c");
  const NodeIndex standby = grants("c").at(1).first;
  leader.apply({SetMode{{node_part(standby)}, Mode::draining}});
  leader.mend();
  start("c");
  ASSERT_EQ(grants("c").back(), std::pair(standby, Phase::draining));
  EXPECT_FALSE(chain()->protection_missing);
}

TEST_F(WaitingMove, AnAlarmThatIsOverDoesNotGetAStrandedChainRevoked) {
  put(spec_on({kEdgeB}), kEdgeB);
  set(kCamera, Condition::unreachable);
  wait(kSecond);
  judge_and_mend(kEdgeB, Condition::down, ledger.tables().time_us);
  judge_and_mend(kEdgeB, Condition::healthy);
  for (int second = 0; second < 10; ++second) wait(kSecond);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(WaitingMove, AMoveWaitsForAStandbyWhoseAgentIsOutOfTouch) {
  Spec old = spec_on({kEdgeA, kEdgeB});
  Spec next = spec_on({kEdgeA, kEdgeC}, kSecond);
  for (Spec* spec : {&old, &next}) std::tie(spec->standby, spec->stages[0].wcet_us) = std::tuple(true, 1'000);
  put_anywhere(old);
  start("c");
  put_anywhere(next);
  set(kEdgeC, Condition::unreachable);
  const ChainPtr waiting = chain();
  for (const Holding& holding : waiting->grants) {
    if (edge_of(holding) == kEdgeA) leader.apply({Started{"c", holding.id, ledger.tables().time_us}});
  }
  wait(kSecond);
  EXPECT_EQ(chain()->immediate()->state, ChangeState::preparing);
  set(kEdgeC, Condition::healthy);
  start("c");
  EXPECT_EQ(state("c"), State::running);
  EXPECT_FALSE(chain()->standby_missing);
}

TEST_F(WaitingMove, NoPutWaitsForADeadNodeWhoseSwitchIsOutOfTouch) {
  run(spec_on({kEdgeA, kEdgeB}), kEdgeA);
  Contention contention;
  judge(kEdgeA, Condition::suspect);
  leader.apply({SetHealth{{{node_part(kEdgeA), Condition::suspect}}}});
  contention.update(ledger.tables(), *chain());
  ASSERT_FALSE(contention.displaced.empty());
  leader.apply({SetHealth{{{node_part(ledger.plant().ports(kEdgeA).front().to), Condition::unreachable}}}});
  contention.update(ledger.tables(), *chain());
  EXPECT_TRUE(contention.displaced.empty());
}

class TornInAMove : public WaitingMove {
 protected:
  // The PLC has the camera's frames, and the camera the results. Both specs are on kEdgeA.
  void SetUp() override {
    for (const std::int32_t startup_us : {0, 30 * 1'000'000}) {
      Spec spec = spec_on({kEdgeA, kEdgeC}, startup_us);
      spec.priority = 9;
      spec.stages[0].wcet_us = 4'500;
      spec.sink = kCamera;
      spec.other_sinks = {{.node = kPlc, .from = sent_by(kCamera)}};
      startup_us == 0 ? run(spec, kEdgeA) : put(spec, kEdgeA);
    }
  }
  void lose(const std::vector<NodeIndex>& edges) {
    for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) {
      for (const NodeIndex edge : edges) judge(edge, condition);
      leader.mend();
      const ChainPtr graph = chain();
      for (const Holding& holding : graph->grants) {
        if (holding.generation == graph->committed().generation)
          leader.apply({Started{"c", holding.id, ledger.tables().time_us}});
      }
      leader.pass(300 * kMillisecond);
    }
  }
};

TEST_F(TornInAMove, GetsItsSinkBackBeforeALowerPriorityIsRepaired) {
  run_on(kEdgeB, "low", 0);
  judge(kEdgeA, Condition::suspect);
  judge_and_mend(kEdgeB, Condition::suspect);
  EXPECT_EQ(grants("low"), (Grants{{kEdgeB, Phase::active}}));
  lose({kEdgeA, kEdgeB});
  EXPECT_EQ(state("low"), State::revoked);
  EXPECT_TRUE(chain()->without.empty());
}

// N345
TEST_F(TornInAMove, AlsoIfTheFirstVerdictIsTheFinalOne) {
  run_on(kEdgeB, "low", 0);
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge(edge, Condition::failed);
  leader.mend();
  lose({kEdgeA, kEdgeB});
  EXPECT_EQ(state("low"), State::revoked);
  EXPECT_TRUE(chain()->without.empty());
}

TEST_F(TornInAMove, GoesOnWithItsMoveIfTheSinkHasNoWay) {
  run_on(kEdgeC, "full", 0);
  lose({kEdgeA});
  wait(3 * kSecond);
  start("c");
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(chain()->spec->stages[0].program, "new");
}

TEST_F(WaitingMove, ADrainLongAfterARepairIsNoRepair) {
  run(spec_on({}), kEdgeA);
  fail(kEdgeA);
  start("c");
  ASSERT_TRUE(chain()->grants.at(0).repairs);
  wait(3 * kSecond);
  leader.apply({SetMode{{node_part(grants("c").at(0).first)}, Mode::draining}});
  leader.mend();
  ASSERT_EQ(grants("c").at(0).second, Phase::installing);
  EXPECT_FALSE(chain()->grants.at(0).repairs);
}

TEST_F(WaitingMove, AStallLeavesATimedChangeTheGrantThatItHasLoaded) {
  put(spec_on({kEdgeA, kEdgeB}, 6 * kSecond), kEdgeA, kTomorrow);
  start("c");
  wait(kTomorrow.plant_us - 2 * kSecond);
  for (const Condition condition : {Condition::down, Condition::healthy})
    judge_and_mend(kEdgeA, condition, ledger.tables().time_us);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
  fail(kEdgeA);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(WaitingMove, AChainThatLoadsSlowlyGoesBackAlsoIfTheFirstVerdictWasDown) {
  run(spec_on({kEdgeA, kEdgeB}, 6 * kSecond), kEdgeA);
  judge_and_mend(kEdgeA, Condition::down);
  judge_and_mend(kEdgeA, Condition::healthy);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
}

TEST_F(WaitingMove, AShortStartUpPutsOffARevocationByNoMoreThanItself) {
  run(spec_on({kEdgeA, kEdgeB}, 50 * kMillisecond), kEdgeA);
  judge_and_mend(kEdgeA, Condition::suspect);
  set(kCamera, Condition::unreachable);
  leader.pass(900 * kMillisecond);
  judge_and_mend(kEdgeA, Condition::failed);
  wait(kSecond);
  EXPECT_EQ(state("c"), State::revoked);
}

TEST_F(WaitingMove, AChainWhoseDrainIsStuckGetsItsSpareBack) {
  for (const bool standby : {false, true}) {
    Spec spec = spec_on({kEdgeA, kEdgeB});
    std::tie(spec.standby, spec.protection) = std::tuple(standby, standby ? Protection::none : Protection::edge);
    put_anywhere(spec);
    start("c");
    const NodeIndex own = grants("c").at(0).first;
    const NodeIndex spare = own == kEdgeA ? kEdgeB : kEdgeA;
    leader.apply({SetMode{{node_part(own)}, Mode::draining}});
    fail(spare);
    ASSERT_TRUE(chain()->protection_missing || chain()->standby_missing);
    judge_and_mend(spare, Condition::healthy);
    start("c");
    EXPECT_FALSE(chain()->protection_missing || chain()->standby_missing) << standby;
    retire("c");
    wait(kSecond);
    leader.apply({SetMode{{node_part(own)}, Mode::open}});
  }
}

TEST_F(WaitingMove, ASecondCopyLeavesADrainedNodeOnceAFallbackStandsInForIt) {
  Spec spec = spec_on({});
  spec.protection = Protection::full;
  Put both{.spec = share(spec)};
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const NodeIndex other : {kEdgeA, kEdgeB, kEdgeC}) planner.set_open(node_part(other), other == edge);
    both.grants.push_back(std::get<job_pool::Grants>(planner.plan(spec, {.alone = true})).front());
  }
  leader.apply({Decide{.steps = {both}, .plant_version = 1}});
  start("c");
  ASSERT_EQ(grants("c").size(), 2U);
  leader.apply({SetMode{{node_part(kEdgeB)}, Mode::draining}});
  leader.mend();
  EXPECT_EQ(grants("c").size(), 2U);
  start("c");
  EXPECT_FALSE(chain()->protection_missing);
  wait(kSecond);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
  EXPECT_FALSE(chain()->protection_missing);
}

TEST_F(WaitingMove, ARepairThatLoadsOutlastsAnAgentsAbsenceButNotForEver) {
  run(spec_on({kEdgeA, kEdgeB}, 8 * kSecond), kEdgeA);
  fail(kEdgeA);
  wait(3 * kSecond);
  set(kCamera, Condition::unreachable);
  wait(2 * kSecond);
  set(kCamera, Condition::healthy);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
  set(kCamera, Condition::unreachable);
  wait(5 * kSecond);
  EXPECT_EQ(state("c"), State::revoked);
}

TEST_F(WaitingMove, ARepairThatHasLoadedIsNotRevokedForAnAgentThatIsOnlyOutOfTouch) {
  run(spec_on({kEdgeA, kEdgeB}, 2 * kSecond), kEdgeA);
  fail(kEdgeA);
  ASSERT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
  set(kCamera, Condition::unreachable);
  wait(5 * kSecond);
  expected_failure("N38", state("c") != State::revoked);
}

TEST_F(WaitingMove, ARepairThatLoadsIsNotThrownAwayForABetterPlace) {
  run(spec_on({kEdgeA, kEdgeB, kEdgeC}, 8 * kSecond), kEdgeA);
  fail(kEdgeA);
  const NodeIndex first = grants("c").front().first;
  const NodeIndex second = first == kEdgeB ? kEdgeC : kEdgeB;
  wait(7 * kSecond);
  leader.apply({SetMode{{node_part(first)}, Mode::draining}});
  leader.mend();
  ASSERT_EQ(grants("c"), (Grants{{second, Phase::installing}, {first, Phase::installing}}));
  start_on(first);
  EXPECT_EQ(state("c"), State::running);
  start_on(second);
  EXPECT_EQ(grants("c"), (Grants{{second, Phase::active}, {first, Phase::draining}}));
}

TEST_F(WaitingMove, AnInterruptionKeepsTheTimedChangeAndItsRoom) {
  run(spec_on({kEdgeA}), kEdgeA);
  put(spec_on({kEdgeB}), kEdgeB, kTomorrow);
  Put fix{.spec = share(chain_spec("c", 7'000)), .interrupt = true, .grants = {grant_on(kEdgeA, 7)}};
  const Decide changeover{.steps = {Retire{"c"}, fix}, .changeover = true, .plant_version = 1};
  EXPECT_EQ(ledger.reusable(changeover).size(), 1U);
  ASSERT_EQ(leader.apply({changeover}).statuses.size(), 2U);
  start("c");
  wait(kTomorrow.plant_us);
  EXPECT_EQ(*chain()->spec, spec_on({kEdgeB}));
  EXPECT_EQ(state("c"), State::running);
}

// N1524: a later put may take that spec away again.
TEST_F(WaitingMove, APutOfTheTimedSpecLeavesTheTimedChangeAsItIs) {
  run(spec_on({kEdgeA}), kEdgeA);
  const Spec next = spec_on({kEdgeB, kEdgeC});
  put(next, kEdgeB, kTomorrow);
  put(next, kEdgeC);
  leader.apply({SetMode{{node_part(kEdgeB)}, Mode::cordoned}});
  fail(kEdgeC);
  ASSERT_TRUE(chain()->failed_change);
  EXPECT_TRUE(chain()->timed);

  judge_and_mend(kEdgeC, Condition::healthy);
  put(next, kEdgeC);
  start_on(kEdgeC);
  EXPECT_TRUE(chain()->timed);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::active}, {kEdgeB, Phase::installing}, {kEdgeA, Phase::draining}}));
}

TEST_F(WaitingMove, SoDoesOneThatKeepsTheGrantsOfTheMove) {
  const Spec next = spec_on({kEdgeB, kEdgeC});
  Spec nearly = next;
  ++nearly.priority;
  run(spec_on({kEdgeA}), kEdgeA);
  put(next, kEdgeB, kTomorrow);
  put(nearly, kEdgeC);
  edit(next);
  leader.apply({SetMode{{node_part(kEdgeB)}, Mode::cordoned}});
  fail(kEdgeC);
  ASSERT_TRUE(chain()->failed_change);
  EXPECT_TRUE(chain()->timed);

  judge_and_mend(kEdgeC, Condition::healthy);
  put(nearly, kEdgeC);
  edit(next);
  start_on(kEdgeC);
  EXPECT_TRUE(chain()->timed);
}

TEST_F(WaitingMove, SoDoesAnEditOfTheSpecThatRuns) {
  Spec next = spec_on({kEdgeA, kEdgeB});
  run(next, kEdgeA);
  ++next.priority;
  put(next, kEdgeB, kTomorrow);
  edit(next);
  EXPECT_TRUE(chain()->timed);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}, {kEdgeB, Phase::installing}}));
}

TEST_F(WaitingMove, TheLastRoomGoesByThePriorityOfTheSpecThatHasTheFrames) {
  Spec old = spec_on({});
  old.priority = 9;
  run(old, kEdgeA);
  run_on(kEdgeB, "rival", 5);
  Spec next = spec_on({kEdgeA}, 30 * kSecond);
  next.stages[0].wcet_us = 1'000;
  next.priority = 0;
  put(next, kEdgeA);
  judge_and_mend(kEdgeB, Condition::down);
  judge(kEdgeB, Condition::failed);
  judge_and_mend(kEdgeA, Condition::failed);
  EXPECT_EQ(state("rival"), State::revoked);
  start("c");
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(WaitingMove, ProtectingTheNewSpecDoesNotMoveTheOneThatHasTheFrames) {
  Spec old = spec_on({kEdgeA});
  Spec next = spec_on({kEdgeB, kEdgeC}, 30 * kSecond);
  next.stages[0].wcet_us = 2'000;
  run(old, kEdgeA);
  put(next, kEdgeB);
  next.protection = Protection::edge;
  edit(next);
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  const Repair::Item whole{.id = "c",
                           .spec_revision = chain()->spec_revision,
                           .grants = std::get<job_pool::Grants>(planner.plan(next)),
                           .generation = chain()->generation};
  leader.apply({Repair{{whole}, 1, ledger.tables().reliefs}});
  ASSERT_EQ(grants("c", true).size(), 1U);
  EXPECT_FALSE(std::ranges::find(chain()->grants, kEdgeA, edge_of)->superseded);
}

}  // namespace
}  // namespace hollowmere::repair
