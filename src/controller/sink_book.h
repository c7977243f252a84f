#pragma once

#include <absl/container/btree_map.h>
#include <map>
#include <vector>

#include "controller/gossip.h"
#include "ledger/ledger.h"

namespace hollowmere::controller {

// What each agent process's sinks have counted, which outlives the process, and the cycles that were due while a sink
// had no process to count them. Every controller keeps one from the same messages. All instants are plant time.
class SinkBook {
 public:
  void take(const AgentTallies& answer);
  // From a controller that has been running for longer.
  void adopt(SinkRecord record);
  // From this one's disk. Nothing is known of the time since, so none of it counts as unseen.
  void recall(SinkRecord record);
  void on_verdicts(const ledger::SetHealth& set, const Plant& plant);

  // Brings the unseen cycles up to date.
  void reckon(const ledger::Tables& tables, Micros now);

  // By the process's boot number.
  [[nodiscard]] const std::map<std::uint64_t, SinkRecord>& records() const { return records_; }
  // The process has heard of every duty that ended before then.
  [[nodiscard]] Micros informed_until(std::uint64_t boot) const;
  [[nodiscard]] bool is_counted(std::string_view chain) const;

 private:
  // By sink: a process that has stopped counting, and when another took over, or kNever.
  using Blindness = absl::btree_multimap<NodeIndex, std::pair<SinkRecord*, Micros>>;

  Blindness find_blindness(const Plant& plant);
  void count_unseen(const Blindness& blindness, const ledger::Tables& tables, Micros now);
  void trim();

  std::map<std::uint64_t, SinkRecord> records_;
  absl::btree_map<NodeIndex, std::uint64_t> latest_;  // the process that has each node
  Micros last_failure_us_ = 0;                        // when the latest of the failed links fell silent
  double traffic_ = 1;
};

}  // namespace hollowmere::controller
