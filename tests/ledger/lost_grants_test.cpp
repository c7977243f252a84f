// After a restore, which agents a grant across passive switches waits for.

#include "ledger/grants/lost_grants.h"

#include <gtest/gtest.h>

#include "ledger/ledger.h"
#include "model/occupancy.h"
#include "support/known.h"
#include "support/small_plant.h"

namespace hollowmere::ledger {
namespace {

using namespace hollowmere::testing;

// The last edge node hangs on a second passive switch.
class LostGrants : public ::testing::Test {
 protected:
  static constexpr NodeIndex kOtherSwitch = 6;

  LostGrants() {
    layout.nodes.push_back({"other", NodeKind::network_switch});
    for (const NodeIndex node : {kSwitch, kOtherSwitch}) {
      layout.nodes[node].passive = true;
      layout.nodes[node].buffer_bytes = 2'000'000;
    }
    layout.links[link_to(kEdgeC)].b = kOtherSwitch;
  }

  [[nodiscard]] bool waits_for(NodeIndex unheard) const {
    Tables tables = genesis(std::make_shared<const Plant>(layout), 1);
    tables.inherited = {unheard};
    tables.set_health(node_part(unheard), {});
    Grant grant = *grant_on(kEdgeA);
    grant.attached = true;
    return may_meet_lost_grants(tables, grant);
  }

  Layout layout = small_layout();
};

TEST_F(LostGrants, N2121OnlyAnAgentWhoseFramesCanReachItsSwitchesHoldsAGrantUp) {
  EXPECT_TRUE(waits_for(kEdgeB));
  EXPECT_FALSE(waits_for(kEdgeC));
  layout.links.push_back({"trunk", kSwitch, kOtherSwitch, 1'000, 1, 125'000});
  EXPECT_TRUE(waits_for(kEdgeC));
}

TEST_F(LostGrants, N2127ANewPlaceOfAnArmedSpecDoesNotWait) {
  Tables tables = genesis(std::make_shared<const Plant>(layout), 1);
  tables.inherited = {kEdgeB};
  tables.set_health(node_part(kEdgeB), {});
  Grant grant = *grant_on(kEdgeA);
  grant.attached = true;
  const Holding holding{.grant = std::make_shared<const Grant>(grant)};
  Occupancy booked(tables.plant);
  Version version{.is_held = true, .is_candidate = true};
  EXPECT_TRUE(must_await_room(tables, booked, version, holding));
  version.is_held = false;
  version.from_us = kSecond;
  EXPECT_FALSE(must_await_room(tables, booked, version, holding));
}

TEST_F(LostGrants, TheMoveOfARunningChainIsNotMarkedBesideThem) {
  Tables tables = genesis(std::make_shared<const Plant>(layout), 1);
  tables.inherited = {kEdgeB};
  tables.set_health(node_part(kEdgeB), {});
  Grant grant = *grant_on(kEdgeA);
  grant.attached = true;
  const Holding holding{.grant = std::make_shared<const Grant>(grant)};
  Occupancy booked(tables.plant);
  ASSERT_TRUE(may_meet_lost_grants(tables, grant));
  const Version version{.state = State::running, .has_run = true};
  expected_failure("U3", must_await_room(tables, booked, version, holding));
}

TEST_F(LostGrants, N2122ANodeThatNoLongerHasAnAgentHoldsNoneUp) {
  EXPECT_TRUE(waits_for(kPlc));
  layout.nodes[kPlc].hosts = {kEdgeA};
  EXPECT_FALSE(waits_for(kPlc));
}

}  // namespace
}  // namespace hollowmere::ledger
