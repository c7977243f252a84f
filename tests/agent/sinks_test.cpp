#include "dataplane/sinks.h"

#include <gtest/gtest.h>

#include "protocol/tallies.h"
#include "support/small_plant.h"

namespace hollowmere::dataplane {
namespace {

using namespace hollowmere::testing;

// An agent on the way never hears that a grant has started, and so still holds it as installing.
TEST(AdoptedSink, ItsCyclesAreCountedOnlyFromItsArrival) {
  constexpr Micros kPeriod = 10 * kMillisecond;
  constexpr Micros kArrival = 10 * kSecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  sinks.adopt(kPlc, kArrival);
  protocol::HoldingView holding;
  holding.generation = 1;
  holding.spec = share(chain_spec("c"));
  holding.grant = grant_on(kEdgeA);
  holding.phase = Phase::installing;
  sinks.expect(holding, 0, kArrival);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kSecond}}, kArrival);
  for (Micros at_us = kArrival; at_us < kArrival + kSecond; at_us += kPeriod)
    sinks.arrive({1, 0}, at_us, protocol::Fate::on_time, at_us);
  const Delivery counted = sinks.tallies(kArrival + kSecond + kPeriod, kNever).at(0);
  EXPECT_EQ(counted.on_time, 100);
  EXPECT_EQ(counted.cycles(), 100);
}

// A retire was cancelled, and the source went on. A move then brings the sink to a host that had none of those frames.
TEST(UnbrokenInterlude, N2304IsDueOnlyAtTheHostThatHadTheSink) {
  constexpr Micros kPeriod = 10 * kMillisecond;
  const Interlude interlude{kSecond, kSecond + 4 * kPeriod, 1, true};
  protocol::HoldingView holding;
  holding.generation = 1;
  holding.spec = share(chain_spec("c"));
  holding.grant = grant_on(kEdgeA);
  holding.has_skipped_pause = true;
  for (const bool had_sink : {true, false}) {
    Sinks sinks;
    sinks.keep_only({}, 0, 0);
    if (had_sink) {
      sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kSecond - kPeriod}}, 0);
      sinks.arrive({1, 0}, kSecond - kPeriod, protocol::Fate::on_time, kSecond);
      sinks.end({"c", 1, kSecond});
    }
    sinks.expect(holding, 0, interlude.until_us);
    sinks.note_interlude(holding, interlude);
    sinks.count_interludes(3 * kSecond);
    Delivery all;
    for (const Delivery& row : sinks.tallies(3 * kSecond, kNever)) all.add(row);
    EXPECT_EQ(all.lost > 0, had_sink);
  }
}

TEST(ALinesSinks, EachHasARowOfItsOwn) {
  constexpr Micros kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  Revision generation = 0;
  for (const NodeIndex sink : {kPlc, kCamera, kPlc}) {
    const Micros from_us = static_cast<Micros>(generation) * kSecond;
    sinks.begin({"c", {++generation, sink, kPeriod, kPeriod, from_us}}, from_us);
    sinks.end({"c", generation, from_us + kSecond});
  }
  const std::vector<Delivery> rows = sinks.tallies(5 * kSecond, kNever);
  ASSERT_EQ(rows.size(), 2);
  EXPECT_EQ(std::tuple(rows[0].id, rows[0].sink, rows[0].lost), std::tuple(std::string("c"), kPlc, 200U));
  EXPECT_EQ(std::tuple(rows[1].id, rows[1].sink, rows[1].lost), std::tuple(row_id("c", 0, kCamera), kCamera, 100U));
}

// Another sink of its graph has passed to another host, on a grant with an earlier phase.
TEST(ANextDuty, GetsItsFirstFrameThoughThatLiesInTheLastCycleBefore) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  constexpr Micros kPhase = 8 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kPhase}}, 0);
  sinks.end({"c", 1, kSecond + kPhase});
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kSecond}}, 0);
  for (Micros start_us = 0; start_us < 2 * kSecond; start_us += kPeriod) {
    const Micros at_us = start_us + (start_us < kSecond ? kPhase : 0);
    sinks.arrive({1, 0}, at_us, protocol::Fate::on_time, at_us);
  }
  const Delivery counted = sinks.tallies(2 * kSecond + kPeriod, kNever).at(0);
  EXPECT_EQ(counted.on_time, 200);
  EXPECT_EQ(counted.cycles(), 200);
}

