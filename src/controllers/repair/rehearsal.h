#pragma once

#include <absl/container/flat_hash_map.h>
#include <optional>
#include <vector>

#include "job_pool/job.h"
#include "ledger/ledger.h"
#include "repair/queue.h"

namespace hollowmere::repair {

// The chains and the health, without the history.
ledger::Tables scratch_copy(const ledger::Tables& tables, bool with_displaced);

// What the controllers would miss, in ascending order: a node takes its links and the devices that it hosts with it,
// and a node whose links are all silent is silent too.
std::vector<PartIndex> silenced_by(const Plant& plant, const std::vector<PartIndex>& broken);

// A ledger, a planner that follows it, and the leader's repairs, all on one thread and without a cluster. A grant
// starts as soon as it is made, and the clock is moved on by hand.
class Rehearsal {
 public:
  // Somebody waits for the result, and the numbers of one refusal take as long as a hundred plans.
  static constexpr std::size_t kMostExplained = 256;

  // `progress` counts the chains that are settled, and can abandon the work. It must outlive this.
  Rehearsal(ledger::Tables tables, job_pool::Progress& progress, std::size_t explanations = kMostExplained);

  // For a timed change in a rehearsal that began at genesis: its time is far ahead, and in order with others'.
  static Instant instant_ahead(Micros wall_us) { return {.plant_us = wall_us, .wall_us = wall_us}; }

  [[nodiscard]] const ledger::Ledger& ledger() const { return ledger_; }
  // Leave it as it is found.
  [[nodiscard]] planner::Planner& planner() { return planner_; }

  // Applies the command and frees the grants that drain. Unless it is a client's request, repairs follow.
  ledger::Outcome apply(const ledger::Command& command);
  // The parts fall silent together, with all that depends on them, and the verdict takes its course. Returns the
  // chains that were on them, as they were at the first alarm.
  std::vector<ChainPtr> fail(const std::vector<PartIndex>& parts);
  // Time passes until then, with its timed changes and the repairs that they need.
  void pass_until(Micros time_us);
  // They work again, and so does what was silent only because of them.
  void restore(const std::vector<PartIndex>& parts);

  void set_homecoming(bool is_on) { queue_.set_homecoming(is_on); }
  // Makes the repairs that are due, until nothing is left to drain.
  void settle();

  // Remembers what happens from now on, for `undo`. No chain may be added meanwhile, and nothing may have failed yet.
  void mark();
  // When a grant was made, if that was since the mark.
  [[nodiscard]] std::optional<Micros> made_at(GrantId grant) const;
  // Puts everything back as it was at the mark.
  void undo();

 private:
  struct Journal {
    ledger::View start;
    std::vector<ledger::StatusChange> changes;
    absl::flat_hash_map<GrantId, Micros> made_at;
  };

  ledger::Outcome commit(const ledger::Command& command);
  void follow_changes();
  void repair();
  void drain();

  ledger::Ledger ledger_;
  planner::Planner planner_;
  job_pool::Progress& progress_;
  std::size_t explanations_;
  Queue queue_{explanations_, false};
  std::optional<Journal> journal_;
  bool waits_for_drains_ = false;  // after each round of repairs
  std::vector<PartIndex> broken_;
  std::vector<PartIndex> silent_;  // those, and what depends on them
};

}  // namespace hollowmere::repair
