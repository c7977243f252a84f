#include "model/protection.h"

#include <gtest/gtest.h>

#include "analysis/suggested.h"
#include "analysis/survival.h"
#include "planner/borrowing.h"
#include "planner/desk.h"
#include "planner/grant_search.h"
#include "planner/impossibility.h"

namespace hollowmere::planner {
namespace {

using workshop::Cell;
using workshop::chain;
using workshop::Desk;
using workshop::Dice;
using workshop::Sketch;

Exposure exposure(const Desk& desk, const Spec& spec, const std::vector<GrantPtr>& grants) {
  std::vector<const Grant*> all;
  std::ranges::transform(grants, std::back_inserter(all), &GrantPtr::get);
  return exposure_of(*desk.plant, spec, all);
}

Spec protect(Spec spec, Protection level) {
  spec.protection = level;
  return spec;
}

TEST(Protection, OnRandomPlantsEveryAvoidablePartIsSurvivedAndEachFailureFits) {
  std::size_t fallbacks = 0;
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    Dice dice(seed);
    const workshop::RandomPlant made =
        workshop::random_plant(dice, {.cycle_us = 2'000, .slot_us = 100, .hyperperiod_us = 4'000}, 6);
    const Plant& plant = *made.plant;
    Desk desk(made.plant);
    std::vector<GrantPtr> all;
    for (int put = 0; put < 20; ++put) {
      Spec spec = workshop::random_chain(dice, made, dice.pick<std::int32_t>({2'000, 4'000}), 3);
      spec.deadline_us = dice.between(4'000, 90'000);
      spec.protection = dice.pick<Protection>({Protection::none, Protection::edge, Protection::full});
      spec.standby = dice.one_in(8);
      const Plan plan = desk.put(spec);
      const auto* grants = std::get_if<0>(&plan);
      if (grants == nullptr) continue;
      all.insert(all.end(), grants->begin(), grants->end());
      for (const PartIndex part : exposure(desk, spec, *grants).exposed)
        EXPECT_FALSE(is_named_by(spec.protection, plant, part) && analysis::has_way_around(plant, spec, part)) << seed;
      for (const GrantPtr& grant : *grants) {
        fallbacks += grant->is_fallback() ? 1 : 0;
        for (const PartIndex part : grant->covers) EXPECT_FALSE(uses(plant, *grant, part)) << seed;
        EXPECT_EQ(grant->release_us, grants->front()->release_us) << seed;
        // A cut link looks like a dead node beyond it, so whatever starts for that node draws on the link's reserve.
        for (const Hop& hop : grants->front()->hops) {
          const auto covers = [&](PartIndex part) { return std::ranges::binary_search(grant->covers, part); };
          if (!is_link_resource(hop.resource)) continue;
          EXPECT_TRUE(!covers(node_part(plant.to(hop.resource))) || covers(part_of(hop.resource))) << seed;
        }
      }
    }
    // When a part fails, its fallbacks run beside all the grants.
    for (PartIndex part = 0; part < plant.part_bound(); ++part) {
      Occupancy after(made.plant);
      for (const GrantPtr& grant : all) {
        Grant running = *grant;
        if (grant->is_fallback() && std::erase(running.covers, part) == 0) continue;
        running.covers.clear();
        EXPECT_TRUE(after.book(std::make_shared<const Grant>(std::move(running)))) << seed;
      }
    }
  }
  EXPECT_GT(fallbacks, 300U);
}

TEST(Protection, OneSpareServesAllTheOtherNodes) {
  const Cell cell(8);
  Desk desk(cell.sketch.plant());
  Spec spec = protect(chain(cell.camera, cell.plc, 60'000, {1'000}), Protection::edge);
  spec.bytes = spec.stages[0].out_bytes = 1;
  for (int put = 0; put < 14; ++put) desk.admit(spec);
  EXPECT_EQ(desk.refuse(spec).reason, Reason::no_room);
  EXPECT_EQ(desk.refuse(protect(spec, Protection::none)).reason, Reason::no_room);
}

TEST(Protection, OneFallbackServesForAnEdgeNodeAndItsOnlySwitchWhereTwoDoNotFit) {
  Sketch sketch;
  const NodeIndex camera = sketch.device();
  const NodeIndex plc = sketch.device();
  const std::vector switches{sketch.network_switch(), sketch.network_switch()};
  sketch.link(switches[0], switches[1]);
  for (const NodeIndex hub : switches) {
    for (const NodeIndex node : {camera, plc, sketch.edge()}) sketch.link(node, hub);
  }
  Desk desk(sketch.plant());
  const Spec spec = protect(chain(camera, plc, 8'000, {1'200}), Protection::full);
  const std::vector<GrantPtr> grants = desk.admit(spec);
  EXPECT_EQ(std::ranges::count_if(grants, &Grant::is_fallback), 1);
  EXPECT_EQ(exposure(desk, spec, grants).exposed, (std::vector{node_part(camera), node_part(plc)}));
}

