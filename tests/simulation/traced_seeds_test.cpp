// What seeds and fault tests have shown, as scripts.

#include "admission/plant_change.h"
#include "analysis/audit.h"
#include "simulation/coincidences.h"
#include "simulation/miss_rules.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

using TracedSeeds = Coincidences;
INSTANTIATE_TEST_SUITE_P(Seeds, TracedSeeds, ::testing::Range<std::uint64_t>(0, 8));

Delivery counts_of(Script& plant, const std::string& id) {
  Delivery sum;
  for (const Delivery& row : plant.agents.deliveries()) {
    if (row.id == id) sum.add(row);
  }
  return sum;
}

// No agent hears of the retire before the cancel, so every frame is sent and delivered.
TEST_P(TracedSeeds, U11FramesOnRoomThatAnAbortedChangeHadTakenCountOnce) {
  Spec successor = simulated_line("press", 0);
  successor.stages[0].wcet_us = 15'000;
  plant.admit(successor);
  const Duty duty = *plant.status("press")->duty;
  plant.start_model("new", edge_of(0));
  successor.id = "successor";
  successor.attached = true;
  successor.stages[0].program = "new";
  successor.stages[0].startup_us = 5 * kSecond;
  plant.breakdowns.cut_off_hall(0, 400 * kMillisecond);
  const ChangeId id = plant.changeover({ledger::Retire{"press"}, plant.step(successor)}).changes.at(0);
  ASSERT_THAT(plant.status("press")->grants, ::testing::IsEmpty());
  plant.run(300 * kMillisecond + shift());
  ASSERT_FALSE(plant.cancel(id).refusal);
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.status("press")->state, State::running);
  ASSERT_FALSE(plant.retire("press").refusal);
  const std::int64_t periods = cycles_ended_by(duty, plant.record.plant_now()) + 1;
  plant.breakdowns.require_each_cycle_counted_once();
  EXPECT_LE(counts_of(plant, "press").cycles(), periods);
}

// The disks are slow to save the new camera's confirmation. The old one goes on meanwhile, so one node
// runs both models for the same periods.
TEST_P(TracedSeeds, U12TheBlameForOneModelsFailuresIsNotHeldAgainstAnotherOnItsNode) {
  plant.start_model("old", edge_of(2));
  plant.start_model("new", edge_of(2));
  Spec spec = plant.line("press", "old");
  spec.sink = plc_of(2);
  spec.release_us = 0;
  plant.admit(spec);
  plant.start_model("old", edge_of(2), Mood::failing);
  spec.source = camera_of(1);
  spec.stages[0].program = "new";
  spec.release_us = 10'000;
  ASSERT_FALSE(plant.put(spec).refusal);
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return !plant.status("press")->unconfirmed.empty(); }));
  set_sync_time(kSecond);
  plant.run(100 * kMillisecond);
  set_sync_time(kMillisecond);
  plant.run(2 * kSecond);
  require_true_misses(plant.world, plant.controllers, plant.agents, plant.breakdowns);
  EXPECT_TRUE(plant.world.counts().contains("misses held against their program's answer"));
}

// The grant on the drained node is the only one that can deliver until the other has loaded, or reached its agent.
TEST_P(TracedSeeds, N624ACameraThatIsAwayForAMomentOfADrainLosesOnlyThatMoment) {
  const bool is_cut_off = GetParam() % 2 == 0;
  Spec spec = plant.line("press", "old");
  spec.stages[0].startup_us = is_cut_off ? 0 : kSecond;
  plant.start_model("old", edge_of(0));
  plant.admit(spec);
  plant.start_model("old", edge_of(1));
  if (is_cut_off) plant.breakdowns.cut_off_hall(1, 400 * kMillisecond);
  ASSERT_FALSE(plant.ask(controller::Write{{ledger::SetMode{{node_part(edge_of(0))}, Mode::draining}}}).refusal);
  plant.run(20 * kMillisecond + shift());
  ASSERT_EQ(plant.status("press")->grants.size(), 2U);
  plant.breakdowns.strike(Kind::end_off, {attachment::Role::source, "cam0", "press"}, 25 * kMillisecond);
  plant.run(120 * kMillisecond);
  EXPECT_EQ(plant.hears("press", 2 * kSecond), Words{"old"});
  EXPECT_LE(missed("press"), 3U);
}