TEST(ALateDuty, IsCountedWholeThoughAStandbyHasBroughtOnlyBadCopies) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  Grant grant = *grant_on(kEdgeA);
  grant.period_us = kPeriod;
  sinks.expect({.generation = 1, .spec = share(chain_spec("c")), .grant = std::make_shared<const Grant>(grant)}, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 0}}, 0);
  for (Micros at_us = 0; at_us < 3 * kSecond; at_us += kPeriod) {
    sinks.arrive({1, 0}, at_us, protocol::Fate::no_grant, at_us);
    sinks.arrive({1, 0}, at_us, protocol::Fate::on_time, at_us);
  }
  sinks.end({"c", 1, kSecond});
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 2 * kSecond}}, 3 * kSecond);
  EXPECT_EQ(sinks.tallies(3 * kSecond + kPeriod, kNever).at(0).on_time, 200);
}

// The chain has interrupted itself, and lost its new grant, while this agent was out of touch.
TEST(ALateDuty, IsCountedWholeThoughNoGrantHasAnnouncedIt) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kSecond}}, 2 * kSecond);
  sinks.end({"c", 1, 3 * kSecond});
  EXPECT_EQ(sinks.tallies(5 * kSecond, kNever).at(0).lost, 200);
}

// A graph's sink has no grant while it cannot be reached.
TEST(EndedDuty, IsCountedToItsEndThoughTheOneAfterItHadNoCycle) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 0}}, 0);
  sinks.end({"c", 1, kSecond});
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kSecond + 5 * kPeriod}}, kSecond);
  sinks.end({"c", 1, kSecond + 2 * kPeriod});
  sinks.sweep(kSecond + 2 * kPeriod);
  EXPECT_EQ(sinks.tallies(5 * kSecond, kNever).at(0).lost, 100);
}

// A changeover that retired the chain has taken its room, and was aborted while this agent was out of touch.
TEST(ALateDuty, IsCountedWholeThoughAnEarlierOneOfItsVersionHasBeenClosed) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 0}}, 0);
  sinks.end({"c", 1, kSecond});
  sinks.sweep(2 * kSecond);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 3 * kSecond}}, 4 * kSecond);
  sinks.end({"c", 1, 5 * kSecond});
  EXPECT_EQ(sinks.tallies(6 * kSecond, kNever).at(0).lost, 300);
}

TEST(ALateEnd, TakesBackCyclesOfWhichEveryOtherWasGood) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 0}}, 0);
  for (Micros at_us = 0; at_us < 10 * kSecond; at_us += Micros{2} * kPeriod)
    sinks.arrive({1, 0}, at_us, protocol::Fate::on_time, at_us);
  sinks.end({"c", 1, kSecond});
  EXPECT_EQ(sinks.tallies(10 * kSecond, kNever).at(0).cycles(), 100);
}

// As when a timed change comes over an open trial, and is taken back.
TEST(TrialsInARow, AllTheirCyclesCountForTheOldSpec) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  protocol::HoldingView holding{.generation = 1,
                                .spec = share(Spec{.id = "c", .sink = kPlc, .period_us = kPeriod, .attached = true})};
  Grant grant = *grant_on(kEdgeA);
  grant.period_us = kPeriod;
  bind_to_chain(grant, *holding.spec);
  holding.grant = std::make_shared<const Grant>(grant);
  sinks.expect(holding, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kSecond}}, 0);
  protocol::HoldingView old = holding;
  old.until_us = kSecond;
  sinks.note_terms(old);
  Micros now = kSecond;
  for (const Revision generation : {5, 2, 6, 3, 4}) {
    holding.generation = generation;
    sinks.expect(holding, 0, now);
    sinks.note_terms(holding);
    for (const Micros until_us = now + 3 * kSecond; now < until_us; now += kPeriod)
      sinks.arrive({generation, 0}, now, protocol::Fate::on_time, now);
  }
  old.until_us = 0;
  sinks.note_terms(old);
  const Delivery counted = sinks.tallies(now + kPeriod, kNever).at(0);
  EXPECT_EQ(std::pair(counted.on_time, counted.lost), std::pair(1'500UL, 0UL));
}

// What a row has told cannot be taken back, so it must not tell the cycles that another row will count.
TEST(LineThatBecomesAGraph, CountsNoCycleTwiceThoughItIsAskedBeforeItHearsOfTheSwitch) {
  constexpr Micros kPeriod = 10 * kMillisecond;
  constexpr Micros kNow = 3 * kSecond + kPeriod;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  Spec spec = chain_spec("c");
  Grant grant = *grant_on(kEdgeA);
  bind_to_chain(grant, spec);
  protocol::HoldingView line{.generation = 1, .spec = share(spec), .grant = std::make_shared<const Grant>(grant)};
  spec.stages.front().name = "look";
  const protocol::HoldingView graph{.generation = 2, .spec = share(spec), .grant = line.grant};
  line.until_us = kSecond;
  sinks.expect(line, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 0}}, 0);
  sinks.expect(graph, 0, 0);
  sinks.note_terms(line);
  for (Micros at_us = 0; at_us < 3 * kSecond; at_us += kPeriod)
    sinks.arrive({at_us < kSecond ? 1 : 2, 0}, at_us, protocol::Fate::on_time, at_us);
  const std::vector<Delivery> told = sinks.tallies(kNow, kSecond);

  Duty duty{2, kPlc, kPeriod, kPeriod, kSecond};
  duty.index = 0;
  sinks.end({"c", 1, kSecond});
  sinks.begin({"c", duty}, kNow);
  Delivery sum;
  for (const Delivery& row : protocol::follow_tallies(told, sinks.tallies(kNow, kNever))) sum.add(row);
  EXPECT_EQ(std::pair(sum.on_time, sum.cycles()), std::pair(300UL, 300UL));
}

