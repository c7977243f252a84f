#include "server/planner_threads.h"

#include <unistd.h>
#include <array>

#include "planning/pool.h"

namespace hollowmere::server {
namespace {

struct Kind {
  const char* name;
  int niceness;
};
// By lane. Against a repair on the same core, an admission gets a third of the time and a background job a tenth.
constexpr std::array kKinds{Kind{"plan-repair", 0}, Kind{"plan-admission", 3}, Kind{"plan-background", 10}};

}  // namespace

PlannerThreads::PlannerThreads(std::uint32_t planners, std::function<void()> wake) : wake_(std::move(wake)) {
  for (const planning::Lane lane : planning::lanes_of_workers(planners)) threads_.emplace_back(threads_.size(), lane);
}

void PlannerThreads::start(const OnFatal& on_fatal) {
  for (Thread& thread : threads_) {
    const Kind& kind = kKinds.at(static_cast<std::size_t>(thread.lane));
    thread.loop.start(kind.name, on_fatal);
    // On Linux this is the calling thread's alone, and anyone may lower it.
    thread.loop.post([&kind] { std::ignore = nice(kind.niceness); });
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

void PlannerThreads::give(std::vector<std::vector<planning::Task>> tasks) {
  for (std::size_t index = 0; index < tasks.size(); ++index) {
    if (tasks[index].empty()) continue;
    Thread& thread = threads_.at(index);
    thread.loop.post([this, &thread, list = std::move(tasks[index])]() mutable {
      for (planning::Task& task : list) run(thread, std::move(task));
    });
  }
}

void PlannerThreads::run(Thread& thread, planning::Task task) {
  if (const auto* job = std::get_if<planning::task::Run>(&task)) {
    const std::lock_guard lock(mutex_);
    if (stopping_) return;
    thread.running = job->progress;
  }
  std::optional<planning::Finished> finished = thread.worker.run(std::move(task));
  if (!finished) return;
  std::unique_lock lock(mutex_);
  finished_.push_back(std::move(*finished));
  if (finished_.size() > 1) return;
  lock.unlock();
  wake_();
}

std::vector<planning::Finished> PlannerThreads::take_finished() {
  const std::lock_guard lock(mutex_);
  return std::exchange(finished_, {});
}

}  // namespace hollowmere::server
