#include "cluster/local.h"

#include <absl/container/flat_hash_set.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <unistd.h>
#include <csignal>

#include "base/error.h"
#include "client/calls.h"
#include "client/interrupt.h"
#include "cluster/cpu_share.h"
#include "cluster/fault_socket.h"
#include "cluster/grouping.h"
#include "cluster/members.h"
#include "cluster/ports.h"
#include "cluster/process.h"
#include "format/plant_limits.h"
#include "format/read.h"
#include "format/write.h"
#include "server/backup.h"

namespace hollowmere::cluster {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;

// Keeps two commands from starting or stopping one cluster at once.
class DirectoryLock {
 public:
  explicit DirectoryLock(const fs::path& dir) : descriptor_(open(dir.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC)) {
    if (descriptor_ < 0) throw InputError(fmt::format("{}: {}", dir.string(), std::strerror(errno)));
    flock(descriptor_, LOCK_EX);
  }
  ~DirectoryLock() { close(descriptor_); }
  DirectoryLock(const DirectoryLock&) = delete;
  DirectoryLock& operator=(const DirectoryLock&) = delete;

 private:
  int descriptor_;
};

// Why a controller is not ready, or nothing.
std::string unreadiness(const client::Response& response, bool with_agents) {
  if (response.status != 200) return client::ApiError(response).what();
  const json::value view = client::body_of(response);
  if (client::flag_of(view, "quarantined")) return "it has not caught up with the others";
  if (client::field_of(view, "leader").is_null()) return "it knows of no leader";
  for (const json::value& problem : client::list_of(view, "attention")) {
    if (client::text_of(problem, "kind") == "quarantined") return "it has not heard that all others have caught up";
  }
  if (!with_agents || client::flag_of(view, "ready")) return "";
  for (const json::value& part : client::list_of(view, "parts")) {
    const std::string node = client::text_of(part, "node");
    const std::string condition = client::text_of(part, "condition");
    if (!node.empty() && condition != "healthy") return fmt::format("node {} is {}", format::quote(node), condition);
  }
  return "it does not hear every agent";
}

// A process has exited because another program had its port.
struct PortTaken : std::runtime_error {
  using runtime_error::runtime_error;
};

void require_running(const std::vector<Process>& processes) {
  const auto dead = std::ranges::find_if_not(processes, is_running);
  if (dead == processes.end()) return;
  const std::string why = obituary(*dead);
  if (why.find(std::strerror(EADDRINUSE)) != std::string::npos) throw PortTaken(why);
  throw std::runtime_error(why);
}

void await_controllers(const Manifest& manifest, Micros end, bool with_agents) {
  for (std::size_t i = 0; i < manifest.controllers.size(); ++i) {
    client::Settings settings = manifest.client_settings().only(i);
    settings.patience_us = 2 * kSecond;
    settings.wait_for_controllers = false;
    client::Client client(settings);
    for (std::string why; !(why = unreadiness(client.call({.target = "/v1/cluster"}), with_agents)).empty();) {
      require_running(manifest.controllers);
      if (with_agents) require_running(manifest.agents);
      if (monotonic_now() > end) {
        throw std::runtime_error(fmt::format("controller {} was not ready in time: {}. The logs are in {}", i, why,
                                             (manifest.dir / "logs").string()));
      }
      client.loop().run_for(20 * kMillisecond);
    }
  }
}

// Null for a cluster that resumes with none named.
PlantPtr plant_of(const UpOptions& options) {
  const bool resumes = Manifest::exists(options.dir);
  if (options.backup.empty()) {
    if (!options.plant_file.empty()) {
      PlantPtr plant = format::load_plant(options.plant_file);
      if (!resumes) format::PlantLimits().check(*plant);
      return plant;
    }
    if (resumes) return nullptr;
    throw InputError(fmt::format("{} holds no cluster to resume, so name a plant's file", options.dir.string()));
  }
  if (resumes) throw InputError("a backup can only be restored into a new directory");
  if (!options.plant_file.empty()) throw InputError("a backup has its own plant, so leave the plant's file out");
  return format::naming(options.backup, [&] {
    if (!fs::is_regular_file(options.backup)) throw InputError("is not a file");
    return server::decode_backup(format::read_bytes(options.backup)).tables.plant;
  });
}

// One run of `up`.
class Launch {
 public:
  Launch(const UpOptions& options, const Progress& progress, PlantPtr plant)
      : options_(options), progress_(progress), plant_(std::move(plant)), fresh_(!Manifest::exists(options.dir)) {}

