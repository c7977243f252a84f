#pragma once

// What agents remember of missed cycles. They send it only when a controller asks, and it decides nothing.
//
// A sink's agent knows which cycles were missed, and the agent that dropped a frame knows why. Neither is enough alone:
// another copy of a dropped frame may have been on time. delivery/reasons.h puts the two together. All instants are
// plant time.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/tags.h"
#include "protocol/neighbour.h"

namespace hollowmere::protocol {

// An agent keeps so many records of each of the two kinds.
inline constexpr std::size_t kRememberedMisses = 10'000;

// The nodes at the ends of a link or a segment. For a source, a stage or a sink, both are its node.
struct HopEnds {
  NodeIndex from = 0;
  NodeIndex to = 0;
  bool operator==(const HopEnds&) const = default;
  PACKED_FIELDS;
};

// Why a frame was dropped.
enum class Mishap : std::uint8_t {
  came_late,      // it left the hop too late for the slots of the next one, or for its deadline
  agent_late,     // the witness's agent got round to it too late
  overloaded,     // the witness's agent had more to carry than it could
  no_slots,       // the grant had ended, or the slots had gone to another
  incomplete,     // some of its packets never came
  input_missing,  // a join lacked an input
  source,         // for these three, the fate says what the program did
  stage,
  sink,
  held_back,  // it reached the sink's agent in time, and waited there for another frame until after its deadline
};

// One copy of a frame was dropped, or those of several cycles in a row for the same reason.
struct Drop {
  ChainKey chain = kNoChain;
  Micros first_release_us = 0;
  Micros last_release_us = 0;
  Fate fate = Fate::lost;
  Mishap mishap = Mishap::came_late;
  HopEnds hop;
  std::optional<LinkIndex> link;      // if the hop is a cable between two agents
  std::optional<std::uint8_t> stage;  // if the hop is one; from 0
  std::string program;                // of that stage
  NodeIndex witness = 0;
  // These two are of the first frame: when it had to be at the end of the hop, and when it got there or was given up.
  std::optional<Micros> due_us;
  std::optional<Micros> came_us;
  std::uint8_t sinks = 0;         // a bit for each of the spec's sinks that gets no result from this copy
  std::uint8_t spared_sinks = 0;  // and for each that may still get one, since a join can do without it
  TAGS(chain = 1, first_release_us = 2, last_release_us = 3, fate = 4, mishap = 5, hop = 6, link = 7, stage = 8,
       program = 9, witness = 10, due_us = 11, came_us = 12, sinks = 13, spared_sinks = 14);
};

// Cycles in a row that one sink has counted as missed, with the same fate.
struct MissedCycles {
  ChainKey chain = kNoChain;
  NodeIndex sink = 0;
  std::uint8_t sink_index = 0;  // in the spec
  std::int32_t period_us = 0;
  Rate rate;
  Micros first_release_us = 0;
  std::int64_t cycles = 0;
  Fate fate = Fate::lost;
  TAGS(chain = 1, sink = 2, sink_index = 3, period_us = 4, rate = 5, first_release_us = 6, cycles = 7, fate = 8);
};

// Any controller may ask, and gets the answer itself.
struct AskMisses {
  std::uint64_t query = 0;
  ChainKey chain = kNoChain;
  TAGS(query = 1, chain = 2);
};

struct Misses {
  std::uint64_t query = 0;
  std::vector<MissedCycles> missed;
  std::vector<Drop> drops;
  TAGS(query = 1, missed = 2, drops = 3);
};

}  // namespace hollowmere::protocol
