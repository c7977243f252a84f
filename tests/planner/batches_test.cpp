// Seats in batches: what they book, when they are legal, and which ones the planner chooses.

#include <gtest/gtest.h>

#include <numeric>

#include "model/load.h"
#include "model/seats.h"
#include "planner/desk.h"
#include "support/known.h"

namespace hollowmere::planner {
namespace {

using workshop::Cell;
using workshop::chain;
using workshop::Desk;
using workshop::Dice;

Spec with_list(Spec spec, const std::vector<std::int32_t>& batch_us, const char* program = "surface") {
  for (Stage& stage : spec.stages) {
    stage.wcet_us = batch_us.front();
    stage.batch_us = batch_us;
    stage.program = program;
  }
  return spec;
}

// Alone, one job fits in a lane's period of 2 ms. A batch of four fills it.
Spec camera(const Cell& cell, std::int32_t deadline_us = 8'000) {
  return with_list(chain(cell.camera, cell.plc, deadline_us, {1}), {1'100, 1'400, 1'700, 2'000});
}

const Hop& job_of(const std::vector<GrantPtr>& grants) { return grants.front()->hops.at(2); }

int admit_all(Desk& desk, const Spec& spec) {
  int admitted = 0;
  while (desk.put(spec).index() == 0) ++admitted;
  return admitted;
}

GrantPtr seat_on(NodeIndex node, ChainKey chain, std::int32_t first, const std::vector<std::int32_t>& lengths,
                 std::vector<PartIndex> covers = {}, std::int32_t period_us = 2'000) {
  const auto seats = static_cast<std::uint8_t>(lengths.size());
  Grant grant{.period_us = period_us, .hops = {{node_resource(node), {{first, lengths.back(), 1}}, seats}}};
  grant.chain = chain;
  grant.seats = {{0, 1, lengths}};
  grant.covers = std::move(covers);
  return std::make_shared<const Grant>(std::move(grant));
}

std::int32_t total_on(const Occupancy& occupancy, NodeIndex node) {
  const std::span<const std::int32_t> row = occupancy.row(node_resource(node));
  return std::accumulate(row.begin(), row.end(), 0);
}

TEST(Seats, AFrameCostsTheTimeThatItAddsAndAFullBatchStartsAnother) {
  const Cell cell(1, 2);
  Occupancy occupancy(cell.sketch.plant());
  std::vector<GrantPtr> seats;
  for (const std::int32_t total : {5, 7, 8, 13, 15, 16}) {
    EXPECT_TRUE(occupancy.book(seats.emplace_back(seat_on(cell.edges[0], 1 + seats.size(), 17, {5, 7, 8}))));
    EXPECT_EQ(total_on(occupancy, cell.edges[0]), total);
  }
  EXPECT_FALSE(occupancy.book(seats.emplace_back(seat_on(cell.edges[0], 99, 37, {5, 7, 8}))));
  for (const std::int32_t total : {16, 15, 13, 8, 7, 5, 0}) {
    occupancy.release(*seats.front());
    seats.erase(seats.begin());
    EXPECT_EQ(total_on(occupancy, cell.edges[0]), total);
  }
}

TEST(Seats, OtherStartsOrLengthsDoNotSitTogether) {
  const Cell cell(1, 4);
  Occupancy occupancy(cell.sketch.plant());
  occupancy.book(seat_on(cell.edges[0], 1, 0, {5, 7, 8}));
  occupancy.book(seat_on(cell.edges[0], 2, 1, {5, 7, 8}));
  occupancy.book(seat_on(cell.edges[0], 3, 0, {5, 6, 8}));
  occupancy.book(seat_on(cell.edges[0], 4, 0, {5, 7}));
  EXPECT_EQ(total_on(occupancy, cell.edges[0]), 20);
}

TEST(Seats, TheReserveIsWhatOneFailuresFramesAddToThoseOfTheGrants) {
  const Cell cell(1, 2);
  const NodeIndex node = cell.edges[0];
  Occupancy occupancy(cell.sketch.plant());
  occupancy.book(seat_on(node, 1, 0, {5, 7, 8}, {10}));
  occupancy.book(seat_on(node, 2, 0, {5, 7, 8}, {10}));
  occupancy.book(seat_on(node, 3, 0, {5, 7, 8}, {12}));
  EXPECT_EQ(occupancy.reserve(node_resource(node))->total(), 7);
  occupancy.book(seat_on(node, 4, 0, {5, 7, 8}));
  EXPECT_EQ(occupancy.reserve(node_resource(node))->total(), 3);
  // A chain's second grant for the same frame takes no seat, and neither does a fallback beside its grant.
  occupancy.book(seat_on(node, 4, 0, {5, 7, 8}));
  occupancy.book(seat_on(node, 4, 0, {5, 7, 8}, {10}));
  EXPECT_EQ(total_on(occupancy, node), 8);
}

TEST(Seats, AGrantThatIsOneInstanceLaterBringsAnotherFrameToEachBatch) {
  Timing timing = workshop::kTiming;
  timing.hyperperiod_us = 4'000;
  const Cell cell(1, 2, timing);
  Occupancy occupancy(cell.sketch.plant());
  for (const std::int32_t first : {14, 27}) {
    Grant grant = *seat_on(cell.edges[0], 1, first, {2, 3}, {}, 1'300);
    grant.rate = Rate::in_pattern(750'000, 40, 100);
    occupancy.book(std::make_shared<const Grant>(grant));
  }
  EXPECT_EQ(total_on(occupancy, cell.edges[0]), 3 * 3);
}

TEST(Seats, BookingsAgreeWithASumFromScratchInAnyOrder) {
  Timing timing = workshop::kTiming;
  timing.hyperperiod_us = 12'000;
  const Cell cell(1, 4, timing);
  const PlantPtr plant = cell.sketch.plant();
  Dice dice(1);
  for (int round = 0; round < 60; ++round) {
    Occupancy occupancy(plant);
    std::vector<GrantPtr> booked;
    for (int step = 0; step < 80; ++step) {
      if (const std::int32_t gone = dice.between(0, 39); gone < std::ssize(booked)) {
        occupancy.release(Grant(*booked[gone]));
        booked.erase(booked.begin() + gone);
      } else {
        std::vector<PartIndex> covers;
        for (PartIndex part = 0; part < 3; ++part) {
          if (dice.one_in(4)) covers.push_back(part);
        }
        const auto lengths = dice.pick<std::vector<std::int32_t>>({{5, 7, 8}, {9, 9, 26, 43}});
        const auto period_us = dice.pick<std::int32_t>({2'000, 2'000, 2'000, 4'000, 6'000});
        const ChainKey chain = dice.between(1, 12);
        occupancy.book(booked.emplace_back(
            seat_on(cell.edges[0], chain, 3 + 20 * dice.between(0, 2), lengths, covers, period_us)));
      }
      std::vector<const Grant*> all;
      std::ranges::transform(booked, std::back_inserter(all), &GrantPtr::get);
      std::vector<std::int64_t> expected(timing.slots());
      for_each_load(*plant, all, [&](ResourceIndex, auto slots) { expected.assign(slots.begin(), slots.end()); });
      const std::span<const std::int32_t> row = occupancy.row(node_resource(cell.edges[0]));
      for (std::size_t slot = 0; slot < expected.size(); ++slot)
        ASSERT_EQ(row[slot % row.size()], expected[slot]) << round;
    }
  }
}

TEST(Seats, AreLegalOnlyWithOneRunOfAStatedBatch) {
  const Cell cell;
  Desk desk(cell.sketch.plant());
  Spec spec = camera(cell);
  spec.id = "c";
  const Grant good = *desk.admit(spec).front();
  ASSERT_EQ(good.hops[2].seats, 4);
  const auto fault_with = [&](auto edit) {
    Grant grant = good;
    edit(grant.hops);
    bind_seats(grant, spec, *desk.plant);
    return analysis::path_fault(*desk.plant, spec, grant).value_or("");
  };
  EXPECT_EQ(fault_with([](auto& hops) { hops[2].seats = 5; }), "stage 0 states no time for a batch of 5 on n3");
  EXPECT_EQ(fault_with([](auto& hops) { hops[2].seats = 3; }), "a batch of 3 on n3 has one run of just 17 slots");
  EXPECT_EQ(fault_with([](auto& hops) { ++hops[2].runs[0].count; }), "a batch of 4 on n3 has one run of just 20 slots");
  EXPECT_EQ(fault_with([](auto& hops) { hops[0].seats = 2; }), "only a stage has seats");
  // Its neighbours would no longer be the same.
  spec.stages[0].batch_us[1] = 1'500;
  EXPECT_TRUE(analysis::path_fault(*desk.plant, spec, good));
}

TEST(Seats, AResultLeavesAtTheEndOfTheFullBatch) {
  const Cell cell;
  Desk desk(cell.sketch.plant());
  Spec spec = camera(cell);
  Grant grant = *desk.admit(spec).front();
  --grant.hops[3].runs[0].first;
  EXPECT_EQ(analysis::miss_bound(*desk.plant, spec, grant), 1);
}

TEST(Batches, HoldFourTimesTheChains) {
  const Cell cell(3);
  Desk batched(cell.sketch.plant());
  Desk alone(cell.sketch.plant());
  EXPECT_EQ(admit_all(batched, camera(cell)), 12);
  EXPECT_EQ(admit_all(alone, chain(cell.camera, cell.plc, 8'000, {1'100})), 3);
}

TEST(Batches, ATightDeadlineGetsFewerSeatsOrNone) {
  const Cell cell;
  for (const auto& [deadline_us, seats] : {std::pair(2'400, 4), {2'100, 3}, {1'800, 2}, {1'500, 0}}) {
    Desk desk(cell.sketch.plant());
    EXPECT_EQ(job_of(desk.admit(camera(cell, deadline_us))).seats, seats) << deadline_us;
  }
}

TEST(Batches, AFixedPhaseWaitsForTheBatchAndARefusalOffersTheDeadlineForThat) {
  const Cell cell;
  Desk desk(cell.sketch.plant());
  Spec spec = camera(cell, 2'400);
  spec.release_us = 0;
  const auto batch = job_of(desk.admit(spec)).runs[0];
  spec.release_us = 500;
  const Refusal refusal = desk.refuse(spec);
  EXPECT_EQ(refusal.reason, Reason::no_room);
  EXPECT_EQ(refusal.best_deadline_us, 3'900);
  EXPECT_NE(refusal.message.find("a seat in a batch"), std::string::npos) << refusal.message;
  spec.deadline_us = 3'900;
  EXPECT_EQ(job_of(desk.admit(spec)).runs[0].first, batch.first + 20);
}

TEST(Batches, OtherJobsTakeTheRoomBehindAnOpenBatchLast) {
  const Cell cell(2);
  Desk desk(cell.sketch.plant());
  const ResourceIndex batch = job_of(desk.admit(camera(cell))).resource;
  const Spec plain = chain(cell.camera, cell.plc, 8'000, {500});
  for (int job = 0; job < 4; ++job) EXPECT_NE(job_of(desk.admit(plain)).resource, batch);
  EXPECT_EQ(job_of(desk.admit(plain)).resource, batch);
  EXPECT_EQ(admit_all(desk, camera(cell)), 1);
}

TEST(Batches, StagesOfOneChainShareABatch) {
  const Cell cell;
  Desk desk(cell.sketch.plant());
  const Spec twice = with_list(chain(cell.camera, cell.plc, 12'000, {1, 1}), {1'100, 1'400, 1'700, 2'000});
  desk.admit(camera(cell));
  EXPECT_EQ(admit_all(desk, twice), 1);
  EXPECT_EQ(admit_all(desk, camera(cell)), 1);
}

TEST(Batches, SlowerChainsShareTheSeatsOfAQuickBatch) {
  Timing timing = workshop::kTiming;
  timing.hyperperiod_us = 4'000;
  const Cell cell(1, 1, timing);
  Desk desk(cell.sketch.plant());
  desk.admit(camera(cell));
  Spec slower = camera(cell);
  slower.period_us = 4'000;
  EXPECT_EQ(admit_all(desk, slower), 6);
}

TEST(Batches, AFrameRateWithLeapSlotsFillsItsBatches) {
  Timing timing = workshop::kTiming;
  timing.hyperperiod_us = 10'000;
  const Cell cell(2, 1, timing);
  Desk desk(cell.sketch.plant());
  Spec spec = with_list(chain(cell.camera, cell.plc, 20'000, {1}, 3'300), {2'000, 2'400, 2'800, 3'200});
  spec.rate = Rate::in_pattern(300'000, 100, 100);
  EXPECT_EQ(admit_all(desk, spec), 8);
}

TEST(Batches, OneSpareCarriesAnyNodesWholeBatch) {
  const Cell cell(4);
  Desk desk(cell.sketch.plant());
  Spec spec = camera(cell);
  spec.protection = Protection::edge;
  EXPECT_EQ(admit_all(desk, spec), 12);
}

TEST(Batches, NoGrantTakesASeatThatWouldPushAFallbacksFrameOutOfTheLane) {
  const Cell cell;
  Desk desk(cell.sketch.plant());
  const GrantPtr first = desk.admit(camera(cell)).front();
  const std::int32_t start = first->hops[2].runs[0].first;
  Grant fallback = *seat_on(cell.edges[0], 7, start, first->seats[0].lengths, {0});
  fallback.seats[0].program = first->seats[0].program;
  ASSERT_TRUE(desk.planner.book(std::make_shared<const Grant>(fallback)));
  // The reserve ends at slot 14 of the batch, and a third frame would need the slots up to 17.
  const Grant blocker{.period_us = 2'000, .hops = {{node_resource(cell.edges[0]), {{start + 14, 6, 1}}}}};
  ASSERT_TRUE(desk.planner.book(std::make_shared<const Grant>(blocker)));
  EXPECT_EQ(desk.refuse(camera(cell)).reason, Reason::no_room);
}

TEST(Batches, EachKindOfNodeHasItsOwnList) {
  const Cell cell(2);
  Layout layout = cell.sketch.plant()->layout();
  layout.nodes[cell.edges[1]].labels.emplace_back("new");
  Desk desk(std::make_shared<const Plant>(layout));
  Spec spec = camera(cell);
  spec.stages[0].wcet_us_on = {{"new", 700, {700, 800, 1'000}}};
  EXPECT_EQ(admit_all(desk, spec), 4 + 6);
}

TEST(Batches, OneProcessServesAWholeBatch) {
  const Cell cell(1, 2);
  Desk desk(cell.sketch.plant());
  desk.planner.set_attached(std::make_shared<const AttachedPrograms>(
      AttachedPrograms{{{.node = cell.edges[0], .name = "surface", .processes = 1}}}));
  Spec spec = camera(cell);
  spec.attached = true;
  EXPECT_EQ(admit_all(desk, spec), 4);
}

// A program that has lost a process leaves such slots behind.
TEST(Batches, TooManyCallsInOtherSlotsKeepNoSeatFromAFreeProcess) {
  const Cell cell(1, 2);
  Desk desk(cell.sketch.plant());
  const auto attach = [&](std::int32_t processes) {
    desk.planner.set_attached(std::make_shared<const AttachedPrograms>(
        AttachedPrograms{{{.node = cell.edges[0], .name = "surface", .processes = processes}}}));
  };
  Spec spec = with_list(camera(cell), {200, 300});
  spec.attached = true;
  attach(2);
  Grant twin = *desk.admit(spec).front();
  twin.chain = chain_key("twin");
  twin.hops[2].seats = 0;
  twin.seats.clear();
  desk.planner.book(std::make_shared<const Grant>(std::move(twin)));
  attach(1);
  EXPECT_GT(admit_all(desk, spec), 1);
}

TEST(Batches, NoSeatLengthensACallIntoAnotherChainsTurn) {
  const Cell cell(1, 2);
  Desk desk(cell.sketch.plant());
  desk.planner.set_attached(std::make_shared<const AttachedPrograms>(
      AttachedPrograms{{{.node = cell.edges[0], .name = "surface", .processes = 1}}}));
  Spec spec = with_list(camera(cell), {200, 400, 400, 400});
  const Hop simulated = job_of(desk.admit(spec));
  spec.attached = true;
  Grant other = *desk.admit(spec).front();
  ASSERT_EQ(other.hops[2].runs.front().first % 20, simulated.runs.front().first % 20);
  other.chain = chain_key("other");
  other.hops = {{other.hops[2].resource, {{other.hops[2].runs.front().first + 2, 2, 1}}}};
  other.seats.clear();
  ASSERT_TRUE(desk.planner.book(std::make_shared<const Grant>(std::move(other))));
  EXPECT_EQ(desk.put(spec).index(), 0);
}

// The desk proves and books every grant.
TEST(Batches, RandomPlantsAreNeverOverbookedAndAPlanDependsOnlyOnWhatIsBooked) {
  Timing timing = workshop::kTiming;
  timing.hyperperiod_us = 12'000;
  int seats = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Dice dice(seed);
    const workshop::RandomPlant made = workshop::random_plant(dice, timing, 3);
    Desk desk(made.plant);
    std::vector<std::vector<GrantPtr>> held;
    Spec spec;
    for (int step = 0; step < 40; ++step) {
      if (!held.empty() && dice.one_in(4)) {
        const auto gone = held.begin() + dice.between(0, static_cast<std::int32_t>(held.size()) - 1);
        for (const GrantPtr& grant : *gone) desk.release(*grant);
        held.erase(gone);
      }
      spec = workshop::random_chain(dice, made, dice.pick<std::int32_t>({2'000, 2'000, 4'000, 6'000}), 3);
      spec = dice.one_in(2) ? with_list(spec, {600, 700, 800, 900}) : with_list(spec, {900, 1'800, 2'300}, "weld");
      spec.bytes /= 8;
      spec.deadline_us = dice.between(3'000, 30'000);
      spec.protection = dice.pick<Protection>({Protection::none, Protection::none, Protection::edge, Protection::full});
      const Plan plan = desk.put(spec, {.explain = false});
      if (plan.index() == 0) seats += static_cast<int>(held.emplace_back(std::get<0>(plan)).front()->seats.size());
    }
    Planner fresh(made.plant);
    std::ranges::reverse(held);
    for (const std::vector<GrantPtr>& grants : held) {
      for (const GrantPtr& grant : grants) EXPECT_TRUE(fresh.book(grant));
    }
    spec.id = "last";
    const Plan one = desk.planner.plan(spec, {.explain = false});
    const Plan other = fresh.plan(spec, {.explain = false});
    ASSERT_EQ(one.index(), other.index()) << seed;
    if (one.index() == 0) {
      EXPECT_EQ(*std::get<0>(one).front(), *std::get<0>(other).front()) << seed;
    }
  }
  EXPECT_GT(seats, 200);
}

// Cameras of 262 kB at 50 Hz share one lane, in batches of up to so many. Returns how many of 44 are admitted.
int cameras_held(std::int32_t seats, bool is_independent, const std::vector<Jitter::Point>& of_cameras_links,
                 const std::vector<Jitter::Point>& of_the_rest) {
  workshop::Sketch sketch(
      {.cycle_us = 20'000, .slot_us = 50, .hyperperiod_us = 20'000, .jitter_independent = is_independent});
  const JitterIndex cable = sketch.table(of_cameras_links);
  const JitterIndex rest = sketch.table(of_the_rest);
  const NodeIndex hub = sketch.network_switch();
  const NodeIndex plc = sketch.device();
  sketch.link(sketch.edge(1, {}, rest), hub, 156'250, rest);
  sketch.link(plc, hub, 62'500, rest);
  std::vector<NodeIndex> cameras(44);
  for (NodeIndex& one : cameras) sketch.link(one = sketch.device(), hub, 62'500, cable);
  std::vector<std::int32_t> batch_us(seats);
  for (std::int32_t more = 0; more < seats; ++more) batch_us[more] = 1'442 + 448 * more;
  Desk desk(sketch.plant());
  return static_cast<int>(std::ranges::count_if(cameras, [&](NodeIndex one) {
    const Spec spec{.source = one,
                    .sink = plc,
                    .deadline_us = 30'000,
                    .bytes = 262'144,
                    .period_us = 20'000,
                    .stages = {{.out_bytes = 128}}};
    return desk.put(with_list(spec, batch_us)).index() == 0;
  }));
}

TEST(BatchSizes, N2723SlowCablesOfCamerasDoNotCountForTheWayAfterTheJob) {
  EXPECT_GE(cameras_held(10, false, {{20'000, 0}}, {{100, 0}}), 35);
}

TEST(BatchSizes, N2724NoneIsOpenedThatOnlyItsFirstChainsCanReach) {
  const std::vector<Jitter::Point> pauses{{1'000, 8e-3},  {3'000, 6e-3}, {5'000, 3e-3},
                                          {7'000, 15e-4}, {9'000, 4e-4}, {11'000, 0}};
  const int with_a_short_list = cameras_held(6, true, pauses, pauses);
  ASSERT_GE(with_a_short_list, 28);
  expected_failure("N2724", cameras_held(16, true, pauses, pauses) >= with_a_short_list);
}

}  // namespace
}  // namespace hollowmere::planner
