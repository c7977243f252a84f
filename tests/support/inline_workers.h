#pragma once

#include <vector>

#include "job_pool/worker.h"

namespace hollowmere::testing {

// A pool's workers, on the test's own thread.
class InlineWorkers {
 public:
  std::vector<job_pool::Finished> run(std::vector<std::vector<job_pool::Task>> tasks) {
    std::vector<job_pool::Finished> all;
    for (job_pool::WorkerIndex worker = 0; worker < tasks.size(); ++worker) {
      if (worker == workers_.size()) workers_.emplace_back(worker);
      for (job_pool::Task& task : tasks[worker]) {
        if (auto finished = workers_[worker].run(std::move(task))) all.push_back(std::move(*finished));
      }
    }
    return all;
  }

 private:
  std::vector<job_pool::Worker> workers_;
};

}  // namespace hollowmere::testing
