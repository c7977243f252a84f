#include "controller/health_judge.h"

#include <gtest/gtest.h>
#include <set>

#include "support/small_plant.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::testing;

// One agent for the switch with its devices, and one for each edge node.
class Verdicts : public ::testing::Test {
 protected:
  Verdicts() { pass(3 * kSecond); }

  void pass(Micros time) {
    for (const Micros end = now + time; now < end; now += 50 * kMillisecond) {
      for (const NodeIndex node : {kSwitch, kEdgeA, kEdgeB, kEdgeC}) {
        if (!unheard.contains(node))
          evidence.take({{node}, boots[node], now, {now, silences[node], mute[node], now, flapping, awaited, content}},
                        0);
      }
      ledger.apply({judge.judge(ledger.tables(), evidence, now, tenure, short_of_room)});
    }
  }

  // Starts afresh, on the small plant with one more link.
  LinkIndex add_link(NodeIndex a, NodeIndex b, Layout layout = small_layout()) {
    layout.links.push_back({"added", a, b, 1'000, 1, 125'000});
    ledger = ledger::Ledger(ledger::genesis(std::make_shared<const Plant>(layout), 1));
    silences.clear();
    unheard.clear();
    pass(kSecond);
    return static_cast<LinkIndex>(layout.links.size() - 1);
  }

  void miss(NodeIndex witness, NodeIndex edge) { silences[witness].push_back({link_to(edge), witness, now}); }
  Condition node(NodeIndex index) { return ledger.tables().health[node_part(index)].condition; }
  Condition link(NodeIndex edge) { return ledger.tables().health[link_part(link_to(edge))].condition; }

  ledger::Ledger ledger{ledger::genesis(small_plant(), 1)};
  Evidence evidence;
  HealthJudge judge;
  Micros now = 0;
  HealthJudge::Tenure tenure;
  bool short_of_room = false;
  std::set<NodeIndex> unheard;
  std::map<NodeIndex, std::vector<protocol::Silence>> silences;
  std::map<NodeIndex, std::vector<NodeIndex>> mute;
  std::vector<LinkIndex> flapping;
  std::vector<LinkIndex> awaited;
  std::vector<LinkIndex> content;
  std::map<NodeIndex, std::uint64_t> boots;
};

TEST_F(Verdicts, ASilentNodeIsSuspectAtOnceAndFailsAfterASecond) {
  EXPECT_EQ(ledger.tables().closed_parts, 0U);
  unheard = {kEdgeA};
  miss(kSwitch, kEdgeA);
  pass(800 * kMillisecond);
  EXPECT_EQ(node(kEdgeA), Condition::suspect);
  EXPECT_EQ(judge.doubts().avoid, std::vector{node_part(kEdgeA)});
  pass(200 * kMillisecond);
  EXPECT_EQ(node(kEdgeA), Condition::failed);
  EXPECT_EQ(ledger.tables().closed_parts, 2U);

  unheard.clear();
  silences.clear();
  pass(100 * kMillisecond);
  EXPECT_EQ(ledger.tables().closed_parts, 0U);
}

TEST_F(Verdicts, ANodeThatIsHeardStaysInDoubtUntilItMissesTheLinkToo) {
  miss(kSwitch, kEdgeA);
  pass(200 * kMillisecond);
  EXPECT_EQ(judge.doubts().avoid, std::vector{node_part(kEdgeA)});
  miss(kEdgeA, kEdgeA);
  pass(50 * kMillisecond);
  EXPECT_TRUE(judge.doubts().avoid.empty());
}

TEST_F(Verdicts, OnlyAMuteNodeStaysInDoubtLongAfterItsWitnessesMustHaveNoticed) {
  mute[kEdgeA] = {kEdgeA};
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) miss(kSwitch, edge);
  pass(600 * kMillisecond);
  EXPECT_EQ(judge.doubts().avoid, std::vector{node_part(kEdgeA)});
}

TEST_F(Verdicts, ASilentNodeStaysInDoubtWhenItsWitnessLosesItsController) {
  add_link(kEdgeA, kEdgeB);
  unheard = {kEdgeA};
  miss(kSwitch, kEdgeA);
  pass(50 * kMillisecond);
  unheard.insert(kSwitch);
  pass(500 * kMillisecond);
  EXPECT_EQ(std::ranges::count(judge.doubts().avoid, node_part(kEdgeA)), 1);
}

