#pragma once

// The file `notes` of a data directory of format 4: the sinks' counts, and what the controller had learned.

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "converter/frozen/base/tags.h"
#include "converter/frozen/model/plant.h"

namespace frozen::delivery {

// What a sink saw of one chain.
struct Delivery {
  std::string id;
  std::uint64_t on_time = 0;
  std::uint64_t jitter = 0;
  std::uint64_t no_grant = 0;
  std::uint64_t host_lag = 0;
  std::uint64_t lost = 0;
  std::uint64_t longest_gap_cycles = 0;
  std::uint64_t absent = 0;
  std::uint64_t overran = 0;
  std::uint64_t failed = 0;
  std::uint64_t too_large = 0;
  std::optional<NodeIndex> sink = std::nullopt;  // the rows of releases before 0.4.0 lack it
  std::uint32_t sink_key = 0;  // tells that node from one that has its index in another epoch; 0 if it is not known
  FROZEN_TAGS(id = 1, on_time = 2, jitter = 3, no_grant = 4, host_lag = 5, lost = 6, longest_gap_cycles = 7, absent = 8,
              overran = 9, failed = 10, too_large = 11, sink = 12, sink_key = 30);
};

// What is known of the sinks in one agent process. All instants are plant time.
struct SinkRecord {
  std::uint64_t boot = 0;                               // names the process
  std::vector<NodeIndex> nodes;                         // its switches and edge nodes
  Micros from_us = 0;                                   // when it began to count
  Micros counted_us = 0;                                // its last tally
  Micros silent_us = 0;                                 // when it fell silent, if that is later than its last tally
  Micros presumed_us = 0;                               // the cycles of its silence have been added up to here, as lost
  std::shared_ptr<const std::vector<Delivery>> chains;  // by id
  Micros waited_us = 0;                                 // for its first table, before `from_us`
  FROZEN_TAGS(boot = 1, nodes = 2, from_us = 3, counted_us = 4, silent_us = 5, presumed_us = 6, chains = 7,
              waited_us = 20);
};

struct Checkpoint {
  std::uint64_t epoch = 0;  // of the controller's ledger
  std::vector<SinkRecord> records;
  Micros alarm_delay_us = 0;  // how much longer false alarms had taught it to wait
  Micros alarm_raised_us = 0;
  std::optional<Micros> wall_lead_us;  // of the wall clock over plant time
  std::uint64_t cluster = 0;
  FROZEN_TAGS(epoch = 1, records = 2, alarm_delay_us = 3, alarm_raised_us = 4, wall_lead_us = 20, cluster = 30);
};

}  // namespace frozen::delivery
