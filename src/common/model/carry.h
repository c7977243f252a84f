#pragma once

// The capacity rule for agents. Each real frame that passes between two agents costs both of them processor time, to
// seal or open it and to copy it, so a node's `carry_mbps` is booked like its memory. Loads are in bits a second.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "model/grant.h"

namespace hollowmere {

// What one core passes as single packets, with no help from its network card. journal/carry-limit.md has the figures.
inline constexpr std::int32_t kDefaultCarryMbps = 2'500;
// Waking up for a message and handing it on take about as long as so many further bytes would.
inline constexpr std::int64_t kCarryBytesForAMessage = 32'768;
// Sealing or opening a paced parcel, and its own call to the kernel, take about as long as so many further bytes would.
inline constexpr std::int64_t kCarryBytesForAParcel = 2'048;

std::int64_t carry_limit(const Node& node);
// The load of one message in each period, on its sender and again on its receiver.
std::int64_t carry_load(std::int64_t bytes, std::int32_t period_us);
// The load of a message that passes the grant's hop. One that is paced from one agent to another in several packets
// must get through within its run, however short a part of the period that is, and goes as many small parcels.
std::int64_t carry_load(const Plant& plant, const Grant& grant, HopIndex hop, std::int64_t bytes);
// For a person, such as "3100 Mbit/s of real frames, and its carry_mbps is 2500 by default".
std::string describe_carry(const Node& node, std::int64_t load);

// The agents that send and take what passes the link. A device and the switch in whose agent it lives share memory.
absl::InlinedVector<NodeIndex, 2> agents_at(const Plant& plant, ResourceIndex link);

// By the node of each agent.
using CarryLoads = absl::flat_hash_map<NodeIndex, std::int64_t>;

// Adds the loads of one chain's grants and fallbacks with a sign of 1, and takes them away with -1. A fallback counts
// in full, so it can always take over. What several grants send in the same slots of a link is sent once.
void add_carry_loads(const Plant& plant, std::span<const Grant* const> grants, std::int32_t sign, CarryLoads& loads);

// The agent at an end of the link that has more load than its limit, if the link joins two agents.
std::optional<NodeIndex> overloaded_end(const Plant& plant, const CarryLoads& loads, ResourceIndex link);
// The same for any link of the grant. A grant that release 0.4.0 stored adds its load, but is never said to overload
// an agent, so such a ledger keeps its chains.
std::optional<NodeIndex> overloaded_agent(const Plant& plant, const CarryLoads& loads, const Grant& grant);

}  // namespace hollowmere
