#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>
#include <array>
#include <span>
#include <string_view>
#include <vector>

#include "ledger/prefetch.h"
#include "ledger/tables.h"

namespace hollowmere::ledger {

// Keeps statuses in the tables, and finds them by id or by link.
class ChainStore {
 public:
  ChainStore(const Tables& tables, std::size_t remembered);

  [[nodiscard]] ChainPtr find(const Tables& tables, std::string_view id) const;
  // Null for a retired chain that has drained, whose status takes long to unpack.
  [[nodiscard]] ChainPtr find_live(const Tables& tables, std::string_view id) const;
  // Loads the live chains among these into the cache, and returns them.
  Wave::List<const Chain*> prefetch(const Tables& tables, std::span<const std::string_view> ids) const;
  // Replaces the status with the same id, if there is one.
  void store(Tables& tables, const ChainPtr& chain);
  // Of the retired statuses.
  void forget_oldest(Tables& tables);
  // The chains with a grant on any marked link, in no order.
  [[nodiscard]] std::vector<ChainPtr> on_links(const Tables& tables, const std::vector<bool>& marked) const;
  // After a change of the plant, since some chains are found by the cables of their ends.
  void renew_links(const Tables& tables);
  // Enough if the plant only adds (PlantChange::only_adds).
  void add_links(const Plant& plant);
  // Makes that quick from now on, at a cost to every change. It pays where failures are many and changes few.
  void index_by_link(const Plant& plant);
  // The chains that have unconfirmed sources, oldest revision first.
  [[nodiscard]] std::vector<ChainPtr> unconfirmed(const Tables& tables) const;

 private:
  // A live chain's id is kept only in its status, so that the index is small enough to stay in the cache.
  struct Place {
    std::uint32_t hash = 0;
    std::uint32_t position = 0;
  };
  struct Name {
    Name(const Tables* in, std::string_view name);

    const Tables* tables;  // if null, any place with the same hash will do
    std::string_view id;
    std::uint32_t hash;
  };
  struct ByName {
    using is_transparent = void;  // NOLINT(readability-identifier-naming): the containers ask for this name

    std::size_t operator()(const auto& key) const { return key.hash * 0x9e3779b97f4a7c15; }
    bool operator()(const Place& one, const Place& other) const { return one.position == other.position; }
    bool operator()(const Place& place, const Name& name) const {
      return place.hash == name.hash &&
             (name.tables == nullptr || name.tables->chains[place.position]->id() == name.id);
    }
  };
  // Split up, so that no rehash holds up a decision for long.
  static constexpr std::size_t kShards = 64;

  static std::size_t shard_of(const Name& name) { return name.hash % kShards; }
  std::uint32_t make_live(Tables& tables, const Name& name);
  void note_links(const Plant& plant, std::size_t position, const Chain& chain);

  std::size_t remembered_;
  absl::flat_hash_set<Place, ByName, ByName> live_;
  std::array<absl::flat_hash_map<std::string, std::size_t>, kShards> retired_;
  std::vector<std::uint32_t> gaps_;
  // Beside tables.chains, one cache line each: a failure scans this instead of following every chain's pointers.
  std::vector<absl::InlinedVector<LinkIndex, 14>> links_;
  // Empty, or for each link every position that it has ever been noted for.
  std::vector<absl::flat_hash_set<std::uint32_t>> by_link_;
  absl::flat_hash_set<std::uint32_t> unconfirmed_;  // positions
};

}  // namespace hollowmere::ledger
