// What the ledger and the repairs make of verdicts on single ways, and of doubted parts.

#include <gmock/gmock.h>

#include "fixture.h"
#include "repair/what_if.h"

namespace hollowmere::repair {
namespace {

constexpr NodeIndex kCameraSwitch = 6;

// The small plant with passive switches. The camera hangs on a second one, which two trunks join to the first.
PlantPtr two_trunks() {
  Layout layout = small_layout();
  layout.nodes.push_back({"sw-cam", NodeKind::network_switch});
  for (const NodeIndex node : {kSwitch, kCameraSwitch}) {
    layout.nodes[node].passive = true;
    layout.nodes[node].buffer_bytes = 1 << 22;
  }
  layout.links[link_to(kCamera)].b = kCameraSwitch;
  for (const char* id : {"trunk-1", "trunk-2"}) layout.links.push_back({id, kCameraSwitch, kSwitch, 1'000, 1, 125'000});
  return std::make_shared<const Plant>(std::move(layout));
}

// As above, but the second trunk is a detour by one more switch.
PlantPtr trunk_and_detour() {
  Layout layout = two_trunks()->layout();
  const NodeIndex between = layout.nodes.size();
  layout.nodes.push_back(layout.nodes[kCameraSwitch]);
  layout.nodes.back().id = "sw-between";
  layout.links.back().b = between;
  layout.links.push_back({"trunk-3", between, kSwitch, 1'000, 1, 125'000});
  return std::make_shared<const Plant>(std::move(layout));
}

class BadWays : public RepairTest {
 protected:
  explicit BadWays(const PlantPtr& plant = two_trunks()) : RepairTest(plant) {
    for (const auto& [edge, id] : {std::pair(kEdgeA, "a"), {kEdgeB, "b"}, {kEdgeC, "c"}}) run_on(edge, id, 5);
  }

  Way way_from_camera(const std::string& id) {
    return undirected(*way_of(ledger.plant(), segment_at(ledger.find(id)->grants.back().grant->hops, 0)));
  }
  LinkIndex trunk_of(const Way& way) { return index_of_resource(links_of(ledger.plant(), way)[1]); }
  void judge_way(const Way& way, Condition condition) {
    leader.apply({SetHealth{.ways = {{way, trunk_of(way), condition, ledger.tables().time_us}}}});
  }
};

TEST_F(BadWays, DisplaceOnlyTheirOwnChainsWhichComeBackAfterAFalseAlarm) {
  const Way way = way_from_camera("a");
  judge_way(way, Condition::suspect);
  EXPECT_EQ(state("a"), State::displaced);
  EXPECT_THAT(reason("a"), ::testing::StartsWith("the way over link trunk-"));
  for (const char* id : {"b", "c"}) EXPECT_EQ(state(id), State::running);
  EXPECT_EQ(decode_tables(save_tables(ledger.tables())).bad_ways, ledger.tables().bad_ways);
  judge_way(way, Condition::healthy);
  EXPECT_EQ(state("a"), State::running);
  EXPECT_TRUE(ledger.tables().is_all_open());
}

TEST_F(BadWays, AreAvoidedByTheRepairUntilNoWayIsLeft) {
  const Way first = way_from_camera("a");
  judge_way(first, Condition::failed);
  leader.mend();
  start("a");
  ASSERT_EQ(state("a"), State::running);
  ASSERT_NE(way_from_camera("a"), first);
  judge_way(way_from_camera("a"), Condition::failed);
  leader.mend();
  EXPECT_EQ(state("a"), State::revoked);
}

// N1623
TEST_F(BadWays, AChainThatLeavesALossyWayLeavesItsTrunkToo) {
  for (const char* id : {"b", "c"}) retire(id);
  const Way lossy = way_from_camera("a");
  const LinkIndex trunk = trunk_of(lossy);
  // It has to change its server, and both trunks lead to the others.
  leader.apply({SetMode{{node_part(kEdgeA)}, Mode::cordoned}});
  judge_way(lossy, Condition::degraded);
  leader.mend();
  ASSERT_EQ(ledger.find("a")->grants.size(), 2);
  const Holding next = std::ranges::max(ledger.find("a")->grants, {}, &Holding::id);
  EXPECT_FALSE(uses(ledger.plant(), *next.grant, link_part(trunk)));
}

class LossyShortCut : public BadWays {
 protected:
  LossyShortCut() : BadWays(trunk_and_detour()) {
    for (const char* id : {"b", "c"}) retire(id);
    leader.grooms = true;
  }

  // The verdicts are the judge's: a way is degraded once it has lost frames, and forgotten when nobody has used it for
  // a while. Says how often the chain has met the loss.
  int live_for(Micros time, bool is_lossy) {
    int losses = 0;
    for (; time > 0; time -= 100 * kMillisecond) {
      const Way way = way_from_camera("a");
      if (is_lossy && trunk_of(way) == short_cut && find_bad_way(ledger.tables().bad_ways, way) == nullptr) {
        judge_way(way, Condition::degraded);
        ++losses;
      }
      for (const BadWay& bad : std::vector(ledger.tables().bad_ways)) {
        if (ledger.tables().time_us > bad.since_us + micros(timers::kHoldFor)) judge_way(bad.way, Condition::healthy);
      }
      leader.mend();
      start("a");
      leader.pass(100 * kMillisecond);
    }
    return losses;
  }

