// One of two rooms is drained, though a chain needs both for its protection.

#include <gtest/gtest.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

enum class Guard : std::uint8_t { zone, standby, edge };

// Each of the last two edge nodes is a room. The second parameter says whether the switches are passive, and the first
// edge node then hosts the chain's devices.
class TwoRooms : public ::testing::TestWithParam<std::tuple<Guard, bool>> {
 protected:
  TwoRooms() {
    for (const NodeIndex cell : {1, 2}) plant.start_model("m", edge_of(cell));
    Spec spec = plant.line("c", "m");
    spec.deadline_us = 150'000;
    const Guard guard = std::get<Guard>(GetParam());
    spec.standby = guard == Guard::standby;
    spec.protection = spec.standby ? Protection::none : guard == Guard::zone ? Protection::zone : Protection::edge;
    spec.stages[0].on = {edge_of(1), edge_of(2)};
    plant.admit(spec);
    plant.run(kSecond);
  }

  static void build(Layout& layout) {
    layout.nodes[edge_of(1)].zone = "east";
    layout.nodes[edge_of(2)].zone = "west";
    if (!std::get<bool>(GetParam())) return;
    for (Node& node : layout.nodes) {
      node.passive = node.kind == NodeKind::network_switch;
      node.buffer_bytes = node.passive ? 2'000'000 : 0;
    }
    layout.nodes[camera_of(0)].hosts = layout.nodes[plc_of(0)].hosts = {edge_of(0)};
  }

  // No cycle may be lost while that takes effect.
  void set_mode(NodeIndex node, Mode mode) {
    ASSERT_FALSE(plant.ask(controller::Write{{ledger::SetMode{{node_part(node)}, mode}}}).refusal);
    EXPECT_EQ(plant.hears("c", 5 * kSecond), Script::Words{"m"});
  }
  [[nodiscard]] bool is_on(NodeIndex node) const {
    return std::ranges::any_of(plant.status("c")->grants,
                               [&](const Holding& one) { return uses(*plant.plant, *one.grant, node_part(node)); });
  }
  [[nodiscard]] bool is_protected() const {
    return !plant.status("c")->protection_missing && !plant.status("c")->standby_missing;
  }

  Script plant{1, build};
};

INSTANTIATE_TEST_SUITE_P(Guards, TwoRooms,
                         ::testing::Combine(::testing::Values(Guard::zone, Guard::standby, Guard::edge),
                                            ::testing::Bool()));

// In the third round the chain runs in the other room, and has only its spare in the one that is drained.
TEST_P(TwoRooms, AreDrainedInTurnOnlyIfProtectionMayBeGivenUp) {
  for (const NodeIndex room : {edge_of(1), edge_of(2), edge_of(2)}) {
    set_mode(room, Mode::draining);
    EXPECT_TRUE(is_on(room));
    EXPECT_TRUE(is_protected());
    set_mode(room, Mode::draining_unprotected);
    EXPECT_FALSE(is_on(room));
    EXPECT_FALSE(is_protected());
    set_mode(room, Mode::open);
    EXPECT_TRUE(is_protected());
  }
  const auto& heard = plant.agents.programs.log_of("c").heard;
  for (std::size_t next = 1; next < heard.size(); ++next)
    ASSERT_EQ(heard[next].instance_us / heard[next].period_us, heard[next - 1].instance_us / heard[next].period_us + 1);
}

}  // namespace
}  // namespace hollowmere::simulation
