// N1284: an agent that cannot accept one grant goes on serving the others.

#include <gmock/gmock.h>

#include "rig.h"

namespace hollowmere::agent {
namespace {

using ::testing::ElementsAre;

protocol::Install grant_without_room(GrantId id, Micros at_us) {
  protocol::Install install = Way{.id = id, .generation = id, .chain = "bad"}.install(at_us);
  Grant grant = *install.holding.grant;
  grant.hops.front().runs.front().amount = 0;
  install.holding.grant = std::make_shared<const Grant>(std::move(grant));
  return install;
}

TEST(RefusedGrant, KeepsNoLaterGrantFromItsAgents) {
  Rig rig;
  rig.send(grant_without_room(1, rig.plant_time()));
  rig.run(100 * kMillisecond);
  rig.send(Way{.id = 2, .generation = 2}.install(rig.plant_time()));
  rig.run(kSecond);
  EXPECT_THAT(rig.at(kCam).agent->grants(), ElementsAre(2));
  EXPECT_THAT(rig.started, ::testing::Contains(::testing::Field(&protocol::Started::grant, 2)));
}

TEST(RefusedGrant, KeepsNoNewProcessFromItsTable) {
  Rig rig;
  rig.admit({});
  rig.send(grant_without_room(2, rig.plant_time()));
  rig.restart(kEdge1);
  rig.run(2 * kSecond);
  EXPECT_TRUE(rig.at(kEdge1).agent->serving());
  const std::uint64_t before = rig.delivery().on_time;
  rig.run(kSecond);
  EXPECT_EQ(rig.delivery().on_time - before, kSecond / kPeriod);
}

}  // namespace
}  // namespace hollowmere::agent
