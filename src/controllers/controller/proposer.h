#pragma once

#include <deque>
#include <functional>
#include <map>
#include <vector>

#include "controller/outbox.h"
#include "controller/standing.h"
#include "job_pool/pool.h"
#include "ledger/command_log.h"

namespace hollowmere::controller {

using ledger::CommitResult;

// Gets commands to the leader, and learns from the log what became of each.
//
// A controller numbers its batches, and addresses them to the leader of one term. That leader appends only ascending
// numbers. So a batch is in the log at most once, and once a later batch or a later term has been applied, it is known
// that the batch will never be. A request can then be planned again with no risk of taking effect twice.
class Proposer final : public ledger::CommandLog {
 public:
  using Send = std::function<void(replica::Member to, Proposal)>;
  // What waits for a batch.
  struct Callbacks {
    std::vector<Done> of_commands;  // one for each; may be empty
    std::vector<std::function<void()>> barriers;
  };

  // `boot` is random for each start of the process.
  Proposer(const Standing& standing, std::uint64_t boot, job_pool::Pool& pool, Send send)
      : standing_(standing), boot_(boot), pool_(pool), send_(std::move(send)) {}

  void propose(ledger::Command command, Done done = {}) override;
  void barrier(std::function<void()> done) override { open_.callbacks.barriers.push_back(std::move(done)); }
  [[nodiscard]] bool is_idle() const { return flights_.empty(); }
  // Whether a batch has lately taken longer than a repair can spare.
  [[nodiscard]] bool is_slow() const { return standing_.now < slow_until_; }
  // How many commands of its own did not reach the log.
  [[nodiscard]] std::uint64_t lost() const { return lost_; }

  void on_proposal(Proposal proposal);
  // Sends what has been proposed. The leader gets the commands of one entry to decide.
  [[nodiscard]] std::optional<ProposedEntry> flush();

  // For each batch in the log, just before it is applied.
  [[nodiscard]] Callbacks take_callbacks(const LogEntry::DecidedBatch& batch);
  void on_term(replica::Term term);
  void on_snapshot();

 private:
  struct Flight {
    std::uint64_t origin = 0;
    std::uint64_t sequence = 0;
    replica::Term term = 0;
    Micros sent_at = 0;
    Callbacks callbacks;
  };

  void send_batch();
  Flight take_first();
  void give_up(Flight flight, CommitResult::Kind kind);
  bool admits(replica::Term term, const Batch& batch);
  Done hold_until_applied(const ledger::Command& command);

  const Standing& standing_;
  std::uint64_t boot_;
  job_pool::Pool& pool_;
  Send send_;
  std::uint64_t lost_ = 0;

  std::vector<ledger::Command> commands_;
  Flight open_;
  // In the order in which they would be applied: this controller's own, and all that it has appended as the leader.
  std::deque<Flight> flights_;
  std::uint64_t sequence_ = 0;
  Micros last_sent_ = 0;
  Micros slow_until_ = 0;

  std::vector<Batch> entry_;
  replica::Term entry_term_ = 0;
  std::map<std::uint64_t, std::uint64_t> appended_;  // the last sequence of each origin, in entry_term_
};

}  // namespace hollowmere::controller
