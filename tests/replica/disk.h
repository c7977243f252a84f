#pragma once

#include <algorithm>

#include "replica/types.h"

namespace hollowmere::simulation {

// What a Store would load after the same writes. A test holds the real one to this.
class Disk {
 public:
  Disk() = default;
  explicit Disk(replica::Stored stored) : stored_(std::move(stored)), previous_term_(stored_.snapshot.term) {}

  void write(const replica::LogWrite& write) {
    if (write.join) *this = Disk({*write.join});
    stored_.hard_state = write.hard_state;
    if (write.entries.empty()) return;
    std::erase_if(stored_.entries, [&](const auto& entry) { return entry.index >= write.entries.front().index; });
    if (stored_.entries.empty() || stored_.entries.back().index + 1 != write.entries.front().index ||
        stored_.entries.back().term != write.previous_term) {
      stored_.entries.clear();
      previous_term_ = write.previous_term;
    }
    stored_.entries.insert(stored_.entries.end(), write.entries.begin(), write.entries.end());
    drop_covered();
  }

  void save(const replica::SnapshotWrite& snapshot) {
    const auto state = std::make_shared<std::string>();
    (*snapshot.state)([&](std::string_view piece) { *state += piece; });
    stored_.snapshot = {snapshot.index, snapshot.term, state};
    drop_covered();
  }

  [[nodiscard]] replica::Stored load() const {
    replica::Stored stored = stored_;
    if (previous_term_ != stored.snapshot.term) stored.entries.clear();
    return stored;
  }

  [[nodiscard]] const replica::Snapshot& snapshot() const { return stored_.snapshot; }
  [[nodiscard]] std::uint64_t epoch() const { return stored_.lineage.epoch; }
  [[nodiscard]] const replica::HardState& hard_state() const { return stored_.hard_state; }
  [[nodiscard]] bool holds(const replica::Entry& entry) const {
    return entry.index <= stored_.snapshot.index || std::ranges::any_of(stored_.entries, [&](const auto& held) {
             return held.index == entry.index && held.term == entry.term;
           });
  }

 private:
  void drop_covered() {
    const auto after = std::ranges::upper_bound(stored_.entries, stored_.snapshot.index, {}, &replica::Entry::index);
    if (after != stored_.entries.begin()) previous_term_ = std::prev(after)->term;
    stored_.entries.erase(stored_.entries.begin(), after);
  }

  replica::Stored stored_;
  replica::Term previous_term_ = 0;
};

}  // namespace hollowmere::simulation
