#include "health/monitor.h"

#include <gtest/gtest.h>
#include <array>

#include "health/passive_plants.h"
#include "support/small_plant.h"

namespace hollowmere::health {
namespace {

using namespace std::chrono_literals;
using protocol::Offer;

// A leader and a follower, whose clocks and progress the test sets.
class Offers : public ::testing::Test, ledger::CommandLog {
 protected:
  Offers() { pass(200ms); }

  void propose(ledger::Command /*command*/, Done /*done*/) override {}
  void barrier(std::function<void()> /*done*/) override {}

  Monitor::Situation at(replica::Member member) {
    return {member == stepping ? now + step : now, &tables, {1, 0, false}, applied.at(member), true};
  }

  void pass(Duration time) {
    for (const HostTime end = now + time; now < end; now += 10ms) {
      for (const replica::Member from : {0, 1, 0}) {
        monitors.at(from).work(at(from));
        for (auto& [to, message] : monitors.at(from).take_output().to_peers) {
          if (to == 2 || mute.at(from)) continue;
          words_sent += std::holds_alternative<Words>(message) ? 1 : 0;
          monitors.at(to).on_peer(at(to), from, message);
        }
      }
    }
  }

  protocol::Ack ask(replica::Member member) {
    monitors.at(member).on_heartbeat(at(member), 1, {});
    answers.at(member) = monitors.at(member).renew_answer(at(member)).value_or(answers.at(member));
    const protocol::StandingAnswer::Question question{.came = at(member).now};
    EXPECT_TRUE(answers.at(member).holds_for(question));
    return answers.at(member).to(question);
  }

  // Of the agent of `edge`, which subscribes to that controller.
  protocol::Heartbeat beat(Micros local_us, std::uint32_t controller) {
    return {local_us, ask(0).clock.value().plant_us, {.nodes = {edge}}, controller, true, 0, 0, controller + 1};
  }

