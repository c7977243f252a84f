#pragma once

#include <atomic>
#include <cstdint>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "job_pool/job.h"
#include "ledger/ledger.h"
#include "repair/connectivity.h"
#include "repair/split_plant.h"
#include "repair/trial.h"
#include "repair/untried.h"

namespace hollowmere::repair {

// About how many plain chains take as long to plan.
std::size_t weight_of(const Plant& plant, const Spec& spec);

// What a round does for one chain.
struct Task {
  enum class Result : std::uint8_t {
    untried,  // it goes back into the queue
    placed,
    no_room,
    cut_off,   // no room can help it until a part or a program is back
    in_doubt,  // its only place is on a part that may yet turn out to work, or is kept for an untried chain
  };

  ChainPtr chain;
  ledger::Need need;      // if the task is to explain a revocation, it has only its version
  bool may_wait = false;  // for a doubt to be settled, rather than be revoked
  bool is_loser = false;  // this round takes its repair, and `chain` is its status after that

  Result result = Result::untried;
  job_pool::Grants grants;
  GrantId twin = 0;
  std::vector<GrantId> replaces;
  std::vector<ledger::Repair::Loser> preempts;
  bool awaits_drains = false;    // it is `in_doubt` for grants that are about to be freed
  bool lacks_free_room = false;  // its draft has shown that, so the merge goes straight to its last resort
  bool promotes = false;         // failing the grants, its fallback becomes its grant
  RefusalPtr why;                // it has no place, if that is known

  [[nodiscard]] bool only_explains() const { return need.version->over() && need.kind != ledger::Need::readmission; }
  [[nodiscard]] ledger::Turn turn() const { return ledger::turn_of(*chain); }
};

// A chain whose flagged repairs give way if one that comes before it would otherwise be revoked.
struct HitChain {
  ChainPtr chain;
  std::vector<GrantId> repairs;

  [[nodiscard]] ledger::Turn turn() const { return ledger::turn_of(*chain); }
  [[nodiscard]] const GrantPtr& grant(GrantId id) const {
    return std::ranges::find(chain->grants, id, &Holding::id)->grant;
  }
};

// The planning of one Repair command, in two steps.
//
// First any number of threads draft plans for groups of chains, each group as if it were alone. Then one thread merges
// the drafts in the order of the tasks, and plans again those that collide. So no task loses room to a lower priority,
// and the result does not depend on the number of threads. At a final verdict, the chains that the failure
// has hit and that have a repair take part in the merge too.
//
// Each step leaves its planner as it found it. That planner must have booked just what the ledger held when the round
// was made, or last refreshed.
class Round {
 public:
  // Room that chains did not have when they were revoked.
  struct Opened {
    std::vector<GrantPtr> grants;
    std::vector<PartIndex> parts;
  };

  struct Options {
    // Most are expected to find no place. Each is then a group by itself, since a "no" collides with nothing.
    // Otherwise a group is the chains of one zone or of one batched program, which would all reach for the same room.
    bool sifts = false;
    // See Sizes. The groups of a large round are few, and each keeps to its own share of the nodes. It does not sift.
    bool is_large = false;
    bool is_huge = false;
    std::int64_t effort_divisor = 1;  // as in planner::PlanOptions
    bool explains = false;            // a chain without room gets the numbers, at the cost of several more searches
    bool are_chains_out = false;      // some have no path at all, in this round or not
    bool is_homecoming = false;       // see Queue::set_homecoming
    // What a chain may use rather than be revoked, apart from its own grants.
    std::vector<HitChain> hit;              // by their turns
    std::vector<PartIndex> poor;            // held or degraded
    bool has_poor_ways = false;             // some are degraded by themselves (ledger/failures/bad_way.h)
    std::vector<PartIndex> doubted;         // it cannot use these, but may wait for them
    std::optional<Micros> next_drained_us;  // if a chain may wait for grants that are about to be freed
    Opened opened;                          // it is left out of their explanations
    std::vector<UntriedChain> untried;      // by their turns; lower priorities leave them room
    bool gives_up = false;  // a check fails whenever its one chain is planned, so it is taken to have no place

    [[nodiscard]] bool has_poor_paths() const { return !poor.empty() || has_poor_ways; }
  };

