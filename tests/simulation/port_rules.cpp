#include "simulation/port_rules.h"

#include <algorithm>
#include <optional>
#include <tuple>

#include "model/passive.h"
#include "model/walk.h"

namespace hollowmere::simulation {
namespace {

// Rates are in bytes a microsecond.
constexpr double kKeepAliveRate = 400.0 / 10'000;
constexpr double kMostBooked = 0.95;
constexpr double kRounding = 1e-6;

// The link over which frames come to a port, or none at their sender.
using Input = std::optional<ResourceIndex>;

// What one pacer brings to one port.
struct Stream {
  double rate = 0;
  double frame_bytes = 0;
  double lag_us = 0;
  bool is_between_agents = false;
};

struct Bucket {
  double burst_bytes = 0;
  double rate = 0;

  [[nodiscard]] double bytes_in(double us) const { return burst_bytes + rate * us; }
};

struct Port {
  std::map<Input, Bucket> inputs;
  double rate = 0;
  double keep_alive_rate = 0;
  Micros allowed_us = kNever;  // the shortest `queue_us` of its segments
};

using Ports = std::map<ResourceIndex, Port>;

double speed_of(const Plant& plant, ResourceIndex link) { return plant.links()[index_of_resource(link)].mbps / 8; }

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
        own = {static_cast<double>(hop.runs().front().amount) / plant.timing().slot_us,
               static_cast<double>(hop.hop->frame_bytes), static_cast<double>(send_window_us(plant, sender)),
               !plant.is_hosted(sender) && !plant.is_hosted(plant.to(hops[last].resource))};
      }
      Stream& all = streams[{hop.resource, input, sender, hop.message, hop.hop->pacer}];
      all = {std::max(all.rate, own.rate), std::max(all.frame_bytes, own.frame_bytes), std::max(all.lag_us, own.lag_us),
             all.is_between_agents || own.is_between_agents};
      Micros& allowed_us = ports[hop.resource].allowed_us;
      allowed_us = std::min<Micros>(allowed_us, hop.hop->queue_us);
      input = hop.resource;
      own.lag_us += static_cast<double>(hop.hop->queue_us + longest_crossing_us(plant, hop.resource));
    }
  }
  for (const auto& [key, stream] : streams) {
    Port& port = ports[std::get<0>(key)];
    Bucket& bucket = port.inputs[std::get<1>(key)];
    bucket.burst_bytes += stream.frame_bytes + stream.rate * stream.lag_us;
    bucket.rate += stream.rate;
    port.rate += stream.rate;
    port.keep_alive_rate += stream.is_between_agents ? kKeepAliveRate : 0;
  }
}

// What has come and not left is a broken line over time, so it is largest at the start or at one of its bends.
double backlog_of(const Plant& plant, const Port& port, double service_rate) {
  std::vector<std::pair<Bucket, Bucket>> limits;  // by the pacers, and by the cable
  std::vector<double> times{0};
  for (const auto& [input, paced] : port.inputs) {
    Bucket cable = paced;
    if (input) {
      cable = {static_cast<double>(full_frame(plant)), speed_of(plant, *input)};
      cable.burst_bytes = cable.bytes_in(static_cast<double>(longest_crossing_us(plant, *input)));
    }
    limits.emplace_back(paced, cable);
    if (cable.rate > paced.rate && paced.burst_bytes > cable.burst_bytes)
      times.push_back((paced.burst_bytes - cable.burst_bytes) / (cable.rate - paced.rate));
  }
  double most = 0;
  for (const double us : times) {
    double bytes = -service_rate * us;
    for (const auto& [paced, cable] : limits) bytes += std::min(paced.bytes_in(us), cable.bytes_in(us));
    most = std::max(most, bytes);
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
    world_.require(used <= limit + kRounding, "revision {} overbooks the {} of {}: {:.2f} of {:.2f}", revision, what,
                   plant.part_id(part), used, limit);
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
