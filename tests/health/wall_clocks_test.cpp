#include "health/wall_clocks.h"

#include <gtest/gtest.h>

#include "support/small_plant.h"

namespace hollowmere::health {
namespace {

using namespace std::chrono_literals;

constexpr HostTime kStart(100s);
constexpr PlantTime kLogged(5s);
constexpr PlantTime kTrue(60s);
constexpr Micros kLead = 1'800'000'000 * kSecond;

ledger::Tables logged() {
  ledger::Tables tables = ledger::genesis(testing::small_plant(), 1);
  tables.time_us = micros(kLogged);
  tables.wall_us = kLead + micros(kLogged);
  return tables;
}

ledger::Tables with_timed_change() {
  ledger::Tables tables = logged();
  Chain chain{{testing::share(testing::chain_spec("c"))}};
  chain.timed = std::make_shared<const Timed>(Timed{.at = {micros(30min), kLead + micros(30min)}});
  tables.chains.push_back(std::make_shared<const Chain>(chain));
  return tables;
}

// All processes have restarted. Returns the time at the start, by a controller whose own wall clock is right.
PlantTime resumed(const std::vector<PlantTime>& others, std::optional<PlantTime> agents = std::nullopt) {
  WallClocks wall(0, 3, std::nullopt);
  wall.read(logged(), kLead + micros(kTrue), kStart);
  PlantClock clock;
  for (Duration after{}; !clock.is_sure(); after += 50ms) {
    for (std::uint32_t other = 0; other < others.size() && after >= 250ms; ++other)
      wall.hear(other + 1, others[other] + after, kStart + after);
    for (const std::uint64_t boot : {1, 2})
      clock.take_vote(boot, agents ? std::optional(*agents + after) : std::nullopt, kStart + after);
    clock.count_votes(2, kLogged + after, kStart + after, wall.reckon(kStart + after));
  }
  return *clock.read(kStart);
}

TEST(WallClocks, TellHowLongEverythingWasDownWhateverOneOfThemSays) {
  EXPECT_EQ(resumed({kTrue, kTrue}), kTrue);
  EXPECT_EQ(resumed({kTrue}), kTrue);
  for (const Duration error : {Duration(-24h), Duration(-3s), Duration(3s), Duration(24h)})
    EXPECT_EQ(resumed({kTrue, kTrue + error}), kTrue);
}

// Two clocks read `common`. The third controller is slow to start, and the agents have restarted too, or never call.
PlantTime resumed_before_a_timed_change(PlantTime common, PlantTime third, bool do_agents_call) {
  WallClocks wall(0, 3, std::nullopt);
  wall.read(with_timed_change(), kLead + micros(common), kStart);
  wall.hear(1, common, kStart);
  PlantClock clock;
  clock.note_reached(kTrue - 20s);
  for (Duration after{}; !clock.read(kStart); after += 50ms) {
    if (after >= 3s) wall.hear(2, third + after, kStart + after);
    if (do_agents_call) clock.take_vote(1, std::nullopt, kStart + after);
    clock.count_votes(1, kLogged, kStart + after, wall.reckon(kStart + after));
    clock.lead(kLogged, kStart + after, wall.reckon(kStart + after));
  }
  return *clock.read(kStart);
}

TEST(WallClocks, N64TwoThatAreAheadAlikeMakeNoTimedChangeEarly) {
  for (const bool do_agents_call : {true, false})
    EXPECT_EQ(resumed_before_a_timed_change(kTrue + 2h, kTrue, do_agents_call), kTrue);
}

TEST(WallClocks, OneThatIsBehindTheSavedTimeHoldsNoTimedChangeUp) {
  for (const bool do_agents_call : {true, false})
    EXPECT_EQ(resumed_before_a_timed_change(kTrue + 2h, kTrue - 30s, do_agents_call), kTrue + 2h);
}

TEST(WallClocks, OneThatIsBehindSetsNothingBackWhileNoChangeIsTimed) {
  EXPECT_EQ(resumed({kTrue + 2h, kTrue + 2h}), kTrue + 2h);
}

TEST(WallClocks, CountForNothingAloneOrAgainstAgentsThatKnowTheTime) {
  EXPECT_EQ(resumed({kTrue + 24h}), kLogged);
  EXPECT_EQ(resumed({kTrue, kTrue}, kTrue - 20s), kTrue - 20s);
}

// Nothing tells which one that is, and the latest would make timed changes come a day early.
TEST(WallClocks, PlantTimeGoesOnFromTheLogIfOnlyOneOfThemIsRight) {
  EXPECT_EQ(resumed({kTrue - 24h, kTrue + 24h}), kLogged);
}

TEST(WallClocks, CountAgainstAgentsWhoseTimeIsAnotherClusters) {
  EXPECT_EQ(resumed({kTrue, kTrue}, PlantTime(1s)), kTrue);
}

TEST(WallClocks, ForgetWhatTheyKnewOfSuchACluster) {
  WallClocks wall(0, 1, kLead + micros(kTrue - 1s));
  wall.read(logged(), kLead + micros(kTrue), kStart);
  EXPECT_EQ(wall.reckon(kStart).time, kTrue);
}

TEST(WallClocks, ALeaderLogsNoTimeUntilAFollowerHasLoadedTheLedgerAndReadItsOwn) {
  WallClocks wall(0, 3, std::nullopt);
  wall.read(logged(), kLead + micros(kTrue), kStart);
  PlantClock clock;
  for (Duration after{}; !clock.read(kStart); after += 50ms) {
    if (after >= 3s) wall.hear(1, kTrue + after, kStart + after);
    clock.lead(kLogged, kStart + after, wall.reckon(kStart + after));
  }
  EXPECT_EQ(clock.read(kStart), kTrue);
}

TEST(WallClocks, TwoThatDisagreeWaitForASlowThird) {
  WallClocks wall(0, 3, std::nullopt);
  wall.read(logged(), kLead + micros(kTrue), kStart);
  wall.hear(1, kTrue + 1h, kStart);
  PlantClock clock;
  for (Duration after{}; !clock.read(kStart); after += 50ms) {
    if (after >= 3s) wall.hear(2, kTrue + after, kStart + after);
    clock.lead(kLogged, kStart + after, wall.reckon(kStart + after));
  }
  EXPECT_EQ(clock.read(kStart), kTrue);
}

TEST(WallClocks, NeedNotAgreeWithTheLastLeaders) {
  const Micros own_lead_us = kLead + micros(24h);
  WallClocks before(0, 1, std::nullopt);
  before.compare(kLogged, own_lead_us + micros(kLogged));
  WallClocks after(0, 1, before.lead_us());
  after.read(logged(), own_lead_us + micros(kTrue), kStart);
  EXPECT_EQ(after.reckon(kStart).time, kTrue);
}

TEST(WallClocks, ASnapshotHasTheLeaders) {
  EXPECT_EQ(ledger::decode_tables(ledger::encode_tables(logged())).wall_us, logged().wall_us);
}

TEST(WallClocks, ABackupHasTheMedianOfThemThoughTheLeadersIsWrong) {
  for (const Duration error : {Duration(-1h), Duration(1h)}) {
    ledger::Tables tables = logged();
    tables.wall_us += micros(error);
    const std::vector<MemberStatus> members{
        {.wall_lead_us = kLead + micros(error)}, {.wall_lead_us = kLead}, {.wall_lead_us = kLead}};
    tables.wall_us = median_wall_us(tables, members);
    WallClocks restored(0, 1, std::nullopt);
    restored.read(tables, kLead + micros(kTrue), kStart);
    EXPECT_EQ(restored.reckon(kStart).time, kTrue);
  }
}

TEST(WallClocks, OfAnEarlierReleasesLeaderMakeNoTimedChangeEarly) {
  ledger::Tables tables = with_timed_change();
  tables.wall_us = 0;
  WallClocks wall(0, 1, std::nullopt);
  wall.read(tables, kLead + micros(kTrue), kStart);
  EXPECT_EQ(wall.reckon(kStart).time, kTrue);
}

TEST(WallClocks, TheOnlyOneWaitsForAgentsThatMayStillKnowTheTime) {
  const auto time_if_agents_call_after = [](Duration silence) {
    PlantClock clock;
    for (Duration after{}; after < 5s; after += 100ms) {
      const Reckoning wall{.time = kTrue + 24h + after, .is_alone = true};
      if (after >= silence) clock.take_vote(1, kTrue + after, kStart + after);
      clock.count_votes(1, kLogged, kStart + after, wall);
      clock.lead(kLogged, kStart + after, wall);
    }
    return clock.read(kStart);
  };
  EXPECT_EQ(time_if_agents_call_after(2s), kTrue);
  EXPECT_EQ(time_if_agents_call_after(1h), kTrue + 24h);
}

// N1510: the log's time goes on while no chain changes.
TEST(WallClocks, OfAnEarlierReleaseAreReadFromBothTimesOfOneStatus) {
  ledger::Tables tables = logged();
  tables.wall_us = 0;
  Chain chain{{testing::share(testing::chain_spec("c"))}};
  chain.changed_us = kSecond;
  chain.changed.wall_us = kLead + kSecond;
  tables.chains.push_back(std::make_shared<const Chain>(chain));
  WallClocks wall(0, 1, std::nullopt);
  wall.read(tables, kLead + micros(kTrue), kStart);
  EXPECT_EQ(wall.reckon(kStart).time, kTrue);
}

}  // namespace
}  // namespace hollowmere::health
