#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "planning/worker.h"
#include "server/loop_thread.h"

namespace hollowmere::server {

// A thread for each worker of a planning::Pool.
class PlannerThreads {
 public:
  // `wake` is called, on one of these threads, when there is something to take again.
  PlannerThreads(std::uint32_t planners, std::function<void()> wake);

  void start(const OnFatal& on_fatal);
  // Abandons the jobs that are running, and waits for them.
  void stop();

  // As from Pool::take_tasks.
  void give(std::vector<std::vector<planning::Task>> tasks);
  [[nodiscard]] std::vector<planning::Finished> take_finished();

 private:
  struct Thread {
    Thread(planning::WorkerIndex index, planning::Lane its_lane) : lane(its_lane), worker(index) {}

    planning::Lane lane;
    planning::Worker worker;
    planning::ProgressPtr running;  // under the mutex
    LoopThread loop;
  };

  void run(Thread& thread, planning::Task task);

  std::function<void()> wake_;
  std::mutex mutex_;
  bool stopping_ = false;
  std::vector<planning::Finished> finished_;
  std::deque<Thread> threads_;
};

}  // namespace hollowmere::server
