// Cameras and PLCs that run no agent, on a whole cluster.

#include <gmock/gmock.h>

#include <set>

#include "analysis/audit.h"
#include "format/read.h"
#include "format/write.h"
#include "model/hosted.h"
#include "repair/what_if.h"
#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

using Kind = Breakdowns::Kind;
using Words = Script::Words;

// All three switches of the ring are passive. The first cell's camera and PLC have the first two edge nodes as hosts.
void host_first_cell(Layout& layout) {
  for (Node& node : layout.nodes) {
    node.passive = node.kind == NodeKind::network_switch;
    node.buffer_bytes = node.passive ? 2'000'000 : 0;
  }
  for (const NodeIndex device : {camera_of(0), plc_of(0)}) layout.nodes[device].hosts = {edge_of(0), edge_of(1)};
}

class Hosted : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  explicit Hosted(const std::function<void(Layout&)>& adapt = host_first_cell) : plant(GetParam(), adapt) {}

  Spec admit(bool is_attached) {
    for (const NodeIndex cell : {0, 1, 2}) plant.start_model("m", edge_of(cell));
    Spec spec = plant.line("c", "m");
    spec.attached = is_attached;
    spec.readmit = true;
    plant.admit(spec);
    plant.run(300 * kMillisecond);
    return spec;
  }
  [[nodiscard]] Condition condition_of(NodeIndex node) const {
    return plant.record.tables().health[node_part(node)].condition;
  }
  [[nodiscard]] NodeIndex cameras_host() const {
    return source_host(*plant.plant, *plant.status("c")->grants.front().grant, camera_of(0));
  }
  void drain(NodeIndex node) { plant.ask(controller::Write{{ledger::SetMode{{node_part(node)}, Mode::draining}}}); }

  Script plant;
};
INSTANTIATE_TEST_SUITE_P(Seeds, Hosted, ::testing::Values(1, 2));

