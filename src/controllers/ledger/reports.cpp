#include "ledger/reports.h"

#include <algorithm>

#include "ledger/changes/candidate.h"
#include "ledger/grants/duty.h"
#include "ledger/grants/roster.h"
#include "ledger/ledger.h"

namespace hollowmere::ledger {
namespace {

// A change may be committed before its source has confirmed. If that has then switched late, it has gone on with the
// former version's grants, whose room must last for those frames too.
void drain_until_late_switch(Version& committed, Micros switched_us) {
  for (Holding& old : committed.grants) {
    if (old.phase == Phase::draining && old.generation < committed.generation && old.until_us == committed.from_us &&
        old.until_us != 0 && old.stop_us >= old.until_us)
      old.stop_us = std::max(old.stop_us, switched_us);
  }
}

}  // namespace

bool is_news(const Tables& /*tables*/, const Chain& chain, const Started& started) {
  const auto holding = std::ranges::find(chain.grants, started.grant, &Holding::id);
  return holding != chain.grants.end() && holding->phase == Phase::installing && !holding->is_reported;
}

// A switch far in the future comes from a clock that has jumped ahead, or meets a leader whose time is still behind.
// The source is asked again.
bool is_news(const Tables& tables, const Chain& chain, const Confirm& confirm) {
  const Micros named_us = std::max(tables.time_us, chain.immediate() != nullptr ? chain.immediate()->from_us : 0);
  const Micros latest_us = named_us + 2 * Micros{tables.plant->timing().hyperperiod_us} + kSecond;
  return confirm.order == chain.order && confirm.switched_us <= latest_us &&
         std::ranges::find_first_of(chain.unconfirmed, confirm.sources) != chain.unconfirmed.end();
}

bool is_news(const Tables& tables, const Chain& chain, const Checked& checked) {
  const auto holding = std::ranges::find(chain.grants, checked.grant, &Holding::id);
  if (holding == chain.grants.end() || holding->phase == Phase::draining) return false;
  // Frames that a bad path loses say nothing against the spec.
  const auto is_unwell = [&](PartIndex part) {
    return tables.health_on(*holding->grant, part).condition > Condition::held;
  };
  const bool blames_path = checked.finding == Finding::failed && checked.check.kind == Check::arrival &&
                           any_part(*tables.plant, *holding->grant, is_unwell);
  return !blames_path && Checklist(holding->checklist).note(checked.check, checked.finding);
}

Outcome Ledger::run(const Started& started) {
  const ChainPtr before = find(started.id);
  if (!before || is_resting(started.id) || !is_news(tables_, *before, started)) return {};
  Draft chain(*before);
  Holding& holding = *chain.find_grant(started.grant).holding;
  holding.is_reported = true;
  holding.start_us = started.first_release_us;
  publish(before, std::move(chain));
  return {};
}

Outcome Ledger::run(const Confirm& confirm) {
  const ChainPtr before = find(confirm.id);
  if (!before || is_resting(confirm.id) || !is_news(tables_, *before, confirm)) return {};
  Draft chain(*before);
  std::erase_if(chain.unconfirmed, [&](NodeIndex source) { return std::ranges::count(confirm.sources, source) > 0; });
  if (chain.immediate && chain.immediate->from_us != 0 && !chain.immediate->has_switched)
    chain.immediate->switched_us = std::max(chain.immediate->switched_us, confirm.switched_us);
  if (confirm.switched_us != 0 && !has_ordered_more(chain) && has_former_duty(chain, chain.committed))
    pass_former_duty(*tables_.plant, chain, chain.committed, confirm.switched_us);
  if (!has_ordered_more(chain)) drain_until_late_switch(chain.committed, confirm.switched_us);
  if (chain.interlude && chain.interlude->until_us == confirm.unbroken_until_us) chain.interlude->is_unbroken = true;
  publish(before, std::move(chain));
  return {};
}

Outcome Ledger::run(const Checked& checked) {
  const ChainPtr before = find(checked.id);
  if (!before || is_resting(checked.id) || !is_news(tables_, *before, checked)) return {};
  Draft chain(*before);
  const auto [version, holding] = chain.find_grant(checked.grant);
  holding->checklist.note(checked.check, checked.finding);
  const bool is_tried = chain.immediate && version->is_candidate && !before->is_upcoming(*holding);
  if (is_tried && checked.finding == Finding::passed && checked.check.kind == Check::arrival)
    drive(chain.immediate->change, {Event::result});
  // Publishing finds the failure too, but not its cause.
  if (is_tried && checked.finding == Finding::failed && holding->phase == Phase::active) {
    setbacks_.emplace_back(chain.immediate->change,
                           Event{.kind = Event::failure, .why = no_result(checked.id, checked.cause)});
  }
  publish(before, std::move(chain));
  return {};
}

}  // namespace hollowmere::ledger
