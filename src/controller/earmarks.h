#pragma once

#include <absl/container/btree_map.h>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "ledger/ledger.h"
#include "planner/planner.h"

namespace hollowmere::controller {

// Room that repairs leave for chains of a higher priority that cannot take it yet: the fault on their path is about to
// be reported, they fit only once the verdict has freed their own grant, or their way was closed when they were tried.
// It is in no ledger, and it is looked for only when a chain of a lower priority is about to be planned.
class Earmarks {
 public:
  void add(const ChainPtr& chain) { waiting_.try_emplace(key_of(*chain), Entry{chain}); }
  // It has no way as things are.
  void add_barred(const ChainPtr& chain, const ledger::Tables& tables) {
    waiting_.try_emplace(key_of(*chain), Entry{chain, nullptr, openings(tables)});
  }
  void remove(const Chain& chain) { waiting_.erase(key_of(chain)); }
  // These, and no others, still have a path but may be about to lose it. It also forgets chains that wait no more.
  void foresee(const ledger::Ledger& ledger, std::span<const ChainPtr> chains);

  // Books a place for each chain above the priority. Until release(), the priority must not rise from call to call.
  void book_above(int priority, const ledger::Tables& tables, planner::Planner& planner,
                  const std::vector<PartIndex>& doubted);
  // The booked places of chains that are only foreseen.
  [[nodiscard]] const std::vector<GrantPtr>& precautions() const { return precautions_; }
  void release(planner::Planner& planner);

 private:
  using Key = std::pair<int, std::string>;  // the highest priority first

  struct Entry {
    ChainPtr chain;
    GrantPtr place;
    std::optional<std::uint64_t> sought_at;  // the count of openings when the place, or none, was found
    bool foreseen = false;
  };

  static Key key_of(const Chain& chain) { return {-chain.spec->priority, chain.id()}; }
  [[nodiscard]] std::uint64_t openings(const ledger::Tables& tables) const { return tables.openings + given_up_; }
  [[nodiscard]] bool is_outdated(const Entry& entry, const ledger::Tables& tables,
                                 const std::vector<PartIndex>& doubted) const;
  void book(Entry& entry, const ledger::Tables& tables, planner::Planner& planner,
            const std::vector<PartIndex>& doubted);

  absl::btree_map<Key, Entry> waiting_;
  Key booked_below_{INT32_MIN, ""};
  std::vector<GrantPtr> booked_;
  std::vector<GrantPtr> precautions_;
  std::uint64_t given_up_ = 0;  // places that foresee() has let go
  std::size_t revisited_ = 0;   // since release()
};

}  // namespace hollowmere::controller
