// The solve of a round: its chains one after another, by priority and then by deadline.
//
// Each chain that is out takes free room if there is any. At its final verdict it may also take the room of the flagged
// repairs that come after it. A hit chain keeps its repair if that still fits when its own turn comes. Otherwise it is
// a loser, and has its turn as one more chain that is out.

#include <absl/container/btree_set.h>
#include <algorithm>
#include <bit>

#include "ledger/failures/hit.h"
#include "model/rivals.h"
#include "model/timers.h"
#include "repair/round.h"

namespace hollowmere::repair {

using Result = Task::Result;

class Round::Solve {
 public:
  Solve(Round& round, job_pool::Workspace& workspace, Trial& trial)
      : round_(round), workspace_(workspace), tables_(*workspace.view), trial_(trial) {
    for (Task& task : round.tasks_) order_.push_back(&task);
  }

  std::vector<Task*> run() {
    while (next_ < order_.size()) {
      if (const std::optional<std::size_t> first = use_free_room()) use_last_resort(*first);
    }
    for (Task* task : order_) leave_to_next_round_if_in_doubt(*task);
    await_room_of_the_revoked();
    return std::move(order_);
  }

 private:
  // A "no" costs the longest search. After so many of one kind, the rest are left to a round that sifts them.
  static constexpr std::size_t kMostRefusals = 16;
  static constexpr std::size_t kAtOnce = 16;
  static constexpr std::ptrdiff_t kMostRevokedInTurn = 8;

  [[nodiscard]] bool is_sifted() const { return round_.options_.kind == Kind::sifted_solve; }

  // That of a large graph counts as several.
  [[nodiscard]] std::size_t refusals_in(const Task& task) const {
    return 1 + weight_of(*tables_.plant, task.need.spec()) / 8;
  }

  [[nodiscard]] bool is_upset(const Task& task) const { return first_loser_ && task.turn() >= *first_loser_; }

  // A sifted "no" stands as long as the repairs that come before it do.
  [[nodiscard]] bool stands(const Task& task) const {
    if (task.is_loser) return false;
    if (task.only_explains() || task.result == Result::cut_off) return true;
    return task.result == Result::no_room && task.grants.empty() && !is_upset(task);
  }

  // Releasing the hit chains' repairs is slow, so it is done once for each series of tasks that find no free room. This
  // goes on to the end of the next such series, and returns where that began.
  std::optional<std::size_t> use_free_room() {
    std::optional<std::size_t> first;
    for (desperate_.clear(); next_ < order_.size(); ++next_) {
      Task& task = *order_[next_];
      if (stands(task) || (!is_sifted() && !task.is_loser && round_.leave_out_if_cut_off(tables_, task))) continue;
      keep_room_before(task);
      const std::size_t before = trial_.mark();
      try_free_room(task);
      if (task.result == Result::placed && first) {
        // An earlier task may need a part of that room.
        trial_.undo_to(before);
        break;
      }
      if ((task.result != Result::no_room && task.result != Result::in_doubt) || !round_.has_last_resort(tables_, task))
        continue;
      desperate_.push_back(&task);
      if (!first) first = next_;
    }
    return first;
  }

  void keep_room_before(const Task& task) {
    const auto end = std::ranges::find_if(untried_, [&](const UntriedChain& one) {
      return ledger::priority_of(*one.chain) <= task.need.spec().priority;
    });
    keeps_room_ |= keep_room_for(tables_, trial_, {untried_.begin(), end});
    untried_ = {end, untried_.end()};
  }

  void try_free_room(Task& task) {
    // No chain is placed before an earlier one has been tried.
    has_stopped_ |= refusals_ >= kMostRefusals || workspace_.progress.abandoned;
    const job_pool::Grants drafted = task.grants;
    const bool awaits_last_resort = task.lacks_free_room && !is_upset(task) && round_.has_last_resort(tables_, task);
    if (has_stopped_ || round_.is_forgotten(task)) {
      task.result = Result::untried;
    } else if (round_.waits_for_home(workspace_, task)) {
      task.result = Result::no_room;
    } else if (awaits_last_resort ? round_.keep_draft(tables_, trial_, task, Means::usual)
                                  : round_.place(tables_, trial_, task, Means::usual)) {
      task.result = Result::placed;
    } else {
      const auto is_doubted = [&](PartIndex part) { return std::ranges::binary_search(round_.options_.doubted, part); };
      const auto is_in_doubt = [&](const GrantPtr& grant) { return any_part(*tables_.plant, *grant, is_doubted); };
      const bool waits = keeps_room_ || (task.may_wait && std::ranges::any_of(drafted, is_in_doubt));
      task.result = waits ? Result::in_doubt : refusal_of(workspace_, task);
      refusals_ += awaits_last_resort ? 0 : refusals_in(task);
    }
  }

