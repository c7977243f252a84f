#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <algorithm>

#include "agent_host/agent_process.h"
#include "base/error.h"
#include "cli/command.h"
#include "net/loop.h"
#include "self_timing/self_timing.h"

namespace hollowmere::cli {
namespace {

agent::Settings settings_of(const Arguments& arguments) {
  return {.nodes = arguments.list("--nodes"),
          .traffic = arguments.number("--traffic", 0, 1),
          .tick_us = arguments.integer("--tick-ms", 1, 20) * kMillisecond,
          .silent_ticks = static_cast<std::int32_t>(arguments.integer("--silent-ticks", 2, 25))};
}

// An agent whose controllers are on other machines has neighbours there too, which cannot reach loopback.
net::Address default_listen(const agent_host::AgentOptions& options) {
  const std::vector<net::Address> hints = options.advertise ? std::vector{*options.advertise} : options.controllers;
  if (std::ranges::all_of(hints, &net::Address::loopback)) return {"127.0.0.1"};
  const auto is_ipv6 = [](const net::Address& address) { return address.host.find(':') != std::string::npos; };
  return {std::ranges::any_of(hints, is_ipv6) ? "::" : "0.0.0.0", options.advertise.value_or(net::Address{}).port};
}

// Splits the entries of `nodes` at their commas, if the complaint names one that has some. Says whether it did.
bool split_at_commas(std::vector<std::string>& nodes, std::string_view complaint) {
  const auto is_rejected_list = [&](const std::string& given) {
    return given.find(',') != std::string::npos && complaint.find(given) != std::string_view::npos;
  };
  if (std::ranges::none_of(nodes, is_rejected_list)) return false;
  for (const std::string& given : std::exchange(nodes, {})) {
    for (const auto node : absl::StrSplit(given, ',', absl::SkipEmpty())) nodes.emplace_back(node);
  }
  return !nodes.empty();
}

// For tests of overload, HOLLOWMERE_OVERBOOK makes the agent claim to be so many times faster than it is.
Machine timed_machine(const agent_host::AgentOptions& options) {
  const char* given = std::getenv("HOLLOWMERE_OVERBOOK");  // NOLINT(concurrency-mt-unsafe): it has one thread yet
  std::int32_t times = 1;
  if (given != nullptr && (!absl::SimpleAtoi(given, &times) || times < 1))
    throw InputError("HOLLOWMERE_OVERBOOK must be a whole number from 1 on");
  Machine machine = self_timing::time_this_machine(options.programs.socket.parent_path(), !options.listen.loopback());
  for (const auto [name, cost] : kMachineCosts) machine.*cost /= times;
  machine.kind += times;
  return machine;
}

int run_agent(const Arguments& arguments) {
  agent_host::AgentOptions options{
      .settings = settings_of(arguments),
      .controllers = net::parse_addresses(arguments.text("--controllers"), net::kClusterPort),
      .credentials = arguments.text("--credentials"),
      .fault_socket = arguments.text("--fault-socket"),
      .programs = {arguments.text("--program-socket"), arguments.text("--program-group")},
      .data_dir = arguments.text("--data-dir")};
  if (arguments.has("--advertise")) options.advertise = net::parse_address(arguments.text("--advertise"), 0);
  options.listen =
      arguments.has("--listen") ? net::parse_address(arguments.text("--listen"), 0) : default_listen(options);
  options.payload_port = arguments.integer("--payload-port", 0, UINT16_MAX);
  options.injects_jitter = arguments.has("--inject-jitter");
  if (options.settings.nodes.empty()) throw InputError("--nodes must name at least one switch or edge node");
  net::raise_open_file_limit();
  options.settings.machine = timed_machine(options);
  try {
    agent_host::run_agent(options);
  } catch (const InputError& rejection) {
    // A node's id may itself hold a comma, so "a,b" is a list only if the cluster does not take it for one node.
    if (!split_at_commas(options.settings.nodes, rejection.what())) throw;
    agent_host::run_agent(options);
  }
  return kOk;
}

const Registration kAgent({
    "Real machines",
    "agent",
    "Run the agent of one or more switches and edge nodes",
    {{"--controllers", "Every controller's HOST:PORT, with commas between", Option::required},
     {"--nodes",
      "The switches and edge nodes that it hosts, with spaces or commas between; devices follow their first switch",
      Option::list},
     {"--credentials", "The directory with the cluster's secret and this agent's certificate", Option::required},
     {"--listen",
      "HOST:PORT for UDP from its neighbours; port 0 picks a free one [default: 0.0.0.0:0, or 127.0.0.1:0 if the "
      "controllers are on loopback]"},
     {"--advertise", "HOST:PORT at which its neighbours reach it [default: --listen]"},
     {"--traffic", "The share of chains that carry frames; the same on every agent", Option::optional, "1.0"},
     {"--program-socket",
      "A Unix socket for sources, stages and sinks; each node gets a link to it in the same folder"},
     {"--program-group", "A group whose members may use that socket [default: only the agent's user]"},
     {"--data-dir", "A directory of its own, in which it leaves plant time and the stages' states, for after a boot"},
     {"--payload-port", "The UDP port for attached chains' frames; 0 picks a free one", Option::optional, "0"},
     {"--inject-jitter", "Add the plant's delays and jitter to the real ones of attached chains", Option::flag},
     {"--fault-socket", "A Unix socket through which `replay` can simulate faults"},
     {"--tick-ms", "How often frames and keep-alives are sent; the same on every agent", Option::optional,
      std::to_string(agent::Settings{}.tick_us / kMillisecond)},
     {"--silent-ticks", "After how many ticks without a keep-alive a link is reported", Option::optional,
      std::to_string(agent::Settings{}.silent_ticks)}},
    run_agent,
});

}  // namespace
}  // namespace hollowmere::cli
