#include "agent/carrier.h"

#include <algorithm>

#include "base/prefetch.h"
#include "simulator/physics.h"

namespace hollowmere::agent {
namespace {

using protocol::Fate;
using protocol::Frame;

constexpr std::size_t kMaxHeld = 100'000;  // of one grant
constexpr std::size_t kLineLength = 12;
// A source that was stalled tells the sink of the cycles that it slept through, this far back.
constexpr Micros kMaxCatchUp = 4 * kMaxLag;

Micros period_start(const Route& route, const Frame& frame) { return frame.release_us - route.release_us; }

// What the frame adds to the slot's load.
std::int64_t added(const Route& route, const Frame& frame, std::int64_t slot, std::int64_t amount, Micros slot_us) {
  if (route.shared.use_count() == 1) return amount;
  const ResourceIndex resource = route.grant().hops[frame.hop].resource;
  return route.shared->beyond_other_copies(frame.release_us, resource, slot, amount, slot_us);
}

bool spend_bytes(const Route& route, const Frame& frame, std::int64_t base, std::int64_t ready, Micros slot_us) {
  const Route::Step& step = route.steps[frame.hop];
  std::int64_t bytes = step.work;
  for (const Run& run : step.runs) {
    const std::int64_t end = std::int64_t{run.first} + run.count;
    for (std::int64_t slot = std::max<std::int64_t>(ready, run.first); slot < end && bytes > 0; ++slot) {
      const std::int64_t amount = std::min<std::int64_t>(bytes, run.amount);
      if (!step.port->bytes.spend(base + slot, added(route, frame, base + slot, amount, slot_us),
                                  step.port->capacity_at((base + slot) * slot_us)))
        return false;
      bytes -= amount;
    }
  }
  return true;
}

bool spend_lane(const Route& route, const Frame& frame, std::int64_t end, Micros slot_us) {
  const Route::Step& step = route.steps[frame.hop];
  for (std::int64_t slot = end - step.work; slot < end; ++slot) {
    if (!step.host->lanes.spend(slot, added(route, frame, slot, 1, slot_us), step.host->node.lanes)) return false;
  }
  return true;
}

void hold(Route& route, const std::optional<Route::Held>& held) {
  if (held && route.held.size() < kMaxHeld) route.held.push_back(*held);
}

void prefetch_parts(const Route::Step& step) {
  if (step.host == nullptr) return;
  prefetch(step.host);
  if (step.port != nullptr) prefetch(step.port);
}

}  // namespace

// Each stage uses only what the stage before it has fetched, two routes earlier.
void Carrier::prefetch_after(std::size_t index) const {
  const std::vector<Route*>& routes = routes_.carried();
  // At the start nothing is on its way yet, so each stage has some to catch up on.
  const auto ahead = [&](std::size_t by) {
    const std::size_t end = std::min(index + by + 1, routes.size());
    const std::size_t first = std::min(index == 0 ? 0 : index + by, end);
    return std::span(routes).subspan(first, end - first);
  };
  for (const Route* route : ahead(6)) prefetch(route);
  for (const Route* route : ahead(4)) {
    prefetch(route->held.data(), route->held.size());
    prefetch(route->runs.data(), route->runs.size());
    prefetch(route->steps.data(), route->steps.size());
    if (route->ends_here) sinks_.prefetch(route->holding.generation);
  }
  for (const Route* route : ahead(2)) std::ranges::for_each(route->steps, prefetch_parts);
}

void Carrier::restart(const Moment& now) {
  for (Route* route : routes_.carried()) {
    route->held.clear();
    if (route->next_release_us != kNever) route->next_release_us = route->release_from(now.plant);
  }
}

void Carrier::tick(const Moment& now) {
  const std::vector<Route*>& routes = routes_.carried();
  for (std::size_t index = 0; index < routes.size(); ++index) {
    prefetch_after(index);
    Route& route = *routes[index];
    if (route.next_release_us <= now.plant) release(route, now);
    std::erase_if(route.held, [&](const Route::Held& held) {
      if (held.due_us <= now.plant) line_up(route, held);
      return held.due_us <= now.plant;
    });
    serve_line(kLineLength, now);
  }
  serve_line(0, now);
}

void Carrier::line_up(Route& route, const Route::Held& held) {
  line_.emplace_back(&route, held);
  const Route::Step& step = route.steps[held.frame.hop];
  if (step.host == nullptr || step.runs.empty()) return;
  const std::int64_t end = held.due_us / site_.timing().slot_us;
  step.is_link ? step.port->bytes.prefetch(end, step.runs.front().count) : step.host->lanes.prefetch(end, step.work);
}

void Carrier::serve_line(std::size_t left, const Moment& now) {
  for (; line_.size() > left; line_.pop_front()) {
    const auto& [route, held] = line_.front();
    // A frame whose next hop is here too may pass several hops in one tick.
    const std::optional<Frame> onward = depart(*route, held, now);
    const std::optional<Route::Held> next = onward ? arrive(*route, *onward, now) : std::nullopt;
    if (next && next->due_us <= now.plant) {
      line_up(*route, *next);
    } else {
      hold(*route, next);
    }
  }
}

void Carrier::release(Route& route, const Moment& now) {
  const Host* source = route.steps.front().host;
  Micros& next_us = route.next_release_us;
  if (next_us < now.plant - kMaxCatchUp) next_us = route.release_from(now.plant - kMaxCatchUp);
  for (; source != nullptr && next_us <= now.plant && next_us < route.stop_us(); next_us += route.period_us) {
    Frame frame{.grant = route.holding.id, .release_us = next_us, .age_us = -source->skew_us};
    add_jitter(frame, source->node.jitter);
    hold(route, arrive(route, frame, now));
    ++counters_.released;
  }
  if (next_us >= route.stop_us()) next_us = kNever;
}

void Carrier::receive(const Neighbour& from, const Frame& frame, const Moment& now) {
  if (!is_instant(frame.release_us) || !is_instant(frame.age_us) || frame.release_us > now.plant + kSecond) return;
  if (frame.fate > Fate::on_time) return;
  routes_.prefetch(frame.grant);
  incoming_.push_back({&from, frame});
  if (incoming_.size() == kWave) take_in(now);
}

void Carrier::take_in(const Moment& now) {
  for (Incoming& one : incoming_) {
    one.route = routes_.find(one.frame.grant);
    if (one.route != nullptr) prefetch(one.route);
  }
  std::erase_if(incoming_, [](const Incoming& one) {
    return one.route == nullptr || !one.route->carried || one.frame.hop > one.route->hops();
  });
  for (const auto& [from, frame, route] : incoming_) {
    prefetch(&route->steps[frame.hop]);
    prefetch<Access::write>(route->held.data() + route->held.size(), route->held.capacity() > 0 ? 1 : 0);
  }
  for (const auto& [from, frame, route] : incoming_) {
    const Route::Step& step = route->steps[frame.hop];
    if (step.entry == nullptr) continue;
    prefetch(step.entry);
    prefetch(step.runs.data(), step.runs.size());
    prefetch_parts(step);
  }
  for (const auto& [from, frame, route] : incoming_) {
    const Port* entry = route->steps[frame.hop].entry;
    if (entry != nullptr && entry->neighbour == from && !entry->silent) hold(*route, arrive(*route, frame, now));
  }
  incoming_.clear();
}

// Returns the frame with its place in the hop's budget, unless its way ends here.
std::optional<Route::Held> Carrier::arrive(const Route& route, Frame frame, const Moment& now) {
  const Route::Step& step = route.steps[frame.hop];
  if (step.host == nullptr || step.host->silent) return std::nullopt;
  const Micros arrival_us = frame.release_us + frame.age_us;
  if (frame.hop == route.hops()) {
    if (frame.fate == Fate::on_time && frame.age_us > route.deadline_us) frame.fate = Fate::jitter;
    if (frame.fate == Fate::on_time && lags(arrival_us, now)) frame.fate = Fate::host_lag;
    sinks_.arrive(route.holding.generation, frame.release_us, frame.fate, now.plant);
    return std::nullopt;
  }
  Route::Held held{.frame = frame};
  if (frame.fate == Fate::on_time) {
    // A node keeps its slots by its own clock.
    const Micros start_us = period_start(route, frame) - step.host->skew_us;
    const Micros slot_us = site_.timing().slot_us;
    const std::int64_t ready = std::max<std::int64_t>(0, ceil_div(arrival_us - start_us, slot_us));
    const auto done = step.is_link ? simulator::send(step.runs, ready, step.work,
                                                     {step.port->link.slot_bytes, frame_bytes(route.grant())})
                                   : simulator::compute(step.runs, ready, step.work);
    if (done) {
      held = {start_us + *done * slot_us, frame, static_cast<std::int32_t>(ready), static_cast<std::int32_t>(*done)};
    } else {
      held.frame.fate = Fate::jitter;
    }
  }
  return held;
}

// Returns the frame if its next place is in this process too.
std::optional<Frame> Carrier::depart(const Route& route, const Route::Held& held, const Moment& now) {
  Frame frame = held.frame;
  const Route::Step& step = route.steps[frame.hop];
  const Port* port = step.port;
  if (step.host == nullptr || (port != nullptr && port->silent)) return std::nullopt;
  if (frame.fate == Fate::on_time) frame.fate = serve(route, held, now);
  if (frame.fate == Fate::on_time) {
    frame.age_us = held.due_us - frame.release_us;
    if (port != nullptr) frame.age_us += Micros{port->link.delay_us} + site_.timing().clock_error_us;
    add_jitter(frame, port != nullptr ? port->link.jitter : step.host->node.jitter);
  }
  ++frame.hop;
  if (port == nullptr || port->twin != nullptr) return frame;
  if (port->neighbour != nullptr) port->neighbour->send(frame, now.local);
  return std::nullopt;
}

// Capacity is spent only now, when it is known that the slots were still the grant's.
Fate Carrier::serve(const Route& route, const Route::Held& held, const Moment& now) {
  if (lags(held.due_us, now)) return Fate::host_lag;
  if (held.due_us > route.until_us) return Fate::no_grant;
  const Route::Step& step = route.steps[held.frame.hop];
  const std::int64_t base = period_start(route, held.frame) / site_.timing().slot_us;
  const bool had_room = step.is_link ? spend_bytes(route, held.frame, base, held.ready, site_.timing().slot_us)
                                     : spend_lane(route, held.frame, base + held.done, site_.timing().slot_us);
  ++counters_.hops_served;
  return had_room ? Fate::on_time : Fate::no_grant;
}

bool Carrier::lags(Micros due_us, const Moment& now) {
  counters_.worst_lag_us = std::max(counters_.worst_lag_us, now.plant - due_us);
  return now.plant - due_us > kMaxLag;
}

void Carrier::add_jitter(Frame& frame, JitterIndex profile) {
  if (profile == kNoJitter) return;
  const Micros delay = simulator::draw_jitter(site_.jitter(profile), simulator::uniform(simulator::mix(++draws_)));
  if (is_instant(delay)) {
    frame.age_us += delay;
  } else {
    frame.fate = Fate::jitter;
  }
}

void Carrier::drop_silenced() {
  for (Route* route : routes_.carried()) {
    std::erase_if(route->held, [route](const Route::Held& held) {
      const Host* host = route->steps[held.frame.hop].host;
      return host == nullptr || host->silent;
    });
  }
}

}  // namespace hollowmere::agent