// The new grant's term has ended before its source hears of it.
TEST_P(TracedSeeds, N1990ADrainOfAChainThatATrialHasRetiredSendsNoFrameAndLosesNoCycle) {
  Spec spec = simulated_line("press", 0);
  spec.period_us = 40'000;
  spec.stages[0].on = {edge_of(0), edge_of(1)};
  plant.admit(spec);
  plant.start_model("new", edge_of(2));
  plant.stop_line(camera_of(2));
  const ChangeId id =
      plant.changeover({ledger::Retire{"press"}, plant.step(plant.line("next", "new", 2))}).changes.at(0);
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.state_of(id) == ChangeState::trial; }));
  plant.run(40 * kMillisecond + shift());
  const bool is_on_first = plant.breakdowns.crosses(plant.status("press")->grants.at(0), {node_part(edge_of(0))});
  const PartIndex node = node_part(edge_of(is_on_first ? 0 : 1));
  ASSERT_FALSE(plant.ask(controller::Write{{ledger::SetMode{{node}, Mode::draining}}}).refusal);
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.status("press")->grants.size() == 2; }));
  plant.run(2 * kMillisecond);
  ASSERT_FALSE(plant.cancel(id).refusal);
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.status("press")->state, State::running);
  EXPECT_EQ(missed("press"), 0U);
}

// With a slower cable, the server's probe takes another way over the trunk.
TEST(TracedSeed, N1993ALossyTrunkStaysDegradedThroughAChangeOfAnotherLink) {
  Script plant(1, [](Layout& layout) {
    World dice(1);
    layout = small_plant(dice, {.second_link_percent = 100});
    for (Node& node : layout.nodes) {
      node.passive = node.id == "sw0" || node.id == "sw1";
      node.buffer_bytes = node.passive ? 2'000'000 : 0;
    }
  });
  const auto is_degraded = [&] { return plant.record.tables().health[link_part(0)].condition == Condition::degraded; };
  plant.breakdowns.impair(0, {.loss = 0.2}, true);
  ASSERT_TRUE(plant.world.run_until(4 * kSecond, is_degraded));
  ASSERT_FALSE(plant.world.run_until(kSecond, std::not_fn(is_degraded)));
  Layout layout = plant.record.tables().plant->layout();
  layout.links[1].mbps = 15;
  layout.links[1].slot_bytes = 1'875;
  const auto change = std::get<ledger::SetPlant>(admission::change_plant(plant.record.tables(), layout));
  ASSERT_FALSE(plant.ask(controller::Write{{change}}).refusal);
  EXPECT_FALSE(plant.world.run_until(6 * kSecond, std::not_fn(is_degraded)));
  plant.breakdowns.heal();
  EXPECT_TRUE(plant.world.run_until(10 * kSecond, std::not_fn(is_degraded)));
}

// A fallback on the last node must leave before a failure can be known.
TEST(TracedSeed, N1994AStatusStopsCountingAFallbackWhenThatBeginsToDrain) {
  Script plant(1, [](Layout& layout) {
    for (Link& link : layout.links) link.delay_us = link.b == edge_of(2) ? 20'000 : link.delay_us;
  });
  Spec spec = plant.line("press", "");
  spec.attached = false;
  spec.protection = Protection::edge;
  spec.survival_us = 10'000;
  plant.admit(spec);
  plant.run(kSecond);
  ASSERT_FALSE(plant.status("press")->protection_missing);
  plant.record.on_revision.emplace_back([&](const ledger::StatusChange& change) {
    EXPECT_THAT(analysis::audit(*plant.plant, {&change.after, 1}).faults, ::testing::IsEmpty());
  });
  const bool is_on_first = plant.breakdowns.crosses(plant.status("press")->grants.at(1), {node_part(edge_of(0))});
  const PartIndex spare = node_part(edge_of(is_on_first ? 0 : 1));
  ASSERT_FALSE(plant.ask(controller::Write{{ledger::SetMode{{spare}, Mode::draining}}}).refusal);
  plant.run(2 * kSecond);
  EXPECT_TRUE(plant.breakdowns.crosses(plant.status("press")->grants.at(1), {node_part(edge_of(2))}));
  EXPECT_TRUE(plant.status("press")->protection_missing);
}

