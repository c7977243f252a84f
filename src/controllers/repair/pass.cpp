// The pass of many chains through the free room, in their order and on all threads at once.
//
// Each thread takes the next chain, and searches on a planner of its own. Places count once they are on a common list,
// which every thread books before each search. So a search misses only the few that end while it runs, and no thread
// waits for a slow one, but where one priority ends and the next begins.
//
// At the first "no" the pass goes *ahead*: it plans on as if the verdict were final, and all old room free. The ledger
// takes the places that fit already, and the rest are kept until they do. So each chain is searched once, and a "no"
// is the one that it would get at the final verdict.

#include <algorithm>

#include "ledger/grants/roster.h"
#include "planner/grant_search.h"
#include "planner/host_choice.h"
#include "repair/round.h"

namespace hollowmere::repair {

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
      may_be_cut_short_ = task - round_.tasks_.data() >= kFewestTasks;
      workspace_.planner.search().effort().heed(may_be_cut_short_ ? &round_.is_winding_up_
                                                                  : &workspace_.progress.abandoned);
      await_higher_priorities(*task);
      // A place readmits a chain that has asked for that.
      if (!must_end() && (task->need.spec().readmit || !round_.is_forgotten(*task))) try_task(*task);
      const std::scoped_lock lock(round_.listing_);
      ++round_.passed_;
      round_.has_passed_.notify_all();
    }
    if (workspace_.foreseen != nullptr) *workspace_.foreseen = trial_.keep();
    return taken;
  }

 private:
  static constexpr std::ptrdiff_t kFewestTasks = 64;
  // A slow search could lose to quick ones for ever, so it is then left to the next round.
  static constexpr int kMostLosses = 12;

  [[nodiscard]] bool must_end() const {
    return workspace_.progress.abandoned || (may_be_cut_short_ && round_.is_winding_up_);
  }

  // A thread whose check has failed never ends its task, and the round is abandoned.
  void await_higher_priorities(const Task& task) {
    // Only among those before it, so that no order of the tasks can make one wait for itself.
    const auto priorities = std::span(round_.priorities_).first(&task - round_.tasks_.data() + 1);
    const std::ptrdiff_t higher =
        std::ranges::lower_bound(priorities, priorities.back(), std::greater()) - priorities.begin();
    std::unique_lock lock(round_.listing_);
    while (round_.passed_ < higher && !workspace_.progress.abandoned)
      round_.has_passed_.wait_for(lock, std::chrono::milliseconds(10));
  }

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

  // Releases what the ledger will at the final verdict.
  void go_ahead() {
    std::call_once(round_.gone_ahead_, [&] {
      std::vector<Listed> old_room;
      for (const ChainPtr& chain : round_.options_.displaced) {
        for (const Version* version : chain->all_versions()) {
          for (const Holding& holding : version->grants) {
            const ledger::Grade grade = ledger::rank(tables_, *version, holding).grade;
            if (version->has_frames && (grade == ledger::Grade::suspect || grade == ledger::Grade::down))
              old_room.push_back({.booking = {holding.grant, false}, .is_ahead = true});
          }
        }
      }
      const std::scoped_lock lock(round_.listing_);
      round_.listed_.insert(round_.listed_.end(), old_room.begin(), old_room.end());
    });
    is_ahead_ = true;
  }

  void try_task(Task& task) {
    if (!round_.leave_out_if_cut_off(tables_, task)) {
      const job_pool::Grants draft = task.grants;
      task.result = place(task);
      if (task.result == Result::no_room && task.need.is_waiting() && !task.need.is_final() && !was_searched_ahead_) {
        go_ahead();
        task.result = place(task);
      }
      if (task.result == Result::no_room && task.need.is_waiting() && task.need.is_outage() &&
          round_.options_.has_poor_paths()) {
        task.grants = draft;
        round_.set_last_resorts_open(workspace_, round_.options_.poor, true);
        task.result = place(task, Means::last_resort);
        round_.set_last_resorts_open(workspace_, round_.options_.poor, false);
      }
    }
    const bool is_refused = task.result == Result::cut_off || task.result == Result::no_room;
    if (is_refused && task.need.spec().priority <= round_.options_.settles_up_to) round_.note_refused(task);
    round_.write_item(tables_, task);
  }

  // A place goes on the list at once, and is taken off again if it does not fit beside those that came before it. So
  // nothing is booked under the lock.
  Result place(Task& task, Means means = Means::usual) {
    for (int losses = 0; losses < kMostLosses; ++losses) {
      follow(exchange_news({}));
      was_searched_ahead_ = is_ahead_;
      const bool exchanges = task.may_exchange() && (is_ahead_ || task.need.verdict == Condition::down ||
                                                     !workspace_.planner.is_booked(*task.need.best->grant));
      task.is_ahead = exchanges || (is_ahead_ && !task.need.is_final());
      const std::size_t before = trial_.mark();
      if (!round_.place(tables_, trial_, task, exchanges ? std::max(means, Means::as_if_down) : means))
        return must_end() ? Result::untried : refusal_of(workspace_, task);
      std::vector<Listed> own;
      for (const job_pool::Booking& booking : trial_.since(before)) own.push_back({booking});
      const std::vector<Listed> unseen = exchange_news(own);
      follow(unseen);
      if (unseen.empty() || trial_.still_fit(task.grants)) return Result::placed;
      own.clear();
      task.near = task.grants.front();
      for (GrantPtr& grant : std::exchange(task.grants, {})) own.push_back({{std::move(grant), false}});
      follow(own);
      follow(exchange_news(own));
    }
    return Result::untried;
  }

  // Adds this thread's bookings to the list, and gives those of others that it has not had yet.
  std::vector<Listed> exchange_news(std::span<const Listed> own) {
    const std::scoped_lock lock(round_.listing_);
    std::vector<Listed>& list = round_.listed_;
    std::vector<Listed> news(list.begin() + followed_, list.end());
    list.insert(list.end(), own.begin(), own.end());
    followed_ = std::ssize(list);
    return news;
  }

  // An old grant can be released twice: ahead, and for its own chain.
  void follow(std::span<const Listed> news) {
    for (const Listed& one : news) {
      const auto& [grant, books] = one.booking;
      is_ahead_ |= one.is_ahead;
      if (books) {
        trial_.book_unchecked(grant);
      } else if (workspace_.planner.is_booked(*grant)) {
        trial_.release(grant);
      }
    }
  }

  Round& round_;
  job_pool::Workspace& workspace_;
  const ledger::Tables& tables_;
  Trial trial_;
  std::ptrdiff_t followed_ = 0;  // of the common list
  bool is_ahead_ = false;
  bool was_searched_ahead_ = false;  // these two of the present task
  bool may_be_cut_short_ = false;
};

bool Round::pass(job_pool::Workspace& workspace) { return end_tasks(Pass(*this, workspace).run()); }

}  // namespace hollowmere::repair
