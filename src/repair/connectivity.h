#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "ledger/tables.h"

namespace hollowmere::repair {

// Which switches can still reach each other over parts that take grants. That spares a search for each chain that a
// failure has cut off. Most chains have a way close by, so the pass over the whole plant is made only when one has not.
class Connectivity {
 public:
  // With `last_resort`, parts that are held back count as open.
  Connectivity(ledger::View view, bool last_resort);

  // Why the chain can have no path, whatever is booked; or nothing if it may have one. Any thread may ask.
  [[nodiscard]] std::optional<std::string> why_cut_off(const Spec& spec) const;

 private:
  static constexpr std::uint32_t kNone = UINT32_MAX;

  [[nodiscard]] bool has_way_nearby(const Spec& spec) const;
  void survey() const;
  [[nodiscard]] bool is_open(PartIndex part) const;
  [[nodiscard]] bool is_open(const Plant::Port& port) const;

  ledger::View view_;
  bool last_resort_;
  mutable std::atomic<std::size_t> looked_at_ = 0;  // nodes, in the searches nearby
  mutable std::once_flag surveyed_;
  mutable std::vector<std::uint32_t> island_of_;       // by node; kNone for devices and closed nodes
  mutable std::vector<std::vector<NodeIndex>> edges_;  // by island
};

}  // namespace hollowmere::repair