  const LinkIndex short_cut = trunk_of(way_from_camera("a"));
};

TEST_F(LossyShortCut, N3000IsTriedOnceMoreByHealingAndThenLeftAloneForMinutes) {
  EXPECT_EQ(live_for(120 * kSecond, true), 2);
  EXPECT_NE(trunk_of(way_from_camera("a")), short_cut);
  live_for(180 * kSecond, false);
  EXPECT_EQ(trunk_of(way_from_camera("a")), short_cut);
}

TEST_F(BadWays, N2263ThatAreDegradedComeAfterAllOthersAndBeforeARevocation) {
  const auto degrade_ways_to = [&](NodeIndex edge) {
    for (const Way& way : ways_between(ledger.plant(), kCamera, edge)) judge_way(undirected(way), Condition::degraded);
  };
  for (const char* id : {"b", "c"}) retire(id);
  degrade_ways_to(kEdgeB);
  judge_and_mend(kEdgeA, Condition::failed);
  start("a");
  EXPECT_EQ(ledger.find("a")->degraded, std::nullopt);
  judge_and_mend(kEdgeC, Condition::failed);
  start("a");
  EXPECT_EQ(state("a"), State::running);
  EXPECT_TRUE(ledger.find("a")->degraded);
}

// N1609
TEST_F(BadWays, LeaveAChainOnTheFallbackAroundTheAgentAtTheirEnd) {
  for (const char* id : {"a", "b", "c"}) retire(id);
  Spec spec = chain_spec("p");
  spec.protection = Protection::edge;
  const auto planned = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
  leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = planned}}, .plant_version = 1}});
  start("p");
  judge_way(undirected(*way_of(ledger.plant(), segment_at(planned.front()->hops, 0))), Condition::failed);
  EXPECT_EQ(state("p"), State::running);
}

// N1314. Two chains have their fallbacks in the same slots, and there is no other room.
TEST_F(BadWays, ThatMayTurnOutSilentTakeNoOtherChainsReserveAtOnce) {
  for (const char* id : {"a", "b", "c"}) retire(id);
  for (const char* id : {"p", "q"}) {
    Spec spec = chain_spec(id);
    spec.protection = Protection::edge;
    const auto planned = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
    leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = planned}}, .plant_version = 1}});
    start(id);
  }
  const GrantPtr lossy = ledger.find("p")->grants.front().grant;
  leader.apply({SetMode{{part_of(jobs_of(*lossy).front().resource)}, Mode::cordoned}});
  judge_way(undirected(*way_of(ledger.plant(), segment_at(lossy->hops, 0))), Condition::degraded);
  leader.mend();
  EXPECT_FALSE(ledger.find("q")->protection_missing);
  leader.pass(500 * kMillisecond);
  leader.mend();
  EXPECT_TRUE(ledger.find("q")->protection_missing);
  start("p");
  EXPECT_NE(ledger.find("p")->grants.front().grant, lossy);
}

// N1606
TEST(PassiveCable, IsScarceOnceAnotherChainsRateIsBookedOnIt) {
  Layout layout = small_layout();
  std::tie(layout.nodes[kSwitch].passive, layout.nodes[kSwitch].buffer_bytes) = std::pair(true, 1 << 22);
  const Tables tables = genesis(std::make_shared<const Plant>(std::move(layout)), 1, true);
  Spec spec = chain_spec("large", 1'000);
  spec.bytes = 450'000;
  spec.stages[0].on = {kEdgeB};
  Scarcity scarcity;
  scarcity.count(*tables.plant, spec, 1);
  Occupancy occupancy(tables.plant);
  const ResourceIndex cable = link_resource(link_to(kEdgeB), true);
  EXPECT_FALSE(scarcity.is_scarce(tables, occupancy, cable));
  ASSERT_TRUE(occupancy.book(std::get<job_pool::Grants>(job_pool::planner_for(tables).plan(spec)).front()));
  EXPECT_TRUE(scarcity.is_scarce(tables, occupancy, cable));
}

TEST_F(BadWays, ADoubtedLinkTakesNoGrantButStopsNoChain) {
  leader.apply({SetHealth{{{link_part(link_to(kEdgeA)), Condition::doubted}}}});
  leader.pass(3 * kSecond);
  leader.mend();
  EXPECT_EQ(state("a"), State::running);
  EXPECT_EQ(ledger.find("a")->degraded, link_to(kEdgeA));
  EXPECT_FALSE(ledger.tables().takes_grant(*ledger.find("a")->grants.front().grant));
}

// N1627
TEST_F(BadWays, AreClosedInAForecastToo) {
  const Way first = way_from_camera("a");
  judge_way(first, Condition::failed);
  leader.mend();
  start("a");
  const Forecast forecast = what_if(ledger.tables(), {link_part(trunk_of(way_from_camera("a")))}, false);
  EXPECT_EQ(std::ranges::count_if(forecast.lost, [](const auto& lost) { return lost.chain->id() == "a"; }), 1);
}

}  // namespace
}  // namespace hollowmere::repair
