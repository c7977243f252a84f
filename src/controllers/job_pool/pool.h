#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <array>
#include <deque>
#include <list>
#include <optional>
#include <span>
#include <vector>

#include "job_pool/worker.h"
#include "ledger/ledger.h"

namespace hollowmere::job_pool {

// While any copy lives, the admission and background lanes keep off the room of some grants. Keep it in the callback of
// the proposal that carries them. It belongs to the controller's thread, and must not outlive the pool.
using Hold = std::shared_ptr<const void>;

struct Job {
  Lane lane = Lane::background;
  Work work;
  // Runs once, on the controller's thread, when the work has returned. The hold is null if the result is worthless:
  // the job was abandoned, or the plant or the whole ledger was replaced meanwhile. It may then not have run at all.
  std::function<void(Hold)> done;
  std::size_t size = 1;  // about how many plans it makes
  // After each view the ledger copies what it changes, so frequent small jobs should do without.
  bool wants_view = false;
  // Below Pool::width, and not in the background lane. Jobs for one thread run in order. The default is the thread
  // with the least to do.
  std::optional<std::size_t> thread;
  ProgressPtr progress;  // the pool makes one if this is null
  // Optional. Runs before `done` if a check has failed in the work (base/containment.h), which abandons the job.
  std::function<void()> failed;
};

// The lane of each worker. Repairs get `planners` threads and admissions half as many, up to two; each at
// least one.
std::vector<Lane> lanes_of_workers(std::uint32_t planners);

// How many copies of the bookings one kind of work may keep in memory. It can be none.
std::size_t planners_that_fit(const Plant& plant);

// The controller's side of its planner threads. It searches nothing and does no I/O: it turns jobs and the ledger's
// changes into tasks for workers, which the host runs, each on its own thread.
class Pool {
 public:
  explicit Pool(std::uint32_t planners);
  Pool(const Pool&) = delete;
  Pool& operator=(const Pool&) = delete;
  ~Pool();

  // The result can be used to abandon the job, from any thread.
  ProgressPtr submit(Job job);
  // How many jobs of the lane run at once. It can change with the plant.
  [[nodiscard]] std::size_t width(Lane lane) const { return width_[static_cast<std::size_t>(lane)]; }
  // A thread that would begin a new job within some milliseconds, if there is one; for the same `affinity` the same
  // thread where possible. Its queue is first come, first served, so work that could wait should wait for this.
  [[nodiscard]] std::optional<std::size_t> free_thread(Lane lane, std::size_t affinity = 0) const;
  // For how long jobs have been standing in line for a background thread.
  [[nodiscard]] Micros background_wait() const { return waiting_.empty() ? 0 : now_ - waiting_.front().since; }
  // For a plan that was made elsewhere.
  [[nodiscard]] Hold hold(Grants grants) { return hold(std::move(grants), std::nullopt, true); }
  // For room that the ledger has promised. It is no plan, so it does not count in the three calls below.
  [[nodiscard]] Hold hold_promised(Grants grants) { return hold(std::move(grants), std::nullopt, false); }

  // How many plans have been held so far, and whether the holds of the first so many have all ended.
  [[nodiscard]] std::uint64_t plans_held() const { return plans_held_; }
  [[nodiscard]] bool has_let_go_of(std::uint64_t plans) const {
    return open_plans_.empty() || *open_plans_.begin() > plans;
  }
  // How many have ended without being booked. Jobs have kept off their room in vain.
  [[nodiscard]] std::uint64_t plans_lapsed() const { return plans_lapsed_; }

  // Only the leader repairs, so the others may let repair planners rest.
  void set_leading(bool is_leading) { is_leading_ = is_leading; }
  // The ledger must live until the next call. Earlier holds lapse.
  void on_new_ledger(ledger::Ledger& ledger);
  // Abandons all jobs. The planners keep their bookings, unless the lanes get other widths.
  void on_new_plant();
  void on_changes(std::span<const ledger::StatusChange> changes);
  // Their health or mode may have changed.
  void on_parts(std::span<const PartIndex> parts);
  void on_finished(Finished finished);

  // By worker.
  [[nodiscard]] std::vector<std::vector<Task>> take_tasks(Micros now);

 private:
  struct Thread {
    Lane lane = Lane::background;
    bool loaded = false;            // it has a planner, and is told of every change
    std::size_t backlog = 0;        // the sizes of its unfinished jobs
    double pace_us = kMillisecond;  // for one plan, of late
    std::size_t unsent = 0;         // updates among its tasks
    std::size_t followed = 0;       // updates since its last job
    Micros used = 0;
    Micros began = 0;  // its present job
  };
  struct Waiting {
    Job job;
    Micros since = 0;
  };
  struct Running {
    Job job;
    WorkerIndex worker = 0;
    std::uint64_t generation = 0;
  };

  using Widths = std::array<std::size_t, 3>;  // by lane

  [[nodiscard]] Widths widths() const;
  void abandon_jobs();
  void load_anew();
  Hold hold(Grants grants, std::optional<WorkerIndex> planned_by, bool is_plan);
  // Returns whether the ledger has just booked them all.
  bool release(const Grants& grants);
  [[nodiscard]] WorkerIndex first_of(Lane lane) const;
  [[nodiscard]] std::optional<WorkerIndex> background_worker(const Job& job) const;
  void start_waiting();
  void start(Job job, WorkerIndex worker);
  void load(WorkerIndex worker);
  void unload(WorkerIndex worker);
  void give(WorkerIndex worker, Task task);
  void hand_out_updates();
  void rest_idle_threads();
  const ledger::View& view();

  ledger::Ledger* ledger_ = nullptr;
  ledger::View view_;                                   // of the ledger as it is now, if one has been taken
  AttachedProgramsPtr programs_;                        // as the workers were last told
  std::uint64_t generation_ = 0;                        // counts how often all planners were loaded anew
  ProgressPtr loading_ = std::make_shared<Progress>();  // of this generation's planners
  bool is_leading_ = false;
  std::size_t grants_ = 0;
  Micros now_ = 0;
  Micros second_began_ = 0;
  std::size_t updates_this_second_ = 0;
  Widths width_{};
  std::vector<Thread> threads_;
  std::vector<std::vector<Task>> tasks_;
  std::vector<Update> updates_;  // not yet among the tasks
  std::list<Grants> held_;
  absl::btree_set<std::uint64_t> open_plans_;  // those that are held, numbered from 1
  std::uint64_t plans_held_ = 0;
  std::uint64_t plans_lapsed_ = 0;
  std::deque<Waiting> waiting_;  // for a background thread
  absl::btree_map<JobId, Running> running_;
  JobId next_job_ = 1;
};

}  // namespace hollowmere::job_pool
