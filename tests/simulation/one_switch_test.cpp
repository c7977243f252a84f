// A few servers on one passive switch, where a failure can leave an agent with no other to hear.

#include <gmock/gmock.h>

#include "model/segment.h"
#include "simulation/one_switch.h"
#include "support/known.h"

namespace hollowmere::simulation::small {
namespace {

using attachment::Role;
using Kind = Breakdowns::Kind;

NodeIndex node_of_stage(const Script& plant) {
  return index_of_resource(jobs_of(*plant.status("c")->grants.at(0).grant).front().resource);
}

void set_mode(Script& plant, NodeIndex node, Mode mode) {
  plant.ask(controller::Write{{ledger::SetMode{{node_part(node)}, mode}}});
}

// N1600
TEST(OneSwitch, AChainLeavesAServerThatDiesWithBothItsWitnesses) {
  Script plant(1, one_switch(5, {server(1), server(3)}));
  plant.admit(line_on(plant, {server(1), server(4)}));
  ASSERT_EQ(node_of_stage(plant), server(1));
  plant.run(kSecond);
  for (const std::uint32_t number : {0, 1, 2}) plant.breakdowns.inflict(Kind::kill, server(number));
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.status("c")->state, State::running);
  EXPECT_EQ(node_of_stage(plant), server(4));
}

// N1600
TEST(OneSwitch, AChainGoesToTheOnlyServerThatIsLeft) {
  Script plant(1, one_switch(4, {server(1), server(3)}));
  plant.admit(line_on(plant, {server(1), server(3)}));
  ASSERT_EQ(node_of_stage(plant), server(1));
  plant.run(2 * kSecond);
  for (const std::uint32_t number : {0, 1, 2}) plant.breakdowns.inflict(Kind::kill, server(number));
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.status("c")->state, State::running);
  EXPECT_EQ(node_of_stage(plant), server(3));
}

// N1600
TEST(OneSwitch, AChainWhoseServersOnlyLoseTheControllersStaysAndSaysUnheard) {
  Script plant(1, one_switch(5, {server(1), server(3)}));
  plant.admit(line_on(plant, {server(1), server(4)}));
  plant.run(kSecond);
  for (const std::uint32_t number : {0, 1, 2}) plant.breakdowns.inflict(Kind::cut_management, server(number));
  plant.run(2 * kSecond);
  EXPECT_TRUE(plant.status("c")->unheard);
  EXPECT_EQ(node_of_stage(plant), server(1));
}

// N1821
TEST(OneSwitch, TheOnlyServerThatIsHeardCondemnsNoOthersByLosingItsOwnCable) {
  Script plant(1, one_switch(5, {server(2)}));
  plant.admit(line_on(plant, {server(2)}));
  plant.run(kSecond);
  for (const std::uint32_t number : {1, 2, 3, 4}) plant.breakdowns.inflict(Kind::cut_management, server(number));
  plant.run(3 * kSecond);
  plant.breakdowns.inflict(Kind::silence_link, server(0), cable_of(server(0)));
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.status("c")->state, State::running);
}

// N1821
TEST(OneSwitch, NorByGettingItsCableBackWhileItsWitnessesCountAsFailed) {
  Script plant(1, one_switch(5, {server(2)}));
  plant.admit(line_on(plant, {server(2)}));
  plant.run(kSecond);
  const auto do_to_cable = [&](agent::Fault::Kind kind) {
    for (Agents::Host& host : plant.agents.hosts())
      plant.agents.tell_of_network(host, {.kind = kind, .links = {"to-edge0"}, .if_crossed = true});
  };
  for (const std::uint32_t number : {1, 2, 3, 4}) plant.breakdowns.inflict(Kind::cut_management, server(number));
  do_to_cable(agent::Fault::Kind::silence);
  plant.run(1'500 * kMillisecond);
  do_to_cable(agent::Fault::Kind::restore);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("c")->state, State::running);
}

