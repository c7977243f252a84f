#include "repair/service.h"

#include <algorithm>

#include "model/chain_diff.h"
#include "model/timers.h"
#include "planner/grant_search.h"

namespace hollowmere::repair {

void Service::reset(const ledger::Ledger& ledger) {
  if (run_) std::exchange(run_, nullptr)->progress->abandoned = true;
  committing_ = nullptr;
  reported_.clear();
  queue_.reset(ledger);
}

void Service::on_change(const ledger::Ledger& ledger, const ledger::StatusChange& change) {
  for_each_only_in(change.before, change.after,
                   [&](const Holding& holding) { queue_.on_freed(ledger.tables(), holding.grant); });
  if (!change.after->old_room) {
    for (const GrantPtr& rest : rest_of_old_room(change.before.get())) queue_.on_freed(ledger.tables(), rest);
  }
  queue_.on_change(ledger.tables(), *change.after);
}

void Service::on_parts(const ledger::Ledger& ledger, const std::vector<PartIndex>& parts, HostTime now) {
  queue_.note_time(ledger.tables(), now);
  queue_.on_parts(ledger, parts);
  for (const PartIndex part : parts) {
    if (!is_link_part(part) || !is_silent(ledger.tables().health[part].condition)) continue;
    if (reported_.empty()) first_report_ = now;
    last_report_ = now;
    reported_.push_back(index_of_part(part));
    if (run_ && run_->is_early) run_->progress->abandoned = true;
  }
}

// A dead node's links are reported one by one. Planning for all its chains together gives the higher priorities the
// first choice, and the same result in whatever order the reports came. They are complete once each link has an end
// that is as silent as itself; a cut cable never has one. A node with one link falls silent with its switch too.
HostTime Service::gathered_at(const ledger::Tables& tables) {
  const auto is_explained = [&](LinkIndex index) {
    const Link& link = tables.plant->links()[index];
    const Condition condition = tables.health[link_part(index)].condition;
    const auto explains = [&](NodeIndex end) {
      return tables.plant->ports(end).size() > 1 && tables.health[node_part(end)].condition >= condition;
    };
    return !is_silent(condition) || explains(link.a) || explains(link.b);
  };
  if (std::ranges::all_of(reported_, is_explained)) return kLongAgo;
  return std::min(last_report_ + timers::kGatherFor, first_report_ + 3 * timers::kGatherFor);
}

void Service::work(const ledger::Ledger& ledger, HostTime now, bool leading) {
  const HostTime gathered = gathered_at(ledger.tables());
  if (gathered <= now) {
    reported_.clear();
    if (run_) run_->is_early = false;
  }
  if (committing_ && committing_->pending == 0) {
    const std::shared_ptr<Run> done = std::exchange(committing_, nullptr);
    const bool is_as_planned = queue_.on_round(ledger, *done->round, done->waits, now);
    if (run_ && !is_as_planned && !run_->round->is_huge()) run_->progress->abandoned = true;
  }
  if (run_ && (!leading || queue_.should_yield())) run_->progress->abandoned = true;
  if (run_ && run_->pending == 0) advance(ledger, now);
  if (!run_ && leading) {
    if (const std::shared_ptr<Round> round = queue_.next_round(ledger, now)) start(round);
  }
  next_due_ = run_      ? (run_->is_early ? std::optional(gathered) : std::nullopt)
              : leading ? queue_.next_due(ledger.tables())
                        : std::nullopt;
}

void Service::start(const std::shared_ptr<Round>& round) {
  run_ = std::make_shared<Run>(Run{.round = round, .is_early = !reported_.empty()});
  const std::size_t threads = std::min(round->width(), pool_.width(job_pool::Lane::repair));
  const bool alone = threads <= 1;
  // In a large failure the controller's thread is busy, so the merge does not wait for it to hand out another job.
  if (alone || round->is_large()) run_->phase = Run::Phase::merging;
  for (std::size_t thread = 0; thread < std::max<std::size_t>(threads, 1); ++thread) {
    submit(
        [round, alone](job_pool::Workspace& workspace) {
          const bool is_last = round->draft(workspace);
          if (alone || (is_last && round->is_large())) round->merge(workspace);
        },
        thread);
  }
}

// The job sees the ledger as it is now, which lacks the round that is being committed.
void Service::submit(std::function<void(job_pool::Workspace&)> step, std::size_t thread) {
  const std::shared_ptr<const Round> ahead = committing_ ? committing_->round : nullptr;
  const auto work = [ahead, step = std::move(step)](job_pool::Workspace& workspace) {
    Trial trial(workspace.planner);
    if (ahead) ahead->anticipate(*workspace.view, trial);
    // One chain's search for its protection can take long, and an outage must not wait for its end.
    planner::Effort& effort = workspace.planner.search().effort();
    effort.heed(&workspace.progress.abandoned);
    step(workspace);
    effort.heed(nullptr);
    return job_pool::Grants();
  };
  ++run_->pending;
  pool_.submit({.lane = job_pool::Lane::repair,
                .work = work,
                .done = [run = run_](const job_pool::Hold& /*hold*/) { --run->pending; },
                .size = run_->round->tasks().size(),
                .wants_view = true,
                .thread = thread,
                .progress = run_->progress,
                .failed = [run = run_] { run->has_failed = true; }});
}

void Service::advance(const ledger::Ledger& ledger, HostTime now) {
  const std::shared_ptr<Round> round = run_->round;
  const bool is_abandoned = run_->progress->abandoned;
  if (!is_abandoned && run_->phase == Run::Phase::drafting) {
    run_->phase = Run::Phase::merging;
    round->refresh(ledger);
    return submit([round](job_pool::Workspace& workspace) { round->merge(workspace); }, 0);
  }
  if (committing_ || (!is_abandoned && run_->is_early)) return;
  if (!is_abandoned && !round->command().items.empty()) return propose(ledger);
  if (is_abandoned) round->discard();
  const bool has_failed = std::exchange(run_, nullptr)->has_failed;
  queue_.on_round(ledger, *round, false, now);
  if (has_failed) queue_.on_failed_check(*round, now);
}

void Service::propose(const ledger::Ledger& ledger) {
  committing_ = std::exchange(run_, nullptr);
  committing_->pending = 1;
  const Round& round = *committing_->round;
  queue_.on_proposed(ledger, round);
  job_pool::Grants grants;
  for (const ledger::Repair::Item& item : round.command().items)
    grants.insert(grants.end(), item.grants.begin(), item.grants.end());
  // The hold keeps new requests off the room until the ledger has the command.
  log_.propose({round.command()},
               [run = committing_, hold = pool_.hold(std::move(grants))](const ledger::CommitResult& result) {
                 run->pending = 0;
                 run->waits = result.outcome.waits;
               });
}

}  // namespace hollowmere::repair
