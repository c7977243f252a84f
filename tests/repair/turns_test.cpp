// Which of an attached chain's grants have its camera's turns, while it moves to another phase.

#include <gmock/gmock.h>

#include "fixture.h"
#include "ledger/grants/turns.h"

#include "ledger/grants/orders.h"

namespace hollowmere::repair {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// It runs on edge-a with a standby on edge-b. Its new grant on edge-c runs too, and the new standby has yet to start.
class TurnsInAMove : public RepairTest {
 protected:
  TurnsInAMove() {
    Spec spec = chain_spec("a", 2'000);
    spec.attached = spec.standby = true;
    chain.spec = share(spec);
    add(kEdgeA, 0, Phase::active);
    add(kEdgeB, 0, Phase::active);
    add(kEdgeC, 1'000, Phase::active);
    add(kEdgeB, 1'000, Phase::installing);
  }

  void add(NodeIndex edge, std::int32_t release_us, Phase phase) {
    Grant grant = *grant_on(edge, 2);
    grant.release_us = release_us;
    chain.grants.push_back({.id = chain.grants.size() + 1,
                            .spec = chain.spec,
                            .grant = std::make_shared<const Grant>(std::move(grant)),
                            .phase = phase});
  }

  std::vector<GrantId> yielding() {
    mark_yielding_grants(ledger.tables(), chain);
    std::vector<GrantId> ids;
    for (const Holding& holding : chain.grants) {
      if (holding.yields_turn) ids.push_back(holding.id);
    }
    return ids;
  }

  Chain chain;
};

// One that is cut off goes on taking its pictures for the old phase, and the status must not hide that.
TEST_F(TurnsInAMove, ACameraMustConfirmThatItsTurnHasPassed) {
  ledger::Tables tables = ledger::genesis(ledger.tables().plant, 1);
  ledger::Draft draft(chain);
  give_orders(tables, &chain, draft);
  ASSERT_TRUE(draft.unconfirmed.empty());
  draft.committed.grants[0].yields_turn = true;
  give_orders(tables, &chain, draft);
  EXPECT_EQ(draft.unconfirmed, std::vector{chain.spec->source});
}

TEST_F(TurnsInAMove, TheOldPhaseYieldsOnlyWhileNoneOfItsGrantsDelivers) {
  EXPECT_THAT(yielding(), IsEmpty());
  judge(kEdgeA, Condition::suspect);
  EXPECT_THAT(yielding(), IsEmpty());
  judge(kEdgeB, Condition::suspect);
  EXPECT_THAT(yielding(), ElementsAre(1, 2));
  judge(kEdgeA, Condition::healthy);
  EXPECT_THAT(yielding(), IsEmpty());
}

TEST_F(TurnsInAMove, AGrantThatDrainsKeepsNoTurnForItsPhase) {
  chain.grants[1].phase = Phase::draining;
  judge(kEdgeA, Condition::suspect);
  EXPECT_THAT(yielding(), ElementsAre(1));
}

TEST_F(TurnsInAMove, TheNewPhaseYieldsIfItsPathFails) {
  judge(kEdgeC, Condition::suspect);
  EXPECT_THAT(yielding(), ElementsAre(3, 4));
}

TEST_F(TurnsInAMove, NothingYieldsToAGrantThatHasYetToRun) {
  chain.grants[2].phase = Phase::installing;
  judge(kEdgeA, Condition::suspect);
  judge(kEdgeB, Condition::suspect);
  EXPECT_THAT(yielding(), IsEmpty());
}

// Its fallback would go on taking the turns, and the frames on that would be lost when the ledger lets both go.
TEST_F(TurnsInAMove, AGrantThatFallsSilentBeforeItRunsLeavesTheTurnToOneThatDoes) {
  chain.grants.clear();
  add(kEdgeA, 1'000, Phase::installing);
  add(kEdgeB, 0, Phase::active);
  EXPECT_THAT(yielding(), IsEmpty());
  judge(kEdgeA, Condition::down);
  EXPECT_THAT(yielding(), ElementsAre(1));
}

}  // namespace
}  // namespace hollowmere::repair
