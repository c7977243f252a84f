#include <gmock/gmock.h>

#include "fixture.h"
#include "repair/connectivity.h"
#include "repair/what_if.h"
#include "support/known.h"

namespace hollowmere::repair {
namespace {

class Repairs : public RepairTest {
 protected:
  // The lower priority's node is reported first, and it runs in the last place before the higher is displaced.
  void let_low_take_the_last_place(Micros high_silent_since_us = 0) {
    run_on(kEdgeA, "high", 9);
    run_on(kEdgeB, "low", 0);
    judge_and_mend(kEdgeB, Condition::suspect);
    start("low");
    judge_and_mend(kEdgeA, Condition::suspect, high_silent_since_us);
    ASSERT_EQ(state("low"), State::running);
    ASSERT_EQ(state("high"), State::displaced);
  }
};

TEST_F(Repairs, ReportsThatComeTogetherArePlannedTogether) {
  run_on(kEdgeA, "high", 9);
  run_on(kEdgeB, "low", 0);
  judge(kEdgeB, Condition::suspect);
  leader.pass(5 * kMillisecond);
  EXPECT_FALSE(leader.plan());
  judge_and_mend(kEdgeA, Condition::suspect);
  EXPECT_EQ(grants("high").front(), std::pair(kEdgeC, Phase::installing));
}

class OnlyPlaceInDoubt : public Repairs {
 protected:
  OnlyPlaceInDoubt() {
    run_on(kEdgeA, "out", 5);
    run_on(kEdgeB, "full", 5);
    leader.pass(900 * kMillisecond);
    judge(kEdgeC, Condition::suspect, 850 * kMillisecond);
    judge_and_mend(kEdgeA, Condition::failed);
    leader.pass(500 * kMillisecond);
    leader.mend();
    EXPECT_EQ(state("out"), State::displaced);
  }
};

TEST_F(OnlyPlaceInDoubt, TheChainTakesItOnceTheAlarmIsOver) {
  judge_and_mend(kEdgeC, Condition::healthy);
  EXPECT_EQ(grants("out").front(), std::pair(kEdgeC, Phase::installing));
}

TEST_F(OnlyPlaceInDoubt, TheChainIsRevokedOnceItHasFailed) {
  judge_and_mend(kEdgeC, Condition::failed, 850 * kMillisecond);
  EXPECT_EQ(state("out"), State::revoked);
}

TEST_F(OnlyPlaceInDoubt, TheChainWaitsNoLongerThanItsTwoSecondsAllow) {
  const std::size_t jobs = leader.jobs;
  leader.mend();
  EXPECT_EQ(leader.jobs, jobs);
  leader.pass(100 * kMillisecond);
  leader.mend();
  EXPECT_EQ(state("out"), State::revoked);
}

TEST_F(Repairs, AHigherPriorityTakesOverARepairOfTheSameFailure) {
  let_low_take_the_last_place();
  for (const NodeIndex edge : {kEdgeB, kEdgeA}) judge_and_mend(edge, Condition::down);
  EXPECT_EQ(state("low"), State::running);  // the higher one's alarm may yet be false
  for (const NodeIndex edge : {kEdgeB, kEdgeA}) judge_and_mend(edge, Condition::failed);
  EXPECT_EQ(grants("high"), (Grants{{kEdgeC, Phase::installing}}));
  EXPECT_EQ(state("low"), State::revoked);
  EXPECT_TRUE(reason("low").starts_with("link to-edge-b on its path has failed, and high, of a higher priority"));
}

TEST_F(Repairs, TheTwoSecondsOfAFailureThatIsReportedLateBeginThen) {
  leader.pass(3 * kSecond);
  let_low_take_the_last_place();
  leader.pass(300 * kMillisecond);
  for (const NodeIndex edge : {kEdgeB, kEdgeA}) judge_and_mend(edge, Condition::failed);
  EXPECT_EQ(grants("high"), (Grants{{kEdgeC, Phase::installing}}));
  EXPECT_EQ(state("low"), State::revoked);
}

TEST_F(Repairs, ARepairDoesNotGiveWayToALaterFailure) {
  let_low_take_the_last_place(600 * kMillisecond);
  judge_and_mend(kEdgeB, Condition::failed);
  judge_and_mend(kEdgeA, Condition::failed, 600 * kMillisecond);
  EXPECT_EQ(state("low"), State::running);
  EXPECT_EQ(state("high"), State::revoked);
}

TEST_F(Repairs, ARepairDoesNotGiveWayAfterItsTwoSeconds) {
  let_low_take_the_last_place();
  // The controllers work throughout, and only the verdict on the higher priority's node is late.
  for (int step = 0; step < 4; ++step) {
    leader.pass(kSecond / 2);
    if (step == 1) judge_and_mend(kEdgeB, Condition::failed);
  }
  judge_and_mend(kEdgeA, Condition::failed);
  EXPECT_EQ(state("low"), State::running);
  EXPECT_EQ(state("high"), State::revoked);
}

TEST_F(Repairs, AChainThatOnlyLeftAnAgentOutOfTouchDoesNotGiveWay) {
  run_on(kEdgeA, "high", 9);
  put_on(kEdgeB, "low", 0);
  leader.apply({SetHealth{{{node_part(kEdgeB), Condition::unreachable}}}});
  leader.mend();
  start("low");
  judge_and_mend(kEdgeA, Condition::failed);
  leader.pass(1'500 * kMillisecond);  // for the node that is out of touch
  leader.mend();
  EXPECT_EQ(grants("low"), (Grants{{kEdgeC, Phase::active}}));
  EXPECT_EQ(state("high"), State::revoked);
}

TEST_F(Repairs, ANewChainWhoseOnlyPathHasAnAgentOutOfTouchIsAdmittedAndNamesIt) {
  put_on(kEdgeA, "c", 5);
  leader.apply({SetHealth{{{node_part(kCamera), Condition::unreachable}}}});
  for (int step = 0; step < 30; ++step) {
    ASSERT_EQ(state("c"), State::admitted);
    ASSERT_EQ(unconfirmed_of(*ledger.find("c")), std::vector{kCamera});
    leader.pass(100 * kMillisecond);
    leader.mend();
  }
  leader.apply({SetHealth{{{node_part(kCamera), Condition::failed, ledger.tables().time_us}}}});
  leader.mend();
  EXPECT_EQ(state("c"), State::revoked);
}

TEST_F(Repairs, TheLedgerLetsNoUntouchedChainGiveWay) {
  run_on(kEdgeA, "high", 9);
  run_on(kEdgeB, "untouched", 0);
  judge(kEdgeA, Condition::failed);
  const ChainPtr untouched = ledger.find("untouched");
  leader.apply({Repair{{{.id = "high",
                         .spec_revision = ledger.find("high")->spec_revision,
                         .grants = {grant_on(kEdgeB)},
                         .preempts = {{"untouched", {untouched->grants[0].id}}}}},
                       1}});
  EXPECT_EQ(ledger.find("untouched"), untouched);
  EXPECT_EQ(grants("high"), Grants{});
}

TEST_F(Repairs, AnEqualPriorityKeepsItsRepair) {
  run_on(kEdgeA, "late", 5);
  run_on(kEdgeB, "early", 5);
  judge_and_mend(kEdgeB, Condition::suspect);
  for (const NodeIndex edge : {kEdgeB, kEdgeA}) judge_and_mend(edge, Condition::failed);
  EXPECT_EQ(grants("early").front(), std::pair(kEdgeC, Phase::installing));
  EXPECT_EQ(state("late"), State::revoked);
}

TEST_F(Repairs, ANewRequestWaitsForAPlaceThatComesFreeWhileAChainIsDisplaced) {
  run_on(kEdgeA, "high", 9);
  run_on(kEdgeB, "leaving", 5);
  run_on(kEdgeC, "staying", 5);
  judge_and_mend(kEdgeA, Condition::suspect);
  retire("leaving");
  const Outcome outcome = put_on(kEdgeB, "new", 0);
  EXPECT_TRUE(outcome.again && outcome.waits);
  leader.mend();
  EXPECT_EQ(grants("high").front(), std::pair(kEdgeB, Phase::installing));
  start("high");
  EXPECT_FALSE(put_on(kEdgeC, "small", 0, 1'000).again);
}

TEST_F(Repairs, ARevocationIsPlannedAgainIfRoomHasOpenedMeanwhile) {
  run_on(kEdgeA, "c", 5);
  run_on(kEdgeB, "leaving", 5);
  run_on(kEdgeC, "staying", 5);
  judge(kEdgeA, Condition::failed);
  leader.pass(900 * kMillisecond);
  ASSERT_TRUE(leader.plan());
  retire("leaving");
  leader.mend();
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(Repairs, ChurnCannotPutARevocationOffForEver) {
  run_on(kEdgeA, "c", 5);
  run_on(kEdgeB, "one", 5);
  run_on(kEdgeC, "other", 5);
  judge(kEdgeA, Condition::failed);
  leader.pass(900 * kMillisecond);
  while (state("c") != State::revoked && leader.plan()) {
    leader.apply({SetMode{{node_part(kEdgeB)}, Mode::open}});
    leader.pass(50 * kMillisecond);
    leader.commit();
    ASSERT_LT(ledger.tables().time_us, 2 * kSecond);
  }
  EXPECT_EQ(state("c"), State::revoked);
}

TEST_F(Repairs, AChainWithNoPlaceKeepsItsGrantUntilTheVerdictIsFinal) {
  run_on(kEdgeA, "c", 5);
  for (const NodeIndex edge : {kEdgeB, kEdgeC}) judge(edge, Condition::failed);
  for (const Condition condition : {Condition::suspect, Condition::down}) judge_and_mend(kEdgeA, condition);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
  judge_and_mend(kEdgeA, Condition::healthy);
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(Repairs, AChainWhoseExchangeLosesARaceKeepsItsGrant) {
  run_on(kEdgeA, "c", 5);
  judge(kEdgeA, Condition::down);
  leader.pass(10 * kMillisecond);
  ASSERT_TRUE(leader.plan());
  leader.apply({SetMode{{node_part(kEdgeB), node_part(kEdgeC)}, Mode::cordoned}});
  leader.mend();
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
}

TEST_F(Repairs, AChainThatHasGivenUpItsGrantIsRevokedWhenTheVerdictIsFinalAndNoSooner) {
  run_on(kEdgeA, "c", 5);
  judge(kEdgeC, Condition::failed);
  judge_and_mend(kEdgeA, Condition::down);
  ASSERT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
  leader.apply({SetHealth{{{node_part(kEdgeB), Condition::unreachable}}}});
  leader.mend();
  leader.pass(1'500 * kMillisecond);
  leader.mend();
  EXPECT_EQ(state("c"), State::displaced);
  judge_and_mend(kEdgeA, Condition::failed);
  leader.pass(270 * kMillisecond);  // for the node that is out of touch
  leader.mend();
  EXPECT_EQ(state("c"), State::revoked);
}

// N1635
TEST_F(Repairs, ANewLeaderDoesNotBeginTheWaitForADoubtedPlaceAgain) {
  run_on(kEdgeA, "c", 5);
  judge(kEdgeC, Condition::failed);
  leader.apply({SetHealth{{{node_part(kEdgeB), Condition::unreachable}}}});
  const Micros silent_us = ledger.tables().time_us;
  leader.pass(50 * kMillisecond);
  judge(kEdgeA, Condition::suspect, silent_us);
  leader.pass(850 * kMillisecond);
  judge(kEdgeA, Condition::failed, silent_us);
  leader.now += std::chrono::milliseconds(900);  // as a follower, which plans nothing, while nothing is logged
  leader.mend();
  EXPECT_EQ(state("c"), State::revoked);
}

// N1632
TEST_F(Repairs, AGraphsRevocationNamesTheEndThatIsCutOff) {
  Spec spec = chain_spec("c");
  spec.stages[0].state_bytes = 64;
  leader.apply({SetHealth{{{link_part(link_to(kPlc)), Condition::failed}}}});
  EXPECT_THAT(Connectivity(ledger.view(), {}).why_cut_off(spec).value(), ::testing::HasSubstr("lead to plc,"));
}

TEST_F(Repairs, AHeldLinkIsUsedOnlyInsteadOfARevocation) {
  run_on(kEdgeA, "c", 5);
  judge(kEdgeB, Condition::held);
  judge(kEdgeC, Condition::failed);
  judge_and_mend(kEdgeA, Condition::down);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
  judge_and_mend(kEdgeA, Condition::failed);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(Repairs, AMoveWhoseTargetDiesTakesItsOldRoomInsteadOfARevocation) {
  run_on(kEdgeB, "c", 5);
  put_on(kEdgeA, "c", 5, 7'000);
  judge(kEdgeC, Condition::failed);
  judge_and_mend(kEdgeA, Condition::failed);
  EXPECT_EQ(grants("c").front(), std::pair(kEdgeB, Phase::installing));
  start("c");
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(Repairs, AChainLeavesADegradedLinkWithoutABreakOrSaysThatItIsThere) {
  run_on(kEdgeA, "c", 5);
  run_on(kEdgeB, "leaving", 5);
  run_on(kEdgeC, "staying", 5);
  judge_and_mend(kEdgeA, Condition::degraded);
  EXPECT_EQ(state("c"), State::running);
  EXPECT_EQ(ledger.find("c")->degraded, link_to(kEdgeA));
  retire("leaving");
  leader.mend();
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}, {kEdgeA, Phase::active}}));
  start("c");
  EXPECT_EQ(ledger.find("c")->degraded, std::nullopt);
}

TEST_F(Repairs, AChainOfWhichNothingIsHeardKeepsItsGrantAndSaysSo) {
  run_on(kEdgeA, "c", 5);
  for (const NodeIndex node : {kSwitch, kCamera, kPlc, kEdgeA}) {
    EXPECT_FALSE(ledger.find("c")->unheard);
    leader.apply({SetHealth{{{node_part(node), Condition::unheard}}}});
  }
  leader.mend();
  EXPECT_TRUE(ledger.find("c")->unheard);
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
  leader.apply({SetHealth{{{node_part(kSwitch), Condition::healthy}}}});
  EXPECT_FALSE(ledger.find("c")->unheard);
}

TEST_F(Repairs, AChainWhoseSuspectLinkHasLostItsWitnessesSaysThatItIsUnheard) {
  run_on(kEdgeA, "c", 5);
  leader.apply({SetHealth{{{link_part(link_to(kPlc)), Condition::suspect}, {node_part(kPlc), Condition::suspect}}}});
  EXPECT_FALSE(ledger.find("c")->unheard);
  leader.apply({SetHealth{{{node_part(kSwitch), Condition::unreachable}}}});
  EXPECT_EQ(ledger.find("c")->state, State::displaced);
  EXPECT_TRUE(ledger.find("c")->unheard);
  leader.apply({SetHealth{{{node_part(kSwitch), Condition::healthy}}}});
  EXPECT_FALSE(ledger.find("c")->unheard);
}

TEST_F(Repairs, AStuckDrainIdlesUntilRoomOpensAndRestsUnderChurn) {
  run_on(kEdgeA, "c", 5);
  run_on(kEdgeB, "leaving", 5);
  run_on(kEdgeC, "staying", 5);
  leader.job_time = std::chrono::milliseconds(10);
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  for (int tick = 0; tick < 100; ++tick) leader.mend();
  EXPECT_EQ(leader.jobs, 1U);
  const HostTime began = leader.now;
  for (int tick = 0; tick < 10'000; ++tick) {
    leader.apply({SetMode{{node_part(kEdgeC)}, Mode::open}});
    leader.mend();
  }
  EXPECT_LT(leader.job_time * leader.jobs, (leader.now - began) * 6 / 100);
  retire("leaving");
  leader.pass(kSecond);
  leader.mend();
  EXPECT_EQ(grants("c").front(), std::pair(kEdgeB, Phase::installing));
}

// N623
TEST_F(Repairs, APauseOfTheLeaderInARetryEarnsNoRest) {
  run_on(kEdgeA, "c", 5);
  run_on(kEdgeB, "leaving", 5);
  run_on(kEdgeC, "staying", 5);
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  leader.mend();
  leader.apply({SetMode{{node_part(kEdgeC)}, Mode::open}});
  leader.workers_rest = true;
  leader.mend();
  leader.pass(800 * kMillisecond);
  leader.set_alarmed(true);
  leader.workers_rest = false;
  leader.mend();
  leader.set_alarmed(false);
  leader.mend();
  retire("leaving");
  leader.pass(kSecond);
  leader.mend();
  EXPECT_EQ(grants("c").front(), std::pair(kEdgeB, Phase::installing));
}

TEST_F(Repairs, AGrantThatDrainsThroughAnEditIsFreedAtTheSameTimeAfterASnapshot) {
  run_on(kEdgeA, "c", 5);
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::draining}});
  leader.mend();
  start("c");
  Spec later = *ledger.find("c")->spec;
  later.deadline_us *= 2;
  const Put edit{.spec = share(later), .keeps = present_grants(*ledger.find("c"))};
  ASSERT_FALSE(leader.apply({Decide{.steps = {edit}, .plant_version = 1}}).again);
  EXPECT_EQ(Ledger(decode_tables(encode_tables(ledger.tables()))).next_expiry(), ledger.next_expiry());
}

TEST_F(Repairs, WhatIfGivesTheLastPlaceToTheHigherPriority) {
  run_on(kEdgeA, "low", 1);
  run_on(kEdgeB, "high", 9);
  for (const bool drain : {false, true}) {
    const Forecast forecast = what_if(ledger.tables(), {node_part(kEdgeA), node_part(kEdgeB)}, drain);
    ASSERT_EQ(forecast.replaced.size(), 1U);
    ASSERT_EQ(forecast.lost.size(), 1U);
    EXPECT_EQ(forecast.replaced[0]->id(), "high");
    EXPECT_EQ(forecast.lost[0].chain->id(), "low");
    EXPECT_TRUE(forecast.lost[0].why->shortage);
  }
  EXPECT_EQ(ledger.tables().closed_parts, 0U);
}

}  // namespace
}  // namespace hollowmere::repair
