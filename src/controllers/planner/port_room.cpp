#include "planner/port_room.h"

#include <fmt/core.h>
#include <algorithm>
#include <tuple>

#include "model/graph.h"
#include "model/pacers.h"
#include "model/passive.h"
#include "planner/cost_model.h"
#include "planner/queue_price.h"
#include "planner/route.h"

namespace hollowmere::planner {
namespace {

// The levels of a full plant are about these, and the time for a few frames. The port to a server is often slower
// than the trunk that feeds it, and gets the bursts when they have grown most. journal/port-levels.md has the sweeps.
constexpr Micros kFullTrunkUs = 350;
constexpr Micros kFullServerPortUs = 1'200;
constexpr Micros kFullSmallClassUs = 20;
constexpr std::int64_t kFramesInAFullPort = 3;
// A small message expects a trunk's queue on its way to a server, which mostly gets either pictures or loops.
// Ports that lead away from a server mostly carry results, and have a shorter one.
constexpr Micros kQuieterWayBack = 3;
// Bursts that come over one cable come one after another, so a port with few inputs needs less memory. A sender
// therefore keeps to the trunks of its switch that it uses already, unless others are cheaper by this price.
constexpr float kNewInputPrice = 0.2F;
// Below this share in use, a switch's shared memory has next to no price.
constexpr float kIdleMemory = 0.2F;
// Memory that pictures have filled to the last byte would keep out all control loops, which need very little.
constexpr std::int64_t kSparedPercentOfAPort = 3;
constexpr std::int64_t kSparedPercentOfASwitch = 1;
constexpr std::int64_t kEffortForADraw = 40;

Micros least_wcet_us(const Stage& stage) {
  Micros us = stage.wcet_us;
  for (const LabelledTime& other : stage.wcet_us_on) us = std::min<Micros>(us, other.us);
  return us;
}

}  // namespace

PortRoom::PortRoom(const Topology& topology, Bookings& bookings)
    : topology_(topology), plant_(topology.plant()), bookings_(bookings), empty_(plant_) {}

void PortRoom::open(const Spec& spec, SearchFilter filter) {
  spec_ = &spec;
  is_branch_ = filter.is_branch;
  takes_full_ports_ = filter.takes_full_ports || filter.empty;
  levels_ = filter.empty ? &empty_ : &bookings_.levels();
  shared_.clear();
  if (plant_.has_segments() && !filter.empty) find_shared_pacers(spec, filter);
}

// A hosted device has one pacer, and a fallback takes over some of its twin's.
void PortRoom::find_shared_pacers(const Spec& spec, SearchFilter filter) {
  const std::span<const PartIndex> covers =
      bookings_.borrowing() != nullptr ? bookings_.borrowing()->covers() : std::span<const PartIndex>();
  std::vector<std::pair<NodeIndex, std::uint16_t>> pacers;
  const Grant* twin = filter.twin;
  for (const Segment& segment : segments_of(twin != nullptr ? twin->hops : std::span<const Hop>())) {
    if (filter.takes_pacers && yields_its_pacer(plant_, segment, covers))
      pacers.emplace_back(segment.sender(plant_), segment.hops.front().pacer);
  }
  if (pacers.empty() && !plant_.is_hosted(spec.source)) return;
  const std::span<const PortDraw> own = levels_->draws_of(chain_of(spec));
  shared_.assign(own.begin(), own.end());
  std::erase_if(shared_, [&](const PortDraw& draw) {
    return !plant_.is_hosted(draw.sender) && std::ranges::count(pacers, std::pair(draw.sender, draw.pacer)) == 0;
  });
}

PortDraw PortRoom::first_draw(NodeIndex sender, std::size_t layer, std::int64_t wire_bytes) const {
  const bool is_small = plant_.layout().packets.has_small_class() && wire_bytes < full_frame(plant_);
  PortDraw draw{.sender = sender,
                .queue_class = is_small ? QueueClass::small : QueueClass::large,
                .frame_bytes = std::min(wire_bytes, full_frame(plant_)),
                .lag_us = send_window_us(plant_, sender),
                .keep_alives = static_cast<std::uint8_t>(plant_.is_hosted(sender) ? 0 : 1),
                .counts_frames = !plant_.is_hosted(sender)};
  // A branch numbers its stages in its own way.
  const Message message = layer == 0 ? sent_by(spec_->source) : made_by(layer - 1);
  for (const PortDraw& booked : shared_) {
    if (booked.sender == sender && (is_branch_ || booked.message == message))
      std::tie(draw.message, draw.pacer) = std::tie(booked.message, booked.pacer);
  }
  return draw;
}

PortDraw PortRoom::shared_with(const PortDraw& draw) const {
  const auto booked = std::ranges::find_if(shared_, [&](PortDraw one) {
    if (is_branch_) one.message = draw.message;
    return one.shares_with(draw);
  });
  return booked == shared_.end() ? PortDraw{} : *booked;
}

Queues::Fill PortRoom::fill_with(const PortDraw& draw) const {
  const PortDraw booked = shared_with(draw);
  PortDraw wider = draw;
  wider.widen_to(booked);
  return levels_->within_allowances(draw.port, levels_->queues().fill_with(wider, booked));
}

bool PortRoom::fits(const PortDraw& draw, Queues::Fill fill) const {
  if (spares_memory_ && levels_ != &empty_ && fill.memory_bytes > 0 && draw.frame_bytes >= full_frame(plant_)) {
    const Node& node = plant_.nodes()[plant_.from(draw.port)];
    fill.memory_bytes += port_buffer_bytes(node) * kSparedPercentOfAPort / 100;
    fill.switch_memory_bytes += node.buffer_bytes * kSparedPercentOfASwitch / 100;
  }
  return !levels_->queues().limit_passed(draw.port, fill);
}

std::optional<Obstacle> PortRoom::obstacle_to(const Grant& grant, Effort& effort) {
  std::vector<Flow> flows = flows_of(plant_, std::array{&grant});
  for (Flow& flow : is_branch_ ? flows : std::span<Flow>()) {
    for (const PortDraw& booked : shared_) {
      if (booked.sender == flow.first.sender && booked.pacer == flow.first.pacer) flow.first.message = booked.message;
    }
  }
  const std::int64_t before = levels_->draws_followed();
  std::optional<Obstacle> obstacle = levels_->obstacle_to(chain_of(*spec_), flows);
  // A trial that succeeds ends its search, and must not take the effort that a standby or a fallback still needs.
  if (obstacle) effort.spend(kEffortForADraw * (levels_->draws_followed() - before));
  return obstacle;
}

std::optional<Shortage> PortRoom::shortage_on(const Spec& spec, std::span<const Stretch> stretches,
                                              std::span<const CameraPace> paces) {
  last_shortage_.reset();
  levels_ = &bookings_.levels();
  const Slots period = spec.period_us / plant_.timing().slot_us;
  std::vector<Flow> flows;
  std::vector<ResourceIndex> links;
  for (const Stretch& stretch : stretches) {
    std::optional<Flow> flow = least_flow_on(spec, stretch, paces);
    const auto [known, is_new] = shortages_.try_emplace({stretch.links.begin(), stretch.links.end()});
    if (is_new && flow) known->second = shortage_for(*flow, period);
    if (known->second) return known->second;
    if (flow) flows.push_back(std::move(*flow));
    links.insert(links.end(), stretch.links.begin(), stretch.links.end());
  }
  if (flows.empty() || (!has_failed_ && flows.size() <= 2)) return std::nullopt;
  links.push_back(kOwnFrames);  // which tells it from a single stretch
  const auto [known, is_new] = shortages_.try_emplace(std::move(links));
  if (is_new) known->second = shortage_in_trial(flows, period);
  return known->second;
}

void PortRoom::give_up_on(std::span<const Stretch> stretches) {
  has_failed_ = true;
  for (const Stretch& stretch : stretches) {
    if (last_shortage_ && std::ranges::count(stretch.links, last_shortage_->resource) > 0)
      shortages_[{stretch.links.begin(), stretch.links.end()}] = last_shortage_;
  }
}

Shortage PortRoom::shortage_at(ResourceIndex port, const Queues::Fill& fill, std::int64_t rate, Slots period) const {
  const std::int64_t excess = fill.rate - highest_rate(plant_, port);
  return {port, rate * period, excess > 0 ? std::max<std::int64_t>(rate - excess, 0) * period : 0};
}

std::optional<Flow> PortRoom::least_flow_on(const Spec& spec, const Stretch& stretch,
                                            std::span<const CameraPace> paces) const {
  const NodeIndex sender = stretch.from_device ? stretch.device : stretch.host;
  if (!stretch.from_device && std::ranges::count(levels_->draws_of(chain_of(spec)), sender, &PortDraw::sender) > 0)
    return std::nullopt;
  const Micros slot_us = plant_.timing().slot_us;
  Slots time = deadline_slots(plant_, spec);
  for (const Stage& stage : is_line(spec) ? spec.stages : std::span<const Stage>())
    time -= least_wcet_us(stage) / slot_us;
  const Sinks sinks = sinks_of(spec);
  const Message message =
      stretch.from_device ? sent_by(stretch.device) : std::ranges::find(sinks, stretch.device, &Sink::node)->from;
  const PacedMessage paced(paced_bytes(plant_, bytes_of(spec, message), false), full_frame(plant_));
  std::int64_t rate = paced.least_rate(std::max<Slots>(time, 1), spec.period_us / slot_us);
  if (const auto kept = std::ranges::find(paces, sender, &CameraPace::camera); kept != paces.end())
    rate = std::max(rate, kept->rate);
  if (rate >= INT32_MAX) return std::nullopt;
  Flow flow{.first = {.sender = sender,
                      .message = message,
                      .queue_class = class_of(plant_.nodes()[stretch.device]),
                      .frame_bytes = paced.largest_frame(),
                      .lag_us = send_window_us(plant_, sender),
                      .counts_frames = !stretch.from_device},
            .own_wait_us = own_wait_us(plant_, stretch.links.front(), rate)};
  for (const ResourceIndex link : stretch.links) {
    flow.legs.push_back({.port = link,
                         .rate = static_cast<std::int32_t>(rate),
                         .jitter_us = static_cast<std::int32_t>(longest_jitter_us(plant_, link))});
  }
  return flow;
}

// It moves no level, so it costs one look at each port.
std::optional<Shortage> PortRoom::shortage_for(const Flow& flow, Slots period) {
  const std::span<const PortDraw> booked = levels_->draws_of(request_);
  PortDraw draw = flow.first;
  for (const Flow::Leg& leg : flow.legs) {
    std::tie(draw.port, draw.rate) = std::tie(leg.port, leg.rate);
    const auto own = std::ranges::find(booked, draw.key(), &PortDraw::key);
    const PortDraw shared = own == booked.end() ? PortDraw{} : *own;
    PortDraw wider = draw;
    wider.widen_to(shared);
    const Queues::Fill fill = levels_->within_allowances(leg.port, levels_->queues().fill_with(wider, shared));
    if (!fits(draw, fill)) {
      note_cause(leg.port, fill);
      return shortage_at(leg.port, fill, draw.rate, period);
    }
    draw.lag_us += level_for(fill.stay_us[draw.queue_class]) - own_wait_us(plant_, leg.port, draw.rate) + leg.jitter_us;
    draw.input = leg.port;
  }
  return std::nullopt;
}

// A graph's cameras share their ports, and a level that rises can overfill a port which none of them passes.
std::optional<Shortage> PortRoom::shortage_in_trial(std::span<const Flow> flows, Slots period) {
  const std::optional<Obstacle> obstacle = levels_->obstacle_to(request_, flows);
  if (!obstacle) return std::nullopt;
  note_cause(*obstacle);
  std::int64_t rate = 0;
  for (const Flow& flow : flows) {
    if (std::ranges::count(flow.legs, obstacle->cause, &Flow::Leg::port) > 0) rate += flow.legs.front().rate;
  }
  return Shortage{obstacle->cause, rate * period, 0};
}

bool PortRoom::leads_to_edges(ResourceIndex link) const {
  const auto distance_of = [&](NodeIndex node) -> std::int32_t {
    if (topology_.is_switch(node)) return topology_.distances_to_edges()[topology_.switch_number(node)];
    return plant_.capacity(node_resource(node)) > 0 ? 0 : INT32_MAX;
  };
  return distance_of(plant_.to(link)) <= distance_of(plant_.from(link));
}

Micros PortRoom::full_level_us(const PortDraw& draw) const {
  const auto time_for = [&](std::int64_t bytes) {
    return ceil_div(bytes * plant_.timing().slot_us, std::int64_t{plant_.capacity(draw.port)});
  };
  const Node& from = plant_.nodes()[plant_.from(draw.port)];
  const Node& to = plant_.nodes()[plant_.to(draw.port)];
  const bool is_small = draw.frame_bytes < full_frame(plant_);
  const bool is_to_a_device = to.kind == NodeKind::device;
  Micros bursts_us = to.passive || is_to_a_device || is_small ? kFullTrunkUs : kFullServerPortUs;
  if (!from.passive) bursts_us = send_window_us(from);
  if (is_small && (!from.passive || !leads_to_edges(draw.port))) bursts_us /= kQuieterWayBack;
  if (draw.queue_class == QueueClass::small || (is_small && is_to_a_device)) bursts_us = kFullSmallClassUs;
  const std::int64_t frames = plant_.is_hosted(plant_.from(draw.port)) ? 1 : kFramesInAFullPort;
  const Micros us = bursts_us + time_for(other_bytes(plant_, draw.port) + frames * full_frame(plant_));
  return from.passive ? std::min(us, level_for(time_for(port_buffer_bytes(from)))) : us;
}

Micros PortRoom::headroom_lacked_us(const Grant& grant) const {
  Micros us = 0;
  for (Flow& flow : flows_of(plant_, std::array{&grant})) {
    Micros full_us = 0;
    for (const Flow::Leg& leg : flow.legs) {
      flow.first.port = leg.port;
      full_us +=
          std::max(full_level_us(flow.first), bookings_.levels().level(leg.port, flow.first.queue_class) * 5 / 4);
    }
    us += ceil_div(std::max<Micros>(full_us - flow.allowance_us, 0), plant_.timing().slot_us) * plant_.timing().slot_us;
  }
  return us;
}

PortRoom::Underway PortRoom::begin_on(ResourceIndex link, std::size_t layer, std::int64_t bytes) const {
  const Micros slot_us = plant_.timing().slot_us;
  const Slots stall = topology_.transits()[topology_.transit_after(link)].spread(spec_->max_miss);
  Slots time = deadline_slots(plant_, *spec_) - stall;
  for (const Stage& stage : spec_->stages) time -= ceil_div(stage.wcet_us, slot_us) + stall;
  Underway way{first_draw(plant_.from(link), layer, bytes)};
  way.draw.rate = ceil_div(bytes, std::max<Slots>(std::min(time * 7 / 8, spec_->period_us / slot_us - stall), 1));
  way.least_rate = std::max(ceil_div(bytes, spec_->period_us / slot_us),
                            (bytes - full_frame(plant_)) / deadline_slots(plant_, *spec_));
  return way;
}

bool PortRoom::is_booked(const Underway& way, ResourceIndex link) const {
  PortDraw draw = way.draw;
  draw.port = link;
  return shared_with(draw).rate > 0;
}

// A draw adds at most its burst to a backlog. Mostly there is room even for that, and the port as it is will do.
Queues::Fill PortRoom::rough_fill_with(const PortDraw& draw) const {
  const Micros slot_us = plant_.timing().slot_us;
  const Queues::Fill now = levels_->within_allowances(draw.port, levels_->queues().fill(draw.port));
  const std::int64_t burst = draw.burst_bytes(slot_us);
  Queues::Fill worst = now;
  worst.rate += draw.rate;
  worst.stay_us[draw.queue_class] += ceil_div(burst * slot_us, plant_.capacity(draw.port));
  worst.memory_bytes += now.memory_bytes > 0 ? burst : 0;
  worst.switch_memory_bytes += burst;
  ++worst.keep_alives;
  return now.stay_us[draw.queue_class] > 0 && fits(draw, worst) ? now : fill_with(draw);
}

// The price of the link's rate is the cost model's. This is the like for the memory and the time of its queue.
float PortRoom::queue_cost(const Underway& way, ResourceIndex link, std::int64_t bytes) const {
  PortDraw draw = way.draw;
  draw.port = link;
  const Queues::Fill fill = rough_fill_with(draw);
  if (!fits(draw, fill)) {
    draw.rate = way.least_rate;
    return takes_full_ports_ || fits(draw, fill_with(draw)) ? kFullPortCost : kUnusable;
  }
  const Node& node = plant_.nodes()[plant_.from(link)];
  const auto share = [](std::int64_t part, std::int64_t whole) {
    return static_cast<float>(part) / static_cast<float>(std::max<std::int64_t>(whole, 1));
  };
  const float used = std::max(share(fill.stay_us[draw.queue_class], fill.allowed_us[draw.queue_class]),
                              memory_used(plant_, link, fill));
  const bool is_first_trunk =
      draw.input != kOwnFrames && plant_.from(draw.input) == draw.sender && plant_.is_passive(plant_.to(link));
  const float price = price_of_queue(used) +
                      shared_memory_price(draw, share(fill.switch_memory_bytes, node.buffer_bytes)) +
                      (is_first_trunk && !levels_->queues().has_input(link, draw.input) ? kNewInputPrice : 0);
  return price * static_cast<float>(bytes) / bookings_.typical_bytes(bytes);
}

// A burst takes little of a switch's memory in a port that is as fast as all its inputs together. So as the memory
// fills, each trunk's segments keep to the ports that they use already.
float PortRoom::shared_memory_price(const PortDraw& draw, float used) const {
  if (used < kIdleMemory) return 0;
  const std::int64_t more_bytes = fill_with(draw).memory_bytes - levels_->queues().fill(draw.port).memory_bytes;
  return used * used / (1.05F - used) * static_cast<float>(more_bytes) /
         static_cast<float>(draw.burst_bytes(plant_.timing().slot_us));
}

// The last frame's own time is part of its stay in the queues.
float PortRoom::slots_on(ResourceIndex link, std::int64_t bytes) const {
  return static_cast<float>(std::max<std::int64_t>(bytes - full_frame(plant_), 0)) /
         static_cast<float>(plant_.capacity(link));
}

float PortRoom::least_slots(const Underway& way, ResourceIndex link, std::int64_t bytes) const {
  return std::max(slots_on(link, bytes) - way.sending, 0.0F) +
         static_cast<float>(longest_crossing_us(plant_, link)) / static_cast<float>(plant_.timing().slot_us);
}

PortRoom::Underway PortRoom::passed(Underway way, ResourceIndex link, std::int64_t bytes) const {
  way.draw.port = link;
  const Micros level_us = level_for(rough_fill_with(way.draw).stay_us[way.draw.queue_class]);
  way.draw.lag_us += level_us + longest_jitter_us(plant_, link);
  way.draw.input = link;
  way.sending = std::max(way.sending, slots_on(link, bytes));
  return way;
}

void PortRoom::forget_causes(const Spec& request) {
  causes_.clear();
  shortages_.clear();
  has_failed_ = false;
  request_ = chain_key(request.id);
  last_in_the_way_ = kNoChain;
  told_.reset();
}

void PortRoom::note_cause(const Obstacle& obstacle) {
  causes_[{obstacle.cause, levels_ == &empty_}] = obstacle;
  if (obstacle.chain != kNoChain && obstacle.chain != request_) last_in_the_way_ = obstacle.chain;
}

void PortRoom::note_cause(ResourceIndex port, const Queues::Fill& fill) {
  std::optional<Obstacle> obstacle;
  if (levels_->queues().limit_passed(port, fill) == Queues::Limit::stay)
    obstacle =
        levels_->tightest_at(port, fill.stay_us.small > fill.allowed_us.small ? QueueClass::small : QueueClass::large);
  Obstacle cause = obstacle.value_or(Obstacle{port});
  std::tie(cause.fill, cause.cause) = std::tie(fill, port);
  note_cause(cause);
}

std::optional<std::string> PortRoom::cause_at(ResourceIndex port, bool empty) {
  const auto found = causes_.find({port, empty});
  if (found == causes_.end()) return std::nullopt;
  const Obstacle& obstacle = found->second;
  told_ = obstacle.chain;
  if (obstacle.fill.rate >= INT32_MAX)
    return fmt::format("the stall of {} leaves no time to send within a period", plant_.nodes()[plant_.from(port)].id);
  if (obstacle.chain == kNoChain && !empty_.queues().limit_passed(obstacle.port, obstacle.fill)) {
    return fmt::format("with this chain the queues of {} would leave too little of its memory to small messages",
                       plant_.nodes()[plant_.from(port)].id);
  }
  const std::string where = obstacle.port == port ? ""
                                                  : fmt::format("the queue of link {} after it grows, and ",
                                                                plant_.part_id(part_of(obstacle.port)));
  return "with this chain " + where + empty_.describe(obstacle);
}

ChainKey PortRoom::in_the_way_of(const Spec& request) const {
  return chain_key(request.id) == request_ ? told_.value_or(last_in_the_way_) : kNoChain;
}

}  // namespace hollowmere::planner
