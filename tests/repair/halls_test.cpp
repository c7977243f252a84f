// A failure in one hall holds up no request in another, unless its chains could use the room there.

#include "fixture.h"

namespace hollowmere::repair {
namespace {

constexpr NodeIndex kFarSwitch = 6, kFarEdge = 7, kFarCamera = 8;

struct Trunk {
  double mbps = 1'000;
  std::int32_t delay_us = 0;
  bool is_of_use = false;  // to the chain that is displaced
};

PlantPtr two_halls(const Trunk& trunk) {
  Layout layout = small_layout();
  layout.nodes.push_back({"far-switch", NodeKind::network_switch});
  layout.nodes.push_back({"far-edge", NodeKind::edge, "", 1});
  layout.nodes.push_back({"far-cam"});
  for (const NodeIndex node : {kFarEdge, kFarCamera})
    layout.links.push_back({"to-" + layout.nodes[node].id, node, kFarSwitch, 1'000, 1, 125'000});
  layout.links.push_back(
      {"trunk", kSwitch, kFarSwitch, trunk.mbps, 1, static_cast<std::int32_t>(125 * trunk.mbps), trunk.delay_us});
  return std::make_shared<const Plant>(std::move(layout));
}

// The near hall is full, and the far one has room for one chain.
class Halls : public ::testing::WithParamInterface<Trunk>, public RepairTest {
 protected:
  Halls() : RepairTest(two_halls(GetParam())) {
    for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) run_on(edge, "near" + std::to_string(edge), 5);
  }

  Outcome ask_in_the_far_hall(std::int32_t wcet_us = 6'000) {
    Spec spec = chain_spec("far", wcet_us);
    spec.source = spec.sink = kFarCamera;
    const Put put{.spec = share(spec),
                  .grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec))};
    return leader.apply({Decide{.steps = {put}, .plant_version = 1}});
  }
};
INSTANTIATE_TEST_SUITE_P(Trunks, Halls,
                         ::testing::Values(Trunk{.is_of_use = true}, Trunk{.mbps = 0.1}, Trunk{.delay_us = 30'000}));

TEST_P(Halls, ARequestWaitsOnlyForAChainThatCanReachItsRoom) {
  judge(kEdgeA, Condition::down);
  EXPECT_EQ(ask_in_the_far_hall().waits, GetParam().is_of_use);
}

TEST_P(Halls, NoRequestWaitsForChainsThatHaveLostTheirCameras) {
  leader.apply(
      {SetHealth{{{link_part(link_to(kCamera)), Condition::suspect}, {node_part(kCamera), Condition::suspect}}}});
  EXPECT_EQ(ask_in_the_far_hall().statuses.size(), 1U);
}

TEST_P(Halls, UnlessOneWouldNeedTheRoomIfItsCameraCameBack) {
  const auto judge_camera = [&](Condition condition) {
    leader.apply({SetHealth{{{link_part(link_to(kCamera)), condition}, {node_part(kCamera), condition}}}});
  };
  leader.apply({SetHealth{{{link_part(link_to(kEdgeA)), Condition::down}, {node_part(kEdgeA), Condition::down}}}});
  judge_camera(Condition::down);
  ASSERT_EQ(ask_in_the_far_hall().waits, GetParam().is_of_use);
  if (!GetParam().is_of_use) return;
  judge_camera(Condition::failed);
  EXPECT_EQ(ask_in_the_far_hall().statuses.size(), 1U);
}

TEST_P(Halls, TheWaitForAChainThatHasNoPlaceEndsWithItsRevocation) {
  Spec filler = chain_spec("filler");
  filler.source = filler.sink = kFarCamera;
  const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(filler));
  leader.apply({Decide{.steps = {Put{.spec = share(filler), .grants = grants}}, .plant_version = 1}});
  judge_and_mend(kEdgeA, Condition::down);
  ASSERT_EQ(ask_in_the_far_hall(1'000).waits, GetParam().is_of_use);
  if (!GetParam().is_of_use) return;
  judge_and_mend(kEdgeA, Condition::failed);
  EXPECT_EQ(ask_in_the_far_hall(1'000).statuses.size(), 1U);
}

}  // namespace
}  // namespace hollowmere::repair
