#include "model/machine.h"

#include <algorithm>

namespace hollowmere {
namespace {

constexpr std::int32_t kMostWireThreads = 8;  // which take in more than a card of 100 Gbit/s brings
constexpr std::int32_t kMostCopiers = 4;      // which copy about as fast as memory can
// Busy neighbours on the same core and in the same caches make a timing up to about twice as slow.
constexpr std::int64_t kBeyondNoise = 3;

}  // namespace

bool Machine::is_plausible() const {
  return millicores > 0 && millicores <= kMostMillicores && std::ranges::all_of(kMachineCosts, [this](auto cost) {
           return this->*cost.value >= 0 && this->*cost.value <= kMostMachineCost;
         });
}

// One core stays free for the keep-alives and the timers, however much comes in.
std::int32_t Machine::wire_threads() const { return std::clamp(millicores / 1'000 - 1, 0, kMostWireThreads); }

// The other cores stay free for the programs.
std::int32_t Machine::copiers() const { return std::clamp(millicores / 2'000, 1, kMostCopiers); }

const Machine& default_machine() {
  static constexpr Machine kDefault{.millicores = 8'000,
                                    .turn_ns = 5'000,
                                    .message_ns = 5'000,
                                    .parcel_out_ns = 5'000,
                                    .parcel_in_ns = 3'000,
                                    .byte_out_ps = 200,
                                    .byte_in_ps = 200,
                                    .byte_copied_ps = 45,
                                    .packet_ns = 200};
  return kDefault;
}

Machine settled(const Machine& known, const Machine& timed) {
  if (known.kind != timed.kind) return timed;
  // One cost alone can be far off, since each is the difference of two timings.
  const auto is_far_slower = [&](auto cost) { return timed.*cost.value > kBeyondNoise * known.*cost.value; };
  if (2 * std::ranges::count_if(kMachineCosts, is_far_slower) >= std::ssize(kMachineCosts)) return timed;
  Machine best = timed;
  for (const auto [name, cost] : kMachineCosts) {
    if (timed.*cost >= known.*cost - known.*cost / 4) best.*cost = known.*cost;
  }
  return best;
}

const Machines::Entry* Machines::find(NodeIndex node) const {
  const auto found = std::ranges::lower_bound(entries, node, {}, &Entry::node);
  return found != entries.end() && found->node == node ? &*found : nullptr;
}

const Machine& Machines::of(NodeIndex node) const {
  const Entry* entry = find(node);
  return entry != nullptr ? entry->machine : default_machine();
}

NodeIndex Machines::agent_of(NodeIndex node) const {
  const Entry* entry = find(node);
  return entry != nullptr ? entry->agent : node;
}

void Machines::hear(std::span<const NodeIndex> nodes, const Machine& timed) {
  if (nodes.empty()) return;
  const Entry* known = find(nodes.front());
  const Machine machine = known != nullptr ? settled(known->machine, timed) : timed;
  // The nodes that the process has left behind have none until they are heard again.
  std::erase_if(entries, [&](const Entry& entry) { return entry.agent == nodes.front(); });
  for (const NodeIndex node : nodes) {
    auto place = std::ranges::lower_bound(entries, node, {}, &Entry::node);
    if (place == entries.end() || place->node != node) place = entries.emplace(place);
    *place = {node, nodes.front(), nodes.size() > 1, machine};
  }
}

}  // namespace hollowmere