TEST(Protection, AnOverbookedLinkLendsNoMoreThanItsCapacity) {
  const Cell cell(2);
  Desk desk(cell.sketch.plant());
  const Spec spec = chain(cell.camera, cell.plc, 9'000, {1'500});
  const GrantPtr grant = desk.admit(spec).front();
  Hop own = grant->hops.front();
  const std::int32_t capacity = desk.plant->capacity(own.resource);
  own.runs = {{0, 1, capacity}, {spec.period_us / desk.plant->timing().slot_us, 1, capacity}};
  Bookings& bookings = desk.planner.search().bookings();
  const Borrowing borrowing(bookings.occupancy(), std::span(&own, 1), {}, false);
  std::vector<std::int32_t> free(own.runs.back().first);
  bookings.lend(&borrowing);
  bookings.read_free(own.resource, free, desk.planner.search().effort());
  bookings.lend(nullptr);
  EXPECT_EQ(free.front(), capacity);
}

TEST(Protection, CopiesOfAChainsFormerGrantsProtectItAsTheyDid) {
  const Cell cell(2);
  Desk desk(cell.sketch.plant());
  const Spec spec = protect(chain(cell.camera, cell.plc, 60'000, {1'000}), Protection::full);
  const std::vector<GrantPtr> former = desk.admit(spec);
  const std::vector<GrantPtr> copies = analysis::copy_grants(*desk.plant, spec, former);
  ASSERT_EQ(copies.size(), former.size());
  EXPECT_FALSE(exposure(desk, spec, copies).exposed.empty());
  EXPECT_TRUE(exposure(desk, spec, copies).missing.empty());
}

TEST(Protection, ARefusalNamesThePartThatCouldNotBeSurvived) {
  const Cell cell(2);
  Desk desk(cell.sketch.plant());
  Spec other = chain(cell.camera, cell.plc, 9'000, {1'500});
  other.stages[0].on = {cell.edges[1]};
  desk.admit(other);
  const Spec spec = protect(chain(cell.camera, cell.plc, 9'000, {1'500}), Protection::edge);
  EXPECT_EQ(desk.refuse(spec).part, node_part(cell.edges[0]));
  // With no other node that may run it, there is nothing to survive.
  Spec pinned = spec;
  pinned.stages[0].on = {cell.edges[0]};
  EXPECT_EQ(desk.admit(pinned).size(), 1U);
}

TEST(Protection, SlackInTheDeadlineBuysAShorterGapAndTheOfferIsKept) {
  const Cell cell(2);
  Desk desk(cell.sketch.plant());
  Spec spec = protect(chain(cell.camera, cell.plc, 4'000, {300}), Protection::edge);
  spec.survival_us = 0;
  const Refusal refusal = desk.refuse(spec);
  ASSERT_GT(refusal.best_survival_us.value_or(0), 0);
  spec.survival_us = refusal.best_survival_us;
  EXPECT_EQ(exposure(desk, spec, desk.admit(spec)).gap_us, spec.survival_us);
  spec.survival_us = 0;
  spec.deadline_us = 100'000;
  EXPECT_EQ(exposure(desk, spec, desk.admit(spec)).gap_us, 0);
}

TEST(Protection, NoSurvivalTimeThatIsKeptIsCalledOutOfReach) {
  int checked = 0;
  for (int seed = 0; seed < 1'500; ++seed) {
    workshop::Dice dice(seed);
    const workshop::RandomPlant made = workshop::random_plant(dice, workshop::kTiming, 5);
    Spec spec =
        protect(workshop::random_chain(dice, made, 2'000, 2), dice.one_in(3) ? Protection::full : Protection::edge);
    spec.deadline_us = dice.between(4'000, 24'000);
    spec.survival_us = 0;
    Planner planner(made.plant);
    const Plan plan = planner.plan(spec);
    if (const auto* refusal = std::get_if<Refusal>(&plan)) spec.survival_us = refusal->best_survival_us;
    if (!spec.survival_us) continue;
    EXPECT_FALSE(is_survival_out_of_reach(planner.search(), spec)) << seed;
    ++checked;
  }
  EXPECT_GT(checked, 100);
}

TEST(Protection, ASecondCopyUsesTheFirstOnesComputeSlots) {
  Sketch sketch;
  const std::array switches{sketch.network_switch(), sketch.network_switch()};
  const NodeIndex cell = sketch.network_switch();
  const NodeIndex device = sketch.device();
  sketch.link(device, cell);
  for (const NodeIndex node : {cell, sketch.edge(), sketch.edge()}) {
    for (const NodeIndex hub : switches) sketch.link(node, hub);
  }
  Desk desk(sketch.plant());
  Spec spec = protect(chain(device, device, 9'000, {2'000}), Protection::full);
  spec.id = "whole lane";
  const std::vector<GrantPtr> first = desk.admit(spec, {.alone = true});
  ASSERT_EQ(first.size(), 1U);
  std::vector<GrantPtr> grants = desk.admit(spec, {.protects = first});
  ASSERT_EQ(grants.size(), 2U);
  EXPECT_EQ(grants[0]->hops[3], first[0]->hops[3]);
  grants.insert(grants.begin(), first[0]);
  EXPECT_EQ(exposure(desk, spec, grants).exposed, (std::vector{link_part(0), node_part(cell), node_part(device)}));
}

}  // namespace
}  // namespace hollowmere::planner
