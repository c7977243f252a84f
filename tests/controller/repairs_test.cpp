#include "controller/repairs.h"

#include "../ledger/fixture.h"
#include "controller/repair_queue.h"
#include "controller/worker.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::ledger;

class Repairs : public LedgerTest {
 protected:
  void run_on(NodeIndex edge, const std::string& id, std::uint8_t priority, std::int32_t bytes = 1'000) {
    Spec spec = chain_spec(id);
    spec.priority = priority;
    spec.bytes = bytes;
    spec.deadline_us = 80'000;
    planner::Planner planner = planner_for(ledger.tables());
    for (const NodeIndex other : {kEdgeA, kEdgeB, kEdgeC}) planner.set_open(node_part(other), other == edge);
    apply(request(Put{.spec = share(spec), .grants = std::get<std::vector<GrantPtr>>(planner.plan(spec))}));
    start(id);
  }

  void mend(const std::string& id) {
    planner::Planner planner = planner_for(ledger.tables());
    const std::array chains{ledger.find(id)};
    earmarks.remove(*chains[0]);
    apply({plan_repairs(ledger.tables(), planner, chains, doubts, false, &earmarks).repair});
  }

  // Gives `core` a copy of the ledger.
  void lead() {
    core.role = {.leader = 0, .quarantined = false};
    core.clock.lead({}, {});
    core.ledger = std::make_unique<Ledger>(decode_tables(encode_tables(ledger.tables())));
    core.picture.reset(core.ledger->view());
  }

  Doubts doubts{{node_part(kEdgeA)}};
  Earmarks earmarks;
  Core core{Settings{}};
  Proposer proposer{core};
  RepairQueue queue{core, proposer};
};

TEST_F(Repairs, RoomIsKeptForAHigherPriorityThatFitsOnlyOnceItsOwnGrantIsFreed) {
  run_on(kEdgeA, "high", 9, 700'000);  // more than half of the camera's link
  run_on(kEdgeB, "low", 0);
  for (const Condition condition : {Condition::suspect, Condition::failed}) {
    judge(kEdgeA, condition);
    judge(kEdgeB, condition);
    mend("high");
    mend("low");
  }
  EXPECT_EQ(grants("high"), (Grants{{kEdgeC, Phase::installing}}));
  EXPECT_EQ(state("low"), State::revoked);
}

TEST_F(Repairs, RoomIsKeptForAHigherPriorityOnANodeThatIsAboutToBeReported) {
  run_on(kEdgeA, "high", 9);
  run_on(kEdgeB, "low", 0);
  judge(kEdgeB, Condition::suspect);
  lead();
  const auto has_room = [&] { return !std::holds_alternative<Refusal>(core.picture.planner().plan(chain_spec("x"))); };

  queue.consider_all();
  queue.work(doubts);
  EXPECT_TRUE(has_room());
  queue.consider_all();
  queue.work({});  // the doubt has passed
  EXPECT_FALSE(has_room());
}

TEST_F(Repairs, RoomIsKeptForAHigherPriorityThatWasTriedWhileTheLastPlaceWasClosed) {
  run_on(kEdgeA, "high", 9);
  run_on(kEdgeB, "low", 0);
  for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) judge(edge, Condition::suspect);
  mend("high");
  for (int false_hopes = 0; false_hopes < 100; ++false_hopes) {
    for (const Condition condition : {Condition::healthy, Condition::suspect}) judge(kEdgeC, condition);
    mend("low");
  }
  judge(kEdgeC, Condition::healthy);
  mend("low");
  mend("high");
  EXPECT_EQ(grants("high").front(), std::pair(kEdgeC, Phase::installing));
}

TEST_F(Repairs, RoomThatIsKeptMovesOffANodeThatCloses) {
  run_on(kEdgeA, "high", 9);
  run_on(kEdgeB, "low", 0);
  earmarks.add(ledger.find("high"));
  judge(kEdgeB, Condition::suspect);
  doubts.avoid = {node_part(kEdgeC)};
  planner::Planner planner = planner_for(ledger.tables());
  earmarks.book_above(0, ledger.tables(), planner, doubts.avoid);
  earmarks.release(planner);
  judge(kEdgeA, Condition::suspect);
  mend("low");
  EXPECT_EQ(grants("low"), (Grants{{kEdgeB, Phase::active}}));
}

