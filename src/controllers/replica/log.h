#pragma once

#include <cstddef>
#include <deque>
#include <vector>

#include "replica/types.h"

namespace hollowmere::replica {

// The entries that a member holds in memory: all since its snapshot, and a trail of earlier ones.
class Log {
 public:
  // An empty log that goes on from the given entry.
  Log(Index base, Term base_term) : base_(base), base_term_(base_term) {}

  // The entry just before the first one held. Only its term is known.
  [[nodiscard]] Index base() const { return base_; }
  [[nodiscard]] Index last() const { return base_ + entries_.size(); }
  [[nodiscard]] const Entry& at(Index index) const;
  // 0 outside base() to last().
  [[nodiscard]] Term term_at(Index index) const;
  // The last place up to `index` whose term is at most `term`, or 0 if that lies before base().
  [[nodiscard]] Index last_not_after(Index index, Term term) const;

  // Replaces everything from the entry's index on.
  void put(Entry entry);
  // Forgets the entries up to `index`, but for a trail within both limits.
  void trim(Index index, std::size_t trail_entries, std::size_t trail_bytes, Garbage& garbage);

 private:
  Index base_;
  Term base_term_;
  std::deque<Entry> entries_;
};

}  // namespace hollowmere::replica
