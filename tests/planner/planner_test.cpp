#include "planner/planner.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "analysis/proof.h"
#include "offline/strategies.h"
#include "planner/desk.h"
#include "planner/exact.h"
#include "planner/workshop.h"

namespace hollowmere::planner {
namespace {

using workshop::Cell;
using workshop::chain;
using workshop::Desk;
using workshop::Dice;
using workshop::Sketch;

TEST(Planner, AnExactDeadlineIsAdmittedAndOneLessGetsItAsAnOffer) {
  const Cell cell;
  Desk desk(cell.sketch.plant());
  const Refusal refusal = desk.refuse(chain(cell.camera, cell.plc, 699, {300}));
  EXPECT_EQ(refusal.reason, Reason::impossible);
  EXPECT_EQ(refusal.best_deadline_us, 700);
  desk.admit(chain(cell.camera, cell.plc, 700, {300}));
}

TEST(Planner, FillsALaneToItsLastSlotAndThenNamesTheShortage) {
  const Cell cell;
  Desk desk(cell.sketch.plant());
  for (const std::int32_t wcet_us : {700, 400, 600}) desk.admit(chain(cell.camera, cell.plc, 1'100, {wcet_us}));
  const Refusal refusal = desk.refuse(chain(cell.camera, cell.plc, 9'000, {301}));
  EXPECT_EQ(refusal.reason, Reason::no_room);
  EXPECT_EQ(refusal.shortage->resource, node_resource(cell.edges[0]));
  EXPECT_EQ(refusal.shortage->needed, 4);
  EXPECT_EQ(refusal.shortage->available, 3);
  desk.admit(chain(cell.camera, cell.plc, 700, {300}));
}

TEST(Planner, FillsALinkToItsLastByte) {
  const Cell cell;
  Desk desk(cell.sketch.plant());
  Spec spec = chain(cell.camera, cell.plc, 10'000);
  spec.bytes = 19'455;  // one more than the period's 20,000 on the wire
  const Refusal refusal = desk.refuse(spec);
  EXPECT_EQ(refusal.reason, Reason::impossible);
  EXPECT_EQ(refusal.shortage->needed, 20'001);
  --spec.bytes;
  desk.admit(spec);
  EXPECT_EQ(desk.refuse(chain(cell.camera, cell.plc, 10'000)).reason, Reason::no_room);
}

TEST(Planner, AnAttachedChainGetsRoomForItsPacketsHeaders) {
  const Cell cell;
  const PlantPtr plant = cell.sketch.plant();
  Planner planner(plant);
  Spec spec = chain(cell.camera, cell.plc, 10'000);
  spec.attached = true;
  spec.bytes = 17'453;  // in 13 frames, one more than the period's 20,000 on the wire
  EXPECT_EQ(std::get<Refusal>(planner.plan(spec)).shortage->needed, 20'001);
  --spec.bytes;
  Grant grant = *std::get<std::vector<GrantPtr>>(planner.plan(spec)).front();
  EXPECT_FALSE(analysis::proof_fault(*plant, spec, grant));
  // A ledger's reader knows of no headers.
  EXPECT_TRUE(std::exchange(grant.books_headers, false));
  EXPECT_FALSE(analysis::proof_fault(*plant, spec, grant));
}

TEST(Planner, FillsALinkWithWholeFramesWhateverASlotHolds) {
  for (const std::int32_t slot_bytes : {125, 1'406, 2'500, 14'062}) {
    Sketch sketch({.cycle_us = 40'000, .slot_us = 100, .hyperperiod_us = 40'000});
    Spec spec = chain(sketch.device(), 1, 80'000, {}, 40'000);
    sketch.link(spec.source, sketch.device(), slot_bytes);
    spec.bytes = 20 * slot_bytes;
    Desk desk(sketch.plant());
    int admitted = 0;
    while (desk.put(spec).index() == 0) ++admitted;
    EXPECT_GE(admitted, 18) << slot_bytes;
    const Refusal refusal = desk.refuse(spec);
    EXPECT_LT(refusal.shortage.value().available, refusal.shortage.value().needed);
  }
}

TEST(Planner, AJobLongerThanThePeriodTakesSeveralLanes) {
  const Cell cell(1, 3);
  Desk desk(cell.sketch.plant());
  EXPECT_EQ(desk.refuse(chain(cell.camera, cell.plc, 50'000, {6'001})).field, "stages[0].wcet_us");
  desk.admit(chain(cell.camera, cell.plc, 4'900, {4'500}));
  desk.admit(chain(cell.camera, cell.plc, 1'900, {1'500}));
}

TEST(Planner, PeriodsThatAreNotHarmonicMeetLateInTheHyperperiod) {
  const Cell cell(1, 1, {.cycle_us = 2'000, .slot_us = 100, .hyperperiod_us = 30'000});
  Desk desk(cell.sketch.plant());
  // Jobs of 2 and 3 ms periods share a lane only if both fit in their common 1 ms.
  desk.admit(chain(cell.camera, cell.plc, 9'000, {600}, 2'000));
  EXPECT_EQ(desk.refuse(chain(cell.camera, cell.plc, 9'000, {500}, 3'000)).reason, Reason::no_room);
  desk.admit(chain(cell.camera, cell.plc, 9'000, {400}, 3'000));
}

TEST(Planner, SlowPeriodsLeaveRoomForQuickOnes) {
  // A message takes twelve slots, or one. Scattered at random, the slow ones would be in the way at every phase.
  for (const auto& [slot_bytes, bytes, cycle_us] : {std::tuple(125, 1'458, 40'000), {15'420, 15'000, 800}}) {
    const std::int32_t slow_us = std::max(cycle_us, 12'800);
    Sketch sketch({.cycle_us = cycle_us, .slot_us = 100, .hyperperiod_us = slow_us});
    const NodeIndex hub = sketch.network_switch();
    Spec spec = chain(sketch.device(), 2, 6'000, {}, slow_us);
    sketch.link(spec.source, hub, slot_bytes);
    sketch.link(sketch.device(), hub, slot_bytes);
    spec.bytes = bytes;
    Desk desk(sketch.plant());
    for (int i = 0; i < (slot_bytes == 125 ? 8 : 24); ++i) desk.admit(spec);
    spec.period_us = std::min(cycle_us, 10'000);
    desk.admit(spec);
  }
}

TEST(Planner, FramesLongerThanASlotFillALinkToItsLastSlot) {
  Sketch sketch({.cycle_us = 24'000, .slot_us = 100, .hyperperiod_us = 24'000});
  const NodeIndex hub = sketch.network_switch();
  const NodeIndex sink = sketch.device();
  sketch.link(sink, hub, 125);
  std::vector<NodeIndex> sources(4);
  for (NodeIndex& source : sources) sketch.link(source = sketch.device(), hub, 125);
  Desk desk(sketch.plant());
  for (int i = 0; i < 20; ++i) {
    Spec spec = chain(sources[i % 4], sink, 4'000, {}, 24'000);
    spec.bytes = 1'458;
    desk.admit(spec);
  }
}

TEST(Planner, ManyChainsFromOneSourceShareOneFixedPhase) {
  const Cell cell(1, 2);
  Desk desk(cell.sketch.plant());
  Spec spec = chain(cell.camera, cell.camera, 3'000, {500});
  spec.release_us = 1'900;
  for (int i = 0; i < 8; ++i) desk.admit(spec);
}

TEST(Planner, AnEarlyStageLeavesTheNodeThatALaterOneMustHave) {
  const Cell cell(2);
  for (const NodeIndex wanted : cell.edges) {
    Spec spec = chain(cell.camera, cell.plc, 9'000, {1'500, 1'500});
    spec.stages[1].on = {wanted};
    Desk(cell.sketch.plant()).admit(spec);
  }
}

TEST(Planner, EightStagesRunOnOneNode) {
  const Cell cell;
  const Spec spec = chain(cell.camera, cell.plc, 2'000, std::vector(8, 200));
  EXPECT_EQ(Desk(cell.sketch.plant()).admit(spec).front()->hops.size(), 12U);
}

TEST(Planner, WhatNoPlantCouldCarryNamesItsField) {
  Cell cell(1, 1, workshop::kTiming, 50);
  const NodeIndex island = cell.sketch.device();
  Desk desk(cell.sketch.plant());
  Spec labelled = chain(cell.camera, cell.plc, 9'000, {100});
  labelled.stages[0].needs = {"fpga"};
  Spec hard = chain(cell.camera, cell.plc, 9'000);
  hard.max_miss = 0;
  for (const auto& [spec, field] :
       {std::pair(chain(cell.camera, island, 9'000), "sink"), {labelled, "stages[0].needs"}, {hard, "max_miss"}}) {
    const Refusal refusal = desk.refuse(spec);
    EXPECT_EQ(refusal.reason, Reason::impossible);
    EXPECT_EQ(refusal.field, field);
  }
}

TEST(Planner, ANodeBehindALinkThatCanProveNothingIsPassedOver) {
  Cell cell;
  const NodeIndex behind = cell.sketch.edge(1, {}, cell.sketch.table({{100, 0}}));
  cell.sketch.link(cell.hub, behind, 1'000, cell.sketch.table({{50, 1e-3}}));
  Desk desk(cell.sketch.plant());
  const Refusal refusal = desk.refuse(chain(cell.camera, cell.plc, 800, {500}));
  EXPECT_EQ(refusal.reason, Reason::impossible);
  desk.admit(chain(cell.camera, cell.plc, refusal.best_deadline_us.value(), {500}));
}

TEST(Planner, AClosedPartIsNamedAndARepairKeepsItsPhase) {
  const Cell cell(2);
  Desk desk(cell.sketch.plant());
  const Spec spec = chain(cell.camera, cell.plc, 9'000, {1'500});
  desk.planner.set_open(node_part(cell.hub), false);
  const Refusal refusal = desk.refuse(spec);
  EXPECT_EQ(refusal.reason, Reason::path_unhealthy);
  EXPECT_EQ(refusal.part, node_part(cell.hub));
  desk.planner.set_open(node_part(cell.hub), true);

  EXPECT_EQ(desk.admit(spec, {.release_us = 300}).front()->release_us, 300);
}

TEST(Planner, APlanDependsOnWhatIsBookedAndNotOnHowThatCameAbout) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    Dice dice(seed);
    const workshop::RandomPlant made =
        workshop::random_plant(dice, {.cycle_us = 2'000, .slot_us = 100, .hyperperiod_us = 12'000}, 8);
    Planner worn(made.plant);
    std::vector<GrantPtr> held;
    for (int step = 0; step < 80; ++step) {
      Spec spec = workshop::random_chain(dice, made, dice.pick<std::int32_t>({2'000, 3'000, 12'000}), 2);
      spec.deadline_us = dice.between(1'000, 9'000);
      spec.id = std::to_string(step);
      Planner fresh(made.plant);
      for (const GrantPtr& grant : held) fresh.book(grant);
      const Plan expected = fresh.plan(spec, {.explain = false});
      const Plan plan = worn.plan(spec, {.explain = false});
      ASSERT_EQ(plan.index(), expected.index()) << "seed " << seed;
      if (plan.index() != 0) continue;
      ASSERT_EQ(*std::get<0>(plan).front(), *std::get<0>(expected).front()) << "seed " << seed;
      worn.book(held.emplace_back(std::get<0>(plan).front()));
      if (held.size() <= 16) continue;
      std::swap(held.back(), held[dice.between(0, 16)]);
      worn.release(*held.back());
      held.pop_back();
    }
  }
}

// The jitter is so rare that it needs no guard, though a rough estimate would put the only route far past the deadline.
TEST(Planner, AWishForAPhaseThatIsTakenCostsNoChainItsPlace) {
  Sketch sketch;
  const JitterIndex rare = sketch.table({{0, 4e-5}, {5'000, 0}});
  const NodeIndex hub = sketch.network_switch();
  Spec spec = chain(sketch.device(), 2, 200);
  sketch.link(spec.source, hub, 142, rare);
  sketch.link(sketch.device(), hub, 142, rare);
  Desk desk(sketch.plant());
  const std::int32_t taken_us = desk.admit(spec).front()->release_us;
  EXPECT_NE(desk.admit(spec, {.release_us = taken_us, .explain = false}).front()->release_us, taken_us);
}

TEST(Planner, RacingPlannersTakeDifferentNodesUntilOnlyOneIsLeft) {
  const Cell cell(2);
  Desk desk(cell.sketch.plant());
  const Spec spec = chain(cell.camera, cell.plc, 9'000, {1'500});
  const GrantPtr lost = std::get<0>(desk.planner.plan(spec, {.shares = 2, .share = 0})).front();
  const GrantPtr won = desk.admit(spec, {.shares = 2, .share = 1}).front();
  EXPECT_NE(lost->hops[2].resource, won->hops[2].resource);
  desk.admit(spec, {.near = won, .shares = 2, .share = 1});
}

TEST(Planner, AFullLinkIsBlamedWhileAnyNodeBehindItHasRoom) {
  const Cell cell(2);
  Desk desk(cell.sketch.plant());
  Spec spec = chain(cell.camera, cell.plc, 9'000, {2'000});
  spec.bytes = 15'000;
  desk.admit(spec);
  EXPECT_EQ(desk.plant->from(desk.refuse(spec).shortage->resource), cell.camera);
}

TEST(Planner, OverbookingIsReportedAndUndone) {
  const Cell cell;
  Desk desk(cell.sketch.plant());
  const Spec spec = chain(cell.camera, cell.plc, 9'000, {1'500});
  const GrantPtr grant = desk.admit(spec).front();
  Grant rival = *grant;
  rival.chain = chain_key("rival");
  EXPECT_FALSE(desk.planner.book(std::make_shared<const Grant>(rival)));
  desk.admit(chain(cell.camera, cell.plc, 9'000, {100}));
  desk.planner.release(rival);
  desk.release(*grant);
  desk.admit(spec);
}

TEST(Ladders, ProveADeadlineThatGuardsCannotAndCostNothingWhenThereIsSlack) {
  const Cell cell(1, 1, workshop::kTiming, 300);
  const Spec tight = chain(cell.camera, cell.plc, 2'700, {300});
  Desk desk(cell.sketch.plant());
  EXPECT_TRUE(std::holds_alternative<Refusal>(offline::plan_by(offline::Strategy::proven_guards, desk.planner, tight)));
  desk.admit(tight);
  const Spec loose = chain(cell.camera, cell.plc, 9'000, {300});
  const std::vector<analysis::Breakdown> sinks = analysis::explain(*desk.plant, loose, *desk.admit(loose).front());
  for (const auto& step : sinks.front().steps) EXPECT_EQ(step.chances, 1);
}

TEST(Standby, NeedsANodeOfItsOwn) {
  const Cell cell(1, 4);
  Spec spec = chain(cell.camera, cell.plc, 9'000, {100});
  spec.standby = true;
  const Refusal refusal = Desk(cell.sketch.plant()).refuse(spec);
  EXPECT_EQ(refusal.reason, Reason::impossible);
  EXPECT_EQ(refusal.field, "standby");
}

TEST(Standby, GoesTheOtherWayRoundARingAndWaitsWhileThatIsBroken) {
  Sketch sketch;
  std::vector<NodeIndex> ring(6);
  for (NodeIndex& node : ring) node = sketch.network_switch();
  for (std::size_t i = 0; i < ring.size(); ++i) sketch.link(ring[i], ring[(i + 1) % ring.size()]);
  Spec spec = chain(sketch.device(), 0, 9'000);
  spec.sink = sketch.device();
  spec.standby = true;
  sketch.link(spec.source, ring[0]);
  sketch.link(spec.sink, ring[2]);
  Desk desk(sketch.plant());
  const std::vector<GrantPtr> pair = desk.admit(spec);
  EXPECT_EQ(pair[0]->hops.size() + pair[1]->hops.size(), 10U);

  desk.release(*pair[1]);
  desk.planner.set_open(node_part(ring[4]), false);
  EXPECT_EQ(desk.refuse(spec, {.twin = pair[0]}).reason, Reason::path_unhealthy);
  desk.planner.set_open(node_part(ring[4]), true);
  EXPECT_EQ(desk.admit(spec, {.twin = pair[0]}).front()->release_us, pair[0]->release_us);
}

std::set<PartIndex> inner_parts(const Plant& plant, const exact::Path& path) {
  std::set<PartIndex> parts;
  for (const ResourceIndex resource : path) {
    parts.insert(part_of(resource));
    if (plant.nodes()[plant.to(resource)].kind != NodeKind::device) parts.insert(node_part(plant.to(resource)));
  }
  return parts;
}

std::set<PartIndex> inner_parts(const Plant& plant, const Grant& grant) {
  exact::Path path;
  for (const Hop& hop : grant.hops) path.push_back(hop.resource);
  return inner_parts(plant, path);
}

std::set<PartIndex> common(std::set<PartIndex> parts, const std::set<PartIndex>& others) {
  std::erase_if(parts, [&](PartIndex part) { return !others.contains(part); });
  return parts;
}

TEST(Standby, SharesOnlyWhatTheTopologyForces) {
  int pairs = 0;
  for (std::uint64_t seed = 0; seed < 600; ++seed) {
    Dice dice(seed);
    const workshop::RandomPlant made = workshop::random_plant(dice, workshop::kTiming, 5);
    Spec spec = workshop::random_chain(dice, made, 2'000, 1);
    spec.deadline_us = 100'000;
    spec.max_miss = kMaxMiss;
    spec.standby = true;
    std::vector<std::set<PartIndex>> paths;
    for (const exact::Path& path : exact::all_paths(*made.plant, spec)) paths.push_back(inner_parts(*made.plant, path));
    const auto shares_a_node = [&](const std::set<PartIndex>& shared) {
      return std::ranges::any_of(made.edges, [&](NodeIndex edge) { return shared.contains(node_part(edge)); });
    };
    std::size_t least = SIZE_MAX;
    for (const auto& one : paths) {
      for (const auto& other : paths) {
        if (const auto shared = common(one, other); !shares_a_node(shared)) least = std::min(least, shared.size());
      }
    }
    const Plan plan = Desk(made.plant).put(spec);
    ASSERT_EQ(plan.index() == 0, least != SIZE_MAX) << "seed " << seed;
    if (plan.index() != 0) continue;
    const std::vector<GrantPtr>& pair = std::get<0>(plan);
    const auto shared = common(inner_parts(*made.plant, *pair[0]), inner_parts(*made.plant, *pair[1]));
    EXPECT_EQ(pair[0]->release_us, pair[1]->release_us);
    EXPECT_FALSE(shares_a_node(shared));
    EXPECT_EQ(shared.size(), least) << "seed " << seed;
    ++pairs;
  }
  EXPECT_GT(pairs, 300);
}

// Everything at once. Desk checks each grant's proof and its fit.
TEST(Planner, KeepsItsPromisesOnRandomPlantsUnderChurn) {
  std::map<Reason, int> refusals;
  int admitted = 0;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    const workshop::RandomPlant made =
        workshop::random_plant(dice, {.cycle_us = 2'000, .slot_us = 100, .hyperperiod_us = 12'000}, 8);
    Desk desk(made.plant);
    std::vector<GrantPtr> held;
    const PartIndex closed = link_part(dice.between(0, static_cast<std::int32_t>(made.plant->links().size()) - 1));
    desk.planner.set_open(closed, false);
    for (int step = 0; step < 60; ++step) {
      Spec spec = workshop::random_chain(dice, made, dice.pick<std::int32_t>({800, 2'000, 3'000, 12'000}),
                                         dice.one_in(4) ? 8 : 2);
      spec.deadline_us = dice.between(500, dice.one_in(2) ? 6'000 : 40'000);
      spec.standby = dice.one_in(6);
      Plan plan = desk.put(spec);
      if (const auto* refusal = std::get_if<Refusal>(&plan)) {
        ++refusals[refusal->reason];
        EXPECT_TRUE(refusal->reason != Reason::no_room || refusal->shortage->available < refusal->shortage->needed)
            << refusal->message;
        if (!refusal->best_deadline_us) continue;
        spec.deadline_us = *refusal->best_deadline_us;
        plan = desk.admit(spec);
      }
      for (const GrantPtr& grant : std::get<0>(plan))
        EXPECT_FALSE(uses(*made.plant, *held.emplace_back(grant), closed));
      ++admitted;
      while (held.size() > 8) {
        std::swap(held.back(), held[dice.between(0, 8)]);
        desk.release(*held.back());
        held.pop_back();
      }
    }
  }
  EXPECT_GT(admitted, 1'000);
  for (const Reason reason : {Reason::impossible, Reason::no_room, Reason::path_unhealthy})
    EXPECT_GT(refusals[reason], 20);
  EXPECT_LT(refusals[Reason::search_gave_up], 60);
}

}  // namespace
}  // namespace hollowmere::planner
