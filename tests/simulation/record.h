#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "controller/log_entry.h"
#include "ledger/ledger.h"
#include "replica/types.h"
#include "simulation/bookings.h"
#include "simulation/mix.h"
#include "simulation/port_rules.h"

namespace hollowmere::simulation {

// The grants and fallbacks that a change has added.
std::vector<Holding> new_holdings(const ledger::StatusChange& change);

// An aborted change had taken its room. It has met no failure, so it is displaced until there is room, and not revoked.
inline bool waits_for_free_room(const Chain& chain) {
  return chain.state == State::displaced && chain.leading().has_no_place && !chain.leading().displacement;
}

// Null if there is no command, or it is of another kind.
template <class Action>
const Action* action_of(const ledger::Command* command) {
  return command != nullptr ? std::get_if<Action>(&command->action) : nullptr;
}

// The one true history: each entry applied at the moment when any member first hands it out. It checks every revision
// with sums of its own, and is what the controllers' replies, events and tables are held against.
class Record {
 public:
  struct Status {
    ChainPtr chain;
    Micros at = 0;  // in the world's time
  };

  Record(World& world, Mix& mix, const PlantPtr& plant);

  // The log holds only effects. The record applies the commands themselves, so an effect that a leader leaves out, or
  // that a replica gets wrong, shows as a difference.
  void note_decided(const std::string& entry, std::shared_ptr<const controller::ProposedEntry> commands) {
    commands_[entry] = std::move(commands);
  }
  // Entries that it has seen before are ignored.
  void apply(const replica::Entry& entry);

  // Goes on from a backup of this history, in a new epoch.
  void restore(const ledger::Tables& tables);

  [[nodiscard]] const ledger::Tables& tables() const { return ledger_.tables(); }
  // The log so far, as tests/replica/logs keeps it. Not after a restore.
  [[nodiscard]] std::string recorded_as(std::string name) const;
  [[nodiscard]] replica::Index applied() const { return applied_; }
  [[nodiscard]] Revision revision() const { return tables().revision; }
  [[nodiscard]] bool time_was_bent() const {
    return world_.counts().contains("steps of a clock that may keep plant time");
  }
  [[nodiscard]] Micros plant_now() const { return world_.now() - plant_began_at_; }
  // Whether no command is half done at that revision.
  [[nodiscard]] bool is_boundary(Revision revision) const { return boundaries_.contains(revision); }
  // The ledger's revision before the command that made this one. A command may revise one chain several times.
  [[nodiscard]] Revision boundary_before(Revision revision) const {
    return *std::prev(boundaries_.lower_bound(revision));
  }
  // Null if the id was unknown then.
  [[nodiscard]] ChainPtr status_at(const std::string& id, Revision revision) const;
  [[nodiscard]] std::vector<ChainPtr> statuses_at(Revision revision) const;
  [[nodiscard]] const std::vector<Status>& history(const std::string& id) const { return statuses_.at(id); }
  [[nodiscard]] ledger::ChangePtr find_change(ChangeId id) const { return ledger_.find_change(id); }
  [[nodiscard]] std::vector<ledger::ChangePtr> open_changes() const;
  [[nodiscard]] bool was_admitted(std::uint32_t serial) const { return admitted_.contains(serial); }

  // Requires that this status is the history's at its revision.
  void require_true(const Chain& status, std::string_view where) const;

  // Called for each revision.
  std::vector<std::function<void(const ledger::StatusChange&)>> on_revision;
  // Called after the revisions of each command, and with null after those that the passing of time has made.
  std::vector<std::function<void(const ledger::Command*, const ledger::Outcome&)>> on_applied;
  // During those calls: the command, or null if it is the passing of time.
  [[nodiscard]] const ledger::Command* cause() const { return cause_; }

 private:
  void note(const ChainPtr& status);
  void take_changes(const ledger::Command* cause, const ledger::Outcome& outcome);
  void check_transition(const ledger::StatusChange& change, const ledger::Command* cause);
  void check_new_grants(const ledger::StatusChange& change, const ledger::Command* cause);
  void apply(const ledger::Command& command, bool more_follow);
  void check_whole_ledger();
  void note_features(const ledger::StatusChange& change, const ledger::Command* cause);
  void trace(const ledger::Decide& request) const;
  void trace(const Chain& chain) const;

  World& world_;
  Mix& mix_;
  ledger::Ledger ledger_;
  // It is loaded from a snapshot again and again, and gets the same commands. So it lacks what only memory holds.
  std::optional<ledger::Ledger> reloaded_;
  std::size_t entries_since_reload_ = 0;
  absl::flat_hash_map<std::string, std::shared_ptr<const controller::ProposedEntry>> commands_;  // by their entry
  std::string genesis_ = ledger::encode_tables(ledger_.tables());
  std::vector<std::string> entries_;
  Micros plant_began_at_ = 0;
  replica::Index applied_ = replica::kGenesisIndex;
  Revision last_ = 0;
  std::map<Revision, std::string> encoded_;
  std::set<Revision> boundaries_{0};
  std::map<std::string, std::vector<Status>> statuses_;  // by id, oldest first
  const ledger::Command* cause_ = nullptr;
  std::set<std::uint32_t> admitted_;
  Bookings bookings_{world_};
  PortRules ports_{world_};
  std::uint64_t plant_version_ = 0;  // that the ports were last held against
};

}  // namespace hollowmere::simulation
