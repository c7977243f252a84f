#pragma once

#include "ledger/effects.h"

namespace hollowmere::ledger {

// A second ledger, on which the leader applies commands before they are logged. It runs ahead of the committed ledger
// by the entries that are on their way, and shares its statuses with that. It may live on another thread.
class Decider {
 public:
  // The tables come from Ledger::frozen_tables().
  Decider(Tables tables, std::size_t remembered);

  // As Ledger::advance and Ledger::apply. Each says what it has done.
  [[nodiscard]] Effects advance(Micros now, Micros wall_us);
  [[nodiscard]] Effects decide(const Command& command, bool more_follow = false);
  // For all that is decided from now on. It may be null.
  void beware_of(std::shared_ptr<const FaultyChains> faulty) { ledger_.faulty_ = std::move(faulty); }
  // Keeps up with what another controller has decided, so that this one can take the lead at once.
  void follow(std::span<const Effects> all);

  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] std::vector<Chore> take_chores() { return ledger_.take_chores(); }

 private:
  Effects take_effects();

  Ledger ledger_;
  SmallTables small_tables_;  // as of the last effects
};

}  // namespace hollowmere::ledger
