#include "bench.h"
#include "model/ways.h"

namespace hollowmere::admission {
namespace {

using namespace hollowmere::testing;
using ::testing::HasSubstr;

NodeIndex add_switch(Layout& layout, const std::string& id) {
  layout.nodes.push_back({.id = id, .kind = NodeKind::network_switch, .passive = true, .buffer_bytes = 500'000});
  return layout.nodes.size() - 1;
}

Link& add_cable(Layout& layout, const std::string& id, NodeIndex a, NodeIndex b, std::int32_t mbps = 1'000) {
  return layout.links.emplace_back(Link{id, a, b, 1.0 * mbps, 1, 125 * mbps});
}

// The small plant as its file has it, with the edge nodes behind a second switch. Both switches are passive.
constexpr NodeIndex kFar = kEdgeC + 1;
constexpr LinkIndex kTrunk = link_to(kFar);
Layout two_switches() {
  Layout layout = small_layout();
  add_cable(layout, "trunk", kSwitch, add_switch(layout, "far"));
  layout.nodes[kSwitch].passive = true;
  layout.nodes[kSwitch].buffer_bytes = 500'000;
  for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) layout.links[link_to(edge)].b = kFar;
  return layout;
}

class PassivePlantChanges : public ::testing::Test {
 protected:
  [[nodiscard]] std::string objection_to(const Layout& wanted) const {
    const auto change = change_plant(bench.ledger.tables(), wanted);
    return change.index() == 0 ? "" : std::get<RefusalPtr>(change)->message;
  }

  Layout file = two_switches();
  Bench bench{file};
  Layout copy = bench.ledger.plant().layout();
};

TEST_F(PassivePlantChanges, NewHostsSwitchesAndLoopsOfTheirOwnLeaveTheFileAndTheClusterInAgreement) {
  ASSERT_EQ(bench.put(chain_spec("c")), nullptr);
  const NodeIndex spur = add_switch(file, "spur");
  add_cable(file, "one", kFar, spur);
  add_cable(file, "other", kFar, spur);
  add_cable(file, "second-card", kEdgeA, spur);
  std::ranges::reverse(file.links);
  const Plant cluster(bench.layout_after(file));
  EXPECT_EQ(cluster.trees().count(), 2);
  for (const Plant alone(file); const Link& link : alone.links())
    EXPECT_EQ(cluster.links()[cluster.find_link(link.id).value_or(0)].trees, link.trees) << link.id;
}

TEST_F(PassivePlantChanges, ACableThatWouldAlterTheTreesNeedsThemStated) {
  ASSERT_EQ(bench.put(chain_spec("c")), nullptr);
  for (Layout* layout : {&file, &copy}) add_cable(*layout, "faster", kSwitch, kFar, 10'000);
  EXPECT_THAT(objection_to(file), HasSubstr("would alter the trees"));
  const Layout next = bench.layout_after(copy);
  EXPECT_EQ(next.links[kTrunk].trees, TreeList{{0}});
  EXPECT_EQ(next.links.back().trees, TreeList{{1}});
}

TEST_F(PassivePlantChanges, StatedTreesMayChangeUnlessAGrantUsesThem) {
  copy.links[kTrunk].trees = TreeList{{1}};
  EXPECT_EQ(objection_to(copy), "");
  ASSERT_EQ(bench.put(chain_spec("c")), nullptr);
  EXPECT_THAT(objection_to(copy), HasSubstr("would be on another tree"));
  copy.links[kTrunk].trees.emplace();
  EXPECT_THAT(objection_to(copy), HasSubstr("is not one of the ways"));
}

TEST_F(PassivePlantChanges, ABufferMayNotShrinkBelowWhatIsBooked) {
  for (const char* id : {"a", "b", "c"}) ASSERT_EQ(bench.put(chain_spec(id)), nullptr);
  file.nodes[kFar].buffer_bytes = 5'000;
  EXPECT_THAT(objection_to(file), HasSubstr("its buffer_bytes is 5000"));
}

TEST_F(PassivePlantChanges, TheLedgerTakesNoGrantThatLeavesTheWays) {
  add_cable(file, "blocked", kSwitch, kFar).trees.emplace();
  const Bench other(file);
  const GrantPtr grant = other.grants_for(chain_spec("c")).front();
  EXPECT_TRUE(other.ledger.tables().takes_grant(*grant));
  EXPECT_FALSE(other.ledger.tables().takes_grant(
      *altered(grant, [](Grant& stray) { stray.hops[1].resource = link_resource(kTrunk + 1, false); })));
}

}  // namespace
}  // namespace hollowmere::admission
