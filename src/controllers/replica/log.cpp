#include "replica/log.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace hollowmere::replica {

const Entry& Log::at(Index index) const {
  CHECK(index > base_ && index <= last());
  return entries_[index - base_ - 1];
}

Term Log::term_at(Index index) const {
  if (index < base_ || index > last()) return 0;
  return index == base_ ? base_term_ : at(index).term;
}

Index Log::last_not_after(Index index, Term term) const {
  if (index < base_ || base_term_ > term) return 0;
  const auto after = std::ranges::upper_bound(entries_, term, {}, &Entry::term);
  return std::min<Index>(index, base_ + (after - entries_.begin()));
}

void Log::put(Entry entry) {
  CHECK(entry.index > base_ && entry.index <= last() + 1);
  entries_.resize(entry.index - base_ - 1);
  entries_.push_back(std::move(entry));
}

void Log::trim(Index index, std::size_t trail_entries, std::size_t trail_bytes, Garbage& garbage) {
  for (; index > base_ && trail_entries > 0 && at(index).data->size() <= trail_bytes; --index, --trail_entries) {
    trail_bytes -= at(index).data->size();
  }
  for (; base_ < index; ++base_) {
    base_term_ = entries_.front().term;
    garbage.push_back(std::move(entries_.front().data));
    entries_.pop_front();
  }
}

}  // namespace hollowmere::replica
