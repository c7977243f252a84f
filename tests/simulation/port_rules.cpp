#include "simulation/port_rules.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <optional>
#include <tuple>

#include "model/passive.h"
#include "model/segment.h"
#include "model/walk.h"

namespace hollowmere::simulation {
namespace {

constexpr double kMostBooked = 0.95;
constexpr double kRounding = 1e-7;
constexpr double kSettled = 0.5;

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

using Inputs = std::map<Input, std::vector<Stream>>;
using QueueName = std::pair<ResourceIndex, QueueClass>;
// The longest stay in each queue, as far as it is known.
using Levels = std::map<QueueName, double>;

struct Port {
  std::map<QueueClass, Inputs> classes;
  double rate = 0;
  double keep_alive_rate = 0;
};

using Ports = std::map<ResourceIndex, Port>;

// Whether a segment's hops each have a time of their own. Otherwise the first has one for all.
bool is_listed(const Segment& segment) { return segment.hops.back().queue_us > 0; }

double speed_of(const Plant& plant, ResourceIndex link) { return plant.links()[index_of_resource(link)].mbps / 8; }

double jitter_of(const Plant& plant, ResourceIndex link) {
  return static_cast<double>(longest_us(plant.jitter(plant.links()[index_of_resource(link)].jitter)));
}

double reservable_of(const Plant& plant, ResourceIndex link) {
  return static_cast<double>(plant.capacity(link)) / plant.timing().slot_us;
}

double keep_alive_rate_of(const Grant& grant) {
  return (grant.tick_us == 0 || grant.tick_us >= 10'000 ? 400.0 : grant.tick_us >= 5'000 ? 800.0 : 1'200.0) / 10'000;
}

void add_chain(const Plant& plant, const std::vector<Holding>& grants, Levels& levels, Ports& ports) {
  std::map<std::tuple<ResourceIndex, QueueClass, Input, NodeIndex, Message, std::uint16_t>, Stream> streams;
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
      const QueueClass queue = hop.hop->queue_class;
      Stream& all =
          streams.try_emplace({hop.resource, queue, input, sender, hop.message, hop.hop->pacer}, own).first->second;
      all = {std::max(all.rate, own.rate), std::max(all.frame_bytes, own.frame_bytes), std::max(all.lag_us, own.lag_us),
             std::max(all.keep_alive_rate, own.keep_alive_rate),
             all.has_whole_frames && all.frame_bytes == own.frame_bytes};
      input = hop.resource;
      // In a hosted device's own card, the time that its own lead takes to leave does not make it burstier.
      const double own_lead_us = plant.is_hosted(plant.from(hop.resource))
                                     ? own.lag_us * own.rate * plant.timing().slot_us / plant.capacity(hop.resource)
                                     : 0;
      own.lag_us += is_listed(segment_at(hops, hop.index)) ? hop.hop->queue_us
                                                           : std::max(levels[{hop.resource, queue}] - own_lead_us, 0.0);
      own.lag_us += jitter_of(plant, hop.resource);
    }
  }
  for (const auto& [key, stream] : streams) {
    Port& port = ports[std::get<0>(key)];
    port.classes[std::get<1>(key)][std::get<2>(key)].push_back(stream);
    port.rate += stream.rate;
    port.keep_alive_rate += stream.keep_alive_rate;
  }
}

// In any time, no more than a burst and a rate come.
struct Line {
  double bytes = std::numeric_limits<double>::infinity();
  double rate = 0;

