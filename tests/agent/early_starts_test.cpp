// A booking is the latest time: frames go sooner or go on late in free room, and no other frame's booking suffers.

#include <gmock/gmock.h>

#include <random>

#include "changes.h"
#include "simulator/physics.h"
#include "works.h"

namespace hollowmere::agent {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Micros kSlot = 125;
// The rig moves in such steps.
constexpr Micros kStep = 100;

// Both edge nodes have one lane.
class EarlyStarts : public testing::Test {
 protected:
  EarlyStarts() {
    rig.run(50 * kMs);
    carriers.answer = [this](const Carriers::Called& call) { return Carriers::Answer{time_for(call)}; };
  }

  // Its job has so many slots from `first`. Each of its links has one, close before the job or at `leaves`.
  protocol::Install job(const std::string& chain, std::int32_t release_us, hollowmere::Run run, std::int32_t leaves,
                        std::int32_t period_us = kPeriod) {
    const GrantId id = ++grants;
    ways[chain] = attached({.id = id, .generation = id, .chain = chain, .release_us = release_us, .bytes = 100});
    Way& way = ways[chain];
    std::tie(way.program, way.period_us, way.deadline_us) = std::tuple("for-" + chain, period_us, period_us);
    return changed(way.install(rig.plant_time()), [&](Grant& grant, Spec& spec) {
      spec.stages[0].wcet_us = run.count * kSlot;
      for (const int hop : {0, 1}) grant.hops[hop].runs = {{run.first - 4 + 2 * hop, 1, 1'500}};
      grant.hops[2].runs = {run};
      for (const int hop : {3, 4}) grant.hops[hop].runs = {{leaves + 2 * (hop - 3), 1, 1'500}};
    });
  }
  void admit(const protocol::Install& install) {
    rig.send(install);
    rig.run(150 * kMs);
    rig.send(protocol::Update{install.holding.id, Phase::active, rig.plant_time()});
    rig.run(50 * kMs);
  }
  [[nodiscard]] Micros time_for(const Carriers::Called& call) const {
    const auto found = run_us.find(call.chain);
    if (call.program.role != Role::stage || found == run_us.end()) return 0;
    return call.instance_us / kPeriod % one_in == 0 ? found->second : 0;
  }
  // After their releases.
  [[nodiscard]] std::vector<Micros> starts_of(const std::string& chain) const {
    std::vector<Micros> starts;
    for (const Carriers::Called& call : carriers.calls) {
      if (call.chain == chain && call.program.role == Role::stage) starts.push_back(call.at_us - call.instance_us);
    }
    EXPECT_THAT(starts, testing::Not(IsEmpty()));
    return starts;
  }
  void run_afresh(Micros duration_us) {
    carriers.calls.clear();
    rig.run(duration_us);
  }

  Rig rig{false, 0, {}, 1, 8 * kPeriod};
  Carriers carriers{rig};
  std::map<std::string, Way> ways;
  std::map<std::string, Micros> run_us;
  Micros one_in = 1;  // of the frames takes that long, and the others no time
  GrantId grants = 0;
};

TEST_F(EarlyStarts, AResultComesAsSoonAsItIsReadyAndInOrder) {
  run_us["c"] = 1'000;
  admit(job("c", 0, {40, 8, 1}, 70));
  carriers.heard.clear();
  run_afresh(kSecond);
  EXPECT_THAT(starts_of("c"), Each(testing::Le(3 * kStep)));
  ASSERT_EQ(carriers.heard.size(), kSecond / kPeriod);
  for (Micros instance_us = carriers.heard.front().instance_us; const Carriers::Heard& heard : carriers.heard) {
    EXPECT_TRUE(heard.is_intact);
    EXPECT_EQ(heard.instance_us, std::exchange(instance_us, instance_us + kPeriod));
    EXPECT_LE(heard.at_us - heard.instance_us, 1'000 + 6 * kStep);
  }
}

TEST_F(EarlyStarts, AGrantOnTrialGoesEarlyToo) {
  rig.send(job("c", 0, {40, 8, 1}, 70));
  rig.run(150 * kMs);
  ASSERT_THAT(starts_of("c"), testing::Not(IsEmpty()));
  EXPECT_THAT(starts_of("c"), Each(testing::Le(3 * kStep)));
}

// N2762: where every frame came a little late, the sink stayed untested, and so no frame was ever let through.
TEST_F(EarlyStarts, AChainsOnlyGrantNeedNotWaitUntilItsSinkHasHadAResult) {
  const protocol::Install install = job("c", 0, {40, 8, 1}, 70);
  rig.send(install);
  rig.run(150 * kMs);
  rig.send(protocol::Update{.grant = install.holding.id,
                            .phase = Phase::active,
                            .start_us = rig.plant_time(),
                            .checklist = {.untested = bit_of({Check::sink})}});
  rig.run(50 * kMs);
  run_afresh(10 * kPeriod);
  EXPECT_THAT(starts_of("c"), Each(testing::Le(3 * kStep)));
}

// N2763: after a stall the only task that was due was the ticket of a frame that had gone early, and the agent died.
TEST_F(EarlyStarts, ACarrierOutlivesAStallAtAnyStepOfAFrame) {
  constexpr Micros kLongPeriod = 8 * kPeriod;
  admit(job("c", 0, {40, 24, 1}, 600, kLongPeriod));
  rig.run(4 * kLongPeriod);
  carriers.most_steps = 1;
  for (Micros at_us = 0; at_us < 40 * kSlot; at_us += kStep) {
    rig.run(kLongPeriod - rig.plant_time() % kLongPeriod + at_us);
    carriers.is_stalled = [](NodeIndex node) { return node == kEdge1; };
    rig.run(2 * kPeriod);
    carriers.is_stalled = [](NodeIndex) { return false; };
  }
  run_afresh(4 * kLongPeriod);
  EXPECT_THAT(starts_of("c"), testing::SizeIs(testing::Ge(4)));
}

TEST_F(EarlyStarts, AFrameLeavesTheLaneToOneThatHasYetToCome) {
  run_us = {{"c", 2'000}, {"tight", 500}};
  admit(job("c", 0, {50, 16, 1}, 70));
  admit(job("tight", 1'000, {12, 4, 1}, 20));
  run_afresh(10 * kPeriod);
  EXPECT_THAT(starts_of("tight"), Each(testing::Le(4 * kSlot)));
  EXPECT_THAT(starts_of("c"), Each(testing::AllOf(testing::Ge(1'500), testing::Le(2'000))));
}

// Its declared time fits before the other program's slots, but its real time does not.
TEST_F(EarlyStarts, AJobThatOverrunsIsChargedItsRealTimeBesideAnotherProgram) {
  admit(job("slow", 0, {30, 4, 1}, 70));
  admit(job("tight", 1'000, {12, 4, 1}, 20));
  run_afresh(5 * kPeriod);
  EXPECT_THAT(starts_of("slow"), Each(testing::Le(3 * kStep)));
  for (const Micros share : {1, 5}) {
    run_us["slow"] = 2'500;
    one_in = share;
    rig.run(3 * share * kPeriod);
    run_afresh(40 * kPeriod);
    EXPECT_THAT(starts_of("slow"), Each(testing::Ge(1'000))) << "one in " << share;
    run_us.clear();
    rig.run(40 * kPeriod);
    run_afresh(5 * kPeriod);
    EXPECT_THAT(starts_of("slow"), Each(testing::Le(3 * kStep))) << "it is trusted again";
  }
}

// No gap is long enough for it, and in its own slots it would miss its link and run into the other program's.
TEST_F(EarlyStarts, AJobThatCanOnlyHarmOthersIsMerelyTriedUntilItIsSoundAgain) {
  admit(job("slow", 0, {8, 4, 1}, 14));
  admit(job("tight", 2'000, {20, 4, 1}, 28));
  run_us["slow"] = 9'500;
  rig.run(2 * kSecond);
  run_afresh(3 * kSecond);
  EXPECT_THAT(starts_of("slow"), testing::SizeIs(testing::AllOf(testing::Ge(2), testing::Le(3))));
  EXPECT_EQ(starts_of("tight").size(), 3 * kSecond / kPeriod);
  run_us.clear();
  rig.run(kSecond + kPeriod);
  run_afresh(kSecond);
  EXPECT_EQ(starts_of("slow").size(), kSecond / kPeriod);
}

// Its own booking has room for the overrun, but the other chain's, which shares its process, has none.
TEST_F(EarlyStarts, AnOverrunWithinItsOwnAllowanceForfeitsOnceItHarmsAnother) {
  const auto share = [](Grant&, Spec& spec) { spec.stages[0].program = "p"; };
  admit(changed(job("slow", 0, {4, 4, 1}, 70), share));
  admit(changed(job("tight", 1'000, {12, 4, 1}, 17), share));
  carriers.set_processes(kEdge1, {Role::stage, "edge1", "p"}, 1);
  run_us = {{"slow", 4'000}, {"tight", 400}};
  rig.run(20 * kPeriod);
  carriers.heard.clear();
  run_afresh(kSecond);
  EXPECT_THAT(starts_of("tight"), Each(testing::Le(4 * kSlot + kStep)));
  EXPECT_THAT(carriers.heard, Each(testing::Field(&Carriers::Heard::is_intact, true)));
}

// The long job begins 45 ms early, in room that is then granted to another chain.
TEST_F(EarlyStarts, ANewGrantDoesNotRunBeforeWorkInItsRoomHasEnded) {
  run_us["long"] = 30 * kMs;
  admit(job("long", 0, {360, 240, 1}, 610, 8 * kPeriod));
  rig.run(8 * kPeriod - rig.plant_time() % (8 * kPeriod) + kMs);
  const Micros free_us = rig.plant_time() + 29 * kMs;
  rig.started.clear();
  protocol::Install rescue = job("new", 25 * kMs, {210, 8, 1}, 230, 8 * kPeriod);
  rescue.rescue = true;
  rig.send(rescue);
  run_afresh(kSecond);
  const auto is_new_job = [](const Carriers::Called& call) {
    return call.chain == "new" && call.program.role == Role::stage;
  };
  const auto first = std::ranges::find_if(carriers.calls, is_new_job);
  ASSERT_NE(first, carriers.calls.end());
  EXPECT_GE(first->at_us, free_us);
  EXPECT_LT(std::ranges::find(carriers.calls, "new", &Carriers::Called::chain)->instance_us, free_us)
      << "its first frame did come while the lane was taken";
}

class LateFrames : public EarlyStarts {
 protected:
  // That chain's camera answers so long after each release.
  void make_late(const std::string& chain, Micros us) {
    carriers.answer = [=, this](const Carriers::Called& call) {
      const bool is_it = call.chain == chain && call.program.role == Role::source;
      return Carriers::Answer{is_it ? call.instance_us + us - call.at_us : time_for(call)};
    };
    rig.run(5 * kPeriod);
    carriers.heard.clear();
    carriers.reported.saved.clear();
    run_afresh(20 * kPeriod);
  }
  [[nodiscard]] std::vector<Cause> causes_of(const std::string& chain) const {
    std::vector<Cause> causes;
    for (const Carriers::Heard& one : carriers.heard) {
      if (one.chain == chain) causes.push_back(one.cause);
    }
    EXPECT_EQ(causes.size(), 20);
    return causes;
  }
};

TEST_F(LateFrames, WaitForAFrameThatHasItsClaim) {
  run_us = {{"c", 2'000}, {"tight", 500}};
  admit(job("c", 0, {8, 16, 1}, 26));
  admit(job("tight", 3'000, {28, 4, 1}, 36));
  make_late("c", 2'000);
  EXPECT_THAT(starts_of("tight"), Each(testing::Le(4 * kSlot)));
  EXPECT_THAT(starts_of("c"), Each(testing::AllOf(testing::Ge(3'500), testing::Le(4'000))));
  EXPECT_THAT(causes_of("c"), Each(Cause::none));
  ASSERT_EQ(carriers.reported.saved.size(), 20);
  EXPECT_EQ(carriers.reported.saved[0].hop, (protocol::HopEnds{kCam, kCam}));
}

TEST_F(LateFrames, AreGivenUpWhereTheOnlyRoomIsAnothers) {
  run_us = {{"c", 2'000}, {"long", 4'800}};
  admit(job("c", 0, {8, 16, 1}, 26));
  admit(job("long", 3'000, {28, 40, 1}, 70));
  make_late("c", 2'000);
  EXPECT_THAT(starts_of("long"), Each(testing::Le(4 * kSlot)));
  EXPECT_THAT(causes_of("long"), Each(Cause::none));
  EXPECT_THAT(causes_of("c"), Each(Cause::overran));
  EXPECT_THAT(carriers.reported.saved, IsEmpty());
}

TEST_F(LateFrames, CondemnNoLinkThatTheyCross) {
  admit(job("c", 0, {8, 4, 1}, 14));
  make_late("c", 6'000);
  carriers.reported.delays.clear();
  rig.run(2 * kSecond);
  ASSERT_THAT(carriers.reported.delays, testing::Not(IsEmpty()));
  for (const carrier::LinkDelay& delay : carriers.reported.delays) EXPECT_FALSE(delay.is_missed);
}

TEST_F(LateFrames, OfAGrantOnTrialGoOnToo) {
  protocol::Install install = job("c", 0, {8, 4, 1}, 14);
  install.holding.is_candidate = true;
  admit(install);
  make_late("c", 2'000);
  EXPECT_THAT(causes_of("c"), Each(Cause::none));
}

TEST_F(LateFrames, AndEarlyOnesAreHeldUntilTheTimeThatTheSinkAsksFor) {
  admit(changed(job("c", 0, {8, 4, 1}, 14), [](Grant&, Spec& spec) { spec.deliver_at_us = 5'000; }));
  for (const auto& [answers_us, told_us] : {std::pair(0, 5'000), std::pair(3'000, 5'000), std::pair(6'000, 6'000)}) {
    make_late("c", answers_us);
    EXPECT_THAT(causes_of("c"), Each(Cause::none));
    for (const Carriers::Heard& heard : carriers.heard) {
      EXPECT_GE(heard.at_us - heard.instance_us, told_us);
      EXPECT_LE(heard.at_us - heard.instance_us, told_us + (told_us == 5'000 ? 1 : 9) * kStep);
    }
  }
}

TEST_F(LateFrames, AResultThatIsHeldUntilItsDeadlineIsStillInTime) {
  admit(changed(job("c", 0, {8, 4, 1}, 14), [](Grant&, Spec& spec) { spec.deliver_at_us = kPeriod; }));
  make_late("c", 0);
  EXPECT_THAT(causes_of("c"), Each(Cause::none));
  for (const Carriers::Heard& heard : carriers.heard)
    EXPECT_NEAR(heard.at_us - heard.instance_us, kPeriod - kMs, kStep);
}

TEST(EarlyFrames, DoNotHideALinkThatIsSlowerThanDeclared) {
  Works works(false);
  works.admit(attached(),
              changed(attached().install(0), [](Grant& grant, Spec&) { grant.hops[2].runs[0].first -= 4; }));
  const auto delay_to = [](const std::string& to) { return Micros{to == std::to_string(kEdge1) ? 750 : 0}; };
  works.rig.delay = [&](const Datagram& datagram) { return delay_to(datagram.to); };
  works.carriers.delays = [&](const Carriers::Sent& sent) { return std::vector<Micros>{delay_to(sent.to)}; };
  works.rig.run(2 * kSecond);
  EXPECT_THAT(works.misses(), IsEmpty());
  EXPECT_THAT(works.rig.links_in(kEdge1, protocol::LinkState::degraded), ElementsAre(1));
}

// Random chains, booked by the real planner, fill one lane. One camera is late by up to two periods, and each skips at
// times.
class Crowd : public Changes {
 public:
  struct Counts {
    std::size_t calls = 0;
    std::size_t early = 0;
    std::size_t saved = 0;
  };

  void play(std::uint64_t seed, Counts& counts) {
    SCOPED_TRACE(seed);
    std::mt19937_64 draw(seed);
    times_ = {{"v1", {1'000, 1'400, 1'800, 2'200}},
              {"v2", {700 + static_cast<std::int32_t>(draw() % 2'000)}},
              {"v3", {900, 1'800}}};
    const Micros begin_us = rig.plant_time() + 600 * kMs;
    carriers.answer = [&](const Carriers::Called& call) {
      const std::uint64_t luck = simulator::mix(seed ^ call.instance_us ^ chain_key(call.chain));
      if (call.program.role == Role::stage) return Carriers::Answer{take_lane(call, luck % 2 == 0, counts)};
      if (call.instance_us < begin_us) return Carriers::Answer{};
      return Carriers::Answer{call.chain == "late" ? static_cast<Micros>(luck % (3 * call.period_us)) : 0,
                              luck % 10 == 0 ? Cause::nothing : Cause::none};
    };
    for (int chain = 0, count = 2 + static_cast<int>(draw() % 20); chain < count; ++chain) {
      Spec spec = spec_of(chain == 0 ? "late" : "c" + std::to_string(chain));
      Stage& stage = spec.stages[0];
      stage.program = kPrograms[draw() % 3];
      stage.on = {kEdge1};
      stage.wcet_us = times_.at(stage.program).front();
      if (times_.at(stage.program).size() > 1) stage.batch_us = times_.at(stage.program);
      spec.period_us = static_cast<std::int32_t>(kPeriod * (1 + draw() % 2));
      spec.deadline_us = static_cast<std::int32_t>(8 * kMs + draw() % (30 * kMs));
      spec.bytes = static_cast<std::int32_t>(100 + draw() % (seed % 2 == 0 ? 40'000 : 1'000));
      if (draw() % 4 == 0) spec.release_us = static_cast<std::int32_t>(draw() % 80 * 125);
      put(spec);
    }
    run(begin_us + 500 * kMs - rig.plant_time());
    counts.saved += carriers.reported.saved.size();
    for (const Carriers::Heard& one : carriers.heard) {
      if (one.chain == "late" || one.instance_us < begin_us || one.cause == Cause::nothing) continue;
      ASSERT_TRUE(one.is_intact) << one.chain << " at " << one.instance_us;
      ASSERT_LE(one.at_us, booked_end(one.chain, one.instance_us, grant_of(one.chain).hops.back()) + kStep);
    }
  }

 private:
  void TestBody() override {}

  [[nodiscard]] const Grant& grant_of(const std::string& chain) const {
    return *ledger.find(chain)->grants.at(0).grant;
  }
  [[nodiscard]] Micros booked_end(const std::string& chain, Micros instance_us, const Hop& hop) const {
    return instance_us - grant_of(chain).release_us + Micros{hop.runs.back().first + hop.runs.back().count} * kSlot;
  }

  // Returns how long the call takes.
  Micros take_lane(const Carriers::Called& call, bool is_slowest, Counts& counts) {
    if (std::exchange(left_in_batch_, call.frames_after) == 0) {
      EXPECT_GE(call.at_us, busy_until_us_) << "two calls are on one lane";
      const Micros most_us = times_.at(call.program.name).at(call.frames_after) - 2 * kStep;
      busy_until_us_ = call.at_us + (is_slowest ? most_us : most_us / 2);
    }
    const Hop& job = *std::ranges::find(grant_of(call.chain).hops, node_resource(kEdge1), &Hop::resource);
    const Micros end_us = booked_end(call.chain, call.instance_us, job);
    EXPECT_TRUE(busy_until_us_ <= end_us || call.chain == "late") << call.chain << " at " << call.instance_us;
    ++counts.calls;
    counts.early += call.at_us < end_us - job.runs.back().count * kSlot ? 1 : 0;
    return busy_until_us_ - call.at_us;
  }

  std::map<std::string, std::vector<std::int32_t>> times_;
  Micros busy_until_us_ = 0;
  std::uint32_t left_in_batch_ = 0;
};

TEST(EarlyFrames, NoCallOrResultEndsLaterThanItsBookingOnRandomTimetables) {
  Crowd::Counts counts;
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) Crowd().play(seed, counts);
  EXPECT_GT(counts.early, counts.calls / 10);
  EXPECT_LT(counts.early, counts.calls);
  EXPECT_GT(counts.saved, 100);
}

}  // namespace
}  // namespace hollowmere::agent
