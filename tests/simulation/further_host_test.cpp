// A device gets another host, of which its only one has not heard from a controller.

#include <gmock/gmock.h>

#include "admission/plant_change.h"
#include "ledger/tables.h"
#include "model/timers.h"
#include "replica/tally.h"
#include "simulation/script.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

using Kind = Breakdowns::Kind;

class FurtherHost : public ::testing::Test {
 protected:
  // The simulation starts programs only on the hosts of its first plant, so that has both.
  explicit FurtherHost(NodeIndex host = edge_of(2)) : further(host) {
    EXPECT_FALSE(plant.ask(controller::Write{{with_hosts({edge_of(0)})}}).refusal);
    for (const NodeIndex cell : {0, 1, 2}) plant.start_model("m", edge_of(cell));
    spec.deadline_us = 150'000;
    spec.stages[0].on = {edge_of(0)};
    plant.admit(spec);
    plant.run(500 * kMillisecond);
  }

  [[nodiscard]] ledger::SetPlant with_hosts(const std::vector<NodeIndex>& hosts) const {
    Layout layout = plant.record.tables().plant->layout();
    for (const NodeIndex device : {camera_of(0), plc_of(0)}) layout.nodes[device].hosts = hosts;
    return std::get<ledger::SetPlant>(admission::change_plant(plant.record.tables(), layout));
  }
  [[nodiscard]] ledger::SetPlant with_further_host() const { return with_hosts({edge_of(0), further}); }
  void move_to_further_host() {
    for (const NodeIndex device : {camera_of(0), plc_of(0)}) {
      for (const std::size_t processes : {0, 1}) plant.set_program("c", device, {processes});
    }
    spec.stages[0].on = {further};
    ASSERT_FALSE(plant.put(spec).refusal);
  }
  void replace_host_and_restore(
      bool is_cut_off, const std::function<void()>& while_controllers_are_down = [] {}) {
    ledger::Tables backup = ledger::decode_tables(ledger::encode_tables(plant.record.tables()));
    ASSERT_FALSE(plant.retire("c").refusal);
    plant.run(2 * kSecond);
    ASSERT_FALSE(plant.ask(controller::Write{{with_hosts({further})}}).refusal);
    move_to_further_host();
    ASSERT_EQ(plant.hears("c", 12 * kSecond).back(), "m");
    if (is_cut_off) plant.breakdowns.inflict(Kind::cut_management, further);
    for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
    while_controllers_are_down();
    backup.feature_version = version_of_backup;
    ledger::begin_epoch(backup, 2, 1'000'000);
    // The last listeners are the rules for changes, which go by what clients were told in the lost history.
    plant.record.on_applied.pop_back();
    plant.record.on_revision.pop_back();
    plant.record.restore(backup);
    plant.controllers.group.seed(0, {Tally::kLineage.cluster, 2, 2}, bytes_of(ledger::encode_tables(backup)));
    plant.controllers.group.start_all();
    plant.run(8 * kSecond);
    EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
  }
  void restart(NodeIndex node) {
    Agents::Host& host = plant.agents.host_of(node);
    plant.agents.kill(host, true);
    plant.agents.start(host);
  }
  void restart_all_but(NodeIndex node) {
    for (const Agents::Host& host : plant.agents.hosts()) {
      if (host.node != node) restart(host.node);
    }
  }
  // The only host fails, and its chain goes to a further one.
  void replace_failed_host(Kind kind, bool stays_listed = true) {
    plant.breakdowns.inflict(kind, edge_of(0));
    plant.run(3 * kSecond);
    ASSERT_FALSE(plant.ask(controller::Write{{stays_listed ? with_further_host() : with_hosts({further})}}).refusal);
    move_to_further_host();
    plant.run(3 * kSecond);
    ASSERT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
  }
  void revoke_only_host() {
    plant.breakdowns.inflict(Kind::cut_management, edge_of(0));
    // The simulation's sessions have no keys, so the one that it has left must not register again.
    for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
    plant.controllers.group.start_all();
    plant.run(2 * kSecond);
    const std::string key(64, 'a');
    const ledger::Register own{{edge_of(0)}, plant.record.tables().addresses[edge_of(0)], ledger::short_key(key), true};
    ASSERT_FALSE(plant.ask(controller::Write{{own}}).refusal);
    ASSERT_FALSE(plant.ask(controller::Write{{ledger::RevokeKey{{key, "host"}}}}).refusal);
  }
  // Returns when that was.
  Micros bring_back_without_controllers() {
    const Micros from = plant.world.now();
    plant.breakdowns.heal();
    plant.breakdowns.inflict(Kind::cut_management, edge_of(0));
    plant.run(3 * kSecond);
    return from;
  }
  [[nodiscard]] bool is_served_once_and_last_by_former() const {
    const Programs::Log& log = plant.agents.programs.log_of("c");
    const auto cycle = [&](const Programs::Frame& frame) { return frame.instance_us / spec.period_us; };
    return std::ranges::all_of(std::array{&log.sent, &log.heard}, [&](const auto* frames) {
      return frames->back().agent == edge_of(0) &&
             std::ranges::adjacent_find(*frames, std::greater_equal(), cycle) == frames->end();
    });
  }
  [[nodiscard]] bool has_one_host(Micros from) const {
    const Programs::Log& log = plant.agents.programs.log_of("c");
    return std::ranges::all_of(std::array{&log.sent, &log.heard}, [&](const auto* frames) {
      std::set<NodeIndex> hosts;
      for (const Programs::Frame& frame : *frames) {
        if (frame.at >= from) hosts.insert(frame.agent);
      }
      return hosts.size() == 1;
    });
  }

