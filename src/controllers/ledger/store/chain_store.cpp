#include "ledger/store/chain_store.h"

#include <algorithm>

#include "model/hosted.h"

namespace hollowmere::ledger {
namespace {

absl::string_view key_of(std::string_view id) { return {id.data(), id.size()}; }

// Whether its grants lead to each of its unconfirmed sources, as far as that is quick to tell.
bool is_on_its_links(const Chain& chain) {
  return std::ranges::all_of(chain.unconfirmed, [&](NodeIndex source) {
    return std::ranges::any_of(chain.grants, [&](const Holding& holding) { return holding.spec->source == source; });
  });
}

bool has_same_links(const Chain& one, const Chain& other) {
  const auto serves_duty = [](const Chain& chain) {
    if (chain.duty && (!chain.duty->sinks.empty() || !chain.duty->hosts.empty())) return false;
    return !chain.duty || std::ranges::count(chain.grants, chain.duty->generation, &Holding::generation) > 0;
  };
  return serves_duty(one) && serves_duty(other) && is_on_its_links(one) && is_on_its_links(other) &&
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
      if (!chain->unconfirmed.empty()) unconfirmed_.insert(position);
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

ChainPtr ChainStore::find_live(const Tables& tables, std::string_view id) const {
  const auto live = live_.find(Name(&tables, id));
  return live == live_.end() ? nullptr : tables.chains[live->position];
}

// Flattened, since GCC drops a call to a container's prefetch that it has not inlined.
[[gnu::flatten]] Wave::List<const Chain*> ChainStore::prefetch(const Tables& tables,
                                                               std::span<const std::string_view> ids) const {
  Wave::List<Name> names;
  for (const std::string_view id : ids) live_.prefetch(names.emplace_back(nullptr, id));
  Wave::List<const ChainPtr*> cells;
  for (const Name& name : names) {
    if (const auto found = live_.find(name); found != live_.end()) {
      hollowmere::prefetch(cells.emplace_back(&tables.chains[found->position]));
      hollowmere::prefetch(&links_[found->position]);
    } else {
      retired_[shard_of(name)].prefetch(key_of(name.id));
    }
  }
  Wave::List<const Chain*> chains;
  for (const ChainPtr* cell : cells) chains.push_back(cell->get());
  prefetch_chains(chains);
  // Each that has drained joins the retired ones, and pushes the oldest of those out.
  std::size_t oldest = tables.retired.begin_position();
  for (const Chain* chain : chains) {
    if (chain->state != State::retired) continue;
    retired_[shard_of({nullptr, chain->id()})].prefetch(key_of(chain->id()));
    if (tables.retired.size() < remembered_ || oldest == tables.retired.end_position()) continue;
    const std::string& id = tables.retired.label(oldest++);
    retired_[shard_of({nullptr, id})].prefetch(key_of(id));
  }
  return chains;
}

void ChainStore::store(Tables& tables, const ChainPtr& chain) {
  const Name name(&tables, chain->id());
  const auto live = live_.find(name);
  auto& retired = retired_[shard_of(name)];
  if (const auto old = live == live_.end() ? retired.find(chain->id()) : retired.end(); old != retired.end()) {
    tables.retired.relabel(old->second, {});
    retired.erase(old);
  }
  if (chain->state != State::retired || !chain->grants.empty() || !chain->unconfirmed.empty() || chain->versions) {
    const std::uint32_t position = live != live_.end() ? live->position : make_live(tables, name);
    const ChainPtr before = std::exchange(tables.chains.edit(position), chain);
    if (!before || !has_same_links(*before, *chain)) note_links(*tables.plant, position, *chain);
    !chain->unconfirmed.empty() ? void(unconfirmed_.insert(position)) : void(unconfirmed_.erase(position));
    return;
  }
  if (live != live_.end()) {
    gaps_.push_back(live->position);
    live_.erase(live);
    tables.chains.edit(gaps_.back()) = nullptr;
    links_[gaps_.back()].clear();
    unconfirmed_.erase(gaps_.back());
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
  const auto look_at = [&](std::size_t position) {
    if (std::ranges::any_of(links_[position], [&](LinkIndex link) { return marked[link]; }))
      found.push_back(tables.chains[position]);
  };
  if (by_link_.empty()) {
    for (std::size_t position = 0; position < links_.size(); ++position) look_at(position);
    return found;
  }
  absl::flat_hash_set<std::uint32_t> positions;
  for (LinkIndex link = 0; link < marked.size(); ++link) {
    if (marked[link]) positions.insert(by_link_.at(link).begin(), by_link_.at(link).end());
  }
  std::ranges::for_each(positions, look_at);
  return found;
}

void ChainStore::renew_links(const Tables& tables) {
  by_link_.clear();
  for (std::size_t position = 0; position < links_.size(); ++position) {
    if (const ChainPtr& chain = tables.chains[position]) note_links(*tables.plant, position, *chain);
  }
}

void ChainStore::add_links(const Plant& plant) {
  if (!by_link_.empty()) by_link_.resize(plant.links().size());
}

void ChainStore::index_by_link(const Plant& plant) {
  if (!by_link_.empty()) return;
  by_link_.resize(plant.links().size());
  for (std::size_t position = 0; position < links_.size(); ++position) {
    for (const LinkIndex link : links_[position]) by_link_[link].insert(position);
  }
}

std::vector<ChainPtr> ChainStore::unconfirmed(const Tables& tables) const {
  std::vector<ChainPtr> found;
  for (const std::uint32_t position : unconfirmed_) found.push_back(tables.chains[position]);
  std::ranges::sort(found, {}, &Chain::revision);  // the set's own order differs from run to run
  return found;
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
      for (const NodeIndex host : plant.nodes()[end].hosts) {
        for (const Plant::Port& port : plant.ports(host)) links.push_back(port.link);
      }
    }
  }
  // Its sink goes on counting when the grants that led there are gone, or are without it.
  const auto serves_duty = [&](const Holding& holding) { return holding.generation == chain.duty->generation; };
  if (chain.duty &&
      (!chain.duty->sinks.empty() || !chain.duty->hosts.empty() || std::ranges::none_of(chain.grants, serves_duty))) {
    for (const Duty& duty : duties_of(*chain.duty)) {
      for (const Plant::Port& port : plant.ports(sink_host(duty))) links.push_back(port.link);
    }
  }
  // The failure of an unconfirmed source ends the wait for it.
  for (const NodeIndex source : is_on_its_links(chain) ? std::span<const NodeIndex>() : chain.unconfirmed) {
    for (const Plant::Port& port : plant.ports(source)) links.push_back(port.link);
  }
  if (by_link_.empty()) return;
  for (const LinkIndex link : links) by_link_.at(link).insert(position);
}

void ChainStore::forget_oldest(Tables& tables) {
  const std::string& oldest = tables.retired.label(tables.retired.begin_position());
  if (!oldest.empty()) retired_[shard_of({&tables, oldest})].erase(oldest);
  tables.retired.pop_front();
}

}  // namespace hollowmere::ledger