  [[nodiscard]] double at(double us) const { return bytes + rate * us; }
};

// What limits one input's streams together: their sum, and their cable.
struct Feed {
  const std::vector<Stream>* streams;
  Line even;
  Line cable;
};

using Outputs = std::map<QueueName, Line>;

// Streams that were all of the queue before are no burstier than that queue's output.
Feed feed_of(const Plant& plant, Input input, QueueClass queue, const std::vector<Stream>& streams, Outputs& outputs) {
  Feed feed{&streams, {0, 0}};
  for (const Stream& one : streams) feed.even = {feed.even.bytes + one.even_bytes_in(0), feed.even.rate + one.rate};
  if (!input) return feed;
  const double speed = speed_of(plant, *input);
  feed.cable = {static_cast<double>(full_frame(plant)) + speed * jitter_of(plant, *input), speed};
  const Line output = outputs.try_emplace({*input, queue}, Line{0, 0}).first->second;
  if (output.rate <= feed.even.rate * (1 + kRounding)) feed.even.bytes = std::min(feed.even.bytes, output.bytes);
  return feed;
}

// What has come and not left is largest when a pacer has just got another frame, or when one of an input's limits has
// just caught up with another. This goes from one such time to the next, until even an even flow could not queue more.
double backlog_of(const std::vector<Feed>& feeds, double service_rate) {
  constexpr int kMostTimes = 2'000;  // in a port that is booked in full, the queue never shrinks
  double most = 0;
  double us = 0;
  for (int times = 0; times < kMostTimes && std::isfinite(us); ++times) {
    double backlog = -service_rate * us;
    double even_backlog = backlog;
    double next_us = std::numeric_limits<double>::infinity();
    const auto note_catching_up = [&](const Line& lower, const Line& upper) {
      if (upper.at(us) > lower.at(us) + kRounding && lower.rate > upper.rate)
        next_us = std::min(next_us, us + (upper.at(us) - lower.at(us)) / (lower.rate - upper.rate));
    };
    for (const auto& [streams, even, cable] : feeds) {
      Line paced{0, 0};  // until the next frame
      for (const Stream& one : *streams) {
        paced.bytes += one.has_whole_frames ? one.bytes_in(us) : one.even_bytes_in(0);
        paced.rate += one.has_whole_frames ? 0 : one.rate;
        if (one.has_whole_frames)
          next_us = std::min(next_us, (one.frames_in(us) + 1) * one.frame_bytes / one.rate - one.lag_us);
      }
      backlog += std::min({paced.at(us), even.at(us), cable.at(us)});
      even_backlog += even.at(us);
      note_catching_up(cable, paced);
      note_catching_up(cable, even);
      note_catching_up(even, paced);
    }
    most = std::max(most, backlog);
    if (even_backlog <= most) break;
    us = next_us;
  }
  return most;
}

// Adds what each cable brings to the port in either class, but not the streams themselves.
void add_feeds(const Plant& plant, const Port& port, Outputs& outputs, std::map<Input, Feed>& cables) {
  for (const auto& [queue, inputs] : port.classes) {
    for (const auto& [input, own] : inputs) {
      const Feed feed = feed_of(plant, input, queue, own, outputs);
      Line& even = cables.try_emplace(input, Feed{nullptr, {0, 0}, feed.cable}).first->second.even;
      even = {even.bytes + feed.even.bytes, even.rate + feed.even.rate};
    }
  }
}

// Of two classes together, whose streams share their cables.
double backlog_of_both(const Plant& plant, ResourceIndex link, const Port& port, Outputs& outputs) {
  Inputs streams;
  for (const auto& [queue, inputs] : port.classes) {
    for (const auto& [input, own] : inputs) streams[input].insert(streams[input].end(), own.begin(), own.end());
  }
  std::map<Input, Feed> cables;
  add_feeds(plant, port, outputs, cables);
  std::vector<Feed> feeds;
  feeds.reserve(cables.size());
  for (const auto& [input, feed] : cables) feeds.push_back({&streams[input], feed.even, feed.cable});
  return backlog_of(feeds, reservable_of(plant, link));
}

// Raises the port's levels and outputs to what its streams can cause, and gives the most bytes that wait in it. A small
// frame waits for a large one that has begun, and a large one for all small ones.
double raise_levels(const Plant& plant, ResourceIndex link, const Port& port, Levels& levels, Outputs& outputs) {
  const auto frame = static_cast<double>(full_frame(plant));
  double most = 0;
  double service_rate = reservable_of(plant, link);
  auto before = static_cast<double>(other_bytes(plant, link));
  for (const QueueClass queue : {QueueClass::small, QueueClass::large}) {
    const auto found = port.classes.find(queue);
    if (found == port.classes.end()) continue;
    std::vector<Feed> feeds;
    Line all{0, 0};
    for (const auto& [input, streams] : found->second) {
      const Line& even = feeds.emplace_back(feed_of(plant, input, queue, streams, outputs)).even;
      all = {all.bytes + even.bytes, all.rate + even.rate};
    }
    const double first = queue == QueueClass::small ? std::max(before, frame) : before;
    const double ahead = backlog_of(feeds, service_rate) + first;
    levels[{link, queue}] = std::max(levels[{link, queue}], ahead / service_rate);
    outputs[{link, queue}] = {all.at((first + frame) / service_rate + jitter_of(plant, link)), all.rate};
    most = std::max(most, ahead);
    before += all.bytes;
    service_rate -= all.rate;
  }
  if (port.classes.size() == 1) return most;
  return std::min(most, backlog_of_both(plant, link, port, outputs) + static_cast<double>(other_bytes(plant, link)));
}

// What waits in a switch came in the last so many microseconds, or waited then and has not been sent. `ahead` has the
// most that can wait in each of its ports. A foreign burst may have come just now.
double backlog_of_switch(const Plant& plant, const std::map<ResourceIndex, double>& ahead, const Ports& ports,
                         Outputs& outputs) {
  std::map<Input, Feed> cables;
  double least = 0;
  for (const auto& [link, bytes] : ahead) {
    least += bytes;
    add_feeds(plant, ports.at(link), outputs, cables);
  }
  const auto foreign = [&](ResourceIndex link) {
    return static_cast<double>(std::max<std::int64_t>(other_bytes(plant, link) - full_frame(plant), 0));
  };
  for (const auto& [emptied, all_bytes] : ahead) {
    const double us = (all_bytes - foreign(emptied)) / reservable_of(plant, emptied);
    double waits = 0;
    for (const auto& [input, feed] : cables) waits += std::min(feed.even.at(us), feed.cable.at(us));
    for (const auto& [link, bytes] : ahead) waits += std::max(bytes - reservable_of(plant, link) * us, foreign(link));
    least = std::min(least, waits);
  }
  return least;
}

// It rises for as long as any of them does.
double sum_of(const Levels& levels, const Outputs& outputs) {
  double sum = 0;
  for (const auto& [queue, us] : levels) sum += us;
  for (const auto& [queue, output] : outputs) sum += output.bytes;
  return sum;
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
  // The levels of a ring depend on each other. They rise from zero until all hold, or are past any allowance.
  Ports ports;
  Levels levels;
  Outputs outputs;
  std::map<ResourceIndex, double> ahead;
  const auto is_hopeless = [](const auto& level) { return !(level.second <= kMaxQueueUs); };
  for (double before = -1; sum_of(levels, outputs) > before + kSettled && std::ranges::none_of(levels, is_hopeless);) {
    before = sum_of(levels, outputs);
    ports.clear();
    for (const auto& [id, grants] : grants_) add_chain(plant, grants, levels, ports);
    for (const auto& [link, port] : ports) ahead[link] = raise_levels(plant, link, port, levels, outputs);
  }
  const auto require = [&](double used, double limit, std::string_view what, PartIndex part) {
    world_.require(used <= limit * (1 + kRounding), "revision {} overbooks the {} of {}: {:.2f} of {:.2f}", revision,
                   what, plant.part_id(part), used, limit);
    if (used > 0.8 * limit) world_.count(fmt::format("bookings close to the limit of a {}", what));
  };
  std::map<NodeIndex, std::map<ResourceIndex, double>> switches;
  for (const auto& [link, port] : ports) {
    const NodeIndex node = plant.from(link);
    require(port.rate, reservable_of(plant, link), "port's rate", part_of(link));
    if (!plant.is_hosted(node) && !plant.is_hosted(plant.to(link))) {
      const auto back = ports.find(opposite(link));
      require(port.rate + port.keep_alive_rate + (back != ports.end() ? back->second.keep_alive_rate : 0),
              kMostBooked * speed_of(plant, link), "link's speed", part_of(link));
    }
    if (!plant.is_passive(node)) continue;
    const double bytes = ahead[link] + static_cast<double>(full_frame(plant));
    require(bytes, static_cast<double>(port_buffer_bytes(plant.nodes()[node])), "port's memory", part_of(link));
    switches[node][link] = ahead[link];
  }
  for (const auto& [node, own] : switches) {
    require(backlog_of_switch(plant, own, ports, outputs) + static_cast<double>(std::ssize(own) * full_frame(plant)),
            static_cast<double>(plant.nodes()[node].buffer_bytes), "switch's memory", node_part(node));
  }
  for (const auto& [id, grants] : grants_) {
    for (const Holding& holding : grants) {
      for (const Segment& segment : segments_of(holding.grant->hops)) {
        double stays_us = 0;
        for (const Hop& hop : segment.hops) {
          const double level = levels[{hop.resource, hop.queue_class}];
          stays_us += level;
          if (is_listed(segment)) require(level, hop.queue_us, "queue's time", part_of(hop.resource));
        }
        if (!is_listed(segment))
          require(stays_us, segment.hops.front().queue_us, "segment's allowance",
                  part_of(segment.hops.front().resource));
      }
    }
  }
}

}  // namespace hollowmere::simulation
