#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <variant>
#include <vector>

#include "job_pool/job.h"
#include "job_pool/mirror.h"

namespace hollowmere::job_pool {

using JobId = std::uint64_t;

// What the pool tells a worker.
namespace task {

// Starts afresh from a view. Without one the worker lets go of its planner.
struct Load {
  ledger::View view;
  std::optional<Grants> held;  // unset if it is to mirror the ledger alone
  // Abandoned once a newer Load follows, as are the jobs before that one. The worker then skips them all, so that a
  // repair does not wait behind one for each change of the plant.
  ProgressPtr progress;
};

// Keeps what is booked, and goes on in the view's plant.
struct SetPlant {
  ledger::View view;
};

// Every worker reads the same list, so handing it out costs the controller's thread little.
using Updates = std::shared_ptr<const std::vector<Update>>;

struct SetOpen {
  std::vector<std::pair<PartIndex, bool>> parts;
  AttachedProgramsPtr programs;
  std::vector<Way> closed_ways;
};

struct Run {
  JobId id = 0;
  Work work;
  ledger::View view;
  ProgressPtr progress;
};

}  // namespace task

using Task = std::variant<task::Load, task::SetPlant, task::Updates, task::SetOpen, task::Run>;

struct Finished {
  enum class Ending : std::uint8_t {
    returned,
    failed,   // a check has failed in the job, or before it. The worker has no planner until its next Load
    skipped,  // it came between such a job and that Load
  };

  JobId id = 0;
  Grants booked;
  Micros took = 0;  // by the clock of the host, which sets it
  Ending ending = Ending::returned;
};

// A planner that mirrors the ledger, for a thread of its own.
class Worker {
 public:
  explicit Worker(WorkerIndex index) : index_(index) {}

  // Takes its tasks in the order in which the pool gave them. What it returns goes to Pool::on_finished.
  std::optional<Finished> run(Task task);

 private:
  std::optional<Finished> take(Task& task);
  void load(const task::Load& load);
  [[nodiscard]] bool concerns_it(const Update& update) const;
  bool take_foreseen(const Update& update);
  void catch_up(const std::vector<Update>& updates);
  Finished run_job(const task::Run& job);

  WorkerIndex index_;
  bool sees_holds_ = false;
  bool should_have_planner_ = false;  // as far as the pool knows; if it has none then, a check has failed
  std::optional<planner::Planner> planner_;
  std::multimap<ChainKey, Booking> foreseen_;  // see Workspace
};

}  // namespace hollowmere::job_pool