// N1600. Its pings pass throughout, or are back before its keep-alives.
TEST(OneSwitch, NorDoesAHostThatIsHeardAloneByAFaultOfItsOwn) {
  for (const Micros lasts : {100 * kMillisecond, 400 * kMillisecond, 1'500 * kMillisecond, Micros{0}}) {
    Script plant(1, one_switch(4, {server(0), server(2)}));
    set_mode(plant, server(0), Mode::cordoned);
    plant.admit(line_on(plant, {server(2)}));
    set_mode(plant, server(0), Mode::open);
    plant.run(2 * kSecond);
    const auto do_to_cable = [&](agent::Fault::Kind kind) {
      for (Agents::Host& host : plant.agents.hosts())
        plant.agents.tell_of_network(host, {.kind = kind, .links = {"to-edge0"}, .if_crossed = true});
    };
    for (const std::uint32_t number : {1, 2, 3}) plant.breakdowns.inflict(Kind::cut_management, server(number));
    lasts == 0 ? void(plant.breakdowns.inflict(Kind::skew, server(0))) : do_to_cable(agent::Fault::Kind::silence);
    plant.run(lasts);
    do_to_cable(agent::Fault::Kind::restore);
    const auto is_condemned = [&] { return is_silent(plant.record.tables().health[node_part(server(2))].condition); };
    EXPECT_FALSE(plant.world.run_until(2 * kSecond, is_condemned)) << lasts;
  }
}

// N2149
TEST(OneSwitch, NorByARestartOfItsAgent) {
  for (const Micros after : {Micros{0}, 2 * kSecond}) {
    Script plant(1, one_switch(4, {server(0), server(2)}));
    plant.run(2 * kSecond);
    for (const std::uint32_t number : {1, 2, 3}) plant.breakdowns.inflict(Kind::cut_management, server(number));
    plant.run(after);
    Agents::Host& host = plant.agents.host_of(server(0));
    plant.agents.kill(host, true);
    plant.agents.start(host);
    const auto is_condemned = [&] { return is_silent(plant.record.tables().health[node_part(server(2))].condition); };
    EXPECT_FALSE(plant.world.run_until(4 * kSecond, is_condemned)) << after;
  }
}

// N1602
TEST(OneSwitch, ARepairLeavesAServerThatHasDiedWithBothItsWitnesses) {
  Script plant(1, one_switch(5, {server(3)}));
  plant.admit(line_on(plant, {server(0), server(1), server(4)}));
  ASSERT_EQ(node_of_stage(plant), server(0));
  plant.run(kSecond);
  for (const std::uint32_t number : {0, 1, 2}) plant.breakdowns.inflict(Kind::kill, server(number));
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.status("c")->state, State::running);
  EXPECT_EQ(node_of_stage(plant), server(4));
}

// N1601
TEST(OneSwitch, AChainMovesToTheOtherOfTwoServersWhenACableIsCut) {
  Script plant(1, one_switch(2, {server(0), server(1)}));
  plant.admit(line_on(plant, {}));
  plant.run(kSecond);
  const NodeIndex first = node_of_stage(plant);
  plant.breakdowns.inflict(Kind::silence_link, first, cable_of(first));
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.status("c")->state, State::running);
  EXPECT_NE(node_of_stage(plant), first);
  EXPECT_EQ(plant.record.tables().health[link_part(cable_of(first))].condition, Condition::failed);
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  EXPECT_TRUE(plant.record.tables().is_all_open());
}

TEST(OneSwitch, PingsDoNotOpenTheCableOfAHostWhoseClockMayBeWrong) {
  Script plant(1, one_switch(2, {server(0)}));
  plant.breakdowns.inflict(Kind::skew, server(0));
  plant.run(2 * kSecond);
  for (const NodeIndex node : {server(0), server(1)})
    EXPECT_EQ(plant.record.tables().health[link_part(cable_of(node))].condition, Condition::doubted);
}

Condition cable_condition(const Script& plant, NodeIndex node) {
  return plant.record.tables().health[link_part(cable_of(node))].condition;
}

// N1816
TEST(OneSwitch, ACutOfTheOtherCableDoesNotOpenAHostWhoseClockIsWrong) {
  Script plant(1, one_switch(2, {server(0), server(1)}));
  plant.breakdowns.inflict(Kind::skew, server(1));
  plant.run(2 * kSecond);
  plant.breakdowns.inflict(Kind::silence_link, server(0), cable_of(server(0)));
  plant.run(2 * kSecond);
  EXPECT_EQ(cable_condition(plant, server(1)), Condition::doubted);
}

// N1816
TEST(OneSwitch, AClockThatWentWrongWithNoWitnessIsDoubtedWhenOneReturns) {
  Script plant(1, one_switch(2, {server(0), server(1)}));
  plant.run(kSecond);
  const auto do_to_cable = [&](agent::Fault::Kind kind) {
    for (Agents::Host& host : plant.agents.hosts())
      plant.agents.tell_of_network(host, {.kind = kind, .links = {"to-edge0"}, .if_crossed = true});
  };
  do_to_cable(agent::Fault::Kind::silence);
  plant.run(2 * kSecond);
  ASSERT_EQ(cable_condition(plant, server(1)), Condition::unwatched);
  plant.breakdowns.inflict(Kind::skew, server(1));
  plant.run(kSecond);
  do_to_cable(agent::Fault::Kind::restore);
  plant.run(kSecond);
  EXPECT_EQ(cable_condition(plant, server(1)), Condition::doubted);
}

