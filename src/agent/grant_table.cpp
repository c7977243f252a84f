#include "agent/grant_table.h"

#include <algorithm>

#include "base/codec.h"
#include "protocol/grants.h"

namespace hollowmere::agent {
namespace {

using dataplane::Moment;

void check(const protocol::Install& message) {
  const Holding& holding = message.holding;
  const Grant& grant = *holding.grant;
  std::size_t stages = 0;
  bool good = grant.rate.is_valid_for(grant.period_us) && message.path.size() == grant.hops.size() + 1 &&
              is_instant(message.at_us) && is_instant(holding.start_us) && is_instant(holding.from_us) &&
              holding.phase <= Phase::draining;
  for (const Hop& hop : grant.hops) {
    stages += is_link_resource(hop.resource) ? 0 : 1;
    good &= std::ranges::all_of(hop.runs, [](const Run& run) { return run.count > 0 && run.amount > 0; });
  }
  good &= !grant.is_fallback() || grant.kept_at < grant.hops.size();
  if (!good || stages != holding.spec->stages.size()) throw DecodeError("a grant is not consistent");
}

}  // namespace

Micros GrantTable::Entry::loaded_local(std::uint32_t place) const {
  const auto load = std::ranges::find(loads, place, &Load::place);
  return load == loads.end() ? -kNever : load->done_local;
}

Micros GrantTable::Entry::release_from(Micros time) const {
  return protocol::first_release(*holding.grant, std::max({time, at_us, holding.from_us}));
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
    load_programs(entry, now.local);
  } else {
    index(entry, false);
    entry.holding = std::move(message.holding);
  }
  index(entry, true);
  // A process that has restarted takes over running grants as they are.
  Micros loaded_local = -kNever;
  for (const Entry::Load& load : entry.loads) {
    if (entry.holding.phase == Phase::installing) loaded_local = std::max(loaded_local, load.done_local);
  }
  dataplane_.install(entry, loaded_local, now);
  follow_phase(entry, now);
  return entry;
}

void GrantTable::load_programs(Entry& entry, Micros now_local) {
  const Spec& spec = *entry.holding.spec;
  std::size_t stages = 0;
  for (std::uint32_t place = 0; place < entry.hops().size(); ++place) {
    if (is_link_resource(entry.hops()[place].resource)) continue;
    const std::size_t stage = stages++;
    if (!spec.stages[stage].must_be_loaded() || !has_node(entry.path[place])) continue;
    const ProgramKey key = program_key(spec, stage);
    const Program first{.loaded_local = now_local + spec.stages[stage].startup_us};
    Program& program = programs_.try_emplace({entry.path[place], key}, first).first->second;
    ++program.users;
    entry.loads.push_back({place, key, program.loaded_local});
  }
}

void GrantTable::index(const Entry& entry, bool is_present) {
  const auto list = [&](auto& lists, auto key) {
    std::vector<const Entry*>& entries = lists[key];
    if (is_present) return entries.push_back(&entry);
    std::erase(entries, &entry);
    if (entries.empty()) lists.erase(key);
  };
  if (entry.holding.grant->is_fallback()) return list(fallbacks_, entry.holding.twin);
  if (entry.holding.spec->protection == Protection::none) return;
  for (const Hop& hop : entry.hops()) {
    if (is_link_resource(hop.resource) || entry.holding.spec->attached) list(protected_, hop.resource);
  }
}

std::span<const GrantTable::Entry* const> GrantTable::protected_on(ResourceIndex resource) const {
  const auto found = protected_.find(resource);
  return found == protected_.end() ? std::span<const Entry* const>() : found->second;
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
  follow_phase(found->second, now);
  return &found->second;
}

// A new grant's source waits for its probe. A displaced chain is out anyway, so its frames cannot be too early.
void GrantTable::follow_phase(const Entry& entry, const Moment& now) {
  if (!is_source(entry)) return;
  const Holding& holding = entry.holding;
  const Micros until_us = holding.until_us != 0 ? holding.until_us : kNever;
  dataplane_.stop(holding.id, holding.phase == Phase::draining ? std::min(holding.stop_us, until_us) : until_us);
  if (holding.phase != Phase::installing) {
    dataplane_.start(holding.id, entry.release_from(std::max(now.plant + 1, holding.start_us)));
  } else if (entry.rescue) {
    dataplane_.start(holding.id, entry.release_from(now.plant));
  }
}

void GrantTable::remove(GrantId grant, Micros at_us, const Moment& now) {
  const auto removed = entries_.extract(grant);
  if (!removed) return;
  for (const Entry::Load& load : removed.mapped().loads)
    released_.emplace_back(removed.mapped().path[load.place], load.program);
  index(removed.mapped(), false);
  dataplane_.remove(grant, at_us, now);
}

void GrantTable::unload_unused() {
  for (const ProgramOnNode& key : std::exchange(released_, {})) {
    if (--programs_.at(key).users == 0) programs_.erase(key);
  }
}

const GrantTable::Entry* GrantTable::find(GrantId grant) const {
  const auto found = entries_.find(grant);
  return found == entries_.end() ? nullptr : &found->second;
}

std::vector<GrantId> GrantTable::ids() const {
  std::vector<GrantId> ids;
  ids.reserve(entries_.size());
  for (const auto& [id, entry] : entries_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

}  // namespace hollowmere::agent
