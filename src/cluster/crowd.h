#pragma once

// Keeps a crowd of agents on one machine from holding up the controllers. It lasts as long as the processes do.

#include <sched.h>
#include <cstddef>

#include "cluster/manifest.h"

namespace hollowmere::cluster {

// How many of the cores the agents should stay off. None, unless they are very many and still have room on the rest.
std::size_t cores_for_controllers(const Manifest& manifest, std::size_t cores);

// Linux shares the cores equally between sessions, so beside a thousand agents all of a controller's threads together
// get the share of one agent. This gives the controllers' sessions more, which takes root; otherwise it does nothing.
void favour_controllers(const Manifest& manifest);

// Gives each side cores of its own, if cores_for_controllers says so and the machine has no other work. Otherwise an
// agent's tick interrupts a controller's thread thousands of times a second. Make it before starting any process.
class CoreDivision {
 public:
  explicit CoreDivision(const Manifest& manifest);

  // Agents that are moved in their sleep all wake on one core, and are late. So call it before any controller judges.
  void confine_agents() const;
  // Once they are ready, and have all their threads.
  void confine_controllers() const;

 private:
  const Manifest& manifest_;
  bool divided_ = false;
  cpu_set_t of_agents_{};
  cpu_set_t of_controllers_{};
};

}  // namespace hollowmere::cluster
