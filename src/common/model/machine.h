#pragma once

// What real frames cost an agent on its machine. Each agent times that when it starts (agents/self_timing), and the
// ledger keeps the figures. journal/processor-time.md has the reasons for these rules.

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/tags.h"
#include "model/plant.h"

namespace hollowmere {

// Costs are processor time, with the thread at full load.
struct Machine {
  std::int32_t millicores = 0;  // that its affinity and its control groups' quotas leave the agent
  std::int32_t turn_ns = 0;     // to call a source, a stage or a sink, and to hear its answer
  std::int32_t message_ns = 0;  // to send a message of one parcel to another agent, or to take one in
  std::int32_t parcel_out_ns = 0;
  std::int32_t parcel_in_ns = 0;
  std::int32_t byte_out_ps = 0;
  std::int32_t byte_in_ps = 0;
  std::int32_t byte_copied_ps = 0;  // from one program's memory to another's
  std::int32_t packet_ns = 0;       // in a network card's driver; zero without a card
  std::uint64_t kind = 0;           // a hash of the processor, the kernel and the program that were timed
  bool operator==(const Machine&) const = default;

  [[nodiscard]] bool is_plausible() const;
  // The threads that the agent starts beside the one that decides.
  [[nodiscard]] std::int32_t wire_threads() const;
  [[nodiscard]] std::int32_t copiers() const;

  TAGS(millicores = 1, turn_ns = 2, message_ns = 3, parcel_out_ns = 4, parcel_in_ns = 5, byte_out_ps = 6,
       byte_in_ps = 7, byte_copied_ps = 8, packet_ns = 9, kind = 10);
};

struct MachineCost {
  std::string_view name;  // in JSON
  std::int32_t Machine::*value;
};
inline constexpr std::array<MachineCost, 8> kMachineCosts{{{"turn_ns", &Machine::turn_ns},
                                                           {"message_ns", &Machine::message_ns},
                                                           {"parcel_out_ns", &Machine::parcel_out_ns},
                                                           {"parcel_in_ns", &Machine::parcel_in_ns},
                                                           {"byte_out_ps", &Machine::byte_out_ps},
                                                           {"byte_in_ps", &Machine::byte_in_ps},
                                                           {"byte_copied_ps", &Machine::byte_copied_ps},
                                                           {"packet_ns", &Machine::packet_ns}}};
inline constexpr std::int32_t kMostMillicores = 10'000'000;
inline constexpr std::int32_t kMostMachineCost = 1'000'000'000;

// A server with eight cores and a real network card. It stands for every agent that has not been heard, and so for all
// of them in `schedule`.
const Machine& default_machine();

// What the ledger keeps when an agent has timed itself again. Other work on a machine only ever makes a timing slower,
// so the same kind of machine keeps its best figures, unless it has become slower than other work can explain.
Machine settled(const Machine& known, const Machine& timed);

// The machines of the agents that have been heard.
struct Machines {
  struct Entry {
    NodeIndex node = 0;
    NodeIndex agent = 0;     // the first node of its agent's process
    bool is_shared = false;  // that process serves further nodes
    Machine machine;
    bool operator==(const Entry&) const = default;

    TAGS(node = 1, agent = 2, is_shared = 3, machine = 4);
  };

  std::vector<Entry> entries;  // by node
  bool operator==(const Machines&) const = default;

  // Null if the node's agent has not been heard.
  [[nodiscard]] const Entry* find(NodeIndex node) const;
  [[nodiscard]] const Machine& of(NodeIndex node) const;
  [[nodiscard]] NodeIndex agent_of(NodeIndex node) const;
  // One process serves these nodes, and has timed itself.
  void hear(std::span<const NodeIndex> nodes, const Machine& timed);

  TAGS(entries = 1);
};

}  // namespace hollowmere