TEST_F(Verdicts, ASilentNodeStaysInDoubtWhenItsLinkHasFailedEarlyAndItsWitnessIsUnheard) {
  add_link(kEdgeA, kEdgeB);
  short_of_room = true;
  unheard = {kEdgeA};
  miss(kSwitch, kEdgeA);
  judge.on_suspicion(link_to(kEdgeA), now);
  pass(350 * kMillisecond);
  ASSERT_EQ(link(kEdgeA), Condition::failed);
  unheard.insert(kSwitch);
  pass(450 * kMillisecond);
  EXPECT_EQ(std::ranges::count(judge.doubts().avoid, node_part(kEdgeA)), 1);
}

TEST_F(Verdicts, ALinkIsInDoubtUntilTheLedgerHasItsVerdict) {
  for (const NodeIndex witness : {kSwitch, kEdgeA}) miss(witness, kEdgeA);
  pass(50 * kMillisecond);
  EXPECT_EQ(judge.doubts().avoid, std::vector{link_part(link_to(kEdgeA))});
  pass(50 * kMillisecond);
  EXPECT_TRUE(judge.doubts().avoid.empty());
}

TEST_F(Verdicts, WhenRoomIsShortALinkFailsOnceItHasLostFramesButNotForGood) {
  short_of_room = true;
  unheard = {kEdgeA, kEdgeB};
  miss(kSwitch, kEdgeA);
  silences[kSwitch].push_back({link_to(kEdgeB), kSwitch, now - 400 * kMillisecond});  // its witness had stalled too
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) judge.on_suspicion(link_to(edge), now);
  pass(300 * kMillisecond);
  EXPECT_EQ(link(kEdgeA), Condition::suspect);
  pass(50 * kMillisecond);
  EXPECT_EQ(link(kEdgeA), Condition::failed);
  EXPECT_EQ(link(kEdgeB), Condition::suspect);
  pass(550 * kMillisecond);
  EXPECT_EQ(std::ranges::count(judge.doubts().early, link_part(link_to(kEdgeA))), 1);
  pass(50 * kMillisecond);
  EXPECT_TRUE(judge.doubts().early.empty());
}

TEST_F(Verdicts, LosingTheManagementNetworkFailsNothing) {
  unheard = {kSwitch, kEdgeA, kEdgeB, kEdgeC};
  pass(10 * kSecond);
  for (const NodeIndex index : {kSwitch, kCamera, kEdgeA}) EXPECT_EQ(node(index), Condition::unreachable);
  EXPECT_EQ(link(kEdgeA), Condition::healthy);
}

TEST_F(Verdicts, DevicesBehindAFailedSwitchHaveFailed) {
  unheard = {kSwitch};
  for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) miss(edge, edge);
  pass(1'200 * kMillisecond);
  EXPECT_EQ(node(kSwitch), Condition::failed);
  EXPECT_EQ(node(kCamera), Condition::failed);
}

TEST_F(Verdicts, ElectionsPutOffTheVerdictOnADeviceOnceUnlessTheLeaderIsIllInformed) {
  for (const bool informed : {true, false}) {
    add_link(kEdgeB, kEdgeC);
    unheard = {kSwitch};
    for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) miss(edge, edge);
    for (int election = 0; election < 6; ++election) {
      EXPECT_EQ(node(kCamera), Condition::healthy);
      tenure.in_office_since = now;
      if (!informed) tenure.informed_since = now;
      pass(250 * kMillisecond);
    }
    EXPECT_EQ(node(kCamera), informed ? Condition::failed : Condition::healthy);
  }
}

