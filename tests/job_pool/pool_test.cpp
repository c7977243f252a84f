#include "job_pool/pool.h"

#include <gtest/gtest.h>

#include "support/inline_workers.h"
#include "support/small_plant.h"

namespace hollowmere::job_pool {
namespace {

using namespace hollowmere::testing;

class Pools : public ::testing::Test {
 protected:
  Pools() { pool.on_new_ledger(ledger); }

  void settle() {
    for (Finished& finished : workers.run(pool.take_tasks(now))) pool.on_finished(std::move(finished));
  }

  // Books chains that each fill an edge node, until one is refused or there are `most`.
  static Grants fill(planner::Planner& planner, std::size_t most) {
    Grants booked;
    while (booked.size() < most) {
      const planner::Plan plan = planner.plan(chain_spec("probe" + std::to_string(booked.size())));
      if (std::holds_alternative<Refusal>(plan)) break;
      planner.book(booked.emplace_back(std::get<Grants>(plan).front()));
    }
    return booked;
  }

  std::size_t free_nodes(Lane lane, std::optional<std::size_t> thread = {}) {
    std::size_t count = 0;
    const auto work = [&](Workspace& workspace) {
      Grants booked = fill(workspace.planner, SIZE_MAX);
      count = booked.size();
      return booked;
    };
    pool.submit({.lane = lane, .work = work, .done = [](const Hold& /*hold*/) {}, .thread = thread});
    settle();
    return count;
  }

  void admit(const std::string& id, const GrantPtr& grant) {
    ledger.apply({ledger::Decide{{ledger::Put{.spec = share(chain_spec(id)), .grants = {grant}}}, false, {}, 1}});
    pool.on_changes(ledger.take_changes());
  }

  // Gives the workers that got a job, and does not run them.
  std::size_t started_with(const std::vector<std::pair<Lane, std::size_t>>& jobs) {
    for (const auto& [lane, size] : jobs) pool.submit({.lane = lane, .size = size});
    return std::ranges::count_if(pool.take_tasks(now), [](const std::vector<Task>& tasks) {
      return std::ranges::any_of(tasks, [](const Task& task) { return std::holds_alternative<task::Run>(task); });
    });
  }

