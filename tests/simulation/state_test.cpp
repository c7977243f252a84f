// Stages with state, params and the time of a picture, each as a short story on a whole cluster.

#include <gmock/gmock.h>

#include <set>

#include "admission/plant_change.h"
#include "ledger/grants/state_rules.h"
#include "simulation/tracker_script.h"

namespace hollowmere::simulation {
namespace {

using testing::HasSubstr;
using Words = Script::Words;
using Kind = Breakdowns::Kind;

INSTANTIATE_TEST_SUITE_P(Seeds, Tracker, ::testing::Values(1, 2, 3));

TEST_P(Tracker, ADrainLosesNoFrameAndNoState) {
  start(line());
  const NodeIndex first = node_of_tracker();
  plant.ask(controller::Write{{ledger::SetMode{{node_part(first)}, Mode::draining}}});
  EXPECT_EQ(plant.hears("strip", 3 * kSecond), Words{"track0"});
  EXPECT_NE(node_of_tracker(), first);
  EXPECT_TRUE(counts_without_a_break());
  EXPECT_EQ(frames_missed(), 0);
}

TEST_P(Tracker, ANewSpecOnAnotherNodeLosesNoFrameAndNoState) {
  start(line());
  Spec moved = line();
  moved.stages[1].on = {node_of_tracker() == edge_of(1) ? edge_of(2) : edge_of(1)};
  moved.stages.erase(moved.stages.begin());
  ASSERT_FALSE(plant.put(moved).refusal);
  EXPECT_EQ(plant.hears("strip", 3 * kSecond), Words{"track0"});
  EXPECT_EQ(node_of_tracker(), moved.stages[0].on.front());
  EXPECT_TRUE(counts_without_a_break());
  EXPECT_EQ(frames_missed(), 0);
}

TEST_P(Tracker, ARepairGoesOnFromTheLastResultThatWasHeard) {
  start(line());
  plant.breakdowns.inflict(Kind::kill, node_of_tracker());
  plant.run(3 * kSecond);
  EXPECT_TRUE(counts_without_a_break());
  EXPECT_GT(frames_missed(), 0);
}

TEST_P(Tracker, AFallbackGoesOnWithinItsGap) {
  Spec spec = line();
  spec.protection = Protection::edge;
  spec.deadline_us = 10 * spec.period_us;
  start(spec);
  const Micros gap_us = plant.status("strip")->gap_us;
  EXPECT_LE(gap_us, 4 * spec.period_us) << "a long deadline must not lengthen the gap";
  plant.breakdowns.inflict(Kind::pause, node_of_tracker());
  plant.run(3 * kSecond);
  plant.breakdowns.heal();
  plant.run(8 * kSecond);
  EXPECT_TRUE(counts_without_a_break());
  EXPECT_LE(frames_missed() * spec.period_us, gap_us);
}

TEST_P(Tracker, AStandbyLosesNoFrame) {
  Spec spec = line();
  spec.standby = true;
  start(spec);
  plant.breakdowns.inflict(Kind::kill, node_of_tracker());
  plant.run(3 * kSecond);
  EXPECT_TRUE(counts_without_a_break());
  EXPECT_EQ(frames_missed(), 0);
}

TEST_P(Tracker, OutlastsTheSinksAgentAndARevocation) {
  Spec spec = line();
  spec.readmit = true;
  start(spec);
  plant.breakdowns.inflict(Kind::kill, switch_of(0));
  plant.run(3 * kSecond);
  ASSERT_EQ(plant.status("strip")->state, State::revoked);
  plant.breakdowns.heal();
  plant.run(10 * kSecond);
  EXPECT_TRUE(counts_without_a_break());
}

TEST_P(Tracker, HasMissedNothingWhileTheLineWasStopped) {
  start(line());
  plant.stop_line(camera_of(0));
  plant.run(kSecond);
  plant.start_line(camera_of(0));
  plant.run(kSecond);
  EXPECT_TRUE(counts_without_a_break());
  EXPECT_THAT(heard(), testing::Each(testing::Field(&States::Turn::missed, 0)));
}

TEST_P(Tracker, BeginsEmptyWithEachNewProgramAndAsANewChain) {
  const auto beginnings = [&] { return std::ranges::count(heard(), 1, &States::Turn::count); };
  start(line());
  for (const char* program : {"other0", "track0"}) {
    ASSERT_FALSE(plant.put(line(program)).refusal);
    plant.run(3 * kSecond);
  }
  EXPECT_EQ(beginnings(), 3);
  ASSERT_FALSE(plant.retire("strip").refusal);
  start(line());
  EXPECT_EQ(beginnings(), 4);
}

TEST_P(Tracker, AChangeThatWouldCostItsStateOrFramesNeedsAnInterruption) {
  start(line());
  std::vector<std::pair<Spec, const char*>> changes(3, {line(), ""});
  changes[0].first.sink = plc_of(1);
  changes[0].second = "with another sink it would begin anew";
  changes[1].first.stages[1].state_bytes = 100;
  changes[1].second = "may now have 500 bytes";
  changes[2].first.deadline_us -= 30'000;
  changes[2].second = "up to 30000 us before the last result";
  for (const auto& [spec, why] : changes) {
    const RefusalPtr refusal = plant.put(spec).refusal;
    ASSERT_TRUE(refusal) << why;
    EXPECT_THAT(refusal->message, HasSubstr(why));
  }
  ledger::Put quicker = plant.step(changes[2].first);
  quicker.interrupt = true;
  ASSERT_FALSE(plant.ask(controller::Write{{ledger::Decide{{quicker}}}}).refusal);
  plant.run(3 * kSecond);
  EXPECT_EQ(plant.status("strip")->committed().spec->deadline_us, quicker.spec->deadline_us);
  EXPECT_TRUE(counts_without_a_break());
}

TEST_P(Tracker, ARecipeChangesAtOneInstanceForAllItsPrograms) {
  std::map<Micros, std::set<std::string>> params;  // by instance
  plant.agents.programs.on_work = [&](const auto&, const attachment::Turn& turn, const auto&) {
    params[micros(turn.instance.name)].emplace(turn.params.text().data());
  };
  Spec spec = line();
  spec.params = R"({"threshold":0.4})";
  start(spec);
  spec.params = R"({"threshold":0.5})";
  const ChangeId change = plant.put(spec).changes.at(0);
  EXPECT_EQ(plant.hears("strip", 3 * kSecond), Words{"track0"});
  EXPECT_EQ(plant.state_of(change), ChangeState::committed);
  std::vector<std::set<std::string>> series;
  for (const auto& [instance, seen] : params) {
    if (series.empty() || series.back() != seen) series.push_back(seen);
  }
  EXPECT_EQ(series, (decltype(series){{R"({"threshold":0.4})"}, {R"({"threshold":0.5})"}}));
  EXPECT_TRUE(counts_without_a_break());
}

TEST_P(Tracker, ARecipeOnWhichAProgramFailsIsTakenBack) {
  plant.agents.programs.on_work = [&](const auto& program, const attachment::Turn& turn, attachment::Done& done) {
    if (program.name == "detect0" && turn.params.size() > 0) done.cause = attachment::Cause::failed;
  };
  start(line());
  Spec spec = line();
  spec.params = R"({"threshold":"high"})";
  const ChangeId change = plant.put(spec).changes.at(0);
  EXPECT_EQ(plant.hears("strip", 4 * kSecond), (Words{"track0", "failed", "track0"}));
  EXPECT_EQ(plant.state_of(change), ChangeState::aborted);
  EXPECT_TRUE(counts_without_a_break());
}

TEST_P(Tracker, TheSinkHearsWhenTheOldestPictureWasTaken) {
  Programs& programs = plant.agents.programs;
  programs.on_work = [&](const attachment::Program& program, const attachment::Turn& turn, attachment::Done& done) {
    if (program.role == attachment::Role::source)
      done.taken = turn.instance.release - Duration(program.node == "cam0" ? 30'000 : 70'000);
  };
  std::vector<Micros> ages;
  programs.on_result = [&](const attachment::Result& result) {
    if (result.cause == attachment::Cause::none) ages.push_back(micros(result.instance.release - result.taken.value()));
  };
  Spec spec = line();
  spec.other_sources = {{camera_of(1), spec.bytes}};
  start(spec);
  ASSERT_FALSE(ages.empty());
  // Each host's clock is corrected now and then, by a fraction of a millisecond.
  EXPECT_THAT(ages, testing::Each(testing::AllOf(testing::Gt(69'000), testing::Lt(71'000))));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PowerLoss, ::testing::Range<std::uint64_t>(0, 8));

TEST_P(PowerLoss, CostsNoStateWhetherOrNotTheChainIsRevoked) {
  start(spec);
  for (const Micros outage_us : {3 * kSecond, kMillisecond}) {
    cut_power();
    boot_after(outage_us);
    expect_it_goes_on();
  }
}

TEST_P(PowerLoss, CostsNoStateIfTheChainComesBackOnAnotherNode) {
  start(spec);
  const NodeIndex first = node_of_tracker();
  cut_power();
  plant.run(3 * kSecond);
  drain(first);
  boot_after(0);
  EXPECT_NE(node_of_tracker(), first);
  expect_it_goes_on();
}

TEST_P(PowerLoss, CostsNoStateAfterARepairWhoseFirstNodeHasLostItsMemory) {
  start(spec);
  plant.breakdowns.inflict(Kind::kill, node_of_tracker());
  plant.run(3 * kSecond);
  cut_power();
  boot_after(3 * kSecond);
  expect_it_goes_on();
}

TEST_P(PowerLoss, CostsNoStateInTheMiddleOfADrain) {
  start(spec);
  drain(node_of_tracker());
  plant.run(static_cast<Micros>(GetParam()) * spec.period_us);
  cut_power();
  boot_after(3 * kSecond);
  expect_it_goes_on();
}

TEST_P(PowerLoss, CostsNoStateOnAFallback) {
  spec.protection = Protection::edge;
  spec.deadline_us = 10 * spec.period_us;
  start(spec);
  plant.breakdowns.inflict(Kind::pause, node_of_tracker());
  plant.run(5 * spec.period_us);
  cut_power();
  boot_after(3 * kSecond);
  expect_it_goes_on();
}

TEST_P(PowerLoss, LeavesTheStateOfTheCopyThatWasHeard) {
  spec.standby = true;
  start(spec);
  cut_power();
  boot_after(3 * kSecond);
  expect_it_goes_on();
}

TEST_P(PowerLoss, CostsNoStateThatHasMovedWhileTheLineWasStopped) {
  start(spec);
  plant.stop_line(camera_of(0));
  plant.run(kSecond);
  plant.breakdowns.inflict(Kind::kill, node_of_tracker());
  plant.run(3 * kSecond);
  cut_power();
  plant.start_line(camera_of(0));
  boot_after(3 * kSecond);
  expect_it_goes_on();
}

TEST_P(PowerLoss, DoesNotHideThatAStateHasBegunAnew) {
  plant.agents.programs.on_work = [](const auto& program, const auto&, attachment::Done& done) {
    if (program.name == "track0")
      std::tie(done.cause, done.output) = std::pair(attachment::Cause::nothing, attachment::Buffer());
  };
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(3 * kSecond);
  cut_power();
  plant.agents.programs.on_work = [](const auto&, const auto&, const auto&) {};
  boot_after(3 * kSecond);
  EXPECT_GT(heard().at(0).count, 10);
  EXPECT_TRUE(was_told_of_reset);
}

TEST_P(PowerLoss, BringsNoOldStateBackIfTheStagesNodeFailsToo) {
  start(spec);
  drain(node_of_tracker());
  plant.run(2 * kSecond);
  const NodeIndex second = node_of_tracker();
  cut_power();
  plant.breakdowns.inflict(Kind::kill, second);
  boot_after(3 * kSecond);
  EXPECT_EQ(std::ranges::count(heard(), 1, &States::Turn::count), 2);
  EXPECT_TRUE(was_told_of_reset);
}

class PowerLossOfAHost : public PowerLoss {};

INSTANTIATE_TEST_SUITE_P(Seeds, PowerLossOfAHost, ::testing::Values(1));

TEST_P(PowerLossOfAHost, N1331CannotBeTheOnlyMachineWithAState) {
  Spec full = spec;
  full.stages[1].on = {edge_of(0)};
  full.stages.insert(full.stages.begin(), kMaxStages - full.stages.size(), full.stages[0]);  // no copy can be added
  const RefusalPtr refusal = plant.put(full).refusal;
  ASSERT_TRUE(refusal);
  EXPECT_THAT(refusal->message, HasSubstr("would be lost with edge0"));

  spec.stages[1].on = {edge_of(1)};
  start(spec);
  Layout layout = plant.record.tables().plant->layout();
  layout.nodes[plc_of(0)].hosts = {edge_of(1)};
  plant.breakdowns.inflict(Kind::kill, machine);
  plant.run(3 * kSecond);
  const auto change = admission::change_plant(plant.record.tables(), layout);
  ASSERT_TRUE(std::holds_alternative<RefusalPtr>(change));
  EXPECT_THAT(std::get<RefusalPtr>(change)->message, HasSubstr("its host may not be edge1"));
}

// Release 0.5.0 has admitted such specs.
TEST_P(PowerLossOfAHost, N1331LeavesAChainThatRunsThereItsChanges) {
  start(spec);
  spec.stages[1].on = {edge_of(0)};
  Chain chain = *plant.status("strip");
  EXPECT_TRUE(ledger::lack_of_a_witness(plant.record.tables(), &chain, spec));
  chain.state_witnesses.push_back({plc_of(0), edge_of(0)});
  EXPECT_TRUE(ledger::lack_of_a_witness(plant.record.tables(), &chain, spec)) << "N1932: it has only run there once";
  chain.spec = std::make_shared<const Spec>(spec);
  EXPECT_FALSE(ledger::lack_of_a_witness(plant.record.tables(), &chain, spec));
  chain.state = State::retired;
  EXPECT_TRUE(ledger::lack_of_a_witness(plant.record.tables(), &chain, spec)) << "N1932";
}

}  // namespace
}  // namespace hollowmere::simulation
