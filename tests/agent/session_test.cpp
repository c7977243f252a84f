#include "agent/session.h"

#include <gtest/gtest.h>
#include <map>
#include <set>

#include "base/codec.h"
#include "rig.h"

namespace hollowmere::agent {
namespace {

constexpr Micros kMs = kMillisecond;

// A session among five controllers, which are silent unless the test says otherwise.
class Search : public testing::Test {
 protected:
  struct Greeting {
    std::uint32_t controller;
    Micros at;
    bool insists;
  };

  void run(Micros duration) {
    for (const Micros end = now.local + duration; now.local < end; now.local += kMs) {
      Output output;
      session.poll(now, std::nullopt, output);
      for (const std::uint32_t controller : output.hang_up) EXPECT_EQ(connections.erase(controller), 1);
      EXPECT_TRUE(!output.connect || connections.insert(*output.connect).second);
      for (const auto& [controller, frame] : output.to_controllers) read(controller, frame);
    }
  }

  void read(std::uint32_t controller, std::string_view frame) {
    EXPECT_TRUE(connections.contains(controller));
    for (Decoder decoder(frame); !decoder.done();) {
      const auto message = decoder.get<protocol::ToController>();
      if (std::holds_alternative<protocol::Pulse>(message)) ++pulses[controller];
      const auto* hello = std::get_if<protocol::Hello>(&message);
      if (hello == nullptr) continue;
      greetings.push_back({controller, now.local, hello->insist});
      if (refusing.contains(controller)) session.failed(controller, now);
    }
  }

  void answer(std::uint32_t controller) {
    ASSERT_TRUE(session.open(controller));
    session.heard(controller, now);
    session.got_table();
    greetings.clear();
  }

  // Returns the controller that it follows, which says no more.
  std::uint32_t settle() {
    run(kMs);
    const std::uint32_t controller = greetings.at(0).controller;
    answer(controller);
    return controller;
  }

  std::ptrdiff_t greetings_to(std::uint32_t controller) {
    return std::ranges::count(greetings, controller, &Greeting::controller);
  }

  std::set<std::uint32_t> insisted_at() {
    std::set<std::uint32_t> controllers;
    for (const Greeting& greeting : greetings) {
      if (greeting.insists) controllers.insert(greeting.controller);
    }
    return controllers;
  }

