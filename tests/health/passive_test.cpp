#include <gtest/gtest.h>

#include "health/passive_rig.h"

namespace hollowmere::health {
namespace {

using namespace std::chrono_literals;
using protocol::LinkState;
using Parts = std::set<PartIndex>;

// Breaks those parts, checks the verdicts, and mends them again.
void check_failure(PassiveRig& rig, const std::vector<Way>& used, const std::vector<PartIndex>& parts, Duration apart) {
  const Plant& plant = *rig.plant;
  for (const PartIndex part : parts) {
    if (!rig.broken.empty()) rig.pass(apart);
    rig.broken.insert(part);
  }
  const auto meets = [](const Parts& some, const Parts& others) {
    return std::ranges::find_first_of(some, others) != some.end();
  };
  rig.pass(parts.size() == 1 ? 70ms : 550ms);
  for (const Way& way : used)
    ASSERT_EQ(is_silent(rig.worst_on(way)), meets(all_parts_of(plant, way), rig.broken)) << rig.story;
  rig.pass(parts.size() == 1 ? 850ms : 400ms);
  for (const Way& way : used) {
    const Parts own = all_parts_of(plant, way);
    ASSERT_TRUE(meets(own, rig.broken) ? rig.worst_on(way) == Condition::failed
                                       : !meets(own, rig.ever_closed) && !rig.ever_bad.contains(way))
        << rig.story;
  }
  const auto survives = [&](NodeIndex node) { return !rig.broken.contains(node_part(node)); };
  for (const Way& probe : probes_of(plant).all()) {
    if (!survives(plant.from(probe.first)) && !survives(plant.to(probe.last))) continue;
    for (const PartIndex part : all_parts_of(plant, probe))
      ASSERT_FALSE(rig.broken.contains(part) && rig.health[part].condition == Condition::healthy) << rig.story;
  }
  const PartIndex first = parts.front();
  if (parts.size() == 1 && !is_link_part(first) && runs_agent(plant, index_of_part(first))) {
    ASSERT_EQ(rig.ever_closed, rig.broken) << rig.story;
  } else if (parts.size() == 1 && probes_of(plant).pass(first)) {
    ASSERT_GE(rig.health[first].condition, Condition::doubted) << rig.story;
  }
  // Two failures at once may look just like one of a third part.
  if (parts.size() == 1 || apart > timers::kHeartbeatEvery) {
    // Nothing else is called dead but the links of a dead switch, and a host that has no other cable.
    for (const PartIndex part : rig.ever_silent) {
      const std::uint32_t index = index_of_part(part);
      const auto is_cut = [&](const Plant::Port& port) { return rig.ever_silent.contains(link_part(port.link)); };
      ASSERT_TRUE(rig.broken.contains(part) ||
                  (is_link_part(part) ? !survives(plant.links()[index].a) || !survives(plant.links()[index].b)
                                      : runs_agent(plant, index) && std::ranges::all_of(plant.ports(index), is_cut)))
          << plant.part_id(part) << rig.story;
    }
  }
  const Parts silent = rig.ever_silent;
  rig.broken.clear();
  rig.pass(200ms);
  ASSERT_TRUE(rig.all_is_healthy()) << rig.story;
  ASSERT_EQ(rig.ever_silent, silent) << rig.story;
  rig.ever_closed.clear();
  rig.ever_silent.clear();
  rig.ever_bad.clear();
  rig.story.clear();
}

// Then the controllers may be the island, and a node that has no witness is only unheard.
bool are_most_agents(const Plant& plant, PartIndex one, PartIndex other) {
  int balance = 0;
  for (NodeIndex node = 0; node < plant.nodes().size(); ++node) {
    if (runs_agent(plant, node)) balance += node_part(node) == one || node_part(node) == other ? 1 : -1;
  }
  return balance > 0;
}

void check_all_failures(std::uint32_t seed, std::optional<Duration> second_after) {
  const PlantPtr plant = random_passive_plant(seed);
  std::vector<Way> used;
  std::ranges::sample(all_ways_between_agents(*plant), std::back_inserter(used), seed % 12, std::mt19937(seed));
  PassiveRig rig(plant, used, seed);
  ASSERT_TRUE(rig.all_is_healthy()) << rig.story;
  for (PartIndex first = 0; first < plant->part_bound(); ++first) {
    for (PartIndex second = 0; second < (second_after ? std::uint32_t{first} : 1U) && !testing::Test::HasFailure();
         ++second) {
      if (!plant->has_part(first) || !plant->has_part(second)) continue;
      if (second_after && are_most_agents(*plant, first, second)) continue;
      SCOPED_TRACE(fmt::format("seed {}: {} and {}", seed, plant->part_id(first),
                               second_after ? plant->part_id(second) : "no more"));
      check_failure(rig, used, second_after ? std::vector{first, second} : std::vector{first},
                    second_after.value_or(0ms));
    }
  }
}

// HOLLOWMERE_PLANTS multiplies their number.
std::uint32_t plants(std::uint32_t usually) {
  const char* factor = std::getenv("HOLLOWMERE_PLANTS");
  return factor == nullptr ? usually : usually * std::stoi(factor);
}

TEST(RandomPassivePlants, EverySingleFailure) {
  for (std::uint32_t seed = 0; seed < plants(60); ++seed) check_all_failures(seed, std::nullopt);
}

TEST(RandomPassivePlants, EveryTwoFailuresAtOnce) {
  for (std::uint32_t seed = 0; seed < plants(8); ++seed) check_all_failures(1'000 + seed, 0ms);
}

TEST(RandomPassivePlants, EveryTwoFailuresInARow) {
  constexpr std::array<Duration, 4> kApart{30ms, 200ms, 700ms, 2'500ms};
  for (std::uint32_t seed = 0; seed < plants(8); ++seed) check_all_failures(2'000 + seed, kApart.at(seed % 4));
}

// Four switches in a ring, each with two servers. A hosted camera hangs on the first.
class PassiveRing : public testing::Test {
 protected:
  static constexpr NodeIndex server(int on, int which = 0) { return 4 + 2 * on + which; }
  static constexpr LinkIndex cable(NodeIndex node) { return std::uint32_t{node}; }
  static constexpr NodeIndex kCamera = 12;

  PassiveRing() {
    for (int index = 0; index < 4; ++index) cabling.add_switch();
    for (int index = 0; index < 4; ++index) cabling.join(index, (index + 1) % 4);
    for (int index = 0; index < 8; ++index) cabling.add_host(index / 2);
    cabling.add_hosted(0, {server(1), server(2)});
  }

  PassiveRig& start() {
    const auto plant = std::make_shared<const Plant>(cabling.layout);
    ways = ways_between(*plant, server(0), server(1));
    return started.emplace(plant, ways);
  }

  Cabling cabling;
  std::vector<Way> ways;  // of two chains: over link 0, and the long way round
  std::optional<PassiveRig> started;
};

TEST_F(PassiveRing, ACutTrunkIsSuspectThenDownThenFailedAndNothingElseIs) {
  PassiveRig& rig = start();
  rig.broken = {link_part(0)};
  for (const auto& [time, condition] : {std::pair(40ms, Condition::healthy),
                                        {20ms, Condition::suspect},
                                        {210ms, Condition::down},
                                        {630ms, Condition::failed}}) {
    rig.pass(time);
    EXPECT_EQ(rig.link(0), condition);
  }
  EXPECT_EQ(rig.worse_than(Condition::healthy), rig.broken);
  EXPECT_TRUE(rig.ever_bad.empty());
}

TEST_F(PassiveRing, SoIsOneThatFailsInOneDirection) {
  PassiveRig& rig = start();
  for (const Way& way : all_ways_between_agents(*rig.plant)) {
    for (const Way& directed : {way, reversed(way)}) {
      if (std::ranges::count(links_of(*rig.plant, directed), link_resource(0, false)) > 0) rig.blocked.insert(directed);
    }
  }
  rig.pass(920ms);
  EXPECT_EQ(rig.link(0), Condition::failed);
  EXPECT_EQ(rig.ever_silent, Parts{link_part(0)});
}

TEST_F(PassiveRing, ADeadSwitchTakesItsLinksHostsAndHostedDevicesWithOrWithoutTheirManagementNetwork) {
  for (const std::set<NodeIndex>& out_of_touch : {std::set<NodeIndex>(), {server(0), server(0, 1)}}) {
    PassiveRig& rig = start();
    rig.broken = {node_part(0)};
    rig.out_of_touch = out_of_touch;
    rig.pass(950ms);
    Parts dead{node_part(0), link_part(0), link_part(3)};
    for (const NodeIndex node : {server(0), server(0, 1), kCamera})
      dead.insert({node_part(node), link_part(cable(node))});
    EXPECT_EQ(rig.worse_than(Condition::down), dead) << rig.story;
    EXPECT_EQ(rig.ever_closed, dead);
    rig.broken.clear();
    rig.out_of_touch.clear();
    rig.pass(200ms);
    EXPECT_TRUE(rig.all_is_healthy()) << rig.story;
  }
}

TEST_F(PassiveRing, AHostedDeviceLivesAsLongAsOneOfItsHosts) {
  PassiveRig& rig = start();
  rig.broken = {node_part(server(1))};
  rig.pass(1s);
  EXPECT_EQ(rig.node(kCamera), Condition::healthy);
  rig.broken.insert(node_part(server(2)));
  rig.pass(1s);
  EXPECT_EQ(rig.node(kCamera), Condition::failed);
}

TEST_F(PassiveRing, ADeviceThatStopsAnsweringFailsAloneButOneThatNeverAnsweredDoesNot) {
  for (const bool has_answered : {false, true}) {
    PassiveRig& rig = start();
    rig.devices_answer_pings = has_answered;
    rig.pass(200ms);
    rig.broken = {link_part(cable(kCamera))};
    rig.pass(1'100ms);
    EXPECT_EQ(rig.ever_closed, has_answered ? Parts{node_part(kCamera)} : Parts{});
    EXPECT_EQ(rig.node(kCamera), has_answered ? Condition::failed : Condition::healthy);
    rig.broken.clear();
    rig.pass(200ms);
    EXPECT_TRUE(rig.all_is_healthy()) << rig.story;
  }
}

// N1616
TEST_F(PassiveRing, ADeadDeviceStaysFailedWhenAHostReturnsThatHasYetToMissIt) {
  PassiveRig& rig = start();
  rig.broken = {node_part(server(2))};
  rig.devices_answer_pings = true;
  rig.pass(2s);
  rig.broken.insert(node_part(kCamera));
  rig.pass(2s);
  ASSERT_EQ(rig.node(kCamera), Condition::failed);
  rig.broken = {node_part(kCamera)};
  rig.pass(2s);
  EXPECT_EQ(rig.node(kCamera), Condition::failed) << rig.story;
  rig.broken.clear();
  rig.pass(200ms);
  EXPECT_TRUE(rig.all_is_healthy()) << rig.story;
}

// N2780
TEST_F(PassiveRing, ADeadDeviceStaysFailedWhileANewLeaderAwaitsTheHostThatMissesIt) {
  PassiveRig& rig = start();
  const NodeIndex witness = cabling.layout.nodes[kCamera].hosts.front();
  rig.broken = {node_part(server(2))};
  rig.devices_answer_pings = true;
  rig.pass(2s);
  rig.broken.insert(node_part(kCamera));
  rig.pass(2s);
  ASSERT_EQ(rig.node(kCamera), Condition::failed);
  rig.broken = {node_part(kCamera)};
  rig.out_of_touch = {witness};
  rig.restart_leader();
  for (int step = 0; step < 20; ++step) {
    rig.pass(10ms);
    ASSERT_EQ(rig.node(kCamera), Condition::failed) << rig.story;
  }
  rig.out_of_touch.clear();
  rig.pass(2s);
  EXPECT_EQ(rig.node(kCamera), Condition::failed) << rig.story;
}

// N1617
TEST_F(PassiveRing, ADeadDeviceHasFailedThoughAnotherFailureCutsItsStretchToOneHost) {
  const NodeIndex far_switch = cabling.add_switch();
  const PartIndex trunk = link_part(cabling.join(0, far_switch));
  const std::array far{cabling.add_host(far_switch), cabling.add_host(far_switch)};
  cabling.layout.nodes[kCamera].hosts = {server(0), far[0]};
  for (const auto& order : {std::array{node_part(kCamera), trunk}, std::array{trunk, node_part(kCamera)}}) {
    PassiveRig& rig = start();
    rig.devices_answer_pings = true;
    rig.pass(200ms);
    for (const PartIndex part : order) {
      rig.broken.insert(part);
      rig.pass(2s);
    }
    EXPECT_EQ(rig.node(kCamera), Condition::failed) << rig.story;
    rig.broken = {trunk};
    rig.pass(200ms);
    EXPECT_EQ(rig.node(kCamera), Condition::healthy) << rig.story;
  }
}

TEST_F(PassiveRing, PingsThatWereAnsweredBeforeACutDoNotDelayItsVerdict) {
  PassiveRig& rig = start();
  rig.devices_answer_pings = true;
  rig.pass(200ms);
  rig.broken = {link_part(0)};
  rig.pass(60ms);
  EXPECT_EQ(rig.link(0), Condition::suspect);
  rig.pass(2s);
  EXPECT_EQ(rig.ever_closed, rig.broken) << rig.story;
}

TEST_F(PassiveRing, AHostThatIsBehindMayStallUntilItIsDown) {
  PassiveRig& rig = start();
  rig.behind = {server(0)};
  rig.pass(100ms);
  rig.broken = {node_part(server(0))};
  rig.pass(250ms);
  EXPECT_TRUE(rig.all_is_healthy());
  rig.pass(660ms);
  EXPECT_EQ(rig.worse_than(Condition::down), rig.broken);
}

TEST_F(PassiveRing, LosingOnlyTheControllersFailsNothing) {
  PassiveRig& rig = start();
  rig.out_of_touch = {server(0), server(0, 1), server(3)};
  rig.pass(3s);
  EXPECT_EQ(rig.node(server(0)), Condition::unreachable);
  EXPECT_TRUE(rig.ever_closed.empty());
}

TEST_F(PassiveRing, ALeafSwitchIsUnwatchedWithItsOnlyHostAndDoubtedWithAllOfSeveral) {
  const NodeIndex lonely = cabling.add_switch();
  const NodeIndex rack = cabling.add_switch();
  cabling.join(2, lonely);
  const LinkIndex uplink = cabling.join(3, rack);
  const std::array hosts{cabling.add_host(lonely), cabling.add_host(rack), cabling.add_host(rack),
                         cabling.add_host(rack)};
  PassiveRig& rig = start();
  for (const NodeIndex host : hosts) rig.broken.insert(node_part(host));
  rig.pass(950ms);
  EXPECT_EQ(rig.worse_than(Condition::down), rig.broken);
  EXPECT_EQ(rig.node(lonely), Condition::unwatched);
  EXPECT_EQ(rig.node(rack), Condition::doubted);
  EXPECT_EQ(rig.link(uplink), Condition::doubted);
  rig.broken.erase(node_part(hosts[2]));
  rig.pass(200ms);
  EXPECT_EQ(rig.worse_than(Condition::unwatched), rig.broken) << rig.story;
}

TEST_F(PassiveRing, AWayThatASwitchHasLostFailsAloneAndComesBack) {
  PassiveRig& rig = start();
  rig.blocked = {ways[1]};
  rig.pass(950ms);
  EXPECT_EQ(rig.worst_on(ways[1]), Condition::failed);
  EXPECT_EQ(rig.worst_on(ways[0]), Condition::healthy);
  EXPECT_TRUE(rig.ever_closed.empty());
  rig.blocked.clear();
  rig.pass(100ms);
  EXPECT_TRUE(rig.all_is_healthy());
}

TEST_F(PassiveRing, ALinkIsAsGoodAsTheBestWayOverIt) {
  PassiveRig& rig = start();
  for (const auto& [state, condition] :
       {std::pair(LinkState::degraded, Condition::degraded), {LinkState::held, Condition::held}}) {
    rig.poor = {{link_part(2), state}};
    rig.pass(100ms);
    EXPECT_EQ(rig.link(2), condition);
    EXPECT_EQ(rig.worse_than(Condition::healthy), Parts{link_part(2)});
    EXPECT_TRUE(rig.bad_ways.empty());
  }
  rig.poor.clear();
  rig.lossy = {ways[0]};
  rig.pass(100ms);
  EXPECT_TRUE(rig.worse_than(Condition::healthy).empty());
  EXPECT_EQ(rig.worst_on(ways[0]), Condition::degraded);
  rig.lossy.clear();
  rig.pass(100ms);
  EXPECT_TRUE(rig.all_is_healthy());
}

TEST_F(PassiveRing, ALeaderThatHasJustStartedKeepsTheVerdictsAndAddsNone) {
  PassiveRig& rig = start();
  rig.broken = {link_part(0), node_part(server(3))};
  rig.pass(3s);
  rig.restart_leader();
  for (int look = 0; look < 200; ++look) {
    rig.pass(10ms);
    ASSERT_EQ(rig.worse_than(Condition::unwatched), rig.broken) << rig.story;
    ASSERT_EQ(rig.worse_than(Condition::down), rig.broken) << rig.story;
  }
}

TEST_F(PassiveRing, K25ServersThatDieAsTheControllersRestartGetNoLeaseIfAllWitnessesMissThem) {
  PassiveRig& rig = start();
  rig.out_of_touch = {server(2)};
  rig.restart_leader();
  rig.pass(800ms);
  EXPECT_EQ(rig.node(server(2)), Condition::healthy) << "it may be in line";
  rig.out_of_touch.clear();
  rig.pass(1s);
  rig.broken = {node_part(server(0)), node_part(server(3))};
  rig.restart_leader();
  rig.pass(450ms);
  EXPECT_EQ(rig.ever_silent, rig.broken) << rig.story;
}

// Two servers can only tell which half of their ring is cut.
TEST(TwoServersOnARing, CloseEveryPartThatMayBeAtFaultButFailOnlyTheWaysThatSurelyAre) {
  Cabling cabling;
  for (int index = 0; index < 4; ++index) cabling.add_switch();
  for (int index = 0; index < 4; ++index) cabling.join(index, (index + 1) % 4);
  const NodeIndex one = cabling.add_host(0);
  const NodeIndex other = cabling.add_host(2);
  const std::array cameras{cabling.add_hosted(1, {one}), cabling.add_hosted(2, {one})};
  for (const LinkIndex link : {6, 7}) cabling.layout.links[link].trees = TreeList{{0, 1, 2, 3}};
  const auto plant = std::make_shared<const Plant>(cabling.layout);
  const auto way_over = [&](NodeIndex from, LinkIndex link) {
    const std::vector<Way> ways = ways_between(*plant, from, one);
    return *std::ranges::find_if(ways,
                                 [&](const Way& way) { return all_parts_of(*plant, way).contains(link_part(link)); });
  };
  const std::vector used{way_over(other, 1), way_over(other, 2), way_over(cameras[0], 0), way_over(cameras[1], 1)};
  PassiveRig rig(plant, used);
  rig.broken = {link_part(1)};
  rig.pass(950ms);
  EXPECT_EQ(rig.worse_than(Condition::healthy), (Parts{link_part(0), node_part(1), link_part(1)}));
  EXPECT_EQ(rig.worst_on(used[0]), Condition::failed);
  EXPECT_EQ(rig.worst_on(used[1]), Condition::healthy);
  EXPECT_EQ(rig.worst_on(used[2]), Condition::doubted);
  EXPECT_EQ(rig.worst_on(used[3]), Condition::failed);

  // The doubt outlives its witness, whose death closes nothing more.
  rig.broken.insert(node_part(other));
  rig.pass(40s);
  EXPECT_EQ(rig.worse_than(Condition::unwatched), (Parts{link_part(0), node_part(1), link_part(1), node_part(other)}));
  EXPECT_EQ(rig.worst_on(used[3]), Condition::failed);
  rig.broken.clear();
  rig.pass(200ms);
  EXPECT_TRUE(rig.all_is_healthy()) << rig.story;
}

TEST(PassiveCampus, ALostBuildingFailsItsHostsAndClosesNothingOutsideIt) {
  PassiveRig rig(passive_campus(3));
  const Plant& plant = *rig.plant;
  std::vector<NodeIndex> inside{0, 1};
  rig.broken = {node_part(0), node_part(1)};
  for (std::size_t next = 0; next < inside.size(); ++next) {
    for (const Plant::Port& port : plant.ports(inside[next])) {
      rig.broken.insert(link_part(port.link));
      if (port.to >= 6 && rig.broken.insert(node_part(port.to)).second) inside.push_back(port.to);
    }
  }
  rig.pass(950ms);
  for (const NodeIndex node : inside) {
    ASSERT_NE(rig.node(node), Condition::healthy) << node;
    ASSERT_TRUE(plant.is_passive(node) || rig.node(node) == Condition::failed) << node;
  }
  EXPECT_GE(std::min(rig.node(0), rig.node(1)), Condition::doubted);
  EXPECT_TRUE(std::ranges::includes(rig.broken, rig.ever_closed));
  rig.broken.clear();
  rig.pass(200ms);
  EXPECT_TRUE(rig.all_is_healthy());
}

TEST(UnheardAgents, N2261AreJudgedWithoutReadingAllTheirWays) {
  Cabling cabling;
  const NodeIndex hub = cabling.add_switch();
  for (int host = 0; host < 40; ++host) cabling.add_host(hub);
  const PlantPtr plant = std::make_shared<const Plant>(std::move(cabling.layout));
  const std::vector<Way> ways = all_ways_between_agents(*plant);
  PassiveRig rig(plant, ways);
  for (NodeIndex host = 1; host <= 30; ++host) rig.out_of_touch.insert(host);
  rig.pass(1100ms);
  EXPECT_EQ(rig.worse_than(Condition::healthy).size(), 30);
  EXPECT_TRUE(rig.ever_closed.empty());
  EXPECT_LT(rig.readings, ways.size() / 2);
}

}  // namespace
}  // namespace hollowmere::health