  void try_last_resort(Task& task) {
    if (last_refusals_ >= kMostRefusals || workspace_.progress.abandoned) {
      task.result = Result::untried;
      has_stopped_ = true;
    } else if (round_.is_forgotten(task)) {
      task.result = Result::untried;
    } else if (make_room_for_draft(task) || round_.place(tables_, trial_, task, Means::repairs)) {
      task.result = Result::placed;
    } else {
      last_refusals_ += refusals_in(task);
    }
  }

  // Releases the repairs behind the task until its draft fits or none is left: its rivals first, and from the last.
  // Those that stay booked would have fitted at their turns.
  bool make_room_for_draft(Task& task) {
    const std::vector<HitChain>& all = round_.options_.hit;
    const bool has_draft = !task.grants.empty() && !meets_suspect(workspace_.planner, task);
    const auto is_rival = [&](std::size_t index) {
      return has_draft && std::ranges::any_of(all[index].repairs, [&](GrantId repair) {
               return are_rivals(*tables_.plant, *task.grants.front(), *all[index].grant(repair));
             });
    };
    std::vector<std::size_t> booked;
    for (std::size_t index = all.size(), first = index - round_.hit_behind(task).size(); index-- > first;) {
      if (!released_.contains(index)) booked.push_back(index);
    }
    const auto rivals = booked.size() - std::ranges::stable_partition(booked, is_rival).size();
    for (std::size_t count = 0; count < booked.size(); ++count) {
      const bool tries = has_draft && (count == 0 || count == rivals || std::has_single_bit(count));
      if (tries && round_.keep_draft(tables_, trial_, task, Means::last_resort)) return true;
      const HitChain& hit = all[*released_.insert(booked[count]).first];
      for (const GrantId repair : hit.repairs) trial_.release(hit.grant(repair));
    }
    return false;
  }

  // For the series from `first` up to `next_`. It ends early if a loser comes before the rest of it.
  void use_last_resort(std::size_t first) {
    std::vector<HitChain>& all = round_.options_.hit;
    const std::size_t known_losers = round_.losers_.size();
    bool has_loser = false;
    round_.set_last_resorts_open(workspace_, round_.options_.poor, true);
    for (const std::size_t end = std::exchange(next_, first); next_ < end; ++next_) {
      Task& task = *order_[next_];
      has_loser |= !rebook_up_to(all.size() - round_.hit_behind(task).size());
      if (has_loser) break;
      if (std::ranges::count(desperate_, &task) > 0) try_last_resort(task);
    }
    round_.set_last_resorts_open(workspace_, round_.options_.poor, false);
    rebook_up_to(all.size());
    std::erase_if(all, [](const HitChain& one) { return one.repairs.empty(); });
    for (std::size_t index = known_losers; index < round_.losers_.size(); ++index) {
      Task& loser = round_.losers_[index];
      const auto comes_later = [&](const Task* other) { return loser.turn() <= other->turn(); };
      order_.insert(std::find_if(order_.begin() + static_cast<std::ptrdiff_t>(next_), order_.end(), comes_later),
                    &loser);
    }
  }

  // Gives the released hit chains their turns, and says whether all keep their repairs. Most do, and a check takes
  // long across passive switches, so several are tried at once.
  bool rebook_up_to(std::size_t end) {
    const auto still_fits = [&](const Task* task) {
      return task->result != Result::placed || trial_.still_fit(task->grants);
    };
    bool all_keep = true;
    while (!released_.empty() && *released_.begin() < end) {
      std::vector<HitChain*> some;
      const std::size_t before = trial_.mark();
      for (; some.size() < kAtOnce && !released_.empty() && *released_.begin() < end;
           released_.erase(released_.begin())) {
        some.push_back(&round_.options_.hit[*released_.begin()]);
        for (const GrantId repair : some.back()->repairs) trial_.book_unchecked(some.back()->grant(repair));
      }
      if (std::ranges::all_of(desperate_, still_fits)) continue;
      trial_.undo_to(before);
      for (HitChain* hit : some) all_keep &= keeps_its_repairs(*hit);
    }
    return all_keep;
  }

