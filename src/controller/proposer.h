#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "controller/core.h"
#include "ledger/command_log.h"

namespace hollowmere::controller {

using ledger::CommitResult;

// Gets commands into the log, and learns from the log what became of each.
//
// A controller numbers its batches, and addresses them to the leader of one term. That leader appends only ascending
// numbers. So a batch is in the log at most once, and once a later batch or a later term has been applied, it is known
// that the batch will never be. A request can then be planned again with no risk of taking effect twice.
class Proposer final : public ledger::CommandLog {
 public:
  explicit Proposer(Core& core) : core_(core) {}

  void propose(ledger::Command command, Done done = {}) override;
  void barrier(std::function<void()> done) override { open_.barriers.push_back(std::move(done)); }
  [[nodiscard]] bool is_idle() const { return flights_.empty(); }

  void on_proposal(const Proposal& proposal);
  // Sends what has been proposed. The leader appends one entry.
  void flush();
  // When an entry that flush has held back is due, or kNever.
  [[nodiscard]] Micros next_flush() const { return entry_.empty() || !core_.serving() ? kNever : hold_until_; }

  // The content of a committed entry if this controller appended it, and otherwise null.
  std::shared_ptr<const LogEntry> take_own(const replica::Bytes& bytes);

  // Applies a batch from the log, calling `apply` for each command.
  using Apply = std::function<ledger::Outcome(const ledger::Command&)>;
  void on_batch(const Batch& batch, const Apply& apply);
  void on_term(replica::Term term);
  void on_snapshot();

 private:
  struct Flight {
    std::uint64_t origin = 0;
    std::uint64_t sequence = 0;
    replica::Term term = 0;
    std::vector<Done> callbacks;  // one for each command
    std::vector<std::function<void()>> barriers;
  };

  Flight take_first();
  void give_up(Flight flight, CommitResult::Kind kind);
  bool admits(replica::Term term, const Batch& batch);
  Done hold_until_applied(const ledger::Command& command);

  Core& core_;
  std::vector<ledger::Command> commands_;
  Flight open_;
  // In the order in which they would be applied: this controller's own, and all that it has appended as the leader.
  std::deque<Flight> flights_;
  std::uint64_t sequence_ = 0;
  Micros last_sent_ = 0;

  std::vector<Batch> entry_;
  std::string encoded_;  // its batches
  replica::Term entry_term_ = 0;
  Micros hold_until_ = 0;
  std::size_t streak_ = 0;  // entries with requests, each soon after the last
  std::deque<std::pair<replica::Bytes, std::shared_ptr<const LogEntry>>> submitted_;
  std::map<std::uint64_t, std::uint64_t> appended_;  // the last sequence of each origin, in entry_term_
};

}  // namespace hollowmere::controller
