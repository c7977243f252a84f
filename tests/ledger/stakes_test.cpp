// Who waits for room is an index. A replica that has loaded a snapshot must have the same as one that has run on.

#include "fixture.h"

namespace hollowmere::ledger {
namespace {

// kEdgeA has a second cable, which its chain does not use. It dies, and its first switch's agent is out of touch.
class Stakes : public LedgerTest {
 protected:
  static constexpr NodeIndex kOtherSwitch = 6;

  void SetUp() override {
    run("c", kEdgeA);
    layout.nodes.push_back({"other", NodeKind::network_switch});
    layout.links.push_back({"second", kEdgeA, kOtherSwitch, 1'000, 1, 125'000});
    set_plant();
    set(kOtherSwitch, Condition::healthy);
    judge(kEdgeA, Condition::down);
    set(kEdgeA, Condition::down);
    set(kSwitch, Condition::unreachable);
    ASSERT_TRUE(a_put_waits(ledger));
  }

  void set_plant() {
    const Tables& tables = ledger.tables();
    ASSERT_FALSE(ledger
                     .apply({SetPlant{.edit = edit_between(ledger.plant(), Plant(layout)),
                                      .plant_version = tables.plant_version,
                                      .proven_below = tables.next_grant,
                                      .proven_at = tables.revision}})
                     .again);
  }
  void set(NodeIndex node, Condition condition) { apply({SetHealth{{{node_part(node), condition}}}}); }
  static bool a_put_waits(const Ledger& replica) {
    return replica.must_wait({.steps = {put_on("new", kEdgeB)}, .plant_version = replica.tables().plant_version});
  }
  void expect_alike(bool waits) {
    EXPECT_EQ(a_put_waits(ledger), waits);
    EXPECT_EQ(a_put_waits(Ledger(decode_tables(encode_tables(ledger.tables())))), waits);
  }

  Layout layout = small_layout();
};

TEST_F(Stakes, FollowAWitnessThatIsOnNoPath) {
  set(kOtherSwitch, Condition::unreachable);
  expect_alike(false);
  set(kOtherSwitch, Condition::healthy);
  expect_alike(true);
}

TEST_F(Stakes, FollowAWitnessThatThePlantGains) {
  set(kOtherSwitch, Condition::unreachable);
  expect_alike(false);
  layout.links.push_back({"third", kEdgeA, kEdgeC, 1'000, 1, 125'000});
  set_plant();
  expect_alike(true);
}

// N2600
TEST_F(Stakes, FollowTheEndsOfAChainThatHasNoGrantLeft) {
  const NodeIndex source = ledger.find("c")->spec->source;
  set(kSwitch, Condition::healthy);
  set(source, Condition::failed);
  ASSERT_TRUE(ledger.find("c")->grants.empty());
  expect_alike(false);
  set(source, Condition::healthy);
  expect_alike(true);
  set(source, Condition::failed);
  expect_alike(false);
}

// One chain has lost kEdgeA, and has a repair on kEdgeB.
class StakeOfARepair : public LedgerTest {
 protected:
  void SetUp() override {
    run("c", kEdgeA);
    Spec pinned = chain_spec("pinned", 1'000);
    pinned.stages[0].on = {kEdgeA, kEdgeB};
    Grant grant = *grant_on(kEdgeA, 1);
    for (Hop& hop : grant.hops) hop.runs[0].first += 6;
    apply(request(Put{.spec = share(pinned), .grants = {std::make_shared<const Grant>(grant)}}));
    start("pinned");
    judge(kEdgeA, Condition::down, ledger.tables().time_us);
    repair("c", {.grants = {grant_on(kEdgeB)}});
  }
  // It asks for nothing but the lanes of kEdgeC, which only "c" could use.
  bool a_put_waits() {
    const auto lanes = std::make_shared<const Grant>(Grant{0, 10'000, {grant_on(kEdgeC)->hops[2]}});
    return ledger.must_wait({.steps = {Put{.spec = share(chain_spec("new")), .grants = {lanes}}}, .plant_version = 1});
  }
};

// U4
TEST_F(StakeOfARepair, LastsWhileAnotherChainMayTakeItBack) {
  start("c");
  ASSERT_EQ(state("c"), State::running);
  ASSERT_EQ(state("pinned"), State::displaced);
  EXPECT_TRUE(a_put_waits());
  apply(request(Retire{"pinned"}));
  EXPECT_FALSE(a_put_waits());
}

// N1602, N1603
TEST_F(StakeOfARepair, EndsWithItsTwoSecondsThoughItNeverStarts) {
  apply(request(Retire{"pinned"}));
  pass(1'900 * kMillisecond);
  EXPECT_TRUE(a_put_waits());
  EXPECT_LE(ledger.next_expiry(), ledger.tables().time_us + 100 * kMillisecond);
  pass(100 * kMillisecond);
  ASSERT_EQ(state("c"), State::displaced);
  EXPECT_FALSE(a_put_waits());
}

}  // namespace
}  // namespace hollowmere::ledger
