#include "admission/dispatcher.h"

#include "base/check.h"

namespace hollowmere::admission {
namespace {

constexpr Micros kQueueFor = 4 * kMillisecond;
constexpr std::size_t kLongestQueue = 128;

}  // namespace

bool Dispatcher::has_room(std::size_t thread, Micros now) const {
  const std::size_t backlog = pool_.backlog(planning::Lane::admission, thread);
  if (backlog == 0) return true;
  if (thread >= finished_.size() || backlog > finished_[thread].size()) return false;
  return now - finished_[thread][backlog - 1] <= kQueueFor;
}

bool Dispatcher::has_room(Micros now) const {
  for (std::size_t thread = 0; thread < width(); ++thread) {
    if (has_room(thread, now)) return true;
  }
  return false;
}

std::size_t Dispatcher::choose(std::uint32_t zone, Micros now) const {
  for (std::size_t next = 0;; ++next) {
    CHECK(next < width());
    if (const std::size_t thread = (zone + next) % width(); has_room(thread, now)) return thread;
  }
}

void Dispatcher::on_finished(std::size_t thread, Micros now) {
  if (thread >= finished_.size()) finished_.resize(thread + 1);
  finished_[thread].push_front(now);
  if (finished_[thread].size() >= kLongestQueue) finished_[thread].pop_back();
}

}  // namespace hollowmere::admission