TEST_P(Hosted, ADeadDeviceOrItsCutCableRevokesItsChainsUntilItAnswersAgain) {
  admit(GetParam() == 1);
  for (const NodeIndex device : {camera_of(0), plc_of(0)}) {
    for (const Kind kind : {Kind::silence_node, Kind::silence_link}) {
      ASSERT_NE(plant.breakdowns.inflict(kind, device, plant.plant->ports(device).front().link), nullptr);
      plant.run(1'500 * kMillisecond);
      EXPECT_EQ(plant.status("c")->state, State::revoked);
      EXPECT_EQ(condition_of(device), Condition::failed);
      EXPECT_EQ(condition_of(switch_of(0)), Condition::healthy);
      plant.breakdowns.heal();
      plant.run(4 * kSecond);
      EXPECT_EQ(condition_of(device), Condition::healthy);
      ASSERT_EQ(plant.status("c")->state, State::running);
    }
  }
}

TEST_P(Hosted, ACameraThatDiesAsItsHostsFreezeIsGivenUpWithinTwoSeconds) {
  admit(GetParam() == 1);
  plant.breakdowns.inflict(Kind::silence_node, camera_of(0));
  plant.run(kMillisecond);
  for (Agents::Host& host : plant.agents.hosts()) plant.breakdowns.stall(host, 1'300 * kMillisecond);
  plant.run(1'999 * kMillisecond);
  EXPECT_EQ(plant.status("c")->state, State::revoked);
}

TEST(HostedPlc, HearsNoResultOnBothHostsAfterAShortPauseOfOne) {
  int repairs = 0;
  for (Micros pause_us = 100 * kMillisecond; pause_us <= 400 * kMillisecond; pause_us += 20 * kMillisecond) {
    Script plant(1, [](Layout& layout) {
      host_first_cell(layout);
      layout.nodes[camera_of(0)].hosts = {edge_of(2)};
    });
    plant.start_model("m", edge_of(2));
    Spec spec = plant.line("c", "m");
    spec.deadline_us = 250'000;
    plant.admit(spec);
    plant.run(300 * kMillisecond);
    plant.breakdowns.inflict(Kind::pause, sink_host(*plant.status("c")->duty));
    plant.run(pause_us);
    plant.breakdowns.heal();
    plant.run(kSecond);
    const std::vector<Programs::Frame>& heard = plant.agents.programs.log_of("c").heard;
    repairs += heard.front().agent != heard.back().agent ? 1 : 0;
    std::set<std::int64_t> cycles;
    const auto is_repeated = [&](const Programs::Frame& frame) {
      return frame.cause == attachment::Cause::none && !cycles.insert(frame.instance_us / spec.period_us).second;
    };
    EXPECT_EQ(std::ranges::count_if(heard, is_repeated), 0) << "after a pause of " << pause_us << " us";
  }
  EXPECT_GT(repairs, 0);
}

TEST_P(Hosted, ADrainOfTheHostGivesTheCameraAndThePlcOneTurnInEachPeriod) {
  const Spec spec = admit(true);
  const NodeIndex former = cameras_host();
  drain(former);
  EXPECT_EQ(plant.hears("c", 2 * kSecond), Words{"m"});
  EXPECT_NE(cameras_host(), former);
  const Programs::Log& log = plant.agents.programs.log_of("c");
  for (const std::vector<Programs::Frame>* frames : {&log.sent, &log.heard}) {
    std::set<std::int64_t> cycles;
    for (const Programs::Frame& frame : *frames) cycles.insert(frame.instance_us / spec.period_us);
    EXPECT_EQ(cycles.size(), frames->size());
    EXPECT_EQ(*cycles.rbegin() - *cycles.begin() + 1, std::ssize(cycles));
    EXPECT_NE(frames->front().agent, frames->back().agent);
  }
}

TEST_P(Hosted, ThePlcHearsItsResultsInOrderWhenTheNewHostIsQuicker) {
  for (const NodeIndex cell : {0, 1, 2}) plant.start_model("m", edge_of(cell));
  Spec spec = plant.line("c", "m");
  spec.deadline_us = 150'000;
  spec.stages[0].wcet_us = 15'000;
  spec.stages.resize(3, spec.stages[0]);
  plant.admit(spec);
  plant.run(500 * kMillisecond);
  const NodeIndex former = sink_host(*plant.status("c")->duty);
  spec.stages.clear();
  spec.deadline_us = 20'000;
  plant.ask(controller::Write{{ledger::SetMode{{node_part(former)}, Mode::cordoned}}});
  ASSERT_FALSE(plant.put(spec).refusal);
  plant.run(2 * kSecond);
  ASSERT_NE(sink_host(*plant.status("c")->duty), former);
  EXPECT_TRUE(std::ranges::is_sorted(plant.agents.programs.log_of("c").heard, {}, &Programs::Frame::instance_us));
}

TEST_P(Hosted, AHostThatHasLostItsCableTellsThePlcNothingAfterTheNextHostsFirstResult) {
  for (const NodeIndex cell : {0, 1, 2}) plant.start_model("m", edge_of(cell));
  Spec spec = plant.line("c", "m");
  spec.deadline_us = 150'000;
  plant.admit(spec);
  plant.run(500 * kMillisecond);
  const NodeIndex former = sink_host(*plant.status("c")->duty);
  plant.breakdowns.inflict(Kind::silence_link, former, plant.plant->ports(former).front().link);
  plant.run(2 * kSecond);
  const std::vector<Programs::Frame>& heard = plant.agents.programs.log_of("c").heard;
  const auto first = std::ranges::find_if(heard, [&](const Programs::Frame& frame) { return frame.agent != former; });
  ASSERT_NE(first, heard.end());
  std::set<std::int64_t> cycles;
  for (const Programs::Frame& frame : heard) {
    EXPECT_FALSE(frame.agent == former && frame.instance_us >= first->instance_us && frame.at > first->at)
        << frame.instance_us;
    cycles.insert(frame.instance_us / spec.period_us);
  }
  EXPECT_EQ(*cycles.rbegin() - *cycles.begin() + 1, std::ssize(cycles));
  std::uint64_t missed = 0;
  for (const Delivery& row : plant.agents.deliveries()) missed += row.cycles() - row.on_time;
  EXPECT_EQ(missed, cycles.size() - std::ranges::count(heard, attachment::Cause::none, &Programs::Frame::cause));
}

TEST_P(Hosted, AChangeThatOvertakesTheDrainOfTheHostLosesNoCycle) {
  Spec spec = admit(false);
  spec.stages.clear();
  const NodeIndex former = sink_host(*plant.status("c")->duty);
  plant.ask(controller::Write{{ledger::SetMode{{node_part(former)}, Mode::cordoned}}});
  const Instant at = plant.instant_in(2 * kSecond);
  ASSERT_FALSE(plant.changeover({plant.step(spec)}, at).refusal);
  plant.run(at.plant_us - plant.record.plant_now() - 10 * kMillisecond);
  drain(former);
  plant.run(2 * kSecond);
  for (const Delivery& row : plant.agents.deliveries()) EXPECT_EQ(row.cycles(), row.on_time) << row.id;
}

TEST_P(Hosted, TheAuditTakesARepairThroughAnotherHostForNoStandby) {
  Spec spec = plant.line("c", "m");
  spec.attached = false;
  spec.protection = Protection::full;
  spec.stages.clear();
  plant.admit(spec);
  plant.run(300 * kMillisecond);
  const NodeIndex former = cameras_host();
  plant.breakdowns.inflict(Kind::kill, former);
  plant.run(2 * kSecond);
  ASSERT_NE(cameras_host(), former);
  for (const Record::Status& status : plant.record.history("c"))
    EXPECT_THAT(analysis::audit(*plant.plant, {&status.chain, 1}).faults, ::testing::IsEmpty());
}

TEST_P(Hosted, N2030NorDoesItInAFileOfAChainThatHasLostItsStandby) {
  Spec spec = plant.line("c", "m");
  spec.attached = false;
  spec.standby = true;
  spec.stages[0].on = {edge_of(1), edge_of(2)};
  plant.admit(spec);
  plant.run(300 * kMillisecond);
  const NodeIndex former = cameras_host();
  const NodeIndex other = former == edge_of(0) ? edge_of(1) : edge_of(0);
  plant.breakdowns.inflict(Kind::kill, edge_of(2));
  plant.run(2 * kSecond);
  ASSERT_TRUE(plant.status("c")->standby_missing);
  plant.breakdowns.inflict(Kind::kill, former);
  plant.run(2 * kSecond);
  ASSERT_EQ(cameras_host(), other);
  for (const Record::Status& status : plant.record.history("c")) {
    std::string text;
    format::write_ledger(text, 1, std::vector{status.chain}, *plant.plant);
    EXPECT_THAT(analysis::audit(*plant.plant, format::parse_ledger(text, *plant.plant)).faults, ::testing::IsEmpty());
  }
}

TEST_P(Hosted, N2030AFileSaysWhichGrantsAreTwins) {
  Spec spec = plant.line("c", "m");
  spec.attached = false;
  spec.standby = true;
  plant.admit(spec);
  std::string text;
  format::write_ledger(text, 1, std::vector{plant.status("c")}, *plant.plant);
  const ChainPtr read = format::parse_ledger(text, *plant.plant).front();
  ASSERT_THAT(read->grants, ::testing::SizeIs(2));
  EXPECT_EQ(read->grants[1].twin, read->grants[0].id);
}

TEST_P(Hosted, AHostWithAWrongClockStopsTriggeringTheCameraWhenAnotherTakesOver) {
  const Spec spec = admit(true);
  const NodeIndex former = cameras_host();
  plant.breakdowns.inflict(Kind::skew, former);
  plant.run(1'500 * kMillisecond);
  ASSERT_NE(cameras_host(), former);
  const std::vector<Programs::Frame>& sent = plant.agents.programs.log_of("c").sent;
  std::set<std::int64_t> cycles;
  for (const Programs::Frame& frame : sent) cycles.insert(frame.instance_us / spec.period_us);
  EXPECT_EQ(cycles.size(), sent.size());
}

TEST_P(Hosted, AHostThatWasPausedTakesBackTheCyclesThatAnotherHasCounted) {
  const Spec spec = admit(false);
  const Micros from_us = plant.status("c")->duty->from_us;
  plant.breakdowns.inflict(Kind::pause, sink_host(*plant.status("c")->duty));
  plant.run(3 * kSecond);
  plant.retire("c");
  const Micros until_us = plant.status("c")->duty_ended_us;
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  std::uint64_t counted = 0;
  for (const Delivery& row : plant.agents.deliveries()) counted += row.cycles();
  const std::int64_t due = (until_us - from_us) / spec.period_us;
  EXPECT_NEAR(counted, due, 1);
}

TEST_P(Hosted, AHostThatWasPausedDoesNotTellThePlcThatAnothersResultsWereLost) {
  admit(true);
  const NodeIndex former = sink_host(*plant.status("c")->duty);
  plant.breakdowns.inflict(Kind::pause, former);
  plant.run(3 * kSecond);
  ASSERT_NE(sink_host(*plant.status("c")->duty), former);
  const Programs::Log& log = plant.agents.programs.log_of("c");
  const Micros served_us = log.heard.back().instance_us;
  const std::size_t before = log.heard.size();
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  EXPECT_EQ(std::ranges::count_if(std::span(log.heard).subspan(before),
                                  [&](const Programs::Frame& frame) { return frame.instance_us <= served_us; }),
            0);
}

TEST_P(Hosted, RestoringAPartWithoutAnAgentEndsNoAgentsCut) {
  plant.breakdowns.inflict(Kind::cut_management, edge_of(0));
  for (const NodeIndex node : {switch_of(0), camera_of(0)}) plant.breakdowns.inflict(Kind::silence_node, node);
  plant.run(10 * kMillisecond);
  for (Agents::Host& host : plant.agents.hosts()) {
    plant.agents.tell_of_network(
        host, {.kind = agent::Fault::Kind::restore,
               .nodes = {plant.plant->nodes()[switch_of(0)].id, plant.plant->nodes()[camera_of(0)].id},
               .if_crossed = true});
  }
  plant.run(2 * kSecond);
  EXPECT_EQ(condition_of(edge_of(0)), Condition::unreachable);
}

// These fallbacks run the first stage again, and come to the pacer that they share only after their twin has.
TEST(SharedPacer, GoesToAFallbackThatBeginsWithAJob) {
  for (const std::int32_t bytes : {100, 10'000}) {
    for (const std::int32_t deadline_us : {100'000, 140'000}) {
      Script plant(1, host_first_cell);
      for (const NodeIndex cell : {0, 1, 2}) plant.start_model("m", edge_of(cell));
      Spec spec = plant.line("c", "m");
      std::tie(spec.protection, spec.deadline_us, spec.period_us) = std::tuple(Protection::edge, deadline_us, 40'000);
      spec.stages[0].out_bytes = bytes;
      spec.stages[0].on = {edge_of(0)};
      spec.stages.resize(3, spec.stages[0]);
      spec.stages[1].on = {edge_of(1), edge_of(2)};
      plant.admit(spec);
      plant.run(500 * kMillisecond);
      const bool is_on_first = uses(*plant.plant, *plant.status("c")->grants.front().grant, node_part(edge_of(1)));
      for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
      plant.breakdowns.inflict(Kind::kill, edge_of(is_on_first ? 1 : 2));
      plant.run(500 * kMillisecond);
      EXPECT_EQ(plant.hears("c", kSecond), Words{"m"}) << deadline_us << " " << bytes;
    }
  }
}

// In some seeds an agent is late to call the leader, which then takes the dead ones to be waiting for their handshakes.
TEST(DeadServers, AreBlamedBeforeTheirWaysAfterAllControllersHaveRestarted) {
  for (std::uint64_t seed = 1; seed <= 16; ++seed) {
    Script plant(seed, host_first_cell);
    for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
    for (const NodeIndex cell : {0, 2}) plant.breakdowns.inflict(Kind::kill, edge_of(cell));
    plant.run(1'300 * kMillisecond);
    for (Member member = 0; member < 3; ++member) plant.controllers.group.start(member);
    const auto has_failed = [&] {
      return plant.record.tables().health[node_part(edge_of(0))].condition == Condition::failed;
    };
    plant.world.run_until(3 * kSecond, [&] { return has_failed() || !plant.record.tables().bad_ways.empty(); });
    EXPECT_TRUE(has_failed()) << seed;
  }
}

TEST(HostedAcrossATrunk, HasNoWayAroundItInAWhatIf) {
  Script plant(1, [](Layout& layout) {
    host_first_cell(layout);
    layout.nodes[camera_of(0)].hosts = {edge_of(1)};
  });
  Spec spec = plant.line("c", "m");
  spec.attached = false;
  plant.admit(spec);
  const PartIndex trunk = part_of(plant.status("c")->grants.front().grant->hops[1].resource);
  const repair::Forecast forecast = repair::what_if(plant.record.tables(), {trunk}, false);
  ASSERT_EQ(forecast.lost.size(), 1);
  EXPECT_TRUE(forecast.lost.front().unavoidable);
}

// Only two switches of the ring have agents, so keep-alives cannot tell which of the other half's parts is cut.
class HostedOnABareSwitch : public Hosted {
 protected:
  HostedOnABareSwitch()
      : Hosted([](Layout& layout) {
          host_first_cell(layout);
          for (Link& link : layout.links) {
            if (link.a == edge_of(0) || link.b == edge_of(0)) (link.a == edge_of(0) ? link.b : link.a) = switch_of(2);
            for (const NodeIndex device : {camera_of(0), plc_of(0)}) {
              if (link.a == device || link.b == device) link.trees = TreeList{{0, 1, 2}};
            }
          }
        }) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, HostedOnABareSwitch, ::testing::Values(1, 2));

TEST_P(HostedOnABareSwitch, ThePingsFindTheCutAndTheChainGoesRoundTheOtherWay) {
  admit(GetParam() == 1);
  const LinkIndex cut = index_of_resource(plant.status("c")->grants.front().grant->hops[1].resource);
  plant.breakdowns.inflict(Kind::silence_link, switch_of(0), cut);
  plant.run(1'900 * kMillisecond);
  const ChainPtr chain = plant.status("c");
  ASSERT_EQ(chain->state, State::running);
  EXPECT_FALSE(plant.breakdowns.crosses(chain->grants.front(), {link_part(cut)}));
  EXPECT_EQ(plant.record.tables().health[link_part(cut)].condition, Condition::failed);
  EXPECT_EQ(condition_of(switch_of(0)), Condition::healthy);
  EXPECT_EQ(condition_of(camera_of(0)), Condition::healthy);
}

}  // namespace
}  // namespace hollowmere::simulation
