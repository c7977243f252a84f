#include "agent/restore_notices.h"

#include <algorithm>
#include <map>
#include <utility>

#include "agent/host_post.h"
#include "model/timers.h"

namespace hollowmere::agent {
namespace {

// Several go out while the restored host waits for any other.
constexpr Micros kEvery = 200 * kMillisecond;

// From that node to each of its neighbours, but for those with which it keeps a pact.
std::vector<protocol::HostRoute> routes_to_strangers(const protocol::Table& table, NodeIndex own) {
  std::vector<protocol::HostRoute> routes;
  for (const protocol::WayView& way : table.probes) {
    if (way.device || (way.a != own && way.b != own)) continue;
    const NodeIndex far = way.other_end(own);
    if (std::ranges::count(table.host_routes, far, &protocol::HostRoute::far) > 0) continue;
    routes.push_back({own, far, own == way.a ? way.a_ip : way.b_ip, own == way.a ? way.b_ip : way.a_ip});
  }
  return routes;
}

}  // namespace

void RestoreNotices::follow(const protocol::Table& table, Micros now_local) {
  std::map<NodeIndex, NodeIndex> hosts;  // by device
  for (const protocol::WayView& way : table.probes) {
    if (way.device) hosts[*way.device] = way.other_end(*way.device);
  }
  const std::set<NodeIndex> before = std::exchange(devices_, {});
  for (const auto& [device, host] : hosts) devices_.insert(device);
  const std::uint64_t last_epoch = std::exchange(epoch_, table.epoch);
  if (last_epoch == 0 || last_epoch == table.epoch || !table.has_host_pact) return;
  notices_.clear();
  for (const protocol::SetStints& chain : table.stints) {
    std::map<HostedEnd, Stint> latest;
    for (const Stint& stint : chain.stints) latest[stint.end] = stint;
    for (const auto& [end, stint] : latest) {
      if (!hosts.contains(end.device) || before.contains(end.device)) continue;
      for (const protocol::HostRoute& route : routes_to_strangers(table, hosts.at(end.device)))
        notices_.push_back({route, {chain.chain, end, {chain.at_us, chain.revision}, {stint}}});
    }
  }
  next_local_ = now_local;
  until_local_ = now_local + micros(timers::kUnsettledFor);
}

void RestoreNotices::send(Micros now_local, std::uint8_t keep_alive_dscp, std::vector<dataplane::Datagram>& out) {
  if (now_local < next_local_) return;
  next_local_ = now_local < until_local_ ? now_local + kEvery : kNever;
  for (const auto& [route, news] : notices_) {
    const protocol::Contact far = ways_.contact_of(route.far);
    if (far.address.empty() || far.is_revoked) continue;
    out.push_back({far.address,
                   HostPost::datagram_of({.from = route.own, .to = route.far, .news = {news}}),
                   {0, route.own_ip, route.far_ip, keep_alive_dscp}});
  }
}

}  // namespace hollowmere::agent
