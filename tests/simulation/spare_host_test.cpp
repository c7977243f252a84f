// A spare machine is started for the node of a line's only host.

#include <gmock/gmock.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

class SpareHost : public ::testing::Test {
 protected:
  using Kind = Breakdowns::Kind;

  SpareHost() {
    plant.start_model("m", edge_of(2));
    spec.deadline_us = 150'000;
    spec.readmit = true;
    plant.admit(spec);
    plant.run(500 * kMillisecond);
  }

  // As a service manager would, which starts it again whenever it has been rejected.
  void keep_starting(Agents::Host& spare, Micros span) {
    for (Micros past = 0; past < span; past += 100 * kMillisecond) {
      plant.agents.start(spare);
      plant.run(100 * kMillisecond);
    }
  }
  void expect_a_line_that_runs_and_no_cycle_twice() {
    EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
    const Programs::Log& log = plant.agents.programs.log_of("c");
    const auto cycle = [&](const Programs::Frame& frame) { return frame.instance_us / spec.period_us; };
    for (const auto* frames : {&log.sent, &log.heard})
      EXPECT_TRUE(std::ranges::adjacent_find(*frames, std::greater_equal(), cycle) == frames->end());
  }

  Script plant{1, [](Layout& layout) {
                 for (Node& node : layout.nodes) {
                   node.passive = node.kind == NodeKind::network_switch;
                   node.buffer_bytes = node.passive ? 2'000'000 : 0;
                 }
                 layout.nodes[camera_of(0)].hosts = layout.nodes[plc_of(0)].hosts = {edge_of(0)};
               }};
  Spec spec = plant.line("c", "m");
  Agents::Host& first = plant.agents.host_of(edge_of(0));
};

TEST_F(SpareHost, N2300IsRefusedWhileTheNeighboursHearTheFirst) {
  for (const Micros wait_us : {Micros{0}, 500 * kMillisecond, 3 * kSecond}) {
    plant.breakdowns.inflict(Kind::cut_management, edge_of(0));
    plant.run(wait_us);
    const Agents::Host& spare = plant.agents.start_spare(edge_of(0));
    EXPECT_EQ(plant.hears("c", 2 * kSecond), Script::Words{"m"});
    EXPECT_FALSE(spare.process.up());
    expect_a_line_that_runs_and_no_cycle_twice();
    plant.breakdowns.heal();
    plant.run(2 * kSecond);
  }
}

TEST_F(SpareHost, N2300TakesOverOnlyWhenAFirstThatHearsNobodyIsSilent) {
  plant.breakdowns.inflict(Kind::cut_management, edge_of(0));
  Agents::Host& spare = plant.agents.start_spare(edge_of(0));
  keep_starting(spare, 2 * kSecond);
  first.deaf = true;
  keep_starting(spare, 8 * kSecond);
  expect_a_line_that_runs_and_no_cycle_twice();
}

TEST_F(SpareHost, N2380IsRefusedByControllersThatHaveYetToHearTheNeighbours) {
  plant.breakdowns.inflict(Kind::cut_management, edge_of(0));
  Agents::Host& spare = plant.agents.start_spare(edge_of(0));
  const std::string address = plant.record.tables().addresses[edge_of(0)];
  for (Micros away_us = 200 * kMillisecond; away_us < 400 * kMillisecond; away_us += 25 * kMillisecond) {
    for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
    keep_starting(spare, 100 * kMillisecond);
    plant.run(away_us);
    plant.controllers.group.start_all();
    keep_starting(spare, 3 * kSecond);
    ASSERT_EQ(plant.record.tables().addresses[edge_of(0)], address) << away_us;
  }
  expect_a_line_that_runs_and_no_cycle_twice();
}

TEST_F(SpareHost, N2382IsRefusedByAControllerThatHearsTheFirstOnlyThroughAnother) {
  const std::string address = plant.record.tables().addresses[edge_of(0)];
  Agents::Host& spare = plant.agents.start_spare(edge_of(0));
  for (Micros nap_us = 400 * kMillisecond; nap_us < 700 * kMillisecond; nap_us += 20 * kMillisecond) {
    plant.run(2 * kSecond);
    plant.breakdowns.inflict(Kind::pause, edge_of(0));
    for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
    plant.agents.start(spare);
    plant.controllers.group.start_all();
    plant.run(nap_us);
    plant.breakdowns.heal();
    plant.run(2 * kSecond);
    ASSERT_EQ(plant.record.tables().addresses[edge_of(0)], address) << nap_us;
  }
  expect_a_line_that_runs_and_no_cycle_twice();
}

TEST_F(SpareHost, N2301AFrozenFirstRepeatsNothingWhenItWakes) {
  plant.breakdowns.inflict(Kind::pause, edge_of(0));
  plant.run(2 * kSecond);
  plant.agents.start_spare(edge_of(0));
  plant.run(8 * kSecond);
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  EXPECT_FALSE(first.process.up());
  expect_a_line_that_runs_and_no_cycle_twice();
}

TEST_F(SpareHost, N2301WaitsForAFirstThatMayStillWakeWithItsLease) {
  plant.breakdowns.inflict(Kind::pause, edge_of(0));
  const Agents::Host& spare = plant.agents.start_spare(edge_of(0));
  plant.run(600 * kMillisecond);
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  EXPECT_FALSE(spare.process.up());
  expect_a_line_that_runs_and_no_cycle_twice();
}

TEST_F(SpareHost, IsNotNeededWhileOnlyTheControllersAreLost) {
  for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
  const std::size_t before = plant.agents.programs.log_of("c").heard.size();
  EXPECT_EQ(plant.hears("c", 30 * kSecond), Script::Words{"m"});
  // Results come sooner as the pacers allow, so the sink may have gained a few cycles.
  const auto& heard = plant.agents.programs.log_of("c").heard;
  EXPECT_GE(heard.size() - before, 30 * kSecond / spec.period_us);
  EXPECT_EQ(heard.size() - before, (heard.back().instance_us - heard[before - 1].instance_us) / spec.period_us);
}

}  // namespace
}  // namespace hollowmere::simulation
