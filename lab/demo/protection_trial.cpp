#include "demo/protection_trial.h"

#include <fmt/core.h>
#include <algorithm>
#include <map>

#include "client/calls.h"
#include "format/read.h"
#include "model/timers.h"
#include "replay/fault_injector.h"

namespace hollowmere::lab {
namespace {

constexpr Micros kWithoutControllers = kSecond;
constexpr Micros kRecovery = 60 * kSecond;

std::vector<ChainPtr> fetch_chains(client::Client& client, const Plant& plant) {
  std::vector<ChainPtr> chains;
  const boost::json::value ledger = client::get(client, "/v1/ledger");
  for (const boost::json::value& status : client::list_of(ledger, "chains"))
    chains.push_back(std::make_shared<const Chain>(format::read_status(status, plant)));
  return chains;
}

std::map<NodeIndex, std::vector<ChainPtr>> protected_chains_by_node(const std::vector<ChainPtr>& chains) {
  std::map<NodeIndex, std::vector<ChainPtr>> by_node;
  for (const ChainPtr& chain : chains) {
    if (chain->state != State::running || chain->spec->protection == Protection::none || chain->protection_missing)
      continue;
    const std::vector<Hop>& hops = chain->grants.front().grant->hops;
    const auto job = std::ranges::find_if_not(hops, is_link_resource, &Hop::resource);
    if (job != hops.end()) by_node[index_of_resource(job->resource)].push_back(chain);
  }
  return by_node;
}

// Jitter costs a cycle now and then with no failure at all.
std::map<std::string, std::uint64_t> cycles_lost(client::Client& client) {
  std::map<std::string, std::uint64_t> lost;
  for (const Delivery& chain : client::deliveries_in(client.call({"GET", "/v1/delivery"})))
    lost[chain.id] = chain.cycles() - chain.on_time - chain.jitter;
  return lost;
}

}  // namespace

PromiseCheck try_protection(const TemporaryCluster& cluster, const PlantPtr& plant) {
  client::Client client(cluster.manifest().client_settings());
  const auto by_node = protected_chains_by_node(fetch_chains(client, *plant));
  if (by_node.empty()) return {"Protected", false, "no chain has the protection that it asked for"};
  const auto& [node, chains] =
      *std::ranges::max_element(by_node, {}, [](const auto& one) { return one.second.size(); });
  std::map<std::string, std::uint64_t> before = cycles_lost(client);

  FaultInjector injector(cluster.manifest(), plant);
  injector.apply({.op = Event::Op::fail, .controllers = {"all"}});
  injector.apply({.op = Event::Op::fail, .kill = true, .nodes = {node}});
  client.loop().run_for(kWithoutControllers);
  injector.apply({.op = Event::Op::restore, .controllers = {"all"}});
  client.loop().run_for(micros(timers::kPromise));
  injector.apply({.op = Event::Op::restore, .nodes = {node}});
  cluster::await_ready(cluster.manifest(), kRecovery);

  std::map<std::string, std::uint64_t> after = cycles_lost(client);
  std::uint64_t most_lost = 0;
  std::size_t broken = 0;
  for (const ChainPtr& chain : chains) {
    const std::uint64_t lost = after[chain->id()] - std::min(after[chain->id()], before[chain->id()]);
    most_lost = std::max(most_lost, lost);
    const bool runs = client::text_of(client::get(client, client::chain_path(chain->id())), "state") == "running";
    broken += runs && static_cast<Micros>(lost) * chain->spec->period_us <= chain->gap_us ? 0 : 1;
  }
  return {"Protected", broken == 0,
          fmt::format(
              "{} crashed with no controller running; its {} protected chains lost at most {} cycles, and {} lost more "
              "than their statuses allow",
              plant->nodes()[node].id, chains.size(), most_lost, broken)};
}

}  // namespace hollowmere::lab
