#include "dataplane/forwarder.h"

#include <algorithm>

#include "base/prefetch.h"
#include "dataplane/budget.h"
#include "model/timers.h"
#include "simulator/physics.h"

namespace hollowmere::dataplane {
namespace {

using protocol::Fate;
using protocol::Frame;

constexpr Micros kMaxLag = micros(timers::kMaxLag);
constexpr std::size_t kMaxHeld = 100'000;  // of one grant
constexpr std::size_t kLineLength = 12;
// A source that was stalled tells the sink of the cycles that it slept through, this far back.
constexpr Micros kMaxCatchUp = 4 * kMaxLag;

void hold(Flow& flow, const std::optional<Flow::Held>& held) {
  if (held && flow.held.size() < kMaxHeld) flow.held.push_back(*held);
}

void prefetch_parts(const Flow::Step& step) {
  if (step.node == nullptr) return;
  prefetch(step.node);
  if (step.port != nullptr) prefetch(step.port);
}

}  // namespace

// Each stage uses only what the stage before it has fetched, two flows earlier.
void Forwarder::prefetch_after(std::size_t index) const {
  const std::vector<Flow*>& flows = flows_.all();
  // At the start nothing is on its way yet, so each stage has some to catch up on.
  const auto ahead = [&](std::size_t by) {
    const std::size_t end = std::min(index + by + 1, flows.size());
    const std::size_t first = std::min(index == 0 ? 0 : index + by, end);
    return std::span(flows).subspan(first, end - first);
  };
  for (const Flow* flow : ahead(6)) prefetch(flow);
  for (const Flow* flow : ahead(4)) {
    prefetch(flow->held.data(), flow->held.size());
    prefetch(flow->runs.data(), flow->runs.size());
    prefetch(flow->steps.data(), flow->steps.size());
    if (flow->ends_here) sinks_.prefetch(flow->holding.generation);
  }
  for (const Flow* flow : ahead(2)) std::ranges::for_each(flow->steps, prefetch_parts);
}

void Forwarder::restart(const Moment& now) {
  for (Flow* flow : flows_.all()) flow->restart(now.plant);
}

void Forwarder::tick(const Moment& now) {
  const std::vector<Flow*>& flows = flows_.all();
  for (std::size_t index = 0; index < flows.size(); ++index) {
    prefetch_after(index);
    Flow& flow = *flows[index];
    if (flow.next_release_us <= now.plant) release(flow, now);
    line_up_due(flow, now);
    serve_line(kLineLength, now);
  }
  serve_line(0, now);
}

void Forwarder::line_up_due(Flow& flow, const Moment& now) {
  std::erase_if(flow.held, [&](const Flow::Held& held) {
    if (held.due_us <= now.plant) line_up(flow, held);
    return held.due_us <= now.plant;
  });
}

void Forwarder::line_up(Flow& flow, const Flow::Held& held) {
  line_.emplace_back(&flow, held);
  const Flow::Step& step = flow.steps[held.frame.hop];
  if (step.node == nullptr || step.runs.empty()) return;
  const std::int64_t end = held.due_us / fabric_.timing().slot_us;
  step.is_link ? step.port->bytes.prefetch(end, step.runs.front().count) : step.node->lanes.prefetch(end, step.work);
}

void Forwarder::serve_line(std::size_t left, const Moment& now) {
  for (; line_.size() > left; line_.pop_front()) {
    const auto& [flow, held] = line_.front();
    // A frame whose next hop is here too may pass several hops in one tick.
    const std::optional<Frame> onward = depart(*flow, held, now);
    const std::optional<Flow::Held> next = onward ? arrive(*flow, *onward, now) : std::nullopt;
    if (next && next->due_us <= now.plant) {
      line_up(*flow, *next);
    } else {
      hold(*flow, next);
    }
  }
}

void Forwarder::release(Flow& flow, const Moment& now) {
  const SimulatedNode* source = flow.steps.front().node;
  const Micros stop_us = std::min(flow.stop_us, flow.until_us);
  Micros& next_us = flow.next_release_us;
  if (next_us < now.plant - kMaxCatchUp) next_us = protocol::first_release(flow.grant(), now.plant - kMaxCatchUp);
  for (; source != nullptr && next_us <= now.plant && next_us < stop_us; next_us = Cycles(flow).after(next_us, 1)) {
    Frame frame{.grant = flow.holding.id, .release_us = next_us, .age_us = -source->skew_us};
    add_jitter(frame, source->spec.jitter);
    hold(flow, arrive(flow, frame, now));
    ++counters_.released;
  }
  if (next_us >= stop_us) next_us = kNever;
}

void Forwarder::receive(const Channel& from, const Frame& frame, const Moment& now) {
  if (!is_instant(frame.release_us) || !is_instant(frame.age_us) || frame.release_us > now.plant + kSecond) return;
  if (frame.fate > Fate::on_time) return;
  flows_.prefetch(frame.grant);
  incoming_.push_back({&from, frame});
  if (incoming_.size() == kWave) take_in(now);
}

void Forwarder::take_in(const Moment& now) {
  for (Incoming& one : incoming_) {
    one.flow = flows_.find(one.frame.grant);
    if (one.flow != nullptr) prefetch(one.flow);
  }
  std::erase_if(incoming_, [](const Incoming& one) { return one.flow == nullptr || one.frame.hop > one.flow->hops(); });
  for (const auto& [from, frame, flow] : incoming_) {
    prefetch(&flow->steps[frame.hop]);
    prefetch<Access::write>(flow->held.data() + flow->held.size(), flow->held.capacity() > 0 ? 1 : 0);
  }
  for (const auto& [from, frame, flow] : incoming_) {
    const Flow::Step& step = flow->steps[frame.hop];
    if (step.entry == nullptr) continue;
    prefetch(step.entry);
    prefetch(step.runs.data(), step.runs.size());
    prefetch_parts(step);
  }
  for (const auto& [from, frame, flow] : incoming_) {
    Port* entry = flow->steps[frame.hop].entry;
    if (entry == nullptr || entry->channel != from || !fabric_.lets_in(*entry, frame, now.local)) continue;
    hold(*flow, arrive(*flow, frame, now));
    if (flow->is_long) line_up_due(*flow, now);
  }
  incoming_.clear();
  serve_line(0, now);
}

void Forwarder::receive_delayed(const Frame& frame, const Moment& now) {
  Flow* flow = flows_.find(frame.grant);
  if (flow != nullptr && frame.hop <= flow->hops()) hold(*flow, arrive(*flow, frame, now));
}

void Forwarder::keep(const Flow& twin, Frame frame, const Moment& now) {
  for (Flow* fallback : twin.fallbacks) {
    if (fallback->grant().kept_at != frame.hop || fallback->removed()) continue;
    frame.grant = fallback->holding.id;
    if (send_on(*fallback, frame, now)) continue;
    const Micros slot_us = fabric_.timing().slot_us;
    std::vector<Frame>& kept = fallback->kept;
    // Dropping the old ones only when the room runs out keeps the cost for each constant.
    if (kept.size() == kept.capacity())
      std::erase_if(kept, [&](const Frame& old) { return turn_of(*fallback, old, slot_us) < now.plant - kMaxLag; });
    if (kept.size() < kMaxHeld) kept.push_back(frame);
  }
}

void Forwarder::switch_over(Flow& fallback, const protocol::Defect& defect, bool avoids_far_node, const Moment& now) {
  learn_of(fallback, defect, avoids_far_node);
  std::erase_if(fallback.kept, [&](const Frame& frame) { return send_on(fallback, frame, now); });
}

// A frame whose turn had passed before the node could know of the defect stays where it is. The others wait for their
// turn, by which most false alarms are over.
bool Forwarder::send_on(Flow& fallback, Frame frame, const Moment& now) {
  const protocol::Defect& defect = fallback.defect;
  const Micros turn_us = turn_of(fallback, frame, fabric_.timing().slot_us);
  if (turn_us < defect.from_us || (defect.ended ? frame.release_us + frame.age_us : turn_us) > defect.until_us)
    return false;
  frame.urgency = fallback.urgency;
  hold(fallback, arrive(fallback, frame, now));
  ++counters_.frames_switched;
  return true;
}

// Returns the frame with its place in the hop's budget, unless its way ends here.
std::optional<Flow::Held> Forwarder::arrive(const Flow& flow, Frame frame, const Moment& now) {
  const Flow::Step& step = flow.steps[frame.hop];
  if (is_stopped(step)) return std::nullopt;
  const Micros arrival_us = frame.release_us + frame.age_us;
  if (frame.hop == flow.hops()) {
    if (frame.fate == Fate::on_time && frame.age_us > flow.deadline_us) frame.fate = Fate::jitter;
    if (frame.fate == Fate::on_time && lags(arrival_us, now)) frame.fate = Fate::host_lag;
    sinks_.arrive(flow.holding.generation, frame.release_us, frame.fate, now.plant);
    return std::nullopt;
  }
  if (step.keeps) keep(flow, frame, now);
  Flow::Held held{.frame = frame};
  if (frame.fate == Fate::on_time) {
    if (const auto placed = place_in_budget(flow, frame, arrival_us, fabric_.timing().slot_us)) {
      held = *placed;
      if (flow.is_fallback) arbiter_.claim(flow, held);
    } else {
      held.frame.fate = Fate::jitter;
    }
  } else if (flow.is_fallback && frame.urgency > 0) {
    // A lost frame still clears the way for the next, or each hop in turn could cost another cycle.
    arbiter_.claim(flow, {.due_us = now.plant, .frame = frame});
  }
  return held;
}

// Returns the frame if its next place is in this process too.
std::optional<Frame> Forwarder::depart(Flow& flow, const Flow::Held& held, const Moment& now) {
  Frame frame = held.frame;
  const Flow::Step& step = flow.steps[frame.hop];
  Port* port = step.port;
  if (step.node == nullptr || (port == nullptr && now.local < flow.loaded_local)) return std::nullopt;
  if (frame.fate == Fate::on_time && !flow.steps[frame.hop].served.is_new(frame.release_us / flow.period_us))
    return std::nullopt;
  if (frame.fate == Fate::on_time) frame.fate = serve(flow, held, now);
  if (flow.is_fallback && frame.fate != held.frame.fate && arbiter_.is_outranked(flow, held)) frame.urgency = 0;
  if (frame.fate == Fate::on_time) {
    frame.age_us = held.due_us - frame.release_us;
    if (port != nullptr) frame.age_us += Micros{port->link.delay_us} + fabric_.timing().clock_error_us;
    add_jitter(frame, port != nullptr ? port->link.jitter : step.node->spec.jitter);
  }
  ++frame.hop;
  if (flow.is_long && port != nullptr && port->channel != nullptr) port->channel->hurry();
  return port == nullptr || fabric_.send(*port, frame, now.local) ? std::optional(frame) : std::nullopt;
}

// Capacity is spent only now, when it is known that the slots were still the grant's.
Fate Forwarder::serve(const Flow& flow, const Flow::Held& held, const Moment& now) {
  if (lags(held.due_us, now)) return Fate::host_lag;
  if (held.due_us > flow.until_us) return Fate::no_grant;
  const FrameSlots slots(flow, held.frame, fabric_.timing().slot_us);
  if (flow.is_fallback && !arbiter_.admits(flow, held, slots)) return Fate::no_grant;
  const bool had_room = spend(flow, held, slots, fabric_.timing().slot_us).has_value();
  ++counters_.hops_served;
  return had_room ? Fate::on_time : Fate::no_grant;
}

bool Forwarder::lags(Micros due_us, const Moment& now) {
  counters_.worst_lag_us = std::max(counters_.worst_lag_us, now.plant - due_us);
  return now.plant - due_us > kMaxLag;
}

void Forwarder::add_jitter(Frame& frame, JitterIndex profile) {
  if (profile == kNoJitter) return;
  const Micros delay = simulator::draw_jitter(fabric_.jitter(profile), simulator::uniform(simulator::mix(++draws_)));
  if (is_instant(delay)) {
    frame.age_us += delay;
  } else {
    frame.fate = Fate::jitter;
  }
}

void Forwarder::drop_silenced() {
  for (Flow* flow : flows_.all()) {
    std::erase_if(flow->kept, [flow](const Frame& frame) { return is_stopped(flow->steps[frame.hop]); });
    std::erase_if(flow->held, [flow](const Flow::Held& held) { return is_stopped(flow->steps[held.frame.hop]); });
  }
}

}  // namespace hollowmere::dataplane
