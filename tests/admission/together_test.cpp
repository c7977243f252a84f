#include "admission/together.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <numeric>

#include "../planner/desk.h"
#include "admission/precedence.h"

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

}  // namespace
}  // namespace hollowmere::admission