  Manifest run() {
    const Micros end = monotonic_now() + options_.timeout_us;
    fresh_ ? lay_out() : resume();
    if (options_.planners) set_planners();
    try {
      for (const char* folder : {"logs", "faults"}) fs::create_directory(manifest_.dir / folder);
      if (fresh_) seed();
      // Agents first: controllers that heard only some of them would find the others failed.
      start_missing(manifest_.agents, started_agents_);
      start_missing(manifest_.controllers, started_controllers_);
      if (!fresh_) {
        // One that has just been started has no cut, and is rejected if the plant has lost its node.
        end_cuts(manifest_.controllers, old_agents());
        const PlantPtr running = follow_plant(end);
        for (const Process& agent : old_agents()) restore_parts(agent, *running);
      }
      await_controllers(manifest_, end, true);
    } catch (...) {
      undo();
      throw;
    }
    return manifest_;
  }

 private:
  [[nodiscard]] bool was_running(const Process& agent) const {
    return std::ranges::count(started_agents_, agent.pid, &Process::pid) == 0;
  }

  [[nodiscard]] std::vector<Process> old_agents() const {
    std::vector<Process> agents = manifest_.agents;
    std::erase_if(agents, [this](const Process& agent) { return !was_running(agent); });
    return agents;
  }

  void lay_out() {
    manifest_ = {.dir = fs::canonical(options_.dir), .traffic = options_.traffic.value_or(1)};
    make_credentials(manifest_, options_.tls);
    add_controllers(manifest_, options_.controllers.value_or(3), ports_);
    for (const Process& controller : manifest_.controllers) {
      if (!fs::exists(controller.data_dir)) continue;
      throw InputError(fmt::format("{} is there, but no cluster.json: choose another directory", controller.data_dir));
    }
    const std::vector<std::string> hosts = hosts_of(*plant_);
    add_agents(manifest_, plant_.get(), hosts, options_.agents.value_or(agents_for(hosts.size())));
  }

  // Only one member is seeded: the others copy it, so that there can never be two beginnings.
  void seed() {
    for (const Process& controller : manifest_.controllers) {
      fs::create_directory(controller.data_dir);
      fs::permissions(controller.data_dir, fs::perms::owner_all);
    }
    // The plant may have come through a pipe, which can be read only once.
    const fs::path first_plant = manifest_.dir / "first-plant.json";
    format::save_text(first_plant, text_of(*plant_));
    const bool restores = !options_.backup.empty();
    run_to_end({.argv = {own_program(), "init", "--data-dir", manifest_.controllers.front().data_dir,
                         restores ? "--backup" : "--plant", restores ? fs::absolute(options_.backup) : first_plant},
                .log = manifest_.dir / "logs" / "init.log"});
    fs::remove(first_plant);
  }

  void resume() {
    manifest_ = Manifest::load(options_.dir);
    if (options_.controllers.value_or(manifest_.controllers.size()) != manifest_.controllers.size()) {
      throw InputError(fmt::format("this cluster has {} controllers; for another number, start a copy with up --backup",
                                   manifest_.controllers.size()));
    }
    if (options_.tls && manifest_.ca.empty()) throw InputError("this cluster was made without --tls");
    find_again(manifest_.controllers);
    find_again(manifest_.agents);
    for (Process& agent : manifest_.agents) {
      if (!is_running(agent)) give_program_socket(manifest_, agent);
    }
    regroup();
  }

  // The agents' nodes are listed with neighbours side by side, so they can be shared out again without the plant.
  void regroup() {
    std::vector<std::string> hosts;
    for (const Process& agent : manifest_.agents) hosts.insert(hosts.end(), agent.nodes.begin(), agent.nodes.end());
    const std::size_t count = std::min(options_.agents.value_or(manifest_.agents.size()), hosts.size());
    if (count == manifest_.agents.size() && options_.traffic.value_or(manifest_.traffic) == manifest_.traffic) return;
    if (std::ranges::any_of(manifest_.agents, is_running)) {
      progress_("The agents are running, so --agents and --traffic stay as they were until after `down`.");
      return;
    }
    manifest_.traffic = options_.traffic.value_or(manifest_.traffic);
    manifest_.agents.clear();
    add_agents(manifest_, plant_.get(), hosts, count);
  }

