// The cable of an edge node can be scarce though its lanes are plenty (N1606).

#include <gtest/gtest.h>

#include "ledger/failures/scarcity.h"
#include "support/small_plant.h"

namespace hollowmere::ledger {
namespace {

using namespace hollowmere::testing;

// A cable carries 1,250,000 bytes in a period.
bool is_cable_scarce(int chains, std::int32_t bytes, const std::vector<NodeIndex>& on) {
  const Tables tables = genesis(small_plant(), 1, true);
  Spec spec = chain_spec("c");
  spec.bytes = bytes;
  spec.stages[0].on = on;
  Scarcity scarcity;
  for (int chain = 0; chain < chains; ++chain) scarcity.count(*tables.plant, spec, 1);
  return scarcity.is_scarce(tables, Occupancy(tables.plant), link_resource(link_to(kEdgeB), true));
}

TEST(EdgeCable, IsScarceForOneLargeChain) { EXPECT_TRUE(is_cable_scarce(1, 700'000, {})); }
TEST(EdgeCable, IsScarceForManySmallOnes) { EXPECT_TRUE(is_cable_scarce(10, 100'000, {kEdgeB})); }
TEST(EdgeCable, IsPlentyBesideOthersThatWouldDo) { EXPECT_FALSE(is_cable_scarce(10, 100'000, {})); }
TEST(EdgeCable, IsOfNoUseToAChainThatCannotRunThere) { EXPECT_FALSE(is_cable_scarce(1, 700'000, {kEdgeA})); }

}  // namespace
}  // namespace hollowmere::ledger
