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
// can pass. The sum of those, less what the port sends, rises until enough inputs have used up their bursts. The
// backlog is largest at that corner.
std::int64_t Queues::backlog_bytes(const Inputs& inputs, std::int64_t capacity) {
  struct Corner {  // it lies at `bytes / rate` slots
    std::int64_t bytes;
    std::int64_t rate;
  };
  absl::InlinedVector<Corner, 32> corners;
  std::int64_t bytes = 0;
  std::int64_t slope = -capacity;
  for (const Input& input : inputs) {
    const Corner corner{input.burst_bytes - input.line_burst_bytes, input.line_rate - input.rate};
    const bool is_held_back = corner.bytes > 0 && corner.rate > 0;
    bytes += is_held_back ? input.line_burst_bytes : input.burst_bytes;
    slope += is_held_back ? input.line_rate : input.rate;
    if (is_held_back) corners.push_back(corner);
  }
  if (slope <= 0) return bytes;
  std::ranges::sort(corners, [](Corner a, Corner b) { return Wide{a.bytes} * b.rate < Wide{b.bytes} * a.rate; });
  for (const Corner& corner : corners) {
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
std::int64_t Queues::backlog_of_frames(ResourceIndex port, const Inputs& inputs, std::int64_t to_beat) const {
  const Micros slot_us = plant_->timing().slot_us;
  const Micros step = step_us(port);
  const std::int64_t capacity = plant_->capacity(port);
  std::int64_t burst_bytes = 0;
  std::int64_t rate = 0;
  for (const Input& input : inputs) {
    burst_bytes += input.burst_bytes;
    rate += input.rate;
  }
  const std::int64_t in_all_steps = burst_bytes + bytes_in(Micros{kSteps} * step, rate, slot_us);
  if (in_all_steps > kMostCountedBytes || rate > capacity) return to_beat;
  // This is in bytes times the microseconds of a slot, which spares a division in each step.
  std::int64_t backlog = in_all_steps * slot_us - Micros{kSteps} * step * capacity;
  if (backlog >= to_beat * slot_us) return to_beat;
  const auto narrow = [](std::int64_t bytes) { return static_cast<std::int32_t>(std::min(bytes, kMostCountedBytes)); };
  std::array<std::int32_t, kSteps> come{};
  for (const Input& input : inputs) {
    const std::int32_t line_step = narrow(bytes_in(step, input.line_rate, slot_us));
    std::int32_t line = narrow(input.link == kOwnFrames ? kMostCountedBytes : input.line_burst_bytes);
    for (std::size_t index = 0; index < kSteps; ++index)
      come[index] += std::min(line += line_step, static_cast<std::int32_t>(input.bytes_by_step[index]));
  }
  for (std::size_t index = 0; index < kSteps; ++index)
    backlog = std::max(backlog, Micros{come[index]} * slot_us - static_cast<Micros>(index) * step * capacity);
  return std::min(ceil_div(backlog, slot_us), to_beat);
}

void Queues::add_to(Inputs& inputs, const PortDraw& draw, std::int32_t sign) const {
  const Micros slot_us = plant_->timing().slot_us;
  Input* input = std::ranges::find(inputs, draw.input, &Input::link);
  if (input == inputs.end()) {
    input = &inputs.emplace_back(Input{draw.input});
    if (draw.input != kOwnFrames) {
      const double mbps = plant_->links()[index_of_resource(draw.input)].mbps;
      input->line_rate = static_cast<std::int64_t>(std::ceil(mbps * static_cast<double>(slot_us) / 8));
      input->line_burst_bytes =
          full_frame(*plant_) + bytes_in(longest_crossing_us(*plant_, draw.input), input->line_rate, slot_us);
    }
  }
  input->rate += sign * draw.rate;
  input->burst_bytes += sign * draw.burst_bytes(slot_us);
  // A frame, and then as many whole units as the rate gives in the lag and the steps so far.
  const std::int64_t unit = draw.counts_frames ? std::max<std::int64_t>(draw.frame_bytes, 1) : 1;
  const auto units_in = [&](Micros us) { return std::div(us * draw.rate, unit * slot_us); };
  const auto in_a_step = units_in(step_us(draw.port));
  auto units = units_in(draw.lag_us);
  for (std::uint32_t& bytes : input->bytes_by_step) {
    const bool carries = (units.rem += in_a_step.rem) >= unit * slot_us;
    units.rem -= carries ? unit * slot_us : 0;
    units.quot += in_a_step.quot + (carries ? 1 : 0);
    bytes += static_cast<std::uint32_t>(sign * (draw.frame_bytes + unit * units.quot));
  }
  if (input->rate == 0) inputs.erase(input);
}

Queues::Fill Queues::fill_of(ResourceIndex port, const Inputs& inputs) const {
  Fill fill;
  if (inputs.empty()) return fill;
  for (const Input& input : inputs) fill.rate += input.rate;
  const std::int64_t capacity = std::max(plant_->capacity(port), 1);
  const std::int64_t ahead =
      backlog_of_frames(port, inputs, backlog_bytes(inputs, capacity)) + other_bytes(*plant_, port);
  std::int64_t product = 0;
  fill.stay_us =
      __builtin_mul_overflow(ahead, plant_->timing().slot_us, &product) ? kNever : ceil_div(product, capacity);
  // A frame keeps all its memory until its last byte has left.
  if (plant_->is_passive(plant_->from(port))) fill.memory_bytes = ahead + full_frame(*plant_);
  return fill;
}

void Queues::add(const PortDraw& draw, std::int32_t sign) {
  Port& port = ports_[draw.port];
  add_to(port.inputs, draw, sign);
  port.allowances[draw.queue_us] += sign;
  if (port.allowances[draw.queue_us] == 0) port.allowances.erase(draw.queue_us);
  const Fill before = std::exchange(port.fill, fill_of(draw.port, port.inputs));
  port.fill.keep_alives = before.keep_alives + std::int64_t{sign} * draw.keep_alives;
  memory_bytes_[plant_->from(draw.port)] += port.fill.memory_bytes - before.memory_bytes;
  if (port.allowances.empty()) {
    ports_.erase(draw.port);
  } else {
    port.fill.allowed_us = port.allowances.begin()->first;
  }
}

Queues Queues::excerpt(std::span<const PortDraw> draws) const {
  Queues part(*plant_);
  for (const PortDraw& draw : draws) {
    for (const ResourceIndex port : {draw.port, opposite(draw.port)}) {
      if (const auto found = ports_.find(port); found != ports_.end()) part.ports_.insert(*found);
    }
    part.memory_bytes_[plant_->from(draw.port)] = memory_of(plant_->from(draw.port));
  }
  return part;
}

std::int64_t Queues::memory_of(NodeIndex node) const {
  const auto found = memory_bytes_.find(node);
  return found == memory_bytes_.end() ? 0 : found->second;
}

Queues::Fill Queues::with_surroundings(ResourceIndex port, Fill own) const {
  own.switch_memory_bytes = memory_of(plant_->from(port));
  if (const auto other = ports_.find(opposite(port)); other != ports_.end()) {
    own.keep_alives += other->second.fill.keep_alives;
    own.opposite_rate = other->second.fill.rate;
  }
  return own;
}

std::int64_t Queues::rate_with_keep_alives(const Fill& fill) const {
  return std::max(fill.rate, fill.opposite_rate) +
         ceil_div(fill.keep_alives * kKeepAliveBytesInATick * plant_->timing().slot_us, micros(timers::kTick));
}

Queues::Fill Queues::fill(ResourceIndex port) const {
  const auto found = ports_.find(port);
  return found == ports_.end() ? Fill{} : with_surroundings(port, found->second.fill);
}

bool Queues::has_input(ResourceIndex port, ResourceIndex link) const {
  const auto found = ports_.find(port);
  return found != ports_.end() && std::ranges::count(found->second.inputs, link, &Input::link) > 0;
}

Queues::Fill Queues::fill_with(const PortDraw& more, const PortDraw& less) const {
  const auto found = ports_.find(more.port);
  const Fill before = found == ports_.end() ? Fill{} : found->second.fill;
  Inputs inputs = found == ports_.end() ? Inputs{} : found->second.inputs;
  add_to(inputs, more, 1);
  if (less.rate > 0) add_to(inputs, less, -1);
  Fill fill = fill_of(more.port, inputs);
  fill.allowed_us = std::min(before.allowed_us, more.queue_us);
  fill.keep_alives = before.keep_alives + more.keep_alives - less.keep_alives;
  fill = with_surroundings(more.port, fill);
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
