#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/tags.h"
#include "model/delivery.h"
#include "model/plant.h"
#include "protocol/relay_proof.h"

namespace hollowmere::delivery {

// What is known of the sinks in one agent process. It outlives the process. All instants are plant time.
//
// Every number in a record is a lower bound, so two records of one process merge by taking the greater of each. The
// order in which a controller gets them, from agents, from other controllers or from an old disk, makes no difference.
struct SinkRecord {
  std::uint64_t boot = 0;        // names the process
  std::vector<NodeIndex> nodes;  // its switches and edge nodes
  Micros from_us = 0;            // when it began to count
  Micros counted_us = 0;         // its last tally
  Micros silent_us = 0;          // when it fell silent, if that is later than its last tally
  Micros presumed_us = 0;        // the cycles of its silence have been added up to here, as lost
  std::shared_ptr<const std::vector<Delivery>> chains = std::make_shared<const std::vector<Delivery>>();  // by id
  Micros waited_us = 0;  // for its first table, before `from_us`
  // It is no process's own, but the sum of all that had this as their first node and began by `counted_us`.
  std::optional<NodeIndex> sum_for;
  TAGS(boot = 1, nodes = 2, from_us = 3, counted_us = 4, silent_us = 5, presumed_us = 6, chains = 7, waited_us = 20,
       sum_for = 21);
};

// What each controller keeps on its disk.
struct Checkpoint {
  std::uint64_t epoch = 0;  // of its ledger
  std::vector<SinkRecord> records;
  // The controller adds these two, from health::AlarmDelay::Memory.
  Micros alarm_delay_us = 0;
  Micros alarm_raised_us = 0;
  std::optional<Micros> wall_lead_us;  // and this, from health::WallClocks
  std::uint64_t cluster = 0;
  std::optional<Micros> reached_us;                 // and this, from health::PlantClock::reached
  std::vector<protocol::NodesRelayKey> relay_keys;  // and these, from health::RelayKeys
  TAGS(epoch = 1, records = 2, alarm_delay_us = 3, alarm_raised_us = 4, wall_lead_us = 20, cluster = 30,
       reached_us = 40, relay_keys = 60);
};

// The rows of each process.
using Tallies = std::vector<std::shared_ptr<const std::vector<Delivery>>>;

// The answer to a read.
struct Counts {
  Tallies tallies;
  std::size_t unheard_agents = 0;  // whose counts are the last that any controller got
};

[[nodiscard]] SinkRecord merge(const SinkRecord& one, const SinkRecord& other);

// Any merge that changes a record changes this.
[[nodiscard]] std::uint64_t checksum(const SinkRecord& record);

// One row for each chain, sorted by id. Too slow for the thread that applies the log.
[[nodiscard]] std::vector<Delivery> add_up(const Tallies& tallies);

}  // namespace hollowmere::delivery
