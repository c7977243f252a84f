#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <cstdint>
#include <string>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::api {

// The history's refusals that still stand. One is dropped once a put of its chain has been accepted, as when `apply`
// tries again in room that has come free. Not thread-safe.
class Refusals {
 public:
  // A view older than the last changes nothing.
  void catch_up(const ledger::Tables& tables);
  // By their numbers in the history.
  [[nodiscard]] const absl::btree_map<std::uint64_t, ledger::HistoryEntry>& all() const { return standing_; }

 private:
  void forget_before(std::uint64_t number);

  std::uint64_t epoch_ = 0;
  std::uint64_t taken_ = 0;  // the number of the last entry
  absl::btree_map<std::uint64_t, ledger::HistoryEntry> standing_;
  absl::flat_hash_map<std::string, std::vector<std::uint64_t>> by_chain_;
};

}  // namespace hollowmere::api
