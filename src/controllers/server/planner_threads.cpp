#include "server/planner_threads.h"

#include <array>

#include "base/priority.h"
#include "job_pool/pool.h"

namespace hollowmere::server {
namespace {

struct Kind {
  const char* name;
  Priority priority;
};
// By lane.
constexpr std::array kKinds{Kind{"plan-repair", Priority::normal}, Kind{"plan-admission", Priority::lower},
                            Kind{"plan-background", Priority::background}};

}  // namespace

PlannerThreads::PlannerThreads(std::uint32_t planners, std::function<void()> wake) : wake_(std::move(wake)) {
  for (const job_pool::Lane lane : job_pool::lanes_of_workers(planners)) threads_.emplace_back(threads_.size(), lane);
}

void PlannerThreads::start(const OnFatal& on_fatal) {
  for (Thread& thread : threads_) {
    const Kind& kind = kKinds.at(static_cast<std::size_t>(thread.lane));
    thread.loop.start(kind.name, on_fatal);
    thread.loop.post([&kind] { set_thread_priority(kind.priority); });
  }
}

void PlannerThreads::stop() {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    for (const Thread& thread : threads_) {
      if (thread.running) thread.running->abandoned = true;
    }
  }
  for (Thread& thread : threads_) thread.loop.stop();
}

void PlannerThreads::give(std::vector<std::vector<job_pool::Task>> tasks) {
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    if (tasks[index].empty()) continue;
    Thread& thread = threads_.at(index);
    thread.loop.post([this, &thread, list = std::move(tasks[index])]() mutable {
      for (job_pool::Task& task : list) run(thread, std::move(task));
    });
  }
}

void PlannerThreads::run(Thread& thread, job_pool::Task task) {
  if (const auto* job = std::get_if<job_pool::task::Run>(&task)) {
    const std::lock_guard lock(mutex_);
    if (stopping_) return;
    thread.running = job->progress;
  }
  const Micros began = monotonic_now();
  std::optional<job_pool::Finished> finished = thread.worker.run(std::move(task));
  if (!finished) return;
  finished->took = monotonic_now() - began;
  std::unique_lock lock(mutex_);
  finished_.push_back(std::move(*finished));
  if (finished_.size() > 1) return;
  lock.unlock();
  wake_();
}

std::vector<job_pool::Finished> PlannerThreads::take_finished() {
  const std::lock_guard lock(mutex_);
  return std::exchange(finished_, {});
}

}  // namespace hollowmere::server
