#include "admission/merger.h"

#include <utility>

#include "admission/merging.h"

namespace hollowmere::admission {
namespace {

// A freed seat is often taken again soon, and then nobody needs to move.
constexpr Micros kPatience = 2 * kSecond;
// While chains are repaired, and for a while after, healthy ones keep their grants and free seats stay free.
constexpr Micros kAfterAFailure = 10 * kSecond;
constexpr int kRestPerWork = 10;
constexpr std::size_t kPlansInARound = 1'000;

}  // namespace

void Merger::on_new_ledger(const ledger::Tables& tables, Micros now) {
  const auto has_seats = [](const Holding& holding) { return !holding.grant->seats.empty(); };
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (chain && std::ranges::any_of(chain->grants, has_seats)) thin_out(now);
  });
}

void Merger::on_change(const ledger::Change& change, Micros now) {
  if (frees_a_seat(change.before.get(), *change.after)) thin_out(now);
  if (change.after->state != State::displaced) return;
  rest_until(now + kAfterAFailure);
  if (round_) round_->abandoned = true;
}

void Merger::thin_out(Micros now) {
  if (!std::exchange(is_thinned_, true)) rest_until(now + kPatience);
}

void Merger::tend(Micros now, bool leading) {
  if (std::exchange(has_ended_, false)) {
    round_ = nullptr;
    rest_until(now + kRestPerWork * (now - began_));
  }
  if (!leading || round_ || !is_thinned_ || now < due_) return;
  is_thinned_ = false;
  began_ = now;
  const auto decide = std::make_shared<ledger::Decide>();
  job_pool::Job job{.size = kPlansInARound, .wants_view = true};
  job.work = [decide](job_pool::Workspace& workspace) {
    decide->plant_version = workspace.view->plant_version;
    decide->moves = plan_merges(workspace.planner, *workspace.view, workspace.progress);
    job_pool::Grants booked;
    for (const ledger::Move& move : decide->moves) {
      for (const GrantPtr& grant : move.grants) workspace.planner.book(booked.emplace_back(grant));
    }
    return booked;
  };
  job.done = [this, decide](const job_pool::Hold& hold) {
    // A round that was cut short, or whose moves the ledger may turn down, leaves work for another.
    is_thinned_ |= !hold || !decide->moves.empty();
    has_ended_ = !hold || decide->moves.empty();
    if (!has_ended_)
      log_.propose({std::move(*decide)}, [this, hold](const ledger::CommitResult&) { has_ended_ = true; });
  };
  round_ = pool_.submit(std::move(job));
}

}  // namespace hollowmere::admission
