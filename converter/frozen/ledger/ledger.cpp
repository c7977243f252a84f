// The ledger's bookkeeping: revisions, capacity, time and idempotency keys.

#include "converter/frozen/ledger/ledger.h"

#include <algorithm>

#include "converter/frozen/analysis/service.h"
#include "converter/frozen/base/check.h"
#include "converter/frozen/base/codec.h"
#include "converter/frozen/ledger/authors.h"
#include "converter/frozen/ledger/features.h"
#include "converter/frozen/ledger/handover.h"
#include "converter/frozen/ledger/home.h"
#include "converter/frozen/ledger/lifecycle.h"
#include "converter/frozen/ledger/overlaps.h"

namespace frozen::ledger {
namespace {

// A grant can be planned under the rules of release 0.2.0, and come after they have ended. Its twins go with it.
bool lacks_headers(const Plant& plant, const Holding& holding) {
  return holding.twin == 0 && holding.grant->attached && !holding.grant->books_headers &&
         analysis::grant_fault(plant, *holding.spec, *holding.grant);
}

Micros first_expiry(const Chain& chain) {
  Micros first = kNever;
  for (const Holding& holding : chain.grants) first = std::min(first, expiry_of(holding));
  return first;
}

// False if they overbook it.
template <class Test>
bool book_chains(const Tables& tables, Occupancy& occupancy, Test test) {
  bool fits = true;
  tables.chains.for_each([&](const ChainPtr& chain) {
    for (const Holding& holding : chain&& test(*chain) ? chain->grants : std::span<const Holding>())
      fits &= occupancy.book(holding.grant);
  });
  return fits;
}

// Grants from before feature version 2 may put two messages where there is room for one, and those from before version
// 3 may not fit at all. They are booked for what they are, past the capacity, until they have been replaced.
Occupancy occupancy_of(const Tables& tables, bool is_mended) {
  Occupancy occupancy(tables.plant, tables.feature_version < kRelease030);
  if (!tables.has_rules_of(kRelease040)) occupancy.overlook_wraps();
  if (book_chains(tables, occupancy, [](const Chain& /*any*/) { return true; }) || !is_mended) return occupancy;
  Occupancy as_admitted(tables.plant, true);
  const auto is_fit = [](const Chain& chain) {
    return std::ranges::count(chain.grants, Flaw::unfit, &Holding::flaw) == 0;
  };
  if (!book_chains(tables, as_admitted, is_fit)) throw DecodeError("the stored ledger is overbooked");
  return occupancy;
}

void renew_old_room(Tables& tables, NominationIndex& index, const Ledger& ledger) {
  if (!hold_old_room(tables.nominations, ledger)) return;
  index = NominationIndex(tables.nominations);
  ++tables.openings;
}

// Sinks count a spec that is due from an instant, whether or not it has started. So they must hear of its end too.
std::optional<EndedDuty> duty_ended_by(const Tables& tables, const Chain& before, const Chain& after) {
  if (before.duty) {
    if (after.duty && after.duty->generation == before.duty->generation) return std::nullopt;
    return EndedDuty{before.id(), *before.duty, end_of_duty(before, after), after.changed_us};
  }
  const std::optional<Duty> was = tables.has_rules_of(kRelease040) ? awaited_duty(before) : std::nullopt;
  if (!was) return std::nullopt;
  const std::optional<Duty> is = after.duty ? after.duty : awaited_duty(after);
  if (is && is->generation == was->generation) return std::nullopt;
  return EndedDuty{before.id(), *was, after.changed_us, after.changed_us};
}

}  // namespace

Ledger::Ledger(Tables tables, std::size_t remembered)
    : tables_(std::move(tables)),
      remembered_(remembered),
      store_(tables_, remembered),
      occupancy_(occupancy_of(tables_, tables_.has_rules_of(kRelease040))) {
  tables_.chains.for_each([&](const ChainPtr& chain) {
    if (!chain) return;
    if (expiries_.contains({first_expiry(*chain), chain->revision}))
      throw DecodeError("two stored statuses have one revision");
    replace_expiry(nullptr, *chain);
    contention_.update(tables_, *chain);
    index_switch(nullptr, *chain);
  });
  nominated_ = NominationIndex(tables_.nominations);
  for (std::size_t at = tables_.decisions.begin_position(); at < tables_.decisions.end_position(); ++at) {
    const Claim& claim = tables_.decisions.label(at);
    shard(claim)[{claim.key_high, claim.key_low}] = at;
  }
}

void Ledger::advance(Micros now, Micros wall_us) {
  stamp_.wall_us = tables_.wall_us = wall_us;
  tables_.time_us = std::max(tables_.time_us, now);
  if (nominated_.first_end() <= tables_.time_us)
    end_nominations([&](const Nomination& nomination) { return nomination.until_us <= tables_.time_us; });
  const std::size_t known = changes_.size();
  switch_due();
  while (next_expiry() <= tables_.time_us) {
    const ChainPtr before = find(expiries_.begin()->second->id());
    if (publish(before, *before) != before) continue;
    // What has expired goes, whatever else would keep it. So each turn of this loop makes progress.
    Chain chain = *before;
    std::erase_if(chain.grants, [&](const Holding& holding) {
      return holding.phase == Phase::draining && drained_at(holding) <= tables_.time_us;
    });
    publish(before, std::move(chain));
  }
  if (!tables_.has_rules_of(kRelease040)) return;
  const WaysBack ways = tables_.ways_back;
  note_switches(tables_.ways_back, *this, std::span(changes_).subspan(known));
  if (ways != tables_.ways_back) renew_old_room(tables_, nominated_, *this);
}

void Ledger::replace_expiry(const Chain* before, const Chain& after) {
  if (const Micros due = before != nullptr ? first_expiry(*before) : kNever; due != kNever)
    expiries_.erase({due, before->revision});
  if (const Micros due = first_expiry(after); due != kNever)
    FROZEN_CHECK(expiries_.try_emplace({due, after.revision}, &after).second);
}

Outcome Ledger::apply(const Command& command) {
  // The controller that took the request may not have heard of the revocation.
  const std::uint64_t token = tables_.has_rules_of(kRelease030) ? command.token : 0;
  if (command.author && !tables_.access->knows((*command.author)->name, token))
    return {.revision = tables_.revision, .refusal = make_refusal(Reason::unauthorized, "this token is revoked")};
  if (command.claim) {
    const auto& decided = shard(*command.claim);
    if (const auto found = decided.find(Key{command.claim->key_high, command.claim->key_low}); found != decided.end()) {
      const std::size_t first = found->second;
      if (tables_.decisions.label(first).request == command.claim->request) {
        Outcome outcome = tables_.outcome_at(first);
        outcome.repeated.value = true;
        return outcome;
      }
      return {.revision = tables_.revision,
              .refusal = make_refusal(Reason::key_reused, "this Idempotency-Key was first used for another request")};
    }
  }
  if (is_outdated_undo(*this, command))
    return {.revision = tables_.revision, .refusal = make_refusal(Reason::stale_revision, "its chains have changed")};
  const auto* decide = std::get_if<Decide>(&command.action);
  const bool names_a_revision = decide != nullptr && decide->if_ledger && command.claim;
  // A retry was planned before its first attempt's moves.
  if (names_a_revision && tables_.is_past_its_condition(command.claim))
    return {.again = true, .revision = tables_.revision};
  const std::size_t known = changes_.size();
  if (command.author) {
    if (!last_author_ || *last_author_ != **command.author) last_author_ = to_share(*command.author);
    stamp_.author = last_author_;
  }
  const std::size_t nominations = tables_.nominations.size();
  Outcome outcome = std::visit([this](const auto& action) { return this->run(action); }, command.action);
  outcome.revision = tables_.revision;
  if (outcome.refusal && !outcome.again) chronicle().record_refusal(command, outcome);
  if (tables_.has_rules_of(kRelease040)) {
    const WaysBack ways = tables_.ways_back;
    note_command(tables_.ways_back, *this, command, outcome, std::span(changes_).subspan(known));
    if (ways != tables_.ways_back || (!ways.empty() && nominations != tables_.nominations.size()) ||
        outcome.nominated.value)
      renew_old_room(tables_, nominated_, *this);
    if (names_a_revision && outcome.nominated.value) tables_.note_past_its_condition(*command.claim);
  }
  stamp_.author.reset();
  if (command.claim && !outcome.again) remember(*command.claim, outcome);
  return outcome;
}

Outcome Ledger::run(const RaiseFeatures& raise) {
  require_support(raise.version);
  if (raise.version <= tables_.feature_version) return {};
  const std::uint32_t before = std::exchange(tables_.feature_version, raise.version);
  if (before < kRelease040) occupancy_ = occupancy_of(tables_, false);
  if (before < kRelease030) adopt_rules_of_030();
  if (before < kRelease040 && tables_.has_rules_of(kRelease040)) {
    store_.renew_links(tables_);
    mend_grants();
    // Their needs are others now.
    for (const ChainPtr& chain : tables_.sorted_chains()) {
      if (chain->state == State::displaced || chain->state == State::admitted) {
        publish(chain, *chain);
      } else {
        contention_.update(tables_, *chain);
      }
    }
  }
  return {};
}

void Ledger::adopt_rules_of_030() {
  for (const ChainPtr& before : tables_.sorted_chains()) {
    if (before->grants.size() < 2) continue;
    Chain chain = *before;
    // An attached source has one turn in a period. So a new spec that runs beside the old one may never get a frame.
    const bool gets_in_line = chain.spec->attached && chain.duty && chain.duty->generation != chain.generation &&
                              !chain.over() && needs_handover(tables_, chain, *chain.spec);
    if (gets_in_line) chain.handover_us = 0;
    if (mark_overlaps(occupancy_, chain) || gets_in_line) publish(before, std::move(chain));
  }
}

std::vector<ChainPtr> Ledger::chains_on(const std::vector<PartIndex>& parts) const {
  if (parts.empty()) return {};
  std::vector<bool> marked(plant().links().size());
  for (const PartIndex part : parts) {
    if (is_link_part(part)) {
      marked[index_of_part(part)] = true;
    } else {
      for (const Plant::Port& port : plant().ports(index_of_part(part))) marked[port.link] = true;
    }
  }
  std::vector<ChainPtr> chains = store_.on_links(tables_, marked);
  // Positions differ between replicas that loaded different snapshots; revisions do not.
  std::ranges::sort(chains, {}, [](const ChainPtr& chain) { return chain->revision; });
  return chains;
}

bool Ledger::book_all(const std::vector<GrantPtr>& grants) {
  bool fits = true;
  for (const GrantPtr& grant : grants)
    fits &= occupancy_.book(grant) && occupancy_.has_processes(*grant, *tables_.programs);
  if (!fits) {
    for (const GrantPtr& grant : grants) occupancy_.release(*grant);
  }
  return fits;
}

// Books the grants if they fit without the yielding ones, which stay booked until their chains are published.
bool Ledger::book_instead(const std::vector<GrantPtr>& grants, const std::vector<GrantPtr>& yielding) {
  for (const GrantPtr& grant : yielding) occupancy_.release(*grant);
  const bool fits = book_all(grants);
  for (const GrantPtr& grant : yielding) occupancy_.book(grant);
  return fits;
}

// The grants are booked already. They are twins of `twin`, or else all but the first are twins of the first.
void Ledger::add_grants(Chain& chain, const std::vector<GrantPtr>& grants, GrantId twin) {
  for (const GrantPtr& grant : grants) {
    chain.grants.push_back(
        {.id = tables_.next_grant, .generation = chain.generation, .spec = chain.spec, .grant = grant, .twin = twin});
    if (grant->is_too_close && twin != 0 && tables_.has_rules_of(kRelease040))
      chain.grants.back().flaw = Flaw::too_close;
    // A twin's `unavoidable` is copied from its grant's, and is as far out of date.
    const auto first = std::ranges::find(chain.grants, twin, &Holding::id);
    if (first != chain.grants.end() && !grant->is_fallback() && tables_.has_rules_of(kRelease040))
      std::ranges::set_intersection(grant->unavoidable, first->avoidable,
                                    std::back_inserter(chain.grants.back().avoidable));
    if (twin == 0) twin = tables_.next_grant;
    ++tables_.next_grant;
  }
}

// Every change of a status comes through here, and so does every freeing of a grant.
ChainPtr Ledger::publish(const ChainPtr& before, Chain after) {
  const auto holds = [](const Chain& chain, GrantId id) {
    return std::ranges::find(chain.grants, id, &Holding::id) != chain.grants.end();
  };
  absl::InlinedVector<std::pair<GrantId, GrantPtr>, 2> added;
  for (Holding& holding : after.grants) {
    if (before && holds(*before, holding.id)) continue;
    added.emplace_back(holding.id, holding.grant);
    if (tables_.has_rules_of(kRelease040) && lacks_headers(plant(), holding)) holding.flaw = Flaw::unfit;
  }
  settle(tables_, after);
  after.is_successor &= after.state != State::running && !after.over();
  if (contention_.update(tables_, after)) ++tables_.openings;  // what had to wait for it may go ahead
  for (const auto& [id, grant] : added) {
    if (!holds(after, id)) occupancy_.release(*grant);
  }
  if (before) {
    if (before->spec_revision == after.spec_revision && same_status(*before, after)) return before;
    for (const Holding& holding : before->grants) {
      if (holds(after, holding.id)) continue;
      count_opening(holding.grant.get());
      occupancy_.release(*holding.grant);
    }
  }
  if (before && tables_.has_rules_of(kRelease030)) note_home(*before, after);
  if (first_expiry(after) != kNever) ++tables_.openings;
  index_switch(before.get(), after);
  FROZEN_CHECK(is_consistent(after));
  FROZEN_CHECK(!before || !before->over() || after.over() || after.generation > before->revision);
  after.revision = ++tables_.revision;
  after.changed_us = tables_.time_us;
  chronicle().record_revision(before.get(), after);
  if (std::optional<EndedDuty> ended = before ? duty_ended_by(tables_, *before, after) : std::nullopt) {
    tables_.ended.push_back(std::move(*ended));
    if (tables_.ended.size() > remembered_) tables_.ended.pop_front();
  }
  ChainPtr published = std::make_shared<const Chain>(std::move(after));
  replace_expiry(before.get(), *published);
  store_.store(tables_, published);
  changes_.push_back({before, published});
  return published;
}

void Ledger::remember(const Claim& claim, const Outcome& outcome) {
  shard(claim)[{claim.key_high, claim.key_low}] = tables_.decisions.end_position();
  tables_.add_decision(claim, outcome);
  while (tables_.changeover_statuses.size() > remembered_ && tables_.changeovers.size() > 1)
    tables_.forget_changeover();
  if (tables_.decisions.size() <= remembered_) return;
  const Claim oldest = tables_.decisions.label(tables_.decisions.begin_position());
  shard(oldest).erase(Key{oldest.key_high, oldest.key_low});
  tables_.forget_decision();
}

}  // namespace frozen::ledger
