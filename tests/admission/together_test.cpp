#include "admission/together.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <numeric>

#include "../planner/desk.h"
#include "admission/precedence.h"
#include "admission/zone_drafts.h"
#include "planner/grant_search.h"

namespace hollowmere::admission {
namespace {

// More than the plant can hold.
std::vector<Applicant> random_applicants(workshop::Dice& dice, const workshop::RandomPlant& made, int priorities) {
  std::vector<Applicant> applicants;
  for (int count = 0; count < 14; ++count) {
    Spec spec = workshop::random_chain(dice, made, 2'000, 2);
    spec.id = "c" + std::to_string(count);
    spec.deadline_us = 12'000;
    spec.priority = dice.between(1, priorities);
    applicants.push_back({std::make_shared<const Spec>(std::move(spec))});
  }
  return applicants;
}

Placement one_by_one(planner::Planner& planner, std::span<const Applicant> applicants) {
  Placement placement;
  for (const Applicant& applicant : applicants)
    book_all(planner, placement.emplace_back(try_plan(planner, *applicant.spec)));
  return placement;
}

// Also that the planner has booked those grants.
void expect_to_fit(const PlantPtr& plant, const planner::Planner& planner, const Placement& placement) {
  Occupancy occupancy(plant);
  for (const Grants& grants : placement) {
    for (const GrantPtr& grant : grants) EXPECT_TRUE(occupancy.book(grant) && planner.is_booked(*grant));
  }
}

TEST(Together, IsNeverWorseThanOneByOne) {
  for (int seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(seed);
    workshop::Dice dice(seed);
    const workshop::RandomPlant made = workshop::random_plant(dice, workshop::kTiming, 4);
    std::vector<Applicant> applicants = random_applicants(dice, made, seed % 2 == 0 ? 1 : 4);
    planner::Planner alone(made.plant);
    const Score least = score_of(applicants, one_by_one(alone, applicants));
    planner::Planner planner(made.plant);
    job_pool::Progress progress;
    plan_together(planner, applicants, {}, progress);
    Placement placement;
    for (const Applicant& applicant : applicants) placement.push_back(applicant.grants);
    EXPECT_GE(score_of(applicants, placement), least);
    expect_to_fit(made.plant, planner, placement);
  }
}

TEST(Together, PrecedenceHoldsAsManyOfTheHigherPrioritiesAsTheirOwnOrderDoes) {
  int improved = 0;
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    workshop::Dice dice(seed);
    const workshop::RandomPlant made = workshop::random_plant(dice, workshop::kTiming, 4);
    std::vector<Applicant> applicants = random_applicants(dice, made, 3);
    std::ranges::stable_sort(applicants, std::greater(), [](const Applicant& one) { return one.spec->priority; });
    planner::Planner by_priority(made.plant);
    Placement witness = one_by_one(by_priority, applicants);
    std::ranges::reverse(applicants);
    std::ranges::reverse(witness);
    planner::Planner planner(made.plant);
    Placement placement = one_by_one(planner, applicants);
    improved += score_of(applicants, placement) < score_of(applicants, witness) ? 1 : 0;
    std::vector<std::uint32_t> order(applicants.size());
    std::iota(order.begin(), order.end(), 0);
    give_precedence(planner, applicants, order, witness, placement, {});
    EXPECT_GE(score_of(applicants, placement), score_of(applicants, witness));
    expect_to_fit(made.plant, planner, placement);
  }
  EXPECT_GT(improved, 50);
}

// Zones on one core switch. Each has cameras whose cables carry five chains, and one edge node for 20 jobs a lane.
struct ZonedWorks {
  ZonedWorks(int zones, int cameras, std::int32_t lanes) {
    Layout layout{.name = "works", .timing = workshop::kTiming};
    const auto add = [&](Node node, NodeIndex to, std::int32_t slot_bytes) {
      const auto index = static_cast<NodeIndex>(layout.nodes.size());
      node.id = "n" + std::to_string(index);
      layout.links.push_back({"l" + node.id, index, to, 8.0 * slot_bytes / layout.timing.slot_us, 0, slot_bytes});
      layout.nodes.push_back(std::move(node));
      return index;
    };
    layout.nodes.push_back({"core", NodeKind::network_switch});
    for (int number = 0; number < zones; ++number) {
      const std::string zone = "z" + std::to_string(number);
      const NodeIndex hub = add({.kind = NodeKind::network_switch, .zone = zone}, 0, 100'000);
      add({.kind = NodeKind::edge, .zone = zone, .lanes = lanes}, hub, 100'000);
      const NodeIndex plc = add({.kind = NodeKind::device, .zone = zone}, hub, 100'000);
      for (int camera = 0; camera < cameras; ++camera)
        ends.emplace_back(add({.kind = NodeKind::device, .zone = zone}, hub, 250), plc);
    }
    plant = std::make_shared<const Plant>(std::move(layout));
  }

  void ask(std::size_t camera, std::uint8_t priority) {
    Spec spec = workshop::chain(ends[camera].first, ends[camera].second, 8'000, {100});
    spec.id = "c" + std::to_string(applicants.size());
    spec.bytes = 958;
    spec.priority = priority;
    applicants.push_back({std::make_shared<const Spec>(std::move(spec))});
  }

  [[nodiscard]] Placement placement() const {
    Placement all;
    for (const Applicant& applicant : applicants) all.push_back(applicant.grants);
    return all;
  }

  PlantPtr plant;
  std::vector<std::pair<NodeIndex, NodeIndex>> ends;
  std::vector<Applicant> applicants;
  job_pool::Progress progress;
};

TEST(Together, OneCameraTooManyCostsNoFurtherOrderOfTheWhole) {
  ZonedWorks works(1, 1'000, 60);
  for (std::size_t camera = 1; camera < 1'000; ++camera) works.ask(camera, 5);
  for (std::uint8_t priority = 1; priority <= 6; ++priority) works.ask(0, priority);
  planner::Planner alone(works.plant);
  one_by_one(alone, works.applicants);

  planner::Planner planner(works.plant);
  plan_together(planner, works.applicants, {}, works.progress);
  for (std::size_t index = 0; index < works.applicants.size(); ++index)
    EXPECT_EQ(works.applicants[index].grants.empty(), index == 999) << index;
  expect_to_fit(works.plant, planner, works.placement());
  EXPECT_LT(planner.search().effort().used(), 3 * alone.search().effort().used());
}

TEST(Together, OneCameraTooManyTakesNoOtherChainOffItsSuggestedGrants) {
  ZonedWorks works(1, 100, 60);
  for (std::size_t camera = 1; camera < 100; ++camera) works.ask(camera, camera % 9);
  for (int count = 0; count < 6; ++count) works.ask(0, 5);
  planner::Planner alone(works.plant);
  const Placement suggested = one_by_one(alone, works.applicants);
  ASSERT_TRUE(suggested.back().empty());
  for (std::size_t index = 0; index < suggested.size(); ++index) works.applicants[index].grants = suggested[index];

  planner::Planner planner(works.plant);
  plan_together(planner, works.applicants, {}, works.progress);
  EXPECT_EQ(works.placement(), suggested);
}

TEST(ZoneDrafts, LeaveOutOnlyWhatHasNoRoomInItsOwnZone) {
  ZonedWorks works(10, 110, 7);
  for (std::size_t camera = 0; camera < works.ends.size(); ++camera) {
    for (int priority = 1; priority <= (camera % 110 == 0 ? 6 : 1); ++priority) works.ask(camera, 7 - priority);
  }
  planner::Planner planner(works.plant);
  ASSERT_TRUE(plan_zone_by_zone(planner, works.applicants, {}, works.progress));
  for (const Applicant& applicant : works.applicants)
    EXPECT_EQ(applicant.grants.empty(), applicant.spec->priority == 1);
  expect_to_fit(works.plant, planner, works.placement());
}

TEST(ZoneDrafts, KeepOffClosedPartsAndBookedRoom) {
  ZonedWorks works(10, 110, 8);
  for (std::size_t camera = 0; camera < works.ends.size(); ++camera) works.ask(camera, 5);
  planner::Planner planner(works.plant);
  Placement placement = one_by_one(planner, std::span(works.applicants).first(50));
  works.applicants.erase(works.applicants.begin(), works.applicants.begin() + 50);
  const NodeIndex closed = works.ends.back().second - 1;
  planner.set_open(node_part(closed), false);

  ASSERT_TRUE(plan_zone_by_zone(planner, works.applicants, {}, works.progress));
  for (const Applicant& applicant : works.applicants) {
    ASSERT_EQ(applicant.grants.size(), 1U);
    EXPECT_EQ(std::ranges::count(applicant.grants.front()->hops, node_resource(closed), &Hop::resource), 0);
    placement.push_back(applicant.grants);
  }
  expect_to_fit(works.plant, planner, placement);
}

// N2660. The plant has lanes for all but one of the others, and 400 more chains are impossible.
TEST(ZoneDrafts, OneThatOtherZonesCrowdOutTakesItsDueWithoutASearchOfTheWhole) {
  ZonedWorks works(2, 500, 15);
  for (std::size_t camera = 0; camera < 600; ++camera) works.ask(camera < 400 ? camera : camera + 100, 5);
  works.ask(999, 9);
  for (std::size_t count = 0; count < 400; ++count) {
    works.ask(0, 5);
    Spec impossible = *works.applicants.back().spec;
    impossible.deadline_us = 1;
    works.applicants.back().spec = std::make_shared<const Spec>(impossible);
  }
  planner::Planner planner(works.plant);
  ASSERT_TRUE(plan_zone_by_zone(planner, works.applicants, {}, works.progress));
  EXPECT_FALSE(works.applicants[600].grants.empty());
  EXPECT_EQ(std::ranges::count_if(works.placement(), &Grants::empty), 401);
  expect_to_fit(works.plant, planner, works.placement());
}

// The first zone's chains would take the lanes that those of the last, which matter more, need too.
TEST(ZoneDrafts, GiveWayToOneSearchWhereZonesCompete) {
  ZonedWorks works(2, 500, 15);
  for (std::size_t camera = 0; camera < works.ends.size(); ++camera) works.ask(camera, camera < 500 ? 1 : 9);
  planner::Planner planner(works.plant);
  ASSERT_FALSE(plan_zone_by_zone(planner, works.applicants, {.one_order = true}, works.progress));
  EXPECT_TRUE(planner.image().booked.empty());

  plan_together(planner, works.applicants, {.one_order = true, .starts_threads = true}, works.progress);
  EXPECT_EQ(score_of(works.applicants, works.placement()), (Score{500, 0, 0, 0, 0, 0, 0, 0, 100, 0}));
  expect_to_fit(works.plant, planner, works.placement());
}

}  // namespace
}  // namespace hollowmere::admission
