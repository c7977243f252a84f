// The reserve behind passive switches, where one failure silences the ways to several edge nodes.

#include <gmock/gmock.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

enum class Rival : std::uint8_t { none, on_another_node, on_the_same_node };

// The second cell's switch has two edge nodes. Two chains run there, and both have their spare in the third cell.
// Only the one of the lower priority is protected against the loss of that switch.
Script::Words heard_after_the_loss_of_a_switch(std::uint64_t seed, Rival rival) {
  NodeIndex second_edge = 0;
  Script plant(seed, [&](Layout& layout) {
    for (Node& node : layout.nodes) {
      node.passive = node.kind == NodeKind::network_switch;
      node.buffer_bytes = node.passive ? 2'000'000 : 0;
    }
    second_edge = static_cast<NodeIndex>(layout.nodes.size());
    layout.nodes.push_back(layout.nodes[edge_of(1)]);
    layout.nodes.back().id = "second-edge";
    Link link =
        *std::ranges::find_if(layout.links, [](const Link& one) { return one.a == edge_of(1) || one.b == edge_of(1); });
    std::tie(link.id, link.a, link.b) = std::tuple("to-second-edge", switch_of(1), second_edge);
    layout.links.push_back(link);
    if (rival != Rival::on_the_same_node) return;
    // The results leave by another link, so no link's reserve holds the ways around both the switch and the node.
    for (const NodeIndex edge : {edge_of(1), second_edge}) {
      std::tie(link.id, link.a, link.b) = std::tuple("out-of-" + layout.nodes[edge].id, edge, plc_of(0));
      layout.links.push_back(link);
      layout.nodes[edge].lanes = 3;
    }
  });
  const auto start_model = [&](const std::string& model, NodeIndex edge) {
    plant.agents.programs.set({attachment::Role::stage, plant.plant->nodes()[edge].id, model}, {3, Mood::well});
    plant.run(200 * kMillisecond);
  };
  const auto admit = [&](const std::string& id, NodeIndex edge, Protection protection, std::int32_t priority) {
    start_model(id, edge);
    Spec spec = plant.line(id, id);
    spec.deadline_us = 100'000;
    spec.stages[0].wcet_us = protection == Protection::full ? 4'000 : 18'000;
    spec.priority = priority;
    // That keeps the first chain off the spare, and its reserve the second.
    if (protection == Protection::full) plant.admit(spec);
    start_model(id, edge_of(2));
    if (protection == Protection::full && rival == Rival::on_the_same_node) start_model(id, second_edge);
    spec.protection = protection;
    plant.admit(spec);
    plant.run(2 * kSecond);
    return plant.status(id)->grants.front().grant->programs.front().node;
  };
  const NodeIndex first = admit("full", edge_of(1), Protection::full, 1);
  // The switch's two nodes are alike, so the planner may take either that has the model.
  EXPECT_TRUE(first == edge_of(1) || (rival == Rival::on_the_same_node && first == second_edge));
  if (rival != Rival::none) {
    const NodeIndex second = rival == Rival::on_another_node ? second_edge : first;
    EXPECT_EQ(admit("rival", second, Protection::edge, 9), second);
  }
  EXPECT_THAT(plant.status("full")->exposed, ::testing::Not(::testing::Contains(node_part(switch_of(1)))));
  const Micros gap_us = plant.status("full")->gap_us;
  EXPECT_NE(plant.breakdowns.inflict(Breakdowns::Kind::silence_node, switch_of(1), 0), nullptr);
  plant.run(gap_us + 100'000);
  return plant.hears("full", 3 * kSecond);
}

TEST(PassiveReserve, IsForTheChainThatIsProtectedAgainstTheSwitch) {
  ASSERT_EQ(heard_after_the_loss_of_a_switch(1, Rival::none), Script::Words{"full"});
  for (const std::uint64_t seed : {1, 2, 3})
    EXPECT_EQ(heard_after_the_loss_of_a_switch(seed, Rival::on_another_node), Script::Words{"full"}) << seed;
}

// N1312
TEST(PassiveReserve, AlsoIfOnlyOneNodeFallsSilent) {
  for (const std::uint64_t seed : {1, 2, 3})
    EXPECT_EQ(heard_after_the_loss_of_a_switch(seed, Rival::on_the_same_node), Script::Words{"full"}) << seed;
}

}  // namespace
}  // namespace hollowmere::simulation
