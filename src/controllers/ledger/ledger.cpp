// The ledger's bookkeeping: revisions, capacity, time and idempotency keys.

#include "ledger/ledger.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"
#include "base/containment.h"
#include "ledger/changes/candidate.h"
#include "ledger/changes/checks.h"
#include "ledger/failures/hit.h"
#include "ledger/failures/home.h"
#include "ledger/features.h"
#include "ledger/grants/book_chains.h"
#include "ledger/grants/lifecycle.h"
#include "ledger/grants/lost_grants.h"
#include "ledger/prefetch.h"
#include "ledger/requests/plant_check.h"
#include "ledger/store/authors.h"
#include "model/chain_diff.h"
#include "model/timers.h"

namespace hollowmere::ledger {
namespace {

bool has_ended_its_duty(const Chain& before, const Chain& after) {
  const auto look = [](const Duty& duty) { return std::pair(duty.generation, duty.from_us); };
  return before.duty && (!after.duty || look(*before.duty) != look(*after.duty));
}

// Retires and agents' reports come by the thousand, and take no room.
bool books_nothing(const Command& command) {
  if (const auto* decide = std::get_if<Decide>(&command.action)) {
    return decide->moves.empty() &&
           std::ranges::all_of(decide->steps, [](const Step& step) { return std::holds_alternative<Retire>(step); });
  }
  return std::holds_alternative<Started>(command.action) || std::holds_alternative<Confirm>(command.action) ||
         std::holds_alternative<Checked>(command.action);
}

}  // namespace

Micros Ledger::first_expiry(const Chain& chain) {
  Micros first = kNever;
  for (const Holding& holding : chain.grants) first = std::min(first, expiry_of(holding));
  if (!chain.aborting.empty() && chain.unconfirmed.empty())
    first = std::min(first, last_aborted_result_us(chain, chain.committed()));
  return first;
}

Ledger::Ledger(Tables tables, std::size_t remembered)
    : tables_(std::move(tables)),
      remembered_(remembered),
      store_(tables_, remembered),
      change_store_(tables_),
      occupancy_(tables_.plant) {
  std::vector<ChainPtr> chains;
  tables_.chains.for_each([&](const ChainPtr& chain) {
    if (chain) chains.push_back(chain);
  });
  may_be_unsound_ = !book_chains(chains, plant(), occupancy_);
  for (const ChainPtr& chain : chains) {
    if (expiries_.contains({first_expiry(*chain), chain->revision}))
      throw DecodeError("two stored statuses have one revision");
    replace_expiry(nullptr, *chain);
    rebook_old_room(nullptr, *chain);
    contention_.update(tables_, *chain);
  }
  nominated_ = NominationIndex(tables_.nominations);
  for (std::size_t at = tables_.decisions.begin_position(); at < tables_.decisions.end_position(); ++at) {
    const Claim& claim = tables_.decisions.label(at);
    shard(claim)[{claim.key_high, claim.key_low}] = at;
  }
}

void Ledger::advance(Micros now, Micros wall_us) {
  stamp_.wall_us = tables_.wall_us = wall_us;
  const Micros before_us = std::exchange(tables_.time_us, std::max(tables_.time_us, now));
  cannot_refuse_ = true;
  raise_features(kLeastFeatureVersion);
  if (is_time_resting()) return;
  // While a chain waits for its place, controllers that work log a verdict or a round sooner than that.
  if (now > before_us + micros(timers::kFailAfter) && !contention_.displaced.empty()) {
    for (const FlagRenewal& one : flags_at_a_standstill(tables_, before_us))
      publish(one.chain, with_renewed_flags(tables_, one));
  }
  take_timed_steps();
}

void Ledger::drop_drained_grants(Version& version) const {
  std::erase_if(version.grants, [&](const Holding& holding) {
    return holding.phase == Phase::draining && drained_at(holding) <= tables_.time_us;
  });
}

void Ledger::take_timed_steps() {
  const std::uint64_t openings = tables_.openings;
  take_unsound_grants();
  if (contention_.lapse(tables_)) ++tables_.openings;
  if (nominated_.first_end() <= tables_.time_us)
    end_nominations([&](const Nomination& nomination) { return nomination.until_us <= tables_.time_us; });
  while (change_store_.next_due() <= tables_.time_us) {
    drive(change_store_.first_due(), {Event::time});
    advance_changes();
  }
  for (std::size_t fetched = 0; next_drained() <= tables_.time_us; --fetched) {
    if (fetched == 0) fetched = prefetch_expiries();
    const ChainPtr before = find(expiries_.begin()->second->id());
    if (refresh(before) == before) {
      // What has expired goes, whatever else would keep it. So each turn of this loop makes progress.
      Draft chain(*before);
      for (Version* version : chain.all_versions()) drop_drained_grants(*version);
      publish(before, std::move(chain));
    }
    advance_changes();
  }
  tend_old_rooms();
  if (tables_.openings != openings) end_waits_for_room();
}

void Ledger::rewind(const Tables& earlier, std::span<const StatusChange> changes, std::span<const PartIndex> parts) {
  CHECK(changes_.empty());
  CHECK(tables_.nominations.empty());
  for (const PartIndex part : parts) tables_.set_health(part, earlier.health[part]);
  tables_.revision = earlier.revision;
  tables_.time_us = earlier.time_us;
  tables_.next_grant = earlier.next_grant;
  tables_.ended = {};
  tables_.freed_room = earlier.freed_room;
  tables_.awaiting_room = earlier.awaiting_room;

  for (std::size_t left = changes.size(); left > 0; --left) {
    const auto& [before, after] = changes[left - 1];
    CHECK(before != nullptr);
    for_each_only_in(after, before, [&](const Holding& holding) { occupancy_.release(*holding.grant); });
    for_each_only_in(before, after, [&](const Holding& holding) { occupancy_.book(holding.grant); });
    rebook_old_room(after.get(), *before);
    replace_expiry(after.get(), *before);
    contention_.update(tables_, *before);
    store_.store(tables_, before);
  }
  const auto is_in_a_change = [](const StatusChange& one) { return one.before->change_id() != 0; };
  if (std::ranges::any_of(changes, is_in_a_change)) {
    tables_.open_changes = {};
    tables_.ended_changes = {};
    earlier.open_changes.for_each([&](const ChangePtr& change) { tables_.open_changes.push_back(change); });
    change_store_ = ChangeStore(tables_);
  }
  resettled_.clear();
  store_.index_by_link(plant());  // for the next rehearsal
}

void Ledger::replace_expiry(const Chain* before, const Chain& after) {
  if (const Micros due = before != nullptr ? first_expiry(*before) : kNever; due != kNever)
    expiries_.erase({due, before->revision});
  if (const Micros due = first_expiry(after); due != kNever)
    CHECK(expiries_.try_emplace({due, after.revision}, &after).second);
}

// Some of the chains that are due, and says how many.
std::size_t Ledger::prefetch_expiries() const {
  Wave::List<const Chain*> chains;
  for (const auto& [due, chain] : expiries_) {
    if (due.first > tables_.time_us || chains.size() == kWave) break;
    chains.push_back(chain);
  }
  prefetch_chains(chains);
  Wave wave;
  for (const Chain* chain : chains) {
    wave.ids.push_back(chain->id());
    for (const Holding& holding : chain->grants) wave.grants.push_back(holding.grant.get());
  }
  prefetch_hops(wave.grants);
  prefetch(wave.ids);
  occupancy_.prefetch(wave.grants);
  return wave.ids.size();
}

[[gnu::flatten]] void Ledger::prefetch(std::span<const Command> commands) const {
  const auto prefetch_key = [this](const Claim& claim) { shard(claim).prefetch(Key{claim.key_high, claim.key_low}); };
  std::size_t oldest = tables_.decisions.begin_position();  // each new key pushes one out
  const Wave wave = wave_of(commands);
  for (const Command& command : commands) {
    if (!command.claim) continue;
    prefetch_key(*command.claim);
    if (tables_.decisions.size() >= remembered_ && oldest < tables_.decisions.end_position())
      prefetch_key(tables_.decisions.label(oldest++));
  }
  prefetch(wave.ids);
  prefetch_hops(wave.grants);
  occupancy_.prefetch(wave.grants);
}

Outcome Ledger::apply(const Command& command, bool more_follow) {
  cannot_refuse_ = std::holds_alternative<SetHealth>(command.action) || std::holds_alternative<Repair>(command.action);
  const bool gives_way = command.gives_way.value;
  const bool tends_old_rooms = !more_follow || !(gives_way || books_nothing(command));
  if (tends_old_rooms) tend_old_rooms();  // for the commands before it
  Outcome outcome = gives_way ? Outcome{.again = true, .revision = tables_.revision, .waits = true}
                              : outcome_of(command, tends_old_rooms);
  // Its controller's planners had set room aside for it, and may have refused a later request for the lack of that.
  const auto* decide = std::get_if<Decide>(&command.action);
  if (decide != nullptr && (outcome.repeated.value || outcome.refusal) && takes_room(*decide)) ++tables_.openings;
  return outcome;
}

Outcome Ledger::outcome_of(const Command& command, bool tends_old_rooms) {
  // The controller that took the request may not have heard of the revocation.
  if (command.author && !tables_.access->knows((*command.author)->name, command.token))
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
  const auto* decide = std::get_if<Decide>(&command.action);
  const bool names_a_revision = decide != nullptr && decide->if_ledger && command.claim;
  // A retry was planned before its first attempt's moves.
  if (names_a_revision && tables_.is_past_its_condition(command.claim))
    return {.again = true, .revision = tables_.revision};
  if (command.author) {
    if (!last_author_ || *last_author_ != **command.author) last_author_ = to_share(*command.author);
    stamp_.author = last_author_;
  }
  const std::tuple room_before(tables_.openings, tables_.freed_room.size());
  Outcome outcome = std::visit([this](const auto& action) { return this->run(action); }, command.action);
  if (outcome.refusal && !outcome.again) chronicle().record_refusal(command, outcome);
  if (names_a_revision && outcome.nominated.value) tables_.note_past_its_condition(*command.claim);
  stamp_.author.reset();
  advance_changes();
  if (tends_old_rooms) tend_old_rooms();
  // After a restore thousands of agents may come one by one, while thousands of chains wait for the last.
  const bool may_be_the_last = std::holds_alternative<Register>(command.action) && !tables_.awaiting_room.empty() &&
                               !may_lost_grants_be_anywhere(tables_);
  if (room_before != std::tuple(tables_.openings, tables_.freed_room.size()) ||
      std::holds_alternative<SetHealth>(command.action) || may_be_the_last)
    end_waits_for_room();
  outcome.revision = tables_.revision;
  if (command.claim && !outcome.again) remember(*command.claim, outcome);
  return outcome;
}

void Ledger::raise_features(std::uint32_t version) {
  // Below it, a grant may lack a proof, and no state has a name.
  constexpr std::uint32_t kFirstSoundVersion = 5;
  if (version <= tables_.feature_version) return;
  require_support(version);
  may_be_unsound_ |= std::exchange(tables_.feature_version, version) < kFirstSoundVersion;
}

Outcome Ledger::run(const RaiseFeatures& raise) {
  raise_features(raise.version);
  take_unsound_grants();
  return {};
}

Tables Ledger::frozen_tables() {
  return {tables_.epoch,
          tables_.revision,
          tables_.time_us,
          tables_.next_grant,
          tables_.plant_version,
          tables_.openings,
          tables_.plant,
          tables_.chains.freeze(),
          tables_.retired.freeze(),
          tables_.decisions.freeze(),
          tables_.health.freeze(),
          tables_.addresses.freeze(),
          tables_.closed_parts,
          tables_.changeovers.freeze(),
          tables_.changeover_statuses.freeze(),
          tables_.inherited,
          tables_.ended.freeze(),
          tables_.feature_version,
          tables_.reliefs,
          tables_.nominations,
          tables_.access,
          tables_.history.freeze(),
          tables_.programs,
          tables_.below_promise,
          tables_.wall_us,
          tables_.open_changes.freeze(),
          {tables_.ended_changes[0].freeze(), tables_.ended_changes[1].freeze()},
          tables_.past_their_condition,
          tables_.agent_keys.freeze(),
          tables_.bad_ways,
          tables_.freed_room,
          tables_.awaiting_room,
          tables_.last_statuses.freeze()};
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
    fits &= occupancy_.book(grant) && occupancy_.is_served(*grant, *tables_.programs);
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
void Ledger::add_grants(const Draft& chain, Version& version, const std::vector<GrantPtr>& grants, GrantId twin) {
  for (const GrantPtr& grant : grants) {
    const Checklist checklist = checklist_for(tables_, chain.committed, version, *grant);
    version.grants.push_back({.id = tables_.next_grant,
                              .generation = version.generation,
                              .spec = version.spec,
                              .grant = grant,
                              .twin = twin,
                              .checklist = checklist});
    // A fallback is made from a copy of its twin, and so may have that one's mark.
    if (grant->is_too_close && twin != 0 && !grant->is_fallback()) version.grants.back().flaw = Flaw::too_close;
    // A twin's `unavoidable` is copied from its grant's, and is as far out of date.
    const auto first = std::ranges::find(version.grants, twin, &Holding::id);
    if (first != version.grants.end() && !grant->is_fallback())
      std::ranges::set_intersection(grant->unavoidable, first->avoidable,
                                    std::back_inserter(version.grants.back().avoidable));
    if (twin == 0) twin = tables_.next_grant;
    ++tables_.next_grant;
  }
}

// The version takes the place of one that is over. The grants are booked already.
void Ledger::begin_version(Draft& chain, Version version, const std::vector<GrantPtr>& grants) {
  version.is_held = version.spec->attached && !tables_.programs->assumed;
  version.grants = std::move(chain.committed.grants);
  chain.committed = std::move(version);
  add_grants(chain, chain.committed, grants);
}

// Every change of a status by the rules comes through here.
ChainPtr Ledger::publish(const ChainPtr& before, Draft draft, Telling telling) {
  absl::InlinedVector<std::pair<GrantId, GrantPtr>, 2> added;
  for (const Version* version : draft.all_versions()) {
    for (const Holding& holding : version->grants) {
      if (!before || std::ranges::count(before->grants, holding.id, &Holding::id) == 0)
        added.emplace_back(holding.id, holding.grant);
    }
  }
  if (before && is_passed_over(before->id())) {
    for (const auto& [id, grant] : added) occupancy_.release(*grant);
    return expel(before);
  }
  safe_point(draft.committed.id());
  settle(tables_, before.get(), draft);
  advance_alone(before.get(), draft);
  if (draft.committed.state != State::displaced) draft.old_room.reset();
  for (const auto& [id, grant] : added) {
    if (const auto [version, holding] = draft.find_grant(id); holding != nullptr) {
      holding->awaits_room = must_await_room(tables_, occupancy_, *version, *holding);
    } else {
      occupancy_.release(*grant);
    }
  }
  if (before && same_status(*before, draft)) {
    if (contention_.update(tables_, *before)) ++tables_.openings;
    return before;
  }
  if (auto setback = draft.immediate ? setback_of(tables_, draft) : std::nullopt)
    setbacks_.emplace_back(draft.immediate->change, std::move(*setback));
  if (before) {
    note_lost_place(before->committed(), draft.committed);
    note_home(before->committed(), draft.committed);
  }
  for (const Version* version : draft.all_versions()) CHECK(is_consistent(*version));
  return store_status(before, status_of(tables_, std::move(draft)), telling);
}

// Gives the status its revision. Every freeing of a grant comes through here.
ChainPtr Ledger::store_status(const ChainPtr& before, Chain after, Telling telling) {
  after.is_successor &= (after.state != State::running || untested_of(after) != 0) && after.state != State::retired;
  after.changed_us = tables_.time_us;                          // a stake may count from it
  if (contention_.update(tables_, after)) ++tables_.openings;  // what had to wait for it may go ahead
  for (const Holding& holding : before ? before->grants : std::span<const Holding>()) {
    if (std::ranges::count(after.grants, holding.id, &Holding::id) > 0) continue;
    count_opening(holding.grant.get());
    occupancy_.release(*holding.grant);
  }
  rebook_old_room(before.get(), after);
  if (before) note_due_old_rooms(*before, after);
  if (std::ranges::count(after.grants, Phase::draining, &Holding::phase) > 0 || first_expiry(after) != kNever)
    ++tables_.openings;
  after.revision = ++tables_.revision;
  note_freed_room(tables_, before.get(), after);
  chronicle().record_revision(before.get(), after, telling);
  if (before && has_ended_its_duty(*before, after))
    tables_.ended.push_back({before->id(), *before->duty, after.duty_ended_us, after.changed_us});
  if (before && before->interlude != after.interlude) {
    for (const Version* version : before->all_versions()) {
      if (version->is_candidate)
        tables_.ended.push_back({before->id(), duty_of(*version->spec, version->generation, 0), 0, after.changed_us});
    }
  }
  while (tables_.ended.size() > remembered_) tables_.ended.pop_front();
  ChainPtr published = std::make_shared<const Chain>(std::move(after));
  change_store_.count(before.get(), *published);
  replace_expiry(before.get(), *published);
  store_.store(tables_, published);
  changes_.push_back({before, published});
  if (keeps_the_past_) tables_.note_last_statuses(before, published, remembered_);
  return published;
}

void Ledger::remember(const Claim& claim, const Outcome& outcome) {
  shard(claim)[{claim.key_high, claim.key_low}] = tables_.decisions.end_position();
  tables_.add_decision(claim, keeps_the_past_ ? outcome : Outcome());
  while (tables_.changeover_statuses.size() > remembered_ && tables_.changeovers.size() > 1)
    tables_.forget_changeover();
  if (tables_.decisions.size() <= remembered_) return;
  const Claim oldest = tables_.decisions.label(tables_.decisions.begin_position());
  shard(oldest).erase(Key{oldest.key_high, oldest.key_low});
  tables_.forget_decision();
}

}  // namespace hollowmere::ledger
