#include "fixture.h"

namespace hollowmere::repair {
namespace {

PlantPtr with_two_rooms() {
  Layout layout = small_plant()->layout();
  layout.nodes[kEdgeA].zone = layout.nodes[kEdgeB].zone = "east";
  layout.nodes[kEdgeC].zone = "west";
  return std::make_shared<const Plant>(std::move(layout));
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

}  // namespace
}  // namespace hollowmere::repair
