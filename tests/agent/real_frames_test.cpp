// Attached chains: real bytes through the agents' and the carriers' cores, in virtual time.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/codec.h"
#include "model/protection.h"
#include "net/sealer.h"
#include "simulator/physics.h"
#include "wire/packets.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

using namespace protocol;
using attachment::Cause;
using attachment::Role;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Micros kMs = kMillisecond;
constexpr Micros kSlot = 125;

// Over the second edge node, so many periods late.
Install late_fallback(const Way& way, std::int32_t late) {
  Way around = way;
  around.edge = kEdge2;
  Install install = changed(around.install(0), [&](Grant& grant, Spec&) {
    for (Hop& hop : std::span(grant.hops).subspan(1)) hop.runs.front().first += late * 80 + 4;
    grant.covers = {node_part(kEdge1)};
    grant.kept_at = 1;
  });
  install.holding = {way.id + 100, way.generation, way.install(0).holding.spec, install.holding.grant};
  install.holding.twin = way.id;
  return install;
}

class RealFrames : public testing::TestWithParam<bool>, protected Works {
 protected:
  RealFrames() : Works(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Processes, RealFrames, testing::Bool());

TEST_P(RealFrames, EachProgramIsCalledInItsTimeAndEveryResultCounts) {
  keep_booked_times(rig);
  admit(attached());
  rig.run(kSecond);
  EXPECT_THAT(misses(), IsEmpty());
  EXPECT_NEAR(rig.delivery().on_time, 99, 1);
  EXPECT_EQ(counted_misses(), 0);
  for (const auto& [program, instance_us, at_us, chain, frames_after, inputs, allowed_us, makers, period_us] :
       std::span(carriers.calls).subspan(1))
    ASSERT_NEAR(at_us - instance_us, program.role == Role::source ? -kPeriod : 16 * kSlot, 100);
}

TEST(RealLoss, ALinkThatLosesOneRealFrameInAHundredIsDegradedButNotOneWithASingleOutage) {
  Works works(false);
  works.admit(attached());
  const auto lose = [&](auto is_lost) {
    works.carriers.delays = [=, count = 0](const Carriers::Sent& sent) mutable {
      return sent.to == std::to_string(kEdge1) && is_lost(++count) ? std::vector<Micros>{} : std::vector<Micros>{0};
    };
    works.rig.run(5 * kSecond);
    return works.rig.links_in(kEdge1, LinkState::degraded);
  };
  EXPECT_THAT(lose([](int count) { return count < 50; }), IsEmpty());
  EXPECT_THAT(lose([](int count) { return count % 100 == 0; }), ElementsAre(1));
  EXPECT_THAT(works.rig.links_in(kSw2, LinkState::degraded), IsEmpty());
  lose([](int) { return false; });
  works.rig.run(kSecond);
  EXPECT_THAT(works.rig.links_in(kEdge1, LinkState::degraded), IsEmpty());
}

TEST(RealLoss, ALinkThatCarriesKeepAlivesAndNoRealFrameIsDegradedWithinASecond) {
  for (const bool was_running : {false, true}) {
    Works works(false);
    if (was_running) works.admit(attached());
    works.carriers.delays = [](const Carriers::Sent& sent) {
      return sent.to == std::to_string(kEdge1) ? std::vector<Micros>{} : std::vector<Micros>{0};
    };
    if (!was_running) works.rig.send(attached().install(works.rig.plant_time()));
    works.rig.run(kSecond);
    EXPECT_THAT(works.rig.links_in(kEdge1, LinkState::degraded), ElementsAre(1));
    EXPECT_THAT(works.rig.links_in(kSw2, LinkState::degraded), IsEmpty());
  }
}

TEST(RealLoss, AStallOfTheReceiverIsNoLoss) {
  Works works(false);
  works.admit(attached());
  works.rig.at(kEdge1).paused = true;
  works.rig.run(2 * kSecond);
  works.rig.at(kEdge1).paused = false;
  works.rig.run(kSecond);
  EXPECT_THAT(works.rig.links_in(kEdge1, LinkState::degraded), IsEmpty());
}

TEST(RealDelay, ALinkThatIsSlowerThanItsProfileIsDegradedButNotOneWhoseHostIsLate) {
  Works works(false);
  works.admit(attached());
  const auto delay_to = [](const std::string& to) { return to == std::to_string(kEdge1) ? 6 * kMs : 0; };
  works.carriers.delays = [&](const Carriers::Sent& sent) { return std::vector<Micros>{delay_to(sent.to)}; };
  works.rig.run(2 * kSecond);
  EXPECT_THAT(works.rig.links_in(kEdge1, LinkState::degraded), IsEmpty());
  works.rig.delay = [&](const Datagram& datagram) { return delay_to(datagram.to); };
  works.rig.run(kSecond);
  EXPECT_THAT(works.rig.links_in(kEdge1, LinkState::degraded), ElementsAre(1));
}

// N1603, N1618
TEST(RealDelay, SoIsOneThatIsOnlyALittleSlowerOnceThatCostsFrames) {
  Works works(false);
  works.admit(attached());
  const auto delay_to = [](const std::string& to) { return Micros{to == std::to_string(kEdge1) ? 2'500 : 0}; };
  works.rig.delay = [&](const Datagram& datagram) { return delay_to(datagram.to); };
  works.rig.run(kSecond);
  EXPECT_THAT(works.rig.links_in(kEdge1, LinkState::degraded), IsEmpty());
  works.carriers.delays = [&](const Carriers::Sent& sent) { return std::vector<Micros>{delay_to(sent.to)}; };
  works.rig.run(300 * kMs);
  EXPECT_THAT(works.rig.links_in(kEdge1, LinkState::degraded), ElementsAre(1));
}

// N1780
TEST(RealDelay, SoIsOneThatIsLessThanAMillisecondSlower) {
  Works works(false);
  keep_booked_times(works.rig);
  works.admit(attached(),
              changed(attached().install(0), [](Grant& grant, Spec&) { grant.hops[2].runs[0].first -= 4; }));
  const auto delay_to = [](const std::string& to) { return Micros{to == std::to_string(kEdge1) ? 750 : 0}; };
  works.rig.delay = [&](const Datagram& datagram) { return delay_to(datagram.to); };
  works.carriers.delays = [&](const Carriers::Sent& sent) { return std::vector<Micros>{delay_to(sent.to)}; };
  works.rig.run(2 * kSecond);
  ASSERT_GT(works.rig.delivery().jitter, kSecond / kPeriod);
  EXPECT_THAT(works.rig.links_in(kEdge1, LinkState::degraded), ElementsAre(1));
}

TEST_P(RealFrames, AGrantIsReportedOnlyWhenAWordHasReachedItsSinkInTime) {
  carriers.has_sink = false;
  carriers.is_stalled = [&](NodeIndex) { return rig.plant_time() % (2 * kPeriod) != 0; };
  rig.send(attached().install(rig.plant_time()));
  rig.run(kSecond);
  EXPECT_THAT(rig.started, IsEmpty());
  carriers.is_stalled = [](NodeIndex) { return false; };
  carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.role == Role::stage ? Cause::failed : Cause::none};
  };
  rig.run(200 * kMs);
  EXPECT_FALSE(rig.started.empty());
}

TEST_P(RealFrames, AProgramsFaultIsCountedAndToldAndHurtsNoOtherChain) {
  admit(attached());
  Way other = attached({.id = 2, .generation = 2, .chain = "d", .release_us = kSlot});
  other.program = "q";
  admit(other);
  rig.run(50 * kMs);
  for (const auto& [name, answer] : std::vector<std::pair<std::string, Carriers::Answer>>{{"p", {.after_us = kSecond}},
                                                                                          {"p", {0, Cause::too_large}},
                                                                                          {"p", {0, Cause::absent}},
                                                                                          {"c", {0, Cause::failed}}}) {
    carriers.answer = [name = name, answer = answer](const Carriers::Called& call) {
      return call.program.name == name ? answer : Carriers::Answer{};
    };
    rig.run(10 * kPeriod);
  }
  carriers.answer = [](const auto&) { return Carriers::Answer{}; };
  rig.run(500 * kMs);
  EXPECT_THAT(misses(), ElementsAre(Pair(Cause::absent, 10), Pair(Cause::overran, 10), Pair(Cause::failed, 10),
                                    Pair(Cause::too_large, 10)));
  for (const Carriers::Heard& heard : carriers.heard) {
    EXPECT_EQ(heard.stage, heard.cause == Cause::none ? std::nullopt : std::optional(heard.cause != Cause::failed));
  }
  const Delivery counted = rig.delivery();
  EXPECT_THAT((std::array{counted.absent, counted.overran, counted.failed, counted.too_large}), testing::Each(10));
  EXPECT_EQ(counted_misses(), 40);
  EXPECT_THAT(misses("d"), IsEmpty());
  EXPECT_EQ(counted_misses("d"), 0);
}

TEST_P(RealFrames, ASinkThatIsAwayCountsAsAbsent) {
  admit(attached());
  rig.run(100 * kMs);
  carriers.has_sink = false;
  rig.run(10 * kPeriod);
  carriers.has_sink = true;
  rig.run(500 * kMs);
  EXPECT_EQ(rig.delivery().absent, 10);
  EXPECT_EQ(counted_misses(), 10);
}

TEST_P(RealFrames, AResultThatTheSinkTakesLateIsAMissThoughASecondCopyComes) {
  admit(attached());
  start(attached({.id = 2, .edge = kEdge2}).install(0));
  rig.run(100 * kMs);
  carriers.sink_is_late = true;
  rig.run(10 * kPeriod);
  carriers.sink_is_late = false;
  rig.run(500 * kMs);
  EXPECT_EQ(rig.delivery().overran, 10);
  EXPECT_EQ(counted_misses(), 10);
}

TEST_P(RealFrames, ASourceThatHasNothingStartsItsChainCallsNoStageAndMissesNoCycle) {
  carriers.answer = [](const auto&) { return Carriers::Answer{0, Cause::nothing}; };
  admit(attached());
  rig.run(kSecond);
  EXPECT_THAT(misses(), ElementsAre(Pair(Cause::nothing, carriers.heard.size())));
  EXPECT_EQ(counted_misses(), 0);
  EXPECT_TRUE(std::ranges::none_of(carriers.calls, [](auto& call) { return call.program.role == Role::stage; }));
  EXPECT_THAT(carriers.reported.turns,
              testing::Contains(testing::Field(&carrier::TurnEnd::kind, carrier::TurnEnd::spared)));
}

TEST_P(RealFrames, AFailureOnTrialIsNotHeldAgainstTheProgram) {
  carriers.answer = [](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.role == Role::stage ? Cause::too_large : Cause::none};
  };
  for (const bool is_on_trial : {true, false}) {
    Install install = attached().install(rig.plant_time());
    install.holding.is_candidate = true;
    install.holding.checklist.untested = is_on_trial ? bit_of({Check::stage, 0}) : 0;
    rig.send(install);
    rig.run(kSecond);
    EXPECT_GT(carriers.reported.run_times.size(), 5);
    const auto has_failed = [](const auto& program) {
      return std::ranges::any_of(program.streaks, std::logical_not(), &Streak::is_good);
    };
    EXPECT_EQ(std::ranges::any_of(rig.at(kEdge1).links.programs, has_failed), !is_on_trial);
  }
}

