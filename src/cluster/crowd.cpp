#include "cluster/crowd.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <algorithm>
#include <array>
#include <fstream>
#include <thread>

#include "base/machine.h"
#include "cluster/process.h"

namespace hollowmere::cluster {
namespace {

namespace fs = std::filesystem;

// Every decision and every repair waits for these. The others have work that can queue, or be done by a sibling.
constexpr std::array<std::string_view, 4> kFirstThreads{"controller", "replica", "log-writer", "agents"};

// With other work on their cores, confined agents would be late, and falsely suspected.
bool machine_is_busy() {
  constexpr int kLooks = 5;
  constexpr int kBusyThreads = 5;
  for (int look = 0; look < kLooks; ++look) {
    double average = 0;
    int running = 0;
    std::ifstream("/proc/loadavg") >> average >> average >> average >> running;
    if (running < kBusyThreads) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return true;
}

void confine_controller(const Process& controller, const cpu_set_t& cores) {
  constexpr int kLowerBy = 8;
  const int usual = getpriority(PRIO_PROCESS, 0);
  std::error_code gone;
  for (fs::directory_iterator task(fmt::format("/proc/{}/task", controller.pid), gone); task != end(task);
       task.increment(gone)) {
    const pid_t thread = std::stoi(task->path().filename());
    sched_setaffinity(thread, sizeof cores, &cores);
    std::string name = read_system_file(task->path() / "comm");
    absl::StripTrailingAsciiWhitespace(&name);
    if (std::ranges::count(kFirstThreads, name) == 0) setpriority(PRIO_PROCESS, thread, usual + kLowerBy);
  }
}

}  // namespace

std::size_t cores_for_controllers(const Manifest& manifest, std::size_t cores) {
  constexpr std::size_t kThrongPerCore = 24;
  constexpr std::size_t kCoresPerController = 4;
  constexpr std::size_t kCoresForClients = 2;
  // What agents use in a burst, and half as much again, since one that is late is taken for dead.
  constexpr double kCoresPerAgent = 0.017;
  constexpr double kCoresForEachNodesFrames = 0.003;
  if (manifest.agents.size() <= kThrongPerCore * cores) return 0;
  const std::size_t wanted = kCoresPerController * manifest.controllers.size() + kCoresForClients;
  double needed = 0;
  for (const Process& agent : manifest.agents) {
    needed += kCoresPerAgent + kCoresForEachNodesFrames * manifest.traffic * static_cast<double>(agent.nodes.size());
  }
  return needed + static_cast<double>(wanted) <= static_cast<double>(cores) ? wanted : 0;
}

void favour_controllers(const Manifest& manifest) {
  constexpr std::size_t kCrowdPerCore = 8;
  constexpr int kNice = -15;
  if (manifest.agents.size() <= kCrowdPerCore * usable_cores()) return;
  for (const Process& controller : manifest.controllers) {
    if (is_running(controller)) std::ofstream(fmt::format("/proc/{}/autogroup", controller.pid)) << kNice;
  }
}

CoreDivision::CoreDivision(const Manifest& manifest) : manifest_(manifest) {
  sched_getaffinity(0, sizeof of_agents_, &of_agents_);
  const std::size_t cores = CPU_COUNT(&of_agents_);
  // Under a quota the cores are shared with others, and none is ours to give.
  std::size_t left = cores == usable_cores() ? cores_for_controllers(manifest, cores) : 0;
  divided_ = left > 0 && !machine_is_busy();
  for (std::size_t core = 0; left > 0; ++core) {
    if (!CPU_ISSET(core, &of_agents_)) continue;
    CPU_CLR(core, &of_agents_);
    CPU_SET(core, &of_controllers_);
    --left;
  }
}

void CoreDivision::confine_agents() const {
  for (const Process& agent : manifest_.agents) {
    if (divided_ && is_running(agent)) sched_setaffinity(agent.pid, sizeof of_agents_, &of_agents_);
  }
}

void CoreDivision::confine_controllers() const {
  for (const Process& controller : manifest_.controllers) {
    if (divided_ && is_running(controller)) confine_controller(controller, of_controllers_);
  }
}

}  // namespace hollowmere::cluster
