#pragma once

#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "base/clocks.h"
#include "delivery/messages.h"
#include "ledger/tables.h"

namespace hollowmere::delivery {

// One controller's records, one for each agent process. All instants are plant time.
class Store {
 public:
  void merge(const SinkRecord& record);
  void set_traffic(double traffic) { traffic_ = traffic; }

  // The ledger has new verdicts on these parts.
  void note_silences(const ledger::Tables& tables, std::span<const PartIndex> parts);
  // When a node's agent was surely still absent, if it is.
  using AbsentAt = std::function<std::optional<PlantTime>(NodeIndex)>;
  // Counts as lost the cycles that were due while a sink had no process, or one that its neighbours and this controller
  // both missed. The cycles between its last tally and its silence count as unobserved once another process has
  // replaced it. Returns the records that have changed.
  std::vector<SinkRecord> presume_lost(const ledger::Tables& tables, const AbsentAt& absent_at);
  // If there are too many records, adds those of each node's former processes into one. Call it only after a majority
  // of the controllers has been asked, so that the sum has all that a client can have seen.
  void sum_up_old_records();
  // See name_old_rows in model/delivery.h. Call it only after a majority has been asked, which may have done it
  // already.
  void name_old_rows(const ledger::Tables& tables);
  // A later process has counted at one of its nodes.
  [[nodiscard]] bool has_successor(std::uint64_t boot) const;
  // With that id and sink.
  [[nodiscard]] bool has_row(std::uint64_t boot, const Delivery& row) const;
  // What to record for a process that has counted these.
  [[nodiscard]] std::vector<Delivery> follow(std::uint64_t boot, std::vector<Delivery> counted) const;

  [[nodiscard]] std::vector<Digest> digests() const;
  [[nodiscard]] std::vector<SinkRecord> records_other_than(std::span<const Digest> digests) const;
  [[nodiscard]] Counts counts() const;
  // Of the processes that have not been replaced, and of all.
  [[nodiscard]] std::size_t live_rows() const;
  [[nodiscard]] std::size_t rows() const;
  [[nodiscard]] std::size_t live_processes() const;

  // The process has heard of every duty that ended before then.
  [[nodiscard]] Micros informed_until(std::uint64_t boot) const;
  [[nodiscard]] bool is_counted(std::string_view chain) const;

 private:
  struct Entry {
    SinkRecord record;
    std::uint64_t checksum = 0;
    Micros replaced_us = kNever;  // when another process took over one of its nodes
    Micros vacant_us = kNever;    // since when that one had run without a table, if that was long
  };

  void find_successors();
  void put(const SinkRecord& record);
  // Replaces the records of the processes with that first node which began by then with their sum.
  void sum_up(NodeIndex node, Micros until_us);

  std::map<std::uint64_t, Entry> entries_;                // by boot
  absl::flat_hash_map<NodeIndex, std::uint64_t> latest_;  // the process that has each node
  bool has_newcomer_ = false;                             // so `latest_` and `replaced_us` are out of date
  bool may_have_old_rows_ = false;
  double traffic_ = 1;
};

}  // namespace hollowmere::delivery