  // How one search differs from a plain one. The first three are those of planner::PlanOptions.
  struct Hints {
    std::uint32_t shares;
    std::uint32_t share;
    bool keeps_to_share;
    bool is_hasty;  // Options::effort_divisor applies
  };

  Round(const ledger::Tables& tables, std::vector<Task> tasks, Options options);

  // How many threads its drafting can keep busy.
  [[nodiscard]] std::size_t width() const;
  // Drafts groups until none is left. Several threads may call it at once. True for the call that finishes the last.
  bool draft(job_pool::Workspace& workspace);
  // Leaves out the chains that have changed since the round was made.
  void refresh(const ledger::Ledger& ledger);
  void merge(job_pool::Workspace& workspace);
  // Books and releases what its command will, for a round that is planned before the ledger has that command.
  void anticipate(const ledger::Tables& tables, Trial& trial) const;
  // Instead of the steps that are left: nothing has been tried.
  void discard();

  [[nodiscard]] const std::vector<Task>& tasks() const { return tasks_; }
  [[nodiscard]] bool is_large() const { return options_.is_large; }
  [[nodiscard]] bool is_huge() const { return options_.is_huge; }
  [[nodiscard]] bool keeps_room() const { return !options_.untried.empty(); }
  [[nodiscard]] const ledger::Repair& command() const { return command_; }

 private:
  enum class Means : std::uint8_t { usual, last_resort };

  // A "no" costs the longest search. After so many in a row of work, the rest are left to a round that sifts in
  // parallel.
  static constexpr std::size_t kMostRefusals = 16;

  // That of a large graph counts as several.
  static std::size_t refusals_in(const Plant& plant, const Task& task) {
    return 1 + weight_of(plant, task.need.spec()) / 8;
  }
  [[nodiscard]] bool has_refused_enough(std::size_t refusals) const {
    return refusals >= kMostRefusals && !options_.is_huge;
  }

  class Solve;  // the merge itself

  // Those of Options::hit that come after the task.
  [[nodiscard]] std::span<const HitChain> hit_behind(const Task& task) const;
  // Those parts, and the ways that are merely degraded if this round may use them.
  void set_last_resorts_open(job_pool::Workspace& workspace, std::span<const PartIndex> parts, bool open) const;
  void group_tasks(const Plant& plant, bool by_switch);
  [[nodiscard]] bool leave_out_cut_off(const ledger::Tables& tables, const std::vector<std::size_t>& group);
  void draft_huge_group(job_pool::Workspace& workspace, std::vector<std::size_t> group,
                        std::span<const PartIndex> opened);
  void draft_group(job_pool::Workspace& workspace, const std::vector<std::size_t>& group);
  void draft_in_free_room(job_pool::Workspace& workspace, Task& task);
  static bool keep_draft(const ledger::Tables& tables, Trial& trial, Task& task, Means means);
  bool place(const ledger::Tables& tables, Trial& trial, Task& task, Means means, Hints hints = {});
  [[nodiscard]] bool waits_for_home(job_pool::Workspace& workspace, const Task& task) const;
  static void set_open(job_pool::Workspace& workspace, std::span<const PartIndex> parts, bool open);
  // Returns the tasks and the losers, in the order in which they have had their turns.
  std::vector<Task*> solve(job_pool::Workspace& workspace, Trial& trial);
  void explain_or_place(job_pool::Workspace& workspace, Trial& trial, Task& task);
  void write_item(job_pool::Workspace& workspace, Task& task);

  std::vector<Task> tasks_;
  Options options_;
  std::vector<std::vector<std::size_t>> groups_;  // of tasks; the largest first
  std::vector<std::size_t> group_of_;
  std::vector<bool> stale_;  // beside the tasks
  std::atomic<std::size_t> next_group_ = 0;
  std::atomic<std::size_t> drafted_groups_ = 0;
  std::once_flag surveyed_;
  std::optional<Connectivity> connectivity_;
  SplitPlant split_plant_;
  std::deque<Task> losers_;
  Micros time_us_;  // of the ledger, when the round was made
  ledger::Repair command_;
};

// Whether it has just been revoked, with no word of what was short. The status tells, so any leader can see to it.
bool lacks_explanation(const ledger::Tables& tables, const Chain& chain);
// Searches once more for what the chain needs, and says what is short. Null if it finds a place after all.
RefusalPtr explain(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain,
                   const ledger::Need& need);

}  // namespace hollowmere::repair
