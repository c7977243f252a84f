#include "repair/service.h"

#include <algorithm>

#include "model/chain_diff.h"
#include "model/timers.h"

namespace hollowmere::repair {

void Service::reset(const ledger::Ledger& ledger) {
  if (run_) std::exchange(run_, nullptr)->progress->abandoned = true;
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
  if (alone) run_->phase = Run::Phase::merging;
  for (std::size_t thread = 0; thread < std::max<std::size_t>(threads, 1); ++thread) {
    submit(
        [round, alone](job_pool::Workspace& workspace) {
          round->draft(workspace);
          if (alone) round->merge(workspace);
          return job_pool::Grants();
        },
        thread);
  }
}

void Service::submit(job_pool::Work work, std::size_t thread) {
  ++run_->pending;
  pool_.submit({.lane = job_pool::Lane::repair,
                .work = std::move(work),
                .done = [run = run_](const job_pool::Hold& /*hold*/) { --run->pending; },
                .size = run_->round->tasks().size(),
                .wants_view = true,
                .thread = thread,
                .progress = run_->progress});
}

void Service::advance(const ledger::Ledger& ledger, HostTime now) {
  const std::shared_ptr<Round> round = run_->round;
  if (run_->phase != Run::Phase::committing && run_->progress->abandoned) {
    round->discard();
  } else if (run_->phase == Run::Phase::drafting) {
    run_->phase = Run::Phase::merging;
    round->refresh(ledger);
    return submit(
        [round](job_pool::Workspace& workspace) {
          round->merge(workspace);
          return job_pool::Grants();
        },
        0);
  } else if (run_->is_early) {
    return;
  } else if (run_->phase == Run::Phase::merging && !round->command().items.empty()) {
    run_->phase = Run::Phase::committing;
    run_->pending = 1;
    job_pool::Grants grants;
    for (const ledger::Repair::Item& item : round->command().items)
      grants.insert(grants.end(), item.grants.begin(), item.grants.end());
    // The hold keeps new requests off the room until the ledger has the command.
    return log_.propose({round->command()},
                        [run = run_, hold = pool_.hold(std::move(grants))](const ledger::CommitResult& result) {
                          run->pending = 0;
                          run->waits = result.outcome.waits;
                        });
  }
  queue_.on_round(ledger, *round, std::exchange(run_, nullptr)->waits, now);
}

}  // namespace hollowmere::repair
