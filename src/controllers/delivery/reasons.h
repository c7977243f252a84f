#pragma once

// Gives each cycle that a sink has missed its reason, from the drops that the agents have recorded.

#include <cstdint>
#include <vector>

#include "delivery/testimony.h"
#include "ledger/tables.h"

namespace hollowmere::delivery {

// One cycle, or several in a row that have the same record. Times are plant time.
struct Miss {
  NodeIndex sink = 0;
  Micros first_release_us = 0;
  Micros last_release_us = 0;
  std::int64_t cycles = 1;
  protocol::Fate fate = protocol::Fate::lost;  // as the sink has counted it
  const protocol::Drop* drop = nullptr;        // in the testimony; null if no agent that answered knows why
};

struct MissList {
  std::vector<Miss> misses;  // oldest first
  std::int64_t omitted = 0;  // earlier cycles, for which the limit left no room
};

struct MissFilter {
  Micros from_us = -kNever;  // the releases that are wanted
  Micros until_us = kNever;
  std::size_t limit = SIZE_MAX;  // the latest so many entries
};

// It leaves out the records that make no sense in this plant. Too slow for the thread that applies the log.
MissList list_misses(const Testimony& testimony, const Plant& plant, const MissFilter& filter = {});

// No sink counts the cycles of a chain that has yet to run. This adds a miss for each one in which an agent has dropped
// its frame.
Testimony with_uncounted_misses(Testimony testimony, const Plant& plant, const Chain& chain);

// The first node of each registered agent that has not answered, ascending.
std::vector<NodeIndex> unanswered_nodes(const Testimony& testimony, const ledger::Tables& tables);

}  // namespace hollowmere::delivery