TEST_P(RealFrames, AResultNamesTheProgramThatMadeItOrFailed) {
  admit(attached());
  for (const std::string culprit : {"", "p", "c"}) {
    carriers.answer = [&](const Carriers::Called& call) {
      return Carriers::Answer{0, call.program.name == culprit ? Cause::failed : Cause::none};
    };
    rig.run(100 * kMs);
    EXPECT_EQ(carriers.heard.back().programs,
              culprit == "c" ? std::vector<std::string>{} : std::vector<std::string>{"p"});
  }
}

TEST_P(RealFrames, TheSinkHearsOfEveryPeriodThroughARepairAndOfNoneAfterTheEnd) {
  admit(attached());
  rig.run(100 * kMs);
  rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
  rig.run(20 * kPeriod);
  rig.send(Remove{1, rig.plant_time()});
  rig.run(30 * kPeriod);
  start(attached({.id = 2, .edge = kEdge2, .release_us = 3 * kMs}).install(0));
  rig.run(500 * kMs);
  std::map<Cause, int> heard = misses();
  EXPECT_NEAR(heard[Cause::lost], 20, 3);
  EXPECT_NEAR(heard[Cause::no_grant], 30, 3);
  EXPECT_NEAR(counted_misses(), heard[Cause::lost] + heard[Cause::no_grant], 1);
  for (const Carriers::Heard& one : carriers.heard) EXPECT_LE(one.at_us - one.instance_us, kPeriod + 3 * kMs + 100);

  rig.send(EndDuty{"c", 1, rig.plant_time()});
  drain(2);
  const std::size_t told = carriers.heard.size();
  rig.run(kSecond);
  EXPECT_EQ(carriers.heard.size(), told);
}

