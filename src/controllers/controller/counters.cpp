#include "controller/counters.h"

#include <algorithm>

namespace hollowmere::controller {

void OutageCounter::on_change(const ledger::StatusChange& change) {
  const Chain& after = *change.after;
  if (!change.before || change.before->state == after.state) return;
  if (after.state == State::revoked) ++counters_.revoked;
  if (after.state == State::displaced) {
    if (displaced_at_.emplace(after.id(), after.changed_us).second) ++counters_.displaced;
    return;
  }
  if (after.state == State::admitted) return;
  const auto since = displaced_at_.extract(after.id());
  if (!since || after.state != State::running) return;
  const Micros took = after.changed_us - since.mapped();
  ++counters_.replaced;
  ++counters_
        .replacement_buckets[std::ranges::lower_bound(Counters::kOutageBounds, took) - Counters::kOutageBounds.begin()];
  counters_.replacement_sum_us += took;
}

void OutageCounter::on_health(PartIndex part, Condition condition, const ledger::Tables& before) {
  if (!is_link_part(part)) return;
  const Condition was = before.health[part].condition;
  if (!is_silent(was) && is_silent(condition)) ++counters_.suspicions;
  if (is_silent(was) && was != Condition::failed && !is_silent(condition)) ++counters_.false_alarms;
}

}  // namespace hollowmere::controller
