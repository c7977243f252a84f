// Controllers that lack processor time, or a sound network. A test that ends in `expected_failure` shows an open bug.

#include <gtest/gtest.h>

#include "simulation/script.h"
#include "support/known.h"

namespace hollowmere::simulation {
namespace {

constexpr std::uint64_t kSeeds = 16;

// For ten seconds each controller runs for up to 400 ms at a time, and then has no processor for up to `longest`.
replica::Term elections_while_starved(std::uint64_t seed, Micros longest) {
  Script plant(seed);
  Group& group = plant.controllers.group;
  group.carries_spare_heartbeats = true;
  const replica::Term before = group[0].role.term;
  for (Member member = 0; member < group.size(); ++member) {
    for (Micros delay = 0; delay < 10 * kSecond; delay += plant.world.between(kMillisecond, 400 * kMillisecond)) {
      plant.world.after(delay, [&group, member] { group[member].process.pause(); });
      delay += plant.world.between(kMillisecond, longest);
      plant.world.after(delay, [&group, member] { group[member].process.resume(); });
    }
  }
  plant.run(15 * kSecond);
  EXPECT_TRUE(group.whole());
  return group[0].role.term - before;
}

// What the controllers send each other in so many percent of the milliseconds is lost. As with TCP, it comes again
// after up to 200 ms, or twice as long each time that it is lost again, and all behind it waits.
Micros repair_time_with_loss(std::uint64_t seed, unsigned percent) {
  Script plant(seed);
  Group& group = plant.controllers.group;
  group.carries_spare_heartbeats = true;
  Spec spec = plant.line("c", "");
  spec.attached = false;
  plant.admit(spec);
  plant.run(2 * kSecond);
  const auto runs_elsewhere = [&] {
    const ChainPtr chain = plant.status("c");
    return chain->state == State::running && std::ranges::any_of(chain->grants, [&](const Holding& holding) {
             return !uses(*plant.plant, *holding.grant, node_part(edge_of(0)));
           });
  };
  EXPECT_FALSE(runs_elsewhere());
  for (Micros delay = 0; delay < 10 * kSecond; delay += kMillisecond) {
    Weather weather;
    for (int tries = 0; tries < 3 && plant.world.percent(percent); ++tries)
      weather.delay += (200 * kMillisecond) << tries;
    plant.world.after(delay, [&group, weather] { group.weather() = weather; });
  }
  const Micros failed_at = plant.world.now();
  plant.breakdowns.inflict(Breakdowns::Kind::kill, edge_of(0));
  EXPECT_TRUE(plant.world.run_until(20 * kSecond, runs_elsewhere));
  return plant.world.now() - failed_at;
}

TEST(Management, ControllersThatAreStarvedAlikeHaveAtMostOneElection) {
  ASSERT_EQ(elections_while_starved(1, 50 * kMillisecond), 0);
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed)
    EXPECT_LE(elections_while_starved(seed, 400 * kMillisecond), 1) << seed;
}

TEST(Management, ARepairTakesTwoSecondsThoughTheControllersLoseManyPackets) {
  ASSERT_LE(repair_time_with_loss(1, 0), 2 * kSecond);
  bool holds = true;
  for (std::uint64_t seed = 1; holds && seed <= kSeeds; ++seed) holds = repair_time_with_loss(seed, 30) <= 2 * kSecond;
  expected_failure("K27", holds);
}

}  // namespace
}  // namespace hollowmere::simulation
