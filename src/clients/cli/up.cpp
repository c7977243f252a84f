#include "cli/up.h"

#include "base/error.h"
#include "cli/terminal.h"
#include "client/interrupt.h"

namespace hollowmere::cli {
namespace {

std::string directory_of(const Arguments& arguments) {
  std::string dir = arguments.has("--dir") ? arguments.text("--dir") : environment("HOLLOWMERE_DIR");
  if (dir.empty()) throw InputError("which cluster? Give --dir, or set HOLLOWMERE_DIR");
  return dir;
}

int up(const Arguments& arguments) {
  client::catch_interrupts();
  const Micros began = monotonic_now();
  cluster::UpOptions options = up_options(arguments);
  options.dir = directory_of(arguments);
  options.plant_file = arguments.text("PLANT");
  options.backup = arguments.text("--backup");
  options.timeout_us = arguments.duration("--timeout");
  const cluster::Manifest manifest = cluster::up(options, remark);
  std::vector<std::string> urls(manifest.controllers.size());
  std::ranges::transform(manifest.controllers, urls.begin(), &cluster::Process::url);
  if (arguments.json()) {
    print_json({{"dir", manifest.dir.string()},
                {"endpoints", boost::json::array(urls.begin(), urls.end())},
                {"agents", manifest.agents.size()},
                {"live_page", manifest.live_page()}});
    return kOk;
  }
  say("Ready in {:.1f} s: {} and {}.", static_cast<double>(monotonic_now() - began) / kSecond,
      counted(urls.size(), "controller"), counted(manifest.agents.size(), "agent process"));
  Table table;
  table.add({"Endpoints", fmt::format("{}", fmt::join(urls, ","))});
  table.add({"Live page", manifest.live_page()});
  table.add({"For other commands", "export HOLLOWMERE_DIR=" + manifest.dir.string()});
  table.print("  ");
  return kOk;
}

int down(const Arguments& arguments) {
  const std::string dir = directory_of(arguments);
  const std::size_t stopped = cluster::down(dir);
  if (arguments.json()) {
    print_json(boost::json::object{{"stopped", stopped}});
  } else {
    say("Stopped {}. The data stays in {}.", counted(stopped, "process"), dir);
  }
  return kOk;
}

const Registration kUp({
    "On this machine",
    "up",
    "Start a whole cluster on loopback, or resume one, and wait until it is ready",
    {{"PLANT", "The plant's file; a cluster that resumes keeps its own, and a backup has one"},
     {"--dir", "Where it keeps its data, logs and cluster.json [$HOLLOWMERE_DIR]"},
     {"--controllers", "1, 3 or 5 [default: 3]"},
     {"--agents", "Agent processes [default: one for each edge node and switch, if the machine can carry that]"},
     {"--traffic", "The share of chains that carry simulated frames [default: 1]"},
     {"--planners", "Each controller's --planners [default: fitted to the cores]"},
     {"--tls", "Use certificates, as separate machines would", Option::flag},
     {"--backup", "Start a new cluster from this file of `backup`"},
     {"--timeout", "How long to wait for it", Option::optional, "120s"}},
    up,
});

const Registration kDown({
    "On this machine",
    "down",
    "Stop a cluster that `up` started, and keep its data",
    {{"--dir", "Its directory [$HOLLOWMERE_DIR]"}},
    down,
});

}  // namespace

cluster::UpOptions up_options(const Arguments& arguments) {
  cluster::UpOptions options{.dir = arguments.text("--dir"), .tls = arguments.has("--tls")};
  if (arguments.has("--controllers")) options.controllers = arguments.integer("--controllers", 1, 5);
  if (options.controllers.value_or(1) % 2 == 0) throw InputError("--controllers must be 1, 3 or 5");
  if (arguments.has("--agents")) options.agents = arguments.integer("--agents", 1, 100'000);
  if (arguments.has("--traffic")) options.traffic = arguments.number("--traffic", 0, 1);
  if (arguments.has("--planners")) options.planners = arguments.integer("--planners", 0, 64);
  return options;
}

}  // namespace hollowmere::cli
