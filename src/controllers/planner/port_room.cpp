#include "planner/port_room.h"

#include <fmt/core.h>
#include <algorithm>
#include <tuple>

#include "model/pacers.h"
#include "model/passive.h"
#include "planner/cost_model.h"
#include "planner/route.h"

namespace hollowmere::planner {
namespace {

// What a port may come to carry: a share of its rate, and a frame for each of so many chains. A burst is a frame and
// the rate times the lag. journal/queue-bound.md has the sweeps.
struct Forecast {
  double load;
  double frames;
  // A port that is used by large chains has room for few, and beside each of those only a few small ones are expected.
  double frames_for_a_like_chain;
  double frames_of_headroom;  // however small the memory is
};
constexpr Forecast kBusyCard{0.5, 40, 3, 12};
constexpr Forecast kBusyPort{0.8, 100, 3, 12};
// For a device whose way is short of memory, since the wait in its card adds to its bursts in every later port.
constexpr Forecast kQuietCard{0.2, 40, 0.75, 8};
constexpr double kFewestFrames = 4;
// The plant's forecast has all devices send alike, so a trunk gets this many times its share.
constexpr double kUnevenness = 1.4;
// A chain lowers a trunk's limit to the forecast only as far as this many times what its queue needs now.
constexpr double kLeastHeadroom = 2.5;
// An allowance becomes memory in the next switch, so it is bounded by the time that this can buffer. But a port
// that was too short for bursts which have grown already would be closed at less than this load.
constexpr double kMostDrainTimes = 1.3;
constexpr double kLeastLoad = 0.6;
// No port comes after the last one of a segment, so its allowance costs only time.
constexpr double kLastPortUs = 3'000;
// Of the memory of a port at the first switch, which must take the bursts of several cards.
constexpr double kCardShareOfPort = 0.45;
constexpr double kRecovery = 1.125;
// Bursts that come over one cable come one after another, so a port with few inputs needs less memory. A sender
// therefore keeps to the trunks of its switch that it uses already, unless others are cheaper by this price.
constexpr float kNewInputPrice = 0.2F;
// Below this share in use, a switch's shared memory has next to no price.
constexpr float kIdleMemory = 0.2F;

}  // namespace

PortRoom::PortRoom(const Topology& topology, const Bookings& bookings)
    : topology_(topology),
      plant_(topology.plant()),
      bookings_(bookings),
      empty_(plant_),
      forecast_(forecast_queues(topology)) {
  drain_us_.resize(plant_.has_segments() ? plant_.nodes().size() : 0);
  for (NodeIndex node = 0; node < drain_us_.size(); ++node) {
    double rate = 1;
    for (const Plant::Port& port : plant_.ports(node)) rate += plant_.capacity(port.out);
    drain_us_[node] = static_cast<double>(plant_.nodes()[node].buffer_bytes) * plant_.timing().slot_us / rate;
  }
}

void PortRoom::open(const Spec& spec, SearchFilter filter) {
  spec_ = &spec;
  is_branch_ = filter.is_branch;
  sends_twice_ = spec.standby || (spec.protection != Protection::none && spec.protection != Protection::edge);
  takes_full_ports_ = filter.takes_full_ports || filter.empty;
  queues_ = filter.empty ? &empty_ : &bookings_.occupancy().queues();
  shared_.clear();
  if (plant_.has_segments() && !filter.empty) find_shared_pacers(spec, filter);
}

// A hosted device has one pacer, and a fallback takes over some of its twin's.
void PortRoom::find_shared_pacers(const Spec& spec, SearchFilter filter) {
  const std::span<const PartIndex> covers =
      bookings_.borrowing() != nullptr ? bookings_.borrowing()->covers() : std::span<const PartIndex>();
  std::vector<const Grant*> own;
  std::vector<std::pair<NodeIndex, std::uint16_t>> pacers;
  const Grant* twin = filter.twin;
  for (const Segment& segment : segments_of(twin != nullptr ? twin->hops : std::span<const Hop>())) {
    if (filter.takes_pacers && yields_its_pacer(plant_, segment, covers))
      pacers.emplace_back(segment.sender(plant_), segment.hops.front().pacer);
  }
  if (pacers.empty() && !plant_.is_hosted(spec.source)) return;
  for (const GrantPtr& grant : bookings_.booked_for(chain_of(spec))) own.push_back(grant.get());
  shared_ = port_draws_of(plant_, own);
  std::erase_if(shared_, [&](const PortDraw& draw) {
    return !plant_.is_hosted(draw.sender) && std::ranges::count(pacers, std::pair(draw.sender, draw.pacer)) == 0;
  });
}

PortDraw PortRoom::first_draw(NodeIndex sender, std::size_t layer) const {
  PortDraw draw{.sender = sender,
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
  return queues_->fill_with(wider, booked);
}

bool PortRoom::fits_together(const Grant& grant) const {
  std::vector<PortDraw> draws = port_draws_of(plant_, std::array{&grant});
  Queues trial = queues_->excerpt(draws);
  for (PortDraw& draw : draws) {
    const PortDraw booked = shared_with(draw);
    draw.widen_to(booked);
    trial.add(draw, 1);
    if (booked.rate > 0) trial.add(booked, -1);
  }
  return std::ranges::none_of(draws, [&](const PortDraw& draw) { return trial.is_overbooked(draw.port); });
}

bool PortRoom::leads_to_edges(ResourceIndex link) const {
  const auto distance_of = [&](NodeIndex node) -> std::int32_t {
    if (topology_.is_switch(node)) return topology_.distances_to_edges()[topology_.switch_number(node)];
    return plant_.capacity(node_resource(node)) > 0 ? 0 : INT32_MAX;
  };
  return distance_of(plant_.to(link)) <= distance_of(plant_.from(link));
}

// A long allowance leaves a port room for later chains, but makes larger bursts at the ports after it. The shortest one
// limits a port, so a chain goes below that only to the plant's forecast, and never far above. The little that it does
// go above lets a port recover once the tight chain that set its limit has left.
Micros PortRoom::wanted_queue_us(const PortDraw& draw, const Queues::Fill& fill) const {
  const Node& from = plant_.nodes()[plant_.from(draw.port)];
  const Node& to = plant_.nodes()[plant_.to(draw.port)];
  const double byte_us = static_cast<double>(plant_.timing().slot_us) / plant_.capacity(draw.port);
  const auto to_drain = [&](const Node& node) { return static_cast<double>(port_buffer_bytes(node)) * byte_us; };
  const bool is_quiet = from.kind == NodeKind::device && forecast_.is_tight[plant_.to(draw.port)];
  const Forecast& busy = from.passive ? kBusyPort : is_quiet ? kQuietCard : kBusyCard;
  const double share = static_cast<double>(draw.rate) / plant_.capacity(draw.port);
  const double frames = std::min(busy.frames, kFewestFrames + busy.frames_for_a_like_chain / share);
  const auto lag_us = static_cast<double>(draw.lag_us);
  const double frame_us = static_cast<double>(full_frame(plant_)) * byte_us;
  const double busy_us = busy.load * lag_us + frames * frame_us;
  double us = std::max(busy_us, kLastPortUs);
  if (to.passive) us = std::clamp(kMostDrainTimes * drain_us_[plant_.to(draw.port)], frames * frame_us, busy_us);
  if (to.passive && from.passive) us = std::max(us, kLeastLoad * lag_us);
  const bool is_forecast = to.passive && forecast_.stay_us[draw.port] > 0;
  const bool is_tight = is_forecast && forecast_.is_tight[plant_.from(draw.port)];
  // Where memory is plentiful, the longer guess does no harm.
  if (is_forecast) us = std::max(is_tight ? 0 : us, kUnevenness * forecast_.stay_us[draw.port] + frames * frame_us);
  if (to.passive && !from.passive) us = std::min(us, kCardShareOfPort * to_drain(to));
  // A move, a standby and a fork send the message again.
  const double copies = is_quiet && sends_twice_ ? 4 : 2;
  us = std::max(us, std::min(copies * share, 1.0) * lag_us + busy.frames_of_headroom * frame_us);
  if (const auto limit_us = static_cast<double>(fill.allowed_us); fill.allowed_us < kMaxQueueUs) {
    const double least_us = is_tight ? kLeastHeadroom * static_cast<double>(fill.stay_us) : limit_us;
    us = std::clamp(us, std::min(least_us, limit_us), kRecovery * limit_us);
  }
  if (from.passive) us = std::min(us, to_drain(from));
  return static_cast<Micros>(std::min<double>(us, kMaxQueueUs));
}

PortRoom::Underway PortRoom::begin_on(ResourceIndex link, std::size_t layer, std::int64_t bytes) const {
  const Micros slot_us = plant_.timing().slot_us;
  const Slots stall = topology_.transits()[topology_.transit_after(link)].spread(spec_->max_miss);
  Slots time = deadline_slots(plant_, *spec_) - stall;
  for (const Stage& stage : spec_->stages) time -= ceil_div(stage.wcet_us, slot_us) + stall;
  Underway way{first_draw(plant_.from(link), layer)};
  way.draw.frame_bytes = std::min(bytes, full_frame(plant_));
  way.draw.rate = ceil_div(bytes, std::max<Slots>(std::min(time * 7 / 8, spec_->period_us / slot_us - stall), 1));
  way.least_rate = std::max(ceil_div(bytes, spec_->period_us / slot_us),
                            (bytes - full_frame(plant_)) / deadline_slots(plant_, *spec_));
  way.least_lag_us = way.draw.lag_us;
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
  const Queues::Fill now = queues_->fill(draw.port);
  const std::int64_t burst = draw.burst_bytes(slot_us);
  const Queues::Fill worst{now.rate + draw.rate,
                           now.stay_us + ceil_div(burst, plant_.capacity(draw.port)) * slot_us,
                           now.allowed_us,
                           now.memory_bytes > 0 ? now.memory_bytes + burst : 0,
                           now.switch_memory_bytes + burst,
                           now.keep_alives + 1,
                           now.opposite_rate};
  return now.rate > 0 && fits(draw.port, worst) ? now : fill_with(draw);
}

// The price of the link's rate is the cost model's. This is the like for the memory and the time of its queue.
float PortRoom::queue_cost(const Underway& way, ResourceIndex link, std::int64_t bytes) const {
  PortDraw draw = way.draw;
  draw.port = link;
  const Queues::Fill fill = rough_fill_with(draw);
  if (!fits(link, fill)) {
    std::tie(draw.rate, draw.lag_us) = std::tie(way.least_rate, way.least_lag_us);
    return takes_full_ports_ || fits(link, fill_with(draw)) ? kFullPortCost : kUnusable;
  }
  const Node& node = plant_.nodes()[plant_.from(link)];
  const auto share = [](std::int64_t part, std::int64_t whole) {
    return static_cast<float>(part) / static_cast<float>(std::max<std::int64_t>(whole, 1));
  };
  const float used = std::max({share(fill.stay_us, fill.allowed_us), share(fill.memory_bytes, port_buffer_bytes(node)),
                               share(fill.switch_memory_bytes, node.buffer_bytes)});
  const bool is_first_trunk =
      draw.input != kOwnFrames && plant_.from(draw.input) == draw.sender && plant_.is_passive(plant_.to(link));
  const float price = used * used * used / (1.05F - used) +
                      shared_memory_price(draw, share(fill.switch_memory_bytes, node.buffer_bytes)) +
                      (is_first_trunk && !queues_->has_input(link, draw.input) ? kNewInputPrice : 0);
  return price * static_cast<float>(bytes) / bookings_.typical_bytes(bytes);
}

// A burst takes little of a switch's memory in a port that is as fast as all its inputs together. So as the memory
// fills, each trunk's segments keep to the ports that they use already.
float PortRoom::shared_memory_price(const PortDraw& draw, float used) const {
  if (used < kIdleMemory) return 0;
  const std::int64_t more_bytes = fill_with(draw).memory_bytes - queues_->fill(draw.port).memory_bytes;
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
  const Queues::Fill fill = rough_fill_with(way.draw);
  way.least_lag_us += std::min(fill.stay_us, kMaxQueueUs) + longest_crossing_us(plant_, link);
  way.draw.lag_us +=
      std::clamp(fill.stay_us, wanted_queue_us(way.draw, fill), kMaxQueueUs) + longest_crossing_us(plant_, link);
  way.draw.input = link;
  way.sending = std::max(way.sending, slots_on(link, bytes));
  return way;
}

std::optional<std::string> PortRoom::cause_at(ResourceIndex port, bool empty) const {
  const auto found = causes_.find({port, empty});
  const std::optional<Queues::Limit> limit =
      found == causes_.end() ? std::nullopt : empty_.limit_passed(port, found->second);
  if (!limit) return std::nullopt;
  if (found->second.rate >= INT32_MAX)
    return fmt::format("the stall of {} leaves no time to send within a period", plant_.nodes()[plant_.from(port)].id);
  return "with this chain " + empty_.describe(port, found->second, *limit);
}

}  // namespace hollowmere::planner
