#include "simulation/port_rules.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <tuple>

#include "model/passive.h"
#include "model/walk.h"

namespace hollowmere::simulation {
namespace {

constexpr double kMostBooked = 0.95;
constexpr double kRounding = 1e-7;

// The link over which frames come to a port, or none at their sender.
using Input = std::optional<ResourceIndex>;

// What one pacer brings to one port. Rates are in bytes a microsecond.
struct Stream {
  double rate = 0;
  double frame_bytes = 0;
  double lag_us = 0;
  double keep_alive_rate = 0;
  bool has_whole_frames = false;  // it sends no more until its rate has given another whole frame

  [[nodiscard]] double frames_in(double us) const { return std::floor(rate * (us + lag_us) / frame_bytes + kRounding); }
  [[nodiscard]] double even_bytes_in(double us) const { return frame_bytes + rate * (us + lag_us); }
  [[nodiscard]] double bytes_in(double us) const {
    return has_whole_frames ? frame_bytes * (1 + frames_in(us)) : even_bytes_in(us);
  }
};

struct Port {
  std::map<Input, std::vector<Stream>> inputs;
  double rate = 0;
  double keep_alive_rate = 0;
  Micros allowed_us = kNever;  // the shortest `queue_us` of its segments
};

using Ports = std::map<ResourceIndex, Port>;

double speed_of(const Plant& plant, ResourceIndex link) { return plant.links()[index_of_resource(link)].mbps / 8; }

double keep_alive_rate_of(const Grant& grant) {
  return (grant.tick_us == 0 || grant.tick_us >= 10'000 ? 400.0 : grant.tick_us >= 5'000 ? 800.0 : 1'200.0) / 10'000;
}

void add_chain(const Plant& plant, const std::vector<Holding>& grants, Ports& ports) {
  std::map<std::tuple<ResourceIndex, Input, NodeIndex, Message, std::uint16_t>, Stream> streams;
  for (const Holding& holding : grants) {
    const std::vector<Hop>& hops = holding.grant->hops;
    NodeIndex sender = 0;
    Input input;
    Stream own;
    for (const WalkedHop& hop : walk(*holding.spec, *holding.grant)) {
      if (!hop.hop->is_paced()) continue;
      if (!plant.is_passive(plant.from(hop.resource))) {
        HopIndex last = hop.index;
        while (plant.is_passive(plant.to(hops[last].resource))) ++last;
        sender = plant.from(hop.resource);
        input.reset();
        const bool joins_agents = !plant.is_hosted(sender) && !plant.is_hosted(plant.to(hops[last].resource));
        own = {static_cast<double>(hop.runs().front().amount) / plant.timing().slot_us,
               static_cast<double>(hop.hop->frame_bytes), static_cast<double>(send_window_us(plant, sender)),
               joins_agents ? keep_alive_rate_of(*holding.grant) : 0, !plant.is_hosted(sender)};
      }
      Stream& all = streams.try_emplace({hop.resource, input, sender, hop.message, hop.hop->pacer}, own).first->second;
      all = {std::max(all.rate, own.rate), std::max(all.frame_bytes, own.frame_bytes), std::max(all.lag_us, own.lag_us),
             std::max(all.keep_alive_rate, own.keep_alive_rate),
             all.has_whole_frames && all.frame_bytes == own.frame_bytes};
      Micros& allowed_us = ports[hop.resource].allowed_us;
      allowed_us = std::min<Micros>(allowed_us, hop.hop->queue_us);
      input = hop.resource;
      own.lag_us += static_cast<double>(hop.hop->queue_us + longest_crossing_us(plant, hop.resource));
    }
  }
  for (const auto& [key, stream] : streams) {
    Port& port = ports[std::get<0>(key)];
    port.inputs[std::get<1>(key)].push_back(stream);
    port.rate += stream.rate;
    port.keep_alive_rate += stream.keep_alive_rate;
  }
}

// The most that the input's cable itself can pass in that time.
double passes_in(const Plant& plant, Input input, double us) {
  if (!input) return std::numeric_limits<double>::infinity();
  return static_cast<double>(full_frame(plant)) +
         speed_of(plant, *input) * (us + static_cast<double>(longest_crossing_us(plant, *input)));
}

// What has come and not left is largest when a pacer has just got another frame, or when a cable has just caught up
// with its pacers. This goes from one such time to the next, until even an even flow could not queue more.
double backlog_of(const Plant& plant, const Port& port, double service_rate) {
  constexpr int kMostTimes = 2'000;  // in a port that is booked in full, the queue never shrinks
  double most = 0;
  double us = 0;
  for (int times = 0; times < kMostTimes && std::isfinite(us); ++times) {
    double backlog = -service_rate * us;
    double even_backlog = backlog;
    double next_us = std::numeric_limits<double>::infinity();
    for (const auto& [input, streams] : port.inputs) {
      double bytes = 0;
      double slope = 0;
      for (const Stream& one : streams) {
        bytes += one.bytes_in(us);
        even_backlog += one.even_bytes_in(us);
        slope += one.has_whole_frames ? 0 : one.rate;
        if (one.has_whole_frames)
          next_us = std::min(next_us, (one.frames_in(us) + 1) * one.frame_bytes / one.rate - one.lag_us);
      }
      const double passed = passes_in(plant, input, us);
      backlog += std::min(bytes, passed);
      if (bytes > passed + kRounding && speed_of(plant, *input) > slope)
        next_us = std::min(next_us, us + (bytes - passed) / (speed_of(plant, *input) - slope));
    }
    most = std::max(most, backlog);
    if (even_backlog <= most) break;
    us = next_us;
  }
  return most;
}

}  // namespace

void PortRules::book(const Plant& plant, const Chain& chain) {
  if (!plant.has_segments()) return;
  std::vector<Holding>& known = grants_[chain.id()];
  const bool has_more = std::ranges::any_of(chain.grants, [&](const Holding& holding) {
    return std::ranges::count(known, holding.grant, &Holding::grant) == 0;
  });
  known.assign(chain.grants.begin(), chain.grants.end());
  if (has_more) require_room(plant, chain.revision);
}

void PortRules::require_room(const Plant& plant, Revision revision) const {
  Ports ports;
  for (const auto& [id, grants] : grants_) add_chain(plant, grants, ports);
  const auto require = [&](double used, double limit, std::string_view what, PartIndex part) {
    world_.require(used <= limit * (1 + kRounding), "revision {} overbooks the {} of {}: {:.2f} of {:.2f}", revision,
                   what, plant.part_id(part), used, limit);
    if (used > 0.8 * limit) world_.count(fmt::format("bookings close to the limit of a {}", what));
  };
  std::map<NodeIndex, double> memory;
  for (const auto& [link, port] : ports) {
    const NodeIndex node = plant.from(link);
    const double reservable = static_cast<double>(plant.capacity(link)) / plant.timing().slot_us;
    require(port.rate, reservable, "port's rate", part_of(link));
    if (!plant.is_hosted(node) && !plant.is_hosted(plant.to(link))) {
      const auto back = ports.find(opposite(link));
      require(port.rate + port.keep_alive_rate + (back != ports.end() ? back->second.keep_alive_rate : 0),
              kMostBooked * speed_of(plant, link), "link's speed", part_of(link));
    }
    const double ahead = backlog_of(plant, port, reservable) + static_cast<double>(other_bytes(plant, link));
    require(ahead / reservable, static_cast<double>(port.allowed_us), "queue's time", part_of(link));
    if (!plant.is_passive(node)) continue;
    const double bytes = ahead + static_cast<double>(full_frame(plant));
    require(bytes, static_cast<double>(port_buffer_bytes(plant.nodes()[node])), "port's memory", part_of(link));
    memory[node] += bytes;
  }
  for (const auto& [node, bytes] : memory)
    require(bytes, static_cast<double>(plant.nodes()[node].buffer_bytes), "switch's memory", node_part(node));
}

}  // namespace hollowmere::simulation
