// Repairs when news comes late, or from agents that are out of touch.

#include "fixture.h"

namespace hollowmere::repair {
namespace {

class LateNews : public RepairTest {
 protected:
  static Spec spec_on(std::vector<NodeIndex> on, std::int32_t startup_us = 0) {
    Spec spec = chain_spec("c");
    spec.stages[0].on = std::move(on);
    spec.stages[0].startup_us = startup_us;
    spec.stages[0].program = "model";
    return spec;
  }
  void put(const Spec& spec, std::optional<Instant> at = {}) {
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    const Put step{.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
    ASSERT_EQ(leader.apply({Decide{.steps = {step}, .plant_version = 1, .at = at}}).statuses.size(), 1U);
  }
  void set(NodeIndex node, Condition condition) {
    leader.apply({SetHealth{{{node_part(node), condition, ledger.tables().time_us}}}});
    leader.mend();
  }
  void wait(int seconds) {
    for (int second = 0; second < seconds; ++second) {
      leader.pass(kSecond);
      leader.mend();
    }
  }
  void expect_it_to_await(NodeIndex agent) {
    EXPECT_EQ(state("c"), State::admitted);
    EXPECT_EQ(unconfirmed_of(*ledger.find("c")), std::vector{agent});
  }
};

TEST_F(LateNews, AChainGetsRoomThatOpensLateInItsTwoSeconds) {
  run_on(kEdgeA, "c", 5);
  run_on(kEdgeB, "stays", 5);
  run_on(kEdgeC, "leaves", 5);
  judge(kEdgeA, Condition::failed);
  leader.pass(1'500 * kMillisecond);
  ASSERT_TRUE(leader.plan());
  retire("leaves");
  ASSERT_TRUE(ledger.find("leaves")->grants.empty());
  leader.commit();
  leader.mend();
  EXPECT_EQ(grants("c"), (Grants{{kEdgeC, Phase::installing}}));
}

TEST_F(LateNews, ADrainLeavesATimedChangeItsReadyGrantUntilTheNextIsReady) {
  put(spec_on({kEdgeA, kEdgeB}, 6 * kSecond), Instant{100 * kSecond, 6});
  start("c");
  const auto [drained, phase] = grants("c").at(0);
  ASSERT_EQ(phase, Phase::active);
  leader.apply({SetMode{{node_part(drained)}, Mode::draining}});
  leader.mend();
  const Grants held = grants("c");
  ASSERT_EQ(std::ranges::count(held, std::pair(drained == kEdgeA ? kEdgeB : kEdgeA, Phase::installing)), 1);
  EXPECT_EQ(std::ranges::count(held, std::pair(drained, Phase::active)), 1);
}

TEST_F(LateNews, ANewChainWhoseStartCannotBeReportedIsNotDisplacedForLong) {
  put(spec_on({kEdgeA}));
  set(kCamera, Condition::unreachable);
  wait(10);
  expect_it_to_await(kCamera);
  set(kCamera, Condition::healthy);
  start("c");
  EXPECT_EQ(state("c"), State::running);
}

TEST_F(LateNews, NorIsOneWhoseFallbackCannotReportItsStart) {
  Spec spec = spec_on({kEdgeA, kEdgeB}, 2 * kSecond);
  spec.protection = Protection::edge;
  put(spec);
  set(kCamera, Condition::unreachable);
  wait(11);
  const NodeIndex edge = grants("c").at(0).first;
  for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) set(edge, condition);
  wait(10);
  ASSERT_EQ(grants("c", true).size(), 1U);
  expect_it_to_await(kCamera);
}

TEST_F(LateNews, AnArmedChangeWhoseCameraLosesTheControllersIsMadeAndKeepsItsFallback) {
  Spec spec = spec_on({kEdgeA, kEdgeB}, 2 * kSecond);
  spec.protection = Protection::edge;
  put(spec, Instant{10 * kSecond, 6});
  start("c");
  ASSERT_TRUE(ledger.find("c")->next().is_armed);
  set(kCamera, Condition::unreachable);
  wait(11);
  const NodeIndex edge = grants("c").at(0).first;
  for (const Condition condition : {Condition::suspect, Condition::down, Condition::failed}) set(edge, condition);
  wait(10);
  EXPECT_EQ(grants("c", true).size(), 1U);
  EXPECT_EQ(state("c"), State::running);
}

// The new grant may well be running, so a revocation would be as untrue as `displaced`.
TEST_F(LateNews, AChainThatHasRunAndIsLeftWithAMoveThatCannotReportItsStartNamesTheAgent) {
  put(spec_on({kEdgeA, kEdgeB}));
  start("c");
  const NodeIndex old = grants("c").at(0).first;
  leader.apply({SetMode{{node_part(old)}, Mode::draining}});
  leader.mend();
  leader.apply({SetHealth{{{node_part(kCamera), Condition::unreachable}, {node_part(old), Condition::failed}}}});
  wait(2);
  expect_it_to_await(kCamera);
  set(kCamera, Condition::healthy);
  EXPECT_EQ(state("c"), State::admitted);
  start("c");
  EXPECT_EQ(state("c"), State::running);
}

// kEdgeA has two lanes and two cables, the second by way of another switch. Only kEdgeB is beside it.
class MuteNode : public RepairTest {
 protected:
  static constexpr LinkIndex kFirst = link_to(kEdgeA), kSecond = link_to(kEdgeC), kTrunk = 5;

