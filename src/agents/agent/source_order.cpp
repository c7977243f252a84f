#include "agent/source_order.h"

#include <algorithm>
#include <optional>

#include "protocol/grants.h"

namespace hollowmere::agent {
namespace {

// The carrier's thread hands out the turns, and needs this long to hear of a change.
constexpr Micros kToTellCarrier = 5 * kMillisecond;

Cycles cycles_of(const OrderedGrant& grant) { return Cycles(*grant.holding->grant); }

// The releases up to then can no longer be changed, since a real source has its turn a cycle ahead.
Micros fixed_until(const OrderedGrant& grant, Micros now_us) {
  return now_us + (grant.holding->spec->attached ? cycles_of(grant).length_us() + kToTellCarrier : 0);
}

bool has_begun(const OrderedGrant& grant, Micros now_us) { return grant.kept.from_us <= fixed_until(grant, now_us); }

bool drains(const OrderedGrant& grant) { return grant.holding->phase == Phase::draining; }

// While a new source has yet to confirm, the ledger names no end for the old version. A real source that is in both
// versions cannot run both.
Term term_in_order(const OrderedGrant& grant, std::span<const OrderedGrant> all) {
  const protocol::HoldingView& own = *grant.holding;
  Term term = ordered_term(own);
  if (drains(grant)) return term;
  for (const OrderedGrant& other : all) {
    const Term later = ordered_term(*other.holding);
    if (other.holding->generation != own.generation && own.spec->attached && !drains(other) &&
        later.from_us > term.from_us)
      term.until_us = std::min(term.until_us, later.from_us);
  }
  return term;
}

bool is_aborted(const OrderedGrant& grant) { return drains(grant) && grant.holding->until_us != 0; }

// An abort near the instant leaves the candidate a short term, since some source may have switched. If this agent has
// all sources of both versions, and has not, then the old version simply goes on. But another host of a sink
// keeps its stint, and needs frames for that.
bool can_leave_out(const OrderedGrant& candidate, const OrderedGrant& old, Micros now_us) {
  return is_aborted(candidate) && !has_begun(candidate, now_us) &&
         candidate.holding->until_us == old.holding->from_us && candidate.has_all_sources && old.has_all_sources &&
         !candidate.changes_a_host && old.kept.contains(fixed_until(old, now_us));
}

// An aborted retire leaves a pause with no candidate, in case a source has stopped. If none has, there is no need.
bool can_skip_pause(const OrderedGrant& old, Micros now_us) {
  return old.holding->may_skip_pause && old.has_all_sources && old.kept.contains(fixed_until(old, now_us));
}

// Of a grant that has not begun. It may get a later start, and must release nothing until then.
void call_off(OrderedGrant& grant) {
  grant.pause_us = std::min(grant.pause_us, grant.kept.from_us);
  grant.kept = kNoTerm;
}

// Of a grant that has begun.
void move_end(OrderedGrant& grant, const Term& term, Micros now_us) {
  const Micros fixed_us = fixed_until(grant, now_us);
  Term& kept = grant.kept;
  if (term.until_us <= fixed_us) {
    kept.until_us = std::min(kept.until_us, cycles_of(grant).first_release(0, fixed_us + 1));
  } else if (kept.until_us > fixed_us) {
    kept.until_us = term.until_us;
  } else {
    kept = kNoTerm;  // it has stopped, and begins again like a new one
  }
}

// Whether `old` is of another version that has the source now, and is to give it up to `next`.
bool hands_over(const OrderedGrant& old, const OrderedGrant& next, Micros now_us) {
  return old.holding->generation != next.holding->generation && has_begun(old, now_us) && old.kept.until_us > now_us &&
         old.ordered.until_us <= std::max(next.ordered.from_us, fixed_until(old, now_us));
}

// One of the same version and order that has begun, or null.
const OrderedGrant* forerunner_of(const OrderedGrant& grant, std::span<const OrderedGrant> all, Micros now_us) {
  const auto found = std::ranges::find_if(all, [&](const OrderedGrant& other) {
    return other.holding->generation == grant.holding->generation && other.ordered == grant.ordered &&
           has_begun(other, now_us);
  });
  return found != all.end() ? &*found : nullptr;
}

// Where a grant begins that takes a device from another host within its version, or nothing if it does not. If the old
// grant has its source here too, it may end late. A camera's former host tells this one's carrier how far it has gone
// (ends/host_pact.h).
std::optional<Micros> start_after_handover(const OrderedGrant& grant, std::span<const OrderedGrant> all,
                                           Micros now_us) {
  const Micros named_us = grant.ordered.from_us;
  bool is_alone = true;
  for (const OrderedGrant& old : all) {
    if (!has_begun(old, now_us)) continue;
    is_alone = false;
    if (old.holding->generation == grant.holding->generation && drains(old) && old.ordered.until_us == named_us)
      return std::max(named_us, old.kept.until_us);
  }
  return is_alone && grant.has_hosted_source && !grant.holding->is_candidate ? std::optional(named_us) : std::nullopt;
}

// Where a version begins that has not. That can put off the end of the version before it.
Micros find_start(const OrderedGrant& grant, std::span<OrderedGrant> all, Micros now_us) {
  const Micros named_us = grant.ordered.from_us;
  const Cycles cycles = cycles_of(grant);
  const OrderedGrant* last = nullptr;
  bool has_other_version = false;
  for (const OrderedGrant& other : all) {
    has_other_version |= other.holding->generation != grant.holding->generation;
    if (hands_over(other, grant, now_us) && (last == nullptr || other.kept.until_us > last->kept.until_us))
      last = &other;
  }
  if (last == nullptr) {
    // The old version is due until a new source begins, so that source must say if it has begun late.
    if (!grant.holding->spec->attached) return grant.holding->is_candidate ? std::max(named_us, now_us) : named_us;
    if (const std::optional<Micros> start_us = start_after_handover(grant, all, now_us)) return *start_us;
    // Its first turn is a whole one, unless the chain is without frames until then.
    const Micros fixed_us = fixed_until(grant, now_us);
    const bool is_awaited = has_other_version || !grant.holding->is_unconfirmed;
    return named_us >= fixed_us || is_awaited ? named_us : cycles.first_release(0, fixed_us);
  }
  const Cycles old_cycles = cycles_of(*last);
  if (last->kept.until_us <= named_us || cycles.length_us() <= old_cycles.length_us())
    return std::max(named_us, last->kept.until_us);
  // The sink tells from the first new release where the old spec has ended: at the instant named, if that release is
  // the first since, and otherwise at the start of the old cycle that it lies in.
  const Micros first_us =
      protocol::first_release(*grant.holding->grant, std::max(last->kept.until_us, named_us + cycles.length_us()));
  const Micros at_us = old_cycles.start_of(old_cycles.containing(first_us));
  for (OrderedGrant& old : all) {
    if (hands_over(old, grant, now_us)) old.kept.until_us = at_us;
  }
  return at_us;
}

}  // namespace

Term ordered_term(const protocol::HoldingView& holding) {
  const Term term{holding.from_us, holding.until_us != 0 ? holding.until_us : kNever};
  return holding.is_held || term.is_empty() ? kNoTerm : term;
}

void follow_order_at(Micros now_us, std::span<OrderedGrant> grants) {
  // A version gets its first turn only after the last turn of the one before it, however long its own cycle is.
  for (OrderedGrant& grant : grants) {
    const auto comes_first = [&](const OrderedGrant& old) {
      return old.kept.contains(fixed_until(old, now_us)) && old.kept.until_us <= grant.kept.from_us;
    };
    if (std::ranges::any_of(grants, comes_first) && grant.ordered != term_in_order(grant, grants)) call_off(grant);
  }
  for (OrderedGrant& grant : grants) {
    const Term term = term_in_order(grant, grants);
    if (!has_begun(grant, now_us)) {
      call_off(grant);
    } else if (term.until_us != grant.ordered.until_us) {
      const auto is_left_out = [&](const OrderedGrant& other) { return can_leave_out(other, grant, now_us); };
      if (term.from_us != grant.ordered.from_us)
        grant.pause_us =
            can_skip_pause(grant, now_us) || std::ranges::any_of(grants, is_left_out) ? kNever : grant.kept.until_us;
      move_end(grant, term, now_us);
    } else if (term.from_us != grant.ordered.from_us) {
      grant.pause_us = kNever;  // it has missed the whole change, and never stopped
    }
    grant.ordered = term;
  }
  for (OrderedGrant& grant : grants) {
    const auto goes_on_instead = [&](const OrderedGrant& old) {
      return is_aborted(grant) && old.holding->generation != grant.holding->generation && !drains(old) &&
             old.pause_us == kNever && old.kept.contains(fixed_until(old, now_us)) &&
             old.kept.until_us > grant.ordered.from_us;
    };
    if (grant.kept != kNoTerm || grant.ordered.is_empty() || std::ranges::any_of(grants, goes_on_instead)) continue;
    // A grant that joins a version begins where its source has switched, and pauses where that does.
    const OrderedGrant* joined = forerunner_of(grant, grants, now_us);
    const Term term{joined != nullptr ? joined->kept.from_us : find_start(grant, grants, now_us),
                    grant.ordered.until_us};
    if (term.is_empty()) continue;
    grant.kept = term;
    if (joined != nullptr) grant.pause_us = std::min(grant.pause_us, joined->pause_us);
    if (grant.pause_us >= grant.ordered.from_us) grant.pause_us = kNever;
  }
}

}  // namespace hollowmere::agent