// The camera goes on with the old spec until it hears, so the old sink gets each of those frames.
TEST_P(TracedSeeds, N1995ACommitBeforeTheCameraHasHeardCountsNoDeliveredCycleAsLost) {
  Spec spec = simulated_line("press", 0);
  plant.admit(spec);
  spec.sink = plc_of(1);
  cut_off_when_armed(camera_of(0));
  const ChangeId id = plant.put(spec).changes.at(0);
  ASSERT_TRUE(plant.world.run_until(kSecond, [&] { return plant.state_of(id) == ChangeState::trial; }));
  plant.run(60 * kMillisecond);
  ASSERT_FALSE(plant.commit(id).refusal);
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  ASSERT_EQ(plant.status("press")->state, State::running);
  EXPECT_EQ(missed("press"), 0);
}

// No clock drifts, but each answer to a neighbour's lead comes late and overshoots.
TEST_P(TracedSeeds, N1991ClocksThatAgreeStayPutWithoutControllers) {
  plant.agents.set_time_for_a_datagram(static_cast<Micros>(GetParam()) * 100);
  plant.run(kSecond);
  const Agents::Host& host = plant.agents.host_of(edge_of(0));
  const Micros before_us = host.clock_offset_us;
  pause_controllers(20 * kSecond);
  plant.run(19 * kSecond);
  EXPECT_LE(std::abs(host.clock_offset_us - before_us), 20);
}

// The leader still hears one follower, but no entry of its own gets through until the outage ends.
TEST_P(TracedSeeds, W18CyclesOfAMoveWhosePathDiesWithoutAQuorumCountUntilItsEnd) {
  Spec spec = simulated_line("press", 0);
  plant.admit(spec);
  const Duty duty = *plant.status("press")->duty;
  spec.stages[0].on = {edge_of(1)};
  spec.stages[0].startup_us = kSecond;
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(960 * kMillisecond + 2 * shift());
  Group& group = plant.controllers.group;
  const Member leader = *group.leader();
  group.isolate((leader + 1) % 3);
  group[leader].cut_to[(leader + 2) % 3] = true;
  plant.run(500 * kMillisecond);
  plant.breakdowns.inflict(Kind::pause, edge_of(1));
  plant.run(4 * kSecond);
  const std::int64_t due = cycles_ended_by(duty, plant.record.plant_now());
  group[leader].cut_to[(leader + 2) % 3] = false;
  plant.run(4 * kSecond);
  EXPECT_GE(counts_of(plant, "press").cycles(), due);
}

// A stall that lasts until the verdict looks like a failure, and costs the chain its grant. No other does.
TEST_P(TracedSeeds, W17ASeatedChainLacksAGrantOnlyIfAStallHasGotItRepaired) {
  for (const NodeIndex cell : {0, 1, 2}) {
    Spec spec = simulated_line(fmt::format("c{}", cell), cell);
    spec.stages[0].on = {edge_of(0)};
    spec.stages[0].program = "model";
    spec.stages[0].batch_us = {4000, 5000, 6000, 7000};
    plant.admit(spec);
  }
  for (Micros stall = 40 * kMillisecond + shift(); stall < 400 * kMillisecond; stall += 40 * kMillisecond) {
    for (Agents::Host& host : plant.agents.hosts()) {
      const GrantId grant = plant.status("c2")->grants.at(0).id;
      const std::uint64_t before = counts_of(plant, "c2").no_grant;
      plant.breakdowns.stall(host, stall);
      plant.run(kSecond);
      if (stall <= 200 * kMillisecond || plant.status("c2")->grants.at(0).id == grant) {
        ASSERT_EQ(counts_of(plant, "c2").no_grant, before) << stall;
      }
    }
  }
}

}  // namespace
}  // namespace hollowmere::simulation
