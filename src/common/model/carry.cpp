#include "model/carry.h"

#include <fmt/core.h>
#include <algorithm>
#include <tuple>

#include "model/frames.h"
#include "model/passive.h"
#include "model/segment.h"
#include "model/walk.h"

namespace hollowmere {
namespace {

constexpr std::int64_t kMegabit = 1'000'000;

// Without its payloads, a grant's message is known to fit the least budget that it has on any link.
std::int64_t bytes_of(const Grant& grant, const Walk& hops, Message message) {
  const auto payload = std::ranges::find(grant.payloads, message, &Payload::message);
  if (payload != grant.payloads.end()) return payload->bytes;
  std::int64_t least = INT32_MAX;
  for (const WalkedHop& hop : hops) {
    if (hop.is_job() || hop.message != message) continue;
    std::int64_t budget = 0;
    for (const Run& run : hop.runs()) budget += std::min<std::int64_t>(std::int64_t{run.count} * run.amount, INT32_MAX);
    least = std::min(least, budget);
  }
  return least;
}

}  // namespace

absl::InlinedVector<NodeIndex, 2> agents_at(const Plant& plant, ResourceIndex link) {
  const NodeIndex from = plant.home(plant.from(link));
  const NodeIndex to = plant.home(plant.to(link));
  absl::InlinedVector<NodeIndex, 2> agents;
  for (const NodeIndex end : {from, to}) {
    if (from != to && !plant.is_passive(end) && !plant.is_hosted(end)) agents.push_back(end);
  }
  return agents;
}

std::int64_t carry_limit(const Node& node) { return node.carry_mbps.value_or(kDefaultCarryMbps) * kMegabit; }

std::int64_t carry_load(std::int64_t bytes, std::int32_t period_us) {
  return ceil_div(8 * (bytes + kCarryBytesForAMessage) * kSecond, std::max(period_us, 1));
}

std::int64_t carry_load(const Plant& plant, const Grant& grant, HopIndex hop, std::int64_t bytes) {
  const std::int64_t mean = carry_load(bytes, grant.period_us);
  const std::int64_t packets = ceil_div(bytes, plant.layout().packets.mtu - kPacketHeaders);
  if (!grant.hops[hop].is_paced() || packets <= 1) return mean;
  const Segment segment = segment_at(grant.hops, hop);
  if (plant.is_hosted(segment.sender(plant)) || plant.is_hosted(segment.receiver(plant))) return mean;
  const Micros run_us = std::max<Micros>(Micros{segment.run().count} * plant.timing().slot_us, 1);
  // A sender wakes twice in each send window, and sends all that is due as one parcel.
  const Micros window_us = send_window_us(plant, segment.sender(plant));
  const std::int64_t parcels = window_us == 0 ? packets : std::min(packets, ceil_div(2 * run_us, window_us));
  const std::int64_t in_run = ceil_div(8 * (bytes + parcels * kCarryBytesForAParcel) * kSecond, run_us);
  return std::max(mean, carry_load(0, grant.period_us) + in_run);
}

std::string describe_carry(const Node& node, std::int64_t load) {
  return fmt::format("{} Mbit/s of real frames, and its carry_mbps is {}{}", ceil_div(load, kMegabit),
                     carry_limit(node) / kMegabit, node.carry_mbps ? "" : " by default");
}

void add_carry_loads(const Plant& plant, std::span<const Grant* const> grants, std::int32_t sign, CarryLoads& loads) {
  // The link, the message, the period, the phase, the first slot and the pacer.
  using Sending = std::tuple<ResourceIndex, Message, std::int32_t, std::int32_t, std::int32_t, std::uint16_t>;
  absl::flat_hash_map<Sending, std::int64_t> sendings;
  for (const Grant* grant : grants) {
    if (!grant->attached) continue;
    const Walk hops = walk(plant, *grant);
    for (const WalkedHop& hop : hops) {
      if (hop.is_job() || hop.runs().empty()) continue;
      std::int64_t& load = sendings[{hop.resource, hop.message, grant->period_us, grant->release_us,
                                     hop.runs().front().first, hop.hop->pacer}];
      load = std::max(load, carry_load(plant, *grant, hop.index, bytes_of(*grant, hops, hop.message)));
    }
  }
  for (const auto& [sending, load] : sendings) {
    for (const NodeIndex agent : agents_at(plant, std::get<0>(sending))) {
      loads[agent] += sign * load;
      if (loads[agent] == 0) loads.erase(agent);
    }
  }
}

std::optional<NodeIndex> overloaded_end(const Plant& plant, const CarryLoads& loads, ResourceIndex link) {
  if (loads.empty()) return std::nullopt;
  for (const NodeIndex agent : agents_at(plant, link)) {
    const auto found = loads.find(agent);
    if (found != loads.end() && found->second > carry_limit(plant.nodes()[agent])) return agent;
  }
  return std::nullopt;
}

std::optional<NodeIndex> overloaded_agent(const Plant& plant, const CarryLoads& loads, const Grant& grant) {
  if (grant.payloads.empty()) return std::nullopt;
  for (const Hop& hop : grant.hops) {
    if (const std::optional<NodeIndex> agent = overloaded_end(plant, loads, hop.resource)) return agent;
  }
  return std::nullopt;
}

}  // namespace hollowmere
