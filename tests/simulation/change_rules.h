#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulation/breakdowns.h"
#include "simulation/spec_terms.h"

namespace hollowmere::simulation {

// Keeps its own account of which spec each chain should have, from what clients have asked and what they are told of
// each change. It holds every status against that account, and every commit and abort against what the users' programs
// have really done. It uses none of the product's reasoning.
class ChangeRules {
 public:
  ChangeRules(World& world, Record& record, const Programs& programs, const Breakdowns& breakdowns);

  // Requires each frame of the run to be of a spec that its chain was said to have then. This ends the checks.
  void require_frames_of_specs_in_force();

 private:
  // What an open change asks for one chain.
  struct Wish {
    SpecPtr spec;  // null for a retire
    Micros asked_at = 0;
    bool must_be_tried = false;   // it replaces something that has run
    SpecPtr before;               // the chain's committed spec when it was asked for
    std::vector<Holding> proven;  // by that spec
  };
  struct OpenChange {
    ledger::ChangePtr told;
    std::map<std::string, Wish> wishes;          // of the chains that are still in it
    std::map<std::string, SpecPtr> as_they_are;  // of a timed one: the chains that had what it asks when it was set
  };
  struct Account {
    SpecPtr committed;  // null if it is retired
    bool has_run = false;
    std::vector<Holding> proven;                     // the committed spec's grants so far
    std::vector<std::pair<Holding, Micros>> grants;  // all so far, each with the time at which it was last listed
    ChainPtr status;                                 // after the command before
  };

  void on_revision(const ledger::StatusChange& change);
  void on_applied(const ledger::Command* command, const ledger::Outcome& outcome);
  void accept(const ledger::Decide& request, const ledger::ChangePtr& change);
  void accept(const std::string& id, Wish wish, OpenChange& change);
  void follow(OpenChange& change, const ledger::ChangePtr& told, const ledger::Command* cause);
  void drop_those_that_left(OpenChange& change, const ledger::Command* cause);
  void commit(const std::string& id, const SpecPtr& spec);
  void review(const std::string& id);
  [[nodiscard]] ChainPtr status_of(const std::string& id) const { return record_.status_at(id, record_.revision()); }
  [[nodiscard]] bool was_harmed(const std::string& id, Micros since) const;
  [[nodiscard]] bool may_have_failed(const std::string& id, const Wish& wish) const;
  [[nodiscard]] bool has_timed_change_due(const std::string& id, ChangeId other_than) const;
  void require_reason_to_abort(const OpenChange& change, const ledger::Change& told,
                               const ledger::Command* cause) const;
  void require_tried(const std::string& id, const Wish& wish) const;
  void require_old_room(const Account& account, const Chain& status) const;

  World& world_;
  Record& record_;
  const Programs& programs_;
  const Breakdowns& breakdowns_;
  std::map<ChangeId, OpenChange> changes_;
  std::map<std::string, Account> accounts_;
  std::set<std::string> touched_;  // by the present command
  std::set<std::string> retired_;  // likewise
  Revision revision_ = 0;          // before it
  SpecTerms terms_;
  bool ended_ = false;
};

}  // namespace hollowmere::simulation
