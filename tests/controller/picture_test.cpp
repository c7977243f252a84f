#include "controller/picture.h"

#include <gtest/gtest.h>
#include <thread>

#include "controller/race_gauge.h"
#include "support/small_plant.h"

namespace hollowmere::controller {
namespace {

using namespace hollowmere::testing;

// Churns for long enough that the own planner is left to chores, and leaves `free` as the only node with room.
void expect_room_only_on(NodeIndex free, const std::function<void(ledger::Chore)>& run) {
  Picture picture(1);
  picture.reset(std::make_shared<const ledger::Tables>(ledger::genesis(small_plant(), 1, true)));
  std::size_t chores_given = 0;
  for (int round = 0; round < 2'000; ++round) {
    const GrantPtr passing = grant_on(kEdgeA + round % 3, 6);
    picture.book(passing);
    picture.release(passing);
    if (round >= 1'500 && round < 1'503 && kEdgeA + round % 3 != free) picture.book(passing);
    std::vector<ledger::Chore> chores;
    picture.take_tasks(chores);
    chores_given += chores.size();
    std::ranges::for_each(chores, run);
  }
  EXPECT_GT(chores_given, 5U);
  const auto plan = [&] { return picture.planner().plan(chain_spec("x")); };
  const GrantPtr grant = std::get<std::vector<GrantPtr>>(plan()).front();
  EXPECT_EQ(std::ranges::count(grant->hops, node_resource(free), &Hop::resource), 1);
  picture.book(grant);
  EXPECT_TRUE(std::holds_alternative<Refusal>(plan()));
}

TEST(Picture, ItsPlannerIsUpToDateWhetherChoresAreDoneAtOnceElsewhereOrNever) {
  expect_room_only_on(kEdgeA, [](const ledger::Chore& chore) { chore(); });
  std::vector<std::jthread> threads;
  expect_room_only_on(kEdgeB, [&](ledger::Chore chore) { threads.emplace_back(std::move(chore)); });
  expect_room_only_on(kEdgeC, [](const ledger::Chore&) {});
}

TEST(Races, PlansAreCheckedForAWhileOnceManyLose) {
  RaceGauge gauge;
  for (int plan = 0; plan < 10'000; ++plan) gauge.note_unchecked(plan % 10 == 0, kSecond);
  EXPECT_FALSE(gauge.wants_checks(kSecond));
  for (int plan = 0; plan < 200; ++plan) gauge.note_unchecked(plan % 4 == 0, kSecond);
  EXPECT_TRUE(gauge.wants_checks(kSecond));
  EXPECT_FALSE(gauge.wants_checks(2 * kSecond));
}

}  // namespace
}  // namespace hollowmere::controller
