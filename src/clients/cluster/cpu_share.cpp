#include "cluster/cpu_share.h"

#include <fmt/format.h>
#include <fstream>

#include "base/machine.h"
#include "cluster/process.h"

namespace hollowmere::cluster {

void favour_controllers(const Manifest& manifest) {
  constexpr std::size_t kCrowdPerCore = 8;
  constexpr int kNice = -15;
  if (manifest.agents.size() <= kCrowdPerCore * usable_cores()) return;
  for (const Process& controller : manifest.controllers) {
    if (is_running(controller)) std::ofstream(fmt::format("/proc/{}/autogroup", controller.pid)) << kNice;
  }
}

}  // namespace hollowmere::cluster
