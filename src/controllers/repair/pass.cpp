// The pass of many chains through the free room, on all threads at once.
//
// Each thread takes the next chain, and searches on a planner of its own. Places count once they are on a common list,
// which every thread books before each search. So a search misses only the few that end while it runs, and no thread
// waits for a slow one. A chain can lose its room to one that is a little behind it, and takes it back in the solve.

#include <algorithm>

#include "planner/grant_search.h"
#include "planner/host_choice.h"
#include "repair/round.h"

namespace hollowmere::repair {

using job_pool::Booking;
using Result = Task::Result;

class Round::Pass {
 public:
  Pass(Round& round, job_pool::Workspace& workspace)
      : round_(round), workspace_(workspace), tables_(*workspace.view), trial_(workspace.planner) {}

  // Gives the number of tasks that this thread has taken.
  std::size_t run() {
    release_old_rates(round_.exchangeable_);
    std::size_t taken = 0;
    for (Task* task = round_.begin_task(); task != nullptr; task = round_.begin_task()) {
      ++taken;
      const bool is_wound_up = round_.is_winding_up_ && task - round_.tasks_.data() >= kFewestTasks;
      if (!is_wound_up && !workspace_.progress.abandoned) try_task(*task);
    }
    if (workspace_.foreseen != nullptr) *workspace_.foreseen = trial_.keep();
    return taken;
  }

 private:
  static constexpr std::ptrdiff_t kFewestTasks = 64;
  // A slow search could lose to quick ones for ever, so it is then left to the next round.
  static constexpr int kMostLosses = 4;

  // Searches beside the lost grants' rates and queues are slow and often in vain, and most places that are found
  // without those fit beside them all the same. That does not hold for slots. And a chain keeps a host that works only
  // if its grant is booked.
  void release_old_rates(std::span<const GrantPtr> lost) {
    const Plant& plant = *tables_.plant;
    if (!plant.has_segments()) return;
    const planner::Marks& marks = workspace_.planner.search().marks();
    const auto has_slots = [&](const Hop& hop) { return is_link_part(part_of(hop.resource)) && !hop.is_paced(); };
    const auto is_lost = [&](const Stretch& stretch) { return is_closed(plant, marks, stretch); };
    for (const GrantPtr& grant : lost) {
      if (std::ranges::none_of(grant->hops, has_slots) && std::ranges::all_of(stretches_of(plant, *grant), is_lost))
        trial_.release(grant);
    }
  }

  // Only the final solve can give a chain the room that a lower priority has taken. A chain that merely has its own
  // grant in the way would need that. So from the first "no" on, each is planned in exchange for its grant. The ledger
  // takes those places that fit without the exchange, and the rest are kept until the next verdict.
  void try_task(Task& task) {
    if (!round_.leave_out_if_cut_off(tables_, task)) {
      const bool may_wait = task.may_exchange();
      const bool is_down = task.need.verdict == Condition::down;
      task.is_ahead =
          may_wait && (is_down || round_.is_ahead_ || !workspace_.planner.is_booked(*task.need.best->grant));
      task.result = place(task);
      if (task.result == Result::no_room && may_wait && !std::exchange(task.is_ahead, true)) {
        round_.is_ahead_ = true;
        task.result = place(task);
      }
    }
    round_.write_item(tables_, task);
  }

  // A place goes on the list at once, and is taken off again if it does not fit beside those that came before it. So
  // nothing is booked under the lock.
  Result place(Task& task) {
    for (int losses = 0; losses < kMostLosses; ++losses) {
      follow(exchange_news({}));
      const std::size_t before = trial_.mark();
      if (!round_.place(tables_, trial_, task, task.is_ahead ? Means::as_if_down : Means::usual))
        return refusal_of(workspace_, task);
      std::vector<Booking> own(trial_.since(before).begin(), trial_.since(before).end());
      const std::vector<Booking> unseen = exchange_news(own);
      follow(unseen);
      if (unseen.empty() || std::ranges::all_of(task.grants, [&](const GrantPtr& one) { return still_fits(one); }))
        return Result::placed;
      std::ranges::reverse(own);
      for (Booking& booking : own) booking.books = !booking.books;
      follow(own);
      follow(exchange_news(own));
      task.grants.clear();
    }
    return Result::untried;
  }

  bool still_fits(const GrantPtr& grant) {
    trial_.release(grant);
    return trial_.book(grant);
  }

  // Adds this thread's bookings to the list, and gives those of others that it has not had yet.
  std::vector<Booking> exchange_news(std::span<const Booking> own) {
    const std::scoped_lock lock(round_.booking_);
    std::vector<Booking>& list = round_.booked_;
    std::vector<Booking> news(list.begin() + followed_, list.end());
    list.insert(list.end(), own.begin(), own.end());
    followed_ = std::ssize(list);
    return news;
  }

  void follow(std::span<const Booking> news) {
    for (const auto& [grant, books] : news) books ? trial_.book_unchecked(grant) : trial_.release(grant);
  }

  Round& round_;
  job_pool::Workspace& workspace_;
  const ledger::Tables& tables_;
  Trial trial_;
  std::ptrdiff_t followed_ = 0;  // of the common list
};

bool Round::pass(job_pool::Workspace& workspace) { return end_tasks(Pass(*this, workspace).run()); }

}  // namespace hollowmere::repair
