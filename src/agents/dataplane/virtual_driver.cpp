#include "dataplane/virtual_driver.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/prefetch.h"
#include "model/timers.h"
#include "simulator/physics.h"

namespace hollowmere::dataplane {
namespace {

using protocol::Fate;
using protocol::Frame;
using protocol::Mishap;

constexpr Micros kMaxLag = micros(timers::kMaxLag);
constexpr std::size_t kLineLength = 12;
constexpr std::size_t kWorkInAStep = 3'000;   // about a millisecond
constexpr std::size_t kWorkOfAFallback = 10;  // whose frames pass the arbiter

void prefetch_parts(const Flow::Leg& leg) {
  if (leg.node == nullptr) return;
  if (leg.shared != nullptr) prefetch(leg.shared);
  prefetch(leg.node);
  if (leg.port != nullptr) prefetch(leg.port);
}

}  // namespace

// Each stage uses only what the stage before it has fetched, two flows earlier.
void VirtualDriver::prefetch_after(std::size_t index) const {
  const std::vector<Flow*>& flows = flows_.all();
  // At the start nothing is on its way yet, so each stage has some to catch up on.
  const auto ahead = [&](std::size_t by) {
    const std::size_t end = std::min(index + by + 1, flows.size());
    const std::size_t first = std::min(index == 0 ? 0 : index + by, end);
    return std::span(flows).subspan(first, end - first);
  };
  const auto is_busy = [](const Flow* flow) { return !flow->held.empty() || flow->next_release_us != kNever; };
  for (const Flow* flow : ahead(6)) prefetch(flow);
  for (const Flow* flow : ahead(4) | std::views::filter(is_busy)) {
    prefetch(flow->held.data(), flow->held.size());
    prefetch(flow->runs.data(), flow->runs.size());
    for (const protocol::PlaceIndex place : flow->sources) prefetch(&flow->places[place]);
    for (const std::size_t hop : flow->hops_here) {
      prefetch(&flow->legs[hop]);
      prefetch(&flow->places[hop + 1]);
    }
    if (flow->sinks_here != 0) sinks_.prefetch({flow->holding.generation, 0});
  }
  for (const Flow* flow : ahead(2) | std::views::filter(is_busy)) {
    for (const std::size_t hop : flow->hops_here) prefetch_parts(flow->legs[hop]);
  }
}

void VirtualDriver::begin_round(const Moment& now) {
  forwarder_.sweep(now);
  if (!is_in_round()) next_flow_ = 0;
  unvisited_ = flows_.all().size();
}

void VirtualDriver::step(const Moment& now) {
  const std::vector<Flow*>& flows = flows_.all();
  unvisited_ = std::min(unvisited_, flows.size());
  for (work_ = 0; is_in_round() && work_ < kWorkInAStep; --unvisited_, ++work_) {
    if (next_flow_ >= flows.size()) next_flow_ = 0;
    prefetch_after(next_flow_);
    Flow& flow = *flows[next_flow_++];
    if (flow.next_release_us <= now.plant) release(flow, now);
    line_up_due(flow, now);
    serve_line(kLineLength, now);
  }
  serve_line(0, now);
}

void VirtualDriver::line_up_due(Flow& flow, const Moment& now) {
  std::erase_if(flow.held, [&](const Flow::Held& held) {
    if (held.due_us <= now.plant) line_up(flow, held);
    return held.due_us <= now.plant;
  });
}

void VirtualDriver::line_up(Flow& flow, const Flow::Held& held) {
  line_.emplace_back(&flow, held);
  work_ += flow.is_fallback ? kWorkOfAFallback : 1;
  const Flow::Leg& leg = flow.legs[held.frame.hop];
  if (leg.node == nullptr || leg.runs.empty()) return;
  if (leg.shared != nullptr) leg.shared->prefetch(held.frame.release_us / flow.period_us);
  const std::int64_t end = held.due_us / fabric_.timing().slot_us;
  leg.is_link ? leg.port->bytes.prefetch(end, leg.runs.front().count) : leg.node->lanes.prefetch(end, leg.work);
}

void VirtualDriver::serve_line(std::size_t left, const Moment& now) {
  // A frame whose next hop is here too may pass several hops in one tick.
  serving_until_ = now.plant;
  for (; line_.size() > left; line_.pop_front()) depart(*line_.front().first, line_.front().second, now);
  serving_until_ = -kNever;
}

void VirtualDriver::release(Flow& flow, const Moment& now) {
  while (flow.upcoming_release(now.plant) <= now.plant) {
    const Micros release_us = flow.take_release();
    for (const protocol::PlaceIndex place : flow.sources) {
      const SimulatedNode& source = *flow.places[place].node;
      Frame frame{.grant = flow.holding.id, .hop = place, .release_us = release_us, .age_us = -source.skew_us};
      add_jitter(frame, source.spec.jitter);
      if (frame.fate != Fate::on_time)
        drops_.add(drop_at(flow, place, frame, Mishap::came_late), Cycles(flow).length_us());
      arrive(flow, frame, now);
      ++counters_.released;
    }
  }
}

void VirtualDriver::receive(const Channel& from, const Frame& frame, const Moment& now) {
  if (!is_instant(frame.release_us) || !is_instant(frame.age_us) || frame.release_us > now.plant + kSecond) return;
  if (frame.fate > Fate::on_time) return;
  flows_.prefetch(frame.grant);
  incoming_.push_back({&from, frame});
  if (incoming_.size() == kWave) take_in(now);
}

void VirtualDriver::take_in(const Moment& now) {
  for (Incoming& one : incoming_) {
    one.flow = flows_.find(one.frame.grant);
    if (one.flow != nullptr) prefetch(one.flow);
  }
  std::erase_if(incoming_, [](const Incoming& one) { return one.flow == nullptr || one.frame.hop > one.flow->hops(); });
  for (const auto& [from, frame, flow] : incoming_) {
    prefetch(&flow->places[frame.hop]);
    prefetch<Access::write>(flow->held.data() + flow->held.size(), flow->held.capacity() > 0 ? 1 : 0);
  }
  for (const auto& [from, frame, flow] : incoming_) {
    const Flow::Place& place = flow->places[frame.hop];
    if (place.entry == nullptr) continue;
    prefetch(place.entry);
    for (const std::uint32_t hop : place.next) prefetch(&flow->legs[hop]);
  }
  for (const auto& [from, frame, flow] : incoming_) {
    for (const std::uint32_t hop : flow->places[frame.hop].next) {
      prefetch(flow->legs[hop].runs.data(), flow->legs[hop].runs.size());
      prefetch_parts(flow->legs[hop]);
    }
  }
  for (const auto& [from, frame, flow] : incoming_) {
    Port* entry = flow->places[frame.hop].entry;
    if (entry == nullptr || entry->channel != from || !fabric_.lets_in(*entry, frame, now.local)) continue;
    arrive(*flow, frame, now);
    if (flow->is_long) line_up_due(*flow, now);
  }
  incoming_.clear();
  serve_line(0, now);
}

void VirtualDriver::receive_delayed(const Frame& frame, const Moment& now) {
  Flow* flow = flows_.find(frame.grant);
  if (flow != nullptr && frame.hop <= flow->hops()) arrive(*flow, frame, now);
}

void VirtualDriver::arrive(Flow& flow, const Frame& frame, const Moment& now) {
  const Micros due_us = frame.release_us + frame.age_us;
  // Each of the hops that are left may keep it for a tick.
  const Micros ahead_us = std::min(static_cast<Micros>(flow.hops() - frame.hop) * micros(timers::kTick), kMaxLag / 2);
  if (now.plant - due_us + ahead_us > kMaxLag && flow.places[frame.hop].entry != nullptr)
    flow.places[frame.hop].entry->frames_lag = true;
  forwarder_.arrive(flow, frame, due_us, now);
}

void VirtualDriver::hold(Flow& flow, Frame /*frame*/, const Flow::Held& held) {
  if (held.due_us <= serving_until_) return line_up(flow, held);
  if (flow.held.size() < kMaxHeld) flow.held.push_back(held);
}

void VirtualDriver::deliver(Flow& flow, Frame frame, const Moment& now) {
  const Flow::Place& place = flow.places[frame.hop];
  const bool was_alive = frame.fate == Fate::on_time;
  if (frame.fate == Fate::on_time && frame.age_us > place.deadline_us) frame.fate = Fate::jitter;
  if (frame.fate == Fate::on_time && lags(frame.release_us + frame.age_us, now)) frame.fate = Fate::host_lag;
  if (was_alive && frame.fate != Fate::on_time) note_missed_deadline(flow, frame, now);
  sinks_.arrive({flow.holding.generation, place.sink}, frame.release_us, frame.fate, now.plant);
}

void VirtualDriver::note_late(const Flow& flow, Frame& frame, std::uint32_t place, Micros at_us) {
  drops_.add(late_drop(flow, place, frame, at_us, fabric_.timing().slot_us), Cycles(flow).length_us());
}

void VirtualDriver::note_missed_deadline(const Flow& flow, const Frame& frame, const Moment& now) {
  const bool lagged = frame.fate == Fate::host_lag;
  protocol::Drop drop = drop_at(flow, frame.hop, frame, lagged ? Mishap::agent_late : Mishap::came_late);
  drop.due_us = frame.release_us + (lagged ? frame.age_us + kMaxLag : flow.places[frame.hop].deadline_us);
  drop.came_us = lagged ? now.plant : frame.release_us + frame.age_us;
  drops_.add(std::move(drop), Cycles(flow).length_us());
}

void VirtualDriver::note_unserved(const Flow& flow, const Flow::Held& held, const Frame& frame, const Moment& now) {
  protocol::Drop drop = drop_on(flow, frame, frame.fate == Fate::no_grant ? Mishap::no_slots : Mishap::came_late);
  if (frame.fate == Fate::host_lag) {
    drop.mishap = Mishap::agent_late;
    drop.due_us = held.due_us + kMaxLag;
    drop.came_us = now.plant;
  }
  drops_.add(std::move(drop), Cycles(flow).length_us());
}

void VirtualDriver::depart(Flow& flow, const Flow::Held& held, const Moment& now) {
  Frame frame = held.frame;
  const Flow::Leg& leg = flow.legs[frame.hop];
  Port* port = leg.port;
  if (leg.node == nullptr || (port == nullptr && now.local < flow.loaded_local)) return;
  // Claims wait for a tick at each agent, as frames do. A simulated frame can wait for those that would have come
  // first.
  if (flow.is_fallback && frame.fate == Fate::on_time && forwarder_.arbiter().may_be_overruled(flow, held, now.plant))
    return flow.held.push_back(held);
  if (frame.fate == Fate::on_time &&
      forwarder_.take_slots(flow, held, lags(held.due_us, now), frame) == Passage::repeated)
    return;
  if (frame.fate == Fate::on_time) {
    ++counters_.hops_served;
    frame.age_us = held.due_us - frame.release_us;
    if (leg.is_paced) add_stall(flow, frame);
    if (port != nullptr) frame.age_us += Micros{port->link.delay_us} + leg.queue_us + fabric_.timing().clock_error_us;
    add_jitter(frame, port != nullptr ? port->link.jitter : leg.node->spec.jitter);
  }
  if (frame.fate != held.frame.fate) note_unserved(flow, held, frame, now);
  ++frame.hop;
  if (flow.is_long && port != nullptr && port->channel != nullptr) port->channel->hurry();
  if (port == nullptr || fabric_.send(*port, frame, now.local)) arrive(flow, frame, now);
}

// What is unsent when the run ends is dropped.
void VirtualDriver::add_stall(const Flow& flow, Frame& frame) {
  const Flow::Leg& leg = flow.legs[frame.hop];
  const Micros slot_us = fabric_.timing().slot_us;
  const Micros end_us = FrameSlots(flow, frame, slot_us).in_plant_time(end_of_run(leg)) * slot_us - leg.node->skew_us;
  add_jitter(frame, leg.node->spec.stall.value_or(leg.node->spec.jitter));
  if (frame.release_us + frame.age_us > end_us) frame.fate = Fate::jitter;
}

bool VirtualDriver::lags(Micros due_us, const Moment& now) {
  counters_.worst_lag_us = std::max(counters_.worst_lag_us, now.plant - due_us);
  return now.plant - due_us > kMaxLag;
}

void VirtualDriver::add_jitter(Frame& frame, JitterIndex profile) {
  if (profile == kNoJitter) return;
  const Micros delay = simulator::draw_jitter(fabric_.jitter(profile), simulator::uniform(simulator::mix(++draws_)));
  if (is_instant(delay)) {
    frame.age_us += delay;
  } else {
    frame.fate = Fate::jitter;
  }
}

void VirtualDriver::drop_silenced() {
  forwarder_.drop_silenced();
  for (Flow* flow : flows_.all()) {
    std::erase_if(flow->held, [flow](const Flow::Held& held) { return is_stopped(flow->legs[held.frame.hop].node); });
  }
}

}  // namespace hollowmere::dataplane