TEST_F(Repairs, NoRoomIsKeptForAChainWhoseDoubtHasPassedWhileAnotherLasts) {
  run_on(kEdgeA, "high", 9);
  run_on(kEdgeB, "low", 0);
  judge(kEdgeB, Condition::suspect);
  lead();
  queue.consider_all();
  queue.work(doubts);
  queue.consider_all();
  queue.work({{node_part(kEdgeC)}});
  EXPECT_FALSE(queue.is_short_of_room());
}

TEST_F(Repairs, RoomIsKeptForAHigherPriorityThatIsStillStartingOnADoubtedNode) {
  run_on(kEdgeC, "high", 9);
  run_on(kEdgeB, "low", 0);
  judge(kEdgeC, Condition::failed);
  mend("high");
  ASSERT_EQ(grants("high"), (Grants{{kEdgeA, Phase::installing}}));
  judge(kEdgeC, Condition::healthy);
  judge(kEdgeB, Condition::suspect);
  lead();
  queue.consider_all();
  queue.work(doubts);
  EXPECT_TRUE(queue.is_short_of_room());
}

TEST_F(Repairs, NoSecondRoomIsKeptForAChainThatHasAPlaceOutOfDoubt) {
  run("leaving", kEdgeA);
  apply(request(put_on("leaving", kEdgeC, 4)));
  run_on(kEdgeB, "low", 0);
  judge(kEdgeB, Condition::suspect);
  lead();
  queue.consider_all();
  queue.work(doubts);
  EXPECT_FALSE(queue.is_short_of_room());
}

TEST_F(Repairs, RoomThatIsNoLongerKeptForOneIsKeptForTheNext) {
  run_on(kEdgeA, "high", 9);
  run_on(kEdgeB, "next", 5);
  judge(kEdgeB, Condition::suspect);
  earmarks.add(ledger.find("next"));
  planner::Planner planner = planner_for(ledger.tables());
  for (const std::vector<ChainPtr>& foreseen : {std::vector{ledger.find("high")}, std::vector<ChainPtr>()}) {
    earmarks.foresee(ledger, foreseen);
    earmarks.book_above(0, ledger.tables(), planner, doubts.avoid);
    EXPECT_TRUE(std::holds_alternative<Refusal>(planner.plan(chain_spec("x"))));
    earmarks.release(planner);
  }
}

TEST_F(Repairs, NoRoomIsKeptForAChainWhoseFalseAlarmIsOverThoughItsStatusIsTheSame) {
  run_on(kEdgeA, "high", 9);
  run_on(kEdgeB, "low", 0);
  judge(kEdgeA, Condition::failed);
  mend("high");
  judge(kEdgeC, Condition::suspect);
  mend("high");
  const ChainPtr starting = ledger.find("high");
  for (const NodeIndex edge : {kEdgeA, kEdgeC}) judge(edge, Condition::healthy);
  ASSERT_EQ(ledger.find("high"), starting);
  judge(kEdgeB, Condition::failed);
  earmarks.foresee(ledger, {});
  mend("low");
  EXPECT_EQ(grants("low"), (Grants{{kEdgeA, Phase::installing}}));
}

TEST_F(Repairs, NobodyIsRevokedForAChainThatIsOnlyInDoubt) {
  run_on(kEdgeA, "high", 9);
  run_on(kEdgeB, "low", 0);
  earmarks.foresee(ledger, std::array{ledger.find("high")});
  judge(kEdgeB, Condition::suspect);
  mend("low");
  EXPECT_EQ(grants("low"), (Grants{{kEdgeB, Phase::active}}));
  judge(kEdgeB, Condition::failed);
  mend("low");
  EXPECT_EQ(grants("low"), (Grants{{kEdgeC, Phase::installing}}));
}