  MuteNode() : RepairTest(plant()) {}
  static PlantPtr plant() {
    Layout layout = small_layout();
    layout.nodes[kEdgeA].lanes = 2;
    constexpr NodeIndex kStarved = 6;
    layout.nodes.push_back({"starved", NodeKind::network_switch});
    layout.links[kSecond] = {"second", kEdgeA, kStarved, 1'000, 1, 125'000};
    layout.links.push_back({"trunk", kStarved, kSwitch, 1'000, 1, 125'000});
    return std::make_shared<const Plant>(layout);
  }
  void run_without(LinkIndex link, const std::string& id, std::uint8_t priority) {
    leader.apply({SetMode{{link_part(link)}, Mode::cordoned}});
    run_on(kEdgeA, id, priority);
    leader.apply({SetMode{{link_part(link)}, Mode::open}});
  }
  void at(Micros ms, LinkIndex link, Condition condition, Micros since_ms) {
    leader.pass(ms * kMillisecond - ledger.tables().time_us);
    SetHealth set{{{link_part(link), condition, since_ms * kMillisecond}}};
    if (link == kSecond) set.verdicts.push_back({node_part(kEdgeA), condition, since_ms * kMillisecond});
    leader.apply({set});
    leader.mend();
  }
  // The node stops sending at 0. The verdicts come as in a simulated contest in which that switch stood still for 0.3
  // s.
  State of_the_higher(bool is_starved) {
    run_without(kFirst, "low", 0);
    run_without(kSecond, "high", 9);
    leader.apply({SetMode{{link_part(kFirst)}, Mode::cordoned}});  // so that the first repair leaves the node
    at(38, is_starved ? kTrunk : kSecond, Condition::suspect, 0);
    leader.apply({SetMode{{link_part(kFirst)}, Mode::open}});
    EXPECT_EQ(grants("low").at(0).first, kEdgeB);
    start("low");
    for (const LinkIndex link : {kSecond, kFirst}) at(50, link, Condition::suspect, 0);
    for (const LinkIndex link : {kFirst, is_starved ? kTrunk : kSecond, kSecond}) at(270, link, Condition::down, 0);
    if (is_starved) {
      for (const LinkIndex link : {kTrunk, kSecond}) at(295, link, Condition::healthy, 295);
      at(675, kSecond, Condition::down, 300);
    }
    at(900, kFirst, Condition::failed, 0);
    at(1'200, kSecond, Condition::failed, is_starved ? 300 : 0);
    leader.pass(700 * kMillisecond);
    leader.mend();
    return state("high");
  }
};

TEST_F(MuteNode, LeavesTheOnlyRoomToTheHigherPriority) {
  EXPECT_NE(of_the_higher(false), State::revoked);
  EXPECT_EQ(state("low"), State::revoked);
}

TEST_F(MuteNode, AlsoBesideAStarvedNeighbour) {
  EXPECT_NE(of_the_higher(true), State::revoked);
  EXPECT_EQ(state("low"), State::revoked);
}

}  // namespace
}  // namespace hollowmere::repair
