#pragma once

// Runs a ledger in virtual time. It draws jitter, moves each message through its budget and spends the capacity of the
// slots that it uses. It calls nothing in src/common/analysis, so a wrong proof or an overbooked table shows as misses.

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "model/chain.h"
#include "model/delivery.h"

namespace hollowmere::simulator {

// One part falls silent for good. Nothing is repaired: only second copies and fallbacks go on.
struct Failure {
  PartIndex part = 0;
  Micros at_us = 0;
  Micros detection_us = 0;  // until the nodes that keep frames know of it
};

// Packets are timed in picoseconds, which overflow not long after this.
inline constexpr std::uint64_t kLongestWithSegmentsUs = kSecond * 3'600 * 24 * 20;

struct Settings {
  std::uint64_t cycles = 10'000;  // instances of each chain
  std::uint64_t seed = 1;
  unsigned threads = 1;  // the result does not depend on it
  // Each hop keeps its own distribution, but in even cycles all hops of a path are late together, and in odd ones they
  // take turns. The first is hard on a ladder of chances, the second on a sum of risks.
  bool correlated = false;
  std::map<NodeIndex, Micros> clock_ahead_us;
  std::optional<Failure> failure;
  // A slot whose budgets add up to no more than its capacity cannot run short, so by default only the others are
  // counted down. Counting all of them gives the same result, slowly.
  bool meter_every_slot = false;
  // The senders of segments send each message all at once. It shows what pacing prevents, and that queues are finite.
  bool unpaced = false;
  // After the cycles, so many rounds in which the senders of all segments aim at the same ports (aimed_bursts.h).
  std::uint64_t aimed_rounds = 0;
};

// What became of the packets of all segments.
struct PacketCounts {
  std::uint64_t sent = 0;
  std::uint64_t dropped = 0;  // for lack of memory in a switch
  // In all queues of a segment as a share of its allowance, or in one queue as a share of the time listed for that.
  double longest_stay = 0;

  void add(const PacketCounts& more) {
    *this = {sent + more.sent, dropped + more.dropped, std::max(longest_stay, more.longest_stay)};
  }
};

// One entry for each chain that is not over, in the order given. A message that was too late for its budget or its
// deadline counts under `jitter`, one that found its slots taken or a queue full or met the failed part under `lost`,
// and one with no path under `no_grant`.
std::vector<Delivery> simulate(const Plant& plant, std::span<const ChainPtr> chains, const Settings& settings,
                               PacketCounts* packets = nullptr);

}  // namespace hollowmere::simulator
