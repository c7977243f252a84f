// Triggered chains: each part that a source pushes gets one word at its sink, in order, and within the deadline of its
// trigger.

#include <gmock/gmock.h>
#include <cstdlib>
#include <sstream>

#include "analysis/pool.h"
#include "ledger/tables.h"
#include "model/hosted.h"
#include "model/segment.h"
#include "replica/tally.h"
#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

using attachment::Cause;
using Kind = Breakdowns::Kind;

enum class Wiring : std::uint8_t { agent_switches, one_host, two_hosts };

// A camera in the first cell and a PLC in the last. Each edge node has "m".
class PartLine : public Script {
 public:
  explicit PartLine(Wiring wiring, std::uint64_t seed = 1)
      : Script(seed, [wiring](Layout& layout) {
          if (wiring == Wiring::agent_switches) return;
          for (Node& node : layout.nodes) {
            node.passive = node.kind == NodeKind::network_switch;
            node.buffer_bytes = node.passive ? 2'000'000 : 0;
          }
          layout.nodes[camera_of(0)].hosts = {edge_of(0)};
          layout.nodes[plc_of(2)].hosts = {edge_of(2)};
          if (wiring == Wiring::one_host) return;
          layout.nodes[camera_of(0)].hosts.push_back(edge_of(1));
          layout.nodes[plc_of(2)].hosts.push_back(edge_of(1));
        }) {
    for (const NodeIndex cell : {0, 1, 2}) start_model("m", edge_of(cell));
    spec.sink = plc_of(2);
    spec.deadline_us = 150'000;
    spec.trigger = {60'000, 1};
    spec.recipes = {{"1", "1"}, {"2", "2"}};
  }

  ~PartLine() { EXPECT_NO_THROW(parts.require_accounted_for()); }
  PartLine(const PartLine&) = delete;
  PartLine& operator=(const PartLine&) = delete;

  // Each of the camera's hosts gets the picture, so long after its trigger.
  void trigger(Micros cable_us = 0, bool has_picture = true) {
    const attachment::Program source{attachment::Role::source, plant->nodes()[camera_of(0)].id, spec.id};
    attachment::Push push = parts.trigger(source, world.any_of(std::array{"", "1", "2"}), spec.bytes, tag_bytes);
    if (!has_picture) push.frame.reset();
    world.after(cable_us, [this, push, cable_us] {
      for (const NodeIndex node : possible_hosts(*plant, camera_of(0))) {
        if (const Agents::Host& host = agents.host_of(node); host.machine) host.machine->push(push, cable_us);
      }
    });
  }

  // As close together as the spec allows, or with pauses.
  void run_parts(Micros span) {
    for (const Micros end = world.now() + span; world.now() < end;) {
      const std::uint32_t burst = 1 + world.below(spec.trigger.burst);
      for (std::uint32_t part = 0; part < burst; ++part) trigger();
      run(burst * spec.trigger.min_gap_us + (world.percent(50) ? 0 : world.between(0, 100'000)));
    }
    run(spec.deadline_us);
  }

  [[nodiscard]] const Parts::Log& log() { return parts.log_of(spec.id); }
  [[nodiscard]] std::vector<Parts::Heard> heard() {
    return log().heard.empty() ? std::vector<Parts::Heard>() : log().heard.begin()->second;
  }
  // The causes of the parts from that one on, with `absent` for one that has had no word.
  [[nodiscard]] std::vector<Cause> causes(std::size_t first = 0) {
    std::vector<Cause> all(log().pushed.size(), Cause::absent);
    for (const Parts::Heard& word : heard()) {
      const bool is_in_time = word.at <= log().pushed[word.number].at + spec.deadline_us;
      all[word.number] = word.cause == Cause::none && !is_in_time ? Cause::late : word.cause;
    }
    return {all.begin() + static_cast<std::ptrdiff_t>(first), all.end()};
  }
  void expect_results_for(Micros span) {
    const std::size_t first = log().pushed.size();
    run_parts(span);
    EXPECT_THAT(causes(first), ::testing::Each(Cause::none));
  }
  // Those that an agent took, and that have neither had a word nor been counted as skipped.
  [[nodiscard]] std::size_t untold() {
    std::size_t count = std::ranges::count_if(log().pushed, [](const auto& one) { return !one.takers.empty(); });
    for (const Parts::Heard& word : heard()) count -= 1 + word.skipped;
    return count;
  }
  // The words after the first before which nobody knows how many parts are missing.
  [[nodiscard]] std::size_t doubts() { return std::ranges::count_if(heard(), &Parts::Heard::may_have_skipped) - 1; }
  [[nodiscard]] const Grant& grant() const { return *status(spec.id)->grants.front().grant; }
  [[nodiscard]] NodeIndex stages_node() const { return grant().programs.front().node; }
  [[nodiscard]] NodeIndex cameras_host() const { return source_host(*plant, grant(), camera_of(0)); }
  void set_mode(NodeIndex node, Mode mode) { ask(controller::Write{{ledger::SetMode{{node_part(node)}, mode}}}); }

  Parts& parts = agents.programs.parts;
  Spec spec = line("c", "m");
  std::size_t tag_bytes = 4;
};

class TriggeredLine : public ::testing::TestWithParam<Wiring> {};
INSTANTIATE_TEST_SUITE_P(Wirings, TriggeredLine,
                         ::testing::Values(Wiring::agent_switches, Wiring::one_host, Wiring::two_hosts));

TEST_P(TriggeredLine, EachPartOfABurstHasItsResultWithinTheDeadlineOfItsTrigger) {
  for (const std::int32_t burst : {1, 5}) {
    PartLine plant(GetParam());
    plant.spec.trigger = {20'000, burst};
    plant.admit(plant.spec);
    plant.expect_results_for(3 * kSecond);
    EXPECT_THAT(plant.log().of_path, ::testing::Each(::testing::Field(&Parts::Heard::cause, Cause::nothing)));
  }
}

TEST_P(TriggeredLine, AdmissionShortensTheStandingPeriodUntilThePathFits) {
  PartLine plant(GetParam());
  plant.spec.trigger.burst = 7;
  plant.spec.deadline_us = 7 * plant.spec.period_us + 1;
  plant.admit(plant.spec);
  EXPECT_LT(plant.status("c")->spec->period_us, plant.spec.period_us);
  plant.expect_results_for(2 * kSecond);
}

TEST(TriggeredCamera, ItsPictureCrossesTheCableInTheTimeThatIsBookedForThat) {
  PartLine plant(Wiring::one_host);
  plant.spec.bytes = 20'000;
  plant.spec.deadline_us = 70'000;
  plant.spec.trigger.min_gap_us = plant.spec.period_us;
  plant.admit(plant.spec);
  const Micros cable_us = Micros{plant.grant().hops.front().runs.front().count} * plant.plant->timing().slot_us;
  ASSERT_GT(cable_us, 2'000);
  for (int part = 0; part < 200; ++part) {
    plant.trigger(cable_us - 500);
    plant.run(plant.spec.period_us + 137);
  }
  plant.run(kSecond);
  EXPECT_THAT(plant.causes(), ::testing::Each(Cause::none));
}

TEST_P(TriggeredLine, FramesBeyondTheRateGetAWordAndDelayNoOther) {
  PartLine plant(GetParam());
  plant.spec.deadline_us = 70'000;
  plant.admit(plant.spec);
  plant.admit(plant.line("other", "m", 1));
  for (int part = 0; part < 600; ++part) {
    plant.trigger();
    plant.run(plant.world.between(1'000, 8'000));
  }
  plant.run(kSecond);
  const std::vector<Cause> causes = plant.causes();
  std::size_t in_free_room = 0;
  for (std::size_t number = 0; number < causes.size(); ++number) {
    const bool is_beyond = plant.log().pushed[number].is_beyond_rate;
    EXPECT_THAT(causes[number], ::testing::AnyOf(Cause::none, is_beyond ? Cause::late : Cause::none)) << number;
    in_free_room += is_beyond && causes[number] == Cause::none ? 1 : 0;
  }
  EXPECT_GT(in_free_room, 20);
  EXPECT_THAT(plant.agents.programs.log_of("other").heard,
              ::testing::Each(::testing::Field(&Programs::Frame::cause, Cause::none)));
}

TEST(TriggeredCamera, ThePartsThatADeadPathHasLostAreToldByTheirTagsOrCounted) {
  for (const std::size_t tag_bytes : {4, 64}) {
    PartLine plant(Wiring::agent_switches);
    plant.tag_bytes = tag_bytes;
    plant.spec.readmit = true;
    plant.spec.stages[0].on = {edge_of(1)};
    plant.admit(plant.spec);
    plant.run_parts(kSecond);
    plant.breakdowns.inflict(Kind::kill, edge_of(1));
    plant.run_parts(kSecond);
    plant.breakdowns.heal();
    plant.run_parts(8 * kSecond);
    EXPECT_THAT(plant.causes(), ::testing::Contains(::testing::AnyOf(Cause::lost, Cause::no_grant)));
    EXPECT_EQ(plant.untold(), 0);
    EXPECT_EQ(std::ranges::any_of(plant.heard(), &Parts::Heard::skipped), tag_bytes == 64);
    plant.expect_results_for(kSecond);
  }
}

TEST(TriggeredCamera, WithAnHourBetweenPartsASinkHearsOfALostPathAndItsRepairWithinTwoSeconds) {
  PartLine plant(Wiring::agent_switches);
  plant.spec.trigger.min_gap_us = kLongestGap;
  plant.spec.deadline_us = 10 * kSecond;
  plant.admit(plant.spec);
  plant.run(kSecond);
  const NodeIndex node = plant.stages_node();
  const std::size_t before = plant.log().of_path.size();
  EXPECT_EQ(plant.log().of_path.back().cause, Cause::nothing);
  plant.breakdowns.inflict(Kind::kill, node);
  plant.run(2 * kSecond);
  EXPECT_THAT(std::span(plant.log().of_path).subspan(before),
              ::testing::Contains(::testing::Field(&Parts::Heard::cause, ::testing::Ne(Cause::nothing))));
  EXPECT_EQ(plant.log().of_path.back().cause, Cause::nothing);
  EXPECT_EQ(plant.status("c")->state, State::running);
  EXPECT_NE(plant.stages_node(), node);
}

TEST(TriggeredCamera, AResultIsHeldUntilItsTimeAfterTheTriggerAndThePathIsToldMeanwhile) {
  PartLine plant(Wiring::two_hosts);
  plant.spec.deadline_us = 5 * kSecond;
  plant.spec.deliver_at_us = 4 * kSecond;
  plant.admit(plant.spec);
  plant.expect_results_for(kSecond);
  for (const Parts::Heard& word : plant.heard())
    EXPECT_NEAR(word.at - plant.log().pushed[word.number].at, plant.spec.deliver_at_us, 1'000);
  EXPECT_GT(plant.log().of_path.size(), 15);
  EXPECT_THAT(plant.log().of_path, ::testing::Each(::testing::Field(&Parts::Heard::cause, Cause::nothing)));
}

TEST(TriggeredCamera, N2804ACauseComesNoSoonerThanAResultWould) {
  PartLine plant(Wiring::two_hosts);
  plant.spec.bytes = 200'000;
  plant.spec.deadline_us = 400'000;
  plant.spec.deliver_at_us = 300'000;
  plant.admit(plant.spec);
  for (int part = 0; part < 60; ++part) {
    if (part == 30) plant.set_mode(plant.cameras_host(), Mode::draining);
    plant.trigger();
    plant.run(7'000);
    plant.trigger();  // beyond the rate
    plant.run(60'000);
    plant.trigger(0, false);
    plant.run(61'300);
  }
  plant.run(kSecond);
  ASSERT_GT(plant.heard().size(), 150);
  for (const Parts::Heard& word : plant.heard())
    EXPECT_GT(word.at - plant.log().pushed[word.number].at, plant.spec.deliver_at_us - 1'000) << word.number;
}

TEST(TriggeredCamera, N2743NoTwoHostsTakeAPartBeforeACamerasFirstStint) {
  PartLine plant(Wiring::two_hosts);
  plant.admit(plant.spec);
  plant.run_parts(500 * kMillisecond);
  const NodeIndex former = plant.cameras_host();
  plant.set_mode(former, Mode::draining);
  plant.run(400 * kMillisecond);
  ASSERT_NE(plant.cameras_host(), former);
  for (const NodeIndex camera : {camera_of(2), camera_of(0)}) {
    plant.spec.source = camera;
    const ChangeId change = plant.put(plant.spec).changes.at(0);
    if (camera == camera_of(0)) break;
    plant.world.run_until(kSecond, [&] { return plant.state_of(change) == ChangeState::trial; });
    ASSERT_FALSE(plant.commit(change).refusal);
    plant.run(700 * kMillisecond);
  }
  for (int part = 0; part < 20; ++part) {
    plant.trigger();
    plant.run(plant.spec.trigger.min_gap_us);
  }
  for (const Parts::Pushed& part : plant.log().pushed) EXPECT_LE(part.takers.size(), 1);
}

TEST_P(TriggeredLine, APoolsSeatHasResultsForItsShareOfIndependentCameras) {
  PartLine plant(GetParam());
  plant.spec.pool = {.min_gap_us = kSecond, .cameras = 90, .seats = 3, .seat = 1};
  plant.spec.max_miss = kMaxMiss / 2;
  ASSERT_TRUE(analysis::derive_trigger(plant.spec));
  plant.admit(plant.spec);
  std::vector<Micros> phases(plant.spec.pool.cameras);
  for (Micros& phase_us : phases) phase_us = plant.world.between(0, kSecond - 1);
  std::ranges::sort(phases);
  const Micros began_us = plant.world.now();
  for (std::size_t frame = 0; frame < 3 * phases.size(); frame += plant.spec.pool.seats) {
    const auto round = static_cast<Micros>(frame / phases.size());
    plant.run(began_us + round * kSecond + phases[frame % phases.size()] - plant.world.now());
    plant.trigger();
  }
  plant.run(plant.spec.deadline_us);
  EXPECT_THAT(plant.causes(), ::testing::Each(Cause::none));
}

TEST(TriggeredCamera, N2801TheSinksNextHostTellsOfThePathOnlyAfterTheLastHeldResult) {
  PartLine plant(Wiring::two_hosts);
  plant.spec.deadline_us = 700'000;
  plant.spec.deliver_at_us = 600'000;
  plant.admit(plant.spec);
  plant.run_parts(kSecond);
  for (int round = 0; round < 4; ++round) {
    SCOPED_TRACE(round);
    const NodeIndex former = plant.heard().back().agent;
    const NodeIndex next = former == edge_of(1) ? edge_of(2) : edge_of(1);
    // That program then knows nothing of the count that its host has kept from an earlier stint.
    plant.parts.end_process({attachment::Role::sink, plant.plant->nodes()[plc_of(2)].id, "c"}, next);
    const std::size_t before = plant.log().of_path.size();
    plant.set_mode(former, Mode::draining);
    plant.expect_results_for(2 * kSecond);
    plant.set_mode(former, Mode::open);
    Micros last_us = 0;
    for (const Parts::Heard& word : plant.heard()) last_us = word.agent == former ? word.at : last_us;
    const auto of_path = std::span(plant.log().of_path).subspan(before);
    const auto first = std::ranges::find(of_path, next, &Parts::Heard::agent);
    ASSERT_NE(first, of_path.end());
    EXPECT_GT(first->at, last_us);
  }
  EXPECT_EQ(plant.doubts(), 0);
}

// The host's last instance had no part, and came sooner after its release than the first of its next stint does.
TEST(TriggeredCamera, N2803AHostThatGetsTheSinkBackDoesNotCallThePathLost) {
  PartLine plant(Wiring::two_hosts);
  plant.spec.trigger.min_gap_us = plant.spec.period_us = 200'000;
  plant.spec.deadline_us = 400'000;
  plant.admit(plant.spec);
  const auto run_without = [&](NodeIndex host, int periods) {
    plant.set_mode(host, Mode::draining);
    for (int part = 0; part < periods; ++part) {
      plant.run(plant.spec.period_us);
      plant.trigger();
    }
    plant.set_mode(host, Mode::open);
    EXPECT_NE(plant.heard().back().agent, host);
  };
  for (int periods = 6; periods <= 10; ++periods) {
    SCOPED_TRACE(periods);
    plant.run(2 * kSecond);
    run_without(plant.log().of_path.back().agent, periods);
    run_without(plant.heard().back().agent, 6);
  }
  EXPECT_THAT(plant.log().of_path, ::testing::Each(::testing::Field(&Parts::Heard::cause, Cause::nothing)));
}

TEST(TriggeredCamera, ATrialStaysOpenUntilAPartHasTestedIt) {
  PartLine plant(Wiring::one_host);
  plant.spec.trigger.min_gap_us = kLongestGap;
  plant.start_model("new", edge_of(1));
  plant.admit(plant.spec);
  plant.spec.stages[0].program = "new";
  const ChangeId change = plant.put(plant.spec).changes.at(0);
  plant.run(70 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::trial);
  plant.trigger();
  plant.run(kSecond);
  EXPECT_THAT(plant.causes(), ::testing::ElementsAre(Cause::none));
  EXPECT_EQ(plant.state_of(change), ChangeState::committed);
}

TEST(TriggeredCamera, NeitherAFirstPutNorADrainWaitsForAPart) {
  for (const bool is_in_trial : {false, true}) {
    SCOPED_TRACE(is_in_trial);
    PartLine plant(Wiring::two_hosts);
    plant.spec.trigger.min_gap_us = kLongestGap;
    plant.admit(plant.spec);
    EXPECT_EQ(plant.status("c")->state, State::running);
    plant.spec.recipes.push_back({"3", "3"});
    if (is_in_trial) plant.put(plant.spec);
    plant.run(3 * kSecond);
    const NodeIndex host = plant.cameras_host();
    plant.set_mode(host, Mode::draining);
    plant.run(5 * kSecond);
    EXPECT_NE(plant.cameras_host(), host);
    plant.trigger();
    plant.run(kSecond);
    EXPECT_THAT(plant.causes(), ::testing::ElementsAre(Cause::none));
  }
}

// With no instance to spare, and the camera's host changing at any point of a burst.
TEST(TriggeredCamera, ADrainOfItsHostLosesNoPartInAnyPhase) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    PartLine plant(Wiring::two_hosts, seed);
    plant.spec.period_us = 20'000;
    plant.spec.trigger = {plant.spec.period_us, std::array{1, 2, 8}[seed % 3]};
    plant.spec.deadline_us = 250'000;
    plant.spec.id = "c" + std::to_string(seed);
    plant.admit(plant.spec);
    for (int round = 0; round < 4; ++round) {
      const NodeIndex host = plant.cameras_host();
      plant.world.after(plant.world.between(200'000, 300'000), [&] {
        const ledger::Command drain{ledger::SetMode{{node_part(host)}, Mode::draining}};
        plant.controllers.call(*plant.controllers.group.leader(), controller::Write{drain}, [](const auto&) {});
      });
      const std::size_t first = plant.log().pushed.size();
      for (int part = 0; part < plant.spec.trigger.burst - 1; ++part) plant.trigger();
      for (int part = 0; part < 100; ++part) {
        plant.trigger();
        plant.run(plant.spec.period_us + 37);
      }
      plant.run(kSecond);
      EXPECT_THAT(plant.causes(first), ::testing::Each(Cause::none)) << round;
      EXPECT_NE(plant.cameras_host(), host);
      plant.set_mode(host, Mode::open);
    }
    EXPECT_EQ(plant.doubts(), 0);
  }
}

TEST(TriggeredCamera, ANewSpecKeepsItsPhaseAndLosesNoPart) {
  PartLine plant(Wiring::two_hosts);
  plant.spec.period_us = 20'000;
  plant.spec.trigger.min_gap_us = plant.spec.period_us;
  plant.admit(plant.spec);
  const std::int32_t phase_us = plant.grant().release_us;
  for (int round = 0; round < 4; ++round) {
    plant.spec.stages[0].wcet_us += 500;
    plant.spec.bytes += 3'000;
    const ChangeId change = plant.put(plant.spec).changes.at(0);
    plant.spec.bytes -= 3'000;  // of the pictures, which the former spec must take too
    plant.expect_results_for(2 * kSecond);
    plant.spec.bytes += 3'000;
    EXPECT_EQ(plant.state_of(change), ChangeState::committed);
    EXPECT_EQ(plant.grant().release_us, phase_us);
  }
}

TEST(TriggeredCamera, EachPartThatANewChainTakesHasItsResult) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    PartLine plant(Wiring::one_host, seed);
    plant.spec.period_us = 20'000;
    plant.spec.trigger = {plant.spec.period_us, 2};
    plant.put(plant.spec);
    for (int burst = 0; burst < 25; ++burst) {
      plant.trigger();
      plant.trigger();
      plant.run(2 * plant.spec.period_us);
    }
    plant.run(kSecond);
    ASSERT_THAT(plant.heard(), ::testing::Not(::testing::IsEmpty()));
    EXPECT_THAT(plant.heard(), ::testing::Each(::testing::Field(&Parts::Heard::cause, Cause::none)));
    EXPECT_EQ(plant.untold(), 0);
  }
}

TEST(TriggeredCamera, AModelThatFailsItsPartsIsTakenBackHoweverFarApartTheyAre) {
  PartLine plant(Wiring::one_host);
  plant.spec.trigger.min_gap_us = 5 * kSecond;
  plant.start_model("bad", edge_of(1), Mood::failing);
  plant.admit(plant.spec);
  Spec bad = plant.spec;
  bad.stages[0].program = "bad";
  const ChangeId change = plant.put(bad).changes.at(0);
  plant.run(kSecond);
  plant.run_parts(14 * kSecond);
  EXPECT_EQ(plant.state_of(change), ChangeState::aborted);
  EXPECT_THAT(plant.causes(), ::testing::Each(Cause::failed));
  plant.expect_results_for(kSecond);
}

TEST_P(TriggeredLine, DrainsAndChangesLoseNoPart) {
  PartLine plant(GetParam());
  plant.spec.trigger.min_gap_us = plant.spec.period_us;
  plant.admit(plant.spec);
  for (int round = 0; round < 4; ++round) {
    SCOPED_TRACE(round);
    const NodeIndex node = plant.stages_node();
    const bool may_leave = GetParam() != Wiring::one_host || node == edge_of(1);
    plant.world.after(300 * kMillisecond + round * 7'000, [&, round] {
      plant.spec.stages[0].out_bytes += round % 2;
      const ledger::Command command = round % 2 == 0 && may_leave
                                          ? ledger::Command{ledger::SetMode{{node_part(node)}, Mode::draining}}
                                          : ledger::Command{ledger::Decide{{plant.step(plant.spec)}}};
      plant.controllers.call(*plant.controllers.group.leader(), controller::Write{command}, [](const auto&) {});
    });
    plant.expect_results_for(3 * kSecond);
    plant.set_mode(node, Mode::open);
  }
  EXPECT_EQ(plant.doubts(), 0);
}

TEST(TriggeredGraph, EachSinkHearsOfEachPartAlsoAfterAJoin) {
  PartLine plant(Wiring::agent_switches);
  Spec& spec = plant.spec;
  spec.stages.resize(3, spec.stages.front());
  spec.stages[1].from = {sent_by(spec.source)};
  spec.stages[2].from = {made_by(0), made_by(1)};
  spec.other_sinks = {{.node = plc_of(1), .from = made_by(0), .deadline_us = 100'000}};
  plant.admit(spec);
  plant.expect_results_for(2 * kSecond);
  ASSERT_EQ(plant.log().heard.size(), 2);
  for (const auto& [sink, words] : plant.log().heard) {
    EXPECT_EQ(words.size(), plant.log().pushed.size());
    EXPECT_THAT(words, ::testing::Each(::testing::Field(&Parts::Heard::cause, Cause::none)));
  }
}

TEST(TriggeredCamera, AStandbyOrAFallbackCarriesItsPartsWhileNoControllerRuns) {
  for (const bool is_standby : {true, false}) {
    PartLine plant(Wiring::agent_switches);
    plant.spec.standby = is_standby;
    plant.spec.protection = is_standby ? Protection::none : Protection::edge;
    plant.admit(plant.spec);
    plant.expect_results_for(kSecond);
    const NodeIndex node = plant.stages_node();
    for (const Member member : {0, 1, 2}) plant.controllers.group.crash(member);
    plant.breakdowns.inflict(Kind::kill, node);
    is_standby ? plant.expect_results_for(200 * kMillisecond) : plant.run_parts(200 * kMillisecond);
    plant.expect_results_for(2 * kSecond);
    EXPECT_EQ(plant.untold(), 0);
  }
}

TEST_P(TriggeredLine, AChainChangesFromAPeriodToATriggerAndToAnotherStandingPeriod) {
  PartLine plant(GetParam());
  plant.admit(plant.line("c", "m"));
  plant.spec.sink = plc_of(0);
  for (const std::int32_t period_us : {20'000, 10'000, 20'000}) {
    plant.spec.period_us = period_us;
    const ChangeId change = plant.put(plant.spec).changes.at(0);
    if (plant.log().pushed.empty()) plant.run(500 * kMillisecond);
    plant.expect_results_for(2 * kSecond);
    EXPECT_EQ(plant.state_of(change), ChangeState::committed);
  }
}

void suffer_faults(Wiring wiring, std::uint64_t seed) {
  SCOPED_TRACE(seed);
  PartLine plant(wiring, seed);
  World& world = plant.world;
  plant.spec.readmit = true;
  plant.spec.trigger = {world.any_of(std::array<Micros, 3>{20'000, 50'000, 300'000}), world.percent(50) ? 1 : 4};
  plant.spec.deadline_us = 250'000;
  plant.spec.bytes = static_cast<std::int32_t>(world.spread(100, 10'000));
  if (world.percent(30)) plant.spec.protection = Protection::edge;
  plant.tag_bytes = world.percent(50) ? 4 : 64;
  plant.admit(plant.spec);
  plant.expect_results_for(kSecond);
  // Only a failure that takes a device to another host can leave a count unknown.
  bool has_lost_an_end = false;
  for (int fault = 0; fault < 2; ++fault) {
    const NodeIndex node = world.percent(60) ? plant.stages_node() : edge_of(world.below(3));
    const Kind kind = world.any_of(std::array{Kind::kill, Kind::pause, Kind::silence_link, Kind::cut_management});
    const auto hosts = [&](NodeIndex device) { return std::ranges::count(possible_hosts(*plant.plant, device), node); };
    has_lost_an_end |=
        hosts(camera_of(0)) + hosts(plc_of(2)) > 0 && wiring == Wiring::two_hosts && kind != Kind::cut_management;
    world.after(world.between(0, 100'000),
                [&] { plant.breakdowns.inflict(kind, node, plant.plant->ports(node).front().link); });
    plant.run_parts(world.spread(100'000, 3 * kSecond));
    plant.breakdowns.heal();
    plant.run_parts(8 * kSecond);
    plant.expect_results_for(kSecond);
  }
  if (!has_lost_an_end) {
    EXPECT_EQ(plant.untold(), 0);
    EXPECT_EQ(plant.doubts(), 0);
  }
}

TEST(TriggeredCamera, AHostThatGetsTheSinkBackRepeatsNothingThatTheOtherHasTold) {
  for (const std::uint64_t seed : {151, 333, 427}) suffer_faults(Wiring::two_hosts, seed);
}

// A false alarm may give the sink to its other host for a few instances.
TEST(TriggeredCamera, N2584APauseOfTheSinksHostLosesNoCountUnlessTheOtherTellsAPart) {
  std::size_t kept = 0;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    PartLine plant(Wiring::two_hosts, seed);
    plant.spec.trigger.min_gap_us = plant.spec.period_us;
    plant.admit(plant.spec);
    plant.run_parts(kSecond);
    const NodeIndex host = plant.heard().back().agent;
    plant.breakdowns.inflict(Kind::pause, host);
    plant.world.after(static_cast<Micros>(seed) * 25'000, [&] { plant.breakdowns.heal(); });
    plant.run_parts(4 * kSecond);
    if (std::ranges::count(plant.heard(), host, &Parts::Heard::agent) < std::ssize(plant.heard())) continue;
    ++kept;
    EXPECT_EQ(plant.untold(), 0);
    EXPECT_EQ(plant.doubts(), 0);
  }
  EXPECT_GE(kept, 6);
}

// The backup's stints do not show that the other host has had the sink. A host that had only just got the sink then,
// and had told no part, still has the count that it was handed.
void undo_a_drain(std::uint64_t seed, bool follows_a_drain) {
  SCOPED_TRACE(::testing::Message() << seed << (follows_a_drain ? " after a drain" : ""));
  PartLine plant(Wiring::two_hosts, seed);
  plant.admit(plant.spec);
  plant.run_parts(kSecond);
  const auto sinks_host = [&] { return sink_host(*plant.plant, plant.grant(), plc_of(2)); };
  if (const NodeIndex first = sinks_host(); follows_a_drain) {
    plant.set_mode(first, Mode::draining);
    plant.run(2 * kSecond);
    plant.set_mode(first, Mode::open);
  }
  const NodeIndex host = sinks_host();
  ledger::Tables backup = ledger::decode_tables(ledger::encode_tables(plant.record.tables()));
  plant.set_mode(host, Mode::draining);
  if (follows_a_drain) plant.run(kSecond);
  for (int round = 0; round < 20 && plant.heard().back().agent == host; ++round) plant.run_parts(1);
  plant.run_parts(static_cast<Micros>(seed % 12) * 200 * kMillisecond);
  ASSERT_NE(plant.heard().back().agent, host);
  for (const Member member : {0, 1, 2}) plant.controllers.group.crash(member);
  ledger::begin_epoch(backup, 2, 1'000'000);
  // The last listeners are the rules for changes, which go by what clients were told in the lost history.
  plant.record.on_applied.pop_back();
  plant.record.on_revision.pop_back();
  plant.record.restore(backup);
  plant.controllers.group.seed(0, {Tally::kLineage.cluster, 2, 2}, bytes_of(ledger::encode_tables(backup)));
  plant.controllers.group.start_all();
  plant.run_parts(4 * kSecond);
  plant.expect_results_for(kSecond);
  EXPECT_EQ(plant.heard().back().agent, host);
}

TEST(TriggeredCamera, N3025ARestoreThatGivesTheSinkBackRepeatsNothingThatTheOtherHostHasTold) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    for (const bool follows_a_drain : {false, true}) undo_a_drain(seed, follows_a_drain);
  }
}

TEST(TriggeredCamera, OneHostOrTheOtherTakesEachPartOfABurstThatSpansAMove) { suffer_faults(Wiring::two_hosts, 5279); }

TEST(TriggeredCamera, AChainThatIsAdmittedAgainTellsOfThePartsThatWereLostBeforeItWasRevoked) {
  for (const std::uint64_t seed : {1046, 2114, 2138, 2170}) suffer_faults(Wiring::one_host, seed);
}

// HOLLOWMERE_PART_SEEDS="FIRST COUNT" runs others.
TEST_P(TriggeredLine, UnderRandomFaultsEachPartHasOneWordInOrder) {
  std::uint64_t first = 1;
  std::uint64_t count = 12;
  if (const char* given = std::getenv("HOLLOWMERE_PART_SEEDS")) std::istringstream(given) >> first >> count;
  for (std::uint64_t seed = first; seed < first + count; ++seed) suffer_faults(GetParam(), seed);
}

}  // namespace
}  // namespace hollowmere::simulation
