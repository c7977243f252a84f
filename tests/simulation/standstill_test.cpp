// All agents stand still together, as on a machine that is suspended.

#include <gtest/gtest.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

TEST(Standstill, AChainWithinASwitchThatDiedJustBeforeIsRevokedInTwoSeconds) {
  Script plant;
  Spec spec = plant.line("c", "");
  spec.attached = false;
  spec.stages.clear();
  plant.admit(spec);
  plant.run(2 * kSecond);
  plant.breakdowns.inflict(Breakdowns::Kind::kill, switch_of(0));
  for (Agents::Host& host : plant.agents.hosts()) plant.breakdowns.stall(host, 1'250 * kMillisecond);
  plant.run(1'990 * kMillisecond);
  EXPECT_EQ(plant.status("c")->state, State::revoked);
}

}  // namespace
}  // namespace hollowmere::simulation
