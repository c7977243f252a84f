#pragma once

// The capacity rule for agents. Each attached grant gives the agents on its path *work*: turns, messages, parcels and
// bytes. An agent's machine turns that into processor time on each kind of its threads, of which only a part may be
// booked. That is checked when a grant is given, so an agent that comes back slower loses none.
//
// A node may also state `carry_mbps`. That is a further limit, which holds at all times like its memory.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "model/grant.h"
#include "model/machine.h"

namespace hollowmere {

// A message is large from this size on. Its bytes are then taken in or copied beside the thread that decides.
inline constexpr std::int64_t kLargeMessageBytes = 128 << 10;

// In each second.
struct AgentWork {
  std::int64_t bits = 0;  // as `carry_mbps` counts them
  std::int64_t turns = 0;
  std::int64_t small_bytes_copied = 0;
  std::int64_t large_bytes_copied = 0;
  // The rest passes between two agents.
  std::int64_t messages = 0;
  std::int64_t packets = 0;
  std::int64_t parcels_out = 0;  // these three leave out the first of each message
  std::int64_t small_parcels_in = 0;
  std::int64_t large_parcels_in = 0;
  std::int64_t bytes_out = 0;
  std::int64_t small_bytes_in = 0;
  std::int64_t large_bytes_in = 0;
  std::int64_t neighbours = 0;  // agents and hosted devices, each of which has keep-alives
  auto operator<=>(const AgentWork&) const = default;

  AgentWork& add(const AgentWork& other, std::int64_t times = 1);
};

// One end's work for a message between two agents, at its mean rate.
AgentWork work_of_message(const PacketFormat& packets, std::int64_t bytes, std::int32_t period_us, bool is_sent);
// The same for one that passes the grant's hop. If it is paced, it must get through within its run, however short a
// part of the period that is, and goes as many small parcels.
AgentWork work_of_message(const Plant& plant, const Grant& grant, HopIndex hop, std::int64_t bytes, bool is_sent);
// A program's turn in each period, for which so many bytes are copied from another program.
AgentWork work_of_turn(std::int32_t period_us, std::int64_t copied_bytes = 0);
// A message in each period as `carry_mbps` counts it, at its sender and again at its receiver.
std::int64_t carry_bits(std::int64_t bytes, std::int32_t period_us);

// How much of an agent some work takes, on the threads that it fills most. At 1 they have all that may be booked.
struct AgentUse {
  enum Threads : std::uint8_t { carrier, wire, copiers, control, all };

  Threads threads = carrier;
  double share = 0;

  [[nodiscard]] bool fits() const { return share <= 1; }
};
AgentUse use_of(const Machine& machine, const AgentWork& work);
std::string_view name_of(AgentUse::Threads threads);

// The agents that send and take what passes the link. A device and the switch in whose agent it lives share memory.
absl::InlinedVector<NodeIndex, 2> agents_at(const Plant& plant, ResourceIndex link);
// The nodes whose agents have work for the grant.
absl::InlinedVector<NodeIndex, 8> agents_on(const Plant& plant, const Grant& grant);

// The limit that a node's agent would pass.
struct AgentOverload {
  NodeIndex node = 0;
  std::optional<std::int64_t> bits;  // if that is its `carry_mbps`
  AgentUse use;

  // For a person, such as "the agent of a would carry 3100 Mbit/s of real frames, and its carry_mbps is 2500".
  [[nodiscard]] std::string describe(const Plant& plant, const Machines& machines) const;
};
std::optional<AgentOverload> passes_carry_mbps(const Plant& plant, NodeIndex node, std::int64_t bits);

// The work that is booked on each agent.
class AgentLoads {
 public:
  // Adds one chain's grants and fallbacks with a sign of 1, and takes them away with -1. A fallback counts in full, so
  // it can always take over. What several grants do in the same slots is done once.
  void add(const Plant& plant, std::span<const Grant* const> grants, std::int32_t sign);

  [[nodiscard]] std::int64_t bits_at(NodeIndex node) const;
  // Of the whole process that serves the node, together with `more` if that is given. Its nodes share memory.
  [[nodiscard]] AgentWork work_at(NodeIndex node, const Machines& machines, const AgentLoads* more = nullptr) const;
  [[nodiscard]] AgentUse use_at(NodeIndex node, const Machines& machines) const {
    return use_of(machines.of(node), work_at(node, machines));
  }
  // Those that have any, ascending.
  [[nodiscard]] std::vector<NodeIndex> nodes() const;

  // If the agent at an end of the link has more than its `carry_mbps`.
  [[nodiscard]] std::optional<AgentOverload> past_carry_mbps(const Plant& plant, ResourceIndex link) const;
  // The first agent on the grant's path that lacks processor time.
  [[nodiscard]] std::optional<AgentOverload> short_of_time(const Plant& plant, const Grant& grant,
                                                           const Machines& machines) const;

 private:
  struct NodeLoad {
    AgentWork total;
    absl::flat_hash_map<NodeIndex, AgentWork> by_neighbour;  // the node's own entry has the work that needs none
  };

  [[nodiscard]] const NodeLoad* find(NodeIndex node) const;

  absl::flat_hash_map<NodeIndex, NodeLoad> nodes_;
};

}  // namespace hollowmere
