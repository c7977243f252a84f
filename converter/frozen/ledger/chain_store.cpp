#include "converter/frozen/ledger/chain_store.h"

#include <algorithm>

namespace frozen::ledger {
namespace {

absl::string_view key_of(std::string_view id) { return {id.data(), id.size()}; }

bool has_same_links(const Chain& one, const Chain& other) {
  const auto serves_duty = [](const Chain& chain) {
    if (chain.duty && !chain.duty->sinks.empty()) return false;
    return !chain.duty || std::ranges::count(chain.grants, chain.duty->generation, &Holding::generation) > 0;
  };
  return serves_duty(one) && serves_duty(other) &&
         std::ranges::is_permutation(one.grants, other.grants, {}, &Holding::id, &Holding::id);
}

}  // namespace

ChainStore::Name::Name(const Tables* in, std::string_view name)
    : tables(in), id(name), hash(static_cast<std::uint32_t>(absl::Hash<absl::string_view>{}(key_of(name)))) {}

ChainStore::ChainStore(const Tables& tables, std::size_t remembered)
    : remembered_(remembered), links_(tables.chains.end_position()) {
  for (std::uint32_t position = 0; position < tables.chains.end_position(); ++position) {
    if (const ChainPtr& chain = tables.chains[position]) {
      live_.insert(Place{Name(&tables, chain->id()).hash, position});
      note_links(*tables.plant, position, *chain);
    } else {
      gaps_.push_back(position);
    }
  }
  for (std::size_t position = tables.retired.begin_position(); position < tables.retired.end_position(); ++position) {
    if (const std::string& id = tables.retired.label(position); !id.empty())
      retired_[shard_of({&tables, id})][id] = position;
  }
}

ChainPtr ChainStore::find(const Tables& tables, std::string_view id) const {
  const Name name(&tables, id);
  if (const auto live = live_.find(name); live != live_.end()) return tables.chains[live->position];
  const auto& retired = retired_[shard_of(name)];
  const auto found = retired.find(key_of(id));
  return found == retired.end() ? nullptr : tables.retired.item(found->second);
}

void ChainStore::store(Tables& tables, const ChainPtr& chain) {
  const Name name(&tables, chain->id());
  const auto live = live_.find(name);
  auto& retired = retired_[shard_of(name)];
  if (const auto old = live == live_.end() ? retired.find(chain->id()) : retired.end(); old != retired.end()) {
    tables.retired.relabel(old->second, {});
    retired.erase(old);
  }
  if (chain->state != State::retired || !chain->grants.empty()) {
    const std::uint32_t position = live != live_.end() ? live->position : make_live(tables, name);
    const ChainPtr before = std::exchange(tables.chains.edit(position), chain);
    if (!before || !has_same_links(*before, *chain)) note_links(*tables.plant, position, *chain);
    return;
  }
  if (live != live_.end()) {
    gaps_.push_back(live->position);
    live_.erase(live);
    tables.chains.edit(gaps_.back()) = nullptr;
    links_[gaps_.back()].clear();
  }
  retired[chain->id()] = tables.retired.end_position();
  tables.retired.push_back(chain->id(), chain);
  if (tables.retired.size() > remembered_) forget_oldest(tables);
}

std::uint32_t ChainStore::make_live(Tables& tables, const Name& name) {
  if (gaps_.empty()) {
    gaps_.push_back(links_.size());
    tables.chains.push_back(nullptr);
    links_.emplace_back();
  }
  const std::uint32_t position = gaps_.back();
  gaps_.pop_back();
  live_.insert(Place{name.hash, position});
  return position;
}

std::vector<ChainPtr> ChainStore::on_links(const Tables& tables, const std::vector<bool>& marked) const {
  std::vector<ChainPtr> found;
  for (std::size_t position = 0; position < links_.size(); ++position) {
    if (std::ranges::any_of(links_[position], [&](LinkIndex link) { return marked[link]; }))
      found.push_back(tables.chains[position]);
  }
  return found;
}

void ChainStore::renew_links(const Tables& tables) {
  for (std::size_t position = 0; position < links_.size(); ++position) {
    if (const ChainPtr& chain = tables.chains[position]) note_links(*tables.plant, position, *chain);
  }
}

void ChainStore::note_links(const Plant& plant, std::size_t position, const Chain& chain) {
  auto& links = links_[position];
  links.clear();
  for (const Holding& holding : chain.grants) {
    for (const Hop& hop : holding.grant->hops) {
      if (is_link_resource(hop.resource)) links.push_back(index_of_resource(hop.resource));
    }
    for (const NodeIndex end : holding.grant->without) {
      for (const Plant::Port& port : plant.ports(end)) links.push_back(port.link);
    }
  }
  // Its sink goes on counting when the grants that led there are gone, or are without it.
  const auto serves_duty = [&](const Holding& holding) { return holding.generation == chain.duty->generation; };
  if (chain.duty && (!chain.duty->sinks.empty() || std::ranges::none_of(chain.grants, serves_duty))) {
    for (const Duty& duty : duties_of(*chain.duty)) {
      for (const Plant::Port& port : plant.ports(duty.sink)) links.push_back(port.link);
    }
  }
}

void ChainStore::forget_oldest(Tables& tables) {
  const std::string& oldest = tables.retired.label(tables.retired.begin_position());
  if (!oldest.empty()) retired_[shard_of({&tables, oldest})].erase(oldest);
  tables.retired.pop_front();
}

}  // namespace frozen::ledger
