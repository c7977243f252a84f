#include "healing/groomer.h"

#include <algorithm>
#include <utility>

#include "admission/plan_request.h"
#include "healing/merging.h"
#include "ledger/failures/home.h"

namespace hollowmere::healing {
namespace {

// A freed seat is often taken again soon, and then nobody needs to move.
constexpr Micros kPatience = 2 * kSecond;
// While chains are repaired, and for a while after, healthy ones keep their grants and free seats stay free.
constexpr Micros kAfterAFailure = 10 * kSecond;
// A node's links come back one by one.
constexpr Micros kGatherFor = 100 * kMillisecond;
// A homecoming that has moved no chain by then is given up.
constexpr Micros kHomecomingLapses = kSecond;
// Chains that have other room must not wait for many slow moves.
constexpr Micros kLongestHomecoming = 2500 * kMillisecond;
// Each try of a path that has lost frames can cost more of them.
constexpr Micros kMisledFor = 256 * kSecond;
constexpr int kRestPerWork = 10;
constexpr std::size_t kPlansInARound = 1'000;

bool lacks(const ChainPtr& chain) { return chain && !chain->home.empty() && ledger::is_hurt(*chain); }

bool is_being_groomed(const Chain& chain) {
  return ledger::is_changing(chain) && std::ranges::any_of(chain.grants, [](const Holding& holding) {
           return holding.purpose >= Purpose::merge && holding.phase != Phase::draining;
         });
}

}  // namespace

void Groomer::on_new_ledger(const ledger::Tables& tables, Micros now) {
  stop();
  moving_.clear();
  lacking_ = 0;
  openings_with_agents_.reset();
  closed_parts_ = tables.closed_parts;
  const auto has_seats = [](const Holding& holding) { return !holding.grant->seats.empty(); };
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (chain && std::ranges::any_of(chain->grants, has_seats)) thin_out(now);
    healing_.is_due |= chain && !chain->home.empty();
    lacking_ += lacks(chain) ? 1 : 0;
  });
}

void Groomer::on_change(const ledger::StatusChange& change, Micros now) {
  const Chain& chain = *change.after;
  if (frees_a_seat(change.before.get(), chain)) thin_out(now);
  healing_.is_due |= !chain.home.empty();
  lacking_ = lacking_ + (lacks(change.after) ? 1 : 0) - (lacks(change.before) ? 1 : 0);
  if (chain.degraded && std::ranges::count(chain.grants, Purpose::heal, &Holding::purpose) > 0) {
    misled_.insert(chain.id());
    misled_until_ = std::min(misled_until_, now + kMisledFor);
  }
  if (!is_being_groomed(chain)) {
    if (!moving_.empty()) moving_.erase(chain.id());
  } else if (moving_.insert(chain.id()).second) {
    moving_until_ = std::max(moving_until_, now + ledger::longest_move(*chain.spec));
    if (is_homecoming(now)) homecoming_until_ = homecoming_began_ + kLongestHomecoming;
  }
  // In a move it says so too, from when its new grant has started until the fallbacks of that have.
  const bool is_exposed = chain.protection_missing && change.before && !change.before->protection_missing &&
                          std::ranges::none_of(chain.grants, &Holding::superseded);
  if (chain.state != State::displaced && !is_exposed) return;
  for (Duty* duty : {&healing_, &merging_}) duty->rest_until = std::max(duty->rest_until, now + kAfterAFailure);
  stop();
}

void Groomer::on_applied(const ledger::Tables& tables, Micros now) {
  if (std::exchange(closed_parts_, tables.closed_parts) <= tables.closed_parts) return;
  healing_.rest_until = now + kWaitToRestore;
  healing_.is_due |= is_worn_ || awaits_a_part_ || lacking_ > 0;
  if (lacking_ == 0) return;
  homecoming_ = {.is_due = true, .rest_until = now + kGatherFor};
  if (is_homecoming(now)) return;
  stop();
  homecoming_began_ = now;
  homecoming_until_ = now + kHomecomingLapses;
}

void Groomer::thin_out(Micros now) {
  if (!std::exchange(merging_.is_due, true)) merging_.rest_until = std::max(merging_.rest_until, now + kPatience);
}

