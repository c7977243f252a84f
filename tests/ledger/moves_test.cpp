#include "ledger/fixture.h"

namespace hollowmere::ledger {
namespace {

// "old" runs on the first node, and "new" wants its slots.
class Moves : public LedgerTest {
 protected:
  static constexpr NodeIndex kHere = kEdgeA;
  static constexpr NodeIndex kThere = kEdgeB;

  void SetUp() override { run("old", kHere); }

  Move move() { return {"old", ledger.find("old")->revision, {grant_on(kThere, 6)}}; }
  Outcome make_room(Put put = put_on("new", kHere)) {
    return apply({Decide{.steps = {std::move(put)}, .plant_version = 1, .moves = {move()}}});
  }
  void finish_move() {
    start("old");
    pass(drained_at(ledger.find("old")->grants.back()) - ledger.tables().time_us);
  }
};

TEST_F(Moves, TheOldGrantRunsUntilTheNewOneDoesAndTheRequestWaitsForIt) {
  EXPECT_TRUE(make_room().nominated.value);
  EXPECT_EQ(state("old"), State::running);
  EXPECT_EQ(grants("old"), (Grants{{kThere, Phase::installing}, {kHere, Phase::active}}));
  EXPECT_TRUE(apply(request(put_on("new", kHere))).again);
  finish_move();
  EXPECT_EQ(grants("old"), (Grants{{kThere, Phase::active}}));
  EXPECT_FALSE(apply(request(put_on("new", kHere))).again);
  EXPECT_TRUE(ledger.tables().nominations.empty());
}

TEST_F(Moves, ARetryThatWasPlannedBeforeThemIsNotStaleForThem) {
  const Decide asked{
      .steps = {put_on("new", kHere)}, .if_ledger = ledger.tables().revision, .plant_version = 1, .moves = {move()}};
  const Command attempt{asked, make_claim("key", "request")};
  ASSERT_TRUE(apply(attempt).nominated.value);
  Ledger restored(decode_tables(save_tables(ledger.tables())));
  for (Ledger* replica : {&ledger, &restored}) {
    EXPECT_TRUE(replica->apply(attempt).again);
    EXPECT_EQ(replica->apply({asked, make_claim("other key", "request")}).refusal.value()->reason,
              Reason::stale_revision);
  }
}

TEST_F(Moves, NobodyElseTakesTheRoomUntilTheNominationEnds) {
  make_room();
  finish_move();
  EXPECT_TRUE(apply(request(put_on("thief", kHere))).again);
  Ledger restored(decode_tables(encode_tables(ledger.tables())));
  EXPECT_TRUE(restored.apply(request(put_on("thief", kHere))).again);
  pass(longest_move(*ledger.find("old")->spec));
  EXPECT_FALSE(apply(request(put_on("thief", kHere))).again);
}

TEST_F(Moves, AChainStaysWhereItIsIfItsNewPathFails) {
  make_room();
  judge(kThere, Condition::failed);
  EXPECT_EQ(state("old"), State::running);
  EXPECT_EQ(grants("old"), (Grants{{kHere, Phase::active}}));
}

TEST_F(Moves, ALaterWaveDoesNotBeginAndItsRoomIsKeptToo) {
  run("last", kThere);
  Move later = move();
  later.wave = 1;
  const Move first{"last", ledger.find("last")->revision, {grant_on(kEdgeC, 6)}};
  EXPECT_TRUE(
      apply({Decide{.steps = {put_on("new", kHere)}, .plant_version = 1, .moves = {first, later}}}).nominated.value);
  EXPECT_EQ(grants("old"), (Grants{{kHere, Phase::active}}));
  start("last");
  pass(ledger.next_drained() - ledger.tables().time_us);
  EXPECT_TRUE(apply(request(put_on("thief", kThere))).again);
  EXPECT_TRUE(make_room().nominated.value);
  finish_move();
  EXPECT_FALSE(apply(request(put_on("new", kHere))).again);
}

TEST_F(Moves, NothingMovesForARequestThatWouldNotTakeEffect) {
  Put stale = put_on("new", kHere);
  stale.if_match = 7;
  EXPECT_TRUE(make_room(stale).refusal);
  EXPECT_FALSE(make_room(put_on("new", kThere)).nominated.value);
  EXPECT_EQ(grants("old"), (Grants{{kHere, Phase::active}}));
  run("other", kThere);
}

TEST_F(Moves, AMoveWithoutARequestIsMadeOnlyForTheStatusThatItWasPlannedFor) {
  const Command command{Decide{.plant_version = 1, .moves = {move()}}};
  EXPECT_EQ(apply(command).statuses.size(), 1U);
  finish_move();
  EXPECT_TRUE(apply(command).statuses.empty());
  EXPECT_EQ(grants("old"), (Grants{{kThere, Phase::active}}));
}

}  // namespace
}  // namespace hollowmere::ledger
