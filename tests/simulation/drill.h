#pragma once

#include <vector>

#include "simulation/clients.h"

namespace hollowmere::simulation {

// One lasting breakdown, with all that could delay its repair timed around it: faults of a minority of controllers,
// a plant change, and agents that are short of processor time. A storm seldom leaves a majority alone for two seconds,
// so it seldom puts that promise to the test. Here it always applies.
class Drill {
 public:
  Drill(World& world, Controllers& controllers, Agents& agents, Breakdowns& breakdowns, Clients& clients)
      : world_(world), controllers_(controllers), agents_(agents), breakdowns_(breakdowns), clients_(clients) {}

  // Returns when the two seconds are up and the controllers' faults are over.
  void run(World::Action strike);
  // The same, but controllers fall silent one after another, each as soon as the majority can spare it.
  void run_rolling();

 private:
  void harm_a_controller();
  void roll(Micros longest, Micros until);
  void once_caught_up(Member member, World::Action action);
  void restart(Member member, Micros down_for);
  void pause(Member member, Micros duration);
  void cut_from_agents(Member member, Micros duration);
  void cut(Member member, Micros duration);
  void starve(Agents::Host& host, Micros longest, Micros until);

  World& world_;
  Controllers& controllers_;
  Agents& agents_;
  Breakdowns& breakdowns_;
  Clients& clients_;
  std::vector<Member> harmed_;
};

}  // namespace hollowmere::simulation
