// A graph may send one picture to a node twice, by two links, for two of its stages. The way around one of those links
// then needs no new slot, since both stages can take the other copy.

#include <gtest/gtest.h>

#include "analysis/proof.h"
#include "model/protection.h"
#include "planner/detour.h"
#include "planner/planner.h"
#include "support/small_plant.h"

namespace hollowmere::planner {
namespace {

namespace small = hollowmere::testing;

class RewiredFallback : public ::testing::Test {
 protected:
  static constexpr LinkIndex kFirstLink = small::link_to(small::kEdgeA), kSecondLink = 5;

  static PlantPtr plant_with_two_links() {
    Layout layout = small::small_layout();
    layout.links.push_back({"second", small::kEdgeA, small::kSwitch, 1'000, 1, 125'000});
    return std::make_shared<const Plant>(std::move(layout));
  }

  const PlantPtr plant = plant_with_two_links();
  const Spec spec = small::chain_spec("c");
  const Message picture = sent_by(small::kCamera);
  const Hop cable{link_resource(small::link_to(small::kCamera), false), {{0, 1, 1'042}}};
  const Hop first{link_resource(kFirstLink, true), {{1, 1, 1'042}}};
  const Hop second{link_resource(kSecondLink, true), {{1, 1, 1'042}}};
  const Hop early{node_resource(small::kEdgeA), {{2, 1, 1}}};
  const Hop late{node_resource(small::kEdgeA), {{3, 1, 1}}};
  const Grant twin{.period_us = 10'000,
                   .hops = {cable, first, second, early, late},
                   .wiring = {{picture}, {picture, {0}}, {picture, {0}}, {made_by(0), {1}}, {made_by(1), {2}}}};
  const Grant way{.period_us = 10'000,
                  .hops = {cable, second, early, late},
                  .wiring = {{picture}, {picture, {0}}, {made_by(0), {1}}, {made_by(1), {1}}}};
};

TEST_F(RewiredFallback, AStageThatGetsItsInputByAnotherLinkIsNotTheTwins) { EXPECT_EQ(common_hops(twin, way), 2U); }

TEST_F(RewiredFallback, LeavesItsTwinWhereTheFailureIsHeardOf) {
  Planner planner(plant);
  const std::vector own{std::make_shared<const Grant>(twin)};
  const std::vector covers{link_part(kFirstLink)};
  EXPECT_EQ(Detours(planner.search(), spec, own).as_fallback(way, covers, 0).kept_at, 1U);
}

// An agent takes no table that has one.
TEST_F(RewiredFallback, NoFallbackIsProvenWithoutAHopOfItsOwn) {
  Grant fallback = *small::grant_on(small::kEdgeB);
  fallback.covers = {node_part(small::kEdgeA)};
  fallback.kept_at = 1;
  EXPECT_EQ(analysis::path_fault(*plant, spec, fallback), std::nullopt);
  fallback.kept_at = 5;
  EXPECT_EQ(analysis::path_fault(*plant, spec, fallback), "it is a fallback with no hop of its own");
}

}  // namespace
}  // namespace hollowmere::planner
