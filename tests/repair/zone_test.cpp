#include "fixture.h"
#include "ledger/failures/vicinity.h"

namespace hollowmere::repair {
namespace {

PlantPtr with_two_rooms() {
  Layout layout = small_plant()->layout();
  layout.nodes[kEdgeA].zone = layout.nodes[kEdgeB].zone = "east";
  layout.nodes[kEdgeC].zone = "west";
  return std::make_shared<const Plant>(std::move(layout));
}

// Three halls in a row, each with a server. The middle one has two switches, and two trunks between those.
PlantPtr halls_in_a_row() {
  Layout layout = small_layout();
  const NodeIndex near = layout.nodes.size();
  const NodeIndex far = near + 1;
  const NodeIndex last = near + 2;
  for (const char* id : {"sw-near", "sw-far", "sw-last"}) layout.nodes.push_back({id, NodeKind::network_switch});
  for (const NodeIndex node : {kSwitch, near, far, last}) {
    layout.nodes[node].passive = true;
    layout.nodes[node].buffer_bytes = 1 << 22;
  }
  for (const NodeIndex node : {kSwitch, kCamera, kEdgeA}) layout.nodes[node].zone = "first";
  for (const NodeIndex node : {near, far, kEdgeB}) layout.nodes[node].zone = "middle";
  for (const NodeIndex node : {last, kPlc, kEdgeC}) layout.nodes[node].zone = "last";
  layout.links[link_to(kEdgeB)].b = near;
  layout.links[link_to(kEdgeC)].b = layout.links[link_to(kPlc)].b = last;
  layout.nodes[kEdgeA].lanes = 16;
  layout.nodes[kCamera].hosts = {kEdgeA};
  layout.nodes[kPlc].hosts = {kEdgeC};
  for (const auto& [id, a, b] :
       {std::tuple("in", kSwitch, near), {"out", far, last}, {"trunk-1", near, far}, {"trunk-2", near, far}})
    layout.links.push_back({id, a, b, 1'000, 1, 125'000});
  return std::make_shared<const Plant>(std::move(layout));
}

TEST(Vicinities, N3040TakeInAHallThatLiesBetweenTwoOthers) {
  const Ledger ledger(genesis(halls_in_a_row(), 1, true));
  const Vicinity vicinity(ledger.tables(), ledger.occupancy(), {{"c", share(chain_spec("c"))}});
  EXPECT_TRUE(vicinity.contains(link_resource(ledger.plant().links().size() - 1, false)));
}

class TwoRooms : public RepairTest {
 protected:
  TwoRooms() : RepairTest(with_two_rooms()) {}

  // Its fallback is on the node in the west.
  void admit(const std::string& id, NodeIndex edge, Protection level, std::uint8_t priority) {
    Spec spec = chain_spec(id);
    std::tie(spec.protection, spec.priority) = std::pair(level, priority);
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    for (const NodeIndex other : {kEdgeA, kEdgeB, kEdgeC}) planner.set_open(node_part(other), other == edge);
    job_pool::Grants grants = std::get<job_pool::Grants>(planner.plan(spec, {.alone = true}));
    planner.book(grants.front());
    planner.set_open(node_part(kEdgeC), true);
    std::ranges::copy(std::get<job_pool::Grants>(planner.plan(spec, {.protects = grants})), std::back_inserter(grants));
    leader.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
    start(id);
  }

  void judge_nodes(const std::vector<NodeIndex>& edges, Condition condition) {
    SetHealth health;
    for (const NodeIndex edge : edges) {
      health.verdicts.push_back({node_part(edge), condition});
      health.verdicts.push_back({link_part(link_to(edge)), condition});
    }
    leader.apply({health});
    leader.mend();
  }
};

// The two share one place in the reserve, since either node alone may fail. Only one of them was promised the room.
TEST_F(TwoRooms, AHigherPriorityThatAskedOnlyForItsNodeDoesNotTakeTheReserveOfALostRoom) {
  admit("room", kEdgeA, Protection::zone, 1);
  admit("node", kEdgeB, Protection::edge, 9);
  judge_nodes({kEdgeA, kEdgeB}, Condition::failed);
  leader.pass(2 * kSecond);
  leader.mend();
  EXPECT_EQ(state("room"), State::running);
  EXPECT_EQ(grants("room").front().first, kEdgeC);
  EXPECT_EQ(state("node"), State::revoked);
}

TEST_F(TwoRooms, WhileTheOtherRoomIsDarkAChainIsStillProtectedAgainstItsNode) {
  admit("room", kEdgeA, Protection::zone, 5);
  judge_nodes({kEdgeC}, Condition::failed);
  start("room");
  EXPECT_EQ(grants("room", true), (Grants{{kEdgeB, Phase::active}}));
  EXPECT_TRUE(ledger.find("room")->protection_missing);
  EXPECT_EQ(std::ranges::count(ledger.find("room")->exposed, zone_part("east")), 1);

  judge_nodes({kEdgeC}, Condition::healthy);
  start("room");
  leader.pass(kSecond);
  EXPECT_EQ(grants("room", true), (Grants{{kEdgeC, Phase::active}}));
  EXPECT_FALSE(ledger.find("room")->protection_missing);
}

class StandbyInTwoRooms : public TwoRooms {
 protected:
  StandbyInTwoRooms() {
    leader.grooms = true;
    Spec spec = chain_spec("c");
    spec.standby = true;
    planner::Planner planner = job_pool::planner_for(ledger.tables());
    planner.set_open(node_part(kEdgeB), false);
    const Put put{.spec = share(spec), .grants = std::get<job_pool::Grants>(planner.plan(spec))};
    leader.apply({Decide{.steps = {put}, .plant_version = 1}});
    start("c");
  }

  void live_for(Micros time) {
    for (; time > 0; time -= 50 * kMillisecond) {
      while (leader.plan()) leader.commit();
      start("c");
      leader.pass(50 * kMillisecond);
    }
  }
  bool is_exposed_to(PartIndex part) { return std::ranges::count(ledger.find("c")->exposed, part) > 0; }
};

// N1626
TEST_F(StandbyInTwoRooms, IsExposedToWhatBothGrantsPass) {
  EXPECT_TRUE(is_exposed_to(node_part(kSwitch)));
  EXPECT_FALSE(is_exposed_to(node_part(kEdgeA)));
  judge_nodes({kEdgeC}, Condition::failed);
  EXPECT_TRUE(is_exposed_to(node_part(kEdgeA)));
  live_for(kSecond);
  EXPECT_FALSE(is_exposed_to(node_part(kEdgeA)));
  EXPECT_TRUE(is_exposed_to(ledger.plant().zone_part_of(kEdgeA)));
  EXPECT_FALSE(ledger.find("c")->protection_missing);
}

// N1625
TEST_F(StandbyInTwoRooms, GoesBackToTheOtherRoomWhenThatReturns) {
  const auto is_in_the_west = [&] { return std::ranges::count(grants("c"), std::pair(kEdgeC, Phase::active)) > 0; };
  judge_nodes({kEdgeC}, Condition::failed);
  live_for(15 * kSecond);
  ASSERT_FALSE(is_in_the_west());
  judge_nodes({kEdgeC}, Condition::healthy);
  live_for(5 * kSecond);
  EXPECT_TRUE(is_in_the_west());
  EXPECT_EQ(grants("c").size(), 2);
}

}  // namespace
}  // namespace hollowmere::repair
