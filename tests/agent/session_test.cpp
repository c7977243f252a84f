#include "agent/session.h"

#include <gtest/gtest.h>
#include <array>
#include <set>

#include "base/codec.h"
#include "base/overloaded.h"

namespace hollowmere::agent {
namespace {

using namespace std::chrono_literals;
using protocol::Offer;

// A session among five controllers, which answer at once unless the test says otherwise.
class Sessions : public testing::Test {
 protected:
  struct Controller {
    std::optional<Offer> offer = Offer::follower;  // silent without one
    bool refuses = false;
    bool connected = false;
    int hellos = 0;
    int acks = 0;
    bool owes_ack = false;
    Duration lateness{};  // after its last heartbeat
    std::vector<HostTime> heartbeats;
    std::vector<protocol::Heartbeat> words;  // those of them that came in full
  };

  Sessions() { run(200ms); }

  void run(Duration duration) {
    for (const HostTime end = now + duration; now < end; now += 1ms) {
      if (session.heartbeat_due(now)) session.report(links, now, PlantTime(now.time_since_epoch()));
      Output output;
      session.poll(now, output);
      for (const std::uint32_t index : output.hang_up) {
        EXPECT_TRUE(std::exchange(controllers[index].connected, false));
        subscribed.erase(index);
      }
      for (const std::uint32_t index : output.connect) EXPECT_FALSE(std::exchange(controllers[index].connected, true));
      for (const auto& [index, frame] : output.to_controllers) {
        for (Decoder decoder(frame); !decoder.done();) serve(index, decoder.get<protocol::ToController>());
      }
      for (std::uint32_t index = 0; index < controllers.size(); ++index) {
        Controller& controller = controllers[index];
        if (!controller.offer || !controller.owes_ack || now < controller.heartbeats.back() + controller.lateness)
          continue;
        controller.owes_ack = false;
        ++controller.acks;
        session.accept(index, protocol::Ack{*controller.offer}, now);
      }
    }
  }

  void serve(std::uint32_t index, const protocol::ToController& message) {
    Controller& controller = controllers[index];
    EXPECT_TRUE(controller.connected);
    const Overloaded take{[&](const protocol::Hello&) {
                            ++controller.hellos;
                            if (controller.refuses) session.failed(index, now);
                          },
                          [&](const protocol::Heartbeat& heartbeat) {
                            controller.heartbeats.push_back(now);
                            controller.words.push_back(heartbeat);
                            controller.owes_ack |= heartbeat.wants_ack;
                          },
                          [&](const protocol::Beat& beat) {
                            controller.heartbeats.push_back(now);
                            controller.owes_ack |= beat.wants_ack;
                          },
                          [&](const protocol::Subscribe& subscription) {
                            subscribed.insert(index);
                            number = subscription.number;
                            bookmark = subscription.bookmark;
                            if (!controller.offer || !welcomes) return;
                            EXPECT_TRUE(session.accept(index, protocol::Welcome{number}, now));
                            EXPECT_TRUE(session.accept(index, protocol::Table{}, now));
                          },
                          [&](protocol::Unsubscribe) { subscribed.erase(index); },
                          [](const auto&) {}};
    std::visit(take, message);
  }

  std::uint32_t own() {
    EXPECT_EQ(subscribed.size(), 1);
    return *subscribed.begin();
  }
  void all_offer(std::optional<Offer> offer) {
    for (Controller& controller : controllers) controller.offer = offer;
  }

