#include "repair/service.h"

#include <algorithm>

#include "model/chain_diff.h"
#include "model/timers.h"

namespace hollowmere::repair {
namespace {

// While a pass goes on, its places are proposed so often, and so many entries may be on their way.
constexpr Duration kProposeEvery = std::chrono::milliseconds(1);
constexpr std::size_t kMostEntries = 3;

}  // namespace

void Service::reset(const ledger::Ledger& ledger) {
  if (run_) run_->progress->abandoned = true;
  run_ = nullptr;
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
  if (queue_.on_parts(ledger, parts) && run_) run_->round->wind_up();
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
  if (run_) advance(ledger, now);
  if (now >= queue_.keep_time(ledger, now, leading) && net_.expired()) revoke_overdue(ledger, now);
  while (!run_ && leading && net_.expired()) {
    const std::shared_ptr<Round> round = queue_.next_round(ledger, now);
    if (!round) break;
    start(round);
    advance(ledger, now);
  }
  next_due_ = leading && net_.expired() ? queue_.next_due(ledger.tables()) : std::nullopt;
  const auto wake_at = [&](HostTime time) {
    if (time > now) next_due_ = std::min(next_due_.value_or(time), time);
  };
  if (const HostTime at = queue_.keep_time(ledger, now, leading); at != host_time(kNever)) wake_at(at);
  if (run_ && run_->is_early) wake_at(gathered);
  if (run_ && run_->round->is_pass() && !run_->is_planned) wake_at(now + kProposeEvery);
}

void Service::start(const std::shared_ptr<Round>& round) {
  const std::size_t threads = std::min(round->width(), pool_.width(job_pool::Lane::repair));
  run_ = std::make_shared<Run>(
      Run{.round = round, .jobs = threads, .is_planned = threads == 0, .is_early = threads > 0 && !reported_.empty()});
  for (std::size_t thread = 0; thread < threads; ++thread) {
    const auto is_last = std::make_shared<bool>();
    pool_.submit({.lane = job_pool::Lane::repair,
                  .work =
                      [round, is_last](job_pool::Workspace& workspace) {
                        *is_last = round->plan(workspace);
                        return job_pool::Grants();
                      },
                  .done =
                      [run = run_, is_last](const job_pool::Hold& /*hold*/) {
                        --run->jobs;
                        run->is_planned |= *is_last;
                      },
                  .size = round->tasks().size(),
                  .wants_view = true,
                  .thread = thread,
                  .progress = run_->progress,
                  .failed = [run = run_] { run->has_failed = true; }});
  }
}

// The ledger revokes no chain that has got a place meanwhile.
void Service::revoke_overdue(const ledger::Ledger& ledger, HostTime now) {
  ledger::Repair repair = queue_.take_overdue(ledger, now);
  if (repair.items.empty()) return;
  if (run_) run_->round->forget(repair);
  const auto on_its_way = std::make_shared<bool>();
  net_ = on_its_way;
  log_.propose({std::move(repair)}, [on_its_way](const ledger::CommitResult& /*result*/) {});
}

void Service::advance(const ledger::Ledger& ledger, HostTime now) {
  const bool is_abandoned = run_->progress->abandoned && !run_->is_proposed;
  queue_.on_refused(run_->round->take_refused());
  if (!is_abandoned && !run_->is_early) propose_what_is_ready(now);
  if (run_->entries > 0 || (is_abandoned ? run_->jobs > 0 : !run_->is_proposed)) return;
  const std::shared_ptr<Run> run = std::exchange(run_, nullptr);
  if (is_abandoned) run->round->discard();
  queue_.on_round(ledger, *run->round, run->waits, now);
  if (is_abandoned && run->has_failed) queue_.on_failed_check(*run->round, now);
}

void Service::propose_what_is_ready(HostTime now) {
  Run& run = *run_;
  while (!run.is_proposed && run.entries < kMostEntries &&
         (run.is_planned || (run.round->is_pass() && now >= run.proposed_at + kProposeEvery))) {
    ledger::Repair repair = run.round->take_command(largest_entry_);
    run.is_proposed = run.is_planned && (!run.round->is_pass() || repair.items.size() < largest_entry_);
    if (repair.items.empty()) return;
    job_pool::Grants grants;
    for (const ledger::Repair::Item& item : repair.items)
      grants.insert(grants.end(), item.grants.begin(), item.grants.end());
    ++run.entries;
    run.proposed_at = now;
    // The hold keeps new requests off the room until the ledger has the command.
    log_.propose({std::move(repair)},
                 [run = run_, hold = pool_.hold(std::move(grants))](const ledger::CommitResult& result) {
                   --run->entries;
                   run->waits |= result.outcome.waits;
                 });
  }
}

}  // namespace hollowmere::repair
