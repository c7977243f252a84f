// Who gets the reserve when more than one fallback has been set off.

#include "fixture.h"
#include "model/timers.h"

namespace hollowmere::repair {
namespace {

constexpr Micros kLong = 10 * kSecond;

// Chains that can run on their own edge node or on the third, which is their reserve.
class SharedSpare : public RepairTest {
 protected:
  using RepairTest::RepairTest;

  void admit(const std::string& id, NodeIndex edge, std::uint8_t priority = 5, std::optional<Instant> at = {}) {
    put(id, edge, priority, at);
    start(id);
  }

  void put(const std::string& id, NodeIndex edge, std::uint8_t priority, std::optional<Instant> at = {}) {
    Spec spec = chain_spec(id);
    spec.priority = priority;
    spec.stages[0].on = {edge};
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    job_pool::Grants grants = std::get<job_pool::Grants>(planner.plan(spec));
    planner.book(grants.front());
    spec.stages[0].on = {edge, kEdgeC};
    spec.protection = Protection::edge;
    std::ranges::copy(std::get<job_pool::Grants>(planner.plan(spec, {.protects = grants})), std::back_inserter(grants));
    const Put put{.spec = share(spec), .grants = grants};
    ASSERT_FALSE(leader.apply({Decide{.steps = {put}, .plant_version = 1, .at = at}}).refusal);
  }

  void report(NodeIndex edge, Condition condition, Micros age_us = 0) {
    leader.apply({SetHealth{{{node_part(edge), condition, ledger.tables().time_us - age_us}}}});
    mend_after(0);
  }

  void fail(NodeIndex edge) { report(edge, Condition::failed, micros(timers::kFailAfter)); }

  void mend_after(Micros time_us) {
    leader.pass(time_us);
    leader.mend();
  }

  bool is_promoted(const std::string& id) {
    return std::ranges::count(grants(id), std::pair(kEdgeC, Phase::installing)) == 1;
  }
};

TEST_F(SharedSpare, ATimedChangeThatHasLostItsNodeDoesNotKeepItFromAChainThatRuns) {
  admit("a", kEdgeA);
  admit("tomorrow", kEdgeB, 9, Instant{100 * kLong, 6});
  leader.pass(kLong);
  fail(kEdgeB);
  mend_after(kLong);
  ASSERT_FALSE(ledger.find("a")->protection_missing);
  fail(kEdgeA);
  EXPECT_TRUE(is_promoted("a"));
}

TEST_F(SharedSpare, NorDoesAMoveThatHasYetToTakeOver) {
  admit("a", kEdgeA);
  ASSERT_FALSE(put_on(kEdgeC, "moves", 9, 1'000).again);
  start("moves");
  put("moves", kEdgeB, 9);
  leader.pass(kLong);
  report(kEdgeA, Condition::suspect);
  fail(kEdgeB);
  fail(kEdgeA);
  mend_after(2 * kSecond);
  EXPECT_TRUE(is_promoted("a"));
  EXPECT_EQ(state("moves"), State::running);
}

// Its deadline is the old one, so it expires before the grant that it drains with.
TEST_F(SharedSpare, AFallbackThatWasDrainingDuringAnEditDoesNotStopTheLedger) {
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  planner::Planner planner = job_pool::planner_for(ledger.tables());
  const Put put{.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
  leader.apply({Decide{.steps = {put}, .plant_version = 1}});
  start("c");
  const NodeIndex spare = grants("c", true).at(0).first;
  leader.apply({SetMode{{node_part(spare)}, Mode::draining}});
  leader.mend();
  start("c");
  ASSERT_EQ(std::ranges::count(grants("c", true), std::pair(spare, Phase::draining)), 1);
  spec.deadline_us *= 2;
  const Put edit{.spec = share(spec), .keeps = present_grants(*ledger.find("c"))};
  ASSERT_FALSE(leader.apply({Decide{.steps = {edit}, .plant_version = 1}}).again);
  leader.apply({Decide{.steps = {Retire{"c"}}}});
  leader.pass(spec.deadline_us * 3 / 4);
  EXPECT_EQ(grants("c").size(), 1U);
  leader.pass(spec.deadline_us);
  EXPECT_TRUE(ledger.find("c")->grants.empty());
}

TEST_F(SharedSpare, AnEqualWhoseNodeFallsSilentLaterDoesNotKeepIt) {
  admit("a", kEdgeA);
  admit("b", kEdgeB);
  leader.pass(kLong);
  report(kEdgeB, Condition::suspect);
  fail(kEdgeA);
  EXPECT_TRUE(is_promoted("a"));
  report(kEdgeB, Condition::healthy);
  EXPECT_EQ(state("b"), State::running);
}

class InDoubt : public SharedSpare {
 protected:
  InDoubt() {
    admit("low", kEdgeA, 0);
    admit("high", kEdgeB, 9);
    leader.pass(kLong);
    report(kEdgeB, Condition::suspect);
    fail(kEdgeA);
    mend_after(500 * kMillisecond);
    EXPECT_EQ(state("low"), State::running);
    EXPECT_EQ(grants("high", true), (Grants{{kEdgeC, Phase::active}}));
  }
};

TEST_F(InDoubt, AHigherPrioritysFalseAlarmRevokesNobody) {
  report(kEdgeB, Condition::healthy);
  mend_after(50 * kMillisecond);
  EXPECT_TRUE(is_promoted("low"));
}

TEST_F(InDoubt, ButItsFailureGivesItTheReserve) {
  fail(kEdgeB);
  mend_after(50 * kMillisecond);
  EXPECT_TRUE(is_promoted("high"));
  EXPECT_EQ(state("low"), State::revoked);
}

// The first edge node has a second cable.
class SecondCable : public SharedSpare {
 protected:
  SecondCable() : SharedSpare(plant()) {}

  static PlantPtr plant() {
    Layout layout = small_layout();
    layout.links.push_back({"second-to-edge-a", kEdgeA, kSwitch, 1'000, 1, 125'000});
    return std::make_shared<const Plant>(layout);
  }

  // Leaves "x" on a sound grant for which there is no new protection, beside its old grant and that one's fallback.
  void cut(Condition condition) {
    leader.apply({SetMode{{node_part(kEdgeC)}, Mode::cordoned}});
    leader.apply({SetHealth{{{cable, condition, ledger.tables().time_us}}}});
    leader.mend();
    start("x");
    mend_after(100 * kMillisecond);
  }

  void SetUp() override {
    admit("x", kEdgeA, 9);
    admit("a", kEdgeB);
    cable = part_of(ledger.find("x")->grants.front().grant->hops[1].resource);
    leader.pass(kLong);
  }

  PartIndex cable = 0;
};

TEST_F(SecondCable, AnOldFallbackCarriesOnOnlyUntilTheVerdict) {
  cut(Condition::down);
  EXPECT_EQ(grants("x", true), (Grants{{kEdgeC, Phase::active}}));
  cut(Condition::failed);
  EXPECT_EQ(grants("x"), (Grants{{kEdgeA, Phase::active}}));
  EXPECT_EQ(grants("x", true), Grants{});
}

TEST_F(SecondCable, AndHasNoClaimMeanwhile) {
  cut(Condition::down);
  leader.apply({SetMode{{node_part(kEdgeC)}, Mode::open}});
  fail(kEdgeB);
  EXPECT_TRUE(is_promoted("a"));
  EXPECT_EQ(state("x"), State::running);
}

}  // namespace
}  // namespace hollowmere::repair
