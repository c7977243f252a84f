#include "agent/starter.h"

#include <algorithm>

namespace hollowmere::agent {
namespace {

using protocol::Probe;

constexpr Micros kFirstPause = 25 * kMillisecond;
constexpr Micros kLongestPause = 100 * kMillisecond;
constexpr Micros kReportEvery = 500 * kMillisecond;
// A probe that takes longer waits for a start-up or meets a fault, and a tick more makes no difference to it.
constexpr Micros kExpectFor = 50 * kMillisecond;
constexpr std::size_t kMaxEarly = 4'096;

}  // namespace

void Starter::follow(Route& route, const Moment& now) {
  const GrantId id = route.holding.id;
  const bool is_source = route.steps.front().host != nullptr;
  if (route.holding.phase != Phase::installing) {
    if (const auto launch = launches_.extract(id)) repeats_.erase({launch.mapped().next_local, id});
    if (is_source) route.start(route.release_from(std::max(now.plant + 1, route.holding.start_us)));
    return;
  }
  if (!route.in_flood) {
    expected_.insert(id);
    expected_until_ = now.local + kExpectFor;
  }
  if (is_source) repeat(route, launches_[id], now);
  for (auto early = early_.lower_bound({id, 0}); early != early_.end() && early->first == id;) {
    const Probe probe{id, early->second};
    early = early_.erase(early);
    receive(probe, now);
  }
}

void Starter::schedule(GrantId grant, Launch& launch, Micros at_local) {
  repeats_.erase({std::exchange(launch.next_local, at_local), grant});
  repeats_.emplace(at_local, grant);
}

void Starter::repeat(Route& route, Launch& launch, const Moment& now) {
  const auto first_release_us = launch.first_release_us;
  const Micros least = route.in_flood ? kLongestPause : kFirstPause;
  // An election can lose a report, and a displaced chain's two seconds are running.
  const Micros report_every = route.rescue ? kLongestPause : kReportEvery;
  launch.pause_us = first_release_us ? report_every : std::clamp(2 * launch.pause_us, least, kLongestPause);
  schedule(route.holding.id, launch, now.local + launch.pause_us);
  if (first_release_us) {
    session_.send(protocol::Started{route.holding.spec->id, route.holding.id, *first_release_us});
  } else {
    pass(route, Probe{route.holding.id}, now);
  }
}

void Starter::receive(const Probe& probe, const Moment& now) {
  Route* route = routes_.find(probe.grant);
  if (route == nullptr) {
    if (!probe.answer) early_.emplace(probe.grant, probe.place);
    if (early_.size() > kMaxEarly) early_.erase(early_.begin());
    return;
  }
  if (probe.place > route->hops()) return;
  const Route::Step& step = route->steps[probe.place];
  const Port* port = probe.answer ? step.port : step.entry;
  if (port != nullptr && !port->silent) pass(*route, probe, now);
}

// Takes the probe as far as it can go in this process.
void Starter::pass(Route& route, Probe probe, const Moment& now) {
  while (!route.removed() && probe.place <= route.hops()) {
    const std::uint32_t place = probe.place;
    const Route::Step& step = route.steps[place];
    if (step.host == nullptr || step.host->silent) return;
    probe.answer |= place == route.hops();
    if (probe.answer && place == 0) return start(route, now);

    const Route::Step& crossed = route.steps[probe.answer ? --probe.place : probe.place++];
    if (!crossed.is_link) {
      const Micros ready_local = route.installed_local + crossed.startup_us;
      if (probe.answer || ready_local <= now.local) continue;
      startups_.emplace(ready_local, probe.grant, place);
      return;
    }
    const Port* port = probe.answer ? step.entry : step.port;
    if (port == nullptr || port->silent) return;
    if (port->twin != nullptr) continue;
    if (port->neighbour != nullptr) {
      port->neighbour->send(probe, now.local);
      if (!route.in_flood) port->neighbour->hurry();
    }
    const auto is_here = [](const Route::Step& earlier) { return earlier.host != nullptr; };
    if (probe.answer && std::ranges::none_of(std::span(route.steps).first(place), is_here))
      expected_.erase(probe.grant);
    return;
  }
}

void Starter::start(Route& route, const Moment& now) {
  expected_.erase(route.holding.id);
  const auto found = launches_.find(route.holding.id);
  if (found == launches_.end() || found->second.first_release_us) return;
  Launch& launch = found->second;
  launch.first_release_us = route.release_from(now.plant);
  route.start(*launch.first_release_us);
  // The report goes out at this poll.
  schedule(route.holding.id, launch, now.local);
}

void Starter::poll(const Moment& now) {
  if (now.local > expected_until_ && !expected_.empty()) expected_.clear();
  while (next_poll() <= now.local) {
    const auto [at_local, grant, place] = startups_.extract(startups_.begin()).value();
    if (Route* route = routes_.find(grant)) pass(*route, Probe{grant, place}, now);
  }
  while (!repeats_.empty() && repeats_.begin()->first <= now.local) {
    const GrantId grant = repeats_.extract(repeats_.begin()).value().second;
    Route* route = routes_.find(grant);
    if (route == nullptr || route->removed()) {
      launches_.erase(grant);
    } else {
      repeat(*route, launches_.at(grant), now);
    }
  }
}

}  // namespace hollowmere::agent
