#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "api/json.h"
#include "api/misses.h"
#include "ledger/tables.h"

namespace hollowmere::api {

// One time that a chain left its path, joined from the history's entries on its beginning, its end and its gap.
struct Outage {
  std::uint64_t number = 0;  // of its first entry
  Stamp stamp;
  Revision revision = 0;
  SpecPtr spec;
  bool displaced = false;  // otherwise another grant or a fallback carried it
  State outcome = State::displaced;
  std::optional<PartIndex> cause;
  std::string program;                       // if only that failed there
  Condition condition = Condition::healthy;  // of the cause
  Mode mode = Mode::open;
  Purpose purpose = Purpose::none;  // of a move that no part was the cause of
  RefusalPtr why;                   // it was revoked
  std::vector<NodeIndex> was_on;
  std::vector<NodeIndex> went_to;
  std::vector<NodeIndex> without;             // of a graph that runs on: the sources and sinks that it has not got back
  std::vector<NodeIndex> was_without;         // those that it lacked for a while, and has got back
  bool is_edited = false;                     // it has got another spec while it lacked them
  bool on_fallback = false;                   // a fallback carried it at first
  std::optional<std::vector<NodeIndex>> via;  // the fallback's nodes, if it has taken a grant on others right after
  // In plant time.
  Micros silent_us = 0;  // when the part that failed was last heard
  Micros from_us = 0;
  Micros to_us = kNever;
  Micros regrown_us = 0;         // when it got the last of `was_without` back
  Micros back_us = kNever;       // when it was admitted again or retired, if it was revoked or lacked an end
  Micros previous_us = -kNever;  // when the chain's outage before this one ended
  Micros next_us = kNever;       // when the one after it began
  std::optional<Micros> gap_us;  // from the silence until the first release on a new grant, unless it is measured
  bool measured = false;
  std::optional<NodeIndex> worst_sink;  // of a graph whose gap is measured

  // Otherwise it was a planned move.
  [[nodiscard]] bool is_failure() const { return displaced || is_silent(condition) || !program.empty(); }
};

// The outages that the ledger's history still has, oldest first. Not thread-safe.
class Outages {
 public:
  // A view older than the last changes nothing.
  void catch_up(const ledger::Tables& tables);
  [[nodiscard]] const std::deque<Outage>& all() const { return outages_; }

  // The gaps that the sinks saw in outages which were over by `until_us`, and that the history lacks. Plant time is
  // `offset_us` behind the misses' clock.
  [[nodiscard]] ledger::NoteGaps measure(const RecentMisses& misses, Micros offset_us, Micros until_us,
                                         absl::FunctionRef<bool(const std::string&)> is_counted) const;

 private:
  void take_entries(const ledger::Tables& tables);
  void end_by_edits(const ledger::Tables& tables);
  void take(std::uint64_t number, ledger::HistoryEntry entry, const Plant& plant);
  bool take_regrowth(ledger::HistoryEntry& entry);
  void take_verdict(const ledger::HistoryEntry& verdict, const Plant& plant);
  void take_request(const ledger::HistoryEntry& request);
  Outage& begin(std::uint64_t number, const ledger::HistoryEntry& entry, Outage* last);

  std::uint64_t epoch_ = 0;
  std::uint64_t taken_ = 0;  // the number of the last entry
  std::deque<Outage> outages_;
  absl::flat_hash_map<std::string, Outage*> last_of_;
  absl::flat_hash_map<std::string, Outage*> still_out_;  // revoked or without an end, and not back yet
};

// "was_on", "went_to", "carried_by", "via", "gap_us" and "measured"; of a graph also "without", "was_without",
// "was_without_us", "sink" and "sinks".
void add_course(Object& out, const Outage& outage, const Plant& plant);
// A plant that is older than the entry may lack the part. One that is removed keeps its id.
bool can_name(const Plant& plant, PartIndex part);

}  // namespace hollowmere::api