TEST_F(Repairs, RoomIsKeptOnlyFromLowerPriorities) {
  run_on(kEdgeA, "foreseen", 5);
  run_on(kEdgeB, "peer", 5);
  earmarks.add(ledger.find("foreseen"));
  judge(kEdgeB, Condition::suspect);
  mend("peer");
  EXPECT_EQ(grants("peer").front(), std::pair(kEdgeC, Phase::installing));
}

TEST_F(Repairs, AnEarlyVerdictFreesAChainsOwnRoomButRevokesNobody) {
  run_on(kEdgeA, "large", 5, 700'000);
  run_on(kEdgeB, "stuck", 5);
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) {
    judge(edge, Condition::failed);
    doubts.early.insert(doubts.early.end(), {node_part(edge), link_part(link_to(edge))});
  }
  std::ranges::sort(doubts.early);
  mend("large");
  mend("stuck");
  EXPECT_EQ(grants("large"), (Grants{{kEdgeC, Phase::installing}}));
  EXPECT_EQ(grants("stuck"), (Grants{{kEdgeB, Phase::active}}));

  judge(kEdgeB, Condition::healthy);
  EXPECT_EQ(state("stuck"), State::running);
  judge(kEdgeC, Condition::suspect);
  mend("large");
  EXPECT_EQ(state("large"), State::displaced);
  judge(kEdgeC, Condition::failed);
  mend("large");
  EXPECT_EQ(state("large"), State::revoked);
}

TEST_F(Repairs, AChainWhoseEarlyRepairLosesARaceKeepsItsGrant) {
  run("c", kEdgeA);
  judge(kEdgeA, Condition::failed);
  doubts.early = {node_part(kEdgeA), link_part(link_to(kEdgeA))};
  std::ranges::sort(doubts.early);
  planner::Planner planner = planner_for(ledger.tables());
  const Round round = plan_repairs(ledger.tables(), planner, std::array{ledger.find("c")}, doubts, false, nullptr);
  ASSERT_EQ(round.booked.size(), 1);
  apply({SetMode{{node_part(kEdgeB), node_part(kEdgeC)}, Mode::cordoned}});
  apply({round.repair});
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
  judge(kEdgeA, Condition::healthy);
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(Repairs, AChainWithNoGrantLeftIsNotRevokedEarly) {
  run("c", kEdgeA);
  for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) judge(edge, Condition::failed);
  doubts.early = {node_part(kEdgeA), link_part(link_to(kEdgeA))};
  std::ranges::sort(doubts.early);
  const Repair::Item lost{"c", ledger.find("c")->generation, Repair::Freeing::first, {grant_on(kEdgeB)}};
  apply({Repair{{lost}, ledger.tables().plant_version}});
  mend("c");
  EXPECT_EQ(grants("c"), Grants{});
  EXPECT_EQ(state("c"), State::displaced);

  // No grant ties it to the link any more, and yet it is planned as soon as the verdict is final.
  lead();
  queue.consider_all();
  queue.work(doubts);
  doubts.early.clear();
  queue.work(doubts);
  proposer.flush();
  EXPECT_EQ(core.out.submits.size(), 1);
  mend("c");
  EXPECT_EQ(state("c"), State::revoked);
}

TEST_F(Repairs, AHeldLinkIsUsedOnlyInsteadOfARevocation) {
  run("c", kEdgeA);
  judge(kEdgeB, Condition::held);
  judge(kEdgeC, Condition::failed);
  judge(kEdgeA, Condition::suspect);
  mend("c");
  EXPECT_EQ(grants("c"), (Grants{{kEdgeA, Phase::active}}));
  judge(kEdgeA, Condition::failed);
  mend("c");
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
}

TEST_F(Repairs, AMoveWhoseTargetDiesTakesItsOldRoomInsteadOfARevocation) {
  run("c", kEdgeB);
  apply(request(put_on("c", kEdgeA, 7)));
  judge(kEdgeC, Condition::failed);
  judge(kEdgeA, Condition::failed);
  mend("c");
  EXPECT_EQ(grants("c"), (Grants{{kEdgeB, Phase::installing}}));
  start("c");
  EXPECT_EQ(state("c"), State::running);
}

}  // namespace
}  // namespace hollowmere::controller
