#include "simulation/scenes.h"

namespace hollowmere::simulation {

// The record checks plant time at each entry, and the breakdowns check the other chains' cycles at the end.
void play_clock_step(const Scene& scene) {
  World& world = scene.world;
  Group& group = scene.controllers.group;
  scene.clients.admit_steady_chains();
  if (world.percent(50)) scene.clients.rage(world.spread(60 * kMillisecond, 240 * kMillisecond));
  world.run_for(world.between(kSecond, 3 * kSecond));

  const std::uint32_t draw = world.below(4);
  if (draw == 0) {
    const Member member = world.below(group.size());
    world.count(member == group.leader() ? "steps of the leader's clock" : "steps of a follower's clock");
    const Micros step = world.spread(kMillisecond, 3'600 * kSecond);
    world.trace("{} steps its clock by {} us", member, step);
    group[member].process.step_clock(step);
    return world.run_for(3 * kSecond);
  }
  const Micros down_for = world.spread(kMillisecond, kSecond);
  if (draw == 1) {
    world.count("steps of an agent's clock around a restart of all controllers");
    scene.crash_all_controllers(down_for);
  } else if (draw == 2) {
    world.count("steps of an agent's clock around a restart of one controller");
    const Member member = world.below(group.size());
    group.crash(member);
    world.cue_after(down_for, [&group, member] { group.start(member); });
  }
  world.run_for(world.spread(1, down_for + 2 * kSecond));
  scene.breakdowns.step_clock(world.any_of(scene.agents.hosts()).node);
  world.run_for(3 * kSecond);
}

}  // namespace hollowmere::simulation
