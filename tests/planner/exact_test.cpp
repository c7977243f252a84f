#include "planner/exact.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "planner/planner.h"
#include "planner/workshop.h"
#include "support/setting.h"

namespace hollowmere::planner {
namespace {

using exact::Fit;
using workshop::Dice;

constexpr Timing kLongCycle{.cycle_us = 6'000, .slot_us = 100, .hyperperiod_us = 6'000};

// PLANTS=10000 gives the figures in the manual.
std::uint64_t plants() { return setting("PLANTS", 400); }

bool admitted(const Plan& plan) { return std::holds_alternative<std::vector<GrantPtr>>(plan); }

// The least deadline up to the period for which the test holds, if any.
template <class Test>
std::optional<std::int32_t> least_deadline(Spec spec, Test test) {
  std::int32_t too_tight = 0;
  std::int32_t enough = spec.deadline_us = spec.period_us;
  if (!test(spec)) return std::nullopt;
  while (enough - too_tight > 1) {
    spec.deadline_us = (enough + too_tight) / 2;
    (test(spec) ? enough : too_tight) = spec.deadline_us;
  }
  return enough;
}

TEST(Exact, AChainThatFitsAnEmptyPlantIsFoundDownToItsLeastDeadline) {
  int compared = 0;
  for (std::uint64_t seed = 0; seed < plants(); ++seed) {
    Dice dice(seed);
    const workshop::RandomPlant made = workshop::random_plant(dice, kLongCycle, 4);
    Spec spec = workshop::random_chain(dice, made, kLongCycle.cycle_us, 2);
    const Occupancy nothing(made.plant);
    const auto least =
        least_deadline(spec, [&](const Spec& tight) { return exact::fits(*made.plant, nothing, tight) == Fit::yes; });
    if (!least) continue;
    ++compared;
    Planner planner(made.plant);
    for (const std::int32_t more_us : {0, 1, 100, 500, 20'000}) {
      spec.deadline_us = *least + more_us;
      const Plan plan = planner.plan(spec);
      EXPECT_TRUE(admitted(plan)) << "seed " << seed << ", " << *least << " + " << more_us
                                  << " us: " << std::get<Refusal>(plan).message;
    }
  }
  fmt::print("{} chains were compared at their least deadline\n", compared);
  EXPECT_GT(compared, 100);
}

TEST(Exact, HardlyAnyChainThatFitsALoadedPlantIsRefused) {
  int fitting = 0;
  int missed = 0;
  for (std::uint64_t seed = 0; seed < plants() / 4; ++seed) {
    Dice dice(seed);
    const workshop::RandomPlant made = workshop::random_plant(dice, kLongCycle, 3);
    Planner planner(made.plant);
    Occupancy booked(made.plant);
    for (int offered = 0; offered < 40; ++offered) {
      Spec spec = workshop::random_chain(dice, made, kLongCycle.cycle_us, 1);
      spec.deadline_us = dice.between(1'000, spec.period_us);
      const Plan plan = planner.plan(spec);
      if (admitted(plan)) {
        ++fitting;
        ASSERT_TRUE(booked.book(std::get<0>(plan).front()) && planner.book(std::get<0>(plan).front()));
      } else if (exact::fits(*made.plant, booked, spec) == Fit::yes) {
        ++fitting;
        ++missed;
        EXPECT_NE(std::get<Refusal>(plan).reason, Reason::impossible) << "seed " << seed;
      }
    }
  }
  fmt::print("{} of {} chains that fitted were refused\n", missed, fitting);
  EXPECT_LE(missed * 200, fitting);
}

// Two edge nodes of one lane behind a trunk that carries one message in a slot. The planner sees one chain at a time
// and may move none; the optimum knows them all.
TEST(Exact, APlantIsNearlyAsFullAtTheFirstRefusalAsTheOptimum) {
  constexpr Timing kShortCycle{.cycle_us = 800, .slot_us = 100, .hyperperiod_us = 800};
  workshop::Sketch sketch(kShortCycle);
  const NodeIndex near = sketch.network_switch();
  const NodeIndex far = sketch.network_switch();
  const NodeIndex device = sketch.device();
  sketch.link(near, far, 142);
  sketch.link(device, near, 100'000);
  for (int i = 0; i < 2; ++i) sketch.link(sketch.edge(), far, 100'000);
  const PlantPtr plant = sketch.plant();

  std::size_t planned = 0;
  std::size_t optimum = 0;
  for (std::uint64_t seed = 0; seed < plants() / 20; ++seed) {
    Dice dice(seed);
    std::vector<Spec> chains;
    for (std::int32_t slots = 0, job = dice.between(2, 5); (slots += job) <= 16; job = dice.between(2, 5)) {
      chains.push_back(workshop::chain(device, device, 100 * (6 + job + dice.between(0, 2)), {100 * job}, 800));
      chains.back().id = std::to_string(chains.size());
      if (dice.one_in(2)) chains.back().release_us = 100 * dice.between(0, 7);
    }
    Planner planner(plant);
    std::size_t count = 0;
    for (; count < chains.size(); ++count) {
      const Plan plan = planner.plan(chains[count]);
      if (!admitted(plan)) break;
      planner.book(std::get<0>(plan).front());
    }
    const std::size_t most = exact::longest_start_that_fits(plant, chains);
    EXPECT_LE(count, most) << "seed " << seed;
    planned += count;
    optimum += most;
  }
  fmt::print("{} chains before the first refusal, against an optimum of {}\n", planned, optimum);
  EXPECT_GE(planned * 100, optimum * 80);
}

}  // namespace
}  // namespace hollowmere::planner