  NodeIndex further;
  std::uint32_t version_of_backup = kSupportedFeatureVersion;
  Script plant{1, [this](Layout& layout) {
                 for (Node& node : layout.nodes) {
                   node.passive = node.kind == NodeKind::network_switch;
                   node.buffer_bytes = node.passive ? 2'000'000 : 0;
                 }
                 layout.nodes[camera_of(0)].hosts = layout.nodes[plc_of(0)].hosts = {edge_of(0), further};
               }};
  Spec spec = plant.line("c", "m");
};

TEST_F(FurtherHost, N1870SilencesAFailedOneThatReturnsWithoutTheControllers) {
  replace_failed_host(Kind::pause);
  EXPECT_TRUE(has_one_host(bring_back_without_controllers()));
}

TEST_F(FurtherHost, N1870SilencesOneThatLosesTheControllersAtThatMoment) {
  const controller::Write change{{with_further_host()}};
  plant.controllers.call(*plant.controllers.group.leader(), change, [](const auto& /*reply*/) {});
  const auto hosts = [&] { return plant.record.tables().plant->nodes()[plc_of(0)].hosts.size(); };
  for (int steps = 0; steps < 100'000 && hosts() == 1; ++steps) plant.run(10);
  ASSERT_EQ(hosts(), 2U);
  plant.breakdowns.inflict(Kind::cut_management, edge_of(0));
  plant.run(2 * kSecond);
  const Programs::Log& log = plant.agents.programs.log_of("c");
  const std::size_t heard = log.heard.size();
  plant.run(kSecond);
  EXPECT_EQ(log.heard.size(), heard) << "it cannot be sure that it would hear of a handover";
  plant.breakdowns.heal();
  plant.run(2 * kSecond);
  EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
}

TEST_F(FurtherHost, N2160AnOnlyOneFallsSilentWhenItIsShutOut) {
  revoke_only_host();
  EXPECT_EQ(plant.hears("c", 2'500 * kMillisecond), Script::Words{"m"});
  EXPECT_GT(plant.agents.programs.log_of("c").heard.back().at, plant.world.now() - spec.deadline_us) << "it may renew";
  plant.run(1'400 * kMillisecond);
  EXPECT_THAT(plant.hears("c", kSecond), ::testing::IsEmpty());
}

TEST_F(FurtherHost, N2160AlsoIfItWasPausedMeanwhile) {
  revoke_only_host();
  Process& process = plant.agents.host_of(edge_of(0)).process;
  process.pause();
  plant.run(15 * kSecond);
  process.resume();
  EXPECT_THAT(plant.hears("c", 3 * kSecond), ::testing::IsEmpty());
}

TEST_F(FurtherHost, N2160ButNotForANeighbourThatHasMissedItsRenewal) {
  spec.readmit = true;
  ASSERT_FALSE(plant.put(spec).refusal);
  revoke_only_host();
  plant.run(3'200 * kMillisecond);
  plant.breakdowns.heal();
  plant.breakdowns.inflict(Kind::cut_management, further);
  plant.run(7 * kSecond);
  ASSERT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
  for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
  plant.run(kSecond);
  EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
}

TEST_F(FurtherHost, N2050ARestoreThatBringsTheFormerOneBackServesNoCycleTwice) {
  replace_host_and_restore(false);
  EXPECT_TRUE(is_served_once_and_last_by_former());
}

TEST_F(FurtherHost, N2052NorIfTheLaterOneDoesNotHearOfTheRestore) {
  replace_host_and_restore(true);
  EXPECT_TRUE(is_served_once_and_last_by_former());
}

// The two exchange no keep-alives.
class DistantHost : public FurtherHost {
 protected:
  DistantHost() : FurtherHost(edge_of(1)) {}
};

TEST_F(DistantHost, N2052ThatDoesNotHearOfARestoreServesNoCycleTwice) {
  replace_host_and_restore(true);
  EXPECT_TRUE(is_served_once_and_last_by_former());
}

TEST_F(DistantHost, N2052NorIfTheFormerOneStartsWithTheRestore) {
  replace_host_and_restore(true, [this] { restart(edge_of(0)); });
  EXPECT_TRUE(is_served_once_and_last_by_former());
}

TEST_F(DistantHost, N2161NorIfTheBackupIsFromBeforeThePact) {
  version_of_backup = 4;
  replace_host_and_restore(true);
  EXPECT_TRUE(is_served_once_and_last_by_former());
}

TEST_F(DistantHost, N2050NorIfBothHearOfIt) {
  replace_host_and_restore(false, [this] { restart(edge_of(0)); });
  EXPECT_TRUE(is_served_once_and_last_by_former());
}

TEST_F(DistantHost, N2052NorIfNoNeighbourOfItHearsOfTheRestore) {
  replace_host_and_restore(true, [this] {
    for (Agents::Host& host : plant.agents.hosts()) {
      if (host.node != edge_of(0)) plant.breakdowns.inflict(Kind::cut_management, host.node);
    }
  });
  expected_failure("N2052", is_served_once_and_last_by_former());
}

// It lacks their new keys, so they can tell it nothing. Plant time goes back with that restore, so no names are
// compared.
TEST_F(DistantHost, N2052NorIfItsNeighboursHaveRestarted) {
  Micros silent_by = 0;
  replace_host_and_restore(true, [&] {
    restart_all_but(further);
    silent_by = plant.world.now() + micros(timers::kFailAfter);
  });
  EXPECT_TRUE(has_one_host(silent_by));
}

TEST_F(DistantHost, N1870SilencesAReplacedOneThatWakesAmongNewNeighbours) {
  replace_failed_host(Kind::pause, false);
  restart_all_but(edge_of(0));
  plant.run(3 * kSecond);
  EXPECT_TRUE(has_one_host(bring_back_without_controllers()));
}

// Its successor sends it no word.
TEST_F(DistantHost, N1870SilencesAReplacedOneThatReturnsWithoutTheControllers) {
  replace_failed_host(Kind::pause, false);
  EXPECT_TRUE(has_one_host(bring_back_without_controllers()));
}

// It has been running all the while, and nothing tells it that its cable is back.
TEST_F(DistantHost, N1870AndOneThatReturnsByItsCableAtOnce) {
  ASSERT_TRUE(plant.agents.inject(plant.agents.host_of(edge_of(0)), {agent::Fault::Kind::cut}));
  replace_failed_host(Kind::deaf, false);
  plant.run(kSecond / 4);
  EXPECT_TRUE(has_one_host(bring_back_without_controllers()));
}

TEST_F(DistantHost, N1870AnOnlyOneGoesOnWithoutControllersWhileThePlantChangesElsewhere) {
  plant.breakdowns.inflict(Kind::cut_management, edge_of(0));
  Layout layout = plant.record.tables().plant->layout();
  layout.nodes[edge_of(1)].labels.emplace_back("new");
  const auto change = std::get<ledger::SetPlant>(admission::change_plant(plant.record.tables(), layout));
  ASSERT_FALSE(plant.ask(controller::Write{{change}}).refusal);
  EXPECT_EQ(plant.hears("c", 2 * kSecond), Script::Words{"m"});
  EXPECT_GT(plant.agents.programs.log_of("c").heard.back().at, plant.world.now() - spec.deadline_us);
}

}  // namespace
}  // namespace hollowmere::simulation