// The sink's agent has heard of no instant, and the second frame fails before the first one's result has come.
TEST(RealSinks, BadNewsWaitsForAnEarlierFrameThatWasNotAnnounced) {
  Works works;
  Install install = changed(attached({.deadline_us = 4 * kPeriod}).install(0),
                            [](Grant& grant, Spec& /*spec*/) { grant.hops.back().runs.front().first += 2 * 80; });
  install.holding.phase = Phase::active;
  int turns = 0;
  works.carriers.answer = [&](const Carriers::Called& call) {
    return Carriers::Answer{0, call.program.role == Role::stage && ++turns > 1 ? Cause::failed : Cause::none};
  };
  works.rig.send(install);
  works.rig.run(200 * kMs);
  EXPECT_EQ(works.carriers.heard.at(0).cause, Cause::none);
  EXPECT_EQ(works.misses().size(), 1);
}

// A new table starts every grant again, and the carrier may get that order late.
TEST(RealSources, OneThatHasHadItsLastTurnDoesNotReleaseThatFrameAgain) {
  dataplane::Fabric fabric(0);
  dataplane::Flows flows(fabric, nullptr);
  flows.install(attached().install(0), -kNever, {});
  dataplane::Flow& flow = *flows.start(1, kPeriod);
  flows.stop(1, 2 * kPeriod);
  flow.take_release();
  ASSERT_EQ(flow.upcoming_release(0), kNever);
  flows.start(1, kPeriod);
  EXPECT_EQ(flow.upcoming_release(0), kNever);
}

// The last link is between two agents here.
TEST(RealSinks, ALongDeadlineLeavesNoSilenceAndWhatIsToldAsMissingCountsSo) {
  Works works;
  keep_booked_times(works.rig);
  Way way = attached({.deadline_us = 50 * kPeriod});
  Install install = changed(way.install(0), [](Grant& grant, Spec& spec) {
    grant.hops.pop_back();
    spec.sink = kSw2;
  });
  install.path.pop_back();
  BeginDuty duty = way.duty(works.start(install));
  duty.duty.sink = kSw2;
  works.rig.send(duty);
  works.carriers.delays = [](const auto& sent) { return std::vector<Micros>{sent.to == "4" ? 5 * kPeriod : 0}; };
  works.rig.run(20 * kPeriod);
  works.carriers.delays = [](const auto&) { return std::vector<Micros>{0}; };
  works.rig.run(kSecond);
  EXPECT_THAT(works.misses(), ElementsAre(Pair(Cause::lost, 20)));
  EXPECT_NEAR(works.counted_misses(), 20, 1);
  const std::vector<Carriers::Heard>& heard = works.carriers.heard;
  for (std::size_t i = 1; i < heard.size(); ++i) EXPECT_LT(heard[i].at_us - heard[i - 1].at_us, 2 * kPeriod + kMs / 2);
}

TEST(RealMoves, TheSinkSeesEachInstanceOnceWhateverThePhases) {
  for (const std::int32_t from_us : {0, 4'000, 9'000}) {
    for (const std::int32_t to_us : {0, 4'000, 9'000}) {
      for (const Revision generation : {1, 2}) {
        SCOPED_TRACE(testing::Message() << from_us << " " << to_us << " " << generation);
        Works works;
        works.admit(attached({.release_us = from_us}));
        works.rig.run(53 * kMs);
        const Way way = attached({.id = 2, .generation = generation, .edge = kEdge2, .release_us = to_us});
        const Micros first_us = works.start(way.install(0));
        if (generation == 2) {
          works.rig.send(EndDuty{"c", 1, first_us});
          works.rig.send(way.duty(first_us));
        }
        // As the ledger does, it names an instant for which the camera has had no turn yet.
        works.rig.send(Update{1, Phase::draining, 0, works.rig.plant_time() + 2 * kPeriod});
        works.rig.run(3 * kPeriod + kMs);
        works.rig.send(Remove{1, works.rig.plant_time()});
        works.rig.run(400 * kMs);
        EXPECT_THAT(works.misses(), IsEmpty());
        for (const Carriers::Heard& heard : works.carriers.heard) ASSERT_LE(heard.at_us - heard.instance_us, kPeriod);
        EXPECT_EQ(works.counted_misses(), 0);
        EXPECT_FALSE(works.was_called_twice(Role::source));
      }
    }
  }
}

