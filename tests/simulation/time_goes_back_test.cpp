// N64: plant time goes on from the log if the controllers restart and no two clocks know better. No instance may come
// twice for that.

#include <gmock/gmock.h>

#include "simulation/script.h"

namespace hollowmere::simulation {
namespace {

TEST(TimeGoesBack, AndNoCameraOrPlcGetsAnInstanceAgain) {
  for (const bool restarts_their_agent : {false, true}) {
    SCOPED_TRACE(restarts_their_agent);
    Script plant;
    plant.start_model("m", edge_of(0));
    plant.admit(plant.line("c", "m"));
    for (Member member = 0; member < 3; ++member) plant.controllers.group.crash(member);
    plant.run(20 * kSecond);
    for (Agents::Host& host : plant.agents.hosts()) {
      if (host.node == switch_of(0) && !restarts_their_agent) continue;
      plant.breakdowns.inflict(Breakdowns::Kind::kill, host.node);
    }
    plant.breakdowns.heal();
    for (Member member = 0; member < 3; ++member) plant.controllers.group.start(member);
    plant.run(25 * kSecond);
    ASSERT_LT(plant.record.tables().time_us, plant.world.now() - 10 * kSecond);
    EXPECT_EQ(plant.hears("c", kSecond), Script::Words{"m"});
    const Programs::Log& log = plant.agents.programs.log_of("c");
    for (const auto* frames : {&log.sent, &log.heard})
      EXPECT_EQ(std::ranges::adjacent_find(*frames, std::greater_equal(), &Programs::Frame::instance_us),
                frames->end());
  }
}

}  // namespace
}  // namespace hollowmere::simulation
