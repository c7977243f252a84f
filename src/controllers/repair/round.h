#pragma once

#include <absl/container/flat_hash_set.h>
#include <atomic>
#include <condition_variable>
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
  job_pool::Grants grants;  // until it has been tried, a draft that is kept if it still fits
  GrantPtr near;            // a place that it has lost in a race
  GrantId twin = 0;
  std::vector<GrantId> replaces;
  std::vector<ledger::Repair::Loser> preempts;
  bool awaits_drains = false;    // it is `in_doubt` for grants that are about to be freed
  bool lacks_free_room = false;  // the sift has shown that, so the solve goes straight to its last resort
  bool is_ahead = false;         // its grants may fit only after a later verdict
  bool promotes = false;         // failing the grants, its fallback becomes its grant
  RefusalPtr why;                // it has no place, if that is known

  [[nodiscard]] bool only_explains() const { return need.version->over() && need.kind != ledger::Need::readmission; }
  [[nodiscard]] ledger::Turn turn() const { return ledger::turn_of(*chain); }
  // Before its final verdict, it gives up its grant for another once its path is down.
  [[nodiscard]] bool may_exchange() const {
    return need.is_waiting() && !need.is_final() && need.best != nullptr && startup_of(*need.best->spec) == 0;
  }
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

// The planning for some chains, in the order of their turns. It is one of two kinds.
//
// A *pass* (pass.cpp) gives many chains free room, on all threads, and its places are proposed while it goes on.
// A *solve* (solve.cpp) keeps strictly to the order, on one thread, and gives one command. At a final verdict, the
// chains that the failure has hit and that have a repair take part in it too. Where many are expected to find no place,
// all threads first *sift* the chains: each is searched as if it were alone, since a "no" collides with nothing.
//
// Each thread's planner must have booked just what the ledger held when the round was made.
class Round {
 public:
  // Room that chains did not have when they were revoked.
  struct Opened {
    std::vector<GrantPtr> grants;
    std::vector<PartIndex> parts;
  };

  enum class Kind : std::uint8_t {
    pass,
    solve,
    sifted_solve,
    give_up,  // nothing is searched, and each task has no place, whatever room opens
  };

  struct Options {
    Kind kind = Kind::solve;
    bool leaves_headroom = false;  // as in planner::PlanOptions
    bool is_brief = false;         // likewise: it is a first try, or they are many
    bool spares_the_hit = false;   // they are many, so a chain leaves them headroom if it takes their room
    bool explains = false;         // a chain without room gets the numbers, at the cost of several more searches
    bool are_chains_out = false;   // some have no path at all, in this round or not
    bool is_homecoming = false;    // see Queue::set_homecoming
    // What a chain may use rather than be revoked, apart from its own grants.
    std::vector<HitChain> hit;              // by their turns
    std::vector<PartIndex> poor;            // held or degraded
    bool has_poor_ways = false;             // some are degraded by themselves (ledger/failures/bad_way.h)
    std::vector<PartIndex> doubted;         // it cannot use these, but may wait for them
    std::optional<Micros> next_drained_us;  // if a chain may wait for grants that are about to be freed
    Opened opened;                          // it is left out of their explanations
    std::vector<UntriedChain> untried;      // by their turns; lower priorities leave them room
    // For a pass. These other chains are out or have just been repaired, and may still hold their old room.
    std::vector<ChainPtr> displaced;
    // A higher priority may yet find a place among the earlier repairs.
    int settles_up_to = INT32_MAX;

    [[nodiscard]] bool has_poor_paths() const { return !poor.empty() || has_poor_ways; }
  };

  Round(const ledger::Tables& tables, std::vector<Task> tasks, Options options);

  // How many threads it can keep busy. With none, it is planned already.
  [[nodiscard]] std::size_t width() const;
  // Several threads may call it at once. True for the call that completes the plan, which need not be the last to end.
  bool plan(job_pool::Workspace& workspace);
  // A pass ends as soon as it has been worth starting. What has been planned by then stands, and the rest stays
  // untried.
  void wind_up() { is_winding_up_ = true; }
  // The items that have not been taken yet: of a pass at any time and up to `most`, of others all once it is planned.
  [[nodiscard]] ledger::Repair take_command(std::size_t most = SIZE_MAX);
  // The chains that have since been searched in vain with all the room that their turns give them a right to.
  [[nodiscard]] std::vector<std::string> take_refused();
  // The net has revoked those, so they need no further search.
  void forget(const ledger::Repair& revocations);
  // Instead of the steps that are left: nothing has been tried.
  void discard();

