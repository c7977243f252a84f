#include <fmt/core.h>
#include <gtest/gtest.h>
#include <boost/json/value.hpp>
#include <map>
#include <set>

#include "health/oracle.h"
#include "health/verdict_log.h"
#include "model/timers.h"
#include "protocol/relay_proof.h"
#include "support/known.h"

namespace hollowmere::health {
namespace {

using namespace std::chrono_literals;
using protocol::LinkState;

// A ring of six switches, each with a camera in its own agent and an edge node in another.
constexpr NodeIndex kCells = 6;
constexpr NodeIndex sw(NodeIndex cell) { return 3 * (cell % kCells); }
constexpr NodeIndex edge(NodeIndex cell) { return sw(cell) + 1; }
constexpr NodeIndex cam(NodeIndex cell) { return sw(cell) + 2; }
constexpr LinkIndex ring_link(NodeIndex cell) { return std::uint32_t{sw(cell)}; }  // to the next switch
constexpr LinkIndex edge_link(NodeIndex cell) { return sw(cell) + 1; }

Plant ring() {
  Layout layout{.timing = {10'000, 125, 10'000}};
  for (NodeIndex cell = 0; cell < kCells; ++cell) {
    layout.nodes.push_back({fmt::format("sw{}", cell), NodeKind::network_switch});
    layout.nodes.push_back({.id = fmt::format("edge{}", cell), .kind = NodeKind::edge, .lanes = 1});
    layout.nodes.push_back({fmt::format("cam{}", cell), NodeKind::device});
    for (const NodeIndex far : {sw(cell + 1), edge(cell), cam(cell)})
      layout.links.push_back({fmt::format("l{}", layout.links.size()), sw(cell), far, 1'000, 1, 15'000});
  }
  return Plant(std::move(layout));
}

// Plays the agents: each that is alive reports the links that it has missed for 50 ms.
class Verdicts : public ::testing::Test {
 protected:
  Verdicts() {
    health.grow(plant.part_bound());
    pass(1s);
  }

  void pass(Duration time) {
    for (const PlantTime end = now + time; now < end;) {
      now += 10ms;
      for (NodeIndex home = 0; home < plant.nodes().size(); ++home) {
        if (plant.home(home) == home && !dead.contains(home) && !out_of_touch.contains(home)) beat(home);
      }
      for (const auto& [part, condition, since_us] : judge_every_part(plant, evidence, health, now).verdicts)
        health.edit(part) = {.condition = condition, .since_us = since_us};
    }
  }

  void beat(NodeIndex home, Duration journey = {}) {
    protocol::LinkReports links{home == sw(home / 3) ? std::vector<NodeIndex>{home, home + 2} : std::vector{home}};
    links.is_behind = behind.contains(home);
    links.surprise_us = surprised.erase(home) * 20 * kMillisecond;
    for (const Plant::Port& port : plant.ports(home)) {
      std::optional<PlantTime> since;
      if (cut.contains(port.link)) since = cut.at(port.link);
      if (dead.contains(port.to)) since = std::min(since.value_or(now), dead.at(port.to));
      if (const auto told = says.find({home, port.link}); told != says.end()) {
        links.reports.push_back({port.link, home, told->second, micros(now)});
      } else if (since && now - *since >= 50ms) {
        links.reports.push_back({port.link, home, LinkState::silent, micros(*since)});
      }
    }
    evidence.hear(plant, 100 * restarts[home] + home + 1,
                  {.plant_us = micros(now), .links = links, .controller = controllers[home]}, now + journey);
  }

  void kill(std::initializer_list<NodeIndex> cells) {
    for (const NodeIndex cell : cells) dead[sw(cell)] = dead[edge(cell)] = now;
  }
  Condition node(NodeIndex index) { return health[node_part(index)].condition; }
  Condition link(LinkIndex index) { return health[link_part(index)].condition; }
  std::size_t count(Condition condition) {
    std::size_t parts = 0;
    health.for_each([&](const Health& each) { parts += each.condition == condition ? 1 : 0; });
    return parts;
  }
  bool all_is_well() { return count(Condition::healthy) == health.size(); }

