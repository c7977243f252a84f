#include "agent/grant_table.h"

#include <algorithm>

#include "base/codec.h"
#include "protocol/grants.h"
#include "protocol/traffic.h"

namespace hollowmere::agent {
namespace {

using dataplane::Moment;

const GrantTable::Entries kNone;

// Its thread hands out the turns.
constexpr Micros kToTellCarrier = 5 * kMillisecond;

void check(const protocol::Install& message) {
  const Holding& holding = message.holding;
  const Grant& grant = *holding.grant;
  bool good = grant.rate.is_valid_for(grant.period_us) && protocol::has_places(message) && is_instant(message.at_us) &&
              is_instant(holding.start_us) && is_instant(holding.from_us) && is_instant(holding.until_us) &&
              holding.phase <= Phase::draining && holding.tenure <= Tenure::on_trial;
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

}  // namespace

Micros GrantTable::Entry::loaded_local(HopIndex hop) const {
  const auto load = std::ranges::find(loads, hop, &Load::hop);
  return load == loads.end() ? -kNever : load->done_local;
}

Micros GrantTable::Entry::release_from(Micros time) const {
  return protocol::first_release(*holding.grant, std::max({time, at_us, from_us}));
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
    entry.from_us = entry.holding.from_us;
    entry.until_us = entry.holding.until_us != 0 ? entry.holding.until_us : kNever;
    // A grant that joins a trial begins where its source has switched, which may be later than the ledger has named.
    if (entry.holding.tenure == Tenure::on_trial && is_source(entry)) {
      for (const auto& [old_id, old] : entries_) {
        const bool hands_over = old.holding.grant->chain == entry.holding.grant->chain && old.holding.until_us != 0 &&
                                old.holding.until_us == entry.holding.from_us && is_source(old);
        if (!hands_over) continue;
        entry.is_undecided |= old.is_undecided;
        if (!old.is_undecided) entry.from_us = std::max(entry.from_us, old.until_us);
      }
      if (entry.is_undecided) starting_.push_back(id);
    }
    load_programs(entry, now.local);
  } else {
    const bool stops = entry.holding.until_us != message.holding.until_us;
    const bool starts = entry.holding.from_us != message.holding.from_us && entry.from_us != message.holding.from_us;
    if ((stops || starts) && is_source(entry)) {
      entry.is_undecided = true;
      if (stops) stopping_.push_back(id);
      if (starts) starting_.push_back(id);
    }
    index(entry, false);
    entry.holding = std::move(message.holding);
    entry.is_withdrawn = false;
  }
  index(entry, true);
  // A process that has restarted takes over running grants as they are. One that protects runs before it is reported.
  const bool may_run =
      entry.holding.phase != Phase::installing || (entry.protects && !entry.holding.grant->is_fallback());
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
  return std::ranges::any_of(entry.branches,
                             [this](const protocol::Branch& branch) { return has_node(branch.source); });
}

void GrantTable::index(const Entry& entry, bool is_present) {
  const Holding& holding = entry.holding;
  const Spec& spec = *holding.spec;
  if (!spec.attached && !protocol::carries_frames(spec.id, traffic_)) return;
  if (spec.attached) {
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
  if (update.phase > Phase::draining || !is_instant(update.start_us)) throw DecodeError("a grant is not consistent");
  const auto found = entries_.find(update.grant);
  if (found == entries_.end()) return nullptr;
  Holding& holding = found->second.holding;
  holding.phase = update.phase;
  holding.start_us = update.start_us;
  holding.stop_us = update.stop_us;
  // Who has a real source's turns depends on which grants run, and which drain.
  if (holding.spec->attached && is_source(found->second)) dataplane_.install(found->second, -kNever, now);
  follow_phase(found->second, now);
  return &found->second;
}

// A new grant's source waits for its probe. A displaced chain is out anyway, so its frames cannot be too early.
void GrantTable::follow_phase(const Entry& entry, const Moment& now) {
  if (!is_source(entry) || !entry.may_release()) return;
  const Holding& holding = entry.holding;
  dataplane_.stop(holding.id, std::min(entry.until_us, holding.phase == Phase::draining ? holding.stop_us : kNever));
  if (holding.phase != Phase::installing) {
    // An instant may have come nearer since the source reported its first release.
    dataplane_.start(holding.id,
                     entry.release_from(std::max(now.plant + 1, holding.from_us != 0 ? 0 : holding.start_us)));
  } else if (entry.rescue) {
    dataplane_.start(holding.id, entry.release_from(now.plant));
  }
}

void GrantTable::remove(GrantId grant, Micros at_us, const Moment& now) {
  const auto removed = entries_.extract(grant);
  if (!removed) return;
  for (const Entry::Load& load : removed.mapped().loads)
    released_.emplace_back(removed.mapped().path[load.hop + 1], load.program);
  index(removed.mapped(), false);
  dataplane_.remove(grant, at_us, now);
}

void GrantTable::withdraw(GrantId grant, const Moment& now) {
  entries_.at(grant).is_withdrawn = true;
  dataplane_.stop(grant, now.plant);
}

// A grant stops only at an instance that its source has not begun on, and its successor begins just there.
void GrantTable::pass_sources(const Moment& now) {
  struct Switch {
    Micros at_us = 0;
    std::optional<Cycles> old_cycles;
  };
  absl::flat_hash_map<std::pair<ChainKey, Micros>, Switch> switches;  // by the instant that the ledger has named
  const auto entries_of = [this](const std::vector<GrantId>& ids) {
    std::vector<Entry*> found;
    for (const GrantId id : ids) {
      if (entries_.contains(id)) found.push_back(&entries_.at(id));
    }
    return found;
  };
  const auto begun_us = [&](const Holding& holding) {
    return now.plant + (holding.spec->attached ? Cycles(*holding.grant).length_us() + kToTellCarrier : 0);
  };
  // A grant that has no end hands over to none, least of all to one that has no beginning.
  const auto end_us = [](const Holding& holding) { return holding.until_us != 0 ? holding.until_us : kNever; };
  std::vector<Entry*> stopping = entries_of(std::exchange(stopping_, {}));
  const std::vector<Entry*> starting = entries_of(std::exchange(starting_, {}));
  for (Entry* entry : stopping) {
    const Holding& holding = entry->holding;
    const Cycles cycles(*holding.grant);
    const Micros named_us = end_us(holding);
    const Micros can_us = std::min(entry->until_us, cycles.first_release(0, begun_us(holding) + 1));
    Switch& own = switches[{holding.grant->chain, named_us}];
    own = {std::max(own.at_us, named_us > begun_us(holding) ? named_us : can_us), cycles};
  }
  for (Entry* entry : starting) {
    const Holding& holding = entry->holding;
    Switch& own = switches[{holding.grant->chain, holding.from_us}];
    const Cycles cycles(*holding.grant);
    entry->has_predecessor = own.old_cycles.has_value();
    if (!own.old_cycles) {
      own.at_us = holding.from_us >= begun_us(holding) ? holding.from_us : cycles.first_release(0, begun_us(holding));
    } else if (own.at_us > holding.from_us && cycles.length_us() > own.old_cycles->length_us()) {
      // The sink tells from the first new release where the old spec has ended: at the instant named, if that release
      // is the first since, and otherwise at the start of the old cycle that it lies in.
      const Micros first_us =
          protocol::first_release(*holding.grant, std::max(own.at_us, holding.from_us + cycles.length_us()));
      own.at_us = own.old_cycles->start_of(own.old_cycles->containing(first_us));
    }
  }
  for (Entry* entry : stopping) entry->until_us = switches[{entry->holding.grant->chain, end_us(entry->holding)}].at_us;
  for (Entry* entry : starting) entry->from_us = switches[{entry->holding.grant->chain, entry->holding.from_us}].at_us;
  // Those that stop come first.
  stopping.insert(stopping.end(), starting.begin(), starting.end());
  for (Entry* entry : stopping) {
    if (std::exchange(entry->is_undecided, false)) follow_phase(*entry, now);
  }
}

// A source whose clock was ahead has taken itself to be late.
void GrantTable::on_clock_step(const Moment& now) {
  for (const GrantId id : ids()) {
    Entry& entry = entries_.at(id);
    const Holding& holding = entry.holding;
    const bool starts_late = entry.from_us > std::max(holding.from_us, now.plant);
    const bool stops_late = holding.until_us != 0 && entry.until_us > std::max(holding.until_us, now.plant);
    if (starts_late) starting_.push_back(id);
    if (stops_late) stopping_.push_back(id);
    entry.is_undecided |= starts_late || stops_late;
  }
}

void GrantTable::end_batch(const Moment& now) {
  if (!stopping_.empty() || !starting_.empty()) pass_sources(now);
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