TEST(OneSwitch, TheSoundOfTwoServersOpensWhenTheOneWithTheWrongClockIsSwitchedOff) {
  Script plant(1, one_switch(2, {server(0), server(1)}));
  plant.breakdowns.inflict(Kind::skew, server(1));
  plant.run(2 * kSecond);
  plant.agents.kill(plant.agents.host_of(server(1)), false);
  plant.run(3 * kSecond);
  expected_failure("N1822", is_well(cable_condition(plant, server(0))));
}

TEST(OneSwitch, AClockThatHasBeenBlamedCastsNoDoubtOnTheLastGoodServer) {
  Script plant(1, one_switch(3, {server(0), server(1)}));
  plant.breakdowns.inflict(Kind::skew, server(0));
  plant.run(2 * kSecond);
  plant.breakdowns.inflict(Kind::kill, server(2));
  plant.run(2 * kSecond);
  EXPECT_TRUE(is_well(cable_condition(plant, server(1))));
}

// N1605
TEST(OneSwitch, AHostThatMissesAllOtherServersStartsItsOwnFallback) {
  Script plant(1, one_switch(3, {server(0)}));
  // The host is busy when the chain is admitted, and gets the fallback only when the third server has gone.
  Spec earlier = line_on(plant, {server(0)});
  earlier.id = "earlier";
  earlier.stages[0].wcet_us = 19'000;
  earlier.stages[0].program.clear();
  plant.admit(earlier);
  Spec spec = line_on(plant, {});
  spec.protection = Protection::edge;
  plant.admit(spec);
  plant.retire("earlier");
  plant.breakdowns.inflict(Kind::kill, server(2));
  plant.run(3 * kSecond);
  ASSERT_EQ(node_of_stage(plant), server(1));
  ASSERT_FALSE(plant.status("c")->protection_missing);
  const auto switched = [&] { return plant.agents.host_of(server(0)).core->counters().frames_switched; };
  const std::uint64_t before = switched();
  plant.breakdowns.inflict(Kind::kill, server(1));
  plant.run(200 * kMillisecond);
  EXPECT_GE(switched() - before, 8);
}

// N1612
TEST(OneSwitch, AProgramOnADeadSpareHostKeepsNoChainFromBeingRepaired) {
  Script plant(1, one_switch(4, {server(0), server(1)}));
  for (const char* node : {"edge2", "edge3"}) plant.agents.programs.set({Role::stage, node, "m"}, {1});
  plant.run(200 * kMillisecond);
  set_mode(plant, server(1), Mode::cordoned);
  plant.admit(line_on(plant, {}, true));
  set_mode(plant, server(1), Mode::open);
  plant.breakdowns.inflict(Kind::kill, server(1));
  plant.run(2 * kSecond);
  plant.agents.programs.set({Role::sink, "plc", "c"}, {});
  plant.run(kSecond);
  plant.breakdowns.inflict(Kind::kill, node_of_stage(plant));
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("c")->state, State::admitted);
  plant.agents.programs.set({Role::sink, "plc", "c"}, {1});
  plant.run(kSecond);
  EXPECT_EQ(plant.status("c")->state, State::running);
}

// N1611
TEST(OneSwitch, AChainOnALossyCameraCableIsRepairedWhenItsServerDies) {
  for (const std::uint32_t dying : {0, 2}) {
    Script plant(1, one_switch(4, {server(0), server(1)}));
    plant.admit(line_on(plant, {server(2), server(3)}));
    ASSERT_EQ(node_of_stage(plant), server(2));
    plant.breakdowns.impair(cable_of(kCamera), {.loss = 0.1}, true);
    plant.run(15 * kSecond);
    ASSERT_TRUE(plant.status("c")->degraded);
    const NodeIndex host = stretches_of(*plant.plant, *plant.status("c")->grants.at(0).grant).front().host;
    plant.breakdowns.inflict(Kind::kill, dying == 0 ? host : node_of_stage(plant));
    plant.run(2 * kSecond);
    EXPECT_EQ(plant.status("c")->state, State::running) << dying;
  }
}

