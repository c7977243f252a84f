// N64: plant time goes on from the log if the controllers restart and no two clocks know better. No instance may come
// twice for that.

#include <gmock/gmock.h>

#include "simulation/script.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

TEST(TimeGoesBack, AndNoCameraOrPlcGetsAnInstanceAgain) {
  for (const bool restarts_their_agent : {false, true}) {
    SCOPED_TRACE(restarts_their_agent);
    Script plant;
    plant.start_model("m", edge_of(0));
    plant.admit(plant.line("c", "m"));
    for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
    plant.run(20 * kSecond);
    for (Agents::Host& host : plant.agents.hosts()) {
      if (host.node == switch_of(0) && !restarts_their_agent) continue;
      plant.breakdowns.inflict(Breakdowns::Kind::kill, host.node);
    }
    plant.breakdowns.heal();
    for (Member member = 0; member < 3; ++member) plant.controllers.group.start(member);
    plant.run(25 * kSecond);
    ASSERT_LT(plant.record.tables().time_us, plant.world.now() - 10 * kSecond);
    EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
    const Programs::Log& log = plant.agents.programs.log_of("c");
    for (const auto* frames : {&log.sent, &log.heard})
      EXPECT_EQ(std::ranges::adjacent_find(*frames, std::greater_equal(), &Programs::Frame::instance_us),
                frames->end());
  }
}

// The simulation's wall clocks run backwards, so they tell nothing.
class Blackout : public testing::Test {
 protected:
  Blackout() {
    plant.start_model("m", edge_of(0));
    Spec spec = plant.line("c", "m");
    spec.readmit = true;
    plant.admit(spec);
  }
  void lose_controllers() {
    for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
  }
  // Returns by how much plant time has gone back.
  Micros boot_all_machines() {
    const Micros reached_us = plant.agents.programs.log_of("c").sent.back().instance_us;
    for (Agents::Host& host : plant.agents.hosts()) {
      plant.breakdowns.inflict(Breakdowns::Kind::kill, host.node);
      plant.agents.programs.states.lose_power(host.node);
    }
    plant.breakdowns.heal();
    for (Member member = 0; member < 3; ++member) plant.controllers.group.start(member);
    const auto is_serving = [](const Agents::Host& host) { return host.core && host.core->serving(); };
    for (int steps = 0; steps < 1'000 && !std::ranges::all_of(plant.agents.hosts(), is_serving); ++steps)
      plant.run(10 * kMillisecond);
    return reached_us - plant.record.tables().time_us;
  }
  void expect_only_new_instances() {
    EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
    const Programs::Log& log = plant.agents.programs.log_of("c");
    for (const auto* frames : {&log.sent, &log.heard}) {
      EXPECT_EQ(std::ranges::adjacent_find(*frames, std::greater_equal(), &Programs::Frame::instance_us),
                frames->end());
    }
  }

  Script plant;
};

TEST_F(Blackout, N1930AnAgentThatWasOnceFrozenWaitsForTheTimeThatItHadReached) {
  plant.breakdowns.inflict(Breakdowns::Kind::pause, switch_of(0));
  plant.run(8 * kSecond);
  plant.breakdowns.heal();
  plant.run(10 * kSecond);
  lose_controllers();
  plant.run(12 * kSecond);
  for (Agents::Host& host : plant.agents.hosts()) plant.breakdowns.inflict(Breakdowns::Kind::kill, host.node);
  plant.breakdowns.heal();
  for (Member member = 0; member < 3; ++member) plant.controllers.group.start(member);
  plant.run(30 * kSecond);
  expect_only_new_instances();
}

TEST_F(Blackout, N64TheControllersRememberATimeThatTheLogOfAnIdlePlantLacks) {
  plant.run(45 * kSecond);
  lose_controllers();
  EXPECT_LE(boot_all_machines(), 10 * kSecond);
}

TEST_F(Blackout, N64AgentsRememberHowLongTheyRanWithoutControllers) {
  for (Agents::Host& host : plant.agents.hosts()) host.has_disk = true;
  lose_controllers();
  plant.run(33 * kSecond);
  EXPECT_LE(boot_all_machines(), protocol::TimeMark::kEvery);
  plant.run(protocol::TimeMark::kMostBehind + kSecond);
  expect_only_new_instances();
}

TEST_F(Blackout, N64OneAgentsDiskMovesNoClockButKeepsItsDevicesFromOldInstances) {
  plant.agents.host_of(camera_of(0)).has_disk = true;
  lose_controllers();
  plant.run(23 * kSecond);
  EXPECT_GT(boot_all_machines(), 20 * kSecond);
  plant.run(5 * kSecond);
  lose_controllers();
  boot_all_machines();
  plant.run(35 * kSecond);
  expect_only_new_instances();
}

TEST_F(Blackout, N2035AHostThatBootsWhileTimeGoesOnServesAtOnce) {
  plant.agents.host_of(camera_of(0)).has_disk = true;
  plant.run(6 * kSecond);
  for (const bool restarts_controllers : {false, true}) {
    SCOPED_TRACE(restarts_controllers);
    plant.breakdowns.inflict(Breakdowns::Kind::kill, switch_of(0));
    plant.agents.programs.states.lose_power(switch_of(0));
    if (restarts_controllers) lose_controllers();
    plant.run(100 * kMillisecond);
    plant.breakdowns.heal();
    plant.controllers.group.start_all();
    plant.run(4 * kSecond);
    expect_only_new_instances();
  }
}

TEST_F(Blackout, N64AnAgentThatBootsWhileItWaitsForPlantTimeGoesOnWaiting) {
  plant.agents.host_of(camera_of(0)).has_disk = true;
  lose_controllers();
  plant.run(33 * kSecond);
  for (Agents::Host& host : plant.agents.hosts()) {
    if (host.node != switch_of(0)) plant.breakdowns.inflict(Breakdowns::Kind::kill, host.node);
  }
  plant.breakdowns.heal();
  plant.controllers.group.start_all();
  plant.run(12 * kSecond);
  ASSERT_LT(plant.record.tables().time_us, plant.agents.programs.log_of("c").sent.back().instance_us - 15 * kSecond);
  plant.breakdowns.inflict(Breakdowns::Kind::kill, switch_of(0));
  plant.agents.programs.states.lose_power(switch_of(0));
  plant.breakdowns.heal();
  plant.run(40 * kSecond);
  expect_only_new_instances();
}

TEST_F(Blackout, N64AnAgentWithoutADiskGivesNoInstanceAgain) {
  lose_controllers();
  plant.run(10 * kSecond);
  boot_all_machines();
  plant.run(3 * kSecond);
  const auto& sent = plant.agents.programs.log_of("c").sent;
  expected_failure("N64", std::ranges::is_sorted(sent, {}, &Programs::Frame::instance_us));
}

}  // namespace
}  // namespace hollowmere::simulation
