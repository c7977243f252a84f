#pragma once

#include <absl/container/flat_hash_set.h>
#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "ledger/tables.h"
#include "model/remnant.h"

namespace hollowmere::repair {

// Which switches can still reach each other over parts that take grants. That spares a search for each chain that a
// failure has cut off. Most chains have a way close by, so the pass over the whole plant is made only when one has not.
class Connectivity {
 public:
  // The given parts count as open too.
  explicit Connectivity(ledger::View view, std::span<const PartIndex> opened = {});

  // Why the chain can have no path, whatever is booked; or nothing if it may have one. Any thread may ask.
  [[nodiscard]] std::optional<std::string> why_cut_off(const Spec& spec) const;
  // What could be left of a graph that does without those ends, on each island that would give it a result.
  [[nodiscard]] std::vector<Remnant> remnants_of(const Spec& spec, std::span<const NodeIndex> without) const;

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;

  [[nodiscard]] std::optional<std::string> why_graph_is_cut_off(const Spec& spec) const;
  [[nodiscard]] bool has_way_nearby(const Spec& spec) const;
  [[nodiscard]] bool can_run_in(std::uint32_t island, const Stage& stage) const;
  [[nodiscard]] bool reaches(std::uint32_t island, NodeIndex device) const;
  void survey() const;
  [[nodiscard]] bool is_open(PartIndex part) const;
  [[nodiscard]] bool is_open(const Plant::Port& port) const;

  ledger::View view_;
  absl::flat_hash_set<PartIndex> opened_;
  mutable std::atomic<std::size_t> looked_at_ = 0;  // nodes, in the searches nearby
  mutable std::once_flag surveyed_;
  mutable std::vector<std::uint32_t> island_of_;       // by node; kNone for devices and closed nodes
  mutable std::vector<std::vector<NodeIndex>> edges_;  // by island
};

}  // namespace hollowmere::repair
