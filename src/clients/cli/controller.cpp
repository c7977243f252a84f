#include <fmt/core.h>
#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "api/server.h"
#include "base/containment.h"
#include "base/error.h"
#include "base/log.h"
#include "base/machine.h"
#include "base/priority.h"
#include "cli/command.h"
#include "net/command_socket.h"
#include "net/credentials_watcher.h"
#include "net/own_address.h"
#include "server/controller_host.h"

namespace hollowmere::cli {
namespace {

namespace fs = std::filesystem;

struct Setup {
  server::Membership membership;
  net::Address listen;
  server::Threads threads;
  api::Settings api;
};

server::Membership read_membership(const Arguments& arguments) {
  const auto addresses = net::parse_addresses(arguments.text("--controllers"), net::kClusterPort);
  if (addresses.size() % 2 == 0 || addresses.size() > 5) {
    throw InputError(fmt::format("--controllers must list 1, 3 or 5 addresses, not {}", addresses.size()));
  }
  if (addresses.size() > 1 && !arguments.has("--index")) {
    throw InputError("--index must say which of --controllers this one is, counting from 0");
  }
  const auto self = arguments.has("--index") ? arguments.integer("--index", 0, std::ssize(addresses) - 1) : 0;
  const net::Credentials credentials(arguments.text("--credentials"));
  if (!credentials.identity().controller) {
    throw InputError(arguments.text("--credentials") + " holds an agent's certificate, not a controller's");
  }
  for (const net::Address& address : addresses) credentials.require_safe(address);
  return {static_cast<replica::Member>(self), addresses, credentials};
}

// The one that may do everything, and the one that may only read.
using Tokens = std::pair<std::string, std::string>;

std::string read_token_for_readers(const fs::path& directory) {
  return fs::exists(directory / net::kReadTokenFile) ? net::read_secret(directory / net::kReadTokenFile) : "";
}

void require_distinct(const Tokens& tokens) {
  if (tokens.first == tokens.second) throw InputError("token and read-token must differ");
}

Tokens read_tokens(const fs::path& directory) {
  Tokens tokens{net::read_secret(directory / net::kTokenFile), read_token_for_readers(directory)};
  require_distinct(tokens);
  return tokens;
}

// Takes each file that is good, so that a bad one keeps no other's old secret in force. Then throws the first fault.
bool reload(const fs::path& directory, const net::Credentials& credentials, api::Server& api, Tokens& tokens) {
  std::exception_ptr fault;
  const auto attempt = [&](const auto& step) {
    try {
      step();
    } catch (const std::runtime_error&) {
      if (!fault) fault = std::current_exception();
    }
  };
  Tokens found = tokens;
  bool has_changed = false;
  attempt([&] { found.first = net::read_secret(directory / net::kTokenFile); });
  attempt([&] { found.second = read_token_for_readers(directory); });
  attempt([&] {
    require_distinct(found);
    api.set_tokens(found.first, found.second);
    has_changed = std::exchange(tokens, found) != found;
  });
  attempt([&] { has_changed |= credentials.reload(); });
  if (fault) std::rethrow_exception(fault);
  return has_changed;
}

api::Settings read_api(const Arguments& arguments, const net::Credentials& credentials) {
  const net::Address address = net::parse_address(arguments.text("--api"), net::kApiPort);
  credentials.require_safe(address);
  api::Settings settings{.host = net::address_to_bind(address.host), .port = address.port, .credentials = credentials};
  std::tie(settings.token, settings.read_token) = read_tokens(arguments.text("--credentials"));
  return settings;
}

Setup read_setup(const Arguments& arguments) {
  Setup setup{.membership = read_membership(arguments)};
  setup.api = read_api(arguments, setup.membership.credentials);
  setup.listen = setup.membership.addresses[setup.membership.self];
  if (arguments.has("--listen")) setup.listen = net::parse_address(arguments.text("--listen"), setup.listen.port);
  setup.membership.credentials.require_safe(setup.listen);
  const auto cores = static_cast<std::uint32_t>(usable_cores());
  setup.threads = {.planners = std::min((cores + 1) / 3, 8U),
                   .agents = std::clamp(cores * 3 / 4, std::min(cores, 2U), 8U),
                   .handshakes = std::min(cores, 16U)};
  if (arguments.has("--planners")) setup.threads.planners = arguments.integer("--planners", 0, 64);
  return setup;
}

// Returns once `loop` is stopped, and every thread has ended.
void serve(const Arguments& arguments, const Setup& setup, net::Loop& loop, const server::OnFatal& on_fatal) {
  server::ControllerHost host(arguments.text("--data-dir"), setup.membership, setup.threads);
  const net::Listener listener(loop, setup.listen, setup.membership.credentials,
                               [&](net::Channel channel) { return host.route(channel); });
  host.take_postcards_at(listener.address());
  std::optional<net::CommandSocket> faults;
  if (arguments.has("--fault-socket")) {
    faults.emplace(loop, arguments.text("--fault-socket"), [&](std::string_view line) {
      host.simulate(line);
      log(Level::warning, "fault_simulated", {{"fault", std::string(line)}});
      return "ok";
    });
  }
  api::Server api(host, setup.api);
  const net::CredentialsWatcher watcher([&, tokens = std::pair(setup.api.token, setup.api.read_token)]() mutable {
    return reload(arguments.text("--credentials"), setup.membership.credentials, api, tokens);
  });
  log(Level::info, "started",
      {{"version", HOLLOWMERE_VERSION},
       {"index", setup.membership.self},
       {"listen", listener.address().text()},
       {"api", net::Address{setup.api.host, api.port()}.text()},
       {"tls", setup.membership.credentials.tls() != nullptr},
       {"planners", setup.threads.planners}});
  host.start(on_fatal);
  while (!loop.stopped()) loop.turn();
}

int run_controller(const Arguments& arguments) {
  const Setup setup = read_setup(arguments);
  net::raise_open_file_limit();
  // The tests set this variable, so that no retry can hide a failed check from them.
  set_containment(std::getenv("HOLLOWMERE_STOP_AT_FAILED_CHECK") == nullptr);
  return_free_pages_in_background();
  ask_for_short_slices(100);      // a request wakes a dozen threads in a row
  std::signal(SIGXFSZ, SIG_IGN);  // a limit on file size is then a write error, like a full disk
  net::Loop loop;
  loop.stop_on_signals();
  std::atomic<bool> failed = false;
  const server::OnFatal on_fatal = [&](const std::exception& error) {
    const bool disk = dynamic_cast<const replica::StoreError*>(&error) != nullptr;
    log(Level::error, disk ? "store_failed" : "failed", {{"cause", error.what()}});
    failed = true;
    loop.stop();
  };
  try {
    serve(arguments, setup, loop, on_fatal);
  } catch (const std::exception& error) {
    on_fatal(error);
  }
  log(Level::info, "stopped");
  return failed ? kFailed : kOk;
}

const Registration kController({
    .group = "Real machines",
    .name = "controller",
    .summary = "Run one controller. On an empty directory it joins the others; only init creates a cluster",
    .options = {{"--data-dir", "Where it keeps its log and snapshots", Option::required},
                {"--credentials", "Its directory of credentials, from certs", Option::required},
                {"--controllers", "Every controller's host[:port] for peers and agents, with commas, in one order",
                 Option::optional, "127.0.0.1:7402"},
                {"--index", "Which of --controllers this one is, from 0"},
                {"--api", "Where it serves clients", Option::optional, "127.0.0.1:7401"},
                {"--listen", "Where it listens for peers and agents, if not at its address in --controllers"},
                {"--planners", "Planner threads for repairs; requests get one or two (default: fitted to the cores)"},
                {"--fault-socket", "For drills: a Unix socket on which its owner can cut it off"}},
    .run = run_controller,
});

}  // namespace
}  // namespace hollowmere::cli