  ledger::Ledger ledger{ledger::genesis(small_plant(), 1, true)};
  Pool pool{4};
  InlineWorkers workers;
  Micros now = 0;
};

// N1518. A planner holds its plant, which shows whether the worker has made one.
TEST_F(Pools, AWorkerSkipsALedgerThatHasBeenReplaced) {
  admit("a", grant_on(kEdgeA));
  pool.submit({.lane = Lane::repair, .done = [](const Hold& /*hold*/) {}, .thread = 0});
  pool.on_parts(std::array{node_part(kEdgeB)});
  const std::vector<Task> outdated = pool.take_tasks(now).front();
  pool.on_new_ledger(ledger);
  const auto holders = ledger.tables().plant.use_count();
  Worker worker(0);
  for (const Task& task : outdated) worker.run(task);
  EXPECT_EQ(ledger.tables().plant.use_count(), holders);
  EXPECT_EQ(free_nodes(Lane::repair), 2U);
}

TEST_F(Pools, AHeldPlanIsSeenByAllButRepairsUntilTheLedgerHasItOrItIsDropped) {
  for (const bool taken : {false, true}) {
    Hold hold;
    GrantPtr grant;
    const auto work = [&](Workspace& workspace) { return Grants{grant = fill(workspace.planner, 1).front()}; };
    pool.submit(
        {.lane = Lane::admission, .work = work, .done = [&](Hold given) { hold = std::move(given); }, .thread = 0});
    settle();
    for (const std::size_t thread : {0, 1}) EXPECT_EQ(free_nodes(Lane::admission, thread), 2U);
    EXPECT_EQ(free_nodes(Lane::background), 2U);
    EXPECT_EQ(free_nodes(Lane::repair), 3U);

    if (taken) admit("probe0", std::make_shared<const Grant>(*grant));
    hold = nullptr;
    for (const std::size_t thread : {0, 1}) EXPECT_EQ(free_nodes(Lane::admission, thread), taken ? 2U : 3U);
    for (const Lane lane : {Lane::background, Lane::repair}) EXPECT_EQ(free_nodes(lane), taken ? 2U : 3U);
  }
}

TEST_F(Pools, AnIdleBackgroundPlannerIsLetGoAndLoadedAgain) {
  EXPECT_EQ(free_nodes(Lane::background), 3U);
  now += 600 * kSecond;
  settle();
  admit("a", grant_on(kEdgeA));
  const std::vector parts{node_part(kEdgeB)};
  ledger.apply({ledger::SetMode{parts, Mode::cordoned}});
  pool.on_parts(parts);
  for (const Lane lane : {Lane::background, Lane::repair, Lane::admission}) EXPECT_EQ(free_nodes(lane), 1U);
}

TEST(Pool, HasNoTasksBeforeItsFirstLedger) {
  for (const std::vector<Task>& tasks : Pool(4).take_tasks(100 * kSecond)) EXPECT_TRUE(tasks.empty());
}

TEST_F(Pools, AnIdleBackgroundPlannerDoesNotFollowAFlood) {
  EXPECT_EQ(free_nodes(Lane::background), 3U);
  admit("a", grant_on(kEdgeA));
  for (int count = 0; count < 10'000; ++count) std::ignore = pool.hold({grant_on(kEdgeB)});
  now += kSecond;
  auto tasks = pool.take_tasks(now);
  const std::vector<Lane> lanes = lanes_of_workers(4);
  const std::vector<Task>& own = tasks.at(std::ranges::find(lanes, Lane::background) - lanes.begin());
  ASSERT_TRUE(std::holds_alternative<task::Load>(own.at(own.size() - 1)));
  EXPECT_EQ(std::get<task::Load>(own.back()).view, nullptr);
  workers.run(std::move(tasks));

  now += kSecond;
  tasks = pool.take_tasks(now);
  const std::vector<Task>& later = tasks.at(std::ranges::find(lanes, Lane::background) - lanes.begin());
  ASSERT_EQ(later.size(), 1U);
  EXPECT_NE(std::get<task::Load>(later.back()).view, nullptr) << "it stands ready again";
  workers.run(std::move(tasks));
  EXPECT_EQ(free_nodes(Lane::background), 2U);
}

TEST_F(Pools, ARepairPlannerThatRestsDuringAFloodIsUpToDateWhenItIsNeeded) {
  const auto loads_in_a_second = [&](std::size_t holds) {
    for (std::size_t count = 0; count < holds; ++count) std::ignore = pool.hold({grant_on(kEdgeA)});
    now += kSecond;
    auto tasks = pool.take_tasks(now);
    const auto loads =
        std::ranges::count_if(tasks.at(1), [](const Task& task) { return std::holds_alternative<task::Load>(task); });
    workers.run(std::move(tasks));
    return loads;
  };
  settle();
  now += kSecond;
  EXPECT_EQ(loads_in_a_second(100), 0);
  EXPECT_EQ(loads_in_a_second(10'000), 1);
  admit("a", grant_on(kEdgeA));
  EXPECT_EQ(free_nodes(Lane::repair, 1), 2U);
  now += kSecond;
  loads_in_a_second(10'000);
  EXPECT_EQ(loads_in_a_second(10'000), 1);
  EXPECT_EQ(loads_in_a_second(100), 1);
  EXPECT_EQ(free_nodes(Lane::repair, 1), 2U);
  pool.set_leading(true);
  for (int second = 0; second < 3; ++second) EXPECT_EQ(loads_in_a_second(10'000), 0) << "the leader's never rests";
}

TEST_F(Pools, NoJobQueuesBehindOneThatIsTakingLong) {
  settle();
  pool.submit({.lane = Lane::admission, .done = [](const Hold& /*hold*/) {}, .thread = 0});
  std::ignore = pool.take_tasks(now);
  EXPECT_EQ(pool.free_thread(Lane::admission), 0U);
  std::ignore = pool.take_tasks(now + 10 * kMillisecond);
  EXPECT_EQ(pool.free_thread(Lane::admission), 1U);
}

TEST_F(Pools, AResultIsWorthlessIfItWasAbandonedOrThePlantHasChanged) {
  for (const bool new_plant : {false, true}) {
    std::optional<Hold> result;
    const auto work = [](Workspace& workspace) { return fill(workspace.planner, 3); };
    const ProgressPtr job = pool.submit(
        {.lane = Lane::admission, .work = work, .done = [&](Hold hold) { result = std::move(hold); }, .thread = 0});
    std::vector<Finished> late = workers.run(pool.take_tasks(now));
    new_plant ? pool.on_new_plant() : job->abandoned.store(true);
    pool.on_finished(std::move(late.at(0)));
    EXPECT_EQ(result, std::optional(Hold()));
    for (const std::size_t thread : {0, 1}) EXPECT_EQ(free_nodes(Lane::admission, thread), 3U);
  }
}

TEST_F(Pools, AThreadWhosePlansAreSlowIsGivenFewAtATime) {
  const auto queue_with = [&](Micros took) {
    std::size_t queued = 0;
    for (int round = 0; round < 100; ++round) {
      const auto nothing = [](Workspace& /*workspace*/) { return Grants(); };
      for (queued = 0; pool.free_thread(Lane::admission) == 0; ++queued)
        pool.submit({.lane = Lane::admission, .work = nothing, .done = [](const Hold& /*hold*/) {}, .thread = 0});
      for (const Finished& finished : workers.run(pool.take_tasks(now))) pool.on_finished({finished.id, {}, took});
    }
    return queued;
  };
  EXPECT_GT(queue_with(30), 100U);
  EXPECT_EQ(queue_with(10 * kMillisecond), 1U);
}

TEST_F(Pools, LongJobsLeaveAThreadToAShortOneInEveryLane) {
  const std::size_t width = pool.width(Lane::background);
  EXPECT_EQ(started_with({2 * width, {Lane::background, 10'000}}), width - 1);
  EXPECT_EQ(started_with({{Lane::background, 20}, {Lane::admission, 1}, {Lane::repair, 64}}), 3U);
}

std::size_t repair_planners_for_many_cables(bool is_passive) {
  Layout layout = small_layout();
  layout.timing.hyperperiod_us = 6'000'000;
  layout.nodes[kSwitch].passive = is_passive;
  layout.nodes[kSwitch].buffer_bytes = is_passive ? 1 << 30 : 0;
  while (layout.nodes.size() < 12'000) {
    const NodeIndex node = layout.nodes.size();
    layout.nodes.push_back({"cam" + std::to_string(layout.nodes.size())});
    layout.links.push_back({"to-" + layout.nodes.back().id, node, kSwitch, 1'000, 1, 125'000});
  }
  ledger::Ledger ledger{ledger::genesis(std::make_shared<const Plant>(std::move(layout)), 1, true)};
  Pool pool{4};
  pool.on_new_ledger(ledger);
  return pool.width(Lane::repair);
}

TEST(Pool, OnlyLinksWithSlotsMakeItsLanesNarrower) {
  EXPECT_EQ(repair_planners_for_many_cables(false), 1U);
  EXPECT_EQ(repair_planners_for_many_cables(true), 4U);
}

}  // namespace
}  // namespace hollowmere::job_pool
