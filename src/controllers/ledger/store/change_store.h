#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <array>
#include <optional>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::ledger {

// A change in a new state.
struct StoredChange {
  Revision revision = 0;  // of the ledger when it was stored
  ChangePtr change;
  TAGS(revision = 1, change = 2);
};

// Keeps changes in the tables, and sums up how far the chains of each open one have come.
class ChangeStore {
 public:
  // Numbers of a change's chains.
  struct Tally {
    std::int64_t members = 0;  // that are still in it
    std::int64_t unready = 0;
    std::int64_t unproven = 0;  // also those whose trial a timed change has cut short (Candidate::overtaken)
    std::int64_t aborting = 0;  // that have left it by its abort, and whose sources have yet to confirm that
  };

  explicit ChangeStore(const Tables& tables);

  // Null unless it is open.
  [[nodiscard]] ChangePtr find_open(const Tables& tables, ChangeId id) const;
  // Replaces the change with the same id, if there is one.
  ChangePtr store(Tables& tables, ChangePtr change);
  ChangePtr store(Tables& tables, Change change) {
    return store(tables, std::make_shared<const Change>(std::move(change)));
  }
  // From here on, it lists what is stored.
  void note_stores() { stored_.emplace(); }
  [[nodiscard]] std::vector<StoredChange> take_stored() { return std::exchange(*stored_, {}); }

  // Call it for each new status.
  void count(const Chain* before, const Chain& after);
  [[nodiscard]] Tally tally(ChangeId id) const;
  // An open change that has been stored, or whose tally has changed, since this last gave it.
  [[nodiscard]] std::optional<ChangeId> take_touched();

  // The first at which time alone changes one, or kNever.
  [[nodiscard]] Micros next_due() const { return due_.empty() ? kNever : due_.begin()->first; }
  [[nodiscard]] ChangeId first_due() const { return due_.begin()->second; }
  // The timed ones that have yet to reach their instant, each with its wall time.
  [[nodiscard]] const absl::btree_set<std::pair<Micros, ChangeId>>& timed() const { return timed_; }
  // Those of them that have Change::as_they_are.
  [[nodiscard]] const absl::btree_set<std::pair<Micros, ChangeId>>& keeping() const { return keeping_; }

 private:
  struct Entry {
    std::uint32_t position = 0;
    Tally tally;
  };

  void count(const Chain& chain, std::int64_t sign);
  void index(const Change& change, bool is_present);
  void remember(Tables& tables, const ChangePtr& change);

  absl::flat_hash_map<ChangeId, Entry> open_;
  std::vector<std::uint32_t> gaps_;
  std::optional<std::vector<StoredChange>> stored_;
  absl::btree_set<ChangeId> touched_;
  absl::btree_set<std::pair<Micros, ChangeId>> due_;
  absl::btree_set<std::pair<Micros, ChangeId>> timed_;
  absl::btree_set<std::pair<Micros, ChangeId>> keeping_;
  std::array<std::size_t, 2> named_{};  // how many chains the changes in each of Tables::ended_changes name
};

// Whether people will look for it later: it was timed, had a trial of real programs, or was aborted.
bool is_notable(const Change& change);

}  // namespace hollowmere::ledger