TEST_F(Verdicts, BesideAnAgentThatIsOutOfTouchOnlyANodeThatFellSilentAllAtOnceHasFailed) {
  for (const bool at_once : {true, false}) {
    add_link(kEdgeB, kEdgeC);
    unheard = at_once ? std::set{kEdgeB} : std::set{kEdgeB, kSwitch};
    pass(2 * kSecond);
    unheard.insert(kSwitch);
    for (const NodeIndex edge : {kEdgeA, kEdgeC}) miss(edge, edge);
    pass(1'200 * kMillisecond);
    EXPECT_EQ(node(kSwitch), at_once ? Condition::failed : Condition::unreachable);
    EXPECT_EQ(node(kEdgeB), Condition::unreachable);
  }
}

TEST_F(Verdicts, ANodeLivesWhileANeighbourThatIsOutOfTouchIsSaidToMissNobody) {
  const LinkIndex across = add_link(kEdgeB, kEdgeC);
  unheard = {kEdgeB, kSwitch};
  silences[kEdgeC].push_back({across, kEdgeC, now});
  content = {link_to(kEdgeA)};
  pass(2 * kSecond);
  EXPECT_EQ(node(kEdgeB), Condition::unreachable);
  content.clear();
  pass(100 * kMillisecond);
  EXPECT_EQ(node(kEdgeB), Condition::failed);
}

TEST_F(Verdicts, AWitnessThatHasLostEveryNeighbourDoesNotFailANodeAlone) {
  for (const bool at_fault : {true, false}) {
    Layout layout = small_layout();
    layout.links.push_back({"to-the-living", kEdgeA, kEdgeC, 1'000, 1, 125'000});
    const LinkIndex across = add_link(kEdgeB, kEdgeC, layout);
    unheard = {kEdgeB, kSwitch};
    silences[kEdgeC].push_back({across, kEdgeC, now});
    miss(kEdgeC, kEdgeC);
    if (at_fault) silences[kEdgeC].push_back({across - 1, kEdgeC, now});
    pass(2 * kSecond);
    EXPECT_EQ(node(kEdgeB), at_fault ? Condition::unreachable : Condition::failed);
  }
}

TEST_F(Verdicts, NoNodeFailsBehindAnAgentThatMayOnlyBeChangingControllers) {
  unheard = {kEdgeB};
  for (const NodeIndex edge : {kEdgeA, kEdgeC}) miss(edge, edge);
  pass(2 * kSecond);
  unheard.insert(kSwitch);
  pass(700 * kMillisecond);
  EXPECT_EQ(node(kEdgeB), Condition::unreachable);
  pass(400 * kMillisecond);
  EXPECT_EQ(node(kEdgeB), Condition::failed);
}

TEST_F(Verdicts, ADeviceLivesWhileANeighbourHearsItsSwitch) {
  const LinkIndex spare = add_link(kCamera, kEdgeA);
  unheard = {kSwitch};
  silences[kEdgeA].push_back({spare, kEdgeA, now});
  pass(2 * kSecond);
  EXPECT_EQ(node(kCamera), Condition::unreachable);
}

TEST_F(Verdicts, AfterAnOutageOfTheControllersAnAgentHasASecondToComeBack) {
  unheard = {kSwitch};
  for (const NodeIndex edge : {kEdgeA, kEdgeB, kEdgeC}) miss(edge, edge);
  now += 5 * kSecond;
  tenure.serving_since = now;
  pass(900 * kMillisecond);
  EXPECT_NE(node(kCamera), Condition::failed);
  pass(200 * kMillisecond);
  EXPECT_EQ(node(kCamera), Condition::failed);
}

TEST_F(Verdicts, ANeighbourThatHasJustStartedDoesNotHoldUpTheVerdictOnANode) {
  unheard = {kSwitch};
  for (const NodeIndex edge : {kEdgeA, kEdgeB}) miss(edge, edge);
  pass(1'200 * kMillisecond);
  EXPECT_EQ(node(kSwitch), Condition::unreachable);
  awaited = {link_to(kEdgeC)};
  pass(50 * kMillisecond);
  EXPECT_EQ(node(kSwitch), Condition::failed);
}

TEST_F(Verdicts, ANodeThatComesBackAloneDoesNotFailTheRestOfThePlant) {
  unheard = {kEdgeA};
  miss(kSwitch, kEdgeA);
  pass(1'200 * kMillisecond);
  unheard = {kSwitch, kEdgeB, kEdgeC};
  boots[kEdgeA] = 1;
  pass(1'500 * kMillisecond);
  EXPECT_EQ(node(kEdgeB), Condition::unreachable);
}

TEST_F(Verdicts, AnIslandThatAloneIsHeardDoesNotFailTheRestOfThePlant) {
  unheard = {kSwitch, kEdgeB, kEdgeC};
  miss(kEdgeA, kEdgeA);
  pass(3 * kSecond);
  EXPECT_EQ(link(kEdgeA), Condition::failed);
  EXPECT_EQ(node(kEdgeB), Condition::unreachable);
}

TEST_F(Verdicts, ASuspicionWhoseWitnessFallsSilentStaysUndecided) {
  miss(kSwitch, kEdgeA);
  pass(100 * kMillisecond);
  unheard = {kSwitch, kEdgeA, kEdgeB, kEdgeC};
  pass(10 * kSecond);
  EXPECT_EQ(link(kEdgeA), Condition::suspect);
}

TEST_F(Verdicts, ALeaderThatHearsOfASilenceLateDoesNotWaitAgain) {
  silences[kSwitch].push_back({link_to(kEdgeA), kSwitch, now - protocol::kFailAfter});
  pass(50 * kMillisecond);
  EXPECT_EQ(link(kEdgeA), Condition::failed);
  const Grounds grounds = judge.take_grounds().front();
  EXPECT_EQ(grounds.part, ledger.plant().links()[link_to(kEdgeA)].id);
  EXPECT_EQ(std::ranges::count(grounds.words, protocol::kFailAfter, &Grounds::Word::silent_us), 1);
}

TEST_F(Verdicts, AnAccusationThatAControllerReadsLateIsNoOlderForThat) {
  const protocol::Pulse pulse{now, {{link_to(kEdgeA), kSwitch, now - 50 * kMillisecond}}, {}, now};
  unheard = {kSwitch};
  pass(kSecond);
  evidence.take({{kSwitch}, 0, now, pulse}, 1);
  pass(100 * kMillisecond);
  EXPECT_EQ(link(kEdgeA), Condition::suspect);
}

TEST_F(Verdicts, AWitnessThatKeepsDatingItsSilenceAfreshDoesNotPutOffTheVerdict) {
  unheard = {kEdgeA};
  judge.on_suspicion(link_to(kEdgeA), now);
  for (int stall = 0; stall < 4; ++stall) {
    EXPECT_NE(link(kEdgeA), Condition::failed);
    silences.clear();
    miss(kSwitch, kEdgeA);
    pass(250 * kMillisecond);
  }
  EXPECT_EQ(link(kEdgeA), Condition::failed);
}

TEST_F(Verdicts, AWitnessThatJustRestartedDoesNotClearADeadNeighbour) {
  unheard = {kEdgeA};
  miss(kSwitch, kEdgeA);
  pass(2 * kSecond);
  silences.clear();
  boots[kSwitch] = 2;
  pass(1'500 * kMillisecond);
  EXPECT_EQ(link(kEdgeA), Condition::failed);
}

TEST_F(Verdicts, OnlyALinkThatAWitnessSeesFlapIsHeldBackForAWhile) {
  for (int flap = 0; flap < 5; ++flap) {
    EXPECT_EQ(link(kEdgeA), Condition::healthy);
    miss(kSwitch, kEdgeA);
    judge.on_suspicion(link_to(kEdgeA), now);
    pass(200 * kMillisecond);
    silences.clear();
    if (flap == 4) flapping = {link_to(kEdgeA)};
    pass(200 * kMillisecond);
  }
  EXPECT_EQ(link(kEdgeA), Condition::held);
  pass(6 * kSecond);
  EXPECT_EQ(link(kEdgeA), Condition::healthy);
}

TEST(Pulses, OneThatWasHeldUpIsNoSignOfLifeNowButASlowControllersAreSoonTrusted) {
  Report last{.heard_us = kSecond + 200, .pulse = {.plant_us = kSecond}};
  const auto hear = [&](Micros delay) {
    const protocol::Pulse pulse{.plant_us = last.pulse.plant_us + protocol::kPulseEvery};
    last = {.heard_us = date_of(pulse, last, pulse.plant_us + delay), .pulse = pulse};
    return last.heard_us - pulse.plant_us;
  };
  EXPECT_EQ(hear(300), 300);
  EXPECT_LT(hear(800 * kMillisecond), protocol::kPulseEvery);
  for (Micros delay = 0; delay < 2 * kSecond; delay += 40 * kMillisecond) EXPECT_EQ(hear(delay), delay);
}

TEST_F(Verdicts, AnAgentSpeaksOnlyOfItsOwnLinks) {
  const auto says = [&](NodeIndex agent, protocol::Silence silence) {
    return is_own_word(ledger.plant(), {{agent}, 0, 0, {0, {silence}}});
  };
  EXPECT_TRUE(says(kSwitch, {link_to(kCamera), kCamera}));
  EXPECT_FALSE(says(kEdgeA, {link_to(kEdgeB), kEdgeA}));
  EXPECT_FALSE(says(kEdgeA, {link_to(kEdgeB), kSwitch}));
  EXPECT_FALSE(says(kEdgeA, {99, kEdgeA}));
}

}  // namespace
}  // namespace hollowmere::controller
