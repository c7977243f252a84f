// What the ledger does with a chain whose rules have failed a check. Nothing here settles a status.

#include "ledger/faulty_chains.h"

#include <algorithm>

#include "ledger/grants/duty.h"
#include "ledger/grants/lifecycle.h"
#include "ledger/grants/roster.h"
#include "ledger/ledger.h"

namespace hollowmere::ledger {
namespace {

RefusalPtr fault_in_the_controller() {
  return make_refusal(Reason::search_gave_up,
                      "a fault in the controller, which its log names, kept it from following this chain");
}

// Its status would no longer be true: a version that has a path by that status has none.
bool has_lost_a_path(const Tables& tables, const Chain& chain) {
  return std::ranges::any_of(chain.all_versions(), [&](const Version* version) {
    return !version->over() && version->state != State::displaced && !Roster(tables, *version).works();
  });
}

}  // namespace

bool Ledger::is_resting(const std::string& id) const { return faulty_ && faulty_->resting.contains(id); }

bool Ledger::is_passed_over(const std::string& id) const {
  return faulty_ && cannot_refuse_ && faulty_->passed_over.contains(id);
}

bool Ledger::is_time_resting() const { return faulty_ && tables_.time_us < faulty_->time_rests_until_us; }

// Brings the status up to date with the plant's health and time.
ChainPtr Ledger::refresh(const ChainPtr& before) {
  if (!is_passed_over(before->id())) return publish(before, Draft(*before));
  if (has_lost_a_path(tables_, *before)) return expel(before);
  if (first_expiry(*before) > tables_.time_us) return before;
  Draft chain(*before);
  for (Version* version : chain.all_versions()) drop_drained_grants(*version);
  Chain after = status_of(tables_, std::move(chain));
  if (first_expiry(after) <= tables_.time_us) return expel(before);
  return store_status(before, std::move(after), Telling::nothing);
}

// The chain leaves its changes and gives up all its room. It is revoked, unless it is retired already.
ChainPtr Ledger::expel(const ChainPtr& before) {
  Draft chain(*before);
  if (chain.immediate)
    setbacks_.emplace_back(chain.immediate->change, Event{.kind = Event::failure, .why = fault_in_the_controller()});
  chain.immediate.reset();
  chain.timed.reset();
  chain.old_room.reset();
  chain.unconfirmed.clear();
  chain.aborting.clear();
  chain.stints.clear();
  end_duty(chain, tables_.time_us);
  chain.committed = {.spec = before->spec, .generation = before->generation, .spec_revision = before->spec_revision};
  undergo(chain.committed, before->state == State::retired ? LifeEvent::retire : LifeEvent::revoke,
          fault_in_the_controller());
  return store_status(before, status_of(tables_, std::move(chain)), Telling::as_it_looks);
}

}  // namespace hollowmere::ledger