// The abort has dated the duty anew, though the source simply went on.
TEST(AbortHeardLate, TheFramesSinceCountForTheNewDuty) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  sinks.expect({.generation = 1, .spec = share(chain_spec("c")), .grant = grant_on(kEdgeA)}, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 0}}, 0);
  for (Micros now = 0; now < 3 * kSecond; now += kPeriod) sinks.arrive({1, 0}, now, protocol::Fate::on_time, now);
  sinks.end({"c", 1, kSecond, 0});
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kSecond + 10 * kPeriod}}, 3 * kSecond);
  const Delivery counted = sinks.tallies(3 * kSecond + kPeriod, kNever).at(0);
  EXPECT_EQ(counted.on_time, 290);
  EXPECT_EQ(counted.lost, 0);
}

TEST(EndedDuty, N2740CountsAgainIfItHadNotBegunAndItsRetireIsCancelled) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  sinks.expect({.generation = 1, .spec = share(chain_spec("c")), .grant = grant_on(kEdgeA)}, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kSecond}}, 0);
  sinks.end({"c", 1, kSecond - kPeriod});
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, kSecond}}, kPeriod);
  for (Micros now = kSecond; now < 3 * kSecond; now += kPeriod) sinks.arrive({1, 0}, now, protocol::Fate::on_time, now);
  EXPECT_EQ(sinks.tallies(3 * kSecond + kPeriod, kNever).at(0).on_time, 200);
}

TEST(EndedDuty, IsNotCountedAgainWhenItsVersionGetsAGrantAndATableRepeatsIt) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  for (const Micros now : {Micros{0}, 3 * kSecond}) {
    sinks.expect({.generation = 1, .spec = share(chain_spec("c")), .grant = grant_on(kEdgeA)}, 0, now);
    sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 0}}, now);
    sinks.end({"c", 1, kSecond, 0});
    sinks.unexpect({1, 0});
    sinks.sweep(now + 2 * kSecond);
    EXPECT_EQ(sinks.tallies(now + 2 * kSecond, kNever).at(0).cycles(), 100);
  }
}

// Each table is another backup's, and has one duty, whose frames then come for two seconds.
Delivery after_restores(std::initializer_list<Duty> duties) {
  Sinks sinks;
  Micros now = 10 * kSecond;
  std::uint64_t epoch = 0;
  for (const Duty& duty : duties) {
    sinks.set_epoch(++epoch, now);
    sinks.keep_only({{"c", duty}}, now, now);
    sinks.begin({"c", duty}, now);
    for (const Micros until_us = now + 2 * kSecond; now < until_us; now += duty.period_us)
      sinks.arrive({duty.generation, 0}, now, protocol::Fate::on_time, now);
  }
  return sinks.tallies(now + 10 * kMillisecond, kNever).at(0);
}

TEST(RestoredDuty, NeitherCountsCyclesAgainNorTakesAnyBack) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  for (const std::optional<std::uint8_t> index : {std::optional<std::uint8_t>(), {0}}) {
    const Duty earlier{1, kPlc, kPeriod, kPeriod, kSecond, {}, {}, index};
    const Duty later{2, kPlc, kPeriod, kPeriod, 2 * kSecond, {}, {}, index};
    for (const Delivery& counted : {after_restores({later, earlier}), after_restores({earlier, later})}) {
      EXPECT_NEAR(counted.on_time, 400, 2);
      EXPECT_EQ(counted.lost, 0);
    }
  }
}

