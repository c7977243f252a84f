#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "controller/log_entry.h"
#include "controller/outbox.h"

namespace hollowmere::controller {

// Keeps a ledger::Decider in step with the log. The Decider is touched only by the work that this hands out, which the
// shell may run on another thread.
//
// Only the leader of a term appends entries in it, and the replica takes them in order until it stops leading. So the
// entries that were decided here are committed in that order, up to the first entry of a later term. If some are left
// then, they are lost, and the Decider begins again from the committed ledger.
//
// It also begins again after a failed check. It then follows the uncommitted entries that were decided before that, and
// decides the later ones once more, without the command or the chain at fault.
//
// Verdicts and repairs wait behind whatever clients have asked before. So while chains may be out, the requests of an
// entry that has waited long are sent back undecided.
class LookAhead {
 public:
  explicit LookAhead(std::size_t remembered) : remembered_(remembered) {}

  void on_new_ledger(ledger::Ledger& committed);
  // Before the first entry of a term.
  void on_term(ledger::Ledger& committed);
  // The content of the next committed entry that is not empty. One that was decided here is not decoded again.
  [[nodiscard]] std::shared_ptr<const LogEntry> read(const replica::Bytes& bytes, const ledger::Ledger& committed);

  // Empty if there is nothing to do yet. Only a leader that has applied an entry of its term may propose.
  [[nodiscard]] Outbox::Decide take_work(replica::Term term, std::optional<ProposedEntry> proposed, Micros now);
  // Call it before take_work().
  void restart_if_failed(ledger::Ledger& committed);

 private:
  // The work fills it in before it hands the entry to the replica.
  struct Decided {
    replica::Bytes bytes;
    LogEntry entry;
    replica::Term term = 0;
    std::shared_ptr<ProposedEntry> commands;  // until they are decided
    Micros proposed_at = 0;
    std::atomic<bool> is_late = false;     // the only one that is set while the work may be running
    std::atomic<bool> has_failed = false;  // set last; no later work decides anything until a restart
  };

  // Takes the entry at which a check has failed, and all later ones, off `uncommitted_`. Returns them as one, if any.
  std::shared_ptr<Decided> take_undecided();

  void mark_late_entries(const std::optional<ProposedEntry>& proposed, Micros now);

  std::size_t remembered_;
  std::shared_ptr<std::optional<ledger::Decider>> decider_ = std::make_shared<std::optional<ledger::Decider>>();
  std::deque<std::shared_ptr<Decided>> uncommitted_;

  // What the Decider has yet to be given: tables to begin again with, and then the entries of other leaders.
  std::shared_ptr<ledger::Tables> restart_;
  std::vector<std::shared_ptr<const LogEntry>> to_follow_;
  std::shared_ptr<Decided> undecided_;  // after a failed check: to be decided before any new command
  Micros next_follow_ = 0;
  Micros urgent_until_ = 0;      // a verdict or a repair has been proposed, whose chains may be out until then
  ledger::FaultyChains faulty_;  // for the entries to come
};

}  // namespace hollowmere::controller