  // Books those that still fit. The others go to the tasks of this series that have been placed.
  bool keeps_its_repairs(HitChain& hit) {
    ledger::Repair::Loser loser{hit.chain->id()};
    for (const GrantId repair : hit.repairs) {
      const std::size_t before = trial_.mark();
      if (trial_.book(hit.grant(repair))) continue;
      trial_.undo_to(before);
      loser.repairs.push_back(repair);
    }
    if (loser.repairs.empty()) return true;
    const Task* winner = nullptr;
    for (const bool is_distant : {false, true}) {
      const bool has_winner = winner != nullptr;
      for (Task* task : desperate_) {
        if (has_winner || task->result != Result::placed) continue;
        const auto is_in_the_way = [&](GrantId repair) {
          return std::ranges::any_of(task->grants, [&](const GrantPtr& grant) {
            return is_distant ? may_be_distant_rivals(*grant, *hit.grant(repair))
                              : are_rivals(*tables_.plant, *grant, *hit.grant(repair));
          });
        };
        if (std::ranges::none_of(loser.repairs, is_in_the_way)) continue;
        task->preempts.push_back(loser);
        if (winner == nullptr) winner = task;
      }
    }
    first_loser_ = std::min(first_loser_.value_or(hit.turn()), hit.turn());
    give_way(hit, loser.repairs, (winner != nullptr ? winner : desperate_.front())->need.spec());
    return false;
  }

  // As the ledger will. A chain that has other flagged repairs may yet lose those, so it is left to the next round.
  void give_way(HitChain& hit, const std::vector<GrantId>& lost, const Spec& winner) {
    ledger::Draft draft(*hit.chain);
    ledger::give_way(tables_, draft, lost, winner);
    ledger::settle(tables_, hit.chain.get(), draft);
    const auto has_gone = [&](GrantId grant) { return draft.find_grant(grant).holding == nullptr; };
    for (const Holding& holding : hit.chain->grants) {
      if (has_gone(holding.id) && std::ranges::count(lost, holding.id) == 0) trial_.release(holding.grant);
    }
    std::erase_if(hit.repairs, has_gone);
    hit.chain = std::make_shared<const Chain>(ledger::status_of(tables_, std::move(draft)));
    const std::optional<ledger::Need> need = need_of(tables_, *hit.chain);
    if (need && need->is_outage() && hit.repairs.empty())
      round_.losers_.push_back({hit.chain, *need, true, true, Result::no_room});
  }

  // Only a draft searches the parts that are in doubt. A chain that has lost its place to an earlier one of this round
  // may have another there, and is not revoked before that is known.
  void leave_to_next_round_if_in_doubt(Task& task) {
    const bool had_a_place = task.is_loser || !task.grants.empty();
    if (task.result == Result::no_room && task.may_wait && had_a_place && has_placed_ &&
        !round_.options_.doubted.empty())
      task.result = Result::untried;
    has_placed_ |= task.result == Result::placed;
  }

  // A chain that is revoked may still hold room, such as that of a repair which cannot start. The others without a
  // place see that room in the next round. If a few hold some, they are revoked one in a round, from the last on.
  void await_room_of_the_revoked() {
    const auto is_revoked = [](const Task* task) {
      return (task->result == Result::no_room || task->result == Result::cut_off) && !task->only_explains() &&
             task->need.is_last_chance() && task->need.is_outage();
    };
    const auto frees_room = [&](const Task* task) { return is_revoked(task) && task->need.best != nullptr; };
    const std::ptrdiff_t holders = std::ranges::count_if(order_, frees_room);
    if (holders == 0) return;
    const Task* last = *std::find_if(order_.rbegin(), order_.rend(), frees_room);
    for (Task* task : order_) {
      if (task == last || task->result != Result::no_room || !is_revoked(task)) continue;
      const std::optional<Displacement>& failure = task->need.version->displacement;
      const bool has_time = failure && round_.time_us_ < failure->began_us() + micros(timers::kLastRepair);
      if (has_time && (holders <= kMostRevokedInTurn || !frees_room(task))) task->result = Result::untried;
    }
  }

  Round& round_;
  job_pool::Workspace& workspace_;
  const ledger::Tables& tables_;
  Trial& trial_;

  std::vector<Task*> order_;
  std::size_t next_ = 0;                   // in that order
  std::vector<Task*> desperate_;           // those of the present series that have a last resort
  absl::btree_set<std::size_t> released_;  // those of Options::hit whose repairs are released for that series
  std::optional<ledger::Turn> first_loser_;
  std::size_t refusals_ = 0;       // in free room
  std::size_t last_refusals_ = 0;  // with a last resort
  bool has_stopped_ = false;       // the rest are left to the next round
  bool has_placed_ = false;
  std::span<const UntriedChain> untried_ = round_.options_.untried;  // those for which no room has been kept yet
  bool keeps_room_ = false;
};

std::vector<Task*> Round::solve(job_pool::Workspace& workspace, Trial& trial) {
  return Solve(*this, workspace, trial).run();
}

}  // namespace hollowmere::repair
