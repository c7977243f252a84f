#include "model/queues.h"

#include <fmt/core.h>
#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <functional>
#include <utility>

#include "model/keep_alives.h"
#include "model/passive.h"
#include "model/pulses.h"
#include "model/timers.h"
#include "model/walk.h"

namespace hollowmere {
namespace {

__extension__ using Wide = __int128;

// A step is the time in which a port sends so many full frames. Counting in steps overstates a backlog by up to that.
constexpr std::int64_t kFramesInAStep = 4;
// Whole frames make no difference to a longer queue, and up to here the steps' sums fit 32 bits.
constexpr std::int64_t kMostCountedBytes = 1 << 25;

// A switch's ports are bounded together for times that lie this part apart. They are fixed, so that no release can
// raise that bound.
constexpr Micros kPartsOfATime = 8;
// Of a switch's memory. The rest is for a planner's estimate of one more segment, which it adds to what is booked.
constexpr std::int64_t kRoomyPercent = 90;

// The bytes that a rate gives in a time, rounded up. The ceiling is past any memory, and safe to add up.
std::int64_t bytes_in(Micros us, std::int64_t rate, Micros slot_us) {
  constexpr std::int64_t kCeiling = std::int64_t{1} << 42;
  std::int64_t product = 0;
  return __builtin_mul_overflow(us, rate, &product) ? kCeiling : std::min(ceil_div(product, slot_us), kCeiling);
}

// What reserved frames and the keep-alives of their ways may take of a link. None of those cross a hosted device's own.
std::int64_t bookable_rate(const Plant& plant, ResourceIndex port) {
  if (plant.is_hosted(plant.from(port)) || plant.is_hosted(plant.to(port))) return INT64_MAX;
  const double bits = plant.links()[index_of_resource(port)].mbps * plant.timing().slot_us;
  return static_cast<std::int64_t>(bits * kMostBookedPercent / 800);
}

std::size_t side_of(ResourceIndex port) { return port < opposite(port) ? 0 : 1; }

}  // namespace

std::int64_t highest_rate(const Plant& plant, ResourceIndex port) {
  return std::max<std::int64_t>(std::min<std::int64_t>(plant.capacity(port), bookable_rate(plant, port)), 1);
}

std::int64_t PortDraw::burst_bytes(Micros slot_us) const { return frame_bytes + bytes_in(lag_us, rate, slot_us); }

void PortDraw::widen_to(const PortDraw& other) {
  if (other.rate == 0) return;
  counts_frames = counts_frames && other.counts_frames && frame_bytes == other.frame_bytes;
  rate = std::max(rate, other.rate);
  frame_bytes = std::max(frame_bytes, other.frame_bytes);
  lag_us = std::max(lag_us, other.lag_us);
  queue_us = std::min(queue_us, other.queue_us);
  keep_alives = std::max(keep_alives, other.keep_alives);
}

Micros own_wait_us(const Plant& plant, ResourceIndex port, std::int64_t rate) {
  if (!plant.is_hosted(plant.from(port)) || rate > plant.capacity(port)) return 0;
  return send_window_us(plant, plant.from(port)) * rate / std::max(plant.capacity(port), 1);
}

std::vector<Flow> flows_of(const Plant& plant, std::span<const Grant* const> grants) {
  std::vector<Flow> flows;
  for (const Grant* grant : grants) {
    const Walk hops = walk(plant, *grant);
    for (const Segment& segment : segments_of(grant->hops)) {
      const bool joins_agents = !plant.is_hosted(segment.sender(plant)) && !plant.is_hosted(segment.receiver(plant));
      Flow& flow = flows.emplace_back();
      flow.first = {.sender = segment.sender(plant),
                    .message = hops[segment.first].message,
                    .pacer = segment.hops.front().pacer,
                    .queue_class = segment.queue_class(),
                    .frame_bytes = segment.hops.front().frame_bytes,
                    .lag_us = send_window_us(plant, segment.sender(plant)),
                    .keep_alives = joins_agents ? keep_alive_shares(*grant) : std::uint8_t{0},
                    .counts_frames = !plant.is_hosted(segment.sender(plant))};
      if (!segment.lists_its_queues()) {
        flow.allowance_us = segment.allowance_us();
        flow.own_wait_us = own_wait_us(plant, segment.hops.front().resource, segment.run().amount);
      }
      for (const Hop& hop : segment.hops) {
        flow.legs.push_back({hop.resource, hop.runs.front().amount, segment.lists_its_queues() ? hop.queue_us : 0,
                             static_cast<std::int32_t>(longest_jitter_us(plant, hop.resource))});
      }
    }
  }
  return flows;
}

std::vector<PortDraw> merged_draws(std::span<const Flow> flows) {
  std::vector<PortDraw> each;
  for (const Flow& flow : flows) {
    PortDraw draw = flow.first;
    for (const Flow::Leg& leg : flow.legs) {
      draw.port = leg.port;
      draw.rate = leg.rate;
      draw.queue_us = leg.listed_us > 0 ? leg.listed_us : kMaxQueueUs;
      if (draw.rate > 0) each.push_back(draw);
      draw.input = leg.port;
      draw.lag_us += leg.listed_us + leg.jitter_us;
    }
  }
  std::ranges::sort(each, {}, &PortDraw::key);
  std::vector<PortDraw> draws;
  for (const PortDraw& draw : each)
    !draws.empty() && draws.back().shares_with(draw) ? draws.back().widen_to(draw) : draws.push_back(draw);
  return draws;
}

// In t slots an input brings at most the lesser of two lines: its draws' bursts and then their rates, or what its cable
// can pass.
void Queues::Arrivals::add(const Input& input, std::int32_t sign) {
  if (input.rate == 0) return;
  rate += sign * input.rate;
  const std::int64_t burst = input.burst();
  burst_bytes += sign * burst;
  const Corner corner{burst - input.line_burst_bytes, input.line_rate - input.rate};
  const bool is_held_back = corner.bytes > 0 && corner.rate > 0;
  first_bytes += sign * (is_held_back ? input.line_burst_bytes : burst);
  first_rate += sign * (is_held_back ? input.line_rate : input.rate);
  const auto is_earlier = [](Corner a, Corner b) { return Wide{a.bytes} * b.rate < Wide{b.bytes} * a.rate; };
  if (is_held_back && sign > 0) corners.insert(std::ranges::upper_bound(corners, corner, is_earlier), corner);
  if (is_held_back && sign < 0) corners.erase(std::ranges::find(corners, corner));

  const auto narrow = [](std::int64_t bytes) { return static_cast<std::int32_t>(std::min(bytes, kMostCountedBytes)); };
  const std::int32_t line_step = narrow(input.line_bytes_in_a_step);
  std::int32_t line = narrow(input.line_burst_bytes == 0 ? kMostCountedBytes : input.line_burst_bytes);
  Steps passed = input.bytes_by_step;
  for (std::uint32_t& bytes : passed) bytes = std::min(line += line_step, static_cast<std::int32_t>(bytes));
  if (sign > 0) {
    for (std::size_t step = 0; step < kSteps; ++step) bytes_by_step[step] += passed[step];
  } else {
    for (std::size_t step = 0; step < kSteps; ++step) bytes_by_step[step] -= passed[step];
  }
}

// What has arrived, less what the port sends, rises until enough inputs have used up their bursts. The backlog is
// largest at that corner.
std::int64_t Queues::backlog_bytes(const Arrivals& arrivals, std::int64_t capacity) {
  std::int64_t bytes = arrivals.first_bytes;
  std::int64_t slope = arrivals.first_rate - capacity;
  if (slope <= 0) return bytes;
  for (const Corner& corner : arrivals.corners) {
    bytes += corner.bytes;
    slope -= corner.rate;
    if (slope <= 0) return bytes - static_cast<std::int64_t>(Wide{-slope} * corner.bytes / corner.rate);
  }
  return bytes;  // the rates alone overbook the port
}

Micros Queues::step_us(ResourceIndex port) const {
  return ceil_div(kFramesInAStep * full_frame(*plant_) * plant_->timing().slot_us,
                  std::int64_t{std::max(plant_->capacity(port), 1)});
}

// A slow pacer brings a whole frame or none, so in a short time it brings less than its burst and its rate would.
// Within a step, the backlog is at most what can have come by the step's end, less what has left by its start. After
// the last step, the bursts and the rates bound it. Both bounds hold, so this gives the lesser.
std::int64_t Queues::backlog_of_frames(ResourceIndex port, const Arrivals& arrivals, std::int64_t capacity,
                                       std::int64_t to_beat) const {
  const Micros slot_us = plant_->timing().slot_us;
  const Micros step = step_us(port);
  const std::int64_t in_all_steps = arrivals.burst_bytes + bytes_in(Micros{kSteps} * step, arrivals.rate, slot_us);
  if (in_all_steps > kMostCountedBytes || arrivals.rate > capacity) return to_beat;
  // This is in bytes times the microseconds of a slot, which spares a division in each step.
  std::int64_t backlog = in_all_steps * slot_us - Micros{kSteps} * step * capacity;
  if (backlog >= to_beat * slot_us) return to_beat;
  for (std::int64_t sent = 0; const std::uint32_t come : arrivals.bytes_by_step) {
    backlog = std::max(backlog, come * slot_us - sent);
    sent += step * capacity;
  }
  return std::min(ceil_div(backlog, slot_us), to_beat);
}

Queues::Input Queues::new_input(const PortDraw& draw) const {
  if (draw.input == kOwnFrames) return {};
  const Micros slot_us = plant_->timing().slot_us;
  const double mbps = plant_->links()[index_of_resource(draw.input)].mbps;
  const auto rate = static_cast<std::int64_t>(std::ceil(mbps * static_cast<double>(slot_us) / 8));
  return {.line_rate = rate,
          .line_burst_bytes = full_frame(*plant_) + bytes_in(longest_jitter_us(*plant_, draw.input), rate, slot_us),
          .line_bytes_in_a_step = bytes_in(step_us(draw.port), rate, slot_us)};
}

void Queues::add_to(Input& input, const PortDraw& draw, std::int32_t sign) const {
  const Micros slot_us = plant_->timing().slot_us;
  input.rate += sign * draw.rate;
  input.burst_bytes += sign * draw.burst_bytes(slot_us);
  // A frame, and then as many whole units as the rate gives in the lag and the steps so far.
  const std::int64_t unit = draw.counts_frames ? std::max<std::int64_t>(draw.frame_bytes, 1) : 1;
  const std::int64_t whole = unit * slot_us;
  const auto in_a_step = std::div(step_us(draw.port) * draw.rate, whole);
  const auto in_the_lag = std::div(draw.lag_us * draw.rate, whole);
  std::int64_t brought = sign * (draw.frame_bytes + unit * in_the_lag.quot);
  std::int64_t rest = in_the_lag.rem;
  for (std::uint32_t& bytes : input.bytes_by_step) {
    rest += in_a_step.rem;
    const std::int64_t carry = (whole - 1 - rest) >> 63;  // a mask, since no branch here could be predicted
    rest -= whole & carry;
    brought += sign * unit * in_a_step.quot + (sign * unit & carry);
    bytes += static_cast<std::uint32_t>(brought);
  }
}

// A small frame waits for one that is leaving. Large ones get the rate that the small ones leave, after their bursts.
Queues::Service Queues::service_of(ResourceIndex port, QueueClass queue, const Arrivals& small) const {
  const std::int64_t other = other_bytes(*plant_, port);
  if (queue == QueueClass::small) return {std::max(plant_->capacity(port), 1), std::max(other, full_frame(*plant_))};
  return {std::max<std::int64_t>(plant_->capacity(port) - small.rate, 1), other + small.burst_bytes};
}

Queues::Fill Queues::fill_of(ResourceIndex port, const Arrivals& large, const Arrivals& small) const {
  Fill fill{.rate = large.rate + small.rate};
  for (const QueueClass queue : kQueueClasses) {
    const Arrivals& arrivals = queue == QueueClass::small ? small : large;
    if (arrivals.rate == 0) continue;
    const auto [rate, bytes_first] = service_of(port, queue, small);
    const std::int64_t ahead = backlog_of_frames(port, arrivals, rate, backlog_bytes(arrivals, rate)) + bytes_first;
    std::int64_t product = 0;
    fill.stay_us[queue] =
        __builtin_mul_overflow(ahead, plant_->timing().slot_us, &product) ? kNever : ceil_div(product, rate);
    // A frame keeps all its memory until its last byte has left.
    if (plant_->is_passive(plant_->from(port)))
      fill.memory_bytes = std::max(fill.memory_bytes, ahead + full_frame(*plant_));
  }
  return fill;
}

// Both classes come over the same cables, so their bursts cannot all come at once. Bounding them together takes a look
// at every input, so it is done only for a port that is overfull without it. That one then counts as full, so that no
// release can raise its switch's sum.
std::int64_t Queues::memory_of_both_classes(const Port& port, std::int64_t apart_bytes, const PortDraw& draw,
                                            const Input& changed) const {
  if (apart_bytes == 0 || !plant_->layout().packets.has_small_class()) return apart_bytes;
  const std::int64_t limit = port_buffer_bytes(plant_->nodes()[plant_->from(draw.port)]);
  if (apart_bytes <= limit) return apart_bytes;
  absl::InlinedVector<std::pair<ResourceIndex, Input>, 8> cables;
  const auto add = [&](ResourceIndex link, const Input& input) {
    auto* cable = std::ranges::find(cables, link, &std::pair<ResourceIndex, Input>::first);
    if (cable == cables.end()) return void(cables.emplace_back(link, input));
    Input& both = cable->second;
    both.rate += input.rate;
    both.burst_bytes = both.burst() + input.burst();
    both.joint_burst_bytes.reset();
    std::ranges::transform(both.bytes_by_step, input.bytes_by_step, both.bytes_by_step.begin(), std::plus());
  };
  if (changed.rate > 0) add(draw.input, changed);
  for (const QueueClass one : kQueueClasses) {
    for (std::size_t place = 0; place < port[one].links.size(); ++place) {
      if (changed.rate == 0 || one != draw.queue_class || port[one].links[place] != draw.input)
        add(port[one].links[place], port[one].inputs[place]);
    }
  }
  Arrivals arrivals;
  for (const auto& [link, input] : cables) arrivals.add(input, 1);
  return std::clamp(fill_of(draw.port, arrivals, {}).memory_bytes, limit, apart_bytes);
}

// Takes the draw's input out of the arrivals until the next refresh(), so that many draws can change for the price of
// one.
Queues::Input& Queues::open_input(Queue& queue, const PortDraw& draw) {
  const auto place = std::ranges::find(queue.links, draw.input) - queue.links.begin();
  if (place == std::ssize(queue.links)) {
    queue.links.push_back(draw.input);
    queue.inputs.push_back(new_input(draw));
  }
  Input& input = queue.inputs[place];
  if (std::exchange(input.is_counted, false)) queue.arrivals.add(input, -1);
  return input;
}

void Queues::shift(const PortDraw& before, const PortDraw& after) {
  for (const auto& [draw, sign] : {std::pair(&after, 1), std::pair(&before, -1)}) {
    if (draw->rate == 0) continue;
    Queue& queue = ports_[draw->port][draw->queue_class];
    add_to(open_input(queue, *draw), *draw, sign);
    queue.keep_alives += std::int64_t{sign} * draw->keep_alives;
    if (draw->queue_us == kMaxQueueUs) continue;
    queue.allowances[draw->queue_us] += sign;
    if (queue.allowances[draw->queue_us] == 0) queue.allowances.erase(draw->queue_us);
  }
}

void Queues::set_lag(const PortDraw& booked, Micros lag_us) {
  Input& input = open_input(ports_[booked.port][booked.queue_class], booked);
  PortDraw later = booked;
  later.lag_us = lag_us;
  // Most small messages are so slow that no step brings another frame, with either lag.
  const Micros slot_us = plant_->timing().slot_us;
  if (booked.counts_frames && (std::max(lag_us, booked.lag_us) + Micros{kSteps} * step_us(booked.port)) * booked.rate <
                                  booked.frame_bytes * slot_us) {
    input.burst_bytes += later.burst_bytes(slot_us) - booked.burst_bytes(slot_us);
    return;
  }
  add_to(input, later, 1);
  add_to(input, booked, -1);
}

bool Queues::set_fed_whole(ResourceIndex port, ResourceIndex input, QueueClass queue, bool is_whole) {
  const auto found = ports_.find(port);
  if (found == ports_.end()) return false;
  Queue& fed = found->second[queue];
  const auto place = std::ranges::find(fed.links, input) - fed.links.begin();
  if (place == std::ssize(fed.links)) return false;
  std::optional<std::int64_t> bytes;
  if (is_whole) {
    const Port& before = ports_.at(input);
    const Arrivals& all = before[queue].arrivals;
    const auto [rate, bytes_first] = service_of(input, queue, before.small.arrivals);
    if (all.rate == fed.inputs[place].rate && all.rate <= rate) {
      const Micros slot_us = plant_->timing().slot_us;
      const Micros held_us = ceil_div((bytes_first + full_frame(*plant_)) * slot_us, rate);
      bytes = all.burst_bytes + bytes_in(held_us + longest_jitter_us(*plant_, input), all.rate, slot_us);
    }
  }
  if (fed.inputs[place].joint_burst_bytes == bytes) return false;
  open_input(fed, {.port = port, .input = input}).joint_burst_bytes = bytes;
  return true;
}

void Queues::refresh(ResourceIndex index) {
  Port& port = ports_[index];
  for (const QueueClass one : kQueueClasses) {
    Queue& queue = port[one];
    for (std::size_t place = queue.inputs.size(); place-- > 0;) {
      Input& input = queue.inputs[place];
      if (!std::exchange(input.is_counted, true)) queue.arrivals.add(input, 1);
      if (input.rate > 0) continue;
      queue.links.erase(queue.links.begin() + place);
      queue.inputs.erase(queue.inputs.begin() + place);
    }
  }
  Fill& fill = fills_[index_of_resource(index)][side_of(index)];
  const Fill before = std::exchange(fill, fill_of(index, port.large.arrivals, port.small.arrivals));
  fill.memory_bytes = memory_of_both_classes(port, fill.memory_bytes, {.port = index}, {});
  Memory& memory = memories_[plant_->from(index)];
  memory = {.apart_bytes = memory.apart_bytes + fill.memory_bytes - before.memory_bytes};
  for (const QueueClass one : kQueueClasses) {
    fill.keep_alives += port[one].keep_alives;
    if (!port[one].allowances.empty()) fill.allowed_us[one] = port[one].allowances.begin()->first;
  }
  if (fill.rate == 0) ports_.erase(index);
}

// A switch's ports cannot all be at their worst at once, since the same cables fill them. Whatever the time t, the
// switch holds at most what its cables have brought in the last t, and what is left of each port's worst after sending
// for t. A foreign burst can share a port's queue and come at any time, so its room is always left.
std::int64_t Queues::memory_of_all_ports(NodeIndex node, std::int64_t apart_bytes) const {
  struct Cable {
    const Input* line = nullptr;
    std::int64_t rate = 0;
    std::int64_t burst_bytes = 0;
  };
  absl::flat_hash_map<ResourceIndex, Cable> cables(plant_->ports(node).size());
  std::vector<std::pair<std::int64_t, std::int64_t>> drains;  // of each port: the bytes that can wait, and its rate
  for (const Plant::Port& out : plant_->ports(node)) {
    const auto port = ports_.find(out.out);
    if (port == ports_.end()) continue;
    const std::int64_t kept_bytes = std::max(full_frame(*plant_), other_bytes(*plant_, out.out));
    drains.emplace_back(fills_around(out.out)[side_of(out.out)].memory_bytes - kept_bytes, plant_->capacity(out.out));
    for (const QueueClass one : kQueueClasses) {
      const Queue& queue = port->second[one];
      for (std::size_t place = 0; place < queue.links.size(); ++place) {
        const Input& input = queue.inputs[place];
        Cable& cable = cables[queue.links[place]];
        cable = {&input, cable.rate + input.rate, cable.burst_bytes + input.burst()};
      }
    }
  }
  if (cables.contains(kOwnFrames)) return apart_bytes;  // room that an older release has freed names no cable
  // These are in bytes times the microseconds of a slot, which spares the divisions.
  const Wide slot_us = plant_->timing().slot_us;
  Wide least = apart_bytes * slot_us;
  Wide come = 0;
  for (Micros us = 1; us <= kMaxQueueUs && come < least; us += 1 + us / kPartsOfATime) {
    Wide left = apart_bytes * slot_us;
    for (const auto& [bytes, rate] : drains) left -= std::min(bytes * slot_us, Wide{rate} * us);
    come = 0;
    for (const auto& [link, cable] : cables) {
      come += std::min(cable.burst_bytes * slot_us + Wide{cable.rate} * us,
                       cable.line->line_burst_bytes * slot_us + Wide{cable.line->line_rate} * us);
    }
    least = std::min(least, left + come);
  }
  return static_cast<std::int64_t>((least + slot_us - 1) / slot_us);
}

// That takes a look at every input, so a switch does without it while it has room even for the sum.
void Queues::refresh_memory(NodeIndex node) {
  Memory& memory = memories_[node];
  const std::int64_t roomy_bytes = plant_->nodes()[node].buffer_bytes * kRoomyPercent / 100;
  if (!memory.together_bytes && memory.apart_bytes > roomy_bytes)
    memory.together_bytes = std::max(memory_of_all_ports(node, memory.apart_bytes), roomy_bytes);
}

Micros Queues::stay_us(ResourceIndex port, QueueClass queue) const {
  return fills_around(port)[side_of(port)].stay_us[queue];
}

std::int64_t Queues::memory_of(NodeIndex node) const {
  const auto found = memories_.find(node);
  return found == memories_.end() ? 0 : found->second.together_bytes.value_or(found->second.apart_bytes);
}

const Queues::Fills& Queues::fills_around(ResourceIndex port) const {
  static constexpr Fills kIdle{};
  const auto found = is_link_resource(port) ? fills_.find(index_of_resource(port)) : fills_.end();
  return found == fills_.end() ? kIdle : found->second;
}

Queues::Fill Queues::with_surroundings(ResourceIndex port, Fill own, const Fills& both) const {
  const Fill& other = both[side_of(opposite(port))];
  own.switch_memory_bytes = memory_of(plant_->from(port));
  own.keep_alives += other.keep_alives;
  own.opposite_rate = other.rate;
  return own;
}

std::int64_t Queues::rate_with_keep_alives(const Fill& fill) const {
  return std::max(fill.rate, fill.opposite_rate) +
         ceil_div(fill.keep_alives * kKeepAliveBytesInATick * plant_->timing().slot_us, micros(timers::kTick));
}

Queues::Fill Queues::fill(ResourceIndex port) const {
  const Fills& both = fills_around(port);
  return both[side_of(port)].rate == 0 ? Fill{} : with_surroundings(port, both[side_of(port)], both);
}

bool Queues::has_input(ResourceIndex port, ResourceIndex link) const {
  const auto found = ports_.find(port);
  return found != ports_.end() && std::ranges::any_of(kQueueClasses, [&](QueueClass queue) {
           return std::ranges::count(found->second[queue].links, link) > 0;
         });
}

absl::InlinedVector<ResourceIndex, 8> Queues::inputs_of(ResourceIndex port) const {
  absl::InlinedVector<ResourceIndex, 8> links;
  const auto found = ports_.find(port);
  if (found == ports_.end()) return links;
  for (const QueueClass queue : kQueueClasses)
    std::ranges::remove_copy(found->second[queue].links, std::back_inserter(links), kOwnFrames);
  return links;
}

Queues::Fill Queues::fill_with(const PortDraw& more, const PortDraw& less) const {
  static const Port kUnused;
  const auto found = ports_.find(more.port);
  const Port& port = found == ports_.end() ? kUnused : found->second;
  const Queue& queue = port[more.queue_class];
  const auto place = std::ranges::find(queue.links, more.input) - queue.links.begin();
  Input input = place == std::ssize(queue.links) ? new_input(more) : queue.inputs[place];
  Arrivals arrivals = queue.arrivals;
  arrivals.add(input, -1);
  const std::int64_t burst_before = input.burst_bytes;
  add_to(input, more, 1);
  if (less.rate > 0) add_to(input, less, -1);
  if (input.joint_burst_bytes) *input.joint_burst_bytes += input.burst_bytes - burst_before;
  arrivals.add(input, 1);

  const Fills& both = fills_around(more.port);
  const Fill& before = both[side_of(more.port)];
  Fill fill = more.queue_class == QueueClass::small ? fill_of(more.port, port.large.arrivals, arrivals)
                                                    : fill_of(more.port, arrivals, port.small.arrivals);
  fill.memory_bytes = memory_of_both_classes(port, fill.memory_bytes, more, input);
  fill.allowed_us = before.allowed_us;
  fill.keep_alives = before.keep_alives + more.keep_alives - less.keep_alives;
  fill = with_surroundings(more.port, fill, both);
  fill.switch_memory_bytes += fill.memory_bytes - before.memory_bytes;
  return fill;
}

std::optional<Queues::Limit> Queues::limit_passed(ResourceIndex port, const Fill& fill) const {
  if (fill.rate == 0) return std::nullopt;
  if (fill.rate > plant_->capacity(port)) return Limit::rate;
  if (rate_with_keep_alives(fill) > bookable_rate(*plant_, port)) return Limit::keep_alives;
  if (fill.memory_bytes > 0) {
    const Node& node = plant_->nodes()[plant_->from(port)];
    if (node.port_buffer_bytes && fill.memory_bytes > *node.port_buffer_bytes) return Limit::port_memory;
    if (fill.switch_memory_bytes > node.buffer_bytes) return Limit::switch_memory;
  }
  const bool is_late = fill.stay_us.large > fill.allowed_us.large || fill.stay_us.small > fill.allowed_us.small;
  return is_late ? std::optional(Limit::stay) : std::nullopt;
}

std::string Queues::describe(ResourceIndex port, const Fill& fill, Limit limit) const {
  const Node& node = plant_->nodes()[plant_->from(port)];
  const auto mbps = [&](std::int64_t rate) { return 8.0 * static_cast<double>(rate) / plant_->timing().slot_us; };
  switch (limit) {
    case Limit::rate:
      return fmt::format("its rates come to {:g} Mbit/s, and {:g} are reservable", mbps(fill.rate),
                         mbps(plant_->capacity(port)));
    case Limit::keep_alives:
      return fmt::format("its rates and keep-alives come to {:g} Mbit/s{}, and may take {}% of its speed",
                         mbps(rate_with_keep_alives(fill)), fill.rate < fill.opposite_rate ? " on the way back" : "",
                         kMostBookedPercent);
    case Limit::port_memory:
      return fmt::format("its queue can take {} bytes, and the port_buffer_bytes of {} is {}", fill.memory_bytes,
                         node.id, port_buffer_bytes(node));
    case Limit::switch_memory:
      return fmt::format("the queues of {} can take {} bytes together, and its buffer_bytes is {}", node.id,
                         fill.switch_memory_bytes, node.buffer_bytes);
    case Limit::stay:
      break;
  }
  const QueueClass late = fill.stay_us.small > fill.allowed_us.small ? QueueClass::small : QueueClass::large;
  return fmt::format("a frame can stay in its queue for {} us, and a chain's proof allows for only {}",
                     fill.stay_us[late], fill.allowed_us[late]);
}

}  // namespace hollowmere
