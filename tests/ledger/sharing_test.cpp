// What one chain's grants share, what programs share, and the edits that need no new grant.

#include <map>
#include <random>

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

TEST(Occupancy, AgreesWithASumFromScratchInAnyOrder) {
  const PlantPtr plant = small_plant();
  std::mt19937 random(1);
  const auto below = [&](int bound) { return static_cast<std::int32_t>(random() % bound); };
  Occupancy occupancy(plant);
  std::vector<GrantPtr> booked;
  for (int step = 0; step < 2'000; ++step) {
    if (below(8) < std::ssize(booked)) {
      std::swap(booked[below(booked.size())], booked.back());
      occupancy.release(Grant(*booked.back()));
      booked.pop_back();
    } else {
      Grant grant{.release_us = 1'000 * below(2), .period_us = 10'000, .chain = ChainKey(1 + below(2))};
      for (int hop = below(2); hop < 2; ++hop)
        grant.hops.push_back({kCameraLink, {{1 + below(12), 1 + below(6), 1 + below(9)}}});
      occupancy.book(booked.emplace_back(std::make_shared<const Grant>(std::move(grant))));
    }
    std::map<std::tuple<ChainKey, std::int32_t, std::int32_t>, std::int32_t> most;
    std::vector<const Grant*> all;
    for (const GrantPtr& grant : booked) {
      all.push_back(grant.get());
      std::map<std::int32_t, std::int32_t> own;
      for (const Hop& hop : grant->hops) {
        for (std::int32_t slot = 0; slot < hop.runs[0].count; ++slot)
          own[hop.runs[0].first + slot] += hop.runs[0].amount;
      }
      for (const auto& [slot, amount] : own) {
        std::int32_t& held = most[{grant->chain, grant->release_us, slot}];
        held = std::max(held, amount);
      }
    }
    std::vector<std::int64_t> expected(10);
    for (const auto& [key, amount] : most) expected[std::get<2>(key) % 10] += amount;
    ASSERT_TRUE(std::ranges::equal(occupancy.row(kCameraLink), expected)) << step;
    for_each_load(*plant, all, [&](ResourceIndex, std::span<const std::int64_t> slots) {
      EXPECT_TRUE(std::ranges::equal(slots, expected)) << step;
    });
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

}  // namespace
}  // namespace hollowmere::ledger
