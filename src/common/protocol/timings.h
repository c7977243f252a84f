#pragma once

// What an agent has measured of attached chains' frames. It decides nothing, so it stays out of the log.

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "analysis/histogram.h"
#include "base/tags.h"
#include "model/plant.h"

namespace hollowmere::protocol {

// The jitter of a link's direction that arrives at the agent, or of an edge node. Or the run times of a stage there.
struct Timed {
  ResourceIndex resource = 0;
  std::string chain;  // empty for jitter
  std::uint8_t stage = 0;
  std::string program;
  std::uint8_t frames = 0;  // in the batches that were timed; 0 for single ones
  auto operator<=>(const Timed&) const = default;
  TAGS(resource = 1, chain = 2, stage = 3, program = 4, frames = 5);
};

struct Measurement {
  Timed subject;
  analysis::Histogram recent;  // of the last 5 to 10 minutes
  analysis::Histogram total;   // since the agent started; empty for a stage
  TAGS(subject = 1, recent = 2, total = 3);
};

// How old the pictures behind one sink's results were when it was given them, as far as their sources have said.
struct Ages {
  std::string chain;
  NodeIndex sink = 0;
  Micros deadline_us = 0;        // that the sink had for these results
  analysis::Histogram recent;    // of the last 5 to 10 minutes
  std::int64_t too_old = 0;      // so many of those were older than that deadline
  std::int64_t beyond_rate = 0;  // frames in that time that came sooner than the chain's `trigger` allows
  TAGS(chain = 1, sink = 2, deadline_us = 3, recent = 4, too_old = 5, beyond_rate = 6);
};

// Results that a sink has got by their deadline, although their frames had fallen behind their booking on one hop.
struct SavedLate {
  std::string chain;
  NodeIndex sink = 0;
  NodeIndex from = 0;  // the ends of that hop, which are one node for a source or a stage
  NodeIndex to = 0;
  std::int64_t results = 0;  // since the last 5 to 10 minutes without one
  TAGS(chain = 1, sink = 2, from = 3, to = 4, results = 5);
};

// Sent to every controller every few seconds, once there is any. Each replaces the last.
struct Timings {
  std::vector<Measurement> all;
  bool is_overloaded = false;              // it has lately dropped frames that it had no time to carry
  Unstored<std::vector<NodeIndex>> nodes;  // of the agent; the controller fills them in
  std::vector<Ages> ages;
  std::vector<SavedLate> saved_late;
  TAGS(all = 1, is_overloaded = 2, ages = 3, saved_late = 4);
};

using TimingsPtr = std::shared_ptr<const Timings>;

}  // namespace hollowmere::protocol
