// An agent that restarts has a new key, which a neighbour that has lost the controllers cannot learn.

#include "model/timers.h"
#include "simulation/coincidences.h"

namespace hollowmere::simulation {
namespace {

struct Restart {
  NodeIndex node;
  Micros after_cut_us;
  Micros lasts_us;
};

// The chain's sink is on the switch that is cut off, so it has no other place.
void expect_revoked_in_time(std::uint64_t seed, const Restart& restart) {
  SCOPED_TRACE(fmt::format("node {} is away for {} us, {} us after the cut", restart.node, restart.lasts_us,
                           restart.after_cut_us));
  Script plant(seed);
  Spec spec = plant.line("press", "");
  spec.attached = false;
  spec.stages[0].on = {edge_of(1)};
  spec.sink = plc_of(1);
  plant.admit(spec);
  plant.run(2 * kSecond + plant.world.between(0, 100 * kMillisecond));
  plant.breakdowns.inflict(Breakdowns::Kind::cut_management, switch_of(1));
  plant.run(restart.after_cut_us);
  const Micros killed_at = plant.world.now();
  Agents::Host& host = plant.agents.host_of(restart.node);
  plant.agents.kill(host, true);
  // The simulated agents have no keys.
  const Agents::Host& cut_off = plant.agents.host_of(switch_of(1));
  plant.agents.impair(host, cut_off, {.loss = 1});
  plant.agents.impair(cut_off, host, {.loss = 1});
  plant.world.after(restart.lasts_us, [&] { plant.agents.start(host); });
  Micros running_us = 0;
  while (plant.status("press")->state != State::revoked && plant.world.now() < killed_at + 4 * kSecond) {
    if (plant.status("press")->state == State::running) running_us = plant.world.now() - killed_at;
    plant.run(10 * kMillisecond);
  }
  EXPECT_LE(running_us, restart.lasts_us + micros(timers::kOverdueAfter + timers::kHeartbeatEvery));
  EXPECT_LE(plant.world.now() - killed_at, micros(timers::kPromise));
}

TEST_P(Coincidences, ARestartBesideASwitchThatIsCutOffIsAFailureLikeAnyOther) {
  for (const NodeIndex node : {edge_of(1), switch_of(0)}) {
    for (const Micros after_cut_us : {2 * kSecond, 50 * kMillisecond}) {
      for (const Micros lasts_us : {5 * kMillisecond, 100 * kMillisecond, 500 * kMillisecond})
        expect_revoked_in_time(GetParam(), {node, after_cut_us, lasts_us});
    }
  }
}

}  // namespace
}  // namespace hollowmere::simulation
