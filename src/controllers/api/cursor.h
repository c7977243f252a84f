#pragma once

#include <algorithm>
#include <cstdint>
#include <ranges>

#include "ledger/store/history.h"

namespace hollowmere::api {

// Reads one topic of the history in order, from after the entry with some number. Positions differ from snapshot to
// snapshot; numbers do not, and count the entries of all topics. The history must outlive this.
class Cursor {
 public:
  Cursor(const ledger::History& history, ledger::History::Topic topic, std::uint64_t after)
      : entries_(history.topics[topic]),
        position_(*std::ranges::partition_point(std::views::iota(entries_.begin_position(), entries_.end_position()),
                                                [&](std::size_t at) { return entries_.label(at).number <= after; })) {}

  static constexpr std::uint64_t kEnd = UINT64_MAX;

  // Of the next entry.
  [[nodiscard]] std::uint64_t number() const {
    return position_ < entries_.end_position() ? entries_.label(position_).number : kEnd;
  }
  ledger::HistoryEntry take() { return entries_.item(position_++); }
  void skip() { ++position_; }

 private:
  const ledger::Archive<ledger::History::Label, ledger::HistoryEntry>& entries_;
  std::size_t position_;
};

}  // namespace hollowmere::api
