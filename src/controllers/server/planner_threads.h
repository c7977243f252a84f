#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <vector>

#include "job_pool/worker.h"
#include "server/loop_thread.h"

namespace hollowmere::server {

// A thread for each worker of a job_pool::Pool.
class PlannerThreads {
 public:
  // `wake` is called, on one of these threads, when there is something to take again.
  PlannerThreads(std::uint32_t planners, std::function<void()> wake);

  void start(const OnFatal& on_fatal);
  // Abandons the jobs that are running, and waits for them.
  void stop();

  // As from Pool::take_tasks.
  void give(std::vector<std::vector<job_pool::Task>> tasks);
  [[nodiscard]] std::vector<job_pool::Finished> take_finished();

 private:
  struct Thread {
    Thread(job_pool::WorkerIndex index, job_pool::Lane its_lane) : lane(its_lane), worker(index) {}

    job_pool::Lane lane;
    job_pool::Worker worker;
    job_pool::ProgressPtr running;  // under the mutex
    LoopThread loop;
  };

  void run(Thread& thread, job_pool::Task task);

  std::function<void()> wake_;
  std::mutex mutex_;
  bool stopping_ = false;
  std::vector<job_pool::Finished> finished_;
  std::deque<Thread> threads_;
};

}  // namespace hollowmere::server
