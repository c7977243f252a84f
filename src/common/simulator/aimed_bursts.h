#pragma once

// A segment's rate counts at all times, so no choice of phases may overfill a port. This tries the worst phases. It
// plays only packets: the senders forget their slots and their chains, and keep to nothing but their pacers.

#include <span>

#include "simulator/simulate.h"

namespace hollowmere::simulator {

// Each round ranks the ports anew. Every pacer of the ledger, also of a fallback, begins so that its first burst
// reaches the highest port of its way at the same instant as all others do there.
PacketCounts play_aimed_bursts(const Plant& plant, std::span<const ChainPtr> chains, const Settings& settings);

}  // namespace hollowmere::simulator
