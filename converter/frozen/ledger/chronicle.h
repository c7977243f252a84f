#pragma once

#include "converter/frozen/ledger/tables.h"

namespace frozen::ledger {

// Writes the history, and the stamps of statuses, for the command that is being applied. It only watches: no rule of
// the ledger reads what it writes.
class Chronicle {
 public:
  // No topic keeps more than `most` entries.
  Chronicle(Tables& tables, const Stamp& stamp, std::size_t most) : tables_(tables), stamp_(stamp), most_(most) {}

  [[nodiscard]] const Stamp& stamp() const { return stamp_; }

  // An entry gets its stamp and time here, and its revision if it has none.
  void record(HistoryEntry entry) const;
  void record_revision(const Chain* before, Chain& after) const;
  void record_refusal(const Command& command, const Outcome& outcome) const;
  void record_verdicts(const SetHealth& set) const;

 private:
  Tables& tables_;
  const Stamp& stamp_;
  std::size_t most_;
};

}  // namespace frozen::ledger
