#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "ledger/ledger.h"
#include "replica/types.h"
#include "replica/world.h"

namespace hollowmere::simulation {

// The grants and fallbacks that a change has added.
std::vector<Holding> new_holdings(const ledger::Change& change);

// The one true history: each entry applied at the moment when any member first hands it out. It checks every revision
// with sums of its own, and is what the controllers' replies, events and tables are held against.
class Record {
 public:
  Record(World& world, const PlantPtr& plant);

  // Entries that it has seen before are ignored.
  void apply(const replica::Entry& entry);

  // Goes on from a backup of this history, in a new epoch.
  void restore(const ledger::Tables& tables);

  [[nodiscard]] const ledger::Tables& tables() const { return ledger_.tables(); }
  [[nodiscard]] replica::Index applied() const { return applied_; }
  [[nodiscard]] Revision revision() const { return tables().revision; }
  // Whether no command is half done at that revision.
  [[nodiscard]] bool is_boundary(Revision revision) const { return boundaries_.contains(revision); }
  // Null if the id was unknown then.
  [[nodiscard]] ChainPtr status_at(const std::string& id, Revision revision) const;
  [[nodiscard]] std::vector<ChainPtr> statuses_at(Revision revision) const;
  [[nodiscard]] bool was_admitted(std::uint32_t serial) const { return admitted_.contains(serial); }

  // Requires that this status is the history's at its revision.
  void require_true(const Chain& status, std::string_view where) const;

  // Called for each revision.
  std::vector<std::function<void(const ledger::Change&)>> on_change;

 private:
  void note(const ChainPtr& status);
  void take_changes(const ledger::Command* cause);
  void check_transition(const ledger::Change& change, const ledger::Command* cause);
  [[nodiscard]] bool check_timed(const ledger::Change& change, const ledger::Command* cause);
  void load_programs(const Chain& chain, std::int64_t sign);
  void book(const Chain& chain, std::int64_t sign);
  void require_room(std::size_t cell, Revision revision) const;

  World& world_;
  ledger::Ledger ledger_;
  replica::Index applied_ = replica::kGenesisIndex;
  Revision last_ = 0;
  std::map<Revision, std::string> encoded_;
  std::set<Revision> boundaries_{0};
  std::map<std::string, std::vector<ChainPtr>> statuses_;  // by id, oldest first
  std::set<std::uint32_t> admitted_;
  std::vector<std::int64_t> booked_;                                                  // by resource and slot
  std::vector<std::map<PartIndex, std::int64_t>> drawn_;                              // likewise, if that part failed
  std::map<std::string, std::map<std::string, std::multiset<std::int32_t>>> loaded_;  // by node and program
};

}  // namespace hollowmere::simulation
