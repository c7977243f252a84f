// A prune is decided together with the conditions on its successors (N1660 to N1664).

#include "changes/fixture.h"

namespace hollowmere::ledger {
namespace {

class Successors : public Changes {
 protected:
  // The chain "c" has got a place, and no frame.
  void add_successor() {
    Put put = put_of("c", "v1", kEdgeB);
    put.is_successor = true;
    ask({put});
    switch_on_stopped_lines();
  }
  Outcome prune(ChainCondition condition, std::vector<Step> more = {}, std::optional<Instant> at = {}) {
    more.emplace_back(Retire{"a"});
    return ledger.apply({Decide{.steps = std::move(more),
                                .changeover = true,
                                .plant_version = 1,
                                .at = at,
                                .if_chains = {std::move(condition)}}});
  }
  void expect_kept(const Outcome& outcome) {
    ASSERT_TRUE(outcome.refusal);
    EXPECT_EQ((*outcome.refusal)->field, "if_chains");
    EXPECT_EQ(chain("a")->state, State::running);
    EXPECT_EQ(chain("a")->change_id(), 0);
  }
};

TEST_F(Successors, OneThatIsTriedLetsThePruneGoOn) {
  EXPECT_FALSE(prune({"b", ChainCondition::tried, chain("b")->revision}).refusal);
  EXPECT_EQ(chain("a")->state, State::retired);
}

TEST_F(Successors, OneThatIsUnknownOrUntriedHoldsItBack) {
  expect_kept(prune({"c", ChainCondition::in_force}));
  add_successor();
  expect_kept(prune({"c", ChainCondition::tried}));
  expect_kept(prune({"c", ChainCondition::tried}, {put_of("c", "v1", kEdgeB)}));
  expect_kept(prune({"c", ChainCondition::tried}, {put_of("c", "v1", kEdgeB)}, kLater));
  EXPECT_FALSE(prune({"c", ChainCondition::in_force}).refusal);
}

TEST_F(Successors, SoDoesOneThatHasBeenChangedOrRetiredSinceItWasRead) {
  const Revision read = chain("b")->revision;
  run_on("b", kEdgeB);
  expect_kept(prune({"b", ChainCondition::tried, read}));
  ask({Retire{"b"}});
  expect_kept(prune({"b", ChainCondition::in_force}));
}

TEST_F(Successors, ARevokedOneHoldsItBackAndKeepsItsMark) {
  add_successor();
  judge(kEdgeB, Condition::failed);
  find_no_place("c");
  ASSERT_EQ(chain("c")->state, State::revoked);
  EXPECT_TRUE(chain("c")->is_successor);
  expect_kept(prune({"c", ChainCondition::in_force}));
}

TEST_F(Successors, TheRequestsOwnTrialCoversASpecThatItPuts) {
  const Outcome outcome = prune({"c", ChainCondition::tried}, {put_of("c", "v1", kEdgeB)});
  ASSERT_FALSE(outcome.refusal);
  EXPECT_EQ(state(outcome.changes.at(0)), ChangeState::preparing);
}

TEST_F(Successors, AChangeThatRetiresWaitsForASimulatedOneToRun) {
  Put put = with_spec(put_of("c", "v1", kEdgeB), [](Spec& spec) { spec.attached = false; });
  put.is_successor = true;
  const ChangeId change = ask({Retire{"a"}, put});
  EXPECT_EQ(state(change), ChangeState::preparing);
  judge(kEdgeB, Condition::failed);
  find_no_place("c");
  EXPECT_GE(state(change), ChangeState::aborting);
  EXPECT_EQ(chain("a")->state, State::running);
}

TEST_F(Successors, N1864TheSwitchDoesNotMakeARepeatedPruneStale) {
  const Retire prune{.id = "a", .if_spec = chain("a")->spec};
  const ChangeId change = ask({prune, put_of("c", "v1", kEdgeB)});
  switch_on_stopped_lines();
  ASSERT_EQ(chain("a")->state, State::retired);
  ASSERT_EQ(state(change), ChangeState::trial);
  EXPECT_FALSE(ledger.apply(request({prune, put_of("c", "v1", kEdgeB)})).refusal);
  ledger.apply({Commit{change}});
  EXPECT_EQ(refusal_of(request({prune})), Reason::stale_revision);
}

}  // namespace
}  // namespace hollowmere::ledger