// The camera has its turn at the old release until the ledger says that the new grant runs.
TEST(RealMoves, AResultIsJudgedFromTheReleaseOfItsPictureWhicheverGrantBringsIt) {
  Works works;
  keep_booked_times(works.rig);
  works.admit(attached());
  works.rig.run(100 * kMs);
  works.rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
  const Install next = attached({.id = 2, .edge = kEdge2, .release_us = 8'000}).install(works.rig.plant_time());
  works.rig.send(next);
  works.rig.run(15 * kPeriod);
  works.start(next);
  works.drain(1);
  works.rig.run(500 * kMs);
  for (const Carriers::Heard& heard : works.carriers.heard)
    ASSERT_TRUE(heard.cause != Cause::none || heard.at_us - heard.instance_us <= kPeriod) << heard.instance_us;
  std::map<Cause, int> misses = works.misses();
  EXPECT_GE(misses[Cause::late], 10);
  EXPECT_NEAR(works.counted_misses(), misses[Cause::late] + misses[Cause::lost], 1);
  EXPECT_EQ(works.carriers.heard.back().cause, Cause::none);
}

TEST(RealMoves, ARepairWithALaterPhaseHasTheTurnsOnceItRunsThoughTheOldGrantIsHeld) {
  Works works;
  works.admit(attached());
  works.rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
  Install repair = attached({.id = 2, .edge = kEdge2, .release_us = 8'000}).install(0);
  repair.rescue = true;
  repair.holding.is_repair = true;
  works.start(repair);
  works.rig.run(5 * kPeriod);
  works.carriers.heard.clear();
  works.rig.run(300 * kMs);
  EXPECT_THAT(works.misses(), IsEmpty());
}

TEST(RealMoves, ABrokenGrantWithAnEarlierPhaseCostsTheOldOneNothing) {
  for (Micros wait_us = 0; wait_us < kPeriod; wait_us += kMs) {
    SCOPED_TRACE(wait_us);
    Works works;
    works.admit(attached({.release_us = 8'000}));
    works.rig.run(wait_us);
    works.carriers.answer = [](const Carriers::Called& call) {
      return Carriers::Answer{0, call.program.node == "edge2" ? Cause::failed : Cause::none};
    };
    works.rig.send(attached({.id = 2, .edge = kEdge2}).install(works.rig.plant_time()));
    works.rig.run(500 * kMs);
    works.rig.send(Remove{2, works.rig.plant_time()});
    works.rig.run(500 * kMs);
    EXPECT_THAT(works.misses(), IsEmpty());
    EXPECT_EQ(works.counted_misses(), 0);
  }
}

// The ledger holds a silent grant until the verdict on its path, and does not tell it to stop.
TEST(RealMoves, AGrantThatRunsHasTheTurnsThoughTheOldPathFellSilentDuringTheMove) {
  for (const std::int32_t from_us : {0, 8'000}) {
    SCOPED_TRACE(from_us);
    Works works;
    works.admit(attached({.release_us = from_us}));
    works.start(attached({.id = 2, .edge = kEdge2, .release_us = 8'000 - from_us}).install(0));
    works.rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
    works.rig.run(5 * kPeriod);
    works.carriers.heard.clear();
    works.rig.run(300 * kMs);
    EXPECT_THAT(works.misses(), IsEmpty());
  }
}

// The old grant also stays for a good reason, until the new one's fallbacks run. So the ledger has to say so.
TEST(RealMoves, AProtectedChainsTurnsGoToTheGrantThatDoesNotYieldThem) {
  const auto protect = [](Grant&, Spec& spec) { spec.protection = Protection::edge; };
  for (const std::int32_t from_us : {0, 8'000}) {
    for (const bool old_fails : {true, false}) {
      SCOPED_TRACE(fmt::format("from {}, and the {} path fails", from_us, old_fails ? "old" : "new"));
      Works works;
      Install old = changed(attached({.release_us = from_us}).install(0), protect);
      Install next = changed(attached({.id = 2, .edge = kEdge2, .release_us = 8'000 - from_us}).install(0), protect);
      works.admit(attached({.release_us = from_us}), old);
      works.start(next);
      const auto tell = [&](Install& install, bool yields) {
        install.holding.phase = Phase::active;
        install.holding.yields_turn = yields;
        works.rig.send(install);
        works.rig.run(5 * kPeriod);
      };
      if (!old_fails) {
        // A false alarm has passed the turns to it.
        tell(old, true);
        tell(old, false);
      }
      works.rig.run(5 * kPeriod);
      ASSERT_THAT(works.misses(), IsEmpty());
      works.rig.fault(old_fails ? kEdge1 : kEdge2, {Fault::Kind::silence, {old_fails ? "edge1" : "edge2"}});
      tell(old_fails ? old : next, true);
      works.carriers.heard.clear();
      works.rig.run(300 * kMs);
      EXPECT_THAT(works.misses(), IsEmpty());
      EXPECT_GE(works.carriers.heard.size(), 300 * kMs / kPeriod - 1);
      EXPECT_FALSE(works.was_called_twice(Role::source));
    }
  }
}

// A move that is given up half-way leads back to the first phase, and into the slots of the grant that still runs.
TEST(RealMoves, GrantsOfOnePhaseCarryTheSameFrameThoughOneOfAnotherCameBetweenThem) {
  const auto with_standby = [](Grant&, Spec& spec) { spec.standby = true; };
  Works works;
  works.admit(attached(), changed(attached().install(0), with_standby));
  works.start(changed(attached({.id = 2, .edge = kEdge2, .release_us = 8'000}).install(0), with_standby));
  works.rig.run(5 * kPeriod);
  works.carriers.calls.clear();
  works.rig.send(changed(attached({.id = 3}).install(works.rig.plant_time()), with_standby));
  works.rig.run(20 * kPeriod);
  const auto is_on_edge1 = [](const Carriers::Called& call) { return call.program.node == "edge1"; };
  EXPECT_EQ(std::ranges::count_if(works.carriers.calls, is_on_edge1), 20);
  EXPECT_THAT(works.misses(), IsEmpty());
}

// As when a trial is set while a move's old grant still drains.
TEST(RealMoves, ADrainingGrantDoesNotGetTheTurnBackWhenItsSuccessorIsToldToStop) {
  for (const std::int32_t from_us : {0, 8'000}) {
    SCOPED_TRACE(from_us);
    Works works;
    works.admit(attached({.release_us = from_us}));
    Install next = attached({.id = 2, .edge = kEdge2, .release_us = 8'000 - from_us}).install(0);
    next.holding.start_us = works.start(next);
    works.rig.send(Update{1, Phase::draining, 0, works.rig.plant_time() + 500 * kMs});
    works.rig.run(12 * kPeriod);
    works.carriers.answer = [](const Carriers::Called& call) {
      return Carriers::Answer{0, call.program.node == "edge1" ? Cause::failed : Cause::none};
    };
    next.holding.phase = Phase::active;
    next.holding.until_us = works.rig.plant_time() + 300 * kMs;
    works.rig.send(next);
    works.rig.run(250 * kMs);
    EXPECT_THAT(works.misses(), IsEmpty());
  }
}

TEST(RealMoves, AfterAChangeOfPeriodTheSinkFollowsTheNewOne) {
  Works works;
  works.admit(attached());
  const Way way = attached({.id = 2, .generation = 2, .edge = kEdge2, .release_us = 500, .period_us = 2 * kPeriod});
  const Micros first_us = works.start(way.install(0));
  works.rig.send(EndDuty{"c", 1, first_us});
  works.rig.send(way.duty(first_us));
  works.drain(1);
  works.rig.run(kSecond);
  const std::vector<Carriers::Heard>& heard = works.carriers.heard;
  EXPECT_TRUE(std::ranges::all_of(heard, &Carriers::Heard::is_intact));
  EXPECT_EQ(std::ranges::adjacent_find(heard, std::greater_equal(), &Carriers::Heard::instance_us), heard.end());
  EXPECT_EQ(heard.back().instance_us - heard[heard.size() - 41].instance_us, 80 * kPeriod);
}

TEST(RealMoves, ALostFrameIsNamedByThePhaseThatItWasSentIn) {
  for (const auto& [old_us, new_us] : {std::pair(1'000, 6'000), std::pair(6'000, 1'000)}) {
    Works works;
    works.admit(attached({.release_us = old_us}));
    const Micros instant_us = (works.rig.plant_time() / kPeriod + 10) * kPeriod;
    Install leaving = attached({.release_us = old_us}).install(0);
    leaving.holding.phase = Phase::active;
    leaving.holding.until_us = instant_us;
    Install coming = attached({.id = 2, .generation = 2, .release_us = new_us}).install(works.rig.plant_time());
    coming.holding.from_us = instant_us;
    works.rig.send(leaving);
    works.rig.send(coming);
    works.carriers.delays = [](const auto&) { return std::vector<Micros>{}; };
    works.rig.run(20 * kPeriod);
    EXPECT_GE(works.misses()[Cause::lost], 18);
    for (const Carriers::Heard& heard : works.carriers.heard)
      EXPECT_EQ(heard.instance_us % kPeriod, heard.instance_us < instant_us ? old_us : new_us);
  }
}

TEST(RealMoves, ALostFrameKeepsThePhaseOfTheLastOneThoughItsGrantGoesAndALaterOneHasAnother) {
  for (const Micros new_us : {1'000, 9'000}) {
    Works works;
    const Way way = attached({.release_us = 5'000, .deadline_us = 10 * kPeriod});
    works.admit(way);
    works.rig.run(100 * kMs);
    works.rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
    works.rig.run(5 * kPeriod);
    Way repair = way;
    repair.id = 2;
    repair.edge = kEdge2;
    repair.release_us = static_cast<std::int32_t>(new_us);
    const Micros old_until_us = works.rig.plant_time();
    works.rig.send(repair.install(old_until_us));
    works.rig.send(Remove{1, old_until_us});
    works.rig.run(300 * kMs);
    EXPECT_FALSE(works.misses().empty());
    for (const Carriers::Heard& heard : works.carriers.heard)
      EXPECT_TRUE(heard.instance_us > old_until_us || heard.instance_us % kPeriod == 5'000) << heard.instance_us;
  }
}

TEST(RealMoves, ASpecsFirstFrameKeepsItsPhaseThoughItsGrantGoesAtOnce) {
  Works works;
  works.admit(attached());
  const Micros instant_us = (works.rig.plant_time() / kPeriod + 10) * kPeriod;
  Install leaving = attached().install(0);
  leaving.holding.phase = Phase::active;
  leaving.holding.until_us = instant_us;
  works.rig.send(leaving);
  const auto send_coming = [&](GrantId id, std::int32_t release_us) {
    Install coming = attached({.id = id, .generation = 2, .release_us = release_us}).install(works.rig.plant_time());
    coming.holding.from_us = instant_us;
    works.rig.send(coming);
  };
  send_coming(2, 6'000);
  works.carriers.delays = [](const auto&) { return std::vector<Micros>{}; };
  works.rig.run(instant_us + kMs - works.rig.plant_time());
  works.rig.send(Remove{2, works.rig.plant_time()});
  send_coming(3, 3'000);
  works.rig.run(5 * kPeriod);
  EXPECT_EQ(std::ranges::count(works.carriers.heard, instant_us + 6'000, &Carriers::Heard::instance_us), 1);
}

// Its releases are three seconds into a period of four.
class SlowChain : public testing::Test, protected Works {
 protected:
  static constexpr Micros kCycle = 4 * kSecond;

  SlowChain() {
    send_active(way);
    rig.send(way.duty(rig.plant_time() / kCycle * kCycle + kCycle + way.release_us));
    run_to(kCycle - 1);
    rig.run(kCycle);
    carriers.heard.clear();
  }
  void send_active(const Way& one) {
    Install install = one.install(rig.plant_time());
    install.holding.phase = Phase::active;
    rig.send(install);
  }
  void run_to(Micros phase_us) { rig.run((phase_us - rig.plant_time() % kCycle + kCycle) % kCycle); }

  Way way = attached({.release_us = 3 * kSecond, .period_us = kCycle});
};

TEST_F(SlowChain, ItsSinkHearsOfAFrameThatIsLost) {
  rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
  rig.run(kCycle);
  EXPECT_THAT(carriers.heard, ElementsAre(testing::Field(&Carriers::Heard::cause, Cause::lost)));
}

TEST_F(SlowChain, ARestartedAgentTellsOfAFrameThatIsReleasedAfterItIsBack) {
  std::tie(way.id, way.edge) = std::pair(2, kEdge2);
  send_active(way);
  rig.run(kSecond);
  rig.restart(kPlc);
  carriers.restart(kPlc);
  run_to(kCycle - kPeriod);
  EXPECT_THAT(carriers.heard, ElementsAre(testing::Field(&Carriers::Heard::cause, Cause::none)));
}

TEST(RealSinks, ADutyThatFollowsAnotherTellsOfNoPeriodAgain) {
  Works works;
  const Way way = attached({.deadline_us = 10 * kPeriod});
  works.admit(way);
  works.rig.run(200 * kMs);
  works.rig.send(Remove{1, works.rig.plant_time()});
  works.rig.send(EndDuty{"c", 1, works.rig.plant_time() - 5 * kPeriod});
  works.rig.run(kPeriod);
  works.rig.send(attached({.generation = 2, .deadline_us = 10 * kPeriod}).duty(0));
  works.rig.run(300 * kMs);
  EXPECT_GT(works.misses()[Cause::no_grant], 10);
}

TEST_P(RealFrames, AStandbyLosesNothing) {
  admit(attached());
  start(attached({.id = 2, .edge = kEdge2}).install(0));
  rig.run(100 * kMs);
  rig.fault(kEdge1, {Fault::Kind::silence, {}, {"l1"}});
  rig.run(500 * kMs);
  EXPECT_THAT(misses(), IsEmpty());
  EXPECT_EQ(counted_misses(), 0);
  EXPECT_FALSE(was_called_twice(Role::source));
}

TEST(RealCopies, SlotsThatTwoGrantsShareCarryTheInstanceOnce) {
  Works works;
  works.admit(attached());
  works.start(attached({.id = 2}).install(0));
  works.carriers.sent.clear();
  works.rig.run(10 * kPeriod);
  std::size_t bytes = 0;
  for (const Carriers::Sent& sent : works.carriers.sent) bytes += sent.payload_bytes;
  EXPECT_EQ(bytes, 10 * (1000 + 64));
  EXPECT_FALSE(works.was_called_twice(Role::stage));
  works.drain(1);
  works.rig.run(400 * kMs);
  EXPECT_THAT(works.misses(), IsEmpty());
}

TEST(RealFallbacks, NoGapIsLongerThanStated) {
  for (const bool one_process : {false, true}) {
    for (std::int32_t late = 0; late < 5; ++late) {
      for (int boots = 0; boots < 10; ++boots) {
        SCOPED_TRACE(testing::Message() << one_process << " " << late << " " << boots);
        Works works(one_process);
        for (int boot = 0; boot < boots; ++boot) works.rig.restart(boot % 2 == 0 ? kEdge1 : kSw1);
        works.rig.run(50 * kMs);
        const Way way = attached({.deadline_us = 10 * kPeriod, .protection = Protection::edge});
        const Install fallback = late_fallback(way, late);
        works.admit(way);
        works.start(fallback);
        works.rig.run(50 * kMs + boots * 1'100);
        EXPECT_TRUE(
            std::ranges::none_of(works.carriers.calls, [](auto& call) { return call.program.node == "edge2"; }));
        works.rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
        works.rig.run(450 * kMs);
        const int lost = works.misses()[Cause::lost];
        EXPECT_EQ(works.counted_misses(), lost);
        EXPECT_LE(lost * kPeriod,
                  gap_us(works.rig.plant(), *way.install(0).holding.grant, *fallback.holding.grant, node_part(kEdge1)));
      }
    }
  }
}

TEST(RealFallbacks, ALateOneCarriesTheFramesThatAShortPauseHasCost) {
  Works works;
  const Way way = attached({.deadline_us = 10 * kPeriod, .protection = Protection::edge});
  works.admit(way);
  works.start(late_fallback(way, 6));
  works.rig.run(100 * kMs);
  works.rig.at(kEdge1).paused = true;
  works.rig.run(30 * kMs);
  works.rig.at(kEdge1).paused = false;
  works.rig.run(400 * kMs);
  EXPECT_THAT(works.misses(), IsEmpty());
}

TEST(RealFallbacks, OneThatIsBeingReplacedDoesNotStandInTheWayOfItsSuccessorUpstream) {
  Works works;
  const Way way = attached({.deadline_us = 10 * kPeriod, .protection = Protection::edge});
  const Install replaced = late_fallback(way, 8);
  Install successor = changed(late_fallback(way, 4), [](Grant& grant, Spec&) {
    grant.kept_at = 0;
    for (Hop& hop : grant.hops) hop.runs.front().first += &hop == grant.hops.data() ? 4 * 80 + 2 : 2;
  });
  ++successor.holding.id;
  works.admit(way);
  works.start(replaced);
  works.start(successor);
  works.rig.send(Update{replaced.holding.id, Phase::draining, 0, works.rig.plant_time()});
  works.rig.fault(kEdge1, {Fault::Kind::silence, {"edge1"}});
  works.rig.run(100 * kMs);
  works.rig.send(Remove{replaced.holding.id, works.rig.plant_time()});
  works.rig.run(400 * kMs);
  EXPECT_THAT(works.misses(), IsEmpty());
}

TEST(RealFallbacks, TheKeptFramesOfAFailureThatLastsGoBeforeThoseOfOneThatIsOver) {
  Works works;
  const Way lasting = attached({.deadline_us = 10 * kPeriod, .priority = 1, .protection = Protection::edge});
  Way brief = lasting;
  brief.id = brief.generation = 2;
  brief.chain = "d";
  brief.release_us = kSlot;
  for (const Way& way : {lasting, brief}) {
    works.admit(way);
    // They need the same slot of the last link.
    works.start(changed(late_fallback(way, 6), [](Grant& grant, Spec&) { grant.hops.back().runs[0].first = 520; }));
  }
  const Micros from_us = works.rig.plant_time() + 100 * kMs;
  works.carriers.answer = [&](const Carriers::Called& call) {
    const Micros since_us = call.instance_us - from_us;
    const bool fails = call.chain == "d" ? since_us > 0 && since_us < 3 * kPeriod : since_us > 2 * kPeriod;
    return Carriers::Answer{.cause = fails && call.program.node == "edge1" ? Cause::failed : Cause::none};
  };
  works.rig.run(500 * kMs);
  EXPECT_THAT(works.misses(), IsEmpty());
}

TEST(RealStages, ATurnWhoseProcessHasGoneMustEndWithinItsOwnSlots) {
  Works works;
  keep_booked_times(works.rig);
  works.carriers.answer = [](const auto&) { return Carriers::Answer{100}; };
  works.admit(attached());
  const Way other = attached({.id = 2, .generation = 2, .chain = "d"});
  works.admit(other, changed(other.install(0), [](Grant& grant, Spec&) {
                for (const int link : {0, 1, 3, 4}) ++grant.hops[link].runs.front().first;
              }));
  const auto least_time_allowed = [&](std::size_t processes) {
    works.carriers.set_processes(kEdge1, {Role::stage, "edge1", "p"}, processes);
    works.carriers.calls.clear();
    works.rig.run(5 * kPeriod);
    return std::ranges::min(works.carriers.calls, {}, &Carriers::Called::allowed_us).allowed_us;
  };
  EXPECT_GT(least_time_allowed(2), 4 * kSlot);
  EXPECT_LE(least_time_allowed(1), kSlot);
}

TEST(RealFallbacks, OneCarriesForAsLongAsItsTwinsProgramIsGone) {
  for (const bool one_process : {false, true}) {
    for (const std::int32_t late : {0, 4}) {
      SCOPED_TRACE(testing::Message() << one_process << " " << late);
      Works works(one_process);
      const Way way = attached({.deadline_us = 10 * kPeriod, .protection = Protection::edge});
      works.admit(way);
      works.start(late_fallback(way, late));
      const auto spare_calls = [&] {
        return std::ranges::count(works.carriers.calls, "edge2", [](auto& call) { return call.program.node; });
      };
      for (const std::int32_t processes : {1, 0, 1}) {
        works.carriers.answer = [=](const Carriers::Called& call) {
          return Carriers::Answer{.cause =
                                      call.program.node == "edge1" && processes == 0 ? Cause::absent : Cause::none};
        };
        works.rig.at(kEdge1).agent->on_program(ProgramRole::stage, "edge1", "p", processes, works.rig.now());
        works.rig.run(100 * kMs);
        const auto before = spare_calls();
        works.rig.run(200 * kMs);
        EXPECT_EQ(spare_calls() - before, processes == 0 ? 20 : 0);
      }
      // Only a frame that had passed the keeping node, and whose turn on the fallback had too.
      const int absent = works.misses()[Cause::absent];
      EXPECT_LE(absent, late == 0 ? 1 : 0);
      EXPECT_EQ(works.counted_misses(), absent);
    }
  }
}

TEST(RealFallbacks, AStageThatFailsOrOverrunsCostsNoMoreThanTheStatedGap) {
  for (const Carriers::Answer sick : {Carriers::Answer{0, Cause::failed}, {0, Cause::too_large}, {kSecond}}) {
    for (std::int32_t late = 0; late < 5; ++late) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(sick.cause) << " " << late);
      Works works;
      const Way way = attached({.deadline_us = 10 * kPeriod, .protection = Protection::edge});
      const Install fallback = late_fallback(way, late);
      works.admit(way);
      works.start(fallback);
      works.rig.run(100 * kMs);
      works.carriers.answer = [=](const auto& call) {
        return call.program.node == "edge1" ? sick : Carriers::Answer{};
      };
      works.rig.run(kSecond);
      works.carriers.answer = [](const auto&) { return Carriers::Answer{}; };
      works.rig.run(200 * kMs);
      works.carriers.calls.clear();
      works.rig.run(400 * kMs);
      EXPECT_TRUE(std::ranges::none_of(works.carriers.calls, [](auto& call) { return call.program.node == "edge2"; }));
      works.misses();
      EXPECT_LE(static_cast<Micros>(works.counted_misses()) * kPeriod,
                gap_us(works.rig.plant(), *way.install(0).holding.grant, *fallback.holding.grant, node_part(kEdge1)));
    }
  }
}

TEST(LargeMessages, LeaveInTheirOwnSlotsAndSurviveReorderingAndRepeats) {
  constexpr std::int32_t kBytes = 4 << 20;
  constexpr std::int32_t kLongPeriod = 2 * kSecond;
  Works works;
  const Way way = attached({.period_us = kLongPeriod, .bytes = kBytes, .deadline_us = kLongPeriod});
  std::uint64_t draws = 0;
  works.carriers.delays = [&](const auto&) { return std::vector<Micros>(2, simulator::mix(++draws) % 50 * kMs); };
  works.rig.send(changed(way.install(works.rig.plant_time()), [](Grant& grant, Spec&) {
    grant.hops[0].runs = {{0, 2'900, 1'500}};
    grant.hops[1].runs = {{3'000, 1'450, 1'500}, {5'000, 1'450, 1'500}};
    for (int hop = 2; hop < 5; ++hop) grant.hops[hop].runs.front().first += 4'000 + 1'500 * hop;
  }));
  works.rig.run(3 * kSecond);
  ASSERT_EQ(works.carriers.heard.size(), 1);
  EXPECT_TRUE(works.carriers.heard[0].is_intact);
  for (const Carriers::Sent& sent : works.carriers.sent) {
    if (sent.from != "1") continue;
    const Micros slot = (sent.at_us - sent.head.label.frame.release_us) / kSlot;
    ASSERT_TRUE((slot >= 3'000 && slot < 4'450) || (slot >= 5'000 && slot < 6'450)) << slot;
    const Micros slots_before = slot < 5'000 ? slot - 3'000 : slot - 5'000 + 1'450;
    EXPECT_LE(sent.head.offset, (slots_before + 1) * 1'500);
  }
}

TEST(LargeMessages, FitTheirSlotsWithAllTheirHeadersEvenAtOneFrameInEach) {
  constexpr std::int32_t kFrames = 15;
  Works works;
  keep_booked_times(works.rig);
  works.rig.plant_offset += std::int64_t{1'800'000'000} * kSecond;
  works.rig.run(kSecond);
  const Way way =
      attached({.id = 1'000'000'000, .bytes = kFrames * (kFramePayload - kPacketHeaders), .deadline_us = 3 * kPeriod});
  works.admit(way, changed(way.install(0), [](Grant& grant, Spec&) {
                grant.books_headers = true;
                grant.hops[0].runs = {{0, 16, 1'500}};
                grant.hops[1].runs.clear();
                for (std::int32_t frame = 0; frame < kFrames; ++frame)
                  grant.hops[1].runs.push_back({20 + 3 * frame, 2, 1'500});
                for (int hop = 2; hop < 5; ++hop) grant.hops[hop].runs.front().first += 80;
              }));
  works.rig.run(100 * kMs);
  EXPECT_THAT(works.misses(), IsEmpty());
  for (const Carriers::Sent& sent : works.carriers.sent) {
    const std::size_t parcel = encode(sent.head).size() + encode(sent.payload_bytes).size() + sent.payload_bytes;
    ASSERT_LE(parcel + net::kSealBytes, carrier::body_bytes(kFramePayload));
  }
}

TEST(Parcels, OnlyTheNeighbourOnThePathIsBelievedAndOnlyWithinTheSpec) {
  Works works;
  works.admit(attached());
  works.rig.run(100 * kMs);
  const Micros release_us = (works.rig.plant_time() / kPeriod + 1) * kPeriod;
  const auto parcel = [](Micros release, std::uint32_t size) {
    return encode(carrier::ParcelHead{{{.grant = 1, .hop = 4, .release_us = release}, release}, size}) +
           encode(std::string(size, 'x'));
  };
  works.carriers.inject(kSw2, "3", parcel(release_us, 64));
  works.carriers.inject(kSw2, "2", parcel(release_us, 65));
  works.carriers.inject(kSw2, "2", parcel(release_us + 1, 64));
  works.carriers.inject(kSw2, "2", parcel(release_us + 100 * kPeriod, 64));
  EXPECT_EQ(works.carriers.reported.counters.parcels_refused, 4);
  works.rig.run(100 * kMs);
  EXPECT_THAT(works.misses(), IsEmpty());
}

TEST(RealRestarts, AnAgentThatRestartsOrWhoseClockStepsCarriesOn) {
  for (const NodeIndex node : {kSw1, kEdge1, kSw2}) {
    Works works;
    works.admit(attached());
    works.rig.restart(node);
    works.carriers.restart(node);
    for (const Micros step_us : {Micros{0}, 60 * kSecond, -30 * kSecond}) {
      works.rig.plant_offset += step_us;
      works.rig.run(1'500 * kMs);
      works.carriers.heard.clear();
      if (step_us < 0) {
        // N64: the sink has heard of those instances already.
        works.rig.run(-step_us - 1'600 * kMs);
        EXPECT_EQ(works.carriers.heard.size(), 0);
        works.rig.run(1'600 * kMs);
        works.carriers.heard.clear();
      }
      works.rig.run(200 * kMs);
      EXPECT_THAT(works.misses(), IsEmpty()) << node << " " << step_us;
      EXPECT_EQ(works.carriers.heard.size(), 20);
    }
  }
}

}  // namespace
}  // namespace hollowmere::agent
