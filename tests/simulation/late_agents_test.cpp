// Hosts and networks that are always later than the plant declares. No frame keeps its booking there, but most have
// time left until their deadline.

#include <gmock/gmock.h>

#include "model/hosted.h"
#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

// All switches are passive. The first cell's camera and PLC have the first two edge nodes as hosts.
class LateAgents : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  LateAgents() {
    for (const NodeIndex cell : {0, 1, 2}) plant.start_model("m", edge_of(cell));
    spec.deadline_us = 150'000;
    spec.stages[0].on = {edge_of(1), edge_of(2)};
  }

  void start() {
    plant.admit(spec);
    plant.run(500 * kMillisecond);
    from_us = plant.world.now();
  }
  void be_late(Micros hosts_us, Micros network_us) {
    for (Agents::Host& host : plant.agents.hosts()) {
      host.machine->most_late_us = hosts_us;
      for (const Agents::Host& to : plant.agents.hosts()) plant.agents.impair(host, to, {.delay_us = network_us});
    }
  }
  [[nodiscard]] NodeIndex stages_node() const {
    const Holding& holding = plant.status("c")->grants.front();
    for (const WalkedHop& hop : walk(*holding.spec, *holding.grant)) {
      if (hop.is_job()) return index_of_resource(hop.resource);
    }
    return 0;
  }
  // Since the start.
  [[nodiscard]] std::ptrdiff_t failures() const {
    return std::ranges::count_if(plant.agents.programs.log_of("c").heard, [&](const Programs::Frame& frame) {
      return frame.at > from_us && frame.cause != attachment::Cause::none;
    });
  }

  Script plant{GetParam(), [](Layout& layout) {
                 for (Node& node : layout.nodes) {
                   node.passive = node.kind == NodeKind::network_switch;
                   node.buffer_bytes = node.passive ? 2'000'000 : 0;
                 }
                 layout.nodes[camera_of(0)].hosts = {edge_of(0)};
                 layout.nodes[plc_of(0)].hosts = {edge_of(0)};
               }};
  Spec spec = plant.line("c", "m");
  Micros from_us = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LateAgents, ::testing::Values(1, 2, 3));

TEST_P(LateAgents, CostAChainOnDegradedWaysNoResult) {
  start();
  be_late(1'500, 3'000);
  plant.run(20 * kSecond);
  EXPECT_EQ(failures(), 0);
  EXPECT_EQ(plant.status("c")->state, State::running);
}

TEST_P(LateAgents, LetAChainLeaveANodeThatIsDrained) {
  start();
  const NodeIndex former = stages_node();
  be_late(2'500, 0);
  plant.ask(controller::Write{{ledger::SetMode{{node_part(former)}, Mode::draining}}});
  plant.run(5 * kSecond);
  EXPECT_EQ(failures(), 0);
  EXPECT_NE(stages_node(), former);
  EXPECT_EQ(plant.status("c")->grants.size(), 1U);
}

TEST_P(LateAgents, LetANewSpecPassItsTrial) {
  plant.start_model("new", edge_of(2));
  start();
  be_late(2'500, 0);
  spec.stages[0].program = "new";
  plant.put(spec);
  plant.run(3 * kSecond);
  EXPECT_EQ(failures(), 0);
  EXPECT_THAT(plant.hears("c", kSecond), ::testing::ElementsAre("new"));
}

TEST_P(LateAgents, CostAChainOnItsFallbackNoResult) {
  spec.protection = Protection::edge;
  start();
  be_late(2'500, 0);
  plant.breakdowns.inflict(Breakdowns::Kind::silence_node, stages_node());
  plant.run(200 * kMillisecond);
  EXPECT_THAT(plant.hears("c", 3 * kSecond), ::testing::ElementsAre("m"));
}

TEST_P(LateAgents, ThatLeaveNoResultKeepAChainFromSayingRunning) {
  spec.deadline_us = 40'000;
  start();
  be_late(90'000, 0);
  plant.run(2 * kSecond);
  ASSERT_THAT(plant.hears("c", kSecond), ::testing::Not(::testing::Contains("m")));
  EXPECT_TRUE(plant.status("c")->is_failing);
  be_late(0, 0);
  plant.run(kSecond);
  EXPECT_EQ(plant.status("c")->state, State::running);
}

}  // namespace
}  // namespace hollowmere::simulation