  // A controller that is running is known by its arguments, so it keeps them.
  void set_planners() {
    for (Process& controller : manifest_.controllers) {
      if (is_running(controller)) continue;
      controller.argv.erase(std::ranges::find(controller.argv, "--planners"), controller.argv.end());
      controller.argv.insert(controller.argv.end(), {"--planners", std::to_string(*options_.planners)});
    }
  }

  void start_missing(std::vector<Process>& processes, std::vector<Process>& started) {
    // Saved first, so that `down` can find them all even if we are killed.
    manifest_.save();
    for (Process& process : processes) {
      client::throw_if_interrupted();
      send_signal(process, SIGCONT);
      if (is_running(process)) continue;
      process.argv.front() = own_program();
      start(process);
      started.push_back(process);
    }
    favour_controllers(manifest_);
    manifest_.save();
  }

  // The running plant may have gained or lost nodes since the agents were shared out. Returns it.
  PlantPtr follow_plant(Micros end) {
    await_controllers(manifest_, end, false);
    client::Client client(manifest_.client_settings());
    PlantPtr running = client::fetch_plant(client);
    if (plant_ && text_of(*running) != text_of(*plant_)) {
      progress_(fmt::format("The cluster keeps its own plant, which differs from {}. `hollowmere plant -f` changes it.",
                            options_.plant_file.string()));
    }
    std::vector<std::string> hosts = hosts_of(*running);
    const std::size_t allowance = options_.agents.value_or(agents_for(hosts.size()));
    absl::flat_hash_set<std::string> unhosted(hosts.begin(), hosts.end());
    for (const Process& agent : std::exchange(manifest_.agents, {})) {
      std::vector<std::string> kept = agent.nodes;
      std::erase_if(kept, [&](const std::string& node) { return unhosted.erase(node) == 0; });
      // An agent goes on without a node that was removed, and a restart would cost its other nodes' chains cycles.
      if (kept == agent.nodes || (was_running(agent) && !kept.empty())) {
        manifest_.agents.push_back(agent);
        continue;
      }
      stop({&agent, 1}, SIGTERM);
      if (!kept.empty()) add_agent(manifest_, std::move(kept));
    }
    std::erase_if(hosts, [&](const std::string& node) { return !unhosted.contains(node); });
    add_agents(manifest_, running.get(), hosts,
               std::max(allowance, manifest_.agents.size() + 1) - manifest_.agents.size());
    start_missing(manifest_.agents, started_agents_);
    return running;
  }

  void undo() {
    stop(started_controllers_, SIGTERM);
    stop(started_agents_, SIGTERM);
    if (!fresh_) return;
    // No client has been told of this cluster. The logs stay, and the next `up` starts afresh.
    for (const Process& controller : manifest_.controllers) fs::remove_all(controller.data_dir);
    fs::remove(manifest_.dir / "cluster.json");
  }

  static std::string text_of(const Plant& plant) {
    std::string text;
    format::write_layout(text, plant.layout());
    return text;
  }

  const UpOptions& options_;
  const Progress& progress_;
  PlantPtr plant_;
  bool fresh_;
  PortClaim ports_;
  Manifest manifest_;
  std::vector<Process> started_controllers_;
  std::vector<Process> started_agents_;
};

}  // namespace

Manifest up(const UpOptions& options, const Progress& progress) {
  const PlantPtr plant = plant_of(options);
  std::error_code error;
  if (fs::create_directories(options.dir, error)) fs::permissions(options.dir, fs::perms::owner_all);
  if (error) throw InputError(fmt::format("{}: {}", options.dir.string(), error.message()));
  const DirectoryLock lock(options.dir);
  // Any program can take a port between its choice and its use. A new cluster then starts over with other ports. One
  // that resumes cannot, since its clients know its addresses.
  constexpr int kMostLaunches = 5;
  for (int launches = 1;; ++launches) {
    try {
      return Launch(options, progress, plant).run();
    } catch (const PortTaken&) {
      if (Manifest::exists(options.dir) || launches == kMostLaunches) throw;
    }
  }
}

std::size_t down(const fs::path& dir) {
  const DirectoryLock lock(dir);
  const Manifest manifest = Manifest::load(dir);
  // Controllers first, or they would take the agents' end for a failure and revoke chains.
  const std::size_t controllers = stop(manifest.controllers, SIGTERM);
  return controllers + stop(manifest.agents, SIGTERM);
}

void await_ready(const Manifest& manifest, Micros timeout_us) {
  await_controllers(manifest, monotonic_now() + timeout_us, true);
}

}  // namespace hollowmere::cluster
