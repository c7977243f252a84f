// Only one host serves a device in any cycle, whatever is cut (N1110). A host falls silent for that only if it has lost
// both the controllers and the device's other host.

#include "simulation/two_hosts.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

class OneHost : public ::testing::TestWithParam<bool> {
 protected:
  OneHost() {
    plant.spec.stages[0].on = {edge_of(2)};
    plant.start();
  }

  void crash_controllers() {
    for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
  }
  void set_loss(NodeIndex from, NodeIndex to, double loss) {
    plant.agents.impair(plant.agents.host_of(from), plant.agents.host_of(to), {loss});
  }

  TwoHosts plant{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(CameraToo, OneHost, ::testing::Bool());

TEST_P(OneHost, AHostWithNoControllerHearsOfItsSuccessorFromThatOne) {
  plant.breakdowns.inflict(TwoHosts::Kind::cut_management, plant.former);
  const LinkIndex cable = plant.plant->ports(plant.former).front().link;
  plant.agents.inject(
      plant.agents.host_of(plant.former),
      {.kind = agent::Fault::Kind::silence, .links = {plant.plant->links()[cable].id}, .if_crossed = true});
  plant.run(3 * kSecond);
  ASSERT_NE(plant.plcs_host(), plant.former);
  plant.expect_each_cycle_once();
}

TEST_P(OneHost, AHostThatHearsNeitherIsSilentBeforeItsSuccessorBegins) {
  plant.breakdowns.inflict(TwoHosts::Kind::deaf, plant.former);
  set_loss(plant.former, plant.spare(), 1);
  plant.run(2 * kSecond);
  ASSERT_NE(plant.plcs_host(), plant.former);
  EXPECT_EQ(plant.status("c")->state, State::running);
  plant.breakdowns.heal();
  set_loss(plant.former, plant.spare(), 0);
  plant.run(2 * kSecond);
  plant.expect_no_cycle_twice();
}

TEST_P(OneHost, TheLossOfTheControllersAloneCostsNoCycle) {
  crash_controllers();
  EXPECT_EQ(plant.hears("c", 30 * kSecond), Script::Words{"m"});
  plant.expect_each_cycle_once();
  EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
}

TEST_P(OneHost, TheLossOfTheSpareAndOfOneControllerCostsNoCycle) {
  for (Member member = 0; member < 3; ++member) {
    for (const Micros between_us : {Micros{0}, 4 * kSecond}) {
      plant.breakdowns.inflict(TwoHosts::Kind::kill, plant.spare());
      plant.run(between_us);
      plant.controllers.group.crash(member);
      EXPECT_EQ(plant.hears("c", 3 * kSecond), Script::Words{"m"}) << member << " after " << between_us;
      plant.controllers.group.start(member);
      plant.breakdowns.heal();
      plant.run(6 * kSecond);
    }
  }
  plant.expect_each_cycle_once();
}

TEST_P(OneHost, AHostThatHasFallenSilentGoesOnWhenAControllerAnswers) {
  crash_controllers();
  plant.breakdowns.inflict(TwoHosts::Kind::kill, plant.spare());
  plant.run(kSecond);
  EXPECT_THAT(plant.hears("c", 5 * kSecond), ::testing::IsEmpty());
  for (Member member = 0; member < 3; ++member) plant.controllers.group.start(member);
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
  plant.expect_no_cycle_twice();
}

TEST(FormerHost, HasItsLastGoodResultsCountedThoughItWasDeaf) {
  TwoHosts plant(true);
  plant.start();
  plant.breakdowns.inflict(TwoHosts::Kind::deaf, plant.former);
  plant.run(2 * kSecond);
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  const TwoHosts::Frames heard = plant.heard();
  const std::int64_t cycles =
      heard.back().instance_us / plant.spec.period_us - heard.front().instance_us / plant.spec.period_us + 1;
  std::int64_t missed = 0;
  for (const Delivery& row : plant.agents.deliveries()) missed += row.cycles() - row.on_time;
  expected_failure("N1763",
                   missed == cycles - std::ranges::count(heard, attachment::Cause::none, &Programs::Frame::cause));
}

TEST(FormerHost, N1810ThatDiesDelaysASlowCamerasRepairByNoMoreThanItsOwnTurns) {
  constexpr std::int32_t kPeriod = 500'000;
  for (const std::int32_t release_us : {0, 250'000, 490'000}) {
    for (Micros wait_us = 0; wait_us < kPeriod; wait_us += kPeriod / 5) {
      TwoHosts plant(true, kPeriod);
      plant.spec.stages[0].on = {edge_of(2)};
      plant.spec.release_us = release_us;
      plant.start();
      plant.run(wait_us);
      plant.breakdowns.inflict(TwoHosts::Kind::kill, plant.former);
      plant.run(2 * kSecond);
      EXPECT_EQ(plant.status("c")->state, State::running) << release_us << " after " << wait_us;
      plant.run(kSecond);
      plant.expect_no_cycle_twice();
    }
  }
}

TEST(FormerHost, N1810ThatIsDeafGivesNoTurnWhichItsSuccessorGivesToo) {
  constexpr std::int32_t kPeriod = 500'000;
  for (const std::int32_t release_us : {0, 250'000, 490'000}) {
    for (Micros wait_us = 0; wait_us < kPeriod; wait_us += kPeriod / 10) {
      TwoHosts plant(true, kPeriod);
      plant.spec.release_us = release_us;
      plant.start();
      plant.run(wait_us);
      plant.breakdowns.inflict(TwoHosts::Kind::deaf, plant.former);
      plant.run(3 * kSecond);
      plant.expect_no_cycle_twice();
    }
  }
}

// N1585
TEST(FormerHost, TellsNothingOfARetiredSpecUntilTheChainIsToComeBackOnAnother) {
  TwoHosts plant(true);
  plant.start_model("bad", edge_of(2), Mood::failing);
  plant.spec.stages[0].program = "bad";
  ASSERT_FALSE(plant.put(plant.spec).refusal);
  plant.run(kSecond);
  plant.former = plant.plcs_host();
  plant.retire("c");
  plant.set_mode(plant.former, Mode::cordoned);
  plant.spec.stages[0].program = "m";
  ASSERT_FALSE(plant.changeover({plant.step(plant.spec)}, plant.instant_in(60 * kSecond)).refusal);
  plant.run(kSecond);
  EXPECT_THAT(plant.hears("c", 5 * kSecond), ::testing::IsEmpty());
}

}  // namespace
}  // namespace hollowmere::simulation