  Plant plant = ring();
  SharedVector<Health> health;
  Evidence evidence;
  PlantTime now;
  std::map<NodeIndex, PlantTime> dead;
  std::map<LinkIndex, PlantTime> cut;
  std::set<NodeIndex> out_of_touch;
  std::set<NodeIndex> behind;
  std::set<NodeIndex> surprised;  // for one heartbeat
  std::map<NodeIndex, std::uint64_t> restarts;
  std::map<NodeIndex, std::optional<std::uint32_t>> controllers;  // that the agents subscribe to
  std::map<std::pair<NodeIndex, LinkIndex>, LinkState> says;
};

TEST_F(Verdicts, N2305AfterHostsHaveStalledByChanceAllMayForAsLongAgain) {
  const auto time_to_suspect = [&] {
    const PlantTime began = dead[edge(0)] = now;
    while (all_is_well() && now - began < 1s) pass(10ms);
    const Duration took = now - began;
    dead.clear();
    pass(1s);
    return took;
  };
  const auto surprise_each_second = [&](int times) {
    for (; times > 0; --times) {
      surprised = {edge(3)};
      pass(1s);
    }
  };
  surprised = {edge(3)};
  EXPECT_EQ(time_to_suspect(), 100ms);
  EXPECT_EQ(time_to_suspect(), 50ms) << "N2593";
  pass(timers::kStallsFade);
  surprise_each_second(3);
  EXPECT_EQ(time_to_suspect(), 100ms);
  pass(1s);
  EXPECT_EQ(time_to_suspect(), 50ms);
  surprise_each_second(10);
  pass(timers::kStallsFade - 1500ms);
  EXPECT_EQ(time_to_suspect(), 100ms);
  EXPECT_EQ(time_to_suspect(), 50ms);
}

TEST_F(Verdicts, ASilenceIsSuspectThenDownThenFailedByItsAgeAlone) {
  const PlantTime began = dead[edge(0)] = now;
  for (const auto& [age, condition] : std::map<Duration, Condition>{{40ms, Condition::healthy},
                                                                    {50ms, Condition::suspect},
                                                                    {260ms, Condition::suspect},
                                                                    {270ms, Condition::down},
                                                                    {890ms, Condition::down},
                                                                    {900ms, Condition::failed}}) {
    pass(began + age - now);
    EXPECT_EQ(link(edge_link(0)), condition);
    EXPECT_EQ(node(edge(0)), condition);
    EXPECT_EQ(node(sw(0)), Condition::healthy);
  }
  EXPECT_EQ(health[link_part(edge_link(0))].since_us, micros(began));
  dead.clear();
  pass(10ms);
  EXPECT_TRUE(all_is_well());
}

TEST_F(Verdicts, AShortSilenceOfAHostThatIsBehindIsNoEvidenceButItsDeathIsFinalInTime) {
  behind = {edge(0)};
  pass(10ms);
  dead[edge(0)] = dead[edge(1)] = now;
  pass(260ms);
  EXPECT_EQ(link(edge_link(0)), Condition::healthy);
  EXPECT_EQ(node(edge(0)), Condition::healthy);
  EXPECT_EQ(node(edge(1)), Condition::suspect);
  pass(10ms);
  EXPECT_EQ(node(edge(0)), Condition::down);
  pass(630ms);
  EXPECT_EQ(node(edge(0)), Condition::failed);
}

TEST_F(Verdicts, AnAgentThatHasYetToHearOfItsNewDeviceDoesNotFailItsCable) {
  const LinkIndex cable = plant.ports(cam(0)).front().link;
  evidence.hear(plant, 99, {.plant_us = micros(now), .links = {{cam(0)}}}, now);
  out_of_touch = {sw(0)};
  pass(2s);
  const protocol::LinkReport missed{cable, sw(0), LinkState::silent, micros(now - 2s)};
  evidence.hear(plant, sw(0) + 1, {.plant_us = micros(now), .links = {{sw(0)}, {missed}}}, now);
  pass(10ms);
  EXPECT_EQ(link(cable), Condition::healthy);
  EXPECT_NE(node(cam(0)), Condition::failed);
}

TEST_F(Verdicts, AWitnessWhoseClockStepsMakesNoSilenceOlder) {
  dead[edge(0)] = now;
  pass(100ms);
  dead[edge(0)] -= 4s;
  pass(790ms);
  EXPECT_EQ(node(edge(0)), Condition::down);
  pass(10ms);
  EXPECT_EQ(node(edge(0)), Condition::failed);
}

TEST_F(Verdicts, ADeadSwitchAndItsDevicesAreSuspectWithItsLinks) {
  says[{sw(0), ring_link(0)}] = says[{sw(0), ring_link(5)}] = says[{sw(0), edge_link(0)}] = LinkState::held;
  pass(10ms);
  dead[sw(0)] = now;
  pass(50ms);
  for (const NodeIndex index : {sw(0), cam(0)}) EXPECT_EQ(node(index), Condition::suspect);
  pass(850ms);
  for (const NodeIndex index : {sw(0), cam(0)}) EXPECT_EQ(node(index), Condition::failed);
}

TEST_F(Verdicts, ADeviceWhoseAgentLivesOnDoesNotVouchForItsDeadSwitch) {
  dead[sw(0)] = now;
  pass(40ms);
  evidence.hear(plant, sw(0) + 1, {.plant_us = micros(now), .links = {{cam(0)}}}, now);
  pass(10ms);
  EXPECT_EQ(node(sw(0)), Condition::suspect);
}

TEST_F(Verdicts, ALeaderThatHasNeverHeardADeadSwitchDoubtsItWithItsLinks) {
  dead[sw(0)] = now;
  evidence = {};
  evidence.call_roll(now);
  pass(40ms);
  EXPECT_EQ(node(sw(0)), Condition::healthy);
  pass(10ms);
  for (const NodeIndex index : {sw(0), cam(0)}) EXPECT_EQ(node(index), Condition::unreachable);
  pass(900ms);
  for (const NodeIndex index : {sw(0), cam(0)}) EXPECT_EQ(node(index), Condition::failed);
}

TEST_F(Verdicts, ASwitchThatHasLostAllItsCablesStillServesItsOwnDevices) {
  cut = {{ring_link(0), now}, {ring_link(5), now}, {edge_link(0), now}};
  for (int look = 0; look < 200; ++look) {
    pass(10ms);
    ASSERT_EQ(node(sw(0)), Condition::healthy);
  }
  EXPECT_EQ(node(edge(0)), Condition::failed);

  dead[sw(0)] = now;
  pass(900ms);
  EXPECT_EQ(node(cam(0)), Condition::failed);
}

TEST_F(Verdicts, NodesThatNobodyWitnessesFailWithTheBordersOfTheirRegion) {
  kill({0, 1, 2});
  pass(900ms);
  for (const NodeIndex index : {sw(1), edge(1), cam(1), edge(0)}) EXPECT_EQ(node(index), Condition::failed);
}

TEST_F(Verdicts, LosingOnlyTheControllersFailsNothing) {
  cut[ring_link(0)] = now;
  pass(2s);
  out_of_touch = {sw(1), edge(1), sw(2)};
  pass(5s);
  for (const NodeIndex index : {sw(1), edge(1), cam(1), sw(2)}) EXPECT_EQ(node(index), Condition::unreachable);
  EXPECT_EQ(count(Condition::failed), 1);
}

TEST_F(Verdicts, BesideAnAgentThatIsOutOfTouchOnlyOneThatFellSilentAllAtOnceHasFailed) {
  out_of_touch = {sw(1), sw(3), edge(3), sw(4)};
  pass(2s);
  kill({0});
  cut[ring_link(2)] = now;
  pass(900ms);
  for (const NodeIndex index : {sw(0), edge(0)}) EXPECT_EQ(node(index), Condition::failed);
  for (const NodeIndex index : {sw(1), sw(3), edge(3)}) EXPECT_FALSE(is_silent(node(index)));
}

TEST_F(Verdicts, WhenMostOfThePlantFallsSilentOnlyWitnessedNodesFail) {
  kill({0, 1, 2, 3});
  pass(1s);
  for (const NodeIndex index : {sw(0), sw(3)}) EXPECT_EQ(node(index), Condition::failed);
  for (const NodeIndex index : {sw(1), edge(1), cam(1), edge(0)}) EXPECT_EQ(node(index), Condition::unheard);
  pass(10s);
  EXPECT_EQ(node(sw(1)), Condition::unheard);
  dead.clear();
  pass(10ms);
  EXPECT_TRUE(all_is_well());
}

TEST_F(Verdicts, RegionsThatFallSilentOneAfterAnotherAreJudgedOneByOne) {
  for (const NodeIndex first : {0, 2}) {
    kill({first, first + 1});
    pass(1'500ms);
  }
  for (NodeIndex index = 0; index < sw(4); ++index) EXPECT_EQ(node(index), Condition::failed);
  kill({4, 5});
  pass(1s);
  for (NodeIndex index = 0; index < plant.nodes().size(); ++index)
    EXPECT_EQ(node(index), index < sw(4) ? Condition::failed : Condition::unheard);
}

TEST_F(Verdicts, AnAgentThatAloneIsHeardDoesNotFailTheRestOfThePlant) {
  cut[edge_link(0)] = now;
  pass(2s);
  for (NodeIndex index = 0; index < plant.nodes().size(); ++index) {
    if (index != edge(0)) out_of_touch.insert(index);
  }
  pass(3s);
  EXPECT_EQ(node(sw(0)), Condition::unreachable);
  EXPECT_EQ(node(sw(3)), Condition::unheard);
}

TEST_F(Verdicts, ASuspicionWhoseWitnessesFallSilentGrowsNoOlder) {
  cut[ring_link(0)] = now;
  pass(100ms);
  out_of_touch = {sw(0), sw(1)};
  pass(10s);
  EXPECT_EQ(link(ring_link(0)), Condition::suspect);
}

TEST_F(Verdicts, AWitnessThatHasJustStartedNeitherClearsANeighbourNorPutsOffItsVerdict) {
  dead[edge(0)] = now;
  pass(100ms);
  says[{sw(0), edge_link(0)}] = LinkState::starting;
  pass(700ms);
  EXPECT_EQ(link(edge_link(0)), Condition::suspect);
  says[{sw(0), edge_link(0)}] = LinkState::silent;
  pass(100ms);
  EXPECT_EQ(link(edge_link(0)), Condition::failed);

  says[{sw(2), ring_link(2)}] = LinkState::starting;
  dead[sw(3)] = now;
  pass(900ms);
  EXPECT_EQ(node(sw(3)), Condition::failed);
}

TEST_F(Verdicts, ALinkIsWhatTheWorseOfItsEndsSays) {
  says[{sw(0), edge_link(0)}] = LinkState::held;
  pass(10ms);
  EXPECT_EQ(link(edge_link(0)), Condition::held);
  says[{edge(0), edge_link(0)}] = LinkState::degraded;
  pass(2s);
  EXPECT_EQ(link(edge_link(0)), Condition::degraded);
  EXPECT_EQ(node(edge(0)), Condition::healthy);
  says.clear();
  pass(10ms);
  EXPECT_TRUE(all_is_well());
}

TEST_F(Verdicts, AControllerThatHasJustStartedOrWokenBlamesNobodyForWhatItMissed) {
  for (const bool restarted : {true, false}) {
    now += 5s;
    if (restarted) evidence = {};
    evidence.call_roll(now);
    out_of_touch = {sw(0), edge(0)};
    pass(250ms);
    EXPECT_TRUE(all_is_well());
    pass(700ms);
    EXPECT_EQ(node(sw(0)), Condition::unreachable);
    out_of_touch.clear();
    pass(10ms);
  }
}

TEST_F(Verdicts, NorIsItsFirstVerdictFinal) {
  cut[edge_link(0)] = now - 2s;
  evidence.call_roll(now);
  pass(290ms);
  EXPECT_EQ(link(edge_link(0)), Condition::down);
  pass(10ms);
  EXPECT_EQ(link(edge_link(0)), Condition::failed);
}

// They have lost their controller, and the others have just restarted.
TEST_F(Verdicts, AgentsThatStandInLineForSlowHandshakesAreAwaited) {
  out_of_touch = {edge(0), edge(1), edge(2)};
  std::size_t blamed = 0;
  for (; !out_of_touch.empty(); out_of_touch.erase(out_of_touch.begin())) {
    pass(450ms);
    blamed += count(Condition::unreachable);
  }
  pass(10ms);
  ASSERT_TRUE(all_is_well());
  EXPECT_EQ(blamed, 0U);
}

TEST_F(Verdicts, AnAgentThatDoesNotFollowTheOthersIsAwaitedForOneLease) {
  out_of_touch = {edge(0), edge(1)};
  pass(450ms);
  out_of_touch.erase(edge(0));
  pass(timers::kLease + 20ms);
  EXPECT_EQ(node(edge(1)), Condition::unreachable);
}

// All controllers have restarted. The witness gets in first, and the other handshakes take 2.5 s together.
TEST_F(Verdicts, K25ADeadNodeFailsInTimeThoughOtherAgentsStandInLineForHandshakes) {
  for (NodeIndex cell = 1; cell < kCells; ++cell) out_of_touch.insert({sw(cell), edge(cell)});
  evidence = {};
  evidence.call_roll(now);
  const PlantTime died = dead[edge(0)] = now;
  bool is_in_time = false;
  for (; !out_of_touch.empty(); out_of_touch.erase(out_of_touch.begin())) {
    pass(250ms);
    is_in_time |= now - died <= timers::kPromise && node(edge(0)) == Condition::failed;
  }
  pass(400ms);
  ASSERT_EQ(node(edge(0)), Condition::failed);
  expected_failure("K25", is_in_time);
}

TEST_F(Verdicts, NobodyIsBlamedAndNothingIsFinalWhileAgentsComeBackOneByOne) {
  enum class Cause : std::uint8_t { pause, restart, cut_off };
  for (const Cause cause : {Cause::pause, Cause::restart, Cause::cut_off}) {
    dead[edge(0)] = cut[ring_link(0)] = cut[ring_link(3)] = now;
    for (NodeIndex cell = 0; cell < kCells; ++cell) out_of_touch.insert({sw(cell), edge(cell)});
    if (cause == Cause::cut_off) {
      pass(3s);
    } else {
      now += 3s;
      if (cause == Cause::restart) evidence = {};
      evidence.call_roll(now);
    }
    for (out_of_touch.erase(edge(0)); !out_of_touch.empty();) {
      out_of_touch.erase(out_of_touch.begin());
      pass(250ms);
      EXPECT_EQ(count(Condition::failed) + count(Condition::suspect) + count(Condition::unreachable), 0);
      for (NodeIndex index = 0; index < plant.nodes().size(); ++index)
        EXPECT_EQ(is_silent(node(index)), index == edge(0));
    }
    pass(60ms);
    EXPECT_EQ(node(edge(0)), Condition::failed);
    dead.clear();
    cut.clear();
    pass(1s);
    EXPECT_TRUE(all_is_well());
  }
}

TEST_F(Verdicts, AnAgentThatIsLastInASlowQueueKeepsItsLease) {
  evidence = {};
  evidence.call_roll(now);
  for (NodeIndex cell = 0; cell < kCells; ++cell) out_of_touch.insert({sw(cell), edge(cell)});
  for (; !out_of_touch.empty(); out_of_touch.erase(out_of_touch.begin())) {
    pass(800ms);
    EXPECT_TRUE(all_is_well());
  }
}

TEST_F(Verdicts, ASwitchThatHearsItsLastCableAgainBeforeTheOtherEndDoesIsNotMissed) {
  cut = {{ring_link(0), now}, {ring_link(5), now}, {edge_link(0), now}};
  pass(200ms);
  cut.erase(edge_link(0));
  says[{edge(0), edge_link(0)}] = LinkState::silent;
  pass(10ms);
  EXPECT_EQ(node(sw(0)), Condition::healthy);
}

TEST_F(Verdicts, AnAlarmThatCameAndWentDuringAPauseDisplacesNothing) {
  cut[edge_link(0)] = now;
  now += 50ms;
  beat(sw(0));
  cut.clear();
  now += 300ms;
  evidence.call_roll(now);
  EXPECT_TRUE(judge_every_part(plant, evidence, health, now).verdicts.empty());
}

TEST_F(Verdicts, AHeartbeatThatRepeatsTheLastIsNewsOnlyWhenItsSilenceComesOfAge) {
  const PlantTime since = now;
  protocol::Heartbeat word{
      .links = {.nodes = {sw(0)}, .reports = {{.link = edge_link(0), .witness = sw(0), .since_us = micros(since)}}},
      .digest = 7};
  // Its clock runs a little ahead of the controller's from the second on.
  const auto is_news_at = [&](Duration age, Duration ahead) {
    word.local_us = micros(since + age);
    word.plant_us = word.local_us;
    return evidence.hear(plant, sw(0) + 1, word, since + age - ahead);
  };
  EXPECT_TRUE(is_news_at(50ms, 0us));
  EXPECT_FALSE(is_news_at(90ms, 300us));
  EXPECT_TRUE(is_news_at(timers::kHeartbeatEvery, 300us));
  EXPECT_FALSE(is_news_at(150ms, 300us));
  EXPECT_EQ(evidence.of(sw(0)).sent(), since + 150ms - 300us);
  EXPECT_TRUE(is_news_at(timers::kDownAfter, 300us));
  EXPECT_FALSE(is_news_at(800ms, 0us));
  EXPECT_TRUE(is_news_at(timers::kFailAfter, 300us));
  EXPECT_FALSE(is_news_at(2s, 0us));
}

TEST_F(Verdicts, U19OnlyItsWitnessCanMakeARelayedReport) {
  const protocol::RelayKey key{1, 2};
  evidence.hear(plant, edge(0) + 1, {.plant_us = micros(now), .links = {.nodes = {edge(0)}, .relay_key = key}}, now);
  out_of_touch.insert(edge(0));
  pass(200ms);
  const auto believed = [&](const protocol::RelayedReport& report) {
    evidence.hear(plant, report, now);
    const protocol::RelayedReport* known = evidence.of(edge(0)).relayed_on(edge_link(0), {}, now);
    return known != nullptr ? std::optional(known->silent_for_us) : std::nullopt;
  };
  protocol::RelayedReport report{.witness = edge(0), .link = edge_link(0), .at_us = micros(now), .silent_for_us = 7};
  EXPECT_EQ(believed(report), std::nullopt);
  report.proof = proof_of(report, {1, 3});
  EXPECT_EQ(believed(report), std::nullopt);
  report.proof = proof_of(report, key);
  EXPECT_EQ(believed(report), 7);
  ++report.at_us;  // a forgery with the true report's proof neither counts nor pushes that one out
  report.silent_for_us = 0;
  EXPECT_EQ(believed(report), 7);
}

TEST_F(Verdicts, U19NorIsOneBelievedWhoseWitnessHasNoKnownKey) {
  evidence = {};
  const protocol::RelayedReport report{.witness = edge(0), .link = edge_link(0), .at_us = micros(now)};
  EXPECT_FALSE(evidence.hear(plant, report, now));
  EXPECT_EQ(evidence.of(edge(0)).relayed_on(edge_link(0), {}, now), nullptr);
}

TEST_F(Verdicts, AnAgentThatWasHeardOnlyByRelayIsNotGivenUpWhileOthersStillGetIn) {
  out_of_touch = {edge(0)};
  for (NodeIndex cell = 0; cell < kCells; ++cell) {
    evidence.note_call({.links = {{sw(cell)}}}, now);
    pass(400ms);
    EXPECT_TRUE(all_is_well());
  }
  pass(500ms);
  EXPECT_EQ(node(edge(0)), Condition::unreachable);
}

TEST_F(Verdicts, NorBecauseTheLinksToItFromThoseThatAreHeardWereCutLongBefore) {
  cut = {{ring_link(0), now}, {ring_link(5), now}};
  pass(2s);
  out_of_touch = {sw(0), edge(0)};
  for (NodeIndex cell = 1; cell < kCells; ++cell) {
    evidence.note_call({.links = {{sw(cell)}}}, now);
    pass(400ms);
    EXPECT_EQ(node(sw(0)), Condition::healthy);
  }
}

TEST_F(Verdicts, AgentsBehindCutLinksHaveTimeToLeaveAControllerThatFellSilent) {
  controllers = {{sw(0), 2}, {edge(0), 2}};
  cut = {{ring_link(0), now}, {ring_link(5), now}};
  pass(2s);
  out_of_touch = {sw(0), edge(0)};
  pass(timers::kFailover - 20ms);
  EXPECT_EQ(node(sw(0)), Condition::healthy);
  pass(timers::kFailAfter - timers::kFailover + 20ms);
  EXPECT_EQ(node(sw(0)), Condition::failed);
}

TEST_F(Verdicts, ASwitchWhoseOtherNeighboursAreOutOfTouchHasTimeToReportACutLinkItself) {
  out_of_touch = {edge(0), sw(5)};
  pass(500ms);
  cut[ring_link(0)] = now;
  out_of_touch.insert(sw(0));
  pass(100ms);
  EXPECT_EQ(link(ring_link(0)), Condition::suspect);
  EXPECT_EQ(node(sw(0)), Condition::healthy);
}

TEST_F(Verdicts, TheLastWordOfAnAgentThatIsOutOfTouchKeepsNoLinkFailed) {
  cut[edge_link(0)] = now;
  pass(2s);
  out_of_touch = {edge(0)};
  pass(100ms);
  cut.clear();
  pass(250ms);
  EXPECT_TRUE(all_is_well());
}

TEST_F(Verdicts, AHalfReadBacklogCondemnsNoNodeAtTheEndOfACutLink) {
  cut[ring_link(0)] = now;
  now += 700ms;
  evidence.call_roll(now);
  for (NodeIndex index = sw(1); index < plant.nodes().size(); ++index) out_of_touch.insert(index);
  pass(100ms);
  EXPECT_EQ(link(ring_link(0)), Condition::down);
  EXPECT_EQ(count(Condition::healthy), health.size() - 1);
}

TEST_F(Verdicts, ASwitchThatWasDownBeforeARollCallGetsNoNewLease) {
  dead[sw(0)] = now;
  pass(500ms);
  ASSERT_EQ(node(sw(0)), Condition::down);
  evidence.call_roll(now);
  pass(400ms);
  for (const NodeIndex index : {sw(0), cam(0)}) EXPECT_EQ(node(index), Condition::failed);
}

TEST_F(Verdicts, NorFromAControllerThatHasNeverHeardIt) {
  dead[sw(0)] = now;
  pass(500ms);
  evidence = {};
  evidence.call_roll(now);
  pass(400ms);
  for (const NodeIndex index : {sw(0), cam(0)}) EXPECT_EQ(node(index), Condition::failed);
}

TEST_F(Verdicts, AgentsThatKeepComingAndGoingCannotPutOffAVerdictForEver) {
  evidence.call_roll(now);
  dead[edge(0)] = now;
  for (NodeIndex turn = 0; turn < 8; ++turn) {
    out_of_touch = {edge(1), edge(2), edge(3), edge(4)};
    out_of_touch.erase(edge(1 + turn % 4));
    pass(150ms);
  }
  EXPECT_EQ(node(edge(0)), Condition::failed);
}

TEST_F(Verdicts, AHeartbeatThatIsReadLateIsNoSignOfLifeAndOneFromTheFutureBuysNoLongerLease) {
  out_of_touch = {edge(0), edge(1)};
  const Micros sent_us = micros(now);
  evidence.hear(plant, edge(1) + 1, {.plant_us = micros(now + 1h), .links = {{edge(1)}}}, now);
  pass(800ms);
  evidence.hear(plant, edge(0) + 1, {.plant_us = sent_us, .links = {{edge(0)}}}, now);
  pass(100ms);
  for (const NodeIndex index : {edge(0), edge(1)}) EXPECT_EQ(node(index), Condition::unreachable);
}

TEST_F(Verdicts, AVerdictIsLoggedWithItsWitnesses) {
  dead[edge(0)] = now;
  pass(900ms);
  SharedVector<Health> unspoilt;
  unspoilt.grow(plant.part_bound());
  const auto verdicts = judge_every_part(plant, evidence, unspoilt, now).verdicts;
  ASSERT_EQ(verdicts.size(), 2);
  const boost::json::object line = describe(record_of(verdicts.front(), plant, evidence, now));
  EXPECT_EQ(line.at("condition"), "failed");
  EXPECT_EQ(line.at("witnesses").at(0).at("silent_us"), micros(timers::kFailAfter));
}

TEST_F(Verdicts, TheEvidenceTellsHowLongASilenceLasted) {
  const protocol::LinkReport report{.link = edge_link(0), .witness = edge(0), .since_us = micros(now - 44ms)};
  evidence.hear(plant, 1, {.plant_us = micros(now), .links = {{edge(0)}, {report}}}, now);
  EXPECT_TRUE(evidence.take_ended_silences().empty());
  evidence.hear(plant, 1, {.plant_us = micros(now + 6ms), .links = {{edge(0)}}}, now + 30ms);
  EXPECT_EQ(evidence.take_ended_silences(), std::vector<Duration>{50ms});
}

TEST_F(Verdicts, ANodeSpeaksOnlyOfItsOwnLinks) {
  const auto counts = [&](protocol::LinkReport report) {
    return evidence.hear(plant, 1, {.plant_us = micros(now), .links = {{edge(0)}, {report}}}, now);
  };
  EXPECT_FALSE(counts({edge_link(1), edge(0)}));
  EXPECT_FALSE(counts({edge_link(0), sw(0)}));
  EXPECT_FALSE(counts({99, edge(0)}));
  EXPECT_TRUE(counts({edge_link(0), edge(0)}));
}

TEST_F(Verdicts, HeartbeatsThatAllComeLateDoNotPutOffAVerdictForGood) {
  dead[edge(0)] = now;
  for (const PlantTime end = now + 1'500ms; now < end;) {
    now += 100ms;
    for (NodeIndex home = 0; home < plant.nodes().size(); ++home) {
      if (plant.home(home) == home && !dead.contains(home)) beat(home, 250ms);
    }
    for (const auto& [part, condition, since_us] : judge_every_part(plant, evidence, health, now + 250ms).verdicts)
      health.edit(part) = {.condition = condition, .since_us = since_us};
  }
  EXPECT_EQ(node(edge(0)), Condition::failed);
  EXPECT_EQ(count(Condition::healthy), health.size() - 2);
}

TEST_F(Verdicts, ANodeThatDiesJustBeforeTheWholePlantIsUnheardLikeTheRest) {
  dead[edge(0)] = now;
  pass(150ms);
  EXPECT_EQ(node(edge(0)), Condition::suspect);
  kill({0, 1, 2, 3, 4, 5});
  pass(1s);
  EXPECT_EQ(count(Condition::unheard), plant.nodes().size());
}

TEST_F(Verdicts, TheLinkBetweenTwoNeighboursThatDieInTurnFailsWithThem) {
  for (const Duration apart : {100ms, 200ms, 500ms, 800ms}) {
    const PlantTime began = dead[sw(0)] = now;
    pass(apart);
    dead[sw(1)] = now;
    pass(1s);
    EXPECT_EQ(link(ring_link(0)), Condition::failed);
    EXPECT_EQ(health[link_part(ring_link(0))].since_us, micros(began));
    dead.clear();
    pass(2s);
    EXPECT_TRUE(all_is_well());
  }
}

TEST_F(Verdicts, ARestartDoesNotEndTheSilenceTowardsANeighbourThatIsOutOfTouch) {
  out_of_touch = {sw(0)};
  pass(2s);
  dead[sw(1)] = now;
  pass(500ms);
  dead.clear();
  says[{sw(1), ring_link(0)}] = LinkState::starting;
  pass(300ms);
  EXPECT_EQ(node(sw(1)), Condition::healthy);
  EXPECT_EQ(link(ring_link(0)), Condition::down);
  pass(110ms);
  EXPECT_EQ(link(ring_link(0)), Condition::failed);
}

TEST_F(Verdicts, NorDoesANeighbourThatVouchesForTheNewProcessBeforeThatHasSpoken) {
  out_of_touch = {sw(0)};
  pass(2s);
  dead[sw(1)] = now;
  pass(500ms);
  dead.clear();
  out_of_touch.insert(sw(1));
  pass(10ms);
  ASSERT_EQ(node(sw(1)), Condition::healthy);
  out_of_touch.erase(sw(1));
  restarts[sw(1)] = 1;
  says[{sw(1), ring_link(0)}] = LinkState::starting;
  pass(10ms);
  EXPECT_EQ(link(ring_link(0)), Condition::down);
  pass(480ms);
  EXPECT_EQ(link(ring_link(0)), Condition::failed);
}

TEST_F(Verdicts, NorDoesARestartDuringARollCall) {
  out_of_touch = {sw(0)};
  pass(2s);
  dead[sw(1)] = now;
  pass(500ms);
  evidence.call_roll(now);
  dead.clear();
  says[{sw(1), ring_link(0)}] = LinkState::starting;
  pass(300ms);
  EXPECT_EQ(link(ring_link(0)), Condition::down);
  pass(110ms);
  EXPECT_EQ(link(ring_link(0)), Condition::failed);
}

}  // namespace
}  // namespace hollowmere::health
