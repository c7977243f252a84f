#pragma once

#include "ledger/tables.h"

namespace hollowmere::ledger {

// A chain that is stopped only to make way for its own next spec has one entry for both revisions.
enum class Telling : std::uint8_t { as_it_looks, nothing, as_changed };

// Writes the history, and the stamps of statuses, for the command that is being applied. It only watches: no rule of
// the ledger reads what it writes.
class Chronicle {
 public:
  // No topic keeps more than `most` entries.
  Chronicle(Tables& tables, const Stamp& stamp, std::size_t most) : tables_(tables), stamp_(stamp), most_(most) {}

  [[nodiscard]] const Stamp& stamp() const { return stamp_; }

  // An entry gets its stamp and time here, and its revision if it has none.
  void record(HistoryEntry entry) const;
  void record_revision(const Chain* before, Chain& after, Telling telling) const;
  // For its new state, or a failure that has not changed that.
  void record_change(const Change& change) const;
  void record_refusal(const Command& command, const Outcome& outcome) const;
  void record_verdicts(const SetHealth& set) const;

 private:
  Tables& tables_;
  const Stamp& stamp_;
  std::size_t most_;
};

}  // namespace hollowmere::ledger
