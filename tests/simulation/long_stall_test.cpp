// A carrier that wakes long after its time knows neither whether its devices are still its own, nor what time it is.

#include <gmock/gmock.h>

#include "admission/plant_change.h"
#include "simulation/script.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

void expect_no_instance_twice(const Script& plant) {
  const Programs::Log& log = plant.agents.programs.log_of("c");
  for (const auto* frames : {&log.sent, &log.heard})
    EXPECT_EQ(std::ranges::adjacent_find(*frames, std::greater_equal(), &Programs::Frame::instance_us), frames->end());
}

TEST(LongStall, N1902AFrozenHostThatHasBeenReplacedTellsNothingWhenItWakes) {
  Script plant(1, [](Layout& layout) {
    for (Node& node : layout.nodes) {
      node.passive = node.kind == NodeKind::network_switch;
      node.buffer_bytes = node.passive ? 2'000'000 : 0;
    }
    layout.nodes[plc_of(0)].hosts = {edge_of(0)};
  });
  plant.start_model("m", edge_of(2));
  Spec spec = plant.line("c", "m");
  spec.deadline_us = 150'000;
  plant.admit(spec);
  plant.breakdowns.inflict(Breakdowns::Kind::pause, edge_of(0));
  plant.run(3 * kSecond);
  Layout layout = plant.record.tables().plant->layout();
  layout.nodes[plc_of(0)].hosts = {edge_of(1)};
  const auto change = std::get<ledger::SetPlant>(admission::change_plant(plant.record.tables(), layout));
  ASSERT_FALSE(plant.ask(controller::Write{{change}}).refusal);
  plant.run(kSecond);
  const std::size_t heard = plant.agents.programs.log_of("c").heard.size();
  plant.breakdowns.heal();
  plant.run(kSecond);
  EXPECT_EQ(plant.agents.programs.log_of("c").heard.size(), heard);
}

TEST(LongStall, N1909APlcWaitsOnlyUntilAControllerHasAnswered) {
  Script plant;
  plant.start_model("m", edge_of(0));
  plant.admit(plant.line("c", "m"));
  plant.breakdowns.inflict(Breakdowns::Kind::pause, switch_of(0));
  plant.run(800 * kMillisecond);
  const std::size_t heard = plant.agents.programs.log_of("c").heard.size();
  plant.breakdowns.heal();
  plant.run(250 * kMillisecond);
  EXPECT_GT(plant.agents.programs.log_of("c").heard.size(), heard);
}

TEST(LongStall, N1903AJumpOfAnAgentsClockNamesNoInstanceTwice) {
  Script plant;
  plant.start_model("m", edge_of(0));
  plant.admit(plant.line("c", "m"));
  plant.agents.host_of(plc_of(0)).process.step_clock(4 * kSecond);
  plant.run(6 * kSecond);
  EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
  expect_no_instance_twice(plant);
}

TEST(LongStall, N1931ThePlcHearsOfTheFramesThatWereOnTheirWayAtTheJump) {
  Script plant;
  plant.start_model("m", edge_of(0));
  Spec spec = plant.line("c", "m");
  spec.sink = plc_of(1);
  spec.deadline_us = 5 * spec.period_us;
  spec.stages[0].wcet_us = spec.period_us * 3 / 4;
  plant.admit(spec);
  for (const Micros phase_us : {0, 7'000, 14'000}) {
    plant.run(kSecond + phase_us);
    plant.agents.host_of(plc_of(1)).process.step_clock(4 * kSecond);
    plant.run(8 * kSecond);
  }
  const Programs::Log& log = plant.agents.programs.log_of("c");
  for (const Programs::Frame& sent : log.sent) {
    if (sent.instance_us < log.heard.front().instance_us || sent.instance_us > log.heard.back().instance_us) continue;
    EXPECT_EQ(std::ranges::count(log.heard, sent.instance_us, &Programs::Frame::instance_us), 1) << sent.at;
  }
}

TEST(LongStall, N1903NorDoesAShorterJump) {
  for (const Micros jump_ms : {64, 150, 400, 600, 730}) {
    SCOPED_TRACE(jump_ms);
    Script plant;
    plant.start_model("m", edge_of(0));
    Spec spec = plant.line("c", "m");
    spec.readmit = true;
    plant.admit(spec);
    plant.agents.host_of(plc_of(0)).process.step_clock(jump_ms * kMillisecond);
    plant.run(8 * kSecond);
    EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
    expect_no_instance_twice(plant);
  }
}

TEST(LongStall, N1903WithoutControllersTheNeighboursTellAJumpFromAStall) {
  for (const bool is_jump : {true, false}) {
    SCOPED_TRACE(is_jump);
    Script plant;
    plant.start_model("m", edge_of(0));
    plant.admit(plant.line("c", "m"));
    for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
    plant.run(2 * kSecond);
    if (is_jump) {
      plant.agents.host_of(plc_of(0)).process.step_clock(4 * kSecond);
    } else {
      plant.breakdowns.inflict(Breakdowns::Kind::pause, switch_of(0));
      plant.run(4 * kSecond);
      plant.breakdowns.heal();
    }
    plant.run(kSecond);
    EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
    for (Member member = 0; member < 3; ++member) plant.controllers.group.start(member);
    plant.run(8 * kSecond);
    expect_no_instance_twice(plant);
  }
}

// As when all agents are on the one machine whose clock jumps.
TEST(LongStall, N1903NorDoesAJumpThatNoNeighbourShows) {
  Script plant;
  plant.start_model("m", edge_of(0));
  plant.admit(plant.line("c", "m"));
  for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
  plant.run(kSecond);
  plant.breakdowns.inflict(Breakdowns::Kind::deaf, plc_of(0));
  plant.agents.host_of(plc_of(0)).process.step_clock(4 * kSecond);
  plant.run(kSecond);
  for (Member member = 0; member < 3; ++member) plant.controllers.group.start(member);
  plant.run(200 * kMillisecond);
  plant.breakdowns.heal();
  plant.run(kSecond);
  const auto& heard = plant.agents.programs.log_of("c").heard;
  ASSERT_GT(heard.size(), 100U);
  expect_no_instance_twice(plant);
}

TEST(LongStall, N1903AShortJumpCostsNoFrame) {
  Script plant;
  plant.start_model("m", edge_of(0));
  plant.admit(plant.line("c", "m"));
  plant.agents.host_of(plc_of(0)).process.step_clock(150 * kMillisecond);
  plant.run(2 * kSecond);
  const auto& heard = plant.agents.programs.log_of("c").heard;
  ASSERT_EQ(heard.back().cause, attachment::Cause::none);
  const Micros periods = (heard.back().instance_us - heard.front().instance_us) / heard.back().period_us + 1;
  expected_failure("N1903", std::ranges::count(heard, attachment::Cause::none, &Programs::Frame::cause) == periods);
}

}  // namespace
}  // namespace hollowmere::simulation
