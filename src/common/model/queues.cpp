#include "model/queues.h"

#include <fmt/core.h>
#include <algorithm>
#include <cmath>
#include <cstdlib>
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

bool PortDraw::shares_with(const PortDraw& other) const {
  return port == other.port && input == other.input && sender == other.sender && message == other.message &&
         pacer == other.pacer;
}

void PortDraw::widen_to(const PortDraw& other) {
  if (other.rate == 0) return;
  counts_frames = counts_frames && other.counts_frames && frame_bytes == other.frame_bytes;
  rate = std::max(rate, other.rate);
  frame_bytes = std::max(frame_bytes, other.frame_bytes);
  lag_us = std::max(lag_us, other.lag_us);
  queue_us = std::min(queue_us, other.queue_us);
  keep_alives = std::max(keep_alives, other.keep_alives);
}

std::vector<PortDraw> port_draws_of(const Plant& plant, std::span<const Grant* const> grants) {
  std::vector<PortDraw> each;
  for (const Grant* grant : grants) {
    const Walk hops = walk(plant, *grant);
    for (const Segment& segment : segments_of(grant->hops)) {
      const bool joins_agents = !plant.is_hosted(segment.sender(plant)) && !plant.is_hosted(segment.receiver(plant));
      PortDraw draw{.sender = segment.sender(plant),
                    .message = hops[segment.first].message,
                    .pacer = segment.hops.front().pacer,
                    .frame_bytes = segment.hops.front().frame_bytes,
                    .lag_us = send_window_us(plant, segment.sender(plant)),
                    .keep_alives = joins_agents ? keep_alive_shares(*grant) : std::uint8_t{0},
                    .counts_frames = !plant.is_hosted(segment.sender(plant))};
      for (const Hop& hop : segment.hops) {
        draw.port = hop.resource;
        draw.queue_us = hop.queue_us;
        draw.rate = hop.runs.front().amount;  // it differs from port to port only in an OldRoom's rest
        if (draw.rate > 0) each.push_back(draw);
        draw.input = hop.resource;
        draw.lag_us += travel_us(plant, hop);
      }
    }
  }
  std::ranges::sort(each);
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
  burst_bytes += sign * input.burst_bytes;
  const Corner corner{input.burst_bytes - input.line_burst_bytes, input.line_rate - input.rate};
  const bool is_held_back = corner.bytes > 0 && corner.rate > 0;
  first_bytes += sign * (is_held_back ? input.line_burst_bytes : input.burst_bytes);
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
std::int64_t Queues::backlog_of_frames(ResourceIndex port, const Arrivals& arrivals, std::int64_t to_beat) const {
  const Micros slot_us = plant_->timing().slot_us;
  const Micros step = step_us(port);
  const std::int64_t capacity = plant_->capacity(port);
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
          .line_burst_bytes = full_frame(*plant_) + bytes_in(longest_crossing_us(*plant_, draw.input), rate, slot_us),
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

Queues::Fill Queues::fill_of(ResourceIndex port, const Arrivals& arrivals) const {
  Fill fill{.rate = arrivals.rate};
  if (fill.rate == 0) return fill;
  const std::int64_t capacity = std::max(plant_->capacity(port), 1);
  const std::int64_t ahead =
      backlog_of_frames(port, arrivals, backlog_bytes(arrivals, capacity)) + other_bytes(*plant_, port);
  std::int64_t product = 0;
  fill.stay_us =
      __builtin_mul_overflow(ahead, plant_->timing().slot_us, &product) ? kNever : ceil_div(product, capacity);
  // A frame keeps all its memory until its last byte has left.
  if (plant_->is_passive(plant_->from(port))) fill.memory_bytes = ahead + full_frame(*plant_);
  return fill;
}

void Queues::add(const PortDraw& draw, std::int32_t sign) {
  Port& port = ports_[draw.port];
  const auto place = std::ranges::find(port.links, draw.input) - port.links.begin();
  if (place == std::ssize(port.links)) {
    port.links.push_back(draw.input);
    port.inputs.push_back(new_input(draw));
  }
  Input& input = port.inputs[place];
  port.arrivals.add(input, -1);
  add_to(input, draw, sign);
  port.arrivals.add(input, 1);
  if (input.rate == 0) {
    port.links.erase(port.links.begin() + place);
    port.inputs.erase(port.inputs.begin() + place);
  }
  port.allowances[draw.queue_us] += sign;
  if (port.allowances[draw.queue_us] == 0) port.allowances.erase(draw.queue_us);

  Fill& fill = fills_[index_of_resource(draw.port)][side_of(draw.port)];
  const Fill before = std::exchange(fill, fill_of(draw.port, port.arrivals));
  fill.keep_alives = before.keep_alives + std::int64_t{sign} * draw.keep_alives;
  memory_bytes_[plant_->from(draw.port)] += fill.memory_bytes - before.memory_bytes;
  if (port.allowances.empty()) {
    ports_.erase(draw.port);
  } else {
    fill.allowed_us = port.allowances.begin()->first;
  }
}

Queues Queues::excerpt(std::span<const PortDraw> draws) const {
  Queues part(*plant_);
  for (const PortDraw& draw : draws) {
    if (const auto found = ports_.find(draw.port); found != ports_.end()) part.ports_.insert(*found);
    part.fills_[index_of_resource(draw.port)] = fills_around(draw.port);
    part.memory_bytes_[plant_->from(draw.port)] = memory_of(plant_->from(draw.port));
  }
  return part;
}

std::int64_t Queues::memory_of(NodeIndex node) const {
  const auto found = memory_bytes_.find(node);
  return found == memory_bytes_.end() ? 0 : found->second;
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
  return found != ports_.end() && std::ranges::count(found->second.links, link) > 0;
}

Queues::Fill Queues::fill_with(const PortDraw& more, const PortDraw& less) const {
  static const Port kUnused;
  const auto found = ports_.find(more.port);
  const Port& port = found == ports_.end() ? kUnused : found->second;
  const auto place = std::ranges::find(port.links, more.input) - port.links.begin();
  Input input = place == std::ssize(port.links) ? new_input(more) : port.inputs[place];
  Arrivals arrivals = port.arrivals;
  arrivals.add(input, -1);
  add_to(input, more, 1);
  if (less.rate > 0) add_to(input, less, -1);
  arrivals.add(input, 1);

  const Fills& both = fills_around(more.port);
  const Fill& before = both[side_of(more.port)];
  Fill fill = fill_of(more.port, arrivals);
  fill.allowed_us = std::min(before.allowed_us, more.queue_us);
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
  return fill.stay_us > fill.allowed_us ? std::optional(Limit::stay) : std::nullopt;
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
  return fmt::format("a frame can stay in its queue for {} us, and a chain's proof allows for only {}", fill.stay_us,
                     fill.allowed_us);
}

}  // namespace hollowmere
