#include "ledger/store/change_store.h"

namespace hollowmere::ledger {
namespace {

// Of each kind of ended change, the newest are kept that together name so many chains.
constexpr std::size_t kMostNamed = 20'000;
// So many are kept even if they are large, up to a second limit of names.
constexpr std::size_t kRecent = 1'000;
constexpr std::size_t kMostNamedByRecent = 250'000;

}  // namespace

bool is_notable(const Change& change) { return change.at || change.has_programs || change.reason; }

ChangeStore::ChangeStore(const Tables& tables) {
  for (std::uint32_t position = 0; position < tables.open_changes.end_position(); ++position) {
    if (const ChangePtr& change = tables.open_changes[position]) {
      open_[change->id].position = position;
      index(*change, true);
    } else {
      gaps_.push_back(position);
    }
  }
  for (std::size_t kind = 0; kind < named_.size(); ++kind)
    tables.ended_changes[kind].for_each([&](const ChangePtr& change) { named_[kind] += change->chains.size(); });
  if (open_.empty()) return;
  tables.chains.for_each([&](const ChainPtr& chain) {
    if (chain) count(*chain, 1);
  });
  touched_.clear();
}

ChangePtr ChangeStore::find_open(const Tables& tables, ChangeId id) const {
  const auto found = open_.find(id);
  return found == open_.end() ? nullptr : tables.open_changes[found->second.position];
}

void ChangeStore::index(const Change& change, bool is_present) {
  const auto set = [&](auto& all, Micros time_us) {
    is_present ? void(all.emplace(time_us, change.id)) : void(all.erase({time_us, change.id}));
  };
  if (change.due_us() == kNever) return;
  set(due_, change.due_us());
  if (change.at) set(timed_, change.at->wall_us);
  if (change.at && !change.as_they_are.empty()) set(keeping_, change.at->wall_us);
}

ChangePtr ChangeStore::store(Tables& tables, ChangePtr change) {
  if (stored_) stored_->push_back({tables.revision, change});
  auto known = open_.find(change->id);
  if (known != open_.end()) index(*tables.open_changes[known->second.position], false);
  if (!change->is_open()) {
    if (known != open_.end()) {
      tables.open_changes.edit(gaps_.emplace_back(known->second.position)) = nullptr;
      open_.erase(known);
      touched_.erase(change->id);
    }
    remember(tables, change);
    return change;
  }
  if (known == open_.end()) {
    if (gaps_.empty()) {
      gaps_.push_back(tables.open_changes.end_position());
      tables.open_changes.push_back(nullptr);
    }
    known = open_.emplace(change->id, Entry{gaps_.back()}).first;
    gaps_.pop_back();
  }
  tables.open_changes.edit(known->second.position) = change;
  index(*change, true);
  touched_.insert(change->id);
  return change;
}

void ChangeStore::remember(Tables& tables, const ChangePtr& change) {
  const std::size_t kind = is_notable(*change) ? 1 : 0;
  SharedVector<ChangePtr>& ended = tables.ended_changes[kind];
  ended.push_back(change);
  // Each controller works this out by itself, so a stored log must be replayed by the rule of its own version.
  constexpr std::uint32_t kKeepsMoreFrom = 5;
  const auto most_named = [&] {
    return tables.feature_version >= kKeepsMoreFrom && ended.size() <= kRecent ? kMostNamedByRecent : kMostNamed;
  };
  for (named_[kind] += change->chains.size(); named_[kind] > most_named() && ended.size() > 1; ended.pop_front())
    named_[kind] -= ended[ended.begin_position()]->chains.size();
}

void ChangeStore::count(const Chain& chain, std::int64_t sign) {
  // One that has just ended may still be named by the status before.
  const auto tally_of = [&](ChangeId id) -> Tally* {
    const auto found = open_.find(id);
    if (found == open_.end()) return nullptr;
    touched_.insert(id);
    return &found->second.tally;
  };
  for (const ChangeId id : chain.aborting) {
    if (Tally* tally = tally_of(id)) tally->aborting += sign;
  }
  if (!chain.versions) return;
  for (const auto* candidate : {&(*chain.versions)->immediate, &(*chain.versions)->timed}) {
    if (Tally* overtaken = *candidate ? tally_of((*candidate)->overtaken) : nullptr) overtaken->unproven += sign;
    Tally* tally = *candidate ? tally_of((*candidate)->change) : nullptr;
    if (tally == nullptr) continue;
    tally->members += sign;
    tally->unready += (*candidate)->is_ready ? 0 : sign;
    tally->unproven += (*candidate)->is_proven ? 0 : sign;
  }
}

void ChangeStore::count(const Chain* before, const Chain& after) {
  if (before != nullptr) count(*before, -1);
  count(after, 1);
}

ChangeStore::Tally ChangeStore::tally(ChangeId id) const {
  const auto found = open_.find(id);
  return found == open_.end() ? Tally{} : found->second.tally;
}

std::optional<ChangeId> ChangeStore::take_touched() {
  if (touched_.empty()) return std::nullopt;
  return touched_.extract(touched_.begin()).value();
}

}  // namespace hollowmere::ledger
