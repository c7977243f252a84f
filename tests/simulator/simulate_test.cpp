#include <gtest/gtest.h>

#include <random>

#include "analysis/frame_by_frame.h"
#include "analysis/proof.h"
#include "format/write.h"
#include "simulator/bench_plant.h"
#include "simulator/physics.h"

namespace hollowmere::simulator {
namespace {

constexpr std::string_view kExponential = R"({"exponential_p99_us": 400})";
constexpr std::string_view kTable = R"({"table": [[50, 0.3], [200, 0.02], [450, 0.001]]})";

Delivery total(const Plant& plant, const std::vector<ChainPtr>& chains, const Settings& settings = {.cycles = 300}) {
  Delivery all;
  for (const Delivery& chain : simulate(plant, chains, settings)) all.add(chain);
  return all;
}

double proof(const Plant& plant, const ChainPtr& chain) {
  return analysis::miss_bound(plant, *chain->spec, *chain->grants[0].grant);
}

// Five standard deviations of the number of misses.
double noise(double chance, const Settings& settings) {
  return 5 * std::sqrt(static_cast<double>(settings.cycles) * chance * (1 - chance)) + 1;
}

TEST(Simulator, AnExactFitIsOnTimeAndOneMicrosecondOrOneByteLessIsNot) {
  const auto [spec, grant] = draw_up({});
  EXPECT_EQ(total(bench_plant(), {chain_of(spec, {grant})}).on_time, 300);

  Spec tighter = spec;
  --tighter.deadline_us;
  const Delivery late = total(bench_plant(), {chain_of(tighter, {grant})});
  EXPECT_EQ(late.jitter, 300);
  EXPECT_EQ(late.longest_gap_cycles, 300);

  Spec larger = spec;
  ++larger.bytes;
  EXPECT_EQ(total(bench_plant(), {chain_of(larger, {grant})}).on_time, 0);
}

TEST(Simulator, AnOverbookedLinkCausesMisses) {
  const auto sharing_links = [](std::int32_t amount) {
    auto [spec, grant] = draw_up({.id = "second", .amount = amount});
    // Its job runs one slot later, and so does the rest of its path: only the first two links are shared.
    for (std::size_t hop = 2; hop < grant.hops.size(); ++hop) ++grant.hops[hop].runs[0].first;
    spec.deadline_us += 100;
    return total(bench_plant(), {chain_of({.amount = 600}), chain_of(spec, {grant})});
  };
  EXPECT_EQ(sharing_links(400).on_time, 600);
  EXPECT_EQ(sharing_links(401).lost, 300);
}

TEST(Simulator, AnOverbookedLaneCausesMisses) {
  const Delivery all = total(bench_plant(), {chain_of({.amount = 100}), chain_of({.id = "second", .amount = 100})});
  EXPECT_EQ(all.on_time, 300);
  EXPECT_EQ(all.lost, 300);
}

TEST(Simulator, PeriodsThatMeetOnlyLateInTheHyperperiodCollideThere) {
  // Releases at 0, 2, 4 ms and at 1, 4 ms meet once in 6 ms. Of the second chain's 300 cycles, 200 overlap the first's.
  const Delivery all =
      total(bench_plant(), {chain_of({}), chain_of({.id = "b", .first_slot = 10, .period_us = 3'000})});
  EXPECT_EQ(all.lost, 100);
}

TEST(Simulator, AGuardCutShortCausesMisses) {
  const Plant plant = bench_plant(R"({"table": [[100, 0.1], [300, 0]]})");
  EXPECT_EQ(total(plant, {chain_of({.guard_slots = 3})}).on_time, 300);
  EXPECT_GT(total(plant, {chain_of({.guard_slots = 2})}).jitter, 100);
}

TEST(Simulator, AClockCausesMissesExactlyWhenItIsPastTheDeclaredError) {
  for (const Micros ahead_us : {-3, -2, -1, 1, 2, 3}) {
    const Delivery all = total(bench_plant(), {chain_of({})}, {.cycles = 10, .clock_ahead_us = {{kEdge, ahead_us}}});
    EXPECT_EQ(all.on_time, std::abs(ahead_us) <= 2 ? 10 : 0) << ahead_us;
  }
}

TEST(Simulator, ABrokenOrMissingPathCarriesNothing) {
  auto [spec, grant] = draw_up({});
  grant.hops.erase(grant.hops.begin() + 2);
  EXPECT_EQ(total(bench_plant(), {chain_of(spec, {grant}), chain_of(spec, {})}).no_grant, 600);
}

TEST(Simulator, MissesAgreeWithTheExactProof) {
  const Settings settings{.cycles = 100'000};
  for (const std::string_view profile : {kExponential, kTable}) {
    const Plant plant = bench_plant(profile);
    for (const auto& [guard_slots, chances] : {std::pair{2, 1}, {5, 1}, {7, 1}, {1, 4}, {2, 3}, {3, 2}}) {
      const ChainPtr chain = chain_of({.guard_slots = guard_slots, .chances = chances, .period_us = 6'000});
      const double chance = proof(plant, chain);
      EXPECT_NEAR(total(plant, {chain}, settings).jitter, chance * settings.cycles, noise(chance, settings))
          << profile << ", guards of " << guard_slots;
    }
  }
}

TEST(Simulator, CorrelationBreaksOnlyAProofThatAssumesIndependence) {
  const Settings settings{.cycles = 200'000, .correlated = true};
  const ChainPtr ladder = chain_of({.guard_slots = 3, .chances = 3, .period_us = 6'000});
  const auto missed = static_cast<double>(total(bench_plant(kExponential), {ladder}, settings).jitter);
  const double independent = proof(bench_plant(kExponential), ladder);
  EXPECT_GT(missed, independent * settings.cycles + noise(independent, settings));

  const Plant cautious = bench_plant(kExponential, false);
  for (const ChainPtr& chain : {ladder, chain_of({.guard_slots = 5})}) {
    const double bound = proof(cautious, chain);
    EXPECT_LE(total(cautious, {chain}, settings).jitter, bound * settings.cycles + noise(bound, settings));
  }
}

TEST(Simulator, TheSinkTakesWhicheverCopyIsOnTime) {
  auto [spec, good] = draw_up({.amount = 100});
  spec.standby = true;
  Grant short_of_bytes = good;
  short_of_bytes.hops[0].runs[0].amount = 99;
  EXPECT_EQ(total(bench_plant(), {chain_of(spec, {short_of_bytes, good})}).on_time, 300);
  spec.standby = false;
  EXPECT_EQ(total(bench_plant(), {chain_of(spec, {short_of_bytes, good})}).on_time, 0);
}

TEST(Simulator, TheResultDependsOnTheSeedButNotOnThreadsOrOnWhichSlotsAreMetered) {
  const Plant plant = bench_plant(kExponential);
  std::mt19937 random(5);
  for (int round = 0; round < 30; ++round) {
    std::vector<ChainPtr> chains;
    for (int i = 0; i <= round % 6; ++i) {
      const auto pick = [&](int least, int most) { return least + static_cast<int>(random() % (most - least + 1)); };
      chains.push_back(chain_of(
          {std::to_string(i), pick(0, 19), pick(1, 4), pick(1, 2), pick(100, 700), pick(0, 1) == 0 ? 2'000 : 3'000}));
    }
    const auto result = [&](const Settings& settings) {
      std::string text;
      format::write_deliveries(text, simulate(plant, chains, settings));
      return text;
    };
    const std::string expected = result({.cycles = 1'000});
    EXPECT_EQ(result({.cycles = 1'000, .threads = 4}), expected);
    EXPECT_EQ(result({.cycles = 1'000, .meter_every_slot = true}), expected);
    EXPECT_NE(result({.cycles = 1'000, .seed = 2}), expected);
  }
}

TEST(Physics, DrawnJitterHasExactlyTheProfilesTail) {
  constexpr int kSteps = 100'000;
  for (const std::string_view shape : {kExponential, kTable}) {
    const Jitter profile = bench_plant(shape).jitter(0);
    for (const Micros us : {0, 49, 50, 199, 200, 400, 450, 10'000}) {
      int longer = 0;
      for (int step = 1; step <= kSteps; ++step) longer += draw_jitter(profile, 1.0 * step / kSteps) > us ? 1 : 0;
      EXPECT_NEAR(longer, kSteps * profile.exceeds(us), 1) << shape << " at " << us;
    }
  }
}

TEST(Physics, SendsFrameByFrame) {
  workshop::Dice dice(2);
  for (int round = 0; round < 3'000; ++round) {
    const auto [runs, payload, capacity] = workshop::random_budget(dice);
    for (std::int64_t ready = 0; ready <= runs.back().first + runs.back().count; ++ready) {
      ASSERT_EQ(send(runs, ready, wire_bytes(payload), {capacity}),
                workshop::sent_frame_by_frame(runs, ready, payload, capacity))
          << "round " << round;
    }
  }
}

TEST(Simulator, AFrameIsCutOnlyForAGrantThatSaysSo) {
  auto [spec, grant] = draw_up({.amount = 600});
  spec.deadline_us += 100;
  grant.hops.back().runs[0].count = 2;
  grant.hops.back().runs[0].amount = 300;
  for (const bool metered : {false, true}) {
    for (const bool cuts : {false, true}) {
      grant.cuts_frames = cuts;
      EXPECT_EQ(total(bench_plant(), {chain_of(spec, {grant})}, {.cycles = 9, .meter_every_slot = metered}).on_time,
                cuts ? 9 : 0);
    }
  }
}

TEST(Physics, AMessageMaySpanRunsButAJobMayNot) {
  const std::vector<hollowmere::Run> runs{{2, 2, 10}, {4, 1, 10}, {9, 3, 10}};
  EXPECT_EQ(send(runs, 0, 30, {.slot_bytes = 10}), 5);
  EXPECT_EQ(send(runs, 3, 21, {.slot_bytes = 10}), 12);
  EXPECT_EQ(send(runs, 3, 21, {.slot_bytes = 10, .frame_bytes = 1}), 10);
  EXPECT_EQ(send(runs, 10, 21, {.slot_bytes = 10}), std::nullopt);
  EXPECT_EQ(compute(runs, 0, 2), 4);
  EXPECT_EQ(compute(runs, 0, 3), 12);
  EXPECT_EQ(compute(runs, 10, 3), std::nullopt);
}

}  // namespace
}  // namespace hollowmere::simulator