  Settings settings{.nodes = {"sw"}, .controllers = 5};
  Session session{settings};
  Moment now;
  std::set<std::uint32_t> refusing;
  std::set<std::uint32_t> connections;
  std::vector<Greeting> greetings;
  std::map<std::uint32_t, int> pulses;
};

TEST_F(Search, EachFurtherSilentControllerCostsATenthOfASecondAndAllGetTheAccusation) {
  const std::uint32_t lost = settle();
  session.report({.silences = {{}}});
  run(300 * kMs);
  EXPECT_TRUE(greetings.empty());
  run(310 * kMs);
  ASSERT_EQ(greetings.size(), 4);
  EXPECT_EQ(connections.size(), 5);
  EXPECT_EQ(greetings[3].at - greetings[0].at, 300 * kMs);
  session.report({.silences = {{}}});
  run(kMs);
  for (const std::uint32_t controller : connections) EXPECT_EQ(pulses[controller], 2);
  run(380 * kMs);
  EXPECT_EQ(greetings_to(lost), 0);
  run(150 * kMs);
  EXPECT_EQ(greetings_to(lost), 1);
}

TEST_F(Search, TheControllerThatItHadLostGetsTheAccusationAgainWithTheNewGreeting) {
  const std::uint32_t lost = settle();
  session.report({.silences = {{}}});
  run(1'140 * kMs);
  EXPECT_EQ(greetings_to(lost), 1);
  EXPECT_EQ(pulses[lost], 2);
}

TEST_F(Search, GreetsItsOwnControllerAgainAtOnceWhenTheKeptConnectionCloses) {
  const std::uint32_t own = settle();
  run(650 * kMs);
  session.failed(own, now);
  run(kMs);
  EXPECT_EQ(greetings_to(own), 1);
}

TEST_F(Search, GoesOnWithItsOwnControllerIfThatSpeaksAgainFirst) {
  const std::uint32_t own = settle();
  run(550 * kMs);
  EXPECT_FALSE(session.current());
  session.report({});
  run(kMs);
  EXPECT_EQ(pulses, (std::map<std::uint32_t, int>{{own, 1}}));
  session.heard(own, now);
  EXPECT_TRUE(session.current());
  run(kMs);
  EXPECT_EQ(connections, std::set{own});
}

TEST_F(Search, LeavesItsOwnControllerForGoodWhenAnotherAnswersAndPulsesWhileItWaitsForItsTable) {
  const std::uint32_t own = settle();
  run(350 * kMs);
  const std::uint32_t other = greetings.at(0).controller;
  session.heard(other, now);
  EXPECT_FALSE(session.open(own));
  EXPECT_FALSE(session.current());
  session.report({});
  run(kMs);
  EXPECT_EQ(pulses, (std::map<std::uint32_t, int>{{other, 1}}));
}

TEST_F(Search, OneThatHasNeverHadATableVouchesForNothing) {
  run(kMs);
  session.heard(greetings.at(0).controller, now);
  session.report({});
  run(kMs);
  EXPECT_TRUE(pulses.empty());
}

TEST_F(Search, FollowsTheFirstThatAnswersAndLetsTheOthersGo) {
  run(350 * kMs);
  const std::uint32_t first = greetings.at(0).controller;
  const std::uint32_t second = greetings.at(1).controller;
  answer(second);
  EXPECT_FALSE(session.open(first));
  session.failed(first, now);
  session.report({});
  run(250 * kMs);
  EXPECT_TRUE(session.current());
  EXPECT_EQ(connections, std::set{second});
  EXPECT_EQ(pulses, (std::map<std::uint32_t, int>{{second, 1}}));
  EXPECT_TRUE(greetings.empty());
}

TEST_F(Search, KeepsItsPlaceInOneQueueAndGreetsTheOthersAfresh) {
  run(2'900 * kMs);
  const std::uint32_t first = greetings.at(0).controller;
  for (std::uint32_t each = 0; each < 5; ++each) EXPECT_EQ(greetings_to(each) >= 4, each != first);
  EXPECT_EQ(greetings_to(first), 1);
  run(300 * kMs);
  EXPECT_EQ(greetings_to(first), 2);
}

TEST_F(Search, TurnsToEachControllerAndThenInsists) {
  refusing = {0, 1, 2, 3, 4};
  run(30 * kMs);
  ASSERT_EQ(greetings.size(), 6);
  for (std::uint32_t each = 0; each < 5; ++each) {
    EXPECT_EQ(greetings_to(each), each == greetings[0].controller ? 2 : 1);
    EXPECT_FALSE(greetings[each].insists);
  }
  EXPECT_TRUE(greetings[5].insists);
}

TEST_F(Search, WaitsOutAnElectionWithoutWaitingForTheSilentLeader) {
  const std::uint32_t leader = settle();
  refusing = {0, 1, 2, 3, 4};
  refusing.erase(leader);
  run(700 * kMs);
  EXPECT_GT(greetings.size(), 16);
  EXPECT_EQ(greetings_to(leader), 0);
}

TEST_F(Search, InsistsOnlyWhenThoseThatMayHaveACrowdToGreetHaveHadTheirTime) {
  refusing = {2};
  run(kSecond);
  for (const Greeting& greeting : greetings) EXPECT_EQ(greeting.insists, greeting.at >= 300 * kMs);
  EXPECT_TRUE(greetings.back().insists);
}

TEST_F(Search, InsistsAtOnceIfItsOwnControllerIsSilentAndAllOthersRefuse) {
  const std::uint32_t own = settle();
  refusing = {0, 1, 2, 3, 4};
  refusing.erase(own);
  run(400 * kMs);
  EXPECT_EQ(insisted_at(), refusing);
}

TEST_F(Search, InsistsEverywhereBeforeItIsUnreachableThoughAnotherIsSilentToo) {
  const std::uint32_t own = settle();
  refusing = {(own + 1) % 5, (own + 2) % 5, (own + 3) % 5};
  run(800 * kMs);
  EXPECT_TRUE(std::ranges::includes(insisted_at(), refusing));
}

TEST_F(Search, IsEasyOnControllersThatKeepRefusing) {
  refusing = {0, 1, 2, 3, 4};
  run(kSecond);
  greetings.clear();
  run(900 * kMs);
  EXPECT_EQ(greetings.size(), 10);
}

TEST_F(Search, NoAnswerToAGreetingFromBeforeAStallOrACutCounts) {
  run(250 * kMs);
  const std::set<std::uint32_t> before = connections;
  session.renew();
  for (const std::uint32_t controller : before) EXPECT_FALSE(session.open(controller));
  session.set_cut(true);
  run(kSecond);
  EXPECT_EQ(connections, before);
  session.set_cut(false);
  run(kMs);
  EXPECT_EQ(connections, std::set{greetings.at(3).controller});
}

TEST(Session, ServesSoonThoughTheControllersAreSilentUntilItInsists) {
  Rig rig(true);
  rig.answers = [](auto, const protocol::Hello& hello) { return hello.insist; };
  rig.run(1100 * kMs);
  const auto& hellos = rig.at(kSw1).hellos;
  ASSERT_EQ(hellos.size(), 4);
  for (std::uint32_t i = 0; i < 3; ++i) EXPECT_EQ(hellos[i].first, (hellos[0].first + i) % 3);
  EXPECT_TRUE(rig.at(kSw1).agent->serving());
}

TEST(Session, HasANewTableSoonAfterAnElectionWithoutGoingBackToTheSilentLeader) {
  Rig rig(true);
  rig.run(50 * kMs);
  Rig::Process& process = rig.at(kSw1);
  const std::uint32_t leader = process.hellos.back().first;
  process.connected = false;
  bool elected = false;
  rig.answers = [&](auto controller, auto&) {
    if (controller != leader && !elected) process.frames.push_back(encode(protocol::ToAgent(protocol::TryElsewhere{})));
    return controller != leader && elected;
  };
  rig.run(550 * kMs);
  EXPECT_GT(process.hellos.size(), 8);
  elected = true;
  rig.run(50 * kMs);
  EXPECT_EQ(process.agent->counters().tables, 2);
  EXPECT_EQ(std::ranges::count(process.hellos, leader, [](const auto& hello) { return hello.first; }), 1);
}

}  // namespace
}  // namespace hollowmere::agent
