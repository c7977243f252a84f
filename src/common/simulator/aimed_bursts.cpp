#include "simulator/aimed_bursts.h"

#include <algorithm>
#include <map>
#include <vector>

#include "model/passive.h"
#include "model/walk.h"
#include "simulator/network.h"
#include "simulator/physics.h"

namespace hollowmere::simulator {
namespace {

// How long each sender goes on after its first burst. A queue that is fed below its rate is longest before that.
constexpr Micros kSendingUs = 1'000;

struct Aimed {
  Segment segment;
  Network::RouteId route = 0;
};

// A pacer sends on one of its segments at a time.
using Pacers = std::map<std::tuple<ChainKey, NodeIndex, Message, std::uint16_t>, std::vector<Aimed>>;

Pacers pacers_of(const Plant& plant, std::span<const ChainPtr> chains, Network& network) {
  Pacers pacers;
  for (const ChainPtr& chain : chains) {
    if (chain->over()) continue;
    const ChainKey key = chain_key(chain->id());
    for (const Holding& holding : chain->grants) {
      const Walk hops = walk(*holding.spec, *holding.grant);
      for (const Segment& segment : segments_of(holding.grant->hops)) {
        const Message message = hops[segment.first].message;
        pacers[{key, segment.sender(plant), message, segment.hops.front().pacer}].push_back(
            {segment, network.add_route(key, message, segment)});
      }
    }
  }
  return pacers;
}

// The time that a frame takes to the highest port of its way, if nothing holds it up.
Micros lead_us(const Plant& plant, const Segment& segment, std::uint64_t ranking) {
  const auto target =
      std::ranges::max_element(segment.hops, {}, [&](const Hop& hop) { return mix(ranking + hop.resource); });
  double us = 0;
  for (const Hop& hop : std::span(segment.hops.begin(), target)) {
    us += plant.links()[index_of_resource(hop.resource)].delay_us +
          1.0 * hop.frame_bytes * plant.timing().slot_us / plant.capacity(hop.resource);
  }
  return static_cast<Micros>(us);
}

}  // namespace

PacketCounts play_aimed_bursts(const Plant& plant, std::span<const ChainPtr> chains, const Settings& settings) {
  PacketCounts counts;
  for (std::uint64_t round = 0; round < settings.aimed_rounds; ++round) {
    Network network(plant, settings);
    const std::uint64_t ranking = mix(mix(settings.seed) + round);
    std::uint64_t seed = ranking;
    for (const auto& [key, segments] : pacers_of(plant, chains, network)) {
      const auto& [segment, route] = segments[(seed = mix(seed)) % segments.size()];
      const std::int64_t frame = std::max<std::int64_t>(segment.hops.front().frame_bytes, 1);
      const Micros for_us = kSendingUs + send_window_us(plant, segment.sender(plant));
      network.send({.route = route,
                    .wire_bytes = frame * (1 + for_us * segment.run().amount / plant.timing().slot_us / frame),
                    .start_us = -lead_us(plant, segment, ranking),
                    .run_ends_us = kNever,
                    .seed = seed,
                    .frame_bytes = frame,
                    .is_steady = true});
    }
    network.run_until(kNever);
    counts.add(network.counts());
  }
  return counts;
}

}  // namespace hollowmere::simulator
