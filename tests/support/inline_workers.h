#pragma once

#include <vector>

#include "planning/worker.h"

namespace hollowmere::testing {

// A pool's workers, on the test's own thread.
class InlineWorkers {
 public:
  std::vector<planning::Finished> run(std::vector<std::vector<planning::Task>> tasks) {
    std::vector<planning::Finished> all;
    for (planning::WorkerIndex worker = 0; worker < tasks.size(); ++worker) {
      if (worker == workers_.size()) workers_.emplace_back(worker);
      for (planning::Task& task : tasks[worker]) {
        if (auto finished = workers_[worker].run(std::move(task))) all.push_back(std::move(*finished));
      }
    }
    return all;
  }

 private:
  std::vector<planning::Worker> workers_;
};

}  // namespace hollowmere::testing