  ledger::Tables tables = ledger::genesis(testing::small_plant(), 1);
  NodeIndex edge =
      std::ranges::find(tables.plant->nodes(), NodeKind::edge, &Node::kind) - tables.plant->nodes().begin();
  std::array<PlantClock, 2> clocks;
  std::array<Monitor, 2> monitors{Monitor(0, 3, *this, clocks[0]), Monitor(1, 3, *this, clocks[1])};
  std::array<replica::Index, 2> applied{};
  std::array<protocol::StandingAnswer, 2> answers;
  std::array<bool, 2> mute{};
  int words_sent = 0;
  HostTime now{1s};
  replica::Member stepping = 1;
  Duration step{};  // of that member's clock
};

TEST_F(Offers, AFollowerThatLagsMakesNoneUntilItHasCaughtUp) {
  EXPECT_EQ(ask(0).offer, Offer::leader);
  applied[0] = 100;
  pass(150ms);
  EXPECT_EQ(ask(1).offer, Offer::follower);
  pass(150ms);
  EXPECT_EQ(ask(1).offer, Offer::none);
  applied[1] = 100;
  EXPECT_EQ(ask(1).offer, Offer::follower);
}

TEST_F(Offers, AStandingAnswerRunsOutWhenTheOfferWouldHaveBeenWithdrawn) {
  EXPECT_EQ(ask(0).offer, Offer::leader);
  EXPECT_LE(answers[0].until, now + 100ms);
  applied[0] = 100;
  HostTime until = kLongAgo;
  for (; ask(1).offer == Offer::follower; pass(10ms)) until = std::max(until, answers[1].until);
  EXPECT_LE(until, now);
  EXPECT_GT(until, now - 20ms);
}

TEST_F(Offers, U19AControllerLearnsTheNewestKeyOfAnAgentThatOnlyAnotherHasHeard) {
  const auto hear = [&](replica::Member member, const protocol::RelayKey& key) {
    const Micros plant_us = micros(*clocks.at(member).read(now));
    monitors.at(member).on_heartbeat(at(member), key.low,
                                     {.plant_us = plant_us, .links = {.nodes = {edge}, .relay_key = key}});
    mute = {true, true};
    pass(50ms);
    mute = {};
  };
  hear(0, {1, 1});
  hear(1, {2, 2});
  ASSERT_EQ(monitors[0].relay_keys().of(edge)->low, 1);
  pass(400ms);
  for (const Monitor& monitor : monitors) EXPECT_EQ(monitor.relay_keys().of(edge)->low, 2);
}

TEST_F(Offers, N2262AFollowerKnowsTheWaysInUseSoThatItCanLeadAtOnce) {
  tables = ledger::genesis(random_passive_plant(1), 1);
  monitors[1].on_new_plant(tables);
  pass(200ms);
  Judge judge;
  const auto view = [&] { return ledger::View(ledger::View(), &tables); };
  EXPECT_TRUE(judge.take(monitors[1].take_changes(at(1), view).value()).is_empty());
  EXPECT_NE(judge.ways()->find(probes_of(*tables.plant).all().front()), nullptr);
}

TEST_F(Offers, NorDoesOneThatIsCutOffFromTheLeaderInEitherDirection) {
  for (bool& cut : mute) {
    cut = true;
    pass(300ms);
    EXPECT_EQ(ask(1).offer, Offer::none);
    cut = false;
    pass(110ms);
    EXPECT_EQ(ask(1).offer, Offer::follower);
  }
}

TEST_F(Offers, AJumpOfOneControllersClockReachesNoAgentAndNoOtherController) {
  const auto error = [this, right = *clocks[0].read(now) - plant_time(micros(now))](PlantTime told) {
    return std::chrono::abs(told - plant_time(micros(now)) - right);
  };
  stepping = 0;
  for (const Duration jump : {Duration(120ms), Duration(1h)}) {
    step += jump;
    EXPECT_FALSE(ask(0).clock);
    for (int tick = 0; tick < 50; ++tick) {
      pass(10ms);
      EXPECT_LT(error(*clocks[1].read(now)), 1ms);
      EXPECT_LT(error(plant_time(ask(0).clock.value().plant_us)), 1ms);
    }
  }
}

TEST_F(Offers, ARealPauseOfTheLeaderStaysInPlantTimeAndHoldsItUpOnlyUntilAnAnswerOrNone) {
  for (const bool is_alone : {false, true}) {
    mute[1] = is_alone;
    const PlantTime later = *clocks[0].read(now + 1h);
    now += 1s;
    pass(is_alone ? 310ms : 10ms);
    EXPECT_FALSE(clocks[0].is_in_doubt());
    EXPECT_EQ(clocks[0].read(now + 1h), later + (is_alone ? 1'310ms : 1'010ms));
  }
}

TEST_F(Offers, AFollowerWhoseClockHasSteppedTellsNoTimeUntilTheLeaderHasCorrectedIt) {
  step = 1h;
  EXPECT_FALSE(ask(1).clock);
  pass(10ms);
  EXPECT_EQ(ask(1).clock.value().plant_us, ask(0).clock.value().plant_us);
}

TEST_F(Offers, TheLeaderLearnsWhenAFollowerWentOnFromTheLog) {
  EXPECT_FALSE(clocks[0].resumed_at());
  step = 1h;
  clocks[1].note_resumed(now + step - 3s);
  const HostTime then = now - 3s;
  pass(200ms);
  EXPECT_EQ(clocks[0].resumed_at(), then);
  // Their word goes back and forth, and must not put the date off.
  clocks[0].note_resumed(now);
  pass(1s);
  EXPECT_EQ(clocks[0].resumed_at(), then);
  EXPECT_EQ(clocks[1].resumed_at(), then + step);
}

TEST_F(Offers, AFollowerRelaysItsSubscribersHeartbeatsAndALateOneUndoesNoNews) {
  monitors[1].on_heartbeat(at(1), 7, beat(1, 1));
  EXPECT_TRUE(monitors[0].agents(at(0)).empty());
  pass(20ms);
  ASSERT_EQ(monitors[0].agents(at(0)).size(), 1);

  monitors[0].on_heartbeat(at(0), 7, beat(3, 2));
  monitors[1].on_heartbeat(at(1), 7, beat(2, 1));
  pass(30ms);
  EXPECT_EQ(monitors[0].agents(at(0)).front().controller, 2);
}

TEST_F(Offers, AReportedSilenceIsAnAlarmUntilTheLedgerHasItOrItEnds) {
  pass(1s);
  Micros local_us = 0;
  const auto report = [&](std::vector<protocol::LinkReport> reports) {
    for (const replica::Member member : {0, 1}) {
      const Micros plant_us = ask(0).clock.value().plant_us;
      for (protocol::LinkReport& one : reports) one.since_us = plant_us - 50'000;
      monitors.at(member).on_heartbeat(at(member), 7, {++local_us, plant_us, {{0, 1, 2, 3, 4, 5}, reports}, 0});
    }
    pass(10ms);
  };
  const LinkIndex link = testing::link_to(testing::kEdgeA);
  for (const bool is_false : {true, false}) {
    report({{link, testing::kSwitch}});
    for (const Monitor& monitor : monitors) {
      EXPECT_TRUE(monitor.is_alarmed(now));
      EXPECT_TRUE(monitor.doubts(*tables.plant, *testing::grant_on(testing::kEdgeA), now));
      EXPECT_FALSE(monitor.doubts(*tables.plant, *testing::grant_on(testing::kEdgeB), now));
    }
    is_false ? report({}) : tables.set_health(link_part(link), {Condition::suspect});
    pass(10ms);
    for (const Monitor& monitor : monitors) EXPECT_FALSE(monitor.is_alarmed(now));
  }
}

TEST_F(Offers, ALeaderThatHearsNoMajorityTakesNoAgentToBeAbsent) {
  pass(1s);
  EXPECT_FALSE(monitors[0].awaits_agents(now));
  mute[1] = true;
  pass(160ms);
  EXPECT_TRUE(monitors[0].awaits_agents(now));
}

TEST_F(Offers, AFollowerAlsoTellsOfAnAgentThatAsksItWhileItsOwnControllerIsSilent) {
  protocol::Heartbeat news = beat(1, 2);
  news.wants_ack = false;
  monitors[1].on_heartbeat(at(1), 7, news);
  pass(50ms);
  EXPECT_TRUE(monitors[0].agents(at(0)).empty());
  monitors[1].on_heartbeat(at(1), 7, beat(2, 2));
  pass(30ms);
  EXPECT_FALSE(monitors[0].agents(at(0)).empty());
}

TEST_F(Offers, AWordGoesFromOneControllerToAnotherOnlyIfThatLacksIt) {
  Micros local_us = 0;
  const auto leader_hears_for_a_second = [&](std::uint32_t controller) {
    for (int count = 0; count < 10; ++count) {
      const protocol::Heartbeat word = beat(++local_us, controller);
      monitors[1].on_heartbeat(at(1), 7, word);
      pass(100ms);
      EXPECT_EQ(monitors[0].heard_us(edge), word.plant_us);
    }
    return monitors[0].agents(at(0)).at(0).controller;
  };
  monitors[0].on_heartbeat(at(0), 7, beat(local_us, 1));
  EXPECT_EQ(leader_hears_for_a_second(1), 1);
  EXPECT_EQ(words_sent, 0);
  EXPECT_EQ(leader_hears_for_a_second(2), 2);
  EXPECT_EQ(words_sent, 1);
}

TEST_F(Offers, ARelayedReportIsPassedOnOnceAndOnlyIfItIsProven) {
  const protocol::RelayKey key{1, 2};
  monitors[1].relay_keys().hear({edge, key, 0});
  protocol::RelayedReport report{.witness = edge, .at_us = ask(0).clock.value().plant_us};
  const auto passed_on = [&] {
    now += 20ms;
    monitors[1].on_relayed(at(1), {{report}});
    monitors[1].work(at(1));
    return std::ranges::count_if(monitors[1].take_output().to_peers, [](const auto& message) {
      const auto* heard = std::get_if<Heard>(&message.second);
      return message.first == 0 && heard != nullptr && heard->relayed.size() == 1;
    });
  };
  EXPECT_EQ(passed_on(), 0);
  report.proof = proof_of(report, key);
  EXPECT_EQ(passed_on(), 1);
  EXPECT_EQ(passed_on(), 0);
}

}  // namespace
}  // namespace hollowmere::health
