#include "agent/grant_table.h"

#include <absl/container/btree_set.h>
#include <algorithm>
#include <iterator>

#include "base/codec.h"
#include "protocol/grants.h"
#include "protocol/traffic.h"

namespace hollowmere::agent {
namespace {

using dataplane::Moment;

const GrantTable::Entries kNone;

// An order that is heard within this time of its instant is no older than the path's next keep-alives can tell.
constexpr Micros kLateOrder = 100 * kMillisecond;
constexpr Micros kLongestDoubt = kSecond;

void check(const protocol::Install& message) {
  const protocol::HoldingView& holding = message.holding;
  const Grant& grant = *holding.grant;
  bool good = grant.rate.is_valid_for(grant.period_us) && protocol::has_places(message) && is_instant(message.at_us) &&
              is_instant(holding.start_us) && is_instant(holding.from_us) && is_instant(holding.until_us) &&
              holding.phase <= Phase::draining;
  for (const Hop& hop : grant.hops) {
    good &= std::ranges::all_of(hop.runs, [](const Run& run) { return run.count > 0 && run.amount > 0; });
  }
  good &= !grant.is_fallback() || grant.kept_at < grant.hops.size();
  for (const Seat& seat : grant.seats) {
    const Hop* hop = seat.hop < grant.hops.size() ? &grant.hops[seat.hop] : nullptr;
    good &= hop != nullptr && !is_link_resource(hop->resource) && hop->runs.size() == 1 && !seat.lengths.empty() &&
            seat.lengths.front() > 0 && std::ranges::is_sorted(seat.lengths) &&
            seat.lengths.back() == hop->runs.front().count;
  }
  if (!good) throw DecodeError("a grant is not consistent");
}

bool differ_in_a_host(const protocol::Install& one, const protocol::Install& other) {
  for (std::size_t place = 0; place < one.hosts.size(); ++place) {
    const auto same = std::ranges::find(other.path, one.path[place]);
    if (same != other.path.end() && other.host_of(same - other.path.begin()) != one.hosts[place]) return true;
  }
  return false;
}

}  // namespace

Micros GrantTable::Entry::loaded_local(HopIndex hop) const {
  const auto load = std::ranges::find(loads, hop, &Load::hop);
  return load == loads.end() ? -kNever : load->done_local;
}

Micros GrantTable::Entry::release_from(Micros time) const {
  return protocol::first_release(*holding.grant, std::max({time, at_us, term.is_empty() ? 0 : term.from_us}));
}

void GrantTable::set_nodes(const protocol::Slice& slice) {
  nodes_.clear();
  for (const auto& hosted : slice.nodes) nodes_.insert(hosted.index);
}

const GrantTable::Entry& GrantTable::install(protocol::Install message, const Moment& now) {
  check(message);
  const GrantId id = message.holding.id;
  const Entry* known = find(id);
  if (known != nullptr && (!protocol::is_same_grant(known->holding, message.holding) || known->path != message.path))
    remove(id, message.at_us, now);

  const auto [found, is_new] = entries_.try_emplace(id);
  Entry& entry = found->second;
  if (is_new) {
    entry = {std::move(message)};
    entry.branches = protocol::branches_of(entry);
    // One whose term is over must not pass for a running grant that has heard late of its end, and release once more.
    if (entry.holding.is_held || entry.holding.from_us != 0 || !ordered_term(entry.holding).contains(now.plant))
      entry.term = kNoTerm;
    load_programs(entry, now.local);
  } else {
    index(entry, false);
    // Only a restore makes a known grant wait. The lost history had room for one that has run here all along.
    if (entry.holding.phase != Phase::draining) message.holding.awaits_room &= entry.holding.awaits_room;
    entry.holding = std::move(message.holding);
    entry.protects |= message.protects;  // its version may have begun to run while it loads
    entry.rescue |= message.rescue && entry.holding.awaits_room;
    entry.interlude = message.interlude;
    entry.is_withdrawn = false;
  }
  index(entry, true);
  note_order(entry);
  // A process that has restarted takes over running grants as they are. One that protects runs before it is reported.
  const bool may_run = !entry.holding.awaits_report() || (entry.protects && !entry.holding.grant->is_fallback());
  Micros loaded_local = -kNever;
  for (const Entry::Load& load : entry.loads) {
    if (!may_run) loaded_local = std::max(loaded_local, load.done_local);
  }
  dataplane_.install(entry, loaded_local, now);
  follow_phase(entry, now);
  return entry;
}

void GrantTable::load_programs(Entry& entry, Micros now_local) {
  const Spec& spec = *entry.holding.spec;
  for (const WalkedHop& job : jobs_of(*entry.holding.grant)) {
    const std::size_t stage = job.stage();
    const NodeIndex node = entry.path[job.index + 1];
    if (!spec.stages[stage].must_be_loaded() || !has_node(node)) continue;
    const ProgramKey key = program_key(spec, stage);
    const Program first{.loaded_local = now_local + spec.stages[stage].startup_us};
    Program& program = programs_.try_emplace({node, key}, first).first->second;
    ++program.users;
    // Another chain may state a longer start-up for it, and this one is promised its own.
    entry.loads.push_back({job.index, key, std::min(program.loaded_local, first.loaded_local)});
  }
}

bool GrantTable::is_source(const Entry& entry) const {
  return std::ranges::any_of(entry.branches, [this](const protocol::Branch& branch) { return has_node(branch.host); });
}

void GrantTable::index(const Entry& entry, bool is_present) {
  const protocol::HoldingView& holding = entry.holding;
  const Spec& spec = *holding.spec;
  if (!spec.attached && !protocol::carries_frames(spec.id, traffic_)) return;
  if (spec.attached) {
    if (holding.is_held && !entry.hosts.empty()) held_for_hosts_ += is_present ? 1 : -1;
    Entries& entries = attached_[holding.grant->chain];
    is_present ? void(entries.emplace(holding.id, &entry)) : void(entries.erase(holding.id));
    if (entries.empty()) attached_.erase(holding.grant->chain);
  }
  if (holding.grant->is_fallback()) {
    changed_twins_.push_back(holding.twin);
    std::vector<const Entry*>& fallbacks = fallbacks_[holding.twin];
    is_present ? fallbacks.push_back(&entry) : void(std::erase(fallbacks, &entry));
    if (fallbacks.empty()) fallbacks_.erase(holding.twin);
  } else if (spec.protection != Protection::none || !holding.grant->unavoidable.empty()) {
    // It was planned as protected, and a fallback may carry it still after an edit has given that up.
    changed_twins_.push_back(holding.id);
    for (const Hop& hop : entry.hops()) {
      if (!is_link_resource(hop.resource) && !spec.attached) continue;
      Entries& entries = protected_[hop.resource];
      is_present ? void(entries.emplace(holding.id, &entry)) : void(entries.erase(holding.id));
    }
  }
}

const GrantTable::Entries& GrantTable::of_chain(ChainKey chain) const {
  const auto found = attached_.find(chain);
  return found == attached_.end() ? kNone : found->second;
}

const GrantTable::Entries& GrantTable::protected_on(ResourceIndex resource) const {
  const auto found = protected_.find(resource);
  return found == protected_.end() ? kNone : found->second;
}

std::span<const GrantTable::Entry* const> GrantTable::fallbacks_of(GrantId twin) const {
  const auto found = fallbacks_.find(twin);
  return found == fallbacks_.end() ? std::span<const Entry* const>() : found->second;
}

const GrantTable::Entry* GrantTable::update(const protocol::Update& update, const Moment& now) {
  if (update.phase > Phase::draining || !is_instant(update.start_us) || !is_instant(update.stop_us))
    throw DecodeError("a grant is not consistent");
  const auto found = entries_.find(update.grant);
  if (found == entries_.end()) return nullptr;
  Entry& entry = found->second;
  // Who has a real source's turns depends on which grants run and which drain, and who is blamed for a failed turn
  // depends on whether its spec has passed its checklist. A sink expects no more frames once an end is confirmed.
  const bool has_stopped = update.phase == Phase::draining && entry.holding.is_unconfirmed && !update.is_unconfirmed;
  const bool concerns_carrier =
      entry.holding.spec->attached && (update.phase != entry.holding.phase || has_stopped ||
                                       (update.checklist.untested == 0) != (entry.holding.checklist.untested == 0));
  update.apply_to(entry.holding);
  if (concerns_carrier) dataplane_.install(entry, -kNever, now);
  note_order(entry);
  follow_phase(entry, now);
  return &entry;
}

void GrantTable::set_probed(GrantId grant, const Moment& now) {
  Entry& entry = entries_.at(grant);
  if (std::exchange(entry.is_probed, true)) return;
  follow_phase(entry, now);
  const auto twin = entries_.find(entry.holding.twin);
  if (twin == entries_.end() || twin->second.is_probed || !twin->second.holding.awaits_report()) return;
  const bool is_fallback = entry.holding.grant->is_fallback();
  twin->second.has_probed_fallback |= is_fallback;
  twin->second.has_probed_copy |= !is_fallback && !entry.holding.spec->standby;
  follow_phase(twin->second, now);
}

// A new grant's source waits for its probe. A displaced chain is out anyway, so its frames cannot be too early.
// Nor can those that a second copy carries already, and a fallback gets only the frames that leave on its own twin.
void GrantTable::follow_phase(const Entry& entry, const Moment& now) {
  if (!is_source(entry) || entry.is_undecided || entry.is_withdrawn) return;
  const protocol::HoldingView& holding = entry.holding;
  if (entry.term.is_empty()) return dataplane_.stop(holding.id, -kNever);
  // The ledger keeps the room of a source that has heard late of its end, so the frames that it has taken still go.
  const bool stops_at_once = holding.phase == Phase::draining && entry.term.until_us <= entry.ordered.until_us;
  dataplane_.stop(holding.id, std::min(entry.term.until_us, stops_at_once ? holding.stop_us : kNever));
  if (!holding.awaits_report()) {
    // An instant may have come nearer since the source reported its first release.
    dataplane_.start(holding.id,
                     entry.release_from(std::max(now.plant + 1, holding.from_us != 0 ? 0 : holding.start_us)));
  } else if (entry.rescue || entry.is_probed || (entry.has_probed_copy && entry.has_probed_fallback)) {
    dataplane_.start(holding.id, entry.release_from(now.plant));
  }
}

void GrantTable::remove(GrantId grant, Micros at_us, const Moment& now) {
  const auto removed = entries_.extract(grant);
  if (!removed) return;
  for (const Entry::Load& load : removed.mapped().loads)
    released_.emplace_back(removed.mapped().path[load.hop + 1], load.program);
  index(removed.mapped(), false);
  if (const auto chain = ordered_.find(removed.mapped().holding.spec->id); chain != ordered_.end()) {
    auto& entries = chain->second;
    entries.erase(std::remove(entries.begin(), entries.end(), &removed.mapped()), entries.end());
    entries.empty() ? ordered_.erase(chain) : reordered_.push_back(chain->first);
  }
  dataplane_.remove(grant, at_us, now);
}

void GrantTable::withdraw(GrantId grant, const Moment& now) {
  Entry& entry = entries_.at(grant);
  entry.is_withdrawn = true;
  dataplane_.stop(grant, now.plant);
  reordered_.push_back(entry.holding.spec->id);
}

void GrantTable::take_over(const std::string& chain, Micros from_us, Micros decided_us, const Moment& now) {
  const auto found = ordered_.find(chain);
  const auto awaits_it = [&](const Entry* entry) {
    const protocol::HoldingView& holding = entry->holding;
    return holding.is_held && !holding.is_candidate && holding.phase != Phase::draining && !entry->is_withdrawn &&
           entry->at_us < decided_us && entry->at_us < from_us;
  };
  if (found == ordered_.end() || !std::ranges::all_of(found->second, awaits_it)) return;
  for (const auto entries = found->second; const Entry* entry : entries) {
    protocol::Install begun = *entry;
    begun.holding.is_held = false;
    begun.holding.from_us = from_us;
    install(std::move(begun), now);
  }
}

// Most simulated grants never have a term, and cost nothing here.
void GrantTable::note_order(Entry& entry) {
  const protocol::HoldingView& holding = entry.holding;
  if ((!holding.spec->attached && ordered_term(holding) == entry.ordered) || !is_source(entry)) return;
  auto& entries = ordered_[holding.spec->id];
  if (std::ranges::count(entries, &entry) == 0) entries.push_back(&entry);
  entry.is_undecided = true;
  if (reordered_.empty() || reordered_.back() != holding.spec->id) reordered_.push_back(holding.spec->id);
}

bool GrantTable::doubts_order(const std::string& chain, const Moment& now) {
  const auto found = ordered_.find(chain);
  const auto is_here = [this](const protocol::Branch& branch) { return has_node(branch.host); };
  // A source in another agent may have switched in time, and a join needs all of them to run one spec.
  const auto begins_late = [&](const Entry* entry) {
    const protocol::HoldingView& holding = entry->holding;
    return holding.is_candidate && holding.phase != Phase::draining && !holding.grant->is_fallback() &&
           !entry->is_withdrawn && entry->term.is_empty() && ordered_term(holding).contains(now.plant) &&
           holding.from_us + kLateOrder < now.plant && std::ranges::all_of(entry->branches, is_here);
  };
  const auto is_first_order = [&](const Entry* entry) { return entry->ordered.is_empty() && begins_late(entry); };
  if (found != ordered_.end() && std::ranges::any_of(found->second, is_first_order))
    doubts_.try_emplace(chain, now.local + kLongestDoubt);
  const auto doubt = doubts_.find(chain);
  if (doubt == doubts_.end()) return false;
  if (found == ordered_.end() || now.local >= doubt->second || std::ranges::none_of(found->second, begins_late)) {
    doubts_.erase(doubt);
    return false;
  }
  for (const Entry* entry : found->second) {
    if (begins_late(entry)) doubted_.push_back(entry->holding.id);
  }
  return true;
}

void GrantTable::end_doubt(const std::string& chain) {
  if (const auto doubt = doubts_.find(chain); doubt != doubts_.end()) doubt->second = -kNever;
}

void GrantTable::follow_order(const std::string& chain, const Moment& now) {
  const auto found = ordered_.find(chain);
  if (found == ordered_.end()) return;
  auto entries = found->second;
  entries.erase(std::ranges::remove_if(entries, &Entry::is_withdrawn).begin(), entries.end());
  absl::InlinedVector<OrderedGrant, 4> grants;
  for (const Entry* entry : entries) {
    const auto is_here = [this](const protocol::Branch& branch) { return has_node(branch.host); };
    const auto is_hosted = [](const protocol::Branch& branch) { return branch.host != branch.source; };
    const auto differs = [&](const Entry* other) { return differ_in_a_host(*entry, *other); };
    grants.push_back({&entry->holding, entry->ordered, entry->term, entry->pause_us,
                      std::ranges::all_of(entry->branches, is_here), std::ranges::any_of(entries, differs),
                      std::ranges::any_of(entry->branches, is_hosted)});
  }
  follow_order_at(now.plant, grants);
  for (std::size_t index = 0; index < entries.size(); ++index) {
    Entry& entry = *entries[index];
    entry.ordered = grants[index].ordered;
    if (std::exchange(entry.pause_us, grants[index].pause_us) != grants[index].pause_us)
      dataplane_.pause(entry.holding.id, entry.pause_us);
    entry.is_undecided |= std::exchange(entry.term, grants[index].kept) != grants[index].kept;
  }
  // The carrier must know where a grant stops before it starts the next.
  std::ranges::stable_sort(entries, {}, [](const Entry* entry) { return entry->term.until_us; });
  for (Entry* entry : entries) {
    if (std::exchange(entry->is_undecided, false)) follow_phase(*entry, now);
  }
}

Micros GrantTable::late_start_us(const std::string& chain, Revision generation) const {
  const auto found = ordered_.find(chain);
  if (found == ordered_.end()) return 0;
  for (const Entry* entry : found->second) {
    if (entry->holding.generation != generation) continue;
    if (entry->may_release() && entry->term.from_us > entry->ordered.from_us) return entry->term.from_us;
    // It has heard so late that a timed change comes first.
    if (entry->term.is_empty() && !entry->ordered.is_empty() && entry->ordered.until_us != kNever)
      return entry->ordered.until_us;
  }
  return 0;
}

Micros GrantTable::unbroken_until_us(const std::string& chain) const {
  const auto found = ordered_.find(chain);
  if (found == ordered_.end()) return 0;
  const auto is_here = [this](const protocol::Branch& branch) { return has_node(branch.host); };
  for (const Entry* entry : found->second) {
    const std::optional<Interlude>& interlude = entry->interlude;
    if (interlude && interlude->generation == entry->holding.generation && !entry->holding.grant->is_fallback() &&
        entry->holding.from_us == interlude->until_us && entry->may_release() && entry->pause_us == kNever &&
        entry->term.from_us < interlude->from_us && entry->term.until_us >= interlude->until_us &&
        std::ranges::all_of(entry->branches, is_here))
      return interlude->until_us;
  }
  return 0;
}

bool GrantTable::has_held_grant_unknown_to_neighbours(const std::string& chain) const {
  const auto found = ordered_.find(chain);
  return found != ordered_.end() && std::ranges::any_of(found->second, [this](const Entry* entry) {
           const auto is_here = [this](NodeIndex node) { return has_node(node); };
           return entry->holding.is_held &&
                  (!entry->holding.spec->attached || std::ranges::all_of(entry->path, is_here));
         });
}

bool GrantTable::has_aborted_turns(const std::string& chain, Micros now_us) const {
  const auto found = ordered_.find(chain);
  return found != ordered_.end() && std::ranges::any_of(found->second, [&](const Entry* entry) {
           const protocol::HoldingView& holding = entry->holding;
           const bool is_aborted =
               holding.is_candidate && holding.phase == Phase::draining && entry->ordered.until_us <= holding.stop_us;
           return is_aborted && holding.spec->attached && entry->may_release() &&
                  entry->term.until_us - Cycles(*holding.grant).length_us() > now_us;
         });
}

// A source whose clock was ahead has taken itself to be late.
void GrantTable::on_clock_step(const Moment& now) {
  for (const GrantId id : ids()) {
    Entry& entry = entries_.at(id);
    const bool starts_late = entry.term.from_us > std::max(entry.ordered.from_us, now.plant);
    const bool stops_late = entry.term.until_us > std::max(entry.ordered.until_us, now.plant);
    if (!starts_late && !stops_late) continue;
    if (starts_late) entry.term = kNoTerm;
    entry.ordered.until_us = kNever;
    entry.is_undecided = true;
    reordered_.push_back(entry.holding.spec->id);
  }
}

void GrantTable::end_batch(const Moment& now) {
  doubted_.clear();
  absl::btree_set<std::string> put_off;
  for (const std::string& chain : std::exchange(reordered_, {})) {
    if (put_off.contains(chain)) continue;
    doubts_order(chain, now) ? void(put_off.insert(chain)) : follow_order(chain, now);
  }
  reordered_.assign(put_off.begin(), put_off.end());
  for (const ProgramOnNode& key : std::exchange(released_, {})) {
    if (--programs_.at(key).users == 0) programs_.erase(key);
  }
}

const GrantTable::Entry* GrantTable::find(GrantId grant) const {
  const auto found = entries_.find(grant);
  return found == entries_.end() ? nullptr : &found->second;
}

std::vector<const GrantTable::Entry*> GrantTable::all_attached() const {
  std::vector<const Entry*> all;
  for (const auto& [chain, entries] : attached_) {
    for (const auto& [id, entry] : entries) all.push_back(entry);
    const auto at_source = ordered_.find(all.back()->holding.spec->id);
    if (at_source == ordered_.end()) continue;
    std::ranges::copy_if(at_source->second, std::back_inserter(all),
                         [](const Entry* one) { return !one->holding.spec->attached; });
  }
  std::ranges::sort(all, {}, [](const Entry* entry) { return entry->holding.id; });
  return all;
}

std::vector<GrantId> GrantTable::ids() const {
  std::vector<GrantId> ids;
  ids.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace hollowmere::agent
