#include "carrier/keeper.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "support/small_plant.h"

namespace hollowmere::carrier {
namespace {

using hollowmere::testing::kEdgeA;
using hollowmere::testing::kEdgeB;
using hollowmere::testing::kPlc;

// The stage has run on edge-a from the first second to the fifth, and on edge-b since the fourth.
protocol::HoldingView holding_with_state() {
  Spec spec = hollowmere::testing::chain_spec("c");
  spec.stages[0].state_bytes = 8;
  return {.id = 7,
          .spec = hollowmere::testing::share(spec),
          .grant = hollowmere::testing::grant_on(kEdgeB),
          .stateful_since_us = kSecond,
          .state_witnesses = {{kPlc, kEdgeA, kSecond, 5 * kSecond}, {kPlc, kEdgeB, 4 * kSecond}}};
}

StageStates child_of(std::uint64_t parent) {
  return {{.key = state_key(holding_with_state(), 0), .name = parent + 1, .parent = parent}};
}

TEST(Keeper, KeepsItsStatesWhileAGrantToAnotherSinkBringsResults) {
  protocol::HoldingView holding = holding_with_state();
  Keeper keeper(nullptr);
  keeper.note_grant(holding, kPlc, 0, {});
  keeper.keep(holding, child_of(0));
  holding.served_grant = holding.id + 1;
  keeper.note_grant(holding, kPlc, 0, {});
  EXPECT_TRUE(keeper.continues(holding, child_of(1)));
}

// Its process has begun in the twentieth second, with an empty shelf.
class NewKeeper : public ::testing::Test {
 protected:
  NewKeeper() {
    keeper.note_grant(holding, kPlc, now, {now, now});
    wait(0);
  }

  void wait(Micros time) {
    for (const Micros end = now + time; now <= end; now += 10 * kMillisecond) keeper.inquire({now, now}, questions);
  }

  // The state that the witness has last seen is named for that second.
  void hear(NodeIndex witness, int second, Micros remembers_from_us = 0) {
    protocol::Testimony testimony = questions.at(0);
    testimony.witness = witness;
    testimony.answer = encode(second == 0 ? Recollection() : Recollection{second * kSecond, child_of(second - 1)});
    testimony.remembers_from_us = remembers_from_us;
    keeper.hear(testimony);
    wait(0);
  }

  const protocol::HoldingView holding = holding_with_state();
  Keeper keeper{nullptr};
  Micros now = 20 * kSecond;
  std::vector<protocol::Testimony> questions;
};

TEST_F(NewKeeper, NeedsNoWitnessThatHadLeftBeforeTheNewestState) {
  hear(kEdgeB, 10);
  EXPECT_TRUE(keeper.continues(holding, child_of(10)));
}

TEST_F(NewKeeper, WaitsForAWitnessThatMayKnowBetter) {
  hear(kEdgeB, 4);
  EXPECT_TRUE(keeper.has_inquest());
  hear(kEdgeA, 5);
  EXPECT_TRUE(keeper.continues(holding, child_of(5)));
}

TEST_F(NewKeeper, BeginsAnewIfThatWitnessHasRestarted) {
  hear(kEdgeA, 5);
  hear(kEdgeB, 0, 15 * kSecond);
  EXPECT_TRUE(keeper.continues(holding, child_of(0)));
}

TEST_F(NewKeeper, BeginsAnewIfThatWitnessIsSilentForTwoSeconds) {
  hear(kEdgeA, 5);
  wait(1'900 * kMillisecond);
  EXPECT_TRUE(keeper.has_inquest());
  wait(100 * kMillisecond);
  EXPECT_TRUE(keeper.continues(holding, child_of(0)));
}

}  // namespace
}  // namespace hollowmere::carrier