  Settings settings{.nodes = {"sw"}, .controllers = 5};
  Session session{settings};
  HostTime now{1s};
  protocol::LinkReports links;
  std::array<Controller, 5> controllers;
  std::set<std::uint32_t> subscribed;
  std::uint64_t number = 0;
  std::optional<protocol::Bookmark> bookmark;  // of the last Subscribe
  bool welcomes = true;
};

TEST_F(Sessions, TellWhenAControllerIsBackThatHasMissedWhatWasSentToAll) {
  EXPECT_TRUE(session.take_newcomer());
  run(2s);
  EXPECT_FALSE(session.take_newcomer());
  session.failed(0, now);
  run(2s);
  EXPECT_TRUE(session.take_newcomer());
}

TEST_F(Sessions, ItsOwnControllerGetsEveryHeartbeatAndTheOthersOneInEachLease) {
  for (Controller& controller : controllers) controller = {.connected = true};
  run(7s);
  EXPECT_TRUE(session.current());
  for (std::uint32_t index = 0; index < controllers.size(); ++index) {
    EXPECT_EQ(controllers[index].heartbeats.size(), index == own() ? 70 : 10);
    EXPECT_EQ(controllers[index].acks, index == own() ? 70 : 10);
    EXPECT_EQ(controllers[index].hellos, 0);
  }
}

TEST_F(Sessions, AHeartbeatComesInFullOnlyIfAVerdictMayDependOnWhatHasChanged) {
  links.reports = {{.state = protocol::LinkState::degraded}};
  links.programs = {{.name = "model", .processes = 1}};
  const auto words_after = [&](const std::function<void()>& change) {
    for (Controller& controller : controllers) controller.words.clear();
    change();
    run(1s);
    for (const Controller& controller : controllers) EXPECT_EQ(controller.words.size(), controllers[0].words.size());
    return controllers[0].words.size();
  };
  EXPECT_EQ(words_after([] {}), 1);
  EXPECT_EQ(words_after([&] { links.reports[0].delay_us = 7; }), 0);
  EXPECT_EQ(words_after([&] { links.reports[0].since_us = links.programs[0].since_us = 20; }), 0);
  EXPECT_EQ(words_after([&] { links.reports[0].since_us = 5'000; }), 1);
  EXPECT_EQ(words_after([&] { links.reports[0].loss_ppm = protocol::kAllLostPpm; }), 1);
  EXPECT_EQ(words_after([&] { links.programs[0].keeps_dying = true; }), 1);
  EXPECT_EQ(words_after([&] { links.is_behind = true; }), 1);
  EXPECT_EQ(words_after([&] { session.note_news(); }), 1);
}

TEST_F(Sessions, ANewConnectionGetsTheHeartbeatInFull) {
  const std::uint32_t other = (own() + 1) % controllers.size();
  controllers[other].words.clear();
  session.failed(other, now);
  run(2s);
  EXPECT_EQ(controllers[other].words.size(), 1);
}

TEST_F(Sessions, AllGetNewsAtOnceAndEveryHeartbeatWhileItsOwnIsSilent) {
  session.note_news();
  run(1ms);
  for (const Controller& controller : controllers) EXPECT_EQ(controller.heartbeats.back(), now - 1ms);
  all_offer(Offer::none);
  controllers[own()].offer = std::nullopt;
  run(200ms);
  for (Controller& controller : controllers) controller.heartbeats.clear();
  run(500ms);
  for (const Controller& controller : controllers) EXPECT_GE(controller.heartbeats.size(), 5);
}

TEST_F(Sessions, AsksLittleOfOtherControllersThatMakeNoOfferOrDoNotAnswer) {
  for (const std::optional<Offer> offer : {std::optional(Offer::none), std::optional<Offer>()}) {
    all_offer(offer);
    run(300ms);
    for (Controller& controller : controllers) controller.heartbeats.clear();
    run(900ms);
    EXPECT_EQ(controllers[(own() + 1) % 5].heartbeats.size(), offer ? 3 : 0);
  }
}

TEST_F(Sessions, ASilenceIsToldAtOnceWhenItIsOldEnoughForAVerdict) {
  const HostTime since = now - 45ms;
  links.reports.push_back({.since_us = micros(since)});
  run(1s);
  for (const Duration age : {100ms, 270ms, 900ms})
    EXPECT_EQ(std::ranges::count(controllers[3].heartbeats, since + age), 1);
}

TEST_F(Sessions, LeavesASilentControllerAfterThreeHeartbeatsHoweverManyOthersAreSilent) {
  const std::uint32_t lost = own();
  all_offer(std::nullopt);
  controllers[(lost + 2) % 5].offer = Offer::follower;
  run(190ms);
  EXPECT_EQ(own(), lost);
  run(130ms);
  EXPECT_EQ(own(), (lost + 2) % 5);
  EXPECT_TRUE(session.current());
}

TEST_F(Sessions, N2765NeitherAsksNorTurnsToCrowdedControllersWhileItsOwnIsOnlyLate) {
  const std::uint32_t first = own();
  for (Controller& controller : controllers) controller.lateness = 50ms;
  run(2s);
  for (Controller& controller : controllers) controller.heartbeats.clear();
  for (int lapse = 0; lapse < 10; ++lapse) {
    controllers[first].offer = lapse % 2 == 0 ? std::optional(Offer::none) : std::nullopt;
    run(300ms);
    controllers[first].offer = Offer::follower;
    run(400ms);
  }
  EXPECT_EQ(number, 1);
  EXPECT_EQ(controllers[(first + 1) % 5].heartbeats.size(), 10);
  controllers[first].offer.reset();
  run(1s);
  EXPECT_NE(own(), first);
}

TEST_F(Sessions, N2765AsksLittleOfABetterControllerAndReturnsOnlyOnceThatHasRoom) {
  const std::uint32_t first = own();
  controllers[first].offer = Offer::none;
  controllers[first].lateness = 50ms;
  run(2s);
  controllers[first].offer = Offer::follower;
  run(10s);
  EXPECT_NE(own(), first);
  controllers[first].lateness = 0ms;
  controllers[first].heartbeats.clear();
  const HostTime began = now;
  while (own() != first && now < began + 9s) run(1ms);
  EXPECT_EQ(own(), first);
  EXPECT_LE(std::ssize(controllers[first].heartbeats), (now - began) / timers::kDirectEvery + 4);
}

TEST_F(Sessions, AStarvedAgentStillLeavesASilentController) {
  const std::uint32_t lost = own();
  controllers[lost].offer = std::nullopt;
  for (int stall = 0; stall < 9; ++stall) {
    now += 49ms;
    run(1ms);
  }
  EXPECT_NE(own(), lost);
}

TEST_F(Sessions, ExpectsATableFromATickBeforeItMovesUntilItHasOneButNotWhileNobodyOffers) {
  const std::uint32_t first = own();
  all_offer(Offer::none);
  run(1s);
  EXPECT_FALSE(session.expects_table());
  controllers[(first + 1) % 5].offer = Offer::follower;
  for (int waited = 0; waited < 200 && !session.expects_table(); ++waited) run(1ms);
  run(10ms);
  EXPECT_EQ(own(), first);
  run(20ms);
  EXPECT_NE(own(), first);
  EXPECT_FALSE(session.expects_table());
}

TEST_F(Sessions, AStallOfItsOwnOrOfAllControllersCostsNoTable) {
  now += 5s;
  run(1s);
  all_offer(std::nullopt);
  run(1s);
  all_offer(Offer::follower);
  run(5s);
  EXPECT_EQ(number, 1);
}

TEST_F(Sessions, TurnsToTheLeaderOnlyWhileNoFollowerIsCurrent) {
  const std::uint32_t first = own();
  const std::uint32_t leader = (first + 1) % 5;
  all_offer(Offer::none);
  controllers[leader].offer = Offer::leader;
  run(100ms);
  controllers[first].offer = Offer::follower;
  run(1s);
  EXPECT_EQ(number, 1);

  controllers[first].offer = Offer::none;
  run(300ms);
  EXPECT_EQ(own(), leader);
  controllers[first].offer = Offer::follower;
  run(1'400ms);
  EXPECT_EQ(own(), leader);
  run(1'800ms);
  EXPECT_EQ(own(), first);
}

TEST_F(Sessions, ActsOnNothingFromAnEarlierSubscriptionOrAnotherController) {
  welcomes = false;
  session.renew();
  run(1ms);
  EXPECT_FALSE(session.current());
  EXPECT_FALSE(session.accept(own(), protocol::Welcome{number - 1}, now));
  EXPECT_FALSE(session.accept(own(), protocol::Table{}, now));
  EXPECT_FALSE(session.accept((own() + 1) % 5, protocol::Welcome{number}, now));
  EXPECT_TRUE(session.accept(own(), protocol::Welcome{number}, now));
  EXPECT_THROW(session.accept(own(), protocol::Remove{}, now), DecodeError);
}

TEST_F(Sessions, ResumesFromItsBookmarkUnlessItsTableWasChangedByOtherMeans) {
  session.accept(own(), protocol::Bookmark{.revision = 7}, now);
  welcomes = false;
  controllers[own()].offer.reset();
  run(400ms);
  ASSERT_EQ(number, 2);
  EXPECT_EQ(bookmark.value().revision, 7);
  session.renew();
  run(1ms);
  EXPECT_FALSE(bookmark);
  EXPECT_FALSE(session.accept(own(), protocol::Welcome{2}, now))
      << "its table would keep the grants that have been changed";
}

TEST_F(Sessions, OpensAConnectionAfreshOnlyIfItHasAnsweredBefore) {
  Controller& silent = controllers[own()];
  silent.offer.reset();
  run(10s);
  EXPECT_EQ(silent.hellos, 2);
}

TEST_F(Sessions, KeepsItsConnectionsAndItsTableThroughALongPauseOfTheControllers) {
  const std::uint32_t first = own();
  all_offer(std::nullopt);
  controllers[first].heartbeats.clear();
  for (int look = 0; look < 75; ++look) {
    run(400ms);
    for (std::uint32_t index = 0; index < controllers.size(); ++index) session.confirm(index);
  }
  EXPECT_EQ(controllers[first].heartbeats.size(), 20);
  all_offer(Offer::follower);
  run(1s);
  EXPECT_EQ(controllers[first].heartbeats.size(), 30);
  EXPECT_EQ(number, 1);
  for (const Controller& controller : controllers) EXPECT_EQ(controller.hellos, 1);
}

TEST_F(Sessions, IsEasyOnAControllerThatIsDownUnlessItHasNoOther) {
  const std::uint32_t down = (own() + 1) % 5;
  controllers[down].refuses = true;
  session.failed(down, now);
  run(10s);
  EXPECT_NEAR(std::exchange(controllers[down].hellos, 0), 15, 6);
  all_offer(Offer::none);
  run(10s);
  EXPECT_NEAR(controllers[down].hellos, 150, 55);
}

TEST_F(Sessions, BacksOffFromALineThatDoesNotLetItInUnlessItHasNoController) {
  const std::uint32_t full = (own() + 1) % 5;
  controllers[full].offer.reset();
  const auto pause_after_a_wait = [&] {
    run(8s);
    session.failed(full, now);
    const HostTime failed_at = now;
    for (const int tries = controllers[full].hellos; controllers[full].hellos == tries && now < failed_at + 9s;)
      run(1ms);
    return now - failed_at;
  };
  const Duration first = pause_after_a_wait();
  EXPECT_GE(first, 1s);
  EXPECT_GE(pause_after_a_wait(), 2 * first - 5ms);
  EXPECT_LE(pause_after_a_wait(), 4s);
  for (Controller& controller : controllers)
    controller.offer = controller.offer ? std::optional(Offer::none) : std::nullopt;
  EXPECT_LE(pause_after_a_wait(), 101ms);
}

TEST_F(Sessions, GetsInLineAtOneRestartedControllerBeforeTheNextUntilOneAnswers) {
  const std::uint32_t first = own();
  all_offer(std::nullopt);
  for (std::uint32_t index = 0; index < controllers.size(); ++index) session.failed(index, now);
  const auto lines = [&] { return std::ranges::count_if(controllers, &Controller::connected); };
  run(110ms);
  EXPECT_EQ(lines(), 1);
  EXPECT_TRUE(controllers[first].connected);
  EXPECT_EQ(session.rank_of(first), 0);
  run(120ms);
  EXPECT_EQ(lines(), 2);
  controllers[first].offer = Offer::none;
  run(3ms);
  EXPECT_EQ(lines(), 5);
}

TEST_F(Sessions, NothingPassesDuringACutAndNoConnectionOutlivesIt) {
  const std::size_t before = controllers[0].heartbeats.size();
  session.set_cut(true);
  EXPECT_FALSE(session.accept(own(), protocol::Remove{}, now));
  run(1s);
  EXPECT_EQ(controllers[0].heartbeats.size(), before);
  EXPECT_TRUE(controllers[0].connected);
  session.set_cut(false);
  run(5ms);
  EXPECT_TRUE(session.current());
  EXPECT_EQ(controllers[0].hellos, 2);
}

}  // namespace
}  // namespace hollowmere::agent
