#include "cluster/members.h"

#include <fmt/format.h>
#include <algorithm>

#include "cluster/grouping.h"
#include "cluster/process.h"
#include "net/issuer.h"

namespace hollowmere::cluster {
namespace {

namespace fs = std::filesystem;

constexpr int kCertificateDays = net::kMostDaysForSafari;

net::Issuer issuer(const Manifest& manifest) { return {manifest.credentials(), kCertificateDays}; }

Process describe(const Manifest& manifest, const std::string& command, std::size_t number,
                 const fs::path& credentials) {
  const std::string name = fmt::format("{}-{}", command, number);
  Process process{.log = manifest.dir / "logs" / (name + ".log"), .fault_socket = manifest.dir / "faults" / name};
  process.argv = {own_program(), command, "--controllers", manifest.members};
  process.argv.insert(process.argv.end(), {"--credentials", credentials, "--fault-socket", process.fault_socket});
  return process;
}

// An agent keeps its address, so that its neighbours hear it at once after a restart. Hundreds of ports on 127.0.0.1
// would not all stay free while the cluster is down, so each cluster's agents have a loopback address of their own,
// made from a port that only this cluster holds.
std::string next_agent_address(Manifest& manifest) {
  constexpr int kFirstPort = 10'000;
  const int own = std::stoi(manifest.members.substr(manifest.members.rfind(':') + 1));
  const std::uint32_t address = 127U << 24 | static_cast<std::uint32_t>(own) << 8 | 1U;
  for (int port = 0; (port = kFirstPort + static_cast<int>(manifest.agents_made)) <= 65'535; ++manifest.agents_made) {
    if (is_free_for_datagrams(address, port)) return fmt::format("127.{}.{}.1:{}", own >> 8, own & 255, port);
  }
  throw std::runtime_error("no free port for an agent");
}

}  // namespace

void make_credentials(Manifest& manifest, bool tls) {
  if (!tls) net::make_loopback_credentials(manifest.credentials());
  const fs::path folder = tls ? issuer(manifest).client() : manifest.credentials();
  manifest.token = net::read_secret(folder / net::kTokenFile);
  if (tls) manifest.ca = folder / net::kAuthorityFile;
}

void add_controllers(Manifest& manifest, std::size_t count, PortClaim& ports) {
  const bool tls = !manifest.ca.empty();
  const auto address = [&] { return fmt::format("127.0.0.1:{}", ports.pick()); };
  for (std::size_t i = 0; i < count; ++i) manifest.members += (i == 0 ? "" : ",") + address();
  for (std::size_t i = 0; i < count; ++i) {
    const fs::path credentials = tls ? issuer(manifest).controller(i, {}) : manifest.credentials();
    Process& process = manifest.controllers.emplace_back(describe(manifest, "controller", i, credentials));
    const std::string api = address();
    process.url = (tls ? "https://" : "http://") + api;
    process.data_dir = manifest.dir / fmt::format("controller-{}", i);
    process.argv.insert(process.argv.end(),
                        {"--index", std::to_string(i), "--api", api, "--data-dir", process.data_dir});
  }
}

void add_agent(Manifest& manifest, std::vector<std::string> nodes) {
  const std::string address = next_agent_address(manifest);
  const std::size_t number = manifest.agents_made++;
  const fs::path credentials =
      manifest.ca.empty() ? manifest.credentials() : issuer(manifest).agent(std::to_string(number), nodes);
  Process& process = manifest.agents.emplace_back(describe(manifest, "agent", number, credentials));
  process.argv.insert(process.argv.end(), {"--listen", address, "--traffic", fmt::to_string(manifest.traffic)});
  for (const std::string& node : nodes) {
    const bool like_an_option = node.starts_with('-');
    if (!like_an_option && &node == nodes.data()) process.argv.emplace_back("--nodes");
    process.argv.push_back(like_an_option ? "--nodes=" + node : node);
  }
  process.nodes = std::move(nodes);
  give_program_socket(manifest, process);
}

void give_program_socket(const Manifest& manifest, Process& agent) {
  if (std::ranges::count(agent.argv, "--program-socket") > 0) return;
  const fs::path socket = manifest.dir / "programs" / fs::path(agent.fault_socket).filename();
  agent.argv.insert(std::ranges::find(agent.argv, "--listen"), {"--program-socket", socket});
}

void add_agents(Manifest& manifest, const Plant* plant, const std::vector<std::string>& hosts, std::size_t count) {
  for (std::vector<std::string>& group : share_out(plant, hosts, count)) add_agent(manifest, std::move(group));
}

}  // namespace hollowmere::cluster
