#include "agent/routes.h"

#include <algorithm>

#include "base/codec.h"
#include "protocol/traffic.h"
#include "simulator/physics.h"

namespace hollowmere::agent {
namespace {

constexpr Micros kKeepRemoved = 4 * kMaxLag;

void check(const protocol::Install& message) {
  const Holding& holding = message.holding;
  const Grant& grant = *holding.grant;
  std::size_t stages = 0;
  bool good = grant.period_us > 0 && message.path.size() == grant.hops.size() + 1 && is_instant(message.at_us) &&
              is_instant(holding.start_us) && holding.phase <= Phase::draining;
  for (const Hop& hop : grant.hops) {
    stages += is_link_resource(hop.resource) ? 0 : 1;
    good &= std::ranges::all_of(hop.runs, [](const Run& run) { return run.count > 0 && run.amount > 0; });
  }
  if (!good || stages != holding.spec->stages.size()) throw DecodeError("a grant is not consistent");
}

}  // namespace

Micros Route::release_from(Micros time) const {
  return ceil_div(std::max(time, from_us) - release_us, period_us) * period_us + release_us;
}

Route& Routes::install(protocol::Install message, const Moment& now) {
  check(message);
  if (Route* known = find(message.holding.id)) {
    if (!known->removed() && known->holding.generation == message.holding.generation &&
        known->grant() == *message.holding.grant && known->path == message.path) {
      known->holding = std::move(message.holding);
      return *known;
    }
    erase(*known);
  }
  Route& route = *(routes_[message.holding.id] = std::make_unique<Route>());
  route.holding = std::move(message.holding);
  route.path = std::move(message.path);
  route.from_us = message.at_us;
  route.rescue = message.rescue;
  route.in_flood = message.in_flood;
  route.release_us = route.grant().release_us;
  route.period_us = route.grant().period_us;
  route.deadline_us = route.holding.spec->deadline_us;
  route.installed_local = now.local;
  if (protocol::carries_frames(route.holding.spec->id, settings_.traffic)) {
    route.carried = carried_.size();
    carried_.push_back(&route);
    std::weak_ptr<SharedSlots>& shared = shared_[{route.grant().chain, route.period_us, route.release_us}];
    if (route.grant().chain != kNoChain) route.shared = shared.lock();
    if (!route.shared) shared = route.shared = std::make_shared<SharedSlots>();
  }
  resolve(route, now);
  return route;
}

void Routes::resolve(const Moment& now) {
  for (auto& [id, route] : routes_) resolve(*route, now);
}

void Routes::resolve(Route& route, const Moment& now) {
  const Spec& spec = *route.holding.spec;
  const std::vector<Hop>& hops = route.grant().hops;
  route.steps.assign(route.path.size(), {});
  std::size_t runs = 0;
  for (std::size_t place = 0; place < route.path.size(); ++place) {
    route.steps[place].host = site_.host(route.path[place]);
    if (route.steps[place].host != nullptr && place < hops.size()) runs += hops[place].runs.size();
  }
  route.runs.clear();
  route.runs.reserve(runs);

  std::size_t stages_done = 0;
  for (std::size_t place = 0; place < hops.size(); ++place) {
    const Hop& hop = hops[place];
    Route::Step& step = route.steps[place];
    step.is_link = is_link_resource(hop.resource);
    if (step.is_link) {
      step.work = static_cast<std::int32_t>(
          std::min<std::int64_t>(simulator::message_bytes(spec, route.grant(), stages_done), INT32_MAX));
      step.port = site_.port(hop.resource);
      route.steps[place + 1].entry = site_.port(reversed(hop.resource));
      if (step.port == nullptr) step.host = nullptr;
    } else {
      const Stage& stage = spec.stages[stages_done++];
      step.startup_us = stage.startup_us;
      if (step.host != nullptr)
        step.work = static_cast<std::int32_t>(simulator::job_slots(stage, step.host->node, site_.timing().slot_us));
    }
    if (step.host == nullptr) continue;
    step.runs = {route.runs.insert(route.runs.end(), hop.runs.begin(), hop.runs.end()), hop.runs.size()};
  }
  if (route.carried && route.steps.back().host != nullptr && !std::exchange(route.ends_here, true)) {
    sinks_.expect(route.holding, route.period_us, now.plant);
  }
}

void Routes::remove(GrantId grant, Micros at_us, const Moment& now) {
  Route* route = find(grant);
  if (route == nullptr || route->removed()) return;
  route->until_us = std::min(at_us, kNever - 1);
  removed_.emplace_back(now.local, grant);
}

void Routes::sweep(const Moment& now) {
  for (; !removed_.empty() && removed_.front().first < now.local - kKeepRemoved; removed_.pop_front()) {
    const Route* route = find(removed_.front().second);
    if (route != nullptr && route->removed()) erase(*route);
  }
}

void Routes::erase(const Route& route) {
  if (route.carried) {
    carried_[*route.carried] = carried_.back();
    carried_.back()->carried = route.carried;
    carried_.pop_back();
    if (route.shared.use_count() == 1) shared_.erase({route.grant().chain, route.period_us, route.release_us});
  }
  if (route.ends_here) sinks_.unexpect(route.holding.generation);
  routes_.erase(GrantId{route.holding.id});
}

std::vector<GrantId> Routes::ids() const {
  std::vector<GrantId> ids;
  for (const auto& [id, route] : routes_) {
    if (!route->removed()) ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace hollowmere::agent
