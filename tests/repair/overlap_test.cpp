// Grants of one chain that name a slot for different messages.

#include <gmock/gmock.h>

#include "analysis/audit.h"
#include "fixture.h"
#include "ledger/features.h"
#include "model/protection.h"

namespace hollowmere::repair {
namespace {

GrantPtr bound(Grant grant, const Spec& spec) {
  bind_to_chain(grant, spec);
  return std::make_shared<const Grant>(std::move(grant));
}

// Both stages run on one node, which has one lane.
Grant two_jobs_on(NodeIndex edge, std::int32_t first) {
  Grant grant = *grant_on(edge, 2);
  grant.hops[2].runs = {{first, 2, 1}};
  grant.hops.insert(grant.hops.begin() + 3, {node_resource(edge), {{first + 2, 2, 1}}});
  grant.hops[4].runs.front().first = first + 4;
  grant.hops[5].runs.front().first = first + 5;
  return grant;
}

// The second copy runs the first stage in the slots of the first copy's second stage.
Put overlapping_put() {
  Spec spec = chain_spec("a", 2'000);
  spec.stages.push_back(spec.stages.front());
  spec.protection = Protection::full;
  Grant first = two_jobs_on(kEdgeA, 2);
  for (const PartIndex part : parts_on(*small_plant(), first)) {
    if (part != node_part(kEdgeA) && part != link_part(link_to(kEdgeA))) first.unavoidable.push_back(part);
  }
  Grant fallback = two_jobs_on(kEdgeB, 2);
  fallback.covers = {link_part(link_to(kEdgeA)), node_part(kEdgeA)};
  fallback.kept_at = 1;
  return {.spec = share(spec),
          .grants = {bound(first, spec), bound(two_jobs_on(kEdgeA, 4), spec), bound(fallback, spec)}};
}

// Two fallbacks that one link starts do the same on the spare.
Put put_with_overlapping_fallbacks() {
  Put put = overlapping_put();
  Grant later = *put.grants.back();
  later.hops = two_jobs_on(kEdgeB, 4).hops;
  later.covers = {link_part(link_to(kEdgeA))};
  put.grants = {put.grants.front(), put.grants.back(), bound(later, *put.spec)};
  return put;
}

TEST(Overlap, TwoStagesInOneLaneAreRefused) {
  Ledger ledger(genesis(small_plant(), 1, true));
  EXPECT_TRUE(ledger.apply({Decide{.steps = {put_with_overlapping_fallbacks()}, .plant_version = 1}}).again);
  EXPECT_TRUE(ledger.apply({Decide{.steps = {overlapping_put()}, .plant_version = 1}}).again);
}

TEST(Overlap, TwoCamerasInOneSlotAddUp) {
  Spec spec = chain_spec("a");
  Grant grant = *grant_on(kEdgeA);
  grant.hops[1].runs.front().amount = 100'000;
  Occupancy occupancy(small_plant());
  ASSERT_TRUE(occupancy.book(bound(grant, spec)));
  EXPECT_TRUE(occupancy.book(bound(grant, spec)));
  spec.source = kPlc;
  grant.hops[0].resource = link_resource(link_to(kPlc), false);
  EXPECT_FALSE(occupancy.book(bound(grant, spec)));
}

}  // namespace
}  // namespace hollowmere::repair