// A backup has a timed change for 2 s, and is restored at 5 s. The frames went on if that was cancelled meanwhile.
TEST(RestoredDuty, ItsEndTakesBackOnlyTheMissesSince) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  for (const Micros stopped_us : {2 * kSecond, 5 * kSecond}) {
    Sinks sinks;
    sinks.set_epoch(1, 0);
    sinks.keep_only({}, 0, 0);
    sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 0}}, 0);
    for (Micros now = 0; now < stopped_us; now += kPeriod) {
      if (now != 2 * kSecond - kPeriod) sinks.arrive({1, 0}, now, protocol::Fate::on_time, now);
    }
    sinks.set_epoch(2, 5 * kSecond);
    sinks.end({"c", 1, 2 * kSecond});
    const Delivery counted = sinks.tallies(8 * kSecond, kNever).at(0);
    EXPECT_EQ(counted.on_time, stopped_us / kPeriod - 1);
    EXPECT_EQ(counted.lost, 1);
  }
}

// The change for 2 s was cancelled, and no frame has come since 3 s. The controllers asked for the counts until 4 s.
TEST(RestoredDuty, N335KeepsAnOutageThatIsStillGoingOn) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  Sinks sinks;
  sinks.set_epoch(1, 0);
  sinks.keep_only({}, 0, 0);
  sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 0}}, 0);
  for (Micros now = 0; now < 3 * kSecond; now += kPeriod) sinks.arrive({1, 0}, now, protocol::Fate::on_time, now);
  const Delivery told = sinks.tallies(4 * kSecond + 500 * kMillisecond, 4 * kSecond).at(0);
  ASSERT_EQ(told.lost, 100);
  sinks.set_epoch(2, 5 * kSecond);
  std::ignore = sinks.tallies(5 * kSecond + kPeriod, 5 * kSecond);
  sinks.end({"c", 1, 2 * kSecond});
  const Delivery counted = sinks.tallies(8 * kSecond, kNever).at(0);
  EXPECT_EQ(counted.on_time, told.on_time);
  EXPECT_EQ(counted.lost, told.lost);
}

TEST(RestoredDuty, IsCountedAgainWhenItStartsThoughATableHasLeftItOut) {
  constexpr std::int32_t kPeriod = 10 * kMillisecond;
  const Duty duty{1, kPlc, kPeriod, kPeriod, kSecond};
  Sinks sinks;
  sinks.keep_only({}, 0, 0);
  sinks.begin({"c", duty}, kSecond);
  sinks.keep_only({}, 2 * kSecond, 2 * kSecond);
  sinks.begin({"c", duty}, 3 * kSecond);
  for (Micros now = 3 * kSecond; now < 5 * kSecond; now += kPeriod)
    sinks.arrive({1, 0}, now, protocol::Fate::on_time, now);
  EXPECT_EQ(sinks.tallies(5 * kSecond + kPeriod, kNever).at(0).on_time, 200);
}

// The ledger dates a switch by the last camera, and a join that can spare that one has given results long before.
TEST(TrialThatPasses, ItsResultsFromBeforeItsDutyCountAsTheyCame) {
  constexpr Micros kPeriod = 10 * kMillisecond;
  constexpr Micros kFirstSwitch = kSecond;
  constexpr Micros kLastSwitch = 1'500 * kMillisecond;
  for (const Micros told_us : {kLastSwitch - 3 * kPeriod, kLastSwitch + 20 * kPeriod}) {
    Sinks sinks;
    sinks.keep_only({}, 0, 0);
    Spec spec = chain_spec("c");
    spec.attached = true;
    Grant grant = *grant_on(kEdgeA);
    bind_to_chain(grant, spec);
    protocol::HoldingView old{.generation = 1, .spec = share(spec), .grant = std::make_shared<const Grant>(grant)};
    protocol::HoldingView tried = old;
    tried.generation = 2;
    old.until_us = kFirstSwitch;
    sinks.expect(old, 0, 0);
    sinks.begin({"c", {1, kPlc, kPeriod, kPeriod, 0}}, 0);
    sinks.expect(tried, 0, 0);
    sinks.note_terms(old);
    sinks.note_terms(tried);
    for (Micros at_us = 0; at_us < 2 * kSecond; at_us += kPeriod) {
      if (at_us == told_us) {
        sinks.end({"c", 1, kLastSwitch});
        sinks.begin({"c", {2, kPlc, kPeriod, kPeriod, kLastSwitch}}, at_us);
      }
      sinks.arrive({at_us < kFirstSwitch ? 1 : 2, 0}, at_us, protocol::Fate::on_time, at_us);
    }
    const Delivery counted = sinks.tallies(2 * kSecond + kPeriod, kNever).at(0);
    EXPECT_EQ(counted.on_time, 200);
    EXPECT_EQ(counted.cycles(), 200);
  }
}

}  // namespace
}  // namespace hollowmere::dataplane