void Groomer::stop() {
  if (planning_) planning_->abandoned = true;
  itinerary_ = {};
}

void Groomer::tend(const ledger::Ledger& ledger, Micros now, bool leading, bool repairs_are_idle) {
  now_ = now;
  healing_.is_due |= std::exchange(openings_, ledger.tables().openings) != ledger.tables().openings && is_worn_;
  if (now >= moving_until_) moving_.clear();
  if (now >= misled_until_) {
    misled_.clear();
    misled_until_ = kNever;
    healing_.is_due = true;
  }
  if (!leading || (planning_ && pool_.background_wait() > 0)) return stop();  // or a request needs the thread
  if (planning_ || is_proposing_ || !moving_.empty() || !repairs_are_idle) return;
  look_at_agents(ledger);
  propose_wave(ledger);
  if (is_proposing_) return;
  if (!homecoming_.is_due || lacking_ == 0) homecoming_until_ = 0;
  for (Duty* duty : {&homecoming_, &healing_, &merging_}) {
    if ((duty == &homecoming_) == is_homecoming(now) && duty->is_due && now >= duty->rest_until) return plan(*duty);
  }
}

// A new timing is an opening too.
void Groomer::look_at_agents(const ledger::Ledger& ledger) {
  if (now_ < agents_seen_ + kPatience || std::exchange(openings_with_agents_, openings_) == openings_) return;
  agents_seen_ = now_;
  healing_.is_due |= std::ranges::any_of(ledger.occupancy().agent_loads().nodes(), [&](NodeIndex node) {
    return has_become_too_slow(ledger.occupancy(), ledger.tables(), node);
  });
}

void Groomer::plan(Duty& duty) {
  duty.is_due = false;
  const bool merges = &duty == &merging_;
  const Scope scope = &duty == &homecoming_ ? Scope::homecoming : Scope::all;
  const auto found = std::make_shared<Healing>();
  job_pool::Job job{.size = kPlansInARound, .wants_view = true};
  job.work = [found, merges, scope, misled = misled_](job_pool::Workspace& workspace) {
    auto& [planner, view, progress, foreseen] = workspace;
    if (!merges) {
      *found = plan_healing(planner, *view, scope, progress, misled);
    } else {
      *found = {plan_merges(planner, *view, progress)};
    }
    return job_pool::Grants();
  };
  job.done = [this, &duty, found, merges, began = now_](const job_pool::Hold& is_current) {
    planning_ = nullptr;
    if (is_current) itinerary_ = std::move(found->itinerary);
    if (!merges) std::tie(is_worn_, awaits_a_part_) = std::tie(found->is_worn, found->awaits_a_part);
    // A plan that was cut short, or whose moves the ledger may turn down, leaves work for another.
    duty.is_due |= !is_current || !itinerary_.empty();
    if (merges || (is_current && itinerary_.empty() && &duty == &healing_))
      duty.rest_until =
          std::max(duty.rest_until, now_ + std::max(kRestPerWork * (now_ - began), merges ? 0 : kPatience));
  };
  job.failed = [this, &duty] {
    constexpr Micros kRestAfterFailure = 60 * kSecond;  // the same plan would most likely fail again
    duty.rest_until = now_ + kRestAfterFailure;
  };
  planning_ = pool_.submit(std::move(job));
}

void Groomer::propose_wave(const ledger::Ledger& ledger) {
  std::optional<ledger::Decide> wave = itinerary_.next_wave(ledger);
  if (!wave) return;
  is_proposing_ = true;
  // The hold keeps new requests off the room until the ledger has the moves.
  const job_pool::Hold hold = pool_.hold(admission::grants_of(*wave));
  log_.propose({std::move(*wave)}, [this, hold](const ledger::CommitResult& result) {
    is_proposing_ = false;
    if (!result.outcome.statuses.empty()) return;
    // The room is wanted by a request or a displaced chain.
    for (Duty* duty : {&healing_, &merging_}) duty->rest_until = std::max(duty->rest_until, now_ + kPatience);
    homecoming_.rest_until = now_ + kGatherFor;
  });
}

}  // namespace hollowmere::healing
