// What one chain's grants share, what programs share, and the edits that need no new grant.

#include <map>
#include <random>
#include <set>

#include "ledger/fixture.h"
#include "model/load.h"

namespace hollowmere::ledger {
namespace {

constexpr ResourceIndex kCameraLink = link_resource(link_to(kCamera), false);

// Its frame fills the camera's link for one slot.
Put wide_put(Spec spec, NodeIndex edge, std::int32_t slot = 0) {
  Grant grant = *grant_on(edge, 1);
  grant.hops.front().runs = {{slot, 1, 125'000}};
  bind_to_chain(grant, spec);
  return {.spec = share(std::move(spec)), .grants = {std::make_shared<const Grant>(std::move(grant))}};
}

Spec with_priority(Spec spec, std::uint8_t priority) {
  spec.priority = priority;
  return spec;
}

using SharingTest = LedgerTest;

TEST_F(SharingTest, AMoveSendsEachFrameOnce) {
  apply(request(wide_put(chain_spec("a", 1'000), kEdgeA)));
  start("a");
  EXPECT_FALSE(apply(request(wide_put(chain_spec("a", 900), kEdgeB))).again);
  EXPECT_EQ(grants("a"), (Grants{{kEdgeB, Phase::installing}, {kEdgeA, Phase::active}}));
  start("a");
  pass(kSecond);
  EXPECT_EQ(grants("a"), (Grants{{kEdgeB, Phase::active}}));
  EXPECT_TRUE(apply(request(wide_put(chain_spec("b", 1'000), kEdgeC))).again);
}

TEST_F(SharingTest, TheSameSlotOfTheNextPeriodCarriesAnotherInstance) {
  apply(request(wide_put(chain_spec("a", 1'000), kEdgeA)));
  start("a");
  EXPECT_TRUE(apply(request(wide_put(chain_spec("a", 900), kEdgeB, 10))).again);
}

TEST_F(SharingTest, AnEditKeepsTheGrantAndTheDuty) {
  run("a", kEdgeA);
  const ChainPtr before = ledger.find("a");
  Spec later = with_priority(*before->spec, 9);
  later.deadline_us += 10'000;
  apply(request(Put{.spec = share(later), .keeps = present_grants(*before)}));

  const ChainPtr after = ledger.find("a");
  EXPECT_EQ(after->state, State::running);
  EXPECT_EQ(after->spec_revision, before->revision + 1);
  ASSERT_EQ(after->grants.size(), 1U);
  EXPECT_EQ(after->grants[0].id, before->grants[0].id);
  EXPECT_EQ(*after->grants[0].spec, later);
  EXPECT_EQ(after->duty->from_us, before->duty->from_us);
  EXPECT_EQ(after->duty->deadline_us, later.deadline_us);
}

TEST_F(SharingTest, AnEditThatWasProvenOnOtherGrantsIsPlannedAgain) {
  run("a", kEdgeA);
  const Put edit{.spec = share(with_priority(chain_spec("a"), 9)), .keeps = present_grants(*ledger.find("a"))};
  apply(request(put_on("a", kEdgeB, 5)));
  EXPECT_TRUE(apply(request(edit)).again);
}

TEST_F(SharingTest, AMoveThatWasPlannedBeforeTheChainsPresentGrantIsPlannedAgain) {
  const GrantId lagging = ledger.tables().next_grant;
  run("a", kEdgeA);
  Decide move{.steps = {put_on("a", kEdgeB, 5)}, .plant_version = 1, .basis = 0, .seen_below = lagging};
  EXPECT_TRUE(apply({move}).again);
  move.seen_below = ledger.tables().next_grant;
  EXPECT_FALSE(apply({move}).again);
}

// The capacity rule, slot by slot, for grants that use only the camera's link.
std::vector<std::int64_t> sum_from_scratch(const std::vector<GrantPtr>& booked) {
  std::vector<std::int64_t> worst(10);
  for (PartIndex failed = 0; failed < 4; ++failed) {
    std::map<std::tuple<ChainKey, std::int32_t, std::int32_t, std::int32_t>, std::int32_t> most;
    for (const GrantPtr& grant : booked) {
      if (grant->is_fallback() && std::ranges::count(grant->covers, failed) == 0) continue;
      std::map<std::int32_t, std::int32_t> own;
      for (const Hop& hop : grant->hops) {
        const hollowmere::Run& run = hop.runs[0];
        for (std::int32_t slot = run.first; slot < run.first + run.count; ++slot) own[slot] += run.amount;
      }
      for (const auto& [slot, amount] : own) {
        std::int32_t& held = most[{grant->chain, grant->period_us / 1'000, grant->release_us, slot}];
        held = std::max(held, amount);
      }
    }
    std::vector<std::int64_t> sums(10);
    for (const auto& [key, amount] : most) {
      const auto [chain, period, release_us, slot] = key;
      for (std::int32_t shift = 0; shift < 10; shift += period) sums[(slot + shift) % 10] += amount;
    }
    std::ranges::transform(worst, sums, worst.begin(), std::ranges::max);
  }
  return worst;
}

TEST(Occupancy, AgreesWithASumFromScratchInAnyOrder) {
  const PlantPtr plant = small_plant();
  std::mt19937 random(1);
  const auto below = [&](int bound) { return static_cast<std::int32_t>(random() % bound); };
  for (int round = 0; round < 100; ++round) {
    Occupancy occupancy(plant);
    std::vector<GrantPtr> booked;
    for (int step = 0; step < 60; ++step) {
      if (below(16) < std::ssize(booked)) {
        std::swap(booked[below(booked.size())], booked.back());
        occupancy.release(Grant(*booked.back()));
        booked.pop_back();
      } else {
        Grant grant{.release_us = 1'000 * below(2),
                    .period_us = below(3) == 0 ? 10'000 : 5'000,
                    .chain = ChainKey(1 + below(3))};
        for (int hop = below(2); hop < 2; ++hop)
          grant.hops.push_back({kCameraLink, {{1 + below(12), 1 + below(6), 1 + below(9)}}});
        for (PartIndex part = 0; part < 4; ++part) {
          if (below(4) == 0) grant.covers.push_back(part);
        }
        occupancy.book(booked.emplace_back(std::make_shared<const Grant>(std::move(grant))));
      }
      const std::vector<std::int64_t> expected = sum_from_scratch(booked);
      const std::span<const std::int32_t> row = occupancy.row(kCameraLink);
      for (std::size_t slot = 0; slot < 10; ++slot) ASSERT_EQ(row[slot % row.size()], expected[slot]) << round;
      std::vector<const Grant*> all;
      std::ranges::transform(booked, std::back_inserter(all), &GrantPtr::get);
      for_each_load(*plant, all, [&](ResourceIndex, std::span<const std::int64_t> slots) {
        EXPECT_TRUE(std::ranges::equal(slots, expected)) << round;
      });
    }
  }
}

TEST(Occupancy, CountsAProgramOnceAtTheMostThatAnyStageStates) {
  Layout layout = small_layout();
  layout.nodes[kEdgeA].lanes = 8;
  layout.nodes[kEdgeA].memory_mb = 5'000;
  Occupancy occupancy(std::make_shared<const Plant>(layout));
  const auto grant_for = [](const char* id, const char* program, std::int32_t memory_mb) {
    Spec spec = chain_spec(id);
    spec.stages[0].program = program;
    spec.stages[0].memory_mb = memory_mb;
    Grant grant = *grant_on(kEdgeA);
    bind_to_chain(grant, spec);
    return std::make_shared<const Grant>(std::move(grant));
  };
  const GrantPtr large = grant_for("b", "model", 4'000);
  EXPECT_TRUE(occupancy.book(grant_for("a", "model", 3'000)));
  EXPECT_TRUE(occupancy.book(large));
  EXPECT_TRUE(occupancy.book(grant_for("c", "", 1'000)));
  EXPECT_FALSE(occupancy.book(grant_for("d", "", 1'000)));
  EXPECT_TRUE(occupancy.is_overbooked(node_resource(kEdgeA)));
  occupancy.release(*large);
  EXPECT_EQ(occupancy.programs().used_mb(kEdgeA), 5'000);
  EXPECT_FALSE(occupancy.is_overbooked(node_resource(kEdgeA)));
}

TEST(Programs, StagesOfChainsWithShortSimilarIdsShareNone) {
  std::set<ProgramKey> keys;
  for (int number = 0; number < 100; ++number) {
    const Spec spec{.id = "c" + std::to_string(number), .stages = std::vector<Stage>(kMaxStages)};
    for (std::size_t stage = 0; stage < kMaxStages; ++stage) keys.insert(program_key(spec, stage));
  }
  EXPECT_EQ(keys.size(), 100 * kMaxStages);
}

}  // namespace
}  // namespace hollowmere::ledger
