// A protected chain whose camera and PLC run no agent.

#include <gmock/gmock.h>

#include "fixture.h"
#include "ledger/ways_around.h"

namespace hollowmere::repair {
namespace {

// kEdgeC hosts the devices.
PlantPtr with_gpus(const std::vector<NodeIndex>& servers) {
  Layout layout = small_layout();
  layout.nodes[kSwitch].passive = true;
  layout.nodes[kSwitch].buffer_bytes = 1 << 22;
  for (const NodeIndex device : {kCamera, kPlc}) layout.nodes[device].hosts = {kEdgeC};
  for (const NodeIndex server : servers) layout.nodes[server].labels = {"gpu"};
  return std::make_shared<const Plant>(std::move(layout));
}

// N1607
TEST(HostedProtection, ASecondServerIsAWayAroundTheFirst) {
  Ledger ledger(genesis(with_gpus({kEdgeA}), 1, true));
  Spec spec = chain_spec("c");
  spec.protection = Protection::edge;
  spec.stages[0].needs = {"gpu"};
  const auto grants = std::get<job_pool::Grants>(job_pool::planner_for(ledger.tables()).plan(spec));
  ledger.apply({Decide{.steps = {Put{.spec = share(spec), .grants = grants}}, .plant_version = 1}});
  const auto changes = changed_ways_around(ledger.tables(), *with_gpus({kEdgeA, kEdgeB}),
                                           [](const Chain& /*chain*/, const Holding& /*standby*/) { return true; });
  ASSERT_EQ(changes.size(), 1);
  EXPECT_THAT(changes.front().parts, ::testing::ElementsAre(node_part(kEdgeA)));
}

}  // namespace
}  // namespace hollowmere::repair
