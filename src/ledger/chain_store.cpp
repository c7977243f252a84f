#include "ledger/chain_store.h"

#include <algorithm>

#include "ledger/prefetch.h"

namespace hollowmere::ledger {
namespace {

absl::string_view key_of(std::string_view id) { return {id.data(), id.size()}; }

}  // namespace

ChainStore::ChainStore(const Tables& tables, std::size_t remembered)
    : remembered_(remembered), links_(tables.chains.end_position()) {
  for (std::size_t position = 0; position < tables.chains.end_position(); ++position) {
    if (const ChainPtr& chain = tables.chains[position]) {
      places_[shard_of(chain->id())][chain->id()] = {position, false};
      note_links(*tables.plant, position, *chain);
    } else {
      gaps_.push_back(position);
    }
  }
  for (std::size_t position = tables.retired.begin_position(); position < tables.retired.end_position(); ++position) {
    if (const std::string& id = tables.retired.label(position); !id.empty())
      places_[shard_of(id)][id] = {position, true};
  }
}

ChainPtr ChainStore::find(const Tables& tables, std::string_view id) const {
  const Places& places = places_[shard_of(id)];
  const auto found = places.find(key_of(id));
  if (found == places.end()) return nullptr;
  const Place place = found->second;
  return place.retired ? tables.retired.item(place.position) : tables.chains[place.position];
}

std::vector<const Chain*> ChainStore::prefetch(const Tables& tables, std::span<const std::string_view> ids) const {
  for (const std::string_view id : ids) places_[shard_of(id)].prefetch(key_of(id));
  std::vector<const ChainPtr*> cells;
  cells.reserve(ids.size());
  for (const std::string_view id : ids) {
    const Places& places = places_[shard_of(id)];
    const auto found = places.find(key_of(id));
    if (found == places.end() || found->second.retired) continue;
    __builtin_prefetch(cells.emplace_back(&tables.chains[found->second.position]));
    __builtin_prefetch(&links_[found->second.position]);
  }
  std::vector<const Chain*> chains(cells.size());
  std::ranges::transform(cells, chains.begin(), [](const ChainPtr* cell) { return cell->get(); });
  prefetch_chains(chains);
  return chains;
}

void ChainStore::store(Tables& tables, const ChainPtr& chain) {
  const bool finished = chain->state == State::retired && chain->grants.empty();
  const auto [found, is_new] = places_[shard_of(chain->id())].try_emplace(chain->id(), Place{0, false});
  Place& place = found->second;
  const bool was_live = !is_new && !place.retired;
  if (place.retired) tables.retired.relabel(place.position, {});
  if (finished) {
    if (was_live) {
      tables.chains.edit(place.position) = nullptr;
      links_[place.position].clear();
      gaps_.push_back(place.position);
    }
    place = {tables.retired.end_position(), true};
    tables.retired.push_back(chain->id(), chain);
    if (tables.retired.size() > remembered_) forget_oldest(tables);
    return;
  }
  if (!was_live) {
    if (gaps_.empty()) {
      gaps_.push_back(links_.size());
      tables.chains.push_back(nullptr);
      links_.emplace_back();
    }
    place = {gaps_.back(), false};
    gaps_.pop_back();
  }
  tables.chains.edit(place.position) = chain;
  note_links(*tables.plant, place.position, *chain);
}

std::vector<ChainPtr> ChainStore::on_links(const Tables& tables, const std::vector<bool>& marked) const {
  std::vector<ChainPtr> found;
  for (std::size_t position = 0; position < links_.size(); ++position) {
    if (std::ranges::any_of(links_[position], [&](LinkIndex link) { return marked[link]; })) {
      found.push_back(tables.chains[position]);
    }
  }
  return found;
}

void ChainStore::note_links(const Plant& plant, std::size_t position, const Chain& chain) {
  auto& links = links_[position];
  links.clear();
  for (const Holding& holding : chain.grants) {
    for (const Hop& hop : holding.grant->hops) {
      if (is_link_resource(hop.resource)) links.push_back(index_of_resource(hop.resource));
    }
  }
  // Its sink goes on counting when the grants that led there are gone.
  const auto serves_duty = [&](const Holding& holding) { return holding.generation == chain.duty->generation; };
  if (chain.duty && std::ranges::none_of(chain.grants, serves_duty)) {
    for (const Plant::Port& port : plant.ports(chain.duty->sink)) links.push_back(port.link);
  }
}

void ChainStore::forget_oldest(Tables& tables) {
  const std::string& oldest = tables.retired.label(tables.retired.begin_position());
  if (!oldest.empty()) places_[shard_of(oldest)].erase(oldest);
  tables.retired.pop_front();
}

}  // namespace hollowmere::ledger