// N1610
TEST(OneSwitch, AProtectedChainListsTheHostThatADrainIsTakingItTo) {
  Script plant(1, one_switch(4, {server(0), server(1)}));
  Spec spec = line_on(plant, {server(2), server(3)});
  spec.protection = Protection::full;
  plant.admit(spec);
  plant.run(kSecond);
  const auto is_exposed = [&](NodeIndex node) {
    return std::ranges::count(plant.status("c")->exposed, node_part(node));
  };
  const auto takes = [&](NodeIndex node) {
    return std::ranges::any_of(plant.status("c")->grants,
                               [&](const Holding& one) { return uses(*plant.plant, *one.grant, node_part(node)); });
  };
  ASSERT_FALSE(takes(server(1)));
  set_mode(plant, server(0), Mode::draining);
  for (int step = 0; step < 1'000 && !takes(server(1)); ++step) plant.run(kMillisecond);
  EXPECT_TRUE(is_exposed(server(0)));
  EXPECT_TRUE(is_exposed(server(1)));
}

TEST(OneSwitch, AChainStaysOnItsHostIfTheOneThatADrainIsTakingItToDies) {
  Script plant(1, one_switch(4, {server(0), server(1)}));
  plant.admit(line_on(plant, {server(2)}));
  const auto takes_the_other = [&] {
    return std::ranges::any_of(plant.status("c")->grants, [&](const Holding& one) {
      return one.phase == Phase::active && uses(*plant.plant, *one.grant, node_part(server(1)));
    });
  };
  ASSERT_FALSE(takes_the_other());
  set_mode(plant, server(0), Mode::draining);
  ASSERT_TRUE(plant.world.run_until(kSecond, takes_the_other));
  plant.breakdowns.inflict(Kind::kill, server(1));
  plant.run(2 * kSecond);
  expected_failure("N1610", plant.status("c")->state == State::running);
}

// The agents cannot read their own keep-alives as fast as those come.
TEST(OneSwitch, AgentsThatLagGetNoHealthyChainRevoked) {
  Script plant(1, one_switch(8, {server(0)}));
  plant.admit(line_on(plant, {server(1)}));
  plant.agents.set_time_for_a_datagram(20 * kMillisecond);
  plant.run(4 * kSecond);
  expected_failure("U6", plant.status("c")->state != State::revoked);
}

// N1634
TEST(OneSwitch, ASourceNoLongerFailsOnceItsChainRunsOnAnotherHost) {
  Script plant(1, one_switch(3, {server(0), server(1)}));
  plant.agents.programs.set({Role::stage, "edge2", "m"}, {1});
  plant.run(200 * kMillisecond);
  Spec spec = line_on(plant, {server(2)}, true);
  spec.readmit = true;
  plant.admit(spec);
  const auto failing = [&] {
    return std::ranges::count(plant.record.tables().programs->all, Ailment::fails, &AttachedProgram::ailment);
  };
  plant.agents.programs.set({Role::source, "cam", "c"}, {1, Mood::failing});
  plant.run(kSecond);
  ASSERT_EQ(failing(), 1);
  plant.breakdowns.inflict(Kind::silence_link, kCamera, cable_of(kCamera));
  plant.run(2 * kSecond);
  set_mode(plant, server(0), Mode::draining);
  plant.agents.programs.set({Role::source, "cam", "c"}, {1});
  plant.breakdowns.heal();
  plant.run(5 * kSecond);
  ASSERT_EQ(plant.status("c")->state, State::running);
  EXPECT_EQ(failing(), 0);
}

// N1622
TEST(OneSwitch, AChainWithStateIsReadmittedBesideItsTimedChange) {
  Script plant(1, one_switch(4, {server(0)}));
  for (const char* node : {"edge2", "edge3"}) plant.agents.programs.set({Role::stage, node, "m"}, {1});
  plant.run(200 * kMillisecond);
  Spec spec = line_on(plant, {server(2), server(3)}, true);
  std::tie(spec.protection, spec.readmit, spec.stages[0].state_bytes) = std::tuple(Protection::edge, true, 64);
  plant.admit(spec);
  spec.params = R"({"recipe":2})";
  plant.changeover({plant.step(spec)}, plant.instant_in(3'600 * kSecond));
  plant.run(kSecond);
  plant.breakdowns.inflict(Kind::silence_link, kCamera, cable_of(kCamera));
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.status("c")->state, State::revoked);
  plant.breakdowns.heal();
  plant.run(5 * kSecond);
  EXPECT_EQ(plant.status("c")->state, State::running);
}

}  // namespace
}  // namespace hollowmere::simulation::small
