#pragma once

// libraft behind plain calls. It decides who gets a vote, who leads, which entries fit the log and what is committed.
// It sees only indexes and terms, and its clock stands still: timers, payloads and flow control are the caller's.

#include <memory>
#include <optional>

#include "replica/log.h"
#include "replica/wire.h"

namespace hollowmere::replica {

class Consensus {
 public:
  // The log is durable and starts at a snapshot. A lone member leads at once, in the next term.
  Consensus(Member self, std::uint32_t members, const HardState& hard_state, const Log& log);
  ~Consensus();
  Consensus(Consensus&&) noexcept;
  Consensus& operator=(Consensus&&) noexcept;

  [[nodiscard]] Term term() const;
  [[nodiscard]] std::optional<Member> vote() const;
  [[nodiscard]] bool leads() const;
  [[nodiscard]] bool campaigns() const;
  [[nodiscard]] Index commit() const;
  [[nodiscard]] Index stored() const;
  // How far the stored log is known to match that of this term's leader.
  [[nodiscard]] Index matched() const;

  // Moves on to a later term, as a follower.
  void observe(Member from, Term term);

  // Starts a pre-vote, unless entries are still on their way to the disk.
  [[nodiscard]] std::optional<VoteRequest> campaign();
  [[nodiscard]] bool grants(Member candidate, const VoteRequest& request);
  // A won pre-vote returns the real request. A won election makes this member lead, with one new empty entry.
  [[nodiscard]] std::optional<VoteRequest> count(Member voter, const VoteRequest& granted);
  void step_down();

  struct Fit {
    enum { fits, misfit, contradicts_commit } result = fits;
    Index first_new = 0;  // the entries from here on replace the log's; 0 if it has them all
  };
  [[nodiscard]] Fit append(Member leader, const Append& append);

  // The leader adds an entry of its term.
  void submit();
  void confirmed(Member follower, Index index);
  void persisted(Index index);
  void compacted(Index index, Term term);

 private:
  struct Raft;
  std::unique_ptr<Raft> raft_;
};

}  // namespace hollowmere::replica