  [[nodiscard]] const std::vector<Task>& tasks() const { return tasks_; }
  [[nodiscard]] bool is_pass() const { return options_.kind == Kind::pass; }
  [[nodiscard]] bool keeps_room() const { return !options_.untried.empty(); }

 private:
  enum class Means : std::uint8_t {
    usual,
    as_if_down,  // also the room of its own grant, which is only suspect
    last_resort,
    repairs,  // the same, with those of the hit chains released
  };

  struct Listed {
    job_pool::Booking booking;
    bool is_ahead = false;  // it releases old room before the ledger does
  };

  class Pass;
  class Solve;

  // Null if none is left.
  Task* begin_task();
  // True if those were the last.
  bool end_tasks(std::size_t count) { return count > 0 && (ended_ += count) == tasks_.size(); }
  // Those of Options::hit that come after the task.
  [[nodiscard]] std::span<const HitChain> hit_behind(const Task& task) const;
  // Whether it has more to choose from than the free room.
  [[nodiscard]] bool has_last_resort(const ledger::Tables& tables, const Task& task) const;
  // Those parts, and the ways that are merely degraded if this round may use them.
  void set_last_resorts_open(job_pool::Workspace& workspace, std::span<const PartIndex> parts, bool open) const;
  bool leave_out_if_cut_off(const ledger::Tables& tables, Task& task) const;
  bool sift(job_pool::Workspace& workspace, std::span<const PartIndex> opened);
  void draft(job_pool::Workspace& workspace, Task& task, Means means);
  void give_up_own(const ledger::Tables& tables, Trial& trial, Task& task, Means means) const;
  bool keep_draft(const ledger::Tables& tables, Trial& trial, Task& task, Means means) const;
  static bool meets_suspect(planner::Planner& planner, const Task& task);
  bool place(const ledger::Tables& tables, Trial& trial, Task& task, Means means);
  // After a search in vain.
  [[nodiscard]] static Task::Result refusal_of(job_pool::Workspace& workspace, const Task& task);
  [[nodiscard]] bool waits_for_home(job_pool::Workspace& workspace, const Task& task) const;
  static void set_open(job_pool::Workspace& workspace, std::span<const PartIndex> parts, bool open);
  bool pass(job_pool::Workspace& workspace);
  // Returns the tasks and the losers, in the order in which they have had their turns.
  std::vector<Task*> solve(job_pool::Workspace& workspace, Trial& trial);
  void solve_and_write(job_pool::Workspace& workspace);
  void explain_or_place(job_pool::Workspace& workspace, Trial& trial, Task& task);
  void explain_revoked(job_pool::Workspace& workspace, Task& task) const;
  void write_item(const ledger::Tables& tables, Task& task);
  void note_refused(const Task& task);
  [[nodiscard]] bool is_forgotten(const Task& task);

  std::vector<Task> tasks_;
  Options options_;
  std::atomic<std::size_t> begun_ = 0;  // tasks
  std::atomic<std::size_t> ended_ = 0;
  std::atomic<bool> is_winding_up_ = false;
  job_pool::Grants exchangeable_;  // of the tasks
  std::vector<int> priorities_;    // likewise
  std::mutex listing_;             // guards the next two
  std::vector<Listed> listed_;     // what a pass has booked and released so far
  std::ptrdiff_t passed_ = 0;      // tasks
  std::condition_variable has_passed_;
  std::once_flag gone_ahead_;
  std::once_flag surveyed_;
  std::optional<Connectivity> connectivity_;
  SplitPlant split_plant_;
  std::deque<Task> losers_;
  Micros time_us_;      // of the ledger, when the round was made
  std::mutex writing_;  // guards the next three
  ledger::Repair command_;
  std::vector<std::string> refused_;
  absl::flat_hash_set<std::string> forgotten_;
};

// Whether it has just been revoked, with no word of what was short. The status tells, so any leader can see to it.
bool lacks_explanation(const ledger::Tables& tables, const Chain& chain);
// Searches once more for what the chain needs, and says what is short. Null if it finds a place after all.
RefusalPtr explain(const ledger::Tables& tables, planner::Planner& planner, const Chain& chain,
                   const ledger::Need& need, const Round::Options& round = {});

}  // namespace hollowmere::repair
