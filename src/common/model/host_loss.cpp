#include "model/host_loss.h"

#include <fmt/format.h>
#include <algorithm>

#include "model/protection.h"
#include "model/segment.h"

namespace hollowmere {

bool HostLoss::runs_stage() const { return std::ranges::any_of(hosts, &Host::runs_stage); }

std::string HostLoss::describe(const Plant& plant) const {
  std::vector<std::string> places;
  std::string last_hosts;
  bool can_move = false;
  for (const Host& host : hosts) {
    const std::string& id = plant.nodes()[host.node].id;
    std::vector<std::string_view> ids;
    ids.reserve(host.devices.size());
    for (const NodeIndex device : host.devices) ids.emplace_back(plant.nodes()[device].id);
    places.push_back(
        fmt::format("{} hosts {}{}", id, fmt::join(ids, ", "), host.runs_stage ? " and runs a stage" : ""));
    const auto bound =
        std::ranges::find(host.devices, 1U, [&](NodeIndex one) { return plant.nodes()[one].hosts.size(); });
    can_move = can_move || bound == host.devices.end();
    if (bound != host.devices.end())
      last_hosts +=
          fmt::format(" {} has no other host, so it is lost for as long as {} is.", plant.nodes()[*bound].id, id);
  }
  return fmt::format("No protection covers a device's host: {}.{}{}", fmt::join(places, "; "),
                     can_move ? " If a host dies, the chain stops for about a second, and goes on only if the "
                                "controllers find room through another host."
                              : "",
                     last_hosts);
}

std::optional<HostLoss> host_loss_of(const Plant& plant, const Chain& chain) {
  const bool has_place = chain.state == State::admitted || chain.state == State::running;
  if (!plant.has_segments() || !has_place || !asks_for_protection(*chain.spec)) return std::nullopt;
  HostLoss loss;
  for (const Holding& holding : chain.grants) {
    const Grant& grant = *holding.grant;
    if (grant.is_fallback() || holding.generation != chain.generation || holding.phase == Phase::draining) continue;
    for (const Stretch& stretch : stretches_of(plant, grant)) {
      auto host = std::ranges::find(loss.hosts, stretch.host, &HostLoss::Host::node);
      if (host == loss.hosts.end()) host = loss.hosts.insert(host, {stretch.host});
      if (std::ranges::count(host->devices, stretch.device) == 0) host->devices.push_back(stretch.device);
      host->runs_stage |= std::ranges::count(grant.hops, node_resource(stretch.host), &Hop::resource) > 0;
    }
  }
  if (loss.hosts.empty()) return std::nullopt;
  return loss;
}

bool is_protected_but_on_host(const Plant& plant, const Chain& chain) {
  const std::optional<HostLoss> loss = host_loss_of(plant, chain);
  return loss && loss->runs_stage();
}

}  // namespace hollowmere
