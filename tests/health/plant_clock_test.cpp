#include "health/plant_clock.h"

#include <gtest/gtest.h>
#include <algorithm>

namespace hollowmere::health {
namespace {

using namespace std::chrono_literals;

constexpr HostTime kStart(100s);
constexpr PlantTime kLogged(5s);
constexpr PlantTime kTrue(60s);

// All controllers have restarted. Returns the time that they agree on, as of the start.
PlantTime after_votes(const std::vector<std::optional<PlantTime>>& votes, std::size_t agents,
                      bool has_wall_clocks = false) {
  PlantClock clock;
  clock.lead(kLogged, kStart);
  EXPECT_FALSE(clock.read(kStart));
  HostTime now = kStart;
  Reckoning wall;
  for (; !clock.is_sure() && now < kStart + 5s; now += 10ms) {
    for (std::size_t boot = 0; boot < votes.size() && (now - kStart) % 100ms == 0ms; ++boot)
      clock.take_vote(boot, votes[boot] ? std::optional(*votes[boot] + (now - kStart)) : std::nullopt, now);
    if (has_wall_clocks) wall.time = kTrue + (now - kStart);
    clock.count_votes(agents, kLogged + (now - kStart), now, wall);
  }
  const bool is_alone = agents > 1 && std::ssize(votes) - std::ranges::count(votes, std::optional<PlantTime>()) == 1;
  EXPECT_LE(now, kStart + (!is_alone ? 1s : wall.time ? 1'250ms : 3'010ms));
  return *clock.read(kStart);
}

TEST(PlantClock, GoesOnFromTheAgentsTimeWhateverOneOfThemSays) {
  EXPECT_EQ(after_votes({kTrue + 1h, kTrue, kTrue}, 100), kTrue);
  EXPECT_EQ(after_votes({kTrue - 30s, kTrue, kTrue}, 100), kTrue);
  EXPECT_EQ(after_votes({kTrue + 1h, kTrue}, 2), kTrue);
  EXPECT_EQ(after_votes({kTrue + 1h, std::nullopt}, 100), kLogged);
  EXPECT_EQ(after_votes({kTrue + 1h, std::nullopt}, 100, true), kTrue);
  EXPECT_EQ(after_votes({kTrue}, 1), kTrue);
  EXPECT_EQ(after_votes({PlantTime(1s), PlantTime(1s)}, 2), kLogged);
}

TEST(PlantClock, ALoneVoteWaitsForASecondWhileAgentsWithoutAClockGetIn) {
  PlantClock clock;
  for (Duration after{}; !clock.is_sure(); after += 100ms) {
    clock.take_vote(0, kTrue + after, kStart + after);
    clock.take_vote(10 + after / 1s, std::nullopt, kStart + after);
    if (after >= 2'500ms) clock.take_vote(1, kTrue + after, kStart + after);
    clock.count_votes(100, kLogged, kStart + after);
  }
  EXPECT_EQ(clock.read(kStart), kTrue);
}

// No wall clock is of use, and the first agent to call has restarted too.
TEST(PlantClock, AgentsThatHaveToDialAgainAreNotSetBack) {
  PlantClock clock;
  for (Duration after{}; after < 4s; after += 100ms) {
    clock.take_vote(0, std::nullopt, kStart + after);
    for (const std::uint64_t boot : {1, 2}) {
      if (after >= 2s) clock.take_vote(boot, kTrue + after, kStart + after);
    }
    clock.count_votes(3, kLogged, kStart + after);
  }
  ASSERT_TRUE(clock.is_sure());
  EXPECT_EQ(clock.read(kStart), kTrue);
}

TEST(PlantClock, HeartbeatsThatHaveWaitedDoNotSetItBack) {
  PlantClock clock;
  clock.take_vote(0, kTrue - 2s, kStart - 1s);
  clock.count_votes(100, kLogged, kStart - 1s);
  // It wakes to a backlog. Then agents come from their handshakes, each with an old heartbeat first.
  for (std::uint64_t boot = 0; boot < 10; ++boot) {
    for (const Duration age : {600ms, 500ms, 400ms}) clock.take_vote(boot, kTrue - age, kStart);
  }
  for (Duration after{}; !clock.is_sure(); after += 10ms) {
    const auto newest = static_cast<std::uint64_t>(100 + after / 10ms);
    clock.take_vote(newest, kTrue - 1s, kStart + after);
    for (std::uint64_t boot = newest - 10; boot >= 100; boot -= 10)
      clock.take_vote(boot, kTrue + after, kStart + after);
    clock.count_votes(100, kLogged, kStart + after);
    ASSERT_LT(after, 500ms);
  }
  EXPECT_EQ(clock.read(kStart), kTrue);
}

TEST(PlantClock, AFewWhoseHeartbeatsAllWaitedEquallyLongDoNotSetItBack) {
  PlantClock clock;
  for (Duration after{}; !clock.is_sure(); after += 10ms) {
    for (std::uint64_t boot = 0; boot < 3; ++boot) clock.take_vote(boot, kTrue + after - 100ms, kStart + after);
    clock.take_vote(100 + after / 10ms, kTrue + after, kStart + after);
    clock.count_votes(100, kLogged, kStart + after);
  }
  EXPECT_EQ(clock.read(kStart), kTrue);
}

TEST(PlantClock, ABacklogAfterAPauseBeforeTheFirstCountSetsNoTime) {
  PlantClock clock;
  clock.take_vote(0, kTrue, kStart);
  for (std::uint64_t boot = 1; boot < 4; ++boot) clock.take_vote(boot, kTrue + 2s, kStart + 3s);
  clock.count_votes(4, kLogged, kStart + 3s);
  EXPECT_FALSE(clock.is_sure());
  for (auto since = 3'100ms; since <= 3'500ms; since += 100ms) {
    for (std::uint64_t boot = 0; boot < 4; ++boot) clock.take_vote(boot, kTrue + since, kStart + since);
    clock.count_votes(4, kLogged, kStart + since);
  }
  EXPECT_EQ(clock.read(kStart), kTrue);
}

TEST(PlantClock, NoAgentMovesARunningClockNorThatOfARestartedFollower) {
  PlantClock clock;
  for (std::uint64_t boot = 0; boot < 3; ++boot) clock.take_vote(boot, kTrue + 1h, kStart);
  clock.count_votes(3, kLogged, kStart + 1s);
  clock.hear({micros(kStart), micros(kTrue)}, TimeSource::controller, true, kStart);
  EXPECT_EQ(clock.read(kStart), kTrue);
  for (std::uint64_t boot = 0; boot < 3; ++boot) clock.take_vote(boot, kTrue + 1h, kStart);
  clock.count_votes(3, kLogged, kStart + 5s);
  clock.lead(kLogged, kStart);
  EXPECT_EQ(clock.read(kStart), kTrue);
}

TEST(PlantClock, AFollowerGoesByTheLeaderAloneAndAnAnswerThatWasHeldUpChangesNothing) {
  PlantClock clock;
  clock.hear({micros(kStart), micros(kTrue)}, TimeSource::controller, true, kStart);
  clock.hear({micros(kStart), micros(kTrue + 1ms)}, TimeSource::controller, true, kStart + 300ms);
  clock.hear({micros(kStart), micros(kTrue + 1h)}, TimeSource::controller, false, kStart);
  EXPECT_EQ(clock.read(kStart), kTrue);
}

TEST(PlantClock, AFollowerWhoseClockHasJumpedComesBackToTheLeadersTimeAndNotToItsMargin) {
  PlantClock clock;
  clock.hear({micros(kStart), micros(kTrue), 20'000}, TimeSource::controller, true, kStart);
  clock.hear({micros(kStart + 3s), micros(kTrue + 1s), 20'000}, TimeSource::controller, true, kStart + 3s);
  EXPECT_EQ(clock.read(kStart + 3s), kTrue + 1s);
}

TEST(PlantClock, AJumpWithinTheLeadersMarginIsTakenBackButANewLeaderMayBeFurtherBehind) {
  PlantClock clock;
  clock.hear({micros(kStart), micros(kTrue)}, TimeSource::controller, true, kStart, 1);
  clock.hear({micros(kStart + 1s), micros(kTrue + 995ms), 20'000}, TimeSource::controller, true, kStart + 1s, 2);
  EXPECT_EQ(clock.read(kStart + 1s), kTrue + 1s);
  const HostTime jumped = kStart + 2s + 7ms;
  clock.hear({micros(jumped), micros(kTrue + 1'995ms), 20'000}, TimeSource::controller, true, jumped, 2);
  EXPECT_EQ(clock.read(jumped), kTrue + 2s);
}

TEST(PlantClock, AFirstAnswerThatWasHeldUpIsIgnoredOrMendedByTheNext) {
  PlantClock clock;
  clock.hear({micros(kStart), micros(kTrue)}, TimeSource::controller, true, kStart + 1s);
  EXPECT_FALSE(clock.is_sure());
  clock.hear({micros(kStart), micros(kTrue)}, TimeSource::controller, false, kStart + 200ms);
  clock.hear({micros(kStart + 1s), micros(kTrue + 1s)}, TimeSource::controller, false, kStart + 1s);
  EXPECT_EQ(clock.read(kStart), kTrue);
}

TEST(PlantClock, SaysHowFarBehindItMayBeAndAsALeaderClosesThatAtTheAgentsMedian) {
  PlantClock clock;
  clock.hear({micros(kStart - 30ms), micros(kTrue - 20ms)}, TimeSource::controller, true, kStart);
  EXPECT_EQ(clock.answer(0, kStart).behind_us, 30'000);
  for (Duration after{}; after <= 3s; after += 100ms) {
    clock.lead(kLogged, kStart + after);
    clock.take_vote(0, kTrue + after + 1h, kStart + after);
    for (const std::uint64_t boot : {1, 2}) clock.take_vote(boot, kTrue + after, kStart + after);
  }
  EXPECT_EQ(clock.read(kStart), kTrue);
  EXPECT_EQ(clock.answer(0, kStart).behind_us, 0);
}

TEST(PlantClock, ARestartedLeaderTakesTheTimeFromOneThatHasKeptIt) {
  PlantClock clock;
  clock.lead(kLogged, kStart - 1s);
  clock.lead(kLogged, kStart);
  EXPECT_EQ(clock.source(), TimeSource::log);
  clock.hear({micros(kStart), micros(kTrue)}, TimeSource::controller, false, kStart);
  EXPECT_TRUE(clock.is_sure());
  EXPECT_EQ(clock.read(kStart), kTrue);
}

}  // namespace
}  // namespace hollowmere::health
